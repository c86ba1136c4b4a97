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
	if shortfalls, isTimeStale := m.listShortfallsWithoutTime(closedBy); isTimeStale {
		return shortfalls
	}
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
			shortfalls = append(shortfalls, s.makeShortfall(interval, missing, requiredCount))
		}
	}
	return shortfalls
}

// listShortfallsWithoutTime is ListShortfalls by the center's clock. isTimeStale means that m.Origin is behind that
// clock because of samples from before the close. Only the meters can correct those, and no total opens until they do.
func (m *Mesh) listShortfallsWithoutTime(closedBy time.Duration) (shortfalls []*rpc.Shortfall, isTimeStale bool) {
	origin := m.Center.GetOrigin()
	interval := m.Timing.IntervalAt(origin.Add(closedBy)) - 1
	closeAt := m.Timing.CloseTime(interval).Sub(origin)
	if sampledAt, _ := m.Collection.Clock.GetSampleTime(); !m.Origin.Before(origin) || sampledAt >= closeAt {
		return nil, false
	}
	for _, s := range m.Epochs {
		if s.Neighborhood.Config.FindEpochInForce(interval) != s.Latest {
			continue
		}
		var missing slotset.Set
		enrolled := s.Latest.Roster.Enrolled(interval)
		for slot := range enrolled.All() {
			if !s.GetMeter(slot).HasSentSince(closeAt) {
				missing.Add(slot)
			}
		}
		heardCount := enrolled.Count() - missing.Count()
		if requiredCount := s.Latest.Roster.Limits.CountRequired(enrolled.Count()) - heardCount; requiredCount > 0 {
			shortfalls = append(shortfalls, s.makeShortfall(interval, missing, requiredCount))
		}
	}
	return shortfalls, true
}

func (s *Epoch) makeShortfall(interval uint32, missing slotset.Set, requiredCount int) *rpc.Shortfall {
	return &rpc.Shortfall{
		Neighborhood: s.Neighborhood.Number, Epoch: uint32(s.Number), Interval: interval, MissingSlots: missing,
		RequiredCount: uint32(requiredCount),
	}
}
