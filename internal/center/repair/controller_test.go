package repair_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/center/clock"
	"fogsum.example/fogsum/internal/center/repair"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// harness runs a controller on a center whose fog node 0 is silent.
type harness struct {
	*centertest.Center
	controller *repair.Controller
	clock      *clock.Clock
	elapsed    time.Duration
}

func newHarness(center *centertest.Center) *harness {
	h := &harness{Center: center}
	h.clock = clock.New(h.ReadClock, func() time.Duration { return h.elapsed })
	h.controller = repair.NewController(h.Deployment.Timing, h.clock)
	return h
}

// runIntervals returns the number of moves that the ledger has applied.
func (h *harness) runIntervals(count int) (moveCount int) {
	for range time.Duration(count) * h.Deployment.Timing.Interval / h.controller.GetPeriod() {
		h.elapsed, h.Now = h.elapsed+h.controller.GetPeriod(), h.Now.Add(h.controller.GetPeriod())
		for node := uint32(1); node <= 5; node++ {
			h.clock.RecordFogRequest(node, &rpc.ExchangeRequest{})
		}
		if command := h.controller.RunRound(h.Ledger().GetState()); command != nil {
			moveCount += len(schemetest.Must(h.ProposeCommand(context.Background(), command)).Moves)
		}
	}
	return moveCount
}

func (h *harness) describeFindings() (text string) {
	for _, finding := range h.controller.ListFindings(h.Ledger().GetState(), h.Now) {
		text += finding.Kind + ": " + finding.Subject + ": " + finding.Detail + "\n"
	}
	return text
}

// requireDelayedMove requires the move in the fifth interval from now.
func (h *harness) requireDelayedMove(t *testing.T) {
	t.Helper()
	if early, due := h.runIntervals(4), h.runIntervals(1); early != 0 || due != 1 {
		t.Fatalf("%d moves in four intervals and %d in the fifth, expected 0 and 1", early, due)
	}
	if findings := h.describeFindings(); !strings.HasPrefix(findings, "replica_moved: mesh ") ||
		!strings.HasSuffix(findings, ", fog-3 replaced the failed fog-0.\n") || strings.Count(findings, "\n") > 1 {
		t.Errorf("the findings are %q, expected the move", findings)
	}
}

func TestNothingMovesBeforeTheFinalization(t *testing.T) {
	h := newHarness(centertest.NewUnfinalizedCenter(centertest.NewSpec(0, 5)))
	if count := h.runIntervals(8); count != 0 || h.describeFindings() != "" {
		t.Fatalf("%d moves and the findings %q under cluster version 4, expected none", count, h.describeFindings())
	}
	h.FinalizeUpgrade()
	h.requireDelayedMove(t)
}

func TestNothingMovesUntilARestoredCenterHasServedForTheDelay(t *testing.T) {
	center := centertest.NewProvisionedCenter(centertest.NewSpec(0, 5))
	center.SetClock(110, 0)
	schemetest.Must(center.Restore(center.Store, &rpc.ApplyRequest{}, center.Now, center.Now))
	schemetest.Must(0, center.Ledger().Reload(center.Store))
	center.RegisterNodes(1, 2, 3, 4, 5)
	h := newHarness(center)
	if count := h.runIntervals(4); count != 0 || !strings.Contains(h.describeFindings(), "has been restored") {
		t.Fatalf("%d moves and the findings %q during the import, expected a pause", count, h.describeFindings())
	}
	// The import lasts four intervals, and its last round was one before the end of those.
	if early, due := h.runIntervals(3), h.runIntervals(1); early != 0 || due != 1 {
		t.Errorf("%d moves in three intervals and %d in the fourth, expected 0 and 1", early, due)
	}
}

func TestMoveIsListedWhileItsSubstituteServes(t *testing.T) {
	h := newHarness(centertest.NewProvisionedCenter(centertest.NewSpec(0, 5)))
	h.requireDelayedMove(t)
	if h.runIntervals(100); h.describeFindings() == "" {
		t.Error("the move is not listed after a day")
	}
	schemetest.Must(h.CommitChange(&rpc.ApplyRequest{RemovedFogNodes: []uint32{0}}))
	if findings := h.describeFindings(); findings != "" {
		t.Errorf("the findings are %q once the substitute is a home replica, expected none", findings)
	}
}

func TestFollowerReportsThePauseOfTheLeader(t *testing.T) {
	center := centertest.NewProvisionedCenter(centertest.NewSpec(0, 5))
	restarted, settled := newHarness(center), newHarness(center)
	settled.runIntervals(5)
	restarted.runIntervals(1)
	state := center.Ledger().GetState()
	isPaused := func(h *harness) bool { return strings.Contains(h.describeFindings(), "repair_paused") }
	if !isPaused(restarted) || isPaused(settled) {
		t.Fatal("expected a pause only in the own observation of the restarted node")
	}
	restarted.controller.RecordLeaderDelays(settled.controller.DescribeDelays(state))
	settled.controller.RecordLeaderDelays(restarted.controller.DescribeDelays(state))
	if isPaused(restarted) || !isPaused(settled) {
		t.Error("a follower reports its own observation, expected that of its leader")
	}
	if restarted.elapsed += time.Minute; !isPaused(restarted) {
		t.Error("a node reports the observation of a leader that has not answered for a minute")
	}
}

func TestNodesThatHaveNeverStartedDoNotPauseTheMoves(t *testing.T) {
	center := centertest.NewProvisionedCenter(centertest.NewSpec(0, 5))
	schemetest.Must(center.CommitChange(&rpc.ApplyRequest{FogNodes: centertest.NewFogNodes(20)}))
	newHarness(center).requireDelayedMove(t)
}
