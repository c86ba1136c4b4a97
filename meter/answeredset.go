package meter

// A holder names the set that it has answered for, because a restored center may lack it. That reveals nothing which
// the share request did not contain.

import (
	"bytes"

	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// makeAnsweredSetRecord returns the kindAnsweredSet record for included. Its Value is nil if that set is complete.
func makeAnsweredSetRecord(e *epoch, interval uint32, included slotset.Set) Entry {
	record := Entry{Key: kindAnsweredSet.makeKey(uint64(interval))}
	if absent := e.members.Enrolled(interval).Subtract(included); absent.Count() > 0 {
		record.Value = wire.AppendSparseSet(nil, absent)
	}
	return record
}

// findAnsweredSet returns the set of e for which the holder has answered in interval, or nil.
func (m *Meter) findAnsweredSet(e *epoch, interval uint32) slotset.Set {
	answer := m.storage.Get(kindAnswer.makeKey(uint64(interval)))
	if answer == nil {
		return nil
	}
	// The hash rejects a damaged record, and the answers of other epochs and of firmware that stored no set.
	absent, _ := wire.ParseSparseSet(m.storage.Get(kindAnsweredSet.makeKey(uint64(interval))))
	included := e.members.Enrolled(interval).Subtract(absent)
	if setHash, err := m.verifyIncludedSet(e, interval, included); err != nil || !bytes.HasPrefix(answer, setHash[:]) {
		return nil
	}
	return included
}
