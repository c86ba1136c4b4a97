package ledger_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

var historyNeighborhoods = []uint32{0, 1, 2, 17, 40, 255, 256, math.MaxUint32}

func drawSlots(random *rand.Rand, slotCount int, missingFraction float64) (slots slotset.Set) {
	for slot := range slotCount {
		if random.Float64() >= missingFraction {
			slots.Add(slot)
		}
	}
	return slots
}

// newHistory returns a center with 30 intervals of random records, which it has
// stored in random order and in commands of random size, and those records in order.
func newHistory(t *testing.T, random *rand.Rand) (*centertest.Center, []*ledger.Record) {
	c := centertest.NewProvisionedCenter()
	var records []*ledger.Record
	for _, number := range historyNeighborhoods {
		schemetest.Must(c.CommitChange(&rpc.ApplyRequest{
			Neighborhoods: []*rpc.Neighborhood{centertest.NewNeighborhood(number, 0)},
			Rosters:       [][]byte{c.SignRoster(centertest.NewSpec(number, 1))},
		}))
		for interval := uint32(100); interval < 130; interval++ {
			records = append(records, &ledger.Record{
				Outcome: outcome.Outcome{
					Neighborhood: number, Interval: interval, Status: outcome.Published,
					TotalWh: int64(random.Uint64()),
				},
				Epoch: 1, RosterVersion: 2, IsFrozen: true, FaultyHolders: []uint32{random.Uint32N(64)},
				Slots: drawSlots(random, random.IntN(roster.MaxSlotCount+1),
					[]float64{0, 0.002, 0.1, 0.5, 1}[random.IntN(5)]),
			})
		}
	}
	random.Shuffle(len(records), func(a, b int) { records[a], records[b] = records[b], records[a] })
	request := &ledgerpb.ImportOutcomes{}
	for index, record := range records {
		request.Outcomes = append(request.Outcomes, &ledgerpb.ImportedOutcome{
			Neighborhood: record.Neighborhood, Interval: record.Interval, Record: record.Encode(),
		})
		if random.IntN(6) == 0 || index == len(records)-1 {
			schemetest.Must(c.ProposeCommand(t.Context(), &ledgerpb.Command{
				Kind: &ledgerpb.Command_ImportOutcomes{ImportOutcomes: request},
			}))
			request.Outcomes = nil
		}
	}
	return c, records
}

func TestRecordsAreReadAsStored(t *testing.T) {
	c, records := newHistory(t, rand.New(rand.NewPCG(1, 1)))
	for _, expected := range records {
		if diff := cmp.Diff(expected,
			schemetest.Must(ledger.ReadRecord(c.Store, expected.Neighborhood, expected.Interval))); diff != "" {
			t.Fatalf("record (-expected +actual):\n%s", diff)
		}
	}
	if state := c.GetGroup(40).State; state.SettledBefore != 130 || len(state.Settled) > 0 {
		t.Errorf("state is %v, expected only settled_before 130", state)
	}
}

func TestRecordSizeFollowsTheMissingCount(t *testing.T) {
	for missingCount, expectedSize := range map[int]int{0: 132, 5: 139, 50: 184, 400: 194} {
		record := ledger.Record{
			Epoch: 1, RosterVersion: 1, IsFrozen: true, Slots: schemetest.NewSlotRange(missingCount, 500),
		}
		if size := len(record.Encode()); size != expectedSize {
			t.Errorf("with %d of 500 meters missing the record has %d bytes, expected %d",
				missingCount, size, expectedSize)
		}
	}
}

func TestFeedResumesFromEverySequence(t *testing.T) {
	c, records := newHistory(t, rand.New(rand.NewPCG(2, 2)))
	for after := range len(records) + 1 {
		for _, limit := range []int{1, 7, 1000} {
			actual := schemetest.Must(ledger.ReadFeed(c.Store, uint64(after), limit))
			if !slices.EqualFunc(records[after:min(after+limit, len(records))], actual,
				func(r *ledger.Record, o outcome.Outcome) bool { return r.Outcome == o }) {
				t.Fatalf("ReadFeed(%d, %d) differs from the commit order", after, limit)
			}
		}
	}
	if actual := schemetest.Must(ledger.ReadFeed(c.Store, math.MaxUint64, 1)); len(actual) > 0 {
		t.Errorf("ReadFeed after the highest sequence returned %v", actual)
	}
}

func TestScanVisitsExactlyTheSelection(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	c, records := newHistory(t, random)
	for range 500 {
		selected := slices.DeleteFunc(slices.Clone(historyNeighborhoods), func(uint32) bool {
			return random.IntN(2) == 0
		})
		from, to := 95+random.Uint32N(40), 95+random.Uint32N(40)
		expected, actual := make(map[outcome.Outcome]int), make(map[outcome.Outcome]int)
		for _, record := range records {
			if slices.Contains(selected, record.Neighborhood) && from <= record.Interval && record.Interval < to {
				expected[record.Outcome]++
			}
		}
		if err := ledger.ScanOutcomes(c.Store, selected, from, to, func(o *outcome.Outcome) {
			actual[*o]++
		}); err != nil || !cmp.Equal(expected, actual) {
			t.Fatalf("ScanOutcomes(%v, %d, %d) visited %d outcomes with error %v, expected %d",
				selected, from, to, len(actual), err, len(expected))
		}
	}
}
