package center

import (
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

func TestStepOfTheLeadersClockIsOutvotedAndReported(t *testing.T) {
	const step = 24 * time.Hour
	c := newPublishingCluster(t)
	var leader uint32
	for node := range clusterSize {
		leader = *c.waitForStatus(node, (*rpc.GetStatusResponse).GetReady).Leader
	}
	trueTime := c.newHost().Now()
	c.clockOffsets[leader].Store(int64(step))
	exchangeTimes := func() {
		for fogNode, offset := range []time.Duration{0, 0, step} {
			response := schemetest.Must(c.Exchange(uint32(fogNode), &rpc.ExchangeRequest{
				Incarnation: c.Incarnations[uint32(fogNode)], NowUnixMs: trueTime.Add(offset).UnixMilli(),
			}))
			if actual := time.UnixMilli(response.NowUnixMs); actual.Sub(trueTime).Abs() > time.Minute {
				t.Errorf("a center node answers with the time %s, expected %s", actual, trueTime)
			}
		}
	}
	exchangeTimes()
	freeze, _ := c.BuildInterval(0, 0, 102, schemetest.NewSlotRange(0, 10))
	for range clusterSize {
		if result := c.RunOperation(0, 0, freeze); result.Code != rpc.Code_CODE_TOO_EARLY {
			t.Errorf("the freeze of a future interval returned %s, expected CODE_TOO_EARLY", result.Code)
		}
	}

	skewedNames := []string{pki.Identity{Role: pki.RoleCenter, Node: leader}.String(), "fog-2"}
	for node := range clusterSize {
		// The wall clocks of the test stand still, so a reading becomes skewed unless it is repeated.
		schemetest.Must(retryUnavailable(t, func() ([]string, error) {
			exchangeTimes()
			names, err := c.listSkewedNodes(node)
			if err == nil && !slices.Equal(names, skewedNames) {
				err = status.Errorf(codes.Unavailable, "center node %d names %v, expected %v", node, names, skewedNames)
			}
			return names, err
		}))
		page := c.fetchMetrics(node)
		for _, name := range skewedNames {
			if !strings.Contains(page, metricPrefix+`clock_skew_seconds{skewed_node="`+name+`"} 8`) {
				t.Errorf("the metrics of center node %d do not name %s", node, name)
			}
		}
	}
	c.publishAtCutoff(101)
}

func (c *cluster) listSkewedNodes(node int) (names []string, err error) {
	response, err := c.admins[node].GetStatus(c.tb.Context(), &rpc.GetStatusRequest{FindingLimit: 10})
	for _, finding := range response.GetFindings() {
		if finding.Kind == "clock_skew" {
			names = append(names, finding.Subject)
		}
	}
	return names, err
}
