package admin

import (
	"strings"
	"testing"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

func TestOnlyANodeItselfCanSayThatItHasItsSegments(t *testing.T) {
	newReport := func(node, missingCount, unavailableCount uint32) *rpc.StorageStatus {
		return &rpc.StorageStatus{Node: node, IsCurrent: true, SegmentCount: 9, MissingSegmentCount: missingCount,
			UnavailableSegmentCount: unavailableCount}
	}
	newProbe := func(report *rpc.StorageStatus) centerProbe {
		if report == nil {
			return centerProbe{}
		}
		return centerProbe{status: &rpc.GetStatusResponse{
			Node: report.Node, History: &rpc.HistoryStatus{Nodes: []*rpc.StorageStatus{report}},
		}}
	}
	for _, test := range []struct {
		name          string
		first, second *rpc.StorageStatus
		isConnected   bool
		expected      string
	}{
		{"complete", newReport(0, 0, 0), newReport(1, 0, 0), true, ""},
		{"erased", newReport(0, 0, 0), newReport(1, 7, 0), true, "center-1 has yet to copy 7"},
		{"erased, before it is connected", newReport(0, 0, 0), newReport(1, 7, 0), false, "center-1 has yet to copy 7"},
		{"not answering", newReport(0, 0, 0), nil, true, "center-1 has yet to check"},
		{"down", newReport(0, 0, 0), nil, false, ""},
		{"waiting to retry", newReport(0, 0, 0), newReport(1, 2, 2), true, "center-1 has yet to copy 2"},
		{"lacking what every node lacks", newReport(0, 2, 2), newReport(1, 2, 2), true, ""},
	} {
		// The answering node's copy of the second report is from before the event.
		status := &rpc.GetStatusResponse{
			History: &rpc.HistoryStatus{
				SealedOutcomeCount: 1, Nodes: []*rpc.StorageStatus{test.first, newReport(1, 0, 0)},
			},
			CenterNodes: []*rpc.CenterNode{{Node: 0, Connected: true}, {Node: 1, Connected: test.isConnected}},
		}
		mergeOwnStorage(status, []centerProbe{newProbe(test.first), newProbe(test.second)})
		if actual := describeCopying(status, nil); !strings.HasPrefix(actual, test.expected) ||
			(actual == "") != (test.expected == "") {
			t.Errorf("a node that is %s gives %q, expected %q", test.name, actual, test.expected)
		}
	}
}
