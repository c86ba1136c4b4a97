package simtest

// This file replaces the center's background tasks that depend on time.

import (
	"time"

	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

const (
	clockPollPeriod = time.Second
	expiryPeriod    = 2 * time.Second
)

func (c *centerNode) pollClocks() {
	for _, peer := range c.sim.centers {
		if peer != c {
			c.pollClock(peer)
		}
	}
	c.updateClockPeers()
}

func (c *centerNode) updateClockPeers() {
	var peers []uint32
	for _, peer := range c.sim.centers {
		if peer != c {
			peers = append(peers, peer.number)
		}
	}
	c.clock.SetPeers(peers)
}

func (c *centerNode) pollClock(peer *centerNode) {
	s, sentAt, receiver := c.sim, c.sim.now, c.clock
	s.sendMessage(&c.process, &peer.process, func() {
		response := peer.clock.ReadClocks()
		response.LeaderReports, _ = peer.service.LeaderReports.List(0)
		s.sendMessage(&peer.process, &c.process, func() {
			receiver.RecordPeerResponse(peer.number, response, s.now-sentAt)
			if c.updateClockPeers(); !c.isOutdated {
				c.service.LeaderReports.Merge(response.LeaderReports)
			}
		})
	})
}

// expireIntervals ignores a refused proposal, because the next period repeats it.
func (c *centerNode) expireIntervals() {
	if c.isReady() && c.raft.GetStatus().IsLeader &&
		c.service.Ledger().GetState().NeedsExpiry(c.sim.Timing, c.clock.Now()) {
		command := &ledgerpb.Command{Kind: &ledgerpb.Command_Expire{Expire: &ledgerpb.Expire{}}}
		_ = c.raft.Propose(c.service.Ledger().EncodeCommand(command, c.clock.Now()), func(any, error) {})
		c.flushOutput()
	}
}
