package consensus

import (
	"cmp"
	"sync"

	"google.golang.org/grpc/connectivity"

	"fogsum.example/fogsum/internal/center/consensus/core"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// peerSet routes the core's messages to one sender for each peer.
type peerSet struct {
	node       *Node
	goroutines sync.WaitGroup
	// senders and membership belong to the event loop.
	senders    map[uint32]*sender
	membership *rpc.RaftMembership

	mutex sync.Mutex
	// inboundCounts and advertised describe the streams that peers have opened.
	inboundCounts map[uint32]int
	advertised    map[uint32]string
}

func newPeerSet(n *Node) *peerSet {
	return &peerSet{
		node: n, senders: map[uint32]*sender{}, inboundCounts: map[uint32]int{}, advertised: map[uint32]string{},
	}
}

// resolveAddress returns "" for an unknown node.
func (p *peerSet) resolveAddress(node uint32, membership *rpc.RaftMembership) string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return cmp.Or(p.node.config.Peers[node], core.FindMember(membership, node).GetAddress(), p.advertised[node])
}

func (p *peerSet) isConnected(node uint32) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return node == p.node.config.Node || p.inboundCounts[node] > 0
}

// addInbound records a stream from node, and returns a function that removes it.
func (p *peerSet) addInbound(node uint32, address string) (remove func()) {
	p.mutex.Lock()
	p.inboundCounts[node]++
	p.advertised[node] = address
	p.mutex.Unlock()
	p.node.enqueueEvent(func() {
		// The peer has started, so skip the reconnection backoff. ResetConnectBackoff
		// would too, but in gRPC 1.85 it iterates over a map without its lock.
		if s := p.senders[node]; s != nil && s.connection.GetState() == connectivity.TransientFailure {
			p.removeSender(node)
			p.getSender(node)
		}
	})
	return func() {
		p.mutex.Lock()
		p.inboundCounts[node]--
		p.mutex.Unlock()
		if !p.isConnected(node) {
			p.node.enqueueEvent(func() { p.node.loop.core.ReportDisconnect(node) })
		}
	}
}

// updateMembership connects to every member ahead of need, so that an election
// does not wait for a handshake.
func (p *peerSet) updateMembership(membership *rpc.RaftMembership) {
	if membership == p.membership {
		return
	}
	previous := p.membership
	p.membership = membership
	for node, s := range p.senders {
		// A sender outlives one change, to tell a node that its removal is committed.
		isObsolete := core.FindMember(membership, node) == nil && core.FindMember(previous, node) == nil
		if isObsolete || s.address != p.resolveAddress(node, membership) {
			p.removeSender(node)
		}
	}
	for _, member := range membership.GetMembers() {
		if member.Node != p.node.config.Node {
			p.getSender(member.Node)
		}
	}
}

func (p *peerSet) removeSender(node uint32) {
	p.senders[node].stop()
	delete(p.senders, node)
}

// getSender returns nil if node cannot be dialed.
func (p *peerSet) getSender(node uint32) *sender {
	if s := p.senders[node]; s != nil {
		return s
	}
	address := p.resolveAddress(node, p.membership)
	if address == "" {
		return nil
	}
	s, err := newSender(p.node, node, address, p.resolveAddress(p.node.config.Node, p.membership))
	if err != nil {
		p.node.logger.Error("cannot dial a center node", "peer", node, "error", err)
		return nil
	}
	p.senders[node] = s
	p.goroutines.Go(s.run)
	return s
}

// send drops m if the peer's queue is full.
func (p *peerSet) send(m core.Message) {
	s, c := p.getSender(m.To), p.node.loop.core
	switch {
	case !m.NeedsSnapshot():
		if s == nil || !s.enqueue(m) {
			c.ReportUnreachable(m.To)
		}
	case s == nil:
		c.ReportSnapshot(m.To, false)
	default:
		s.startSnapshot(m)
	}
}
