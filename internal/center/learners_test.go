package center

import (
	"testing"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

func TestUnstartedLearnersDoNotBlockReadiness(t *testing.T) {
	c := newCluster(t)
	c.bootstrap()
	for node, nodeConfig := range c.configs {
		// No center node answers on a metrics port.
		request := &rpc.AddCenterNodeRequest{Node: uint32(clusterSize + node), RpcAddress: nodeConfig.MetricsListen}
		schemetest.Must(retryUnavailable(t, func() (*rpc.AddCenterNodeResponse, error) {
			return c.admins[0].AddCenterNode(t.Context(), request)
		}))
	}
	c.stopNodes()
	c.startNodes(0, 1, 2)
	for node := range clusterSize {
		c.waitForStatus(node, (*rpc.GetStatusResponse).GetReady)
	}
}
