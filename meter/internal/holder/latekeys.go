package holder

// A holder fetches the late keys of an epoch after a notice from the fog, or when a share
// request includes a slot for which it has no pad. It accepts one key for each slot that
// the authority signed without one, and only with the signature of that slot's meter.
// A restored center may have accepted another key, which replaces the first only if a share
// request proves that the center has authorized a set with it.

import (
	"slices"

	"fogsum.example/fogsum/internal/crypto/centerlink"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/meter/internal/membership"
	"fogsum.example/fogsum/meter/internal/state"
)

func findLateKey(e *membership.Epoch, slot int) int {
	return slices.IndexFunc(e.LateKeys, func(late roster.LateKey) bool { return late.Slot == slot })
}

// isLateKeyMissing reports whether a holder of e has no key for a slot in included.
func isLateKeyMissing(e *membership.Epoch, included slotset.Set) bool {
	for slot := range e.Members.Signers {
		if included.Contains(slot) && findLateKey(e, slot) < 0 {
			return true
		}
	}
	return false
}

// mayHaveReplacedLateKey reports whether request includes a late key, and is not authorized for the keys of e.
func mayHaveReplacedLateKey(e *membership.Epoch, request *Request) bool {
	isIncluded := func(late roster.LateKey) bool { return request.Included.Contains(late.Slot) }
	return slices.ContainsFunc(e.LateKeys, isIncluded) && !verifyAuthorization(e, request)
}

func verifyAuthorization(e *membership.Epoch, request *Request) bool {
	setHash := centerlink.HashIncludedSet(e.Context, listEpochKeys(e), request.Included)
	return centerlink.VerifySet(e.AuthorizationKey, request.Interval, setHash, request.Authorization)
}

// listEpochKeys returns the epoch key of each slot, as far as the holder knows them.
func listEpochKeys(e *membership.Epoch) []keys.Public {
	epochKeys := slices.Clone(e.Members.Keys)
	for _, late := range e.LateKeys {
		epochKeys[late.Slot] = late.Key
	}
	return epochKeys
}

// InstallLateKeys verifies the new keys of e in section, and derives their pads. request may be nil.
func (h *Holder) InstallLateKeys(e *membership.Epoch, section []byte, request *Request) error {
	lateKeys, err := roster.ParseLateKeys(section, roster.MaxSlotCount)
	if err != nil {
		return err
	}
	next, replaced := *e, *e
	replaced.LateKeys = slices.Clone(e.LateKeys)
	for _, late := range lateKeys {
		index := findLateKey(&next, late.Slot)
		if late.Slot >= e.Header.MemberCount || index >= 0 &&
			(request == nil || !request.Included.Contains(late.Slot) || next.LateKeys[index].Key == late.Key) {
			continue
		}
		if err := e.Header.VerifyLateKey(h.Deployment, e.Members.Signers[late.Slot], late); err != nil {
			return err
		}
		if index < 0 {
			next.LateKeys, replaced.LateKeys = append(next.LateKeys, late), append(replaced.LateKeys, late)
		} else {
			replaced.LateKeys[index] = late
		}
	}
	isReplacing := !slices.Equal(next.LateKeys, replaced.LateKeys) && verifyAuthorization(&replaced, request)
	if isReplacing {
		next = replaced
	} else if len(next.LateKeys) == len(e.LateKeys) {
		return nil
	}
	secrets, err := h.directory.OpenSecrets(e, h.Store.Get(state.KindGrant, e.GetID()))
	if err != nil {
		return err
	}
	pads, err := h.MakePadsRecord(&next, secrets)
	if err == nil && isReplacing { // MakePadsRecord has checked the scale seed, but keeps the known pads.
		holder := slices.Index(e.Committee, secrets.Key.Public())
		pads.Value, err = e.Scheme.SetUpHolder(secrets, holder, listEpochKeys(&next), nil)
	}
	if err != nil {
		return err
	}
	*e = next
	return h.Store.Commit(pads, state.KindLateKeys.MakeRecord(e.GetID(), roster.AppendLateKeys(nil, e.LateKeys)))
}

// MakePadsRecord returns the KindHolderSecret record of e, extended to every slot that has a key.
func (h *Holder) MakePadsRecord(e *membership.Epoch, secrets scheme.MeterSecrets) (state.Entry, error) {
	holder, known := slices.Index(e.Committee, secrets.Key.Public()), h.Store.Get(state.KindHolderSecret, e.GetID())
	pads, err := e.Scheme.SetUpHolder(secrets, holder, listEpochKeys(e), known)
	return state.KindHolderSecret.MakeRecord(e.GetID(), pads), err
}
