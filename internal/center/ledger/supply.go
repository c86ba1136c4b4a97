package ledger

// A count also has the slots whose meters have stated that a loss of supply left them without a reading. A fog node
// can forge that, so it is only shown: no floor, freeze, expiry or signed field reads it.
// See journal/supply-outages.md.
//
// Invariant: Group.SupplyOutages lists exactly the provisional intervals for which isSupplyOutage held at their count.

import (
	"slices"

	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// isSupplyOutage reports whether the meters without supply put a total below its floor, whatever the others do.
func isSupplyOutage(limits roster.Limits, noSupplyCount, enrolledCount int) bool {
	return limits.Permit(enrolledCount, enrolledCount) && !limits.Permit(enrolledCount-noSupplyCount, enrolledCount)
}

// ListSupplyOutages returns the part of ListProvisional(end) that waiting will not complete.
func (g *Group) ListSupplyOutages(end uint32) []uint32 {
	end = g.LimitToOpen(end)
	return g.SupplyOutages[countBelow(g.SupplyOutages, min(g.HeldBefore, end)):countBelow(g.SupplyOutages, end)]
}

// mergeNoSupply returns the slots without supply that follow from request, and from stored, which may be nil. A
// leader may have lost statements that the meters will not repeat. A report overrides a statement.
func (s *State) mergeNoSupply(stored *Record, request *rpc.Count, reported, enrolled slotset.Set) slotset.Set {
	if !s.HasVersion(clusterversion.V5) {
		return nil
	}
	stated := slotset.Set(request.NoSupply)
	if stored != nil {
		stated = slotset.Unite(stated, stored.NoSupply)
	}
	return trimSlots(enrolled.Intersect(stated).Subtract(reported))
}

// setSupplyOutage adds interval to g.SupplyOutages, or removes it.
func (g *Group) setSupplyOutage(interval uint32, isOutage bool) {
	switch index, found := slices.BinarySearch(g.SupplyOutages, interval); {
	case isOutage && !found:
		g.SupplyOutages = slices.Insert(g.SupplyOutages, index, interval)
	case !isOutage && found:
		g.SupplyOutages = slices.Delete(g.SupplyOutages, index, index+1)
	}
}
