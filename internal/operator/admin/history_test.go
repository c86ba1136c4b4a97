package admin

import (
	"strings"
	"testing"

	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

func TestLengthsAreNeverRoundedDown(t *testing.T) {
	c := NewClient(&config.Operator{Deployment: &deployment.Deployment{Timing: deployment.DefaultTiming()}}, 0)
	for text, expected := range map[string]uint32{
		"forever": 0, " Forever": 0, "90d": 90 * 96, "2W": 14 * 96, "10y": 3660 * 96, "6h": 24, "16m": 2,
	} {
		if actual, err := c.ParseIntervalCount(text, "forever"); actual != expected || err != nil {
			t.Errorf("%q gives %d intervals and the error %v, expected %d", text, actual, err, expected)
		}
	}
	for _, text := range []string{"", "0", "0d", "90", "-1d", "1.5y", "3mo", "1y6d", "600y", "never", "default"} {
		if actual, err := c.ParseIntervalCount(text, "forever"); err == nil {
			t.Errorf("%q gives %d intervals, expected an error", text, actual)
		}
	}
}

func TestOperatorWaitsWhileANodeCopiesSegments(t *testing.T) {
	complete := &rpc.StorageStatus{Node: 0, IsCurrent: true, SegmentCount: 9}
	lacking := &rpc.StorageStatus{Node: 0, IsCurrent: true, SegmentCount: 9, MissingSegmentCount: 2}
	lost := &rpc.StorageStatus{Node: 1, IsCurrent: true, SegmentCount: 9, MissingSegmentCount: 2,
		UnavailableSegmentCount: 2}
	copying := &rpc.StorageStatus{Node: 1, IsCurrent: true, SegmentCount: 9, MissingSegmentCount: 2}
	for _, test := range []struct {
		name            string
		second, leaving *rpc.StorageStatus
		expected        string
	}{
		{"copying", copying, nil, "center-1 has yet to copy 2"},
		{"with an old ledger", &rpc.StorageStatus{Node: 1}, nil, "center-1 has yet to check"},
		{"without a report", &rpc.StorageStatus{Node: 5}, nil, "center-1 has yet to check"},
		{"lacking what a peer has yet to supply", lost, nil, "center-1 has yet to copy 2"},
		{"lacking what only the leaving node has", lost, complete, "center-1 has yet to copy 2"},
		{"lacking what the leaving node lacks too", lost, lacking, ""},
		{"leaving itself", copying, copying, ""},
	} {
		first := complete
		if test.leaving == lacking {
			first = lacking
		}
		status := &rpc.GetStatusResponse{
			History:     &rpc.HistoryStatus{SealedOutcomeCount: 1, Nodes: []*rpc.StorageStatus{first, test.second}},
			CenterNodes: []*rpc.CenterNode{{Node: 0, Connected: true}, {Node: 1, Connected: true}, {Node: 2}},
		}
		if actual := describeCopying(status, test.leaving); !strings.HasPrefix(actual, test.expected) ||
			(actual == "") != (test.expected == "") {
			t.Errorf("a node that is %s gives %q, expected %q", test.name, actual, test.expected)
		}
	}
}
