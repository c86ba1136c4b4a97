package ledger_test

import (
	"compress/gzip"
	"encoding/binary"
	"encoding/gob"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/center/keyvalue/keyvaluetest"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// releaseHistory is a log that a release wrote. See testdata/releases/generate.sh.
type releaseHistory struct {
	Log [][]byte
	// Stores maps a number of applied entries to the records that the release then had.
	Stores map[int]map[string]string
}

func readReleaseHistories(commit string) (histories []releaseHistory) {
	file := schemetest.Must(os.Open("testdata/releases/" + commit + ".gob.gz"))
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

// releases have ledger formats before cluster version 4.
var releases = []string{"48555e2", "cd17f01", "511d4af", "f674837"}

// selectHistory returns the records that an upgrade must not change: frozen sets, rosters,
// outcomes and the feed.
func selectHistory(records map[string]string) map[string]string {
	selected := maps.Clone(records)
	maps.DeleteFunc(selected, func(key, _ string) bool { return key[0] != 0x14 && key[0] < 0x20 })
	return selected
}

func TestRecordsOfEveryReleaseAreConvertedWhole(t *testing.T) {
	for _, commit := range releases {
		reasons := make(map[outcome.Reason]bool)
		for _, history := range readReleaseHistories(commit) {
			for appliedCount, stored := range history.Stores {
				c := history.openCenter(appliedCount)
				schemetest.Must(c.GetStatus(c.Store, 1, c.Now))
				previous := c.GetGroup(0).State
				c.RegisterNodes(0)
				checkReload(t, c)
				if state := c.GetGroup(0).State; formatState(state) != formatState(previous) ||
					!maps.Equal(selectHistory(stored), selectHistory(dumpStore(c.Store))) {
					t.Errorf("%s: the conversion after %d entries changed a frozen set, roster or outcome",
						commit, appliedCount)
				}
				for _, settled := range schemetest.Must(ledger.ReadFeed(c.Store, 0, math.MaxInt)) {
					reasons[settled.Reason] = true
					schemetest.Must(0, settled.Verify(c.Deployment, fmt.Sprint("n", settled.Neighborhood)))
				}
			}
		}
		if !reasons[outcome.ReasonExpired] || !reasons[outcome.ReasonDropout] || !reasons[outcome.ReasonDataLost] {
			t.Errorf("the histories of %s have only the reasons %v", commit, reasons)
		}
	}
}

// A crash can leave any number of entries unapplied, of any kind.
func TestNodesUpgradedAtAnyLogIndexAgreeWithTheRelease(t *testing.T) {
	for _, commit := range append(releases, "f674837-changes") {
		for number, history := range readReleaseHistories(commit) {
			t.Run(fmt.Sprint(commit, "/", number), func(t *testing.T) {
				t.Parallel()
				indexes := append([]int{0}, slices.Sorted(maps.Keys(history.Stores))...)
				for position, end := range indexes[1:] {
					history.checkReplay(t, indexes[position], end)
				}
				history.checkReplay(t, 0, len(history.Log))
			})
		}
	}
}

// checkReplay compares a node that had applied start entries with one that had applied end entries.
func (h releaseHistory) checkReplay(t *testing.T, start, end int) {
	lagging, current := h.openCenter(start), h.openCenter(end)
	for index, entry := range h.Log[start:end] {
		if lagging.CommitEntry(entry); index%50 == 0 {
			schemetest.Must(lagging.GetStatus(lagging.Store, 1, lagging.Now))
			lagging = centertest.NewCenter(lagging.Store) // Another crash.
		}
	}
	lagging.RegisterNodes(0)
	current.RegisterNodes(0)
	checkReload(t, lagging)
	if diff := cmp.Diff(dumpStore(current.Store), dumpStore(lagging.Store)); diff != "" {
		t.Errorf("entries %d to %d have another effect than in the release (-expected +actual):\n%s", start, end, diff)
	}
}

func TestMigrationLeavesEveryMeterAReplicaThatItKnows(t *testing.T) {
	history := readReleaseHistories("cd17f01")[0]
	c := history.openCenter(len(history.Log))
	c.RegisterNodes(0)
	// The replicas were [5 0 1], [5 2 3] and [5 3 4]. Node 5 had just joined the second list.
	for _, neighborhood := range []uint32{2, 3, 4} {
		if mesh := c.GetMesh(neighborhood).Definition; mesh.Name != "fog5" ||
			!slices.Equal(mesh.Replicas, []uint32{5, 0, 1, 2, 3}) {
			t.Errorf("neighborhood %d is in mesh %v, expected fog5 with [5 0 1 2 3]", neighborhood, mesh)
		}
	}
}

func TestMigrationKeepsAMajorityOfEachReplicaList(t *testing.T) {
	for _, history := range slices.Concat(readReleaseHistories("48555e2"), readReleaseHistories("cd17f01")) {
		for appliedCount, records := range history.Stores {
			c := history.openCenter(appliedCount)
			for number, group := range c.Ledger().GetState().Groups() {
				stored, state := &ledgerpb.Group{}, &ledgerpb.Format1_GroupState{}
				value := records[string(binary.BigEndian.AppendUint32([]byte{0x15}, number))]
				schemetest.Must(0, proto.Unmarshal([]byte(value), stored))
				schemetest.Must(0, proto.Unmarshal(stored.State.ProtoReflect().GetUnknown(), state))
				kept := slices.DeleteFunc(slices.Clone(state.Replicas), func(node uint32) bool {
					return !slices.Contains(group.Replicas, node)
				})
				// Meters may not know a replica that was added later.
				if len(stored.ReplicaSince) == 0 && 2*len(kept) <= len(state.Replicas) {
					t.Errorf("the replicas %v became %v, expected a majority of them", state.Replicas, group.Replicas)
				}
			}
		}
	}
}

func TestMigrationPublishesAnIntervalInDoubtOnlyWithEveryMeter(t *testing.T) {
	history := readReleaseHistories("cd17f01")[0]
	records, stored := history.Stores[len(history.Log)], &ledgerpb.Group{}
	const groupKey = "\x15\x00\x00\x00\x00"
	schemetest.Must(0, proto.Unmarshal([]byte(records[groupKey]), stored))
	horizon := slices.Max(slices.Concat(stored.State.Settled, stored.State.Frozen,
		[]uint32{stored.State.SettledBefore})) + 1000
	state := stored.State.ProtoReflect()
	state.SetUnknown(append(state.GetUnknown(), schemetest.Must(proto.Marshal(&ledgerpb.Format1_GroupState{
		Doubts: []*ledgerpb.Format1_Doubt{{AckHorizon: horizon}},
	}))...))
	records[groupKey] = string(schemetest.Must(proto.Marshal(stored)))

	c := history.openCenter(len(history.Log))
	c.SetClock(horizon+1, time.Hour)
	r, leader := c.GetGroup(0).FindRoster(horizon), c.GetGroup(0).Replicas[0]
	c.RegisterNodes(leader)
	c.LeadMesh(0, leader)
	slots := slices.Collect(r.Enrolled(horizon).All())
	for _, step := range []struct {
		interval     uint32
		missingCount int
		expected     rpc.Code
	}{{horizon, 1, rpc.Code_CODE_TOO_EARLY}, {horizon, 0, rpc.Code_CODE_OK}, {horizon + 1, 1, rpc.Code_CODE_OK}} {
		if result := c.RunOperation(leader, 0, &rpc.Freeze{
			Fence: c.GetMesh(0).Fence, Interval: step.interval, Epoch: uint32(r.Epoch),
			Included: slotset.New(slots[step.missingCount:]...), Aggregate: []byte{1},
		}); result.Code != step.expected {
			t.Errorf("%+v gave %v: %s", step, result.Code, result.Detail)
		}
	}
}

func TestOutdatedEntryIsRejectedAfterTheConversion(t *testing.T) {
	for _, commit := range releases {
		entry := readReleaseHistories(commit)[0].Log[0]
		if _, err := ledger.UnwrapResult(centertest.NewProvisionedCenter().CommitEntry(entry)); err == nil {
			t.Errorf("%s: a converted ledger applied the entry", commit)
		}
	}
}
