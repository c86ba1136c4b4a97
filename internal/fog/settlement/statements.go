package settlement

import (
	"fogsum.example/fogsum/internal/fog/gateway"
	"fogsum.example/fogsum/internal/fog/served"
	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// AcceptStatement stores, for each undecided total in the range of statement, that the sender of u has no reading.
// Only counts read those records. Without a reply the meter repeats the statement.
func (s *Settler) AcceptStatement(u served.Uplink, statement wire.NoSupply) gateway.Disposition {
	n, openInterval := u.Neighborhood, s.mesh.OpenInterval
	switch {
	case statement.GetEnd() > openInterval:
		return gateway.OutOfRange
	case !n.HasCurrentConfig() || s.mesh.Center.GetClusterVersion() < clusterversion.V5:
		return gateway.Unavailable // A replica of the previous release cannot read the records.
	}
	first := max(statement.First, openInterval-min(openInterval, s.mesh.Timing.CountRetainedIntervals()))
	hasNewRecord := false
	for alias := range u.IterateAliases { // An outage may span epochs, in each of which the meter has another slot.
		for interval := first; interval < statement.GetEnd(); interval++ {
			hasNewRecord = s.storeStatement(alias, interval) || hasNewRecord
		}
	}
	s.acks.ReplyToStatement(u, statement.GetEnd())
	return gateway.SelectDisposition(hasNewRecord)
}

func (s *Settler) storeStatement(m served.Meter, interval uint32) (isNew bool) {
	n := m.Neighborhood
	if n.Config.FindEpochInForce(interval) != m.Epoch || !m.Epoch.Roster.IsEnrolled(m.Slot, interval) ||
		n.State.IsDecided(interval) {
		return false
	}
	if !n.StoreRecord(store.Record{TableKey: m.Epoch.GetNoSupplyKey(interval), Slot: m.Slot, Value: []byte{1}}) {
		return false
	}
	if t := m.FindTotal(interval); t != nil {
		if t.HandleStatement(); !t.IsSuspended() {
			s.mesh.Totals.Insert(t)
		}
	}
	return true
}
