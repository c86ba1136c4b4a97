package service

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// belowFloorRemedy is the remedy of a provisional total that has a roster.
const belowFloorRemedy = "The total is published by itself if enough meters return with their readings. " +
	"Homes that have lost supply have none, and state that after their return. " + repairRemedy

// ReadProvisional returns the provisional total of a neighborhood's interval, or nil. It
// ignores a count that wrong clocks have left behind.
func (s *Service) ReadProvisional(
	reader keyvalue.Reader, neighborhood, interval uint32, now time.Time,
) (*ledger.Record, error) {
	state := s.ledger.GetState()
	if group := state.GetGroup(neighborhood); group != nil {
		return s.readCurrentCount(reader, state, group, interval, now)
	}
	return nil, nil
}

// readCurrentCount ignores a count that was stored after now, until a fog leader has had its time to replace
// it. It then applies again, because the clocks may be behind now, and no leader repeats a valid count.
func (s *Service) readCurrentCount(
	reader keyvalue.Reader, state *ledger.State, group *ledger.Group, interval uint32, now time.Time,
) (*ledger.Record, error) {
	if !group.IsProvisional(interval) || group.IsHeld(interval) {
		return nil, nil
	}
	timing := state.ApplyMeshTiming(group, s.config.Deployment.Timing)
	record, err := group.ReadProvisional(reader, interval)
	if record == nil || interval >= timing.IntervalAt(now) ||
		record.CountedUnixMs > now.Add(s.config.Deployment.Timing.SkewTolerance()).UnixMilli() &&
			now.Before(timing.CloseTime(interval).Add(timing.WithholdDelay())) {
		return nil, err
	}
	return record, nil
}

// ReadTotal returns the outcome of a neighborhood's interval, or else its provisional total, or nil.
func (s *Service) ReadTotal(
	reader keyvalue.Reader, neighborhood, interval uint32, now time.Time,
) (*ledger.Record, error) {
	// An outcome replaces a count atomically, so reading in this order finds one of them.
	if record, err := s.ReadProvisional(reader, neighborhood, interval, now); record != nil || err != nil {
		return record, err
	}
	return ledger.ReadRecord(reader, neighborhood, interval)
}

// describeProvisional returns what Explain adds to the detail of a provisional total.
func (s *Service) describeProvisional(record *ledger.Record) string {
	timing := s.config.Deployment.Timing
	expiry := formatTime(timing.CloseTime(record.Interval + s.ledger.GetState().CountRetainedIntervals(timing)))
	if record.IsSupplyOutage {
		return fmt.Sprintf("Their statements are not signed, so the total becomes final only at %s.", expiry)
	}
	return fmt.Sprintf("This is not final: the total can be published until %s.", expiry)
}

// checkProvisional counts the provisional totals of group, and names the missing meters of the
// latest for two intervals after its deadline. It returns records, which is ascending, merged
// with the recent provisional totals.
func (b *statusBuilder) checkProvisional(
	reader keyvalue.Reader, group *ledger.Group, records []*ledger.Record,
) ([]*ledger.Record, error) {
	timing := b.state.ApplyMeshTiming(group, b.config.Deployment.Timing)
	openInterval := timing.IntervalAt(b.now)
	intervals := group.ListProvisional(openInterval)
	b.response.ProvisionalCount += uint64(len(intervals))
	b.checkSupply(group, openInterval)
	var latest *ledger.Record
	for _, interval := range intervals[max(len(intervals)-recentIntervalCount, 0):] {
		if interval+recentIntervalCount+1 < openInterval {
			continue
		}
		record, err := b.readCurrentCount(reader, b.state, group, interval, b.now)
		if err != nil {
			return nil, err
		}
		if record != nil && hasReportedSlots(record) &&
			!slices.ContainsFunc(records, func(other *ledger.Record) bool { return other.Interval == interval }) {
			if records = append(records, record); !record.IsSupplyOutage && record.Reason != outcome.ReasonUntested {
				latest = record
			}
		}
	}
	if latest != nil && b.now.Sub(timing.CloseTime(latest.Interval)) <= timing.Deadline+2*timing.Interval {
		r := group.FindEpoch(latest.Epoch)
		ids, err := b.listMeterIDs(reader, group, latest, findMissingSlots(r, latest))
		if err != nil {
			return nil, err
		}
		b.appendFinding(&rpc.Finding{
			Kind: outcome.ReasonBelowFloor.String(), NeighborhoodId: group.Id, Reason: latest.Reason.String(),
			MeterIds: ids,
			Detail: fmt.Sprintf("Totals withheld provisionally: %d. At %s, %s",
				len(intervals), b.formatStart(latest.Interval), describeCounts(latest, &r.Header)),
		})
	}
	slices.SortFunc(records, func(a, b *ledger.Record) int { return cmp.Compare(a.Interval, b.Interval) })
	return records, nil
}
