package diagnosis_test

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// checkReadmission requires that exactly slots are excluded until the next reports have been tested.
func (h *harness) checkReadmission(slots slotset.Set) {
	h.t.Helper()
	if excluded := h.session.ListExcluded(); !bytes.Equal(excluded, slots) {
		h.t.Errorf("excluded slots are %08b, expected %08b", excluded, slots)
	}
	h.addReports()
	h.runUntilIdle()
	for slot, m := range h.Meters {
		stored, found := h.uploadedOffsets[slot]
		if !found {
			stored = m.Offsets
		}
		if h.session.IsExcluded(slot) || !bytes.Equal(h.session.SelectOffsets(slot, stored), m.Offsets) {
			h.t.Fatalf("slot %d is still excluded, or has wrong offsets", slot)
		}
	}
}

// The offsets of these meters would not fit one operation of the center.
func TestEachLeaderReplacesAnyNumberOfStaleOffsets(t *testing.T) {
	t.Parallel()
	h, stale := newHarness(t, scheme.ElGamal, 80), schemetest.NewSlotRange(3, 80)
	for slot := range stale.All() {
		h.uploadedOffsets[slot] = h.Meters[slot-1].Offsets
	}
	h.failTotal()
	h.runUntilIdle()
	h.checkRecord(&rpc.Diagnosis{Failed: stale})
	for range 2 {
		h.checkReadmission(stale)
		h.checkRecord(&rpc.Diagnosis{StaleOffsets: stale})
		h.checkReadmission(nil)
		h.startSession(h.session.GetRecord())
	}
}

func TestOneTestClearsAFaultyLeadersRecord(t *testing.T) {
	runScript(t, 20, func(h *harness) {
		all := slotset.NewFull(20)
		h.startSession(&rpc.Diagnosis{Suspects: all, Malformed: slotset.New(1), StaleOffsets: all})
		h.checkReadmission(all)
		h.checkRecord(&rpc.Diagnosis{})
	})
}

func TestRepairedOffsetsOfAnOldRecordAreTestedAndNotUsed(t *testing.T) {
	h, record := newHarness(t, scheme.ElGamal, 20), &rpc.Diagnosis{}
	// Field 7 twice: slot 5 with the malformed offsets 00, and slot 6 with 160 well-formed bytes.
	encoded := slices.Concat([]byte{0x3a, 5, 0x08, 5, 0x12, 1, 0}, []byte{0x3a, 165, 1, 0x08, 6, 0x12, 160, 1},
		h.Meters[0].Offsets)
	if err := proto.Unmarshal(encoded, record); err != nil {
		t.Fatal(err)
	}
	record.RepairedOffsets = append(record.RepairedOffsets, &rpc.RepairedOffsets{Slot: math.MaxUint32})
	h.uploadedOffsets[6] = h.Meters[1].Offsets
	h.startSession(record)
	h.checkReadmission(slotset.New(5, 6))
	h.checkRecord(&rpc.Diagnosis{StaleOffsets: slotset.New(6)})
}
