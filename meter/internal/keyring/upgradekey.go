package keyring

// A meter installs no roster of format 1, so one that lacks the latest cannot tell which epoch is next. The unused
// key must not be signed for an epoch after one that could spend it. The meter therefore signs an upgrade key,
// which the record KindNextKey with the ID neighborhood+1 holds, followed by the number of that epoch.
//
// Invariant: no earlier epoch takes an upgrade key, and it is erased once the neighborhood has an epoch of the
// current format, or with an expired unused key.

import (
	"encoding/binary"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/meter/internal/device"
	"fogsum.example/fogsum/meter/internal/membership"
	"fogsum.example/fogsum/meter/internal/state"
)

func isUpgraded(n *membership.Neighborhood) bool {
	latest := n.GetLatestEpoch()
	return latest != nil && latest.Header.Format != roster.LegacyFormat
}

// NeedsUpgradeKey reports whether the latest roster of n may have format 1.
func (k *Keyring) NeedsUpgradeKey(n *membership.Neighborhood) bool {
	return !isUpgraded(n) && (len(n.Epochs) > 0 || k.Store.Get(state.KindNextKey, device.Version1MarkerID) != nil)
}

// loadUpgradeKey returns nil if n has no upgrade key.
func (k *Keyring) loadUpgradeKey(n *membership.Neighborhood) (key *keys.Private, epochNumber uint16) {
	value := k.Store.Get(state.KindNextKey, n.GetID()+1)
	if len(value) != keys.Size+2 {
		return nil, 0
	}
	key, _ = keys.NewPrivate(value[:keys.Size]) // The size is right.
	return key, binary.BigEndian.Uint16(value[keys.Size:])
}

// ReserveUpgradeKey returns the stored upgrade key for epochNumber of n. Each key is signed for one epoch only.
func (k *Keyring) ReserveUpgradeKey(n *membership.Neighborhood, epochNumber uint16) (*keys.Private, error) {
	if key, storedNumber := k.loadUpgradeKey(n); key != nil && storedNumber == epochNumber {
		return key, nil
	}
	generated, err := k.GenerateEpochKey()
	if err != nil {
		return nil, err
	}
	record := state.KindNextKey.MakePurge(n.GetID() + 1)
	record.Value = binary.BigEndian.AppendUint16(generated, epochNumber)
	if err := k.Store.Commit(record); err != nil {
		return nil, err
	}
	return keys.NewPrivate(generated)
}

// assignUpgradeKey gives c the upgrade key if its roster lists that, and reports whether it does.
func (k *Keyring) assignUpgradeKey(n *membership.Neighborhood, c *Candidate) (isListed bool) {
	key, epochNumber := k.loadUpgradeKey(n)
	if key == nil || isUpgraded(n) {
		return false
	}
	if isListed = key.Public() == c.EpochKey && c.Header.Epoch >= epochNumber; isListed {
		c.setKey(sourceUpgrade, key)
	}
	return isListed
}

// eraseUpgradeKeys erases those that are obsolete, or else all.
func (k *Keyring) eraseUpgradeKeys(isAll bool) error {
	for _, n := range k.directory.Neighborhoods {
		changes := []state.Entry{state.KindNextKey.MakePurge(n.GetID() + 1)}
		isStored := k.Store.Get(state.KindNextKey, n.GetID()+1) != nil
		if isUpgraded(n) {
			changes = append(changes, state.KindNextKey.MakeDeletion(device.Version1MarkerID))
			isStored = isStored || k.Store.Get(state.KindNextKey, device.Version1MarkerID) != nil
		}
		if isStored && (isAll || isUpgraded(n)) {
			if err := k.Store.Commit(changes...); err != nil {
				return err
			}
		}
	}
	return nil
}
