package service_test

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/center/service"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// reportedMesh is that of newServingCenter, which node 0 leads under fence 1.
const reportedMesh = 1

func sendLeaderReport(s *service.Service, node uint32, report *rpc.LeaderReport) {
	report.Mesh = reportedMesh
	request := &rpc.ExchangeRequest{LeaderReports: []*rpc.LeaderReport{report}}
	s.LeaderReports.HandleExchange(node, request, &rpc.ExchangeResponse{}, 0)
}

// readLeaderEvidence returns nil if node gets none.
func readLeaderEvidence(s *service.Service, node uint32, now time.Time) *rpc.LeaderEvidence {
	response := &rpc.ExchangeResponse{NowUnixMs: now.UnixMilli()}
	s.LeaderReports.HandleExchange(node, &rpc.ExchangeRequest{WatchedMeshes: []uint32{reportedMesh}}, response, 0)
	if len(response.LeaderEvidence) == 0 {
		return nil
	}
	return response.LeaderEvidence[0]
}

func TestLatestReportOfTheLeaderReachesAReplicaAtAnotherCenterNode(t *testing.T) {
	c := newServingCenter(10)
	other := service.New(service.Config{Deployment: c.Deployment, Secrets: c.Secrets})
	schemetest.Must(other, other.Ledger().Reload(c.Store))
	var revision uint64
	oversized := []*rpc.Shortfall{{MissingSlots: make([]byte, 1<<20)}}
	for index, step := range []struct {
		node           uint32
		report         *rpc.LeaderReport
		expectedSentMs uint64
	}{
		{0, &rpc.LeaderReport{Fence: 1, SentMs: 5}, 5},
		{0, &rpc.LeaderReport{Fence: 1, SentMs: 4}, 5},
		{1, &rpc.LeaderReport{Fence: 1, SentMs: 6}, 5},
		{0, &rpc.LeaderReport{Fence: 2, SentMs: 6}, 5},
		{0, &rpc.LeaderReport{Fence: 1, SentMs: 7, Shortfalls: oversized}, 7},
	} {
		sendLeaderReport(c.Service, step.node, step.report)
		var reports []*rpc.LeaderReport
		reports, revision = c.LeaderReports.List(revision)
		other.LeaderReports.Merge(reports)
		evidence := readLeaderEvidence(other, 2, c.Now)
		if report := evidence.Report; report.SentMs != step.expectedSentMs || report.Shortfalls != nil ||
			!evidence.IsConclusive {
			t.Errorf("step %d: the evidence is %.200s, expected sent_ms %d, no shortfall and is_conclusive",
				index, evidence, step.expectedSentMs)
		}
	}
	if reports, _ := c.LeaderReports.List(revision); reports != nil {
		t.Errorf("the reports after the last revision are %v, expected none", reports)
	}
	if evidence := readLeaderEvidence(other, 3, c.Now); evidence != nil {
		t.Errorf("a node outside the mesh gets %s, expected nothing", evidence)
	}
}

func TestMissingReportIsInconclusiveBeforeTheFinalization(t *testing.T) {
	c := centertest.NewUnfinalizedCenter(centertest.NewSpec(0, 10))
	c.LeadMesh(0, 0, 1, 2)
	if evidence := readLeaderEvidence(c.Service, 2, c.Now); evidence.IsConclusive {
		t.Errorf("the evidence is %s, although the leader may run the previous release", evidence)
	}
}

func TestCenterIsSlowJustAfterASlowExchange(t *testing.T) {
	config := &rpc.ExchangeRequest{Operations: []*rpc.Operation{centertest.NewOperation(0, &rpc.GetConfig{})}}
	for name, test := range map[string]struct {
		request       *rpc.ExchangeRequest
		duration, age time.Duration
		expected      bool
	}{
		"slow poll":    {&rpc.ExchangeRequest{}, time.Second, 2 * time.Second, true},
		"earlier poll": {&rpc.ExchangeRequest{}, time.Second, 4 * time.Second, false},
		"fast poll":    {&rpc.ExchangeRequest{}, time.Second / 2, 0, false},
		"slow config":  {config, time.Second, 0, false},
	} {
		c := newServingCenter(10)
		response := &rpc.ExchangeResponse{NowUnixMs: c.Now.UnixMilli()}
		c.LeaderReports.HandleExchange(4, test.request, response, test.duration)
		if actual := readLeaderEvidence(c.Service, 2, c.Now.Add(test.age)).IsCenterSlow; actual != test.expected {
			t.Errorf("%s: is_center_slow is %t, expected %t", name, actual, test.expected)
		}
	}
}
