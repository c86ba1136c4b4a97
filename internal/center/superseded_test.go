package center

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
	"fogsum.example/fogsum/internal/verify/knownbug"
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
	schemetest.Must(Restore(c.configs[0], c.newHost(), &backup, nil, c.newHost().Now()))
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
	if _, err := register(math.MaxUint64); err != nil {
		t.Errorf("a history from the future returned %v, expected a registration", err)
	}
}

// registerAtFirstNode registers fogNode, which knows history, at the center node that restoreElsewhere restores.
func (c *cluster) registerAtFirstNode(fogNode uint32, history uint64) (*rpc.ExchangeResponse, error) {
	client := rpcgrpc.NewCenterClient(c.dialNode(0, pki.Identity{Role: pki.RoleFog, Node: fogNode}))
	return retryUnavailable(c.tb, func() (*rpc.ExchangeResponse, error) {
		return client.Exchange(c.tb.Context(), &rpc.ExchangeRequest{
			History: history, RegistrationNonce: 1, Version: centertest.FogVersion,
		})
	})
}

func TestSecondRestoreAcceptsAFogNodeOfTheFirstUnderAFastClock(t *testing.T) {
	c := newPublishingCluster(t)
	directories, _ := c.restoreElsewhere(t)
	c.setClock(105, 0)
	c.startNodes(0, 1, 2)
	firstHistory := schemetest.Must(c.registerAtFirstNode(0, 0)).History
	c.stopNodes()
	c.configs[0].DataDirectory = directories[0]
	c.setClock(102, 0)
	c.restoreElsewhere(t)
	c.startNodes(0, 1, 2)
	c.applyToken()
	c.setClock(106, 0)
	for attempt := range 2 { // The first response is lost.
		if response, err := c.registerAtFirstNode(0, firstHistory); err != nil || response.History >= firstHistory {
			t.Fatalf("attempt %d returned %v and %v, expected a history below %d", attempt, response, err, firstHistory)
		}
	}
	if _, err := c.registerAtFirstNode(0, firstHistory+1); status.Code(err) != codes.FailedPrecondition {
		t.Errorf("a history from after the registration returned %v, expected FailedPrecondition", err)
	}

	// This input is also that of a superseded center which fog node 1 has never reached.
	c.stopNodes()
	c.startNodes(0, 1, 2)
	knownbug.Expect(t, "second-restore-refuses-fog", "restored later", func() error {
		if _, err := c.registerAtFirstNode(1, firstHistory); err != nil {
			return fmt.Errorf("after a restart of the center: %w", err)
		}
		return nil
	})
}
