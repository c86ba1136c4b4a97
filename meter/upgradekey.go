package meter

// A meter installs no roster of format 1, so one that lacks the latest cannot tell which epoch is next. The unused
// key must not be signed for an epoch after one that could spend it. The meter therefore signs an upgrade key,
// which the record kindNextKey with the ID neighborhood+1 holds, followed by the number of that epoch.
//
// Invariant: no earlier epoch takes an upgrade key, and it is erased once the neighborhood has an epoch of the
// current format, or with an expired unused key.

import (
	"encoding/binary"
	"slices"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/roster"
)

// version1MarkerID is that of the kindNextKey record which the conversion of version 1 stores, and the first
// epoch of the current format deletes. Such a meter may have no epoch, and be in a roster of format 1.
const version1MarkerID = 1<<32 + 1

func (n *neighborhood) hasCurrentFormat() bool {
	latest := n.getLatestEpoch()
	return latest != nil && latest.header.Format != roster.LegacyFormat
}

// needsUpgradeKey reports whether the latest roster of n may have format 1.
func (m *Meter) needsUpgradeKey(n *neighborhood) bool {
	return !n.hasCurrentFormat() && (len(n.epochs) > 0 || m.storage.Get(kindNextKey.makeKey(version1MarkerID)) != nil)
}

func (n *neighborhood) makeUpgradeKeyEntry() Entry {
	return Entry{Key: kindNextKey.makeKey(uint64(n.route.Neighborhood) + 1), Purge: true}
}

// loadUpgradeKey returns nil if n has no upgrade key.
func (m *Meter) loadUpgradeKey(n *neighborhood) (key *keys.Private, epochNumber uint16) {
	value := m.storage.Get(n.makeUpgradeKeyEntry().Key)
	if len(value) != keys.Size+2 {
		return nil, 0
	}
	key, _ = keys.NewPrivate(value[:keys.Size]) // The size is right.
	return key, binary.BigEndian.Uint16(value[keys.Size:])
}

// startUpgradeKeyUpload signs each key for one epoch only.
func (m *Meter) startUpgradeKeyUpload(n *neighborhood, epochNumber uint16) error {
	key, storedNumber := m.loadUpgradeKey(n)
	if key == nil || storedNumber != epochNumber {
		generated, err := m.generateNextKey()
		if err != nil {
			return err
		}
		entry := n.makeUpgradeKeyEntry()
		entry.Value = binary.BigEndian.AppendUint16(generated.Value, epochNumber)
		if err := m.commitChanges(entry); err != nil {
			return err
		}
		key, _ = m.loadUpgradeKey(n)
	}
	return m.startKeyUpload(n, epochNumber, key)
}

// assignUpgradeKey gives candidate the upgrade key if its roster lists that, and reports whether it does.
func (m *Meter) assignUpgradeKey(n *neighborhood, candidate *candidateRoster) (isListed bool) {
	key, epochNumber := m.loadUpgradeKey(n)
	if key == nil || key.Public() != candidate.EpochKey || candidate.header.Epoch < epochNumber ||
		n.hasCurrentFormat() {
		return false
	}
	candidate.key = key
	return true
}

// eraseUpgradeKeys erases those that are obsolete, or else all.
func (m *Meter) eraseUpgradeKeys(isAll bool) error {
	for _, n := range m.neighborhoods {
		entries := []Entry{n.makeUpgradeKeyEntry()}
		if n.hasCurrentFormat() {
			entries = append(entries, Entry{Key: kindNextKey.makeKey(version1MarkerID)})
		} else if !isAll {
			continue
		}
		if slices.ContainsFunc(entries, func(entry Entry) bool { return m.storage.Get(entry.Key) != nil }) {
			if err := m.commitChanges(entries...); err != nil {
				return err
			}
		}
	}
	return nil
}
