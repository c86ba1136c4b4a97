package ledger_test

import (
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/partition"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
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

func TestRosterWithLabelsNeedsTheFinalization(t *testing.T) {
	c, spec := centertest.NewUnfinalizedCenter(centertest.NewSpec(0, 10)), centertest.NewSpec(0, 200)
	spec.Epoch, spec.Version, spec.FirstInterval = 2, 2, spec.FirstInterval+10
	spec.Labels = roster.Labels{Kind: partition.Phase, ByID: map[string]string{}}
	for slot, member := range spec.Members {
		spec.Labels.ByID[member.ID] = []string{"A", "B"}[slot%2]
	}
	change := &rpc.ApplyRequest{Rosters: [][]byte{c.SignRoster(spec)}}
	if _, err := c.CommitChange(change); !strings.Contains(fmt.Sprint(err), "run fogsum upgrade finalize") {
		t.Errorf("the error is %v, expected a rejection with the remedy", err)
	}
	c.FinalizeUpgrade()
	if _, err := c.CommitChange(change); err != nil {
		t.Error(err)
	}
}

// In a rolling upgrade, nodes of both releases apply one log, and exchange snapshots.
func TestVersion4EntriesHaveTheEffectOfTheRelease(t *testing.T) { checkEffectsOfRelease(t, "20d2da5b") }

func TestVersion5EntriesHaveTheEffectOfTheRelease(t *testing.T) { checkEffectsOfRelease(t, "2c35205d") }

func checkEffectsOfRelease(t *testing.T, commit string) {
	for number, history := range readReleaseHistories(commit) {
		t.Run(fmt.Sprint(number), func(t *testing.T) {
			t.Parallel()
			c := history.openCenter(0)
			for index, entry := range history.Log {
				c.CommitEntry(entry)
				if expected, isStored := history.Stores[index+1]; isStored {
					if diff := cmp.Diff(expected, dumpStore(c.Store)); diff != "" {
						t.Fatalf("the records differ from the release's after %d entries (-expected +actual):\n%s",
							index+1, diff)
					}
					c = history.openCenter(index + 1)
				}
			}
		})
	}
}

func TestFinalizationKeepsTheHistoryOfTheRelease(t *testing.T) {
	for _, history := range append(readReleaseHistories("20d2da5b"), readReleaseHistories("2c35205d")...) {
		for appliedCount, stored := range history.Stores {
			c := history.openCenter(appliedCount)
			c.SetClock(c.Ledger().GetState().Metadata.LatestInterval+1, 0)
			before := history.openCenter(appliedCount)
			c.FinalizeUpgrade()
			checkTransition(t, before, c)
			if !maps.Equal(selectHistory(stored), selectHistory(dumpStore(c.Store))) {
				t.Errorf("the finalization after %d entries changed a frozen set, roster or outcome", appliedCount)
			}
		}
	}
}
