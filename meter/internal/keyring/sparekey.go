package keyring

// A roster that the meter has yet to install, in any neighborhood, may list its unused key. A slot without a key
// therefore gets a new one. The epoch's KindSpareKey record holds that late key until the installation, and from
// then on the former unused key.
//
// Invariant: a spare key is erased with its epoch, as if that epoch had used it, unless another epoch takes it.

import (
	"fmt"

	"fogsum.example/fogsum/internal/crypto/centerlink"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/meter/internal/membership"
	"fogsum.example/fogsum/meter/internal/state"
)

// ReserveLateKey gives c, which has no grant yet, the late key of its epoch in n. It stores that key first, because
// the center may accept the upload even if the meter restarts.
func (k *Keyring) ReserveLateKey(n *membership.Neighborhood, c *Candidate) error {
	id := n.GetEpochID(c.Header.Epoch)
	if k.Store.Get(state.KindSpareKey, id) == nil {
		generated, err := k.GenerateEpochKey()
		if err != nil {
			return err
		}
		if err := k.Store.Commit(state.KindSpareKey.MakeRecord(id, generated)); err != nil {
			return err
		}
	}
	key, err := k.LoadPrivateKey(state.KindSpareKey, id)
	c.setKey(sourceLate, key)
	return err
}

// AssignGrantedKey gives c, whose slot lists no key, the one that opens its grant. That may be the unused key, because
// the center takes a next key that arrives after the roster for a late key.
func (k *Keyring) AssignGrantedKey(n *membership.Neighborhood, c *Candidate) error {
	context := c.Header.ComputeContext(k.Deployment.ID)
	opensGrant := func(key *keys.Private) bool {
		secret, err := key.Agree(c.Header.GetCenterKeys(k.Deployment).Agreement)
		if err == nil {
			_, err = centerlink.OpenGrant(secret, context, c.Slot, c.Grant)
		}
		return err == nil
	}
	if key, err := k.LoadPrivateKey(state.KindSpareKey, n.GetEpochID(c.Header.Epoch)); err == nil && opensGrant(key) {
		c.setKey(sourceLate, key)
	} else if !k.assignMatchingSpareKey(c, opensGrant) && !opensGrant(c.Key) {
		return fmt.Errorf("no key of the meter opens the grant for slot %d", c.Slot)
	}
	return nil
}

// assignSpareKey gives c the spare key that its roster lists, and reports whether there is one.
func (k *Keyring) assignSpareKey(c *Candidate) (isFound bool) {
	return k.assignMatchingSpareKey(c, func(key *keys.Private) bool { return key.Public() == c.EpochKey })
}

func (k *Keyring) assignMatchingSpareKey(c *Candidate, matches func(*keys.Private) bool) (isFound bool) {
	for e := range k.directory.IterateEpochs {
		if key, err := k.LoadPrivateKey(state.KindSpareKey, e.GetID()); err == nil && e.HasSlot() && matches(key) {
			c.setKey(sourceSpare, key)
			c.spareKeyID = e.GetID()
			return true
		}
	}
	return false
}

// MakeUnusedLateKeyDeletions erases the late keys of the epochs that the meter has not installed, and that precede
// erased or belong to a neighborhood that it has left.
func (k *Keyring) MakeUnusedLateKeyDeletions(erased *membership.Epoch) (changes []state.Entry) {
	for _, id := range k.Store.ListIDs(state.KindSpareKey) {
		n := k.directory.FindNeighborhood(uint32(id >> 16))
		if k.directory.FindEpochByID(id) == nil && (n == nil || n == erased.Neighborhood && id < erased.GetID()) {
			changes = append(changes, state.KindSpareKey.MakePurge(id))
		}
	}
	return changes
}
