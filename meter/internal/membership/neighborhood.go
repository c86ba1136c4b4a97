package membership

import (
	"cmp"
	"slices"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/meter/internal/state"
	"fogsum.example/fogsum/meter/internal/verifier"
)

// LinkMode is how the meter reaches the fog nodes of a neighborhood. It is selected when a route is set. Packages
// link, transmit and rosterclient each have a table of their rules, which it indexes.
type LinkMode uint8

const (
	// Direct means that the fog can send to the meter at any time, and requests what it lacks.
	Direct LinkMode = iota
	// Relayed is Direct for a meter with a Topology, which hands its report to its parent.
	Relayed
	// NAT means that the fog reaches the meter only shortly after a datagram of the meter.
	NAT
)

// ReplicaCycleLength is the number of attempts of which one goes to the preferred replica.
const ReplicaCycleLength = 8

// Neighborhood is the route to one replica group, and the epochs that the meter has learned from it.
type Neighborhood struct {
	Route *verifier.Route
	// Epochs is in ascending order.
	Epochs []*Epoch
	// linkKeys is indexed like Route.Replicas. A key is zero until its first use.
	linkKeys []keys.Symmetric
	// relayKey is nil until its first use.
	relayKey *keys.Symmetric

	// ConfirmedThrough is the highest interval for which no roster that the meter lacks can be in force.
	// Package rosterclient moves it, and Directory.StoreConfirmation stores a part of it.
	ConfirmedThrough uint32
	// servedFrom is the first interval whose epoch the fog nodes still have, or 0 if they may have all.
	servedFrom uint32
	// RosterVersion is the highest version ever accepted.
	RosterVersion uint16
	// Generation is that of the last complete sync.
	Generation uint8
	Mode       LinkMode

	// preferred is the route index for first attempts.
	preferred uint8
	// statedLeader is the leader in the last ack or request, if hasStatedLeader.
	statedLeader    uint8
	hasStatedLeader bool
	isRemoved       bool
}

// GetID returns the ID of the records of n.
func (n *Neighborhood) GetID() uint64 { return uint64(n.Route.Neighborhood) }

// GetEpochID returns the ID of the records of the epoch with number.
func (n *Neighborhood) GetEpochID(number uint16) uint64 { return n.GetID()<<16 | uint64(number) }

// GetServedFrom returns the first interval whose epoch the fog nodes still have, or 0 if they may have all.
func (n *Neighborhood) GetServedFrom() uint32 { return n.servedFrom }

// MakeContactRecord returns the record of n.Generation.
func (n *Neighborhood) MakeContactRecord() state.Entry {
	return state.KindContact.MakeIntegerRecord(n.GetID(), 0, uint32(n.Generation))
}

// GetPreferred returns the route index for first attempts.
func (n *Neighborhood) GetPreferred() int { return int(n.preferred) }

// SetPreferred selects the replica for first attempts, which need not be the leader. The index wraps around.
func (n *Neighborhood) SetPreferred(replica int) {
	n.preferred = uint8(replica % len(n.Route.Replicas))
}

// SetLeader prefers the replica that an ack or a request has shown to lead.
func (n *Neighborhood) SetLeader(replica int) {
	n.preferred, n.statedLeader, n.hasStatedLeader = uint8(replica), uint8(replica), true
}

// PreferStatedLeader undoes each SetPreferred since the last SetLeader.
func (n *Neighborhood) PreferStatedLeader() {
	if n.hasStatedLeader {
		n.preferred = n.statedLeader
	}
}

// SelectReplica returns the preferred replica for attempt 0. The others then alternate for several attempts before
// the preferred one gets another, because they pass datagrams on to it if it is alive.
func (n *Neighborhood) SelectReplica(attempt int) int {
	otherCount := len(n.Route.Replicas) - 1
	if position := attempt % ReplicaCycleLength; position > 0 && otherCount > 0 {
		return (int(n.preferred) + 1 + (position-1)%otherCount) % len(n.Route.Replicas)
	}
	return int(n.preferred)
}

// GetLatestEpoch returns the epoch with the highest number, or nil.
func (n *Neighborhood) GetLatestEpoch() *Epoch {
	if len(n.Epochs) == 0 {
		return nil
	}
	return n.Epochs[len(n.Epochs)-1]
}

// FindEpochByNumber returns nil if n has no epoch with number.
func (n *Neighborhood) FindEpochByNumber(number uint16) *Epoch {
	for _, e := range n.Epochs {
		if e.Header.Epoch == number {
			return e
		}
	}
	return nil
}

// FindLaterEpoch returns the first epoch with a number above number, or nil.
func (n *Neighborhood) FindLaterEpoch(number uint16) *Epoch {
	if index := slices.IndexFunc(n.Epochs, func(e *Epoch) bool { return e.Header.Epoch > number }); index >= 0 {
		return n.Epochs[index]
	}
	return nil
}

// FindLastEnrollment returns the latest epoch in which the meter has a slot, or nil.
func (n *Neighborhood) FindLastEnrollment() *Epoch {
	for _, e := range slices.Backward(n.Epochs) {
		if e.HasSlot() {
			return e
		}
	}
	return nil
}

// GetKnownVersion returns the version that a roster of epochNumber must exceed.
func (n *Neighborhood) GetKnownVersion(epochNumber uint16) uint16 {
	if held := n.FindEpochByNumber(epochNumber); held != nil {
		return held.Header.Version
	} else if n.FindLaterEpoch(epochNumber) != nil {
		return 0
	}
	return n.RosterVersion
}

// HasOpenEnrollment reports whether the latest epoch enrolls the meter without an end.
func (n *Neighborhood) HasOpenEnrollment() bool {
	return len(n.Epochs) > 0 && n.GetLatestEpoch().GetEnd() == noEnd
}

// HasEndingEnrollment reports whether the meter leaves n, even if a later epoch enrolls it again.
func (n *Neighborhood) HasEndingEnrollment() bool {
	return slices.ContainsFunc(n.Epochs, func(e *Epoch) bool {
		return !e.HasSlot() || e.Until != 0 || e != n.Epochs[0] && e.From > e.Header.FirstInterval
	})
}

// SetEpoch adds next, or overwrites the epoch with its number, so that the pointers in pending reports stay valid.
func (n *Neighborhood) SetEpoch(next *Epoch) {
	held := n.FindEpochByNumber(next.Header.Epoch)
	if held == nil {
		held = &Epoch{}
		n.Epochs = append(n.Epochs, held)
	}
	*held, n.RosterVersion = *next, max(n.RosterVersion, next.Header.Version)
	slices.SortFunc(n.Epochs, func(a, b *Epoch) int { return cmp.Compare(a.Header.Epoch, b.Header.Epoch) })
}

// RemoveEpochs forgets removed. The caller deletes their records.
func (n *Neighborhood) RemoveEpochs(removed ...*Epoch) {
	n.Epochs = slices.DeleteFunc(n.Epochs, func(e *Epoch) bool { return slices.Contains(removed, e) })
}

// Table holds the volatile state that one component keeps for each neighborhood.
type Table[T any] struct{ rows []*tableRow[T] }

type tableRow[T any] struct {
	neighborhood *Neighborhood
	value        T
}

// Get returns the state of n, which is zero at first. The pointer stays valid.
func (t *Table[T]) Get(n *Neighborhood) *T {
	for _, row := range t.rows {
		if row.neighborhood == n {
			return &row.value
		}
	}
	t.rows = append(t.rows, &tableRow[T]{neighborhood: n})
	return &t.rows[len(t.rows)-1].value
}

// Prune frees the state of the neighborhoods that the directory has removed.
func (t *Table[T]) Prune() {
	t.rows = slices.DeleteFunc(t.rows, func(row *tableRow[T]) bool { return row.neighborhood.isRemoved })
}
