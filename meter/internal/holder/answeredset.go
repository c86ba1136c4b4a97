package holder

// A holder names the set that it has answered for, because a restored center may lack it. That reveals nothing which
// the share request did not contain.

import (
	"bytes"

	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter/internal/membership"
	"fogsum.example/fogsum/meter/internal/state"
)

// makeAnsweredSetRecord returns the KindAnsweredSet record for included. Its Value is nil if that set is complete.
func makeAnsweredSetRecord(e *membership.Epoch, interval uint32, included slotset.Set) state.Entry {
	record := state.KindAnsweredSet.MakeDeletion(uint64(interval))
	if absent := e.Members.Enrolled(interval).Subtract(included); absent.Count() > 0 {
		record.Value = wire.AppendSparseSet(nil, absent)
	}
	return record
}

// findAnsweredSet returns the set of e for which the holder has answered in interval, or nil.
func (h *Holder) findAnsweredSet(e *membership.Epoch, interval uint32) slotset.Set {
	answer := h.Store.Get(state.KindAnswer, uint64(interval))
	if answer == nil {
		return nil
	}
	// The hash rejects a damaged record, and the answers of other epochs and of firmware that stored no set.
	absent, _ := wire.ParseSparseSet(h.Store.Get(state.KindAnsweredSet, uint64(interval)))
	included := e.Members.Enrolled(interval).Subtract(absent)
	if setHash, err := h.verifyIncludedSet(e, interval, included); err != nil || !bytes.HasPrefix(answer, setHash[:]) {
		return nil
	}
	return included
}
