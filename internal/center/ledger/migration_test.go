package ledger_test

import (
	"compress/gzip"
	"encoding/gob"
	"fmt"
	"math"
	"os"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/center/keyvalue/keyvaluetest"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/outcome"
)

// releaseHistory is a log that a release wrote. See testdata/format1/generate.sh.
type releaseHistory struct {
	Log [][]byte
	// Stores maps a number of applied entries to the records that the release then had.
	Stores map[int]map[string]string
}

func readReleaseHistories(commit string) (histories []releaseHistory) {
	file := schemetest.Must(os.Open("testdata/format1/" + commit + ".gob.gz"))
	defer file.Close()
	err := gob.NewDecoder(schemetest.Must(gzip.NewReader(file))).Decode(&histories)
	return schemetest.Must(histories, err)
}

// openCenter returns a node that was upgraded after it had applied appliedCount entries.
func (h releaseHistory) openCenter(appliedCount int) *centertest.Center {
	store := keyvaluetest.NewMemoryStore()
	for key, value := range h.Stores[appliedCount] {
		schemetest.Must(0, store.Set([]byte(key), []byte(value)))
	}
	return centertest.NewCenter(store)
}

func TestNodesUpgradedAtAnyLogIndexAgreeWithTheRelease(t *testing.T) {
	for _, commit := range []string{"48555e2", "cd17f01"} {
		reasons := make(map[outcome.Reason]bool)
		for index, history := range readReleaseHistories(commit) {
			expected := history.openCenter(len(history.Log))
			feed := schemetest.Must(ledger.ReadFeed(expected.Store, 0, math.MaxInt))
			expected.RegisterNodes(0)
			for appliedCount := range history.Stores {
				c := history.openCenter(appliedCount)
				for _, entry := range history.Log[appliedCount:] {
					c.CommitEntry(entry)
				}
				schemetest.Must(c.GetStatus(c.Store, 1, c.Now))
				checkReload(t, c)
				c.RegisterNodes(0)
				checkReload(t, c)
				if !cmp.Equal(dumpStore(expected.Store), dumpStore(c.Store)) ||
					!slices.Equal(feed, schemetest.Must(ledger.ReadFeed(c.Store, 0, math.MaxInt))) {
					t.Errorf("%s, history %d: a node upgraded after %d entries has other records",
						commit, index, appliedCount)
				}
			}
			for _, settled := range feed {
				reasons[settled.Reason] = true
				if err := settled.Verify(expected.Deployment, fmt.Sprint("n", settled.Neighborhood)); err != nil {
					t.Errorf("%s, history %d: %v", commit, index, err)
				}
			}
		}
		if !reasons[outcome.ReasonDataLost] || !reasons[outcome.ReasonExpired] || !reasons[outcome.ReasonDropout] {
			t.Errorf("the histories of %s have only the reasons %v", commit, reasons)
		}
	}
}

func TestMigrationLeavesEveryMeterAReplicaThatItKnows(t *testing.T) {
	history := readReleaseHistories("cd17f01")[0]
	c := history.openCenter(len(history.Log))
	c.RegisterNodes(0)
	// The replicas were [5 0 1], [5 2 3] and [5 3 4]. Node 5 had just joined the second list.
	for _, neighborhood := range []uint32{2, 3, 4} {
		if mesh := c.GetMesh(neighborhood).Definition; mesh.Name != "fog5" ||
			!slices.Equal(mesh.Replicas, []uint32{5, 0, 1, 2}) {
			t.Errorf("neighborhood %d is in mesh %v, expected fog5 with the replicas [5 0 1 2]", neighborhood, mesh)
		}
	}
}

func TestEntryOfFormat1IsRejectedAfterTheMigration(t *testing.T) {
	c := centertest.NewProvisionedCenter()
	if _, err := ledger.UnwrapResult(c.CommitEntry(readReleaseHistories("cd17f01")[0].Log[0])); err == nil {
		t.Error("the entry was applied")
	}
}
