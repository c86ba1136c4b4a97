package ledger

// While the center's time is ahead, entries store intervals that have not begun. From cluster version 6 on they end
// with the correction. A step back to a wrong time looks the same, except that the meters are then ahead of it.

import (
	"math"
	"slices"

	"fogsum.example/fogsum/internal/protocol/clusterversion"
)

// undoFutureIntervals follows a step back of the center's time into openInterval.
func (u *update) undoFutureIntervals(openInterval uint32) {
	if !u.HasVersion(clusterversion.V6) || u.metersTime.After(u.now.Add(u.timing.Interval/2)) {
		return
	}
	for _, group := range u.clone().Groups() {
		pastCount := int(countBelow(group.Provisional, openInterval))
		isFuture := func(since uint32) bool { return since > openInterval }
		if group.PassedBefore > openInterval || pastCount == len(group.Provisional) &&
			group.FormerThrough <= openInterval+1 && !slices.ContainsFunc(group.ReplicaSince, isFuture) {
			continue
		}
		group = group.clone()
		group.Provisional = group.Provisional[:pastCount]
		group.SupplyOutages = group.SupplyOutages[:countBelow(group.SupplyOutages, openInterval)]
		u.deleteRange(makeKey(prefixCount, group.Number, openInterval),
			makeKey(prefixCount, group.Number, math.MaxUint32))
		group.FormerThrough = min(group.FormerThrough, openInterval+1)
		for index, since := range group.ReplicaSince {
			group.ReplicaSince[index] = min(since, openInterval)
		}
		u.storeGroup(group)
	}
}
