package meter

// A roster that the meter has yet to install, in any neighborhood, may list its unused key. A slot without a key
// therefore gets a new one. The epoch's kindSpareKey record holds that late key until the installation, and from
// then on the former unused key.
//
// Invariant: a spare key is erased with its epoch, as if that epoch had used it, unless another epoch takes it.

import (
	"bytes"
	"fmt"

	"fogsum.example/fogsum/internal/crypto/centerlink"
	"fogsum.example/fogsum/internal/crypto/keys"
)

// reserveLateKey gives candidate, which has no grant yet, the late key of its epoch, which it stores first.
func (m *Meter) reserveLateKey(n *neighborhood, candidate *candidateRoster) (err error) {
	id := n.getEpochID(candidate.header.Epoch)
	if m.storage.Get(kindSpareKey.makeKey(id)) == nil {
		record, err := m.generateNextKey()
		if err != nil {
			return err
		}
		if err := m.commitChanges(Entry{Key: kindSpareKey.makeKey(id), Value: record.Value}); err != nil {
			return err
		}
	}
	candidate.key, err = m.loadPrivateKey(kindSpareKey, id)
	return err
}

// assignGrantedKey gives candidate, whose slot lists no key, the one that opens its grant. That may be the unused
// key, because the center takes a next key that arrives after the roster for a late key.
func (m *Meter) assignGrantedKey(n *neighborhood, candidate *candidateRoster) error {
	header, context := candidate.header, candidate.header.ComputeContext(m.deployment.ID)
	opensGrant := func(key *keys.Private) bool {
		secret, err := key.Agree(header.GetCenterKeys(m.deployment).Agreement)
		if err == nil {
			_, err = centerlink.OpenGrant(secret, context, candidate.Slot, candidate.Grant)
		}
		return err == nil
	}
	ids := []uint64{n.getEpochID(header.Epoch)}
	for e := range m.iterateEpochs {
		if e.hasSlot() {
			ids = append(ids, e.getID())
		}
	}
	for _, id := range ids {
		if key, err := m.loadPrivateKey(kindSpareKey, id); err == nil && opensGrant(key) {
			candidate.key, candidate.spareKeyID = key, id
			return nil
		}
	}
	if !opensGrant(candidate.key) {
		return fmt.Errorf("no key of the meter opens the grant for slot %d", candidate.Slot)
	}
	return nil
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
	if candidate.spareKeyID != 0 && candidate.spareKeyID != e.getID() {
		return []Entry{spare}, nil
	}
	nextKey, err := m.generateNextKey()
	if candidate.spareKeyID == 0 {
		return []Entry{nextKey}, err
	}
	spare.Value = bytes.Clone(m.storage.Get(kindNextKey.makeKey(0)))
	return []Entry{spare, nextKey}, err
}

// makeUnusedLateKeyDeletions erases the late keys of the epochs that the meter has not installed, and that
// precede erased or belong to a neighborhood that it has left.
func (m *Meter) makeUnusedLateKeyDeletions(erased *epoch) (changes []Entry) {
	for _, id := range listIDs(m.storage, kindSpareKey) {
		n := m.findNeighborhood(uint32(id >> 16))
		if m.findEpochByID(id) == nil && (n == nil || n == erased.neighborhood && id < erased.getID()) {
			changes = append(changes, Entry{Key: kindSpareKey.makeKey(id), Purge: true})
		}
	}
	return changes
}
