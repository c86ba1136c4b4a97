package collection_test

import (
	"testing"
	"time"
)

// The meters count as reachable for 25 s after their datagrams, but only the one that sends again has a binding.
func TestLinkBehindANATIsUpOnceAMeterHasANewBinding(t *testing.T) {
	s := &script{harness: newHarness(t), interval: firstInterval}
	s.runCommands("nat", "skip 10s", "dark 0-99", "replay 0-99", "skip 20s")
	if !s.mesh.IsLinkDown() {
		t.Fatal("the link is up without any binding, expected it to be down")
	}
	s.runCommands("live 57", "replay 57")
	sentAt := s.now
	if s.runUntil(sentAt+time.Minute, func() bool { return !s.mesh.IsLinkDown() }); s.now > sentAt+2*roundTrip {
		t.Errorf("the link is up %s after the datagram, expected at most %s", s.now-sentAt, 2*roundTrip)
	}
}
