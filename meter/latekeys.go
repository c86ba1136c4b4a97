package meter

// A holder fetches the late keys of an epoch after a notice from the fog, or when a share
// request includes a slot for which it has no pad. It accepts one key for each slot that
// the authority signed without one, and only with the signature of that slot's meter.
// A restored center may have accepted another key, which replaces the first only if a share
// request proves that the center has authorized a set with it.

import (
	"slices"

	"fogsum.example/fogsum/internal/crypto/centerlink"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

func (e *epoch) findLateKey(slot int) int {
	return slices.IndexFunc(e.lateKeys, func(late roster.LateKey) bool { return late.Slot == slot })
}

// isLateKeyMissing reports whether the meter is a holder, and has no key for an included slot.
func (e *epoch) isLateKeyMissing(included slotset.Set) bool {
	if !e.isHolder() {
		return false
	}
	for slot := range e.members.Signers {
		if included.Contains(slot) && e.findLateKey(slot) < 0 {
			return true
		}
	}
	return false
}

// mayHaveReplacedLateKey reports whether request includes a late key, and is not authorized for the keys of e.
func (e *epoch) mayHaveReplacedLateKey(request *shareRequest) bool {
	isIncluded := func(late roster.LateKey) bool { return request.Included.Contains(late.Slot) }
	return e.isHolder() && slices.ContainsFunc(e.lateKeys, isIncluded) && !e.verifyAuthorization(request)
}

func (e *epoch) verifyAuthorization(request *shareRequest) bool {
	setHash := centerlink.HashIncludedSet(e.context, e.listEpochKeys(), request.Included)
	return centerlink.VerifySet(e.authorizationKey, request.Interval, setHash, request.Authorization)
}

// listEpochKeys returns the epoch key of each slot, as far as the holder knows them.
func (e *epoch) listEpochKeys() []keys.Public {
	epochKeys := slices.Clone(e.members.Keys)
	for _, late := range e.lateKeys {
		epochKeys[late.Slot] = late.Key
	}
	return epochKeys
}

// installLateKeys verifies the new keys in section, and derives their pads. request may be nil.
func (m *Meter) installLateKeys(e *epoch, section []byte, request *shareRequest) error {
	lateKeys, err := roster.ParseLateKeys(section, roster.MaxSlotCount)
	if err != nil {
		return err
	}
	next, replaced := *e, *e
	replaced.lateKeys = slices.Clone(e.lateKeys)
	for _, late := range lateKeys {
		index := next.findLateKey(late.Slot)
		if late.Slot >= e.header.MemberCount || index >= 0 &&
			(request == nil || !request.Included.Contains(late.Slot) || next.lateKeys[index].Key == late.Key) {
			continue
		}
		if err := e.header.VerifyLateKey(m.deployment, e.members.Signers[late.Slot], late); err != nil {
			return err
		}
		if index < 0 {
			next.lateKeys, replaced.lateKeys = append(next.lateKeys, late), append(replaced.lateKeys, late)
		} else {
			replaced.lateKeys[index] = late
		}
	}
	isReplacing := !slices.Equal(next.lateKeys, replaced.lateKeys) && replaced.verifyAuthorization(request)
	if isReplacing {
		next = replaced
	} else if len(next.lateKeys) == len(e.lateKeys) {
		return nil
	}
	secrets, err := m.openSecrets(e, m.storage.Get(kindGrant.makeKey(e.getID())))
	if err != nil {
		return err
	}
	pads, err := m.makeHolderRecord(&next, secrets)
	if err == nil && isReplacing { // makeHolderRecord has checked the scale seed, but keeps the known pads.
		holder := slices.Index(e.committee, secrets.Key.Public())
		pads.Value, err = e.scheme.SetUpHolder(secrets, holder, next.listEpochKeys(), nil)
	}
	if err != nil {
		return err
	}
	*e = next
	return m.commitChanges(pads, Entry{
		Key: kindLateKeys.makeKey(e.getID()), Value: roster.AppendLateKeys(nil, e.lateKeys),
	})
}
