package ledger_test

import (
	"strings"
	"testing"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

func TestNewDeploymentStartsAtTheLatestVersion(t *testing.T) {
	c := centertest.NewProvisionedCenter()
	if version := centertest.NewCenter(c.Store).Ledger().GetState().GetVersion(); version != clusterversion.Latest {
		t.Errorf("the cluster version is %d, expected %d", version, clusterversion.Latest)
	}
}

func TestOnlyTheFinalizationRaisesTheVersion(t *testing.T) {
	c := centertest.NewUnfinalizedCenter(centertest.NewSpec(0, 10))
	c.ExpireIntervals()
	for index, entry := range c.Log {
		if clusterversion.Version(entry[0]) != clusterversion.V4 {
			t.Errorf("entry %d has version %d before the finalization", index, entry[0])
		}
	}
	err := centertest.NewCenter(c.Store).Ledger().GetState().RequireVersion(clusterversion.V5, "a feature")
	if ledger.AsRejection(err) == nil || !strings.Contains(err.Error(), "run fogsum upgrade finalize") {
		t.Errorf("RequireVersion returned %v, expected a rejection with the remedy", err)
	}

	delayed := c.Ledger().EncodeCommand(&ledgerpb.Command{Kind: &ledgerpb.Command_Expire{}}, c.Now)
	c.FinalizeUpgrade()
	if _, err := ledger.UnwrapResult(c.CommitEntry(delayed)); err != nil {
		t.Errorf("an entry that was proposed before the finalization was rejected after it: %v", err)
	}
	if err := centertest.NewCenter(c.Store).Ledger().GetState().RequireVersion(clusterversion.V5, "x"); err != nil {
		t.Error(err)
	}
}
