package center

import (
	"strings"
	"testing"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

func TestCenterWithTotalsAndNoArchiveHasAFinding(t *testing.T) {
	t.Parallel()
	c := newPublishingCluster(t)
	waitForCount := func(expected uint32) {
		for node := range clusterSize {
			c.waitForStatus(node,
				func(s *rpc.GetStatusResponse) bool { return s.Ready && s.FindingCounts["no_archive"] == expected })
		}
	}
	waitForCount(1)
	if pages := c.fetchMetrics(0) + c.fetchMetrics(1) + c.fetchMetrics(2); !strings.Contains(pages,
		metricPrefix+`finding{kind="no_archive"`) {
		t.Errorf("the metrics lack the finding:\n%s", pages)
	}
	c.startArchive(t.TempDir())
	waitForCount(0)
}
