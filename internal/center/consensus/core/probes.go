package core

// A probe asks every member whether it could take part in a quorum now. It is a gate poll that raises no term, so its
// reply needs both directions of the link and the member's pending writes. An open connection shows neither.

import "fogsum.example/fogsum/internal/protocol/rpc"

type probes struct {
	lastID uint64
	// answeredIDs holds the latest probe that each member has answered with an open gate.
	answeredIDs map[uint32]uint64
}

// SendProbe polls every member, including this node, and returns the probe's ID.
func (c *Core) SendProbe() uint64 {
	c.probes.lastID++
	poll := &rpc.GatePoll{Nonce: c.session + c.probes.lastID}
	for _, member := range c.GetMembership().GetMembers() {
		if member.Node == c.node {
			c.handlePoll(c.node, poll)
		} else {
			c.send(Message{To: member.Node, Poll: poll})
		}
	}
	return c.probes.lastID
}

// HasAnsweredProbe reports whether node has answered the probe id, or a later one, with an open gate.
func (c *Core) HasAnsweredProbe(node uint32, id uint64) bool { return c.probes.answeredIDs[node] >= id }

func (c *Core) recordProbeReply(from uint32, reply *rpc.GateReply) {
	if p, id := &c.probes, reply.Nonce-c.session; reply.Open && id <= p.lastID {
		p.answeredIDs[from] = max(p.answeredIDs[from], id)
	}
}
