package ledger

// A total is provisional while the leader's latest count is below the privacy floor, or awaits
// tests. It is not an outcome: it has no signature and no feed entry, and a later count or
// freeze replaces it. See journal/provisional-outcomes.md.
//
// Invariant: Group.Provisional lists exactly the intervals that have a count record,
// and none of them is frozen or settled.

import (
	"bytes"
	"slices"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// IsProvisional reports whether the total of interval is withheld, and may still be published.
func (g *Group) IsProvisional(interval uint32) bool { return containsSorted(g.Provisional, interval) }

// ListProvisional returns the provisional intervals below end that are not held, ascending.
func (g *Group) ListProvisional(end uint32) []uint32 {
	end = g.LimitToOpen(end)
	return g.Provisional[countBelow(g.Provisional, min(g.HeldBefore, end)):countBelow(g.Provisional, end)]
}

// CountOverdue returns the number of intervals below end that are not settled, held or
// provisional, and the oldest of them.
func (g *Group) CountOverdue(end uint32) (count, oldest uint32) {
	count = g.CountUnsettled(end) - g.CountUnsettled(min(g.HeldBefore, end)) - uint32(len(g.ListProvisional(end)))
	oldest = max(g.State.SettledBefore, g.HeldBefore)
	for count > 0 && (g.IsProvisional(oldest) || g.State.IsSettled(oldest)) {
		oldest++
	}
	return count, oldest
}

// ReadProvisional returns the provisional total of interval, or nil. Its reason follows
// from the current roster, which an amendment may have extended since the count.
func (g *Group) ReadProvisional(reader keyvalue.Reader, interval uint32) (*Record, error) {
	r := g.FindRoster(interval)
	if !g.IsProvisional(interval) || r == nil || r.IsClosing() {
		return nil, nil
	}
	var count ledgerpb.Count
	if found, err := readMessage(reader, makeKey(prefixCount, g.Number, interval), &count); !found {
		return nil, err
	}
	record := &Record{Epoch: uint32(r.Epoch), RosterVersion: g.findRosterVersion(interval), Outcome: outcome.Outcome{
		Neighborhood: g.Number, Interval: interval, Status: outcome.Withheld, IsProvisional: true,
		EnrolledCount: uint32(r.Enrolled(interval).Count()),
	}}
	if record.CountedUnixMs = count.UnixMs; count.Epoch == record.Epoch {
		record.Slots, record.NoSupply = count.Reported, count.NoSupply
		record.NoSupplyCount = uint32(record.NoSupply.Count())
		record.IsSupplyOutage = containsSorted(g.SupplyOutages, interval)
	}
	switch record.ReportedCount = uint32(record.Slots.Count()); {
	case !r.Covers(interval):
		record.Reason = outcome.ReasonNoRoster
	case count.AwaitsTests:
		record.Reason = outcome.ReasonUntested
	case int(record.ReportedCount) < r.Limits.MinIncluded:
		record.Reason = outcome.ReasonTooFewMeters
	default:
		record.Reason = outcome.ReasonDropout
	}
	return record, nil
}

// IsCountRedundant reports whether request, from caller, would succeed and change nothing.
func (s *State) IsCountRedundant(
	reader keyvalue.Reader, caller *rpc.Member, neighborhood uint32, request *rpc.Count,
) (bool, error) {
	group := s.GetAssignedGroup(caller.Node, neighborhood)
	if group == nil || checkFence(s.GetMesh(group.Mesh), caller, request.Fence) != nil {
		return false, nil
	}
	if group.State.IsDecided(request.Interval) {
		return true, nil
	}
	stored, err := group.ReadProvisional(reader, request.Interval)
	return stored != nil && bytes.Equal(stored.Slots, trimSlots(request.Reported)) &&
		slotset.Set(request.NoSupply).Subtract(stored.NoSupply).Count() == 0 &&
		request.AwaitsTests == (stored.Reason == outcome.ReasonUntested) &&
		(stored.Epoch == request.Epoch || stored.Reason == outcome.ReasonNoRoster), err
}

func (u *update) storeCount(group *Group, request *rpc.Count) (*rpc.Result, error) {
	interval, reported := request.Interval, trimSlots(request.Reported)
	if group.State.IsDecided(interval) {
		return nil, nil
	}
	current, failure := u.findClosedRoster(group, interval)
	if failure != nil {
		return failure, nil
	}
	if !current.Covers(interval) {
		reported = nil
	} else if failure := checkEnrolled(current, interval, request.Epoch, reported); failure != nil {
		return failure, nil
	}
	if !u.hasElapsed(interval, u.ApplyMeshTiming(group, u.timing).Cutoff) {
		return u.failTooEarly(interval, "cutoff"), nil
	}
	stored, err := group.ReadProvisional(u.tx, interval)
	if err != nil {
		return nil, err
	}
	// A leader that had no room for the reports has forgotten them, and the meters have not.
	keepsReported := len(reported) == 0 && stored != nil && current.Covers(interval)
	if keepsReported {
		reported = stored.Slots
	}
	enrolled, noSupply := current.Enrolled(interval), slotset.Set(nil)
	if current.Covers(interval) {
		noSupply = u.mergeNoSupply(stored, request, reported, enrolled)
	}
	if keepsReported && bytes.Equal(noSupply, stored.NoSupply) {
		return nil, nil
	}
	enrolledCount := enrolled.Count()
	meetsFloor := current.Limits.Permit(reported.Count(), enrolledCount)
	awaitsTests := meetsFloor && request.AwaitsTests && u.HasVersion(clusterversion.V6)
	if meetsFloor && !awaitsTests {
		u.deleteCount(group, interval)
	} else {
		if !group.IsProvisional(interval) {
			group.Provisional = insertSorted(group.Provisional, interval)
		}
		group.setSupplyOutage(interval, isSupplyOutage(current.Limits, noSupply.Count(), enrolledCount))
		count := &ledgerpb.Count{
			Epoch: uint32(current.Epoch), Reported: reported, NoSupply: noSupply, UnixMs: u.now.UnixMilli(),
			AwaitsTests: awaitsTests,
		}
		u.setMessage(makeKey(prefixCount, group.Number, interval), count)
	}
	group.advancePassed(interval, reported.Count(), enrolledCount)
	u.storeGroup(group)
	return nil, nil
}

// deleteCount ends the provisional state of interval, if it has one. The caller stores group.
func (u *update) deleteCount(group *Group, interval uint32) {
	if index, found := slices.BinarySearch(group.Provisional, interval); found {
		group.Provisional = slices.Delete(group.Provisional, index, index+1)
		group.setSupplyOutage(interval, false)
		u.deleteKey(makeKey(prefixCount, group.Number, interval))
	}
}

// trimSlots returns the shortest encoding of a set.
func trimSlots(encoded []byte) slotset.Set { return bytes.TrimRight(encoded, "\x00") }
