package served

import (
	"slices"
	"time"

	"fogsum.example/fogsum/internal/fog/collection"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// ListShortfalls returns the totals of the last interval that had closed by closedBy, if they are below their floor.
func (m *Mesh) ListShortfalls(closedBy time.Duration) (shortfalls []*rpc.Shortfall) {
	interval := m.Timing.IntervalAt(m.Origin.Add(closedBy)) - 1
	for _, s := range m.Epochs {
		index := slices.IndexFunc(s.Totals, func(t *collection.TotalLink) bool { return t.Interval == interval })
		if index < 0 || s.Totals[index].MeetsFloor() || s.Neighborhood.State.IsDecided(interval) {
			continue
		}
		t := s.Totals[index].Total
		shortfalls = append(shortfalls, &rpc.Shortfall{
			Neighborhood: s.Neighborhood.Number, Epoch: uint32(s.Number), Interval: interval,
			MissingSlots:  slotset.New(slices.Collect(t.IterateMissingSlots)...),
			RequiredCount: uint32(t.CountMissing() - t.CountAllowedMissing()),
		})
	}
	return shortfalls
}
