package peer

import (
	"cmp"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/fog/wakeup"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// Set holds the peers of one fog node, and what the node last told them about its own health.
type Set struct {
	// All is in ascending order of Peer.Node.
	All []*Peer
	// Announced is the part of a heartbeat whose change is sent at once.
	Announced Health
	// refusedSenders holds the peers whose messages were dropped because the assignment did not permit them.
	refusedSenders map[uint32]bool
}

// Health is what a node can reach.
type Health struct {
	IsCenterUnreachable bool
	Reachable           []uint32
}

// Find returns the peer with the given node number, or nil.
func (s *Set) Find(node uint32) *Peer {
	index, found := slices.BinarySearchFunc(s.All, node,
		func(p *Peer, node uint32) int { return cmp.Compare(p.Node, node) })
	if !found {
		return nil
	}
	return s.All[index]
}

// Add inserts peers, which s lacks.
func (s *Set) Add(peers ...*Peer) {
	s.All = append(s.All, peers...)
	slices.SortFunc(s.All, func(a, b *Peer) int { return cmp.Compare(a.Node, b.Node) })
}

// Assign replaces the peers by those of assigned. A refused sender gets a new session, which makes it repeat what
// was dropped. now and tolerance are those of New.
func (s *Set) Assign(assigned []*rpc.FogPeer, now, tolerance time.Duration) {
	var peers []*Peer
	for _, entry := range assigned {
		p := s.Find(entry.Node)
		if p == nil {
			p = New(entry.Node, now, tolerance)
		}
		if p.Address = entry.RpcAddress; s.refusedSenders[p.Node] {
			p.ResetSession()
		}
		peers = append(peers, p)
	}
	s.All = nil
	s.Add(peers...)
	clear(s.refusedSenders)
}

// RecordRefusal records that a message from p was dropped because the assignment did not permit it.
func (s *Set) RecordRefusal(p *Peer) {
	if s.refusedSenders == nil {
		s.refusedSenders = map[uint32]bool{}
	}
	s.refusedSenders[p.Node] = true
}

// Expire disconnects the peers whose heartbeat is overdue.
func (s *Set) Expire(timer *wakeup.Timer) {
	for _, p := range s.All {
		if p.IsConnected() && !timer.WaitUntil(p.GetExpiry()) {
			p.Disconnect()
		}
	}
}

// AnnounceHealth updates s.Announced. If that changes, it makes an envelope to every peer due.
func (s *Set) AnnounceHealth(isCenterUnreachable bool) (isChanged bool) {
	reachable := make([]uint32, 0, 16)
	for _, p := range s.All {
		if p.IsReachable() {
			reachable = append(reachable, p.Node)
		}
	}
	if isCenterUnreachable == s.Announced.IsCenterUnreachable && slices.Equal(reachable, s.Announced.Reachable) {
		return false
	}
	s.Announced = Health{isCenterUnreachable, slices.Clone(reachable)}
	for _, p := range s.All {
		p.Expedite()
	}
	return true
}
