package meter

// A holder fetches the late keys of an epoch after a notice from the fog, or when a share
// request includes a slot for which it has no pad. It accepts one key for each slot that
// the authority signed without one, and only with the signature of that slot's meter.

import (
	"slices"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

func (e *epoch) hasLateKey(slot int) bool {
	return slices.ContainsFunc(e.lateKeys, func(late roster.LateKey) bool { return late.Slot == slot })
}

// isLateKeyMissing reports whether the meter is a holder, and has no key for an included slot.
func (e *epoch) isLateKeyMissing(included slotset.Set) bool {
	if !e.isHolder() {
		return false
	}
	for slot := range e.members.Signers {
		if included.Contains(slot) && !e.hasLateKey(slot) {
			return true
		}
	}
	return false
}

// listEpochKeys returns the epoch key of each slot, as far as the holder knows them.
func (e *epoch) listEpochKeys() []keys.Public {
	epochKeys := slices.Clone(e.members.Keys)
	for _, late := range e.lateKeys {
		epochKeys[late.Slot] = late.Key
	}
	return epochKeys
}

// installLateKeys verifies the new keys in section, and derives their pads.
func (m *Meter) installLateKeys(e *epoch, section []byte) error {
	lateKeys, err := roster.ParseLateKeys(section, roster.MaxSlotCount)
	if err != nil {
		return err
	}
	next := *e
	for _, late := range lateKeys {
		if next.hasLateKey(late.Slot) || late.Slot >= e.header.MemberCount {
			continue
		}
		if err := e.header.VerifyLateKey(m.deployment, e.members.Signers[late.Slot], late); err != nil {
			return err
		}
		next.lateKeys = append(next.lateKeys, late)
	}
	if len(next.lateKeys) == len(e.lateKeys) {
		return nil
	}
	secrets, err := m.openSecrets(e, m.storage.Get(kindGrant.makeKey(e.getID())))
	if err != nil {
		return err
	}
	pads, err := m.makeHolderRecord(&next, secrets)
	if err != nil {
		return err
	}
	*e = next
	return m.commitChanges(pads, Entry{
		Key: kindLateKeys.makeKey(e.getID()), Value: roster.AppendLateKeys(nil, e.lateKeys),
	})
}
