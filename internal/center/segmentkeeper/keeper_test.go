package segmentkeeper_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/center/keyvalue/keyvaluetest"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/center/segment"
	"fogsum.example/fogsum/internal/center/segmentkeeper"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

const (
	first             = centertest.FirstInterval
	neighborhoodCount = 3
)

var voters = []uint32{0, 1, 2}

// fixture is one ledger with the files and keepers of three nodes, of which node 0 leads.
type fixture struct {
	*centertest.Center
	random  *rand.Rand
	keepers []*segmentkeeper.Keeper
	// feed has every outcome, in commit order.
	feed []outcome.Outcome
}

func newFixture(seed uint64) *fixture { return newFixtureAtVersion(clusterversion.Latest, seed) }

func newFixtureAtVersion(version clusterversion.Version, seed uint64) *fixture {
	f := &fixture{random: rand.New(rand.NewPCG(seed, 0)), Center: centertest.NewCenterAtVersion(version,
		centertest.NewFleet(), centertest.NewSpec(0, 10), centertest.NewSpec(1, 10), centertest.NewSpec(2, 10))}
	f.createKeepers(nil)
	f.setPolicy(&rpc.HistoryPolicy{SegmentLength: 8})
	return f
}

func (f *fixture) createKeepers(delay *uint32) {
	for _, node := range voters {
		f.keepers = append(f.keepers, &segmentkeeper.Keeper{
			Node: node, Timing: f.Deployment.Timing, Ledger: f.Ledger(), Database: f.Store,
			Store: segment.NewStore(vfs.NewMem(), ""), Pace: segment.Unpaced, Delay: delay,
		})
	}
}

func (f *fixture) setPolicy(policy *rpc.HistoryPolicy) {
	schemetest.Must(f.CommitChange(&rpc.ApplyRequest{HistoryPolicy: policy}))
}

func (f *fixture) commitCommand(command *ledgerpb.Command) error {
	_, err := f.ProposeCommand(context.Background(), command)
	return err
}

func (f *fixture) addOutcomes(cells ...ledger.FeedEntry) {
	var outcomes []outcome.Outcome
	for _, cell := range cells {
		outcomes = append(outcomes, centertest.DrawOutcome(f.random, cell.Neighborhood, cell.Interval))
		if closeTime := f.Deployment.Timing.CloseTime(cell.Interval); closeTime.After(f.Now) {
			f.Now = closeTime
		}
	}
	f.feed = schemetest.Must(append(f.feed, outcomes...), f.commitCommand(centertest.BuildImport(outcomes...)))
}

// addIntervals adds every outcome of the intervals from <= t < to, except those of skipped.
func (f *fixture) addIntervals(from, to uint32, skipped ...ledger.FeedEntry) {
	for interval := from; interval < to; interval++ {
		var cells []ledger.FeedEntry
		for neighborhood := range uint32(neighborhoodCount) {
			if cell := (ledger.FeedEntry{Neighborhood: neighborhood, Interval: interval}); !slices.Contains(skipped,
				cell) {
				cells = append(cells, cell)
			}
		}
		f.addOutcomes(cells...)
	}
}

func (f *fixture) planCommand(node uint32) *ledgerpb.Command {
	return schemetest.Must(f.keepers[node].Advance(segmentkeeper.Role{IsLeader: node == 0, Voters: voters}, f.Now))
}

// runKeepers advances nodes until none has a command.
func (f *fixture) runKeepers(nodes ...uint32) {
	for hasCommand := true; hasCommand; {
		hasCommand = false
		for _, node := range nodes {
			if command := f.planCommand(node); command != nil {
				hasCommand = schemetest.Must(true, f.commitCommand(command))
			}
			schemetest.Must(f.keepers[node].DeleteUnlisted())
		}
	}
}

func (f *fixture) getSegmentState() *ledgerpb.SegmentState {
	return f.Ledger().GetState().GetSegmentState()
}

func (f *fixture) getReader(node int) keyvalue.Reader {
	return ledger.AttachSegments(f.Store, f.keepers[node].Store)
}

func (f *fixture) listSegments() []*ledgerpb.Segment {
	return schemetest.Must(ledger.ListSegments(f.Store))
}

// checkReads compares every kind of read with feed, which has the neighborhoods 0 to 2.
func checkReads(t *testing.T, reader keyvalue.Reader, feed []outcome.Outcome, random *rand.Rand) {
	t.Helper()
	expected, end := map[ledger.FeedEntry]outcome.Outcome{}, uint32(first)
	for _, o := range feed {
		expected[ledger.FeedEntry{Neighborhood: o.Neighborhood, Interval: o.Interval}], end = o, max(end, o.Interval+2)
	}
	from, selected := first+random.Uint32N(end-first+1), [][]uint32{{0, 1, 2}, {1}, {0, 2}}[random.IntN(3)]
	to, scanned := from+random.Uint32N(40), map[ledger.FeedEntry][]outcome.Outcome{}
	schemetest.Must(0, ledger.ScanOutcomes(reader, selected, from, to, func(o *outcome.Outcome) {
		cell := ledger.FeedEntry{Neighborhood: o.Neighborhood, Interval: o.Interval}
		scanned[cell] = append(scanned[cell], *o)
	}))
	for interval := uint32(first); interval < end; interval++ {
		for neighborhood := range uint32(neighborhoodCount) {
			cell := ledger.FeedEntry{Neighborhood: neighborhood, Interval: interval}
			o, exists := expected[cell]
			if record := schemetest.Must(ledger.ReadRecord(reader, neighborhood,
				interval)); (record != nil) != exists ||
				exists && (record.Outcome != o || record.Slots.Count() != 9) {
				t.Fatalf("the record of %v is %+v, expected %+v", cell, record, o)
			}
			var expectedScan []outcome.Outcome
			if exists && from <= interval && interval < to && slices.Contains(selected, neighborhood) {
				expectedScan = []outcome.Outcome{o}
			}
			if !slices.Equal(scanned[cell], expectedScan) {
				t.Fatalf("a scan has %+v for %v, expected %+v", scanned[cell], cell, expectedScan)
			}
		}
	}
	for _, page := range [][2]int{{0, math.MaxInt}, {random.IntN(len(feed) + 1), random.IntN(50)}} {
		rest := feed[page[0]:]
		if actual := schemetest.Must(ledger.ReadFeed(reader, uint64(page[0]), page[1])); !slices.Equal(actual,
			rest[:min(page[1], len(rest))]) {
			t.Fatalf("the feed after %d with the limit %d differs from the commit order", page[0], page[1])
		}
	}
}

// Outcomes arrive late, also during a proposal, the length of segments changes, and commands are delayed and repeated.
func TestSealingChangesNoRead(t *testing.T) {
	lateSegmentCount := 0
	for seed := range uint64(30) {
		f := newFixture(seed)
		var late []ledger.FeedEntry
		var commands []*ledgerpb.Command
		for interval := uint32(first); interval < first+60; {
			switch choice := f.random.IntN(20); {
			case choice < 3:
				var skipped []ledger.FeedEntry
				if f.random.IntN(4) == 0 {
					skipped = []ledger.FeedEntry{{Neighborhood: f.random.Uint32N(neighborhoodCount),
						Interval: interval}}
				}
				f.addIntervals(interval, interval+1, skipped...)
				late, interval = append(late, skipped...), interval+1
			case choice == 3 && len(late) > 0 && f.random.IntN(2) == 0:
				index := f.random.IntN(len(late))
				f.addOutcomes(late[index])
				late = slices.Delete(late, index, index+1)
			case choice == 4 && f.random.IntN(5) == 0:
				f.setPolicy(&rpc.HistoryPolicy{SegmentLength: 4 + 4*f.random.Uint32N(3)})
			case choice == 5:
				checkReads(t, f.getReader(0), f.feed, f.random)
			case choice < 13:
				if command := f.planCommand(f.random.Uint32N(3)); command != nil {
					commands = append(commands, command)
				}
			case len(commands) > 0:
				command := commands[max(len(commands)-1-f.random.IntN(3), 0)]
				if err := f.commitCommand(command); err != nil && !ledger.AsRejection(err).IsTransient {
					t.Fatalf("seed %d: %v", seed, err)
				}
			}
		}
		f.addOutcomes(late...)
		f.runKeepers(voters...)
		checkReads(t, f.getReader(0), f.feed, f.random)
		// Every outcome that is due has left the database, and a node without its file says so.
		state, segments := f.getSegmentState(), f.listSegments()
		if state.SealedBefore < first+60-8-12 || state.SealedOutcomeCount != uint64(state.SealedBefore-first)*3 ||
			len(schemetest.Must(f.keepers[0].Store.ListDigests())) != len(segments) {
			t.Fatalf("seed %d: the state is %v, expected all outcomes of the sealed intervals, and no other file",
				seed, state)
		}
		for _, o := range f.feed {
			if _, err := ledger.ReadRecord(f.Store, o.Neighborhood, o.Interval); errors.Is(err,
				ledger.ErrSegmentUnavailable) != (o.Interval < state.SealedBefore) {
				t.Fatalf("seed %d: without segments, a read of interval %d returned %v", seed, o.Interval, err)
			}
		}
		lateSegmentCount += len(segments) - len(slices.CompactFunc(segments,
			func(a, b *ledgerpb.Segment) bool { return a.To == b.To }))
	}
	if lateSegmentCount < 10 {
		t.Errorf("%d segments had late outcomes, expected at least 10", lateSegmentCount)
	}
}

func TestCommitNeedsEveryVoterOrAMajorityAndTheTimeout(t *testing.T) {
	f := newFixture(1)
	f.addIntervals(first, first+13)
	expectSealed := func(situation string, isExpected bool) {
		t.Helper()
		if state := f.getSegmentState(); (state.SealedBefore > 0) != isExpected {
			t.Fatalf("%s, the state is %v", situation, state)
		}
	}
	f.runKeepers(0)
	f.Now = f.Now.Add(3 * time.Hour)
	f.runKeepers(0)
	expectSealed("with one copy", false)
	if f.commitCommand(&ledgerpb.Command{Kind: &ledgerpb.Command_Segment{Segment: &ledgerpb.SegmentCommand{
		Revision: f.getSegmentState().Revision,
		Kind:     &ledgerpb.SegmentCommand_Commit{Commit: &ledgerpb.CommitSegment{Voters: []uint32{0, 0, 1}}},
	}}}) == nil {
		t.Fatal("the ledger has accepted a commit with half of the voters")
	}
	f.Now = f.Now.Add(2 * time.Hour) // The leader proposes again.
	f.runKeepers(0, 1)
	expectSealed("with two fresh copies", false)
	f.Now = f.Now.Add(2 * time.Hour)
	f.runKeepers(0, 1)
	expectSealed("with two copies after the timeout", true)
	if missing := schemetest.Must(f.keepers[2].ReadInventory()).Missing; len(missing) != 1 {
		t.Errorf("the third node lacks %v, expected the segment", missing)
	}
}

func TestNodeWithOtherRecordsDoesNotConfirm(t *testing.T) {
	f := newFixture(1)
	f.addIntervals(first, first+13)
	f.runKeepers(0)
	diverged := f.Store.Clone()
	schemetest.Must(0, diverged.Scan([]byte{0x30}, nil, func(key, value []byte) bool {
		value[outcome.EncodedSize-1] ^= 1
		defer func() { value[outcome.EncodedSize-1] ^= 1 }() // The stores share it.
		return schemetest.Must(false, diverged.Set(key, value))
	}))
	f.keepers[1].Database = diverged
	if command, err := f.keepers[1].Advance(segmentkeeper.Role{Voters: voters}, f.Now); command != nil ||
		!errors.Is(err, segmentkeeper.ErrDiverged) {
		t.Errorf("Advance returned %v, %v, expected ErrDiverged", command, err)
	}
}

func TestImportNeedsNoSegmentAndReplacesNoSealedOutcome(t *testing.T) {
	f, hole := newFixture(1), ledger.FeedEntry{Neighborhood: 1, Interval: first + 1}
	f.addIntervals(first, first+13, hole)
	f.runKeepers(voters...)
	other := centertest.DrawOutcome(f.random, 0, first+1)
	if result := schemetest.Must(f.ProposeCommand(context.Background(),
		centertest.BuildImport(other))); result.Count > 0 {
		t.Error("an import has replaced a sealed outcome")
	}
	f.addOutcomes(hole)
	checkReads(t, f.getReader(2), f.feed, f.random)
}

func TestNothingIsSealedBeforeTheFinalization(t *testing.T) {
	f := newFixture(1)
	f.addIntervals(first, first+13)
	proposal := f.planCommand(0)
	f.Center = centertest.NewUnfinalizedCenter(centertest.NewSpec(0, 10), centertest.NewSpec(1, 10),
		centertest.NewSpec(2, 10))
	f.keepers[0].Ledger, f.keepers[0].Database = f.Ledger(), f.Store
	f.setPolicy(&rpc.HistoryPolicy{SegmentLength: 8})
	f.addIntervals(first, first+200)
	if f.planCommand(0) != nil || f.commitCommand(proposal) == nil || f.Ledger().GetState().Metadata.Segments != nil {
		t.Fatalf("cluster version 4 has the state %v, expected none", f.getSegmentState())
	}
	if f.FinalizeUpgrade(); f.planCommand(0) == nil {
		t.Error("nothing is proposed after the finalization")
	}
}

// Every node and every later release must build the same records from the same log.
func TestDigestIsStable(t *testing.T) {
	for version, expected := range map[clusterversion.Version]string{
		clusterversion.V5: "2d016e5ba458bbd82bee78ed95a368c88087c778a3ecff7ed440384deceb37a3",
		clusterversion.V6: "a763fc95215e451033508dc5b029d1b48fc84b244a413ab2021f4b40175be16f",
	} {
		f := newFixtureAtVersion(version, 1)
		f.addIntervals(first, first+13)
		if actual := fmt.Sprintf("%x", f.planCommand(0).GetSegment().GetPropose().Digest); actual != expected {
			t.Errorf("the digest under version %d is %s, expected %s", version, actual, expected)
		}
	}
}

// passTime makes the meters of every neighborhood report interval.
func (f *fixture) passTime(interval uint32) {
	f.SetClock(interval, f.Deployment.Timing.Cutoff)
	for neighborhood := range uint32(neighborhoodCount) {
		f.LeadMesh(neighborhood, neighborhood, neighborhood+1)
		f.PublishInterval(neighborhood, neighborhood, interval, schemetest.NewSlotRange(1, 10))
	}
}

func TestRetention(t *testing.T) {
	const end = first + deployment.DefaultRetainedIntervals + 100
	f := newFixture(1)
	late, unsettled := ledger.FeedEntry{Interval: first + 2}, ledger.FeedEntry{Neighborhood: 1, Interval: first + 40}
	f.setPolicy(&rpc.HistoryPolicy{SegmentLength: 20})
	f.addIntervals(first, first+90, late, unsettled)
	f.addOutcomes(late)
	f.addIntervals(first+90, end)
	f.runKeepers(voters...)
	expectBounds := func(situation string, outcomesFrom, listsFrom uint32) {
		t.Helper()
		f.runKeepers(voters...)
		if s := f.getSegmentState(); s.OutcomesDeletedBefore != outcomesFrom || s.MeterListsDeletedBefore != listsFrom {
			t.Fatalf("%s, the state is %v, expected outcomes from %d and lists from %d", situation, s, outcomesFrom,
				listsFrom)
		}
	}
	if _, err := f.CommitChange(&rpc.ApplyRequest{HistoryPolicy: &rpc.HistoryPolicy{OutcomeRetention: 9}}); err == nil {
		t.Error("a retention of 9 intervals was accepted")
	}
	policy := &rpc.HistoryPolicy{MeterListRetention: deployment.DefaultRetainedIntervals + 15,
		OutcomeRetention: deployment.DefaultRetainedIntervals + 35}
	f.setPolicy(policy)
	f.Now = f.Now.AddDate(0, 6, 0)
	expectBounds("with a clock that no meter confirms", 0, 0)
	f.setPolicy(&rpc.HistoryPolicy{})
	f.passTime(end)
	expectBounds("by default", 0, 0)

	// A deletion that was planned under an earlier policy has no effect.
	f.setPolicy(policy)
	stale := f.planCommand(0)
	f.setPolicy(&rpc.HistoryPolicy{})
	if stale.GetSegment().Revision = f.getSegmentState().Revision; f.commitCommand(stale) == nil {
		t.Errorf("%v was accepted without a retention", stale)
	}
	f.setPolicy(policy)
	expectBounds("with an unsettled total", first+40, first+80)
	f.addOutcomes(unsettled)
	expectBounds("with every total settled", first+60, first+80)

	reader, feedAfter := f.getReader(1), f.getSegmentState().FeedDeletedUntil
	// An empty node can install a snapshot between the status's state and its reads.
	if _, err := centertest.NewCenter(keyvaluetest.NewMemoryStore()).GetStatus(reader, 0, f.Now); err != nil {
		t.Errorf("the status of an empty node failed: %v", err)
	}
	for _, o := range f.feed {
		record, err := ledger.ReadRecord(reader, o.Neighborhood, o.Interval)
		if o.Interval < first+60 {
			if !errors.Is(err, ledger.ErrDeleted) {
				t.Fatalf("a read of interval %d returned %v, expected ErrDeleted", o.Interval, err)
			}
		} else if stripped := (&ledger.Record{Outcome: o, IsFrozen: true, LacksMeterLists: true}); err != nil ||
			record.Outcome != o || reflect.DeepEqual(record, stripped) != (o.Interval < first+80) {
			t.Fatalf("interval %d has the record %+v and the error %v", o.Interval, record, err)
		}
	}
	if _, err := ledger.ReadFeed(reader, feedAfter-1, 1); feedAfter != 60*3-2 || !errors.Is(err, ledger.ErrDeleted) {
		t.Errorf("the feed begins after %d, and an earlier read returned %v", feedAfter, err)
	}
	remaining := slices.Clone(f.feed[feedAfter : len(f.feed)-1])
	for index, actual := range schemetest.Must(ledger.ReadFeed(reader, feedAfter, len(remaining))) {
		if remaining[index].Interval < first+60 {
			remaining[index] = outcome.Outcome{}
		}
		if actual != remaining[index] {
			t.Fatalf("feed entry %d is %+v, expected %+v", index, actual, remaining[index])
		}
	}
	for _, keeper := range f.keepers {
		if digests := schemetest.Must(keeper.Store.ListDigests()); len(digests) != len(f.listSegments()) {
			t.Errorf("node %d has %d files, expected %d", keeper.Node, len(digests), len(f.listSegments()))
		}
	}
}

func TestRecentSummariesFollowLateOutcomes(t *testing.T) {
	f, hole := newFixture(1), ledger.FeedEntry{Neighborhood: 1, Interval: first + 9}
	var recent segmentkeeper.RecentSummaries
	expectCounts := func(expected ...uint64) {
		t.Helper()
		for isUpdated := true; isUpdated; {
			isUpdated = schemetest.Must(recent.Advance(f.Ledger().GetState(), f.Store, segment.Unpaced))
		}
		var counts []uint64
		for _, part := range recent.ListParts(first, math.MaxUint32) {
			counts = append(counts, part.Cells.Count())
		}
		if !slices.Equal(counts, expected) {
			t.Fatalf("the parts have %v outcomes, expected %v", counts, expected)
		}
	}
	f.addIntervals(first, first+14, hole)
	expectCounts(12, 12, 11)
	f.addOutcomes(hole)
	f.runKeepers(voters...)
	expectCounts(12, 12)
}

func TestLostProposalsLeaveNoFileAndAnEmptyLedgerDeletesNoOther(t *testing.T) {
	f := newFixture(1)
	store := f.keepers[0].Store
	foreign := schemetest.Must(store.Write(func(add segment.AddFunc) error { return add([]byte{1}, nil) },
		segment.Unpaced))
	f.addIntervals(first, first+13)
	if f.planCommand(0) == nil || !f.keepers[0].HasBuilt() {
		t.Fatal("the leader has built no segment")
	}
	schemetest.Must(f.keepers[0].DeleteUnlisted())
	if digests := schemetest.Must(store.ListDigests()); !slices.Equal(digests, []segment.Digest{foreign}) {
		t.Errorf("the files are %v, expected only %v", digests, foreign)
	}
}
