package ledger

import (
	"bytes"
	"fmt"
	"iter"
	"slices"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// Record is an outcome with the meters that it concerns.
type Record struct {
	outcome.Outcome
	Epoch, RosterVersion uint32
	// Slots is the frozen set if IsFrozen, and otherwise the slots that reported.
	// Slots are append-only, so the epoch's latest roster resolves them.
	Slots    slotset.Set
	IsFrozen bool
	// FaultyHolders lists committee indexes.
	FaultyHolders []uint32
	// UnconfirmedReports lists, by fog node, the reports of an undecodable total that may have been invented.
	UnconfirmedReports []*rpc.SuppliedReports
	// IncludedIDs replaces Slots in an imported outcome whose roster is not stored.
	IncludedIDs []string
	// LacksMeterLists means that the retention has deleted the roster, the slots and all other lists.
	LacksMeterLists bool
	// CountedUnixMs is the time of a provisional total's count, or 0.
	CountedUnixMs int64
	// NoSupply has the slots of NoSupplyCount.
	NoSupply slotset.Set
}

// Encode returns the stored form: the outcome, and then a ledgerpb.OutcomeDetail
// with the shorter of two encodings of Slots.
func (r *Record) Encode() []byte {
	detail := &ledgerpb.OutcomeDetail{
		Epoch: r.Epoch, RosterVersion: r.RosterVersion, Frozen: r.IsFrozen,
		FaultyHolders: r.FaultyHolders, IncludedIds: r.IncludedIDs, UnconfirmedReports: r.UnconfirmedReports,
		LacksMeterLists: r.LacksMeterLists,
	}
	var gap uint32
	for slot := range r.Slots.All() {
		for ; detail.SlotCount < uint32(slot); detail.SlotCount++ {
			detail.Gaps, gap = append(detail.Gaps, gap), 0
		}
		detail.SlotCount++
		gap++
	}
	if bitmap := bytes.TrimRight(r.Slots, "\x00"); len(bitmap) < len(detail.Gaps) {
		detail.Bitmap, detail.SlotCount, detail.Gaps = bitmap, 0, nil
	}
	return appendMessage(r.Append(make([]byte, 0, outcome.EncodedSize+proto.Size(detail))), detail)
}

func parseRecord(neighborhood, interval uint32, data []byte) (*Record, error) {
	var parsed outcome.Outcome
	encodedDetail, err := parsed.Cut(neighborhood, interval, data)
	if err != nil {
		return nil, err
	}
	var detail ledgerpb.OutcomeDetail
	if err := proto.Unmarshal(encodedDetail, &detail); err != nil {
		return nil, fmt.Errorf("outcome detail: %w", err)
	}
	slots, err := decodeSlots(&detail)
	if err != nil {
		return nil, err
	}
	return &Record{
		Outcome: parsed, Epoch: detail.Epoch, RosterVersion: detail.RosterVersion, Slots: slots,
		IsFrozen: detail.Frozen, FaultyHolders: detail.FaultyHolders, IncludedIDs: detail.IncludedIds,
		UnconfirmedReports: detail.UnconfirmedReports, LacksMeterLists: detail.LacksMeterLists,
	}, nil
}

func decodeSlots(detail *ledgerpb.OutcomeDetail) (slotset.Set, error) {
	if detail.SlotCount == 0 {
		return detail.Bitmap, nil
	}
	if detail.SlotCount > roster.MaxSlotCount {
		return nil, fmt.Errorf("outcome detail has slot_count %d, expected at most %d",
			detail.SlotCount, roster.MaxSlotCount)
	}
	slots := bytes.Repeat([]byte{0xff}, int(detail.SlotCount+7)/8)
	slots[len(slots)-1] >>= 8*len(slots) - int(detail.SlotCount)
	var slot uint64
	for _, gap := range detail.Gaps {
		if slot += uint64(gap); slot >= uint64(detail.SlotCount) {
			break
		}
		slots[slot/8] &^= 1 << (slot % 8)
		slot++
	}
	return slots, nil
}

// ListMeterIDs returns the IDs of the slots of r, in slot order.
func ListMeterIDs(r *roster.Roster, slots slotset.Set) []string {
	return slices.AppendSeq(make([]string, 0, slots.Count()), MeterIDs(r, slots))
}

// MeterIDs iterates over the elements of ListMeterIDs.
func MeterIDs(r *roster.Roster, slots slotset.Set) iter.Seq[string] {
	return func(yield func(string) bool) {
		for slot := range r.Members {
			if slots.Contains(slot) && !yield(r.Members[slot].ID) {
				return
			}
		}
	}
}
