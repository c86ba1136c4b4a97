package airtime

import (
	"strings"
	"testing"

	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

func TestDescribeOverload(t *testing.T) {
	// 2,000 reports of 217 B and 220 exchanges of 446 B are 4.26 Mbit, and 2,000
	// requests of 187 B are 2.99 Mbit more.
	for _, test := range []struct {
		bitsPerSecond, deadlineMs uint32
		multicastGroup, expected  string
	}{
		{0, 0, "", ""},
		{57_000, 0, "[ff03::1]:4059", ""},
		{56_000, 0, "[ff03::1]:4059", "the deadline is 2m0s, which needs 57 kbit/s"},
		{97_000, 0, "", ""},
		{60_000, 0, "", "the deadline is 2m0s, which needs 97 kbit/s"},
		{60_000, 200_000, "", ""},
		{10_000, 1_000_000, "", "the interval is 15m0s, which needs 13 kbit/s"},
	} {
		radio := &rpc.Radio{
			BitsPerSecond: test.bitsPerSecond, FrameOverheadBytes: 160, MulticastGroup: test.multicastGroup,
		}
		actual := DescribeOverload(&rpc.MeshStatus{
			Mesh: &rpc.Mesh{Radio: radio, DeadlineMs: test.deadlineMs}, MeterCount: 2000, NeighborhoodCount: 4,
		}, deployment.DefaultTiming())
		if !strings.HasSuffix(actual, test.expected) || test.expected == "" && actual != "" {
			t.Errorf("%v gives %q, expected %q", radio, actual, test.expected)
		}
	}
}
