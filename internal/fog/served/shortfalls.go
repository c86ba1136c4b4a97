package served

import (
	"slices"
	"time"

	"fogsum.example/fogsum/internal/fog/collection"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// ListShortfalls returns the totals of the last interval that had closed by closedBy, if they lack meters to be
// published. Those are the ones below their floor, and all while the link is down, because the holders must answer too.
// Behind a NAT, a link whose meters have their receipts also looks down.
func (m *Mesh) ListShortfalls(closedBy time.Duration) (shortfalls []*rpc.Shortfall) {
	interval := m.Timing.IntervalAt(m.Origin.Add(closedBy)) - 1
	for _, s := range m.Epochs {
		index := slices.IndexFunc(s.Totals, func(t *collection.TotalLink) bool { return t.Interval == interval })
		if index < 0 {
			continue
		}
		var missing slotset.Set
		t := s.Totals[index]
		switch {
		case m.Timer.Now < t.GetDelayedReportTime()+m.Timing.Cutoff/4: // The link is only slow.
		case !t.MeetsFloor() && !t.IsFrozen():
			for slot, lastReceivedAt := range t.IterateAwaited {
				if lastReceivedAt < t.GetCloseTime() { // No other replica would get more from a meter that is heard.
					missing.Add(slot)
				}
			}
		case !m.HasNAT() && m.Collection.IsLinkDown():
			missing = slices.Clone(s.Latest.Roster.Enrolled(interval))
		}
		if requiredCount := missing.Count() - t.CountAllowedMissing(); requiredCount > 0 {
			shortfalls = append(shortfalls, &rpc.Shortfall{
				Neighborhood: s.Neighborhood.Number, Epoch: uint32(s.Number), Interval: interval,
				MissingSlots: missing, RequiredCount: uint32(requiredCount),
			})
		}
	}
	return shortfalls
}
