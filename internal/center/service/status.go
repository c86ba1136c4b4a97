package service

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

const (
	// recentIntervalCount is the number of outcomes that a meter must miss in a row
	// to count as silent: one hour by default.
	recentIntervalCount = 4
	// expiryNotice is the notice of a roster's expiry, which by default begins a day
	// after a missed rotation. A short-lived roster gets a third of its lifetime.
	expiryNotice = 14 * 24 * time.Hour
	// dropoutWarningPercent is the part of the permitted dropout that is reported.
	dropoutWarningPercent = 70
)

// findingRemedies has an entry for each rpc.Finding.Kind.
var findingRemedies = map[string]string{
	"no_leader":           remedies[outcome.ReasonNoLeader],
	"degraded_group":      "Start or reconnect the absent replicas, or replace them (fogsum node replace).",
	"slow_mesh":           slowMeshRemedy,
	"feeder_overload":     feederOverloadRemedy,
	"fog_node_down":       "Start the node, and check that it reaches the center.",
	"replica_moved":       "Repair, replace or drain a failed node. Its replicas return once it has stayed up.",
	"repair_paused":       "End a suspension with fogsum repair resume. Any other pause ends with its cause.",
	"repair_blocked":      "Start the failed node, or add a fog node (fogsum node add).",
	"below_floor":         belowFloorRemedy,
	supplyOutageKind:      supplyOutageRemedy,
	"withheld":            "Run fogsum explain for the interval.",
	"clock_skew":          "Repair the node's time synchronization.",
	"low_disk":            lowDiskRemedy,
	"missing_segments":    missingSegmentsRemedy,
	noArchiveKind:         noArchiveRemedy,
	incompleteArchiveKind: incompleteArchiveRemedy,
	"sealing_stalled":     sealingStalledRemedy,
	"unlisted_segments":   unlistedSegmentsRemedy,
	"meter_clock":         meterClockRemedy,
	"overdue":             "Run fogsum explain for the oldest interval.",
	"restore_hold":        remedies[outcome.ReasonRestoreHold],
	"near_dropout_limit":  repairRemedy,
	"silent_meters":       congestionCheck + "Repair or retire the meters: each counts towards the dropout limit.",
	"quarantined_meters":  quarantineRemedy,
	"faulty_holders":      "Replace the meters, and draw a new committee (fogsum roster rotate).",
	"no_roster":           remedies[outcome.ReasonNoRoster],
	"roster_expiring":     remedies[outcome.ReasonNoRoster],
	"authority_expiring":  "Have the authority rotate its key (fogsum authority request-certificate).",
	"thin_committee":      "Repair the silent holders, or retire them and draw a new committee (fogsum roster rotate).",
}

// statusBuilder accumulates a status over the groups of one ledger state.
type statusBuilder struct {
	*Service
	state        *ledger.State
	now          time.Time
	findingLimit uint32
	response     *rpc.GetStatusResponse
}

// GetStatus returns the fields of the status that derive from the ledger, with up
// to findingLimit findings of each kind. FindingCounts has every kind.
func (s *Service) GetStatus(
	reader keyvalue.Reader, findingLimit uint32, now time.Time,
) (*rpc.GetStatusResponse, error) {
	state := s.ledger.GetState()
	b := statusBuilder{Service: s, state: state, now: now, findingLimit: findingLimit, response: &rpc.GetStatusResponse{
		NowUnixMs:            now.UnixMilli(),
		UnpreparedEpochCount: uint32(len(slices.Concat(s.ListUnpreparedRosters(now)))),
		CenterKeySerial:      uint32(s.config.Deployment.GetCenterKeys().Serial),
		PublishedCount:       state.Metadata.PublishedCount,
		WithheldCount:        state.Metadata.WithheldCount,
		RestoredUnixMs:       state.GetRestoreUnixMs(),
		Recovery:             state.Metadata.Recovery,
		RestorePhase:         string(state.GetRestorePhase(now)),
		FindingCounts:        make(map[string]uint32),
	}}
	for kind := range findingRemedies {
		b.response.FindingCounts[kind] = 0
	}
	for range state.FogNodes() {
		b.response.FogNodeCount++
	}
	// reader may be far newer than state, as on an empty node that has just installed a snapshot. The status must also
	// be available while it reports a missing segment.
	recentRecords, err := readRecentRecords(reader, state)
	if ignoreUnavailable(err) != nil && !errors.Is(err, ledger.ErrDeleted) {
		return nil, err
	}
	b.checkFeeders(recentRecords)
	for number, group := range state.Groups() {
		if isFinished(group) {
			continue
		}
		b.response.NeighborhoodCount++
		b.checkReplicas(group)
		b.checkProgress(group)
		b.checkWithheld(group)
		diagnosis, err := s.findCurrentDiagnosis(reader, group, now)
		if err != nil {
			return nil, err
		}
		if finding := diagnosis.describeQuarantine(group.Id); finding != nil {
			b.appendFinding(finding)
		}
		records, err := b.checkProvisional(reader, group, recentRecords[number])
		if err != nil {
			return nil, err
		}
		silent, err := b.checkMeters(reader, group, records, diagnosis)
		if err != nil {
			return nil, err
		}
		b.checkRoster(group, silent)
	}
	b.checkCollectors(reader)
	b.checkClocks()
	if err := b.checkMeterClocks(reader); err != nil {
		return nil, err
	}
	b.checkFogContact()
	if repairs := s.config.Repairs; repairs != nil {
		for _, finding := range repairs.ListFindings(state, now) {
			b.appendFinding(finding)
		}
	}
	b.checkStorage()
	return b.response, nil
}

// readRecentRecords returns, by neighborhood and in ascending order, the records of
// the latest intervals that say which meters reported.
func readRecentRecords(reader keyvalue.Reader, state *ledger.State) (map[uint32][]*ledger.Record, error) {
	var numbers []uint32
	for number := range state.Groups() {
		numbers = append(numbers, number)
	}
	// The range has one extra interval, because the latest may be incomplete.
	latest, records := state.Metadata.LatestInterval, make(map[uint32][]*ledger.Record)
	return records, ledger.ScanRecords(reader, numbers, latest-min(latest, recentIntervalCount), latest+1,
		func(record *ledger.Record) {
			if hasReportedSlots(record) {
				records[record.Neighborhood] = append(records[record.Neighborhood], record)
			}
		})
}

func (b *statusBuilder) addFinding(
	kind string, group *ledger.Group, meterIDs []string, format string, arguments ...any,
) {
	b.appendFinding(&rpc.Finding{
		Kind: kind, NeighborhoodId: group.Id, Detail: fmt.Sprintf(format, arguments...), MeterIds: meterIDs,
	})
}

func (b *statusBuilder) appendFinding(finding *rpc.Finding) {
	finding.Remedy = findingRemedies[finding.Kind]
	if b.response.FindingCounts[finding.Kind]++; b.response.FindingCounts[finding.Kind] <= b.findingLimit {
		b.response.Findings = append(b.response.Findings, finding)
	}
}

func (b *statusBuilder) formatStart(interval uint32) string {
	return formatTime(b.config.Deployment.Timing.StartTime(interval))
}

func (b *statusBuilder) checkReplicas(group *ledger.Group) {
	members := b.listLiveMembers(b.state, group.Mesh)
	if len(members) == 0 {
		b.addFinding("no_leader", group, nil, "%s", describeMissingLeader(b.state, group))
		return
	}
	b.response.ActiveGroupCount++
	absent := slices.DeleteFunc(slices.Clone(group.Replicas), func(node uint32) bool {
		return slices.Contains(members, node)
	})
	if len(absent) == 0 {
		b.response.CompleteGroupCount++
	} else {
		b.addFinding("degraded_group", group, nil, "Fog nodes without the leader's records: %s.",
			formatNodes(b.state, absent...))
	}
}

// checkWithheld reports a final withheld total for two intervals after it was settled.
func (b *statusBuilder) checkWithheld(group *ledger.Group) {
	last := group.LastWithheld
	if last == nil || b.now.Sub(time.UnixMilli(last.SettledUnixMs)) > 2*b.config.Deployment.Timing.Interval {
		return
	}
	reason := outcome.Reason(last.Reason)
	b.appendFinding(&rpc.Finding{
		Kind: "withheld", NeighborhoodId: group.Id, Reason: reason.String(),
		Detail: fmt.Sprintf("The total of %s was withheld, with the reason %s.", b.formatStart(last.Interval), reason),
	})
}

func (b *statusBuilder) checkProgress(group *ledger.Group) {
	timing := b.state.ApplyMeshTiming(group, b.config.Deployment.Timing)
	if count, oldest := group.CountOverdue(timing.IntervalAt(b.now.Add(-timing.Deadline))); count > 0 {
		b.response.OverdueCount += uint64(count)
		reason := b.findPendingReason(b.state, group, oldest, b.now, nil)
		b.appendFinding(&rpc.Finding{
			Kind: "overdue", NeighborhoodId: group.Id, Reason: reason.String(),
			Detail: fmt.Sprintf("Intervals pending past their deadline: %d. The oldest starts at %s, with "+
				"the reason %s.",
				count, b.formatStart(oldest), reason),
		})
	}
	if group.HasOpenHold() {
		b.addFinding("restore_hold", group, nil, "Intervals before %s without an outcome: %d.",
			b.formatStart(group.HeldBefore), group.CountHeld())
	}
}

// checkMeters reports on the recent records of group, and returns the silent slots
// of its latest roster.
func (b *statusBuilder) checkMeters(
	reader keyvalue.Reader, group *ledger.Group, records []*ledger.Record, diagnosis currentDiagnosis,
) (silent slotset.Set, err error) {
	if len(records) == 0 {
		return nil, nil
	}
	latest := records[len(records)-1]
	r := group.FindEpoch(latest.Epoch)
	if r == nil {
		return nil, nil
	}
	records = records[max(len(records)-recentIntervalCount, 0):]
	records = slices.DeleteFunc(records, func(record *ledger.Record) bool { return record.Epoch != latest.Epoch })

	enrolledCount := int(latest.EnrolledCount)
	missingCount := enrolledCount - int(latest.ReportedCount)
	permittedCount := enrolledCount - r.Limits.CountRequired(enrolledCount)
	if missingCount > 0 && 100*missingCount >= dropoutWarningPercent*permittedCount {
		b.addFinding("near_dropout_limit", group, nil, "At %s, %s",
			b.formatStart(latest.Interval), describeCounts(latest, &r.Header))
	}
	if err := b.checkHolders(reader, group, records, diagnosis); err != nil {
		return nil, err
	}
	if len(records) == recentIntervalCount {
		silent = findMissingSlots(r, records...)
	}
	if silent.Count() == 0 {
		return nil, nil
	}
	ids, err := b.listMeterIDs(reader, group, latest, silent)
	// A quarantined meter is missing from the totals too, but has its own finding and remedy.
	quarantinedIDs := diagnosis.describeQuarantine(group.Id).GetMeterIds()
	if ids = slices.DeleteFunc(ids, func(id string) bool { return slices.Contains(quarantinedIDs, id) }); len(ids) > 0 {
		b.response.SilentMeterCount += uint32(len(ids))
		b.addFinding("silent_meters", group, ids, "Meters that missed each of the last %d intervals: %d.",
			recentIntervalCount, len(ids))
	}
	if r != b.findCommitteeRoster(group) {
		return nil, err
	}
	return silent, err
}

// checkHolders reports the faulty holders of diagnosis and of records, which are of one epoch.
func (b *statusBuilder) checkHolders(
	reader keyvalue.Reader, group *ledger.Group, records []*ledger.Record, diagnosis currentDiagnosis,
) error {
	ids := diagnosis.listIDs(diagnosis.GetWrongHolders())
	for _, record := range records {
		if len(record.FaultyHolders) > 0 {
			r, err := group.ReadRoster(reader, record)
			if err != nil {
				return err
			}
			ids = append(ids, listHolderIDs(r, record.FaultyHolders)...)
		}
	}
	if ids = slices.Compact(slices.Sorted(slices.Values(ids))); len(ids) > 0 {
		b.addFinding("faulty_holders", group, ids, "Share holders that sent wrong responses: %d.", len(ids))
	}
	return nil
}

// findCommitteeRoster returns the roster whose committee needs attention if it is thin: the one
// in force in a week, because a rotation is nearly always scheduled, and may be a month away.
func (b *statusBuilder) findCommitteeRoster(group *ledger.Group) *ledger.RosterSummary {
	interval := b.config.Deployment.Timing.IntervalAt(b.now.AddDate(0, 0, 7))
	return cmp.Or(group.FindRoster(interval), group.GetLatestRoster())
}

func (b *statusBuilder) checkRoster(group *ledger.Group, silent slotset.Set) {
	r, interval := group.GetLatestRoster(), b.config.Deployment.Timing.IntervalAt(b.now)
	switch {
	case r == nil:
		b.addFinding("no_roster", group, nil, "The neighborhood has no roster.")
		return
	case r.IsClosing():
		return
	case interval >= r.ExpiryInterval:
		b.addFinding("no_roster", group, nil, "Roster version %d expired at %s.",
			r.Version, b.formatStart(r.ExpiryInterval))
	case r.ExpiryInterval-interval <= min(uint32(expiryNotice/b.config.Deployment.Timing.Interval),
		(r.ExpiryInterval-r.FirstInterval)/3):
		b.addFinding("roster_expiring", group, nil, "Roster version %d expires at %s.",
			r.Version, b.formatStart(r.ExpiryInterval))
	}
	if r.Format != roster.LegacyFormat && r.Certificate.IsRenewalDue(b.now) {
		b.addFinding("authority_expiring", group, nil, "The authority's certificate %d expires at %s.",
			r.Certificate.Serial, formatTime(r.Certificate.NotAfter))
	}
	r = b.findCommitteeRoster(group)
	unavailableCount := r.CommitteeSize - r.Holders.Subtract(r.FindRetired()).Subtract(silent).Count()
	if r.IsCommitteeThin(r.CommitteeSize - unavailableCount) {
		b.addFinding("thin_committee", group, nil,
			"%d of %d share holders are retired or silent, and a total needs %d.",
			unavailableCount, r.CommitteeSize, r.Threshold)
	}
}
