package service

// The ledger learns of a failed fog node only from that node's peers, so it cannot
// know that all replicas of a mesh have stopped. The time of the last request can.

import (
	"time"

	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

const (
	// An idle fog node polls the center 30 times per interval. It counts as down once
	// it has missed two polls: after 75 s by default.
	contactTimeoutDivisor = 12
	// minContactTimeout covers the time in which center nodes tell each other of a request.
	minContactTimeout = 5 * time.Second
)

// getFogContact returns the time of a fog node's last request to any center node, or 0
// if it is unknown, and whether the node has exceeded the timeout.
func (s *Service) getFogContact(node uint32) (unixMs int64, isSilent bool) {
	if s.config.Clock == nil {
		return 0, false
	}
	// Without a request, age is the time since this center node started.
	age, found := s.config.Clock.GetContactAge(node)
	if found {
		unixMs = s.config.Clock.Now().Add(-age).UnixMilli()
	}
	return unixMs, age > max(s.config.Deployment.Timing.Interval/contactTimeoutDivisor, minContactTimeout)
}

func (s *Service) isInContact(node uint32) bool {
	_, isSilent := s.getFogContact(node)
	return !isSilent
}

func (b *statusBuilder) checkFogContact() {
	for node := range b.state.FogNodes() {
		unixMs, isSilent := b.getFogContact(node)
		if !isSilent {
			continue
		}
		detail := "No center node knows of a request from it."
		if unixMs != 0 {
			detail = "Its last request reached the center at " + formatTime(time.UnixMilli(unixMs)) + "."
		}
		b.appendFinding(&rpc.Finding{
			Kind: "fog_node_down", Subject: pki.Identity{Role: pki.RoleFog, Node: node}.String(), Detail: detail,
		})
	}
}
