package service

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

const (
	// statusAbsent is the status that Explain gives an interval for which the API has no row.
	statusAbsent = "absent"
	// congestionCheck precedes each remedy for missing meters, because a congested link loses healthy ones.
	congestionCheck = "If the collector is close or late (fogsum mesh list), relieve its link first. "
	repairRemedy    = congestionCheck +
		"Repair the meters that stay missing, and retire those that will not return (fogsum roster change)."
)

// remedies says what an operator can do about each reason.
var remedies = map[outcome.Reason]string{
	outcome.ReasonTooFewMeters: "Repair the missing meters, or merge the neighborhood with another.",
	outcome.ReasonDropout:      repairRemedy,
	outcome.ReasonBelowFloor:   belowFloorRemedy,
	outcome.ReasonUndecodable: "The outcome is final. Faulty meters are quarantined automatically. If it recurs " +
		"without any, check recent changes of meter firmware.",
	outcome.ReasonDataLost: "The outcome is final. Later intervals are not affected.",
	outcome.ReasonExpired:  "The outcome is final. If the roster has expired, apply a new one.",
	outcome.ReasonCollecting: "If the deadline has passed, check the meter link of the fog nodes, and that they " +
		"reach the center.",
	outcome.ReasonRecovering: "If the deadline has passed, check the meter link of the fog nodes, and the meters " +
		"of the committee.",
	outcome.ReasonUntested:   "The total is published once the tests have ended, which takes minutes on a slow link.",
	outcome.ReasonNoLeader:   "Start a replica, and check that it reaches the center.",
	outcome.ReasonNoMajority: "Start or reconnect the absent replicas, or replace them (fogsum node replace).",
	outcome.ReasonNoRoster: "Propose a roster (fogsum roster renew), have the enrollment authority sign " +
		"it, and apply it.",
	outcome.ReasonRestoreHold: "Start every fog node, which may have the outcome or its reports. Without either the " +
		"interval stays pending, and fogsum backup dismiss ends the finding.",
}

// DescribePending returns why an interval without an outcome is pending, and its
// enrolled count.
func (s *Service) DescribePending(
	reader keyvalue.Reader, neighborhood, interval uint32, now time.Time,
) (outcome.Reason, uint32, error) {
	state := s.ledger.GetState()
	group := state.GetGroup(neighborhood)
	if group == nil {
		return outcome.ReasonNoRoster, 0, nil
	}
	enrolledCount, err := s.enrolledCounts.CountEnrolled(reader, group, interval)
	count, countErr := s.readCurrentCount(reader, state, group, interval, now)
	return s.findPendingReason(state, group, interval, now, count), enrolledCount, cmp.Or(err, countErr)
}

func (s *Service) findPendingReason(
	state *ledger.State, group *ledger.Group, interval uint32, now time.Time, provisional *ledger.Record,
) outcome.Reason {
	timing := state.ApplyMeshTiming(group, s.config.Deployment.Timing)
	switch r := group.FindRoster(interval); {
	case interval >= group.FirstInterval && interval < group.HeldBefore:
		return outcome.ReasonRestoreHold
	case r == nil || r.IsClosing() || !r.Covers(interval):
		return outcome.ReasonNoRoster
	case state.GetRestorePhase(now) == ledger.PhaseRestored && interval < timing.IntervalAt(now):
		return outcome.ReasonRestoreHold // The first command will hold it.
	case interval >= timing.IntervalAt(now) && !group.State.IsDecided(interval):
		return outcome.ReasonOpen
	case provisional != nil && provisional.Reason == outcome.ReasonUntested:
		return outcome.ReasonUntested
	case provisional != nil:
		return outcome.ReasonBelowFloor
	}
	// A minority of the replicas usually publishes too, so it is the reason only of an overdue total.
	isOverdue := now.After(timing.CloseTime(interval).Add(timing.Deadline))
	switch memberCount := len(s.listLiveMembers(state, group.Mesh)); {
	case isOverdue && memberCount > 0 && 2*memberCount <= len(group.Replicas):
		return outcome.ReasonNoMajority
	case group.State.IsDecided(interval):
		return outcome.ReasonRecovering
	case memberCount == 0:
		return outcome.ReasonNoLeader
	default:
		return outcome.ReasonCollecting
	}
}

// ListIncluded returns the meter IDs with which a published outcome was signed.
func (s *Service) ListIncluded(reader keyvalue.Reader, neighborhood, interval uint32) ([]string, error) {
	record, err := ledger.ReadRecord(reader, neighborhood, interval)
	if err != nil {
		return nil, err
	}
	group := s.ledger.GetState().GetGroup(neighborhood)
	if group == nil || record == nil || record.Status != outcome.Published {
		return nil, fmt.Errorf("neighborhood %d has no published total for interval %d", neighborhood, interval)
	}
	if record.LacksMeterLists {
		return nil, ledger.ErrDeleted
	} else if len(record.IncludedIDs) > 0 {
		return record.IncludedIDs, nil
	}
	return s.listMeterIDs(reader, group, record, record.Slots)
}

// Explain describes the state of one neighborhood's interval to an operator.
func (s *Service) Explain(
	reader keyvalue.Reader, neighborhoodID string, interval uint32, now time.Time,
) (*rpc.ExplainResponse, error) {
	state := s.ledger.GetState()
	group, err := indexGroups(state).findGroup(neighborhoodID)
	if err != nil {
		return nil, err
	}
	if response := s.explainAbsence(group, interval, now); response != nil {
		response.State, response.Mesh = group.State, s.describeMesh(state, group.Mesh)
		return response, nil
	}
	record, err := s.ReadTotal(reader, group.Number, interval, now)
	if err != nil {
		return nil, err
	}
	if record == nil {
		frozen, err := ledger.ReadFrozen(reader, group.Number, interval)
		if err != nil {
			return nil, err
		}
		record = &ledger.Record{Epoch: frozen.Epoch, RosterVersion: frozen.RosterVersion, Slots: frozen.Included}
		record.Interval, record.ReportedCount = interval, uint32(record.Slots.Count())
		record.Reason, record.EnrolledCount, err = s.DescribePending(reader, group.Number, interval, now)
		if err != nil {
			return nil, err
		}
	}
	response := &rpc.ExplainResponse{
		Status: record.Status.String(), Reason: record.Reason.String(), Remedy: remedies[record.Reason],
		TotalWh: record.TotalWh, EnrolledCount: record.EnrolledCount, ReportedCount: record.ReportedCount,
		Final: record.IsFinal(), SettledUnixMs: record.SettledUnixMs,
		State: group.State, Mesh: s.describeMesh(state, group.Mesh),
	}
	diagnosis, err := s.findCurrentDiagnosis(reader, group, now)
	if err != nil {
		return nil, err
	}
	response.Quarantine = diagnosis.describeQuarantine(group.Id)
	var r *roster.Roster
	if hasReportedSlots(record) {
		if r, err = group.ReadRoster(reader, record); err != nil {
			return nil, err
		}
		response.MissingMeterIds = ledger.ListMeterIDs(r, findMissingSlots(r, record))
		response.FaultyHolderIds = listHolderIDs(r, record.FaultyHolders)
	}
	response.Detail = strings.TrimSpace(record.Reason.Description() + " " + describeCause(state, group, record, r))
	if len(record.UnconfirmedReports) > 0 {
		response.Detail += " " + describeUnconfirmedReports(state, r, record.UnconfirmedReports)
		response.Remedy += " " + unconfirmedReportsRemedy
	}
	if record.Subtotals.IsPresent() {
		response.Detail += " " + describeSubtotals(&record.Subtotals)
	}
	if record.LacksMeterLists {
		response.Detail = strings.TrimSpace(response.Detail + " The retention has deleted its meter lists.")
	}
	if record.IsProvisional {
		if record.Reason.Status() == outcome.Withheld {
			response.Remedy = cmp.Or(s.describeCongestion(group, interval), belowFloorRemedy)
		}
		explainSupply(record, response)
		response.Detail += " " + s.describeProvisional(record)
	}
	s.explainRefusal(reader, group, record, r, response)
	return response, explainReactive(reader, record, r, response)
}

// explainAbsence returns nil unless interval precedes the first of group, or lies in a closure.
// The answer is final once the change that could alter it lies in the past.
func (s *Service) explainAbsence(group *ledger.Group, interval uint32, now time.Time) *rpc.ExplainResponse {
	timing := s.config.Deployment.Timing
	switch closing := group.GetClosingInterval(); {
	case interval < group.FirstInterval:
		return &rpc.ExplainResponse{
			Status: statusAbsent, Reason: "not_started", Final: interval < timing.IntervalAt(now),
			Detail: fmt.Sprintf("The neighborhood's first interval starts at %s.",
				formatTime(timing.StartTime(group.FirstInterval))),
		}
	case group.FindClosure(interval) != nil:
		closure := group.FindClosure(interval)
		return &rpc.ExplainResponse{
			Status: statusAbsent, Reason: "closed", Final: true,
			Detail: fmt.Sprintf("The neighborhood is closed from %s to %s.",
				formatTime(timing.StartTime(closure.From)), formatTime(timing.StartTime(closure.Until))),
		}
	case closing != 0 && interval >= closing:
		return &rpc.ExplainResponse{
			Status: statusAbsent, Reason: "closed", Final: closing <= timing.IntervalAt(now),
			Detail: fmt.Sprintf("The neighborhood is closed from %s.", formatTime(timing.StartTime(closing))),
		}
	}
	return nil
}

// hasReportedSlots reports whether record.Slots is the set of meters that reported.
// That set is unknown for lost, unfrozen and some imported intervals.
func hasReportedSlots(record *ledger.Record) bool {
	return len(record.Slots) > 0 || record.Epoch != 0 && record.Reason == outcome.ReasonTooFewMeters
}

// describeCause adds the values behind record.Reason. r may be nil.
func describeCause(state *ledger.State, group *ledger.Group, record *ledger.Record, r *roster.Roster) string {
	switch {
	case record.Reason == outcome.ReasonNoLeader:
		return describeMissingLeader(state, group)
	case r == nil:
		return ""
	case record.Reason == outcome.ReasonRecovering:
		holderCount := 0
		for _, slot := range r.Committee {
			if r.IsEnrolled(slot, record.Interval) {
				holderCount++
			}
		}
		return fmt.Sprintf("%d of the %d holders must answer.", roster.CountRequiredAnswers(r.Threshold, holderCount),
			holderCount)
	default:
		return describeCounts(record, &r.Header)
	}
}

func describeCounts(record *ledger.Record, r *roster.Header) string {
	return fmt.Sprintf("%d of %d enrolled meters reported, and a total needs %d.",
		record.ReportedCount, record.EnrolledCount, r.Limits.CountRequired(int(record.EnrolledCount)))
}

func describeMissingLeader(state *ledger.State, group *ledger.Group) string {
	mesh := state.GetMesh(group.Mesh)
	cause := fmt.Sprintf("No replica leads mesh %s.", mesh.Definition.Name)
	if len(mesh.Members) > 0 {
		event := "is down"
		if len(state.ListCurrentMembers(mesh)) == 0 {
			event = "has restarted"
		}
		cause = fmt.Sprintf("Fog node %s led mesh %s, and %s.",
			formatNodes(state, mesh.Members[0].Node), mesh.Definition.Name, event)
	}
	return fmt.Sprintf("%s The replicas are fog nodes %s.", cause, formatNodes(state, group.Replicas...))
}

func formatNodes(state *ledger.State, nodes ...uint32) string {
	texts := make([]string, len(nodes))
	for index, node := range nodes {
		texts[index] = fmt.Sprint(node)
		if name := state.GetFogNode(node).GetDefinition().GetName(); name != "" {
			texts[index] += " (" + name + ")"
		}
	}
	return strings.Join(texts, ", ")
}

func formatTime(instant time.Time) string { return instant.UTC().Format(time.RFC3339) }

// enrollmentSource is a roster or its summary.
type enrollmentSource interface {
	Enrolled(interval uint32) slotset.Set
}

// findMissingSlots returns the slots of r that are enrolled and absent in each of records, which is not empty.
func findMissingSlots(r enrollmentSource, records ...*ledger.Record) slotset.Set {
	missing := r.Enrolled(records[0].Interval).Subtract(records[0].Slots)
	for _, record := range records[1:] {
		missing = missing.Intersect(r.Enrolled(record.Interval)).Subtract(record.Slots)
	}
	return missing
}

func listHolderIDs(r *roster.Roster, holders []uint32) []string {
	var ids []string
	for holder, slot := range r.Committee {
		if slices.Contains(holders, uint32(holder)) {
			ids = append(ids, r.Members[slot].ID)
		}
	}
	return ids
}
