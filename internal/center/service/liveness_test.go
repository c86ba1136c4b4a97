package service_test

import (
	"math"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/center/clock"
	"fogsum.example/fogsum/internal/center/service"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

func TestStatusNoticesFogNodesThatStopCallingAnotherCenterNode(t *testing.T) {
	c := newServingCenter(20)
	var elapsed time.Duration
	readWall, readMonotonic := func() time.Time { return c.Now.Add(elapsed) }, func() time.Duration { return elapsed }
	called, local := clock.New(readWall, readMonotonic), clock.New(readWall, readMonotonic)
	s := service.New(service.Config{Deployment: c.Deployment, Secrets: c.Secrets, Clock: local})
	schemetest.Must(s, s.Ledger().Reload(c.Store))
	for _, step := range []struct {
		elapsedSeconds                                            int
		callers                                                   []uint32
		expectedDownCount, expectedActiveCount, expectedFullCount uint32
	}{
		{30, []uint32{0, 1, 2, 3, 4, 5}, 0, 1, 1},
		{105, nil, 0, 1, 1},
		{106, nil, 6, 0, 0},
		{107, []uint32{0}, 5, 1, 0},
	} {
		elapsed = time.Duration(step.elapsedSeconds) * time.Second
		for _, node := range step.callers {
			called.RecordFogRequest(node, &rpc.ExchangeRequest{})
		}
		local.RecordPeerResponse(1, called.ReadClocks(), 0)
		reason, _, _ := s.DescribePending(c.Store, 0, 100, c.Now.Add(time.Hour))
		if (reason == outcome.ReasonNoLeader) != (step.expectedActiveCount == 0) {
			t.Errorf("after %s: the pending reason is %s", elapsed, reason)
		}
		status := schemetest.Must(s.GetStatus(c.Store, 0, readWall()))
		actual := [...]uint32{status.FindingCounts["fog_node_down"], status.ActiveGroupCount, status.CompleteGroupCount}
		expected := [...]uint32{step.expectedDownCount, step.expectedActiveCount, step.expectedFullCount}
		if actual != expected || s.ListFogNodes()[1].Silent != (step.expectedDownCount > 0) {
			t.Errorf("after %s: counts are %v, expected %v; fog-1 is %v",
				elapsed, actual, expected, s.ListFogNodes()[1])
		}
	}
}

func TestReplicaIsInformedOnlyOnceItStatesItsCurrentAssignment(t *testing.T) {
	c := newServingCenter(20)
	readWall, readMonotonic := func() time.Time { return c.Now }, func() time.Duration { return 0 }
	called, local := clock.New(readWall, readMonotonic), clock.New(readWall, readMonotonic)
	s := service.New(service.Config{Deployment: c.Deployment, Secrets: c.Secrets, Clock: local})
	schemetest.Must(s, s.Ledger().Reload(c.Store))
	getVersion := func(node uint32) uint64 { return s.Ledger().GetState().GetFogNode(node).AssignmentVersion }
	for _, step := range []struct {
		callerVersion, peerVersion uint64
		expected                   bool
	}{
		{getVersion(0), getVersion(1) - 1, false},
		{getVersion(0), rpc.NewPollRequest().AssignmentVersion, false},
		{getVersion(0), getVersion(1), true},
		{getVersion(0) + 1, getVersion(1), false}, // This center node lags.
	} {
		called.RecordFogRequest(1, &rpc.ExchangeRequest{AssignmentVersion: step.peerVersion})
		local.RecordPeerResponse(1, called.ReadClocks(), 0)
		request := c.NewRequest(0, 0, &rpc.GetState{})
		request.AssignmentVersion = step.callerVersion
		response := schemetest.Must(s.Respond(t.Context(), c.Store, 0, request, nil))
		if response.Results[0].HasInformedMajority != step.expected {
			t.Errorf("%+v: has_informed_majority is %t", step, !step.expected)
		}
	}
}

func TestOnlyARequestOfANodeThatCanServeIsAContact(t *testing.T) {
	c := newServingCenter(20)
	otherBootstrapID := uint64(math.MaxUint64)
	for name, test := range map[string]struct {
		request   *rpc.ExchangeRequest
		isContact bool
	}{
		"registration":     {&rpc.ExchangeRequest{Version: centertest.FogVersion}, true},
		"poll":             {&rpc.ExchangeRequest{Incarnation: c.Incarnations[1]}, true},
		"outdated release": {&rpc.ExchangeRequest{Version: "previous"}, false},
		"stalled disk":     {&rpc.ExchangeRequest{Incarnation: c.Incarnations[1], HasStalledDisk: true}, false},
		"other bootstrap": {
			&rpc.ExchangeRequest{Version: centertest.FogVersion, BootstrapId: &otherBootstrapID}, false,
		},
		"outcome copier": {rpc.NewPollRequest(), false},
	} {
		local := clock.New(c.ReadClock, func() time.Duration { return time.Hour })
		s := service.New(service.Config{Deployment: c.Deployment, Secrets: c.Secrets, Clock: local})
		schemetest.Must(s, s.Ledger().Reload(c.Store))
		if s.RecordRequest(1, test.request); s.ListFogNodes()[1].Silent == test.isContact {
			t.Errorf("%s: fog-1 is %v, expected silent: %t", name, s.ListFogNodes()[1], !test.isContact)
		}
	}
}
