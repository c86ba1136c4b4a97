package node_test

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// startLeaderWithoutTheCenter makes the leader's heartbeats say so, and the center answer its followers with evidence.
func startLeaderWithoutTheCenter(t *testing.T, evidence *rpc.LeaderEvidence) *harness {
	h := newHarness(t, meterCount, nil)
	h.leaderEvidence = evidence
	h.alterEnvelope = func(sender uint32, envelope replica.Envelope) {
		envelope.Message.CenterUnreachable = sender == 0
	}
	return h
}

func TestLeaderWithoutAResponsiveCenterIsReplacedAtOnce(t *testing.T) {
	for name, evidence := range map[string]*rpc.LeaderEvidence{"this release": {IsConclusive: true}, "previous": nil} {
		h := startLeaderWithoutTheCenter(t, evidence)
		if h.advanceTime(time.Second / 2); h.takeoverRequestCount == 0 {
			t.Errorf("center of %s: no follower asks to lead", name)
		}
	}
}

func TestSlowCenterReplacesALeaderOnlyOnceItMissesItsReport(t *testing.T) {
	h := startLeaderWithoutTheCenter(t, &rpc.LeaderEvidence{IsConclusive: true, IsCenterSlow: true})
	if h.advanceTime(30 * time.Second); h.takeoverRequestCount > 0 {
		t.Errorf("%d requests to lead within the period of the leader's reports, expected 0", h.takeoverRequestCount)
	}
	if h.advanceTime(10 * time.Second); h.takeoverRequestCount == 0 {
		t.Error("no follower asks to lead, although the leader has lacked the center for 40 s")
	}
}

func TestHealthyMeshSendsNoLeaderReportAndWatchesNoLeader(t *testing.T) {
	h := newHarness(t, meterCount, nil)
	h.respond, h.leadershipFieldCount = h.answerDatagram, 0
	if h.advanceTime(h.timing.Deadline); h.leadershipFieldCount > 0 {
		t.Errorf("the requests have %d reports and watched meshes, expected 0", h.leadershipFieldCount)
	}
}
