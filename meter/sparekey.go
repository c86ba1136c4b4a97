package meter

// A roster that the meter has yet to install, in any neighborhood, may list its unused key. A slot without a key
// therefore gets a new one. The epoch's kindSpareKey record holds that late key until the installation, and from
// then on the former unused key.
//
// Invariant: a spare key is erased with its epoch, as if that epoch had used it, unless another epoch takes it.

import (
	"bytes"

	"fogsum.example/fogsum/internal/crypto/keys"
)

// assignLateKey replaces the unused key of candidate by the late key of its epoch, which it stores first.
func (m *Meter) assignLateKey(n *neighborhood, candidate *candidateRoster) (err error) {
	id := n.getEpochID(candidate.header.Epoch)
	if m.storage.Get(kindSpareKey.makeKey(id)) == nil {
		if candidate.HasGrant() { // State of version 2 has uploaded the unused key.
			return nil
		}
		record, err := m.generateNextKey()
		if err != nil {
			return err
		}
		if err := m.commitChanges(Entry{Key: kindSpareKey.makeKey(id), Value: record.Value}); err != nil {
			return err
		}
	}
	candidate.spareKeyID = id
	candidate.key, err = m.loadPrivateKey(kindSpareKey, id)
	return err
}

// assignSpareKey gives candidate the spare key that its roster lists, and reports whether there is one.
func (m *Meter) assignSpareKey(candidate *candidateRoster) (isFound bool) {
	for e := range m.iterateEpochs {
		if key := m.findListedKey(kindSpareKey, e, candidate.EpochKey); key != nil && e.hasSlot() {
			candidate.key, candidate.spareKeyID = key, e.getID()
			return true
		}
	}
	return false
}

// makeSpentKeyRecords returns the records by which e takes the key of candidate, which no other epoch has.
func (m *Meter) makeSpentKeyRecords(e *epoch, candidate *candidateRoster) ([]Entry, error) {
	spare := Entry{Key: kindSpareKey.makeKey(candidate.spareKeyID)}
	if candidate.spareKeyID != 0 && candidate.EpochKey != (keys.Public{}) {
		return []Entry{spare}, nil
	}
	nextKey, err := m.generateNextKey()
	if candidate.spareKeyID != e.getID() {
		return []Entry{nextKey}, err
	}
	spare.Value = bytes.Clone(m.storage.Get(kindNextKey.makeKey(0)))
	return []Entry{spare, nextKey}, err
}
