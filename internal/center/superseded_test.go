package center

import (
	"bytes"
	"io"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

// restoreElsewhere restores into new data directories, and returns the old ones and their history.
func (c *cluster) restoreElsewhere(t *testing.T) (directories []string, history uint64) {
	t.Helper()
	c.stopNodes()
	var backup bytes.Buffer
	history, _, err := BackUpOffline(c.configs[0], c.newHost(), &backup)
	if err != nil {
		t.Fatal(err)
	}
	for _, nodeConfig := range c.configs {
		directories, nodeConfig.DataDirectory = append(directories, nodeConfig.DataDirectory), t.TempDir()
	}
	t.Cleanup(c.stopNodes)
	schemetest.Must(c.restoreBackup(0, backup.Bytes()))
	return directories, history
}

func TestOfflineBackupOfARestoredNodeHasAHigherHistory(t *testing.T) {
	c := newPublishingCluster(t)
	_, oldHistory := c.restoreElsewhere(t)
	if history, _, err := BackUpOffline(c.configs[0], c.newHost(), io.Discard); err != nil || history <= oldHistory {
		t.Errorf("history is %d, expected over %d: %v", history, oldHistory, err)
	}
}

func TestSupersededCenterRefusesAFogNodeOfTheRestoredOne(t *testing.T) {
	c := newPublishingCluster(t)
	register := func(history uint64) (*rpc.ExchangeResponse, error) {
		return c.newRotatingExchange()(0, &rpc.ExchangeRequest{History: history, Version: centertest.FogVersion})
	}
	directories, _ := c.restoreElsewhere(t)
	c.startNodes(0, 1, 2)
	history := schemetest.Must(register(0)).History
	schemetest.Must(register(history))

	c.stopNodes()
	for node, directory := range directories {
		c.configs[node].DataDirectory = directory
	}
	c.setClock(102, 0)
	c.startNodes(0, 1, 2)
	if _, err := register(history); status.Code(err) != codes.FailedPrecondition {
		t.Errorf("history %d returned %v, expected FailedPrecondition", history, err)
	}
}

// registerAtFirstNode registers fogNode, which knows history, at the center node that restoreElsewhere restores.
func (c *cluster) registerAtFirstNode(fogNode uint32, history uint64) (*rpc.ExchangeResponse, error) {
	return c.registerAtNode(0, fogNode, history)
}

func (c *cluster) registerAtNode(node, fogNode uint32, history uint64) (*rpc.ExchangeResponse, error) {
	client := rpcgrpc.NewCenterClient(c.dialNode(node, pki.Identity{Role: pki.RoleFog, Node: fogNode}))
	return retryUnavailable(c.tb, func() (*rpc.ExchangeResponse, error) {
		return client.Exchange(c.tb.Context(), &rpc.ExchangeRequest{
			History: history, RegistrationNonce: 1, Version: centertest.FogVersion,
		})
	})
}
