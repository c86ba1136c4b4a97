package ledger

import (
	"testing"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/roster"
)

func TestSlotIndexReadsARosterAgainOnlyAfterAnIdlePeriod(t *testing.T) {
	var index slotIndex
	r, readCount := &roster.Roster{Members: []roster.Member{{Key: keys.Public{1}}, {Key: keys.Public{2}}}}, 0
	checkSlot := func(summary *RosterSummary, key keys.Public, expectedSlot, expectedReadCount int) {
		t.Helper()
		slot, err := index.findSlot(summary, key, func() (*roster.Roster, error) {
			readCount++
			return r, nil
		})
		if err != nil || slot != expectedSlot || readCount != expectedReadCount {
			t.Fatalf("found slot %d with the error %v after %d reads, expected slot %d after %d",
				slot, err, readCount, expectedSlot, expectedReadCount)
		}
	}
	first, second := &RosterSummary{}, &RosterSummary{}
	for range 3 {
		checkSlot(first, keys.Public{2}, 1, 1)
		checkSlot(first, keys.Public{0: 2, 31: 1}, -1, 1)
		index.evictIdle()
	}
	index.replaceSummary(first, second)
	checkSlot(second, keys.Public{1}, 0, 1)
	index.evictIdle()
	index.evictIdle()
	checkSlot(second, keys.Public{1}, 0, 2)
}
