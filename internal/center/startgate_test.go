package center

import (
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/verify/knownbug"
)

// checkUnconfirmed fails unless the API of node refuses a query although the node has a quorum.
func (c *cluster) checkUnconfirmed(node int) (err error) {
	c.waitForStatus(node, func(s *rpc.GetStatusResponse) bool { return s.Ready })
	for _, err = range c.newAPIClient(node).ListTotals(c.tb.Context(), c.newQuery(101)) {
		break
	}
	if refusal, _ := errors.AsType[*client.Error](err); err == nil {
		return errors.New("the node has answered a query, expected status 503")
	} else if refusal == nil || refusal.StatusCode != http.StatusServiceUnavailable ||
		!strings.Contains(refusal.Message, "a restore may have") {
		return err
	}
	return nil
}

func (c *cluster) registerAtSecondNode(fogNode uint32, history uint64) error {
	_, err := c.registerAtNode(1, fogNode, history)
	return err
}

func (c *cluster) restartWithDirectories(directories []string) {
	c.stopNodes()
	for node, directory := range directories {
		c.configs[node].DataDirectory = directory
	}
	c.startNodes(0, 1, 2)
}

func TestMajorityThatARestoreLeftOutAnswersNoQuery(t *testing.T) {
	c := newPublishingCluster(t)
	c.applyChange(&rpc.ApplyRequest{Standby: &rpc.AddressList{Addresses: []string{"127.0.0.1:1"}}})
	directories, _ := c.restoreElsewhere(t)
	c.startNodes(0, 1, 2)
	history := schemetest.Must(c.registerAtNode(0, 0, 0)).History
	c.restartWithDirectories(directories)
	for fogNode := range uint32(3) {
		if c.registerAtSecondNode(fogNode, history) == nil {
			t.Fatal("the old center has accepted a fog node of the restored one")
		}
	}
	schemetest.Must(0, c.registerAtSecondNode(3, 0))
	schemetest.Must(0, c.checkUnconfirmed(1))
	schemetest.Must(0, c.checkUnconfirmed(2))
}

// The restore is at other addresses, which the fog nodes have from their configuration, and no archive runs.
func TestWholeCenterThatARestoreLeftOutAnswersNoQuery(t *testing.T) {
	c := newPublishingCluster(t)
	directories, _ := c.restoreElsewhere(t)
	c.restartWithDirectories(directories)
	knownbug.Expect(t, "old-center-returns", "has answered", func() error {
		return c.checkUnconfirmed(0)
	})
}

func TestColdStartWithoutAMemberWaitsForMostFogNodesOrTheArchive(t *testing.T) {
	c := newPublishingCluster(t)
	schemetest.Must(retryUnavailable(t, func() (*rpc.AddCenterNodeResponse, error) {
		return c.admins[0].AddCenterNode(t.Context(), &rpc.AddCenterNodeRequest{Node: 3, RpcAddress: "127.0.0.1:1"})
	}))
	c.restartWithDirectories(nil)
	schemetest.Must(0, c.checkUnconfirmed(2))
	for fogNode := range uint32(3) {
		schemetest.Must(0, c.registerAtSecondNode(fogNode, 0))
	}
	if totals := c.listTotals(2, 101); len(totals) != 1 {
		t.Errorf("a query has %d totals, expected 1", len(totals))
	}

	c.restartWithDirectories(nil)
	defer c.startArchive(t.TempDir())()
	c.waitForStatus(2, func(s *rpc.GetStatusResponse) bool { return s.ArchivedIndex > 0 })
	if totals := c.listTotals(2, 101); len(totals) != 1 {
		t.Errorf("a query has %d totals, expected 1", len(totals))
	}
}

func TestStartGateFollowsItsEvidence(t *testing.T) {
	const timeout = 10 * time.Second
	var gate startGate
	now := time.Unix(1000, 0)
	for _, step := range []struct {
		name     string
		delay    time.Duration
		evidence startEvidence
		isOpen   bool
	}{
		{"half of the fog nodes", 0, startEvidence{contactCount: 2}, false},
		{"exemption", 0, startEvidence{isExempt: true}, true},
		{"end of the exemption", 0, startEvidence{}, true},
		{"claim against an exemption", 0, startEvidence{claimCount: 1}, false},
		{"most fog nodes", 0, startEvidence{contactCount: 3, claimCount: 1}, true},
		{"claims of half", timeout, startEvidence{claimCount: 2}, true},
		{"claims of most", 0, startEvidence{claimCount: 3}, false},
		{"archive", 0, startEvidence{hasArchiveReport: true}, true},
		{"outage", timeout + 1, startEvidence{}, false},
	} {
		now, step.evidence.fogCount = now.Add(step.delay), 4
		if isOpen := gate.update(step.evidence, now, timeout); isOpen != step.isOpen {
			t.Fatalf("%s: the gate is open: %t, expected %t", step.name, isOpen, step.isOpen)
		} else if gate.isKnownOpen(now, timeout) != isOpen || gate.isKnownOpen(now.Add(timeout+1), timeout) {
			t.Fatalf("%s: the result does not last for exactly the timeout", step.name)
		}
	}
}
