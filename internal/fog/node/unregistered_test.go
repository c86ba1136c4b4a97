package node_test

import (
	"crypto/ed25519"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/fog/centerclient"
	"fogsum.example/fogsum/internal/fog/node"
	"fogsum.example/fogsum/internal/fog/peer"
	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// The deployment file has the center's key from before a rotation, and only the assignment has signingKey.
func TestUnregisteredNodeAnswersOnlyACertifiedLeader(t *testing.T) {
	h := newHarness(t, meterCount, nil)
	config, outdated, state := h.Config, *h.deployment, store.NewState()
	outdated.CenterSigningKey = make([]byte, ed25519.PublicKeySize)
	config.Deployment = &outdated
	startNode := func() (*node.Node, centerclient.Exchange) {
		n := node.New(config, state)
		n.SetTime(h.getWallTime(), 0)
		return n, n.Step().Exchanges[0]
	}
	h.answerExchange(startNode())
	_, otherKey, _ := ed25519.GenerateKey(nil)
	for name, c := range map[string]struct {
		fence      uint64
		key        ed25519.PrivateKey
		isAnswered bool
	}{"leader": {2, signingKey, true}, "follower": {0, signingKey, false}, "forged": {2, otherKey, false}} {
		n, _ := startNode()
		wakeAt := n.Step().WakeAt // The center then counts as unreachable.
		n.SetTime(h.getWallTime().Add(wakeAt), wakeAt)
		certificate := &rpc.ReplicaCertificate{Neighborhood: neighborhood, Node: 9, Fence: c.fence}
		certificate.Sign(h.deployment.ID, c.key)
		n.HandleEnvelope(9, &rpc.Envelope{
			Incarnation: 1, NextWithinMs: uint32(time.Second.Milliseconds()),
			Certificates: []*rpc.ReplicaCertificate{certificate},
		})
		if isAnswered := len(n.Step().Envelopes) > 0; isAnswered != c.isAnswered {
			t.Errorf("%s: isAnswered is %t, expected %t", name, isAnswered, c.isAnswered)
		}
	}
}

// Node 1 has last heard from the leader before that registered. Node 2 reaches both.
func TestExpiredProvisionalIncarnationCausesNoTakeover(t *testing.T) {
	h := newHarness(t, meterCount, nil)
	h.alterEnvelope = func(sender uint32, envelope replica.Envelope) {
		if sender == 0 && envelope.Node == 1 { // Node 1 accepts only one envelope with this sequence number.
			envelope.Message.Incarnation = peer.MakeProvisionalIncarnation(time.Unix(1, 0))
			envelope.Message.Sequence = 1
		}
	}
	if h.advanceTime(5 * time.Minute); h.takeoverRequestCount > 0 {
		t.Errorf("the followers made %d requests to lead, expected none", h.takeoverRequestCount)
	}
}
