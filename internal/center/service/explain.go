package service

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"fogsum.example/fogsum/internal/center/consensus"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

const repairRemedy = "Repair the missing meters, and retire those that will not return (fogsum roster change)."

// remedies says what an operator can do about each reason.
var remedies = map[outcome.Reason]string{
	outcome.ReasonTooFewMeters: "The outcome is final. Repair the missing meters, or merge the " +
		"neighborhood with another.",
	outcome.ReasonDropout: "The outcome is final. " + repairRemedy,
	outcome.ReasonUndecodable: "The outcome is final. If it recurs, check the logs of the leading fog node and any " +
		"recent change of meter firmware.",
	outcome.ReasonDataLost: "The outcome is final. Later intervals are not affected.",
	outcome.ReasonExpired:  "The outcome is final. If the roster has expired, apply a new one.",
	outcome.ReasonCollecting: "If the deadline has passed, check the meter link of the fog nodes: without it they " +
		"wait instead of withholding.",
	outcome.ReasonRecovering: "If the deadline has passed, check the meter link of the fog nodes, and the meters " +
		"of the committee.",
	outcome.ReasonNoActiveView: "Start a majority of the replicas, and check that they reach each other " +
		"and the center.",
	outcome.ReasonInDoubt: "Start the absent fog nodes with their disks. If a disk is destroyed, run fogsum " +
		"node declare-lost, which withholds the intervals in doubt.",
	outcome.ReasonNoRoster: "Propose a roster (fogsum roster renew), have the enrollment authority sign " +
		"it, and apply it.",
	outcome.ReasonRestoreHold: "Import the signed outcomes from an export of the previous center (fogsum backup " +
		"import). Without one the intervals stay pending.",
}

// DescribePending returns why an interval without an outcome is pending, and its
// enrolled count.
func (s *Service) DescribePending(neighborhood, interval uint32, now time.Time) (outcome.Reason, uint32) {
	state := s.ledger.GetState()
	group := state.GetGroup(neighborhood)
	if group == nil {
		return outcome.ReasonNoRoster, 0
	}
	var enrolledCount int
	if r := group.FindRoster(interval); r != nil {
		enrolledCount = group.FindEnrolled(r, interval).Count()
	}
	return s.findPendingReason(state, group, interval, now), uint32(enrolledCount)
}

func (s *Service) findPendingReason(
	state *ledger.State, group *ledger.Group, interval uint32, now time.Time,
) outcome.Reason {
	switch r := group.FindRoster(interval); {
	case interval >= group.FirstInterval && interval < group.HeldBefore:
		return outcome.ReasonRestoreHold
	case r == nil || !r.Covers(interval):
		return outcome.ReasonNoRoster
	case group.IsDecided(interval):
		return outcome.ReasonRecovering
	case interval >= s.config.Deployment.Timing.IntervalAt(now):
		return outcome.ReasonOpen
	case !state.IsServing(group):
		return outcome.ReasonNoActiveView
	case group.FindDoubt(interval) != nil:
		return outcome.ReasonInDoubt
	default:
		return outcome.ReasonCollecting
	}
}

// ListIncluded returns the meter IDs with which a published outcome was signed.
func (s *Service) ListIncluded(reader consensus.Reader, neighborhood, interval uint32) ([]string, error) {
	record, err := ledger.ReadRecord(reader, neighborhood, interval)
	if err != nil {
		return nil, err
	}
	group := s.ledger.GetState().GetGroup(neighborhood)
	if group == nil || record == nil || record.Status != outcome.Published {
		return nil, fmt.Errorf("neighborhood %d has no published total for interval %d", neighborhood, interval)
	}
	if len(record.IncludedIDs) > 0 {
		return record.IncludedIDs, nil
	}
	r, err := group.ReadRoster(reader, record.Epoch, record.RosterVersion)
	if err != nil {
		return nil, err
	}
	return ledger.ListMeterIDs(r, record.Slots), nil
}

// Explain describes the state of one neighborhood's interval to an operator.
func (s *Service) Explain(
	reader consensus.Reader, neighborhoodID string, interval uint32, now time.Time,
) (*rpc.ExplainResponse, error) {
	state := s.ledger.GetState()
	group, err := indexGroups(state).findGroup(neighborhoodID)
	if err != nil {
		return nil, err
	}
	record, err := ledger.ReadRecord(reader, group.Number, interval)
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
		record.Reason, record.EnrolledCount = s.DescribePending(group.Number, interval, now)
	}
	response := &rpc.ExplainResponse{
		Status: record.Status.String(), Reason: record.Reason.String(), Remedy: remedies[record.Reason],
		TotalWh: record.TotalWh, EnrolledCount: record.EnrolledCount, ReportedCount: record.ReportedCount,
		State: group.State, Mesh: describeMesh(state, group.Mesh),
	}
	if interval < group.FirstInterval {
		response.Remedy = fmt.Sprintf("None: the neighborhood's first interval starts at %s.",
			formatTime(s.config.Deployment.Timing.StartTime(group.FirstInterval)))
	}
	var r *roster.Roster
	if hasReportedSlots(record) {
		if r, err = group.ReadRoster(reader, record.Epoch, record.RosterVersion); err != nil {
			return nil, err
		}
		response.MissingMeterIds = ledger.ListMeterIDs(r, findMissingSlots(r, record))
		response.FaultyHolderIds = listHolderIDs(r, record.FaultyHolders)
	}
	response.Detail = strings.TrimSpace(record.Reason.Description() + " " + describeCause(state, group, record, r))
	return response, nil
}

// hasReportedSlots reports whether record.Slots is the set of meters that reported.
// That set is unknown for lost, unfrozen and some imported intervals.
func hasReportedSlots(record *ledger.Record) bool {
	return len(record.Slots) > 0 || record.Epoch != 0 && record.Reason == outcome.ReasonTooFewMeters
}

// describeCause adds the values behind record.Reason. r may be nil.
func describeCause(state *ledger.State, group *ledger.Group, record *ledger.Record, r *roster.Roster) string {
	switch doubt := group.FindDoubt(record.Interval); {
	case record.Reason == outcome.ReasonNoActiveView:
		return describeInactiveView(state, group)
	case record.Reason == outcome.ReasonInDoubt && doubt != nil:
		return describeDoubt(state, group, doubt)
	case r == nil:
		return ""
	case record.Reason == outcome.ReasonRecovering:
		return fmt.Sprintf("%d of the %d holders must answer.", r.Threshold, r.CommitteeSize)
	default:
		return describeCounts(record, r)
	}
}

func describeCounts(record *ledger.Record, r *roster.Roster) string {
	return fmt.Sprintf("%d of %d enrolled meters reported, and a total needs %d.",
		record.ReportedCount, record.EnrolledCount, r.Limits.CountRequired(int(record.EnrolledCount)))
}

func describeInactiveView(state *ledger.State, group *ledger.Group) string {
	view, cause := group.State.View, "No view has begun."
	if member := state.FindRestartedMember(view); member != nil {
		cause = fmt.Sprintf("Fog node %s has restarted since view %d began.",
			formatNodes(state, member.Node), view.Number)
	} else if view != nil {
		cause = fmt.Sprintf("The members of view %d have not merged.", view.Number)
	}
	return fmt.Sprintf("%s The replicas are fog nodes %s.", cause, formatNodes(state, group.State.Replicas...))
}

func describeDoubt(state *ledger.State, group *ledger.Group, doubt *rpc.Doubt) string {
	var nodes []uint32
	for _, member := range ledger.ListAbsentMembers(doubt.View, group.State.LastActiveView) {
		nodes = append(nodes, member.Node)
	}
	return fmt.Sprintf("Intervals up to %d wait for fog node %s.", doubt.AckHorizon, formatNodes(state, nodes...))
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

// findMissingSlots returns the slots of r that are enrolled and absent in each of
// records.
func findMissingSlots(r *roster.Roster, records ...*ledger.Record) slotset.Set {
	var missing slotset.Set
	for slot := range r.Members {
		if !slices.ContainsFunc(records, func(record *ledger.Record) bool {
			return record.Slots.Contains(slot) || !r.IsEnrolled(slot, record.Interval)
		}) {
			missing.Add(slot)
		}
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
