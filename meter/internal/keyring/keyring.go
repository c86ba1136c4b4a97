// Package keyring owns the epoch keys that no epoch has yet, and decides which key a new slot takes. Every pad comes
// from an epoch key, and the long-term key only signs those.
//
// A key's state is the kind of its record: unused (KindNextKey), spare (KindSpareKey), in use (KindEpochKey), or
// erased. MakeKeyRecords makes the transitions of an installation.
//
// Invariants:
//   - The meter holds exactly one unused key. The commit that gives it to an epoch replaces it.
//   - A key serves further epochs only if the authority lists it there, and then for no longer than the longest
//     epoch. That lets a change follow an epoch at once, and a merge a backfill.
//   - The unused key is signed for the next epoch only once the latest cannot spend it.
package keyring

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/identity"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/meter/internal/device"
	"fogsum.example/fogsum/meter/internal/membership"
	"fogsum.example/fogsum/meter/internal/state"
	"fogsum.example/fogsum/meter/internal/verifier"
)

// source is where the key of a Candidate comes from.
type source uint8

const (
	// sourceNone means that the meter takes no slot.
	sourceNone source = iota
	// sourceHeld is the key of the slot that the meter has in an earlier version of the epoch.
	sourceHeld
	sourceUnused
	// sourceLate is the key that was generated for this slot, which the roster lists without one.
	sourceLate
	// sourceSpare is a former unused key, which another epoch keeps.
	sourceSpare
	// sourceShared is the key of another epoch.
	sourceShared
	sourceUpgrade
)

// Candidate is a verified enrollment section that waits for its peers.
type Candidate struct {
	*rostersync.Enrollment
	Header *verifier.Header
	// Key is the meter's epoch key. It is nil if the meter takes no slot.
	Key    *keys.Private
	source source
	// sharedKeyOrigin is that of sourceShared: see Epoch.SharedKeyOrigin.
	sharedKeyOrigin uint32
	// spareKeyID is the ID of the KindSpareKey record of sourceSpare.
	spareKeyID uint64
}

func (c *Candidate) setKey(from source, key *keys.Private) { c.source, c.Key = from, key }

// DropKey makes the meter install only the header of c.
func (c *Candidate) DropKey() { c.setKey(sourceNone, nil) }

// Keyring keeps its keys in the storage only.
type Keyring struct {
	*device.Device
	directory *membership.Directory
}

// New returns the keyring of directory.
func New(directory *membership.Directory) *Keyring {
	return &Keyring{Device: directory.Device, directory: directory}
}

// SelectKey returns the key of held if the meter has a slot there, and else the unused key. held may be nil.
func (k *Keyring) SelectKey(held *membership.Epoch) (*keys.Private, error) {
	if held.HasSlot() {
		return k.directory.LoadEpochKey(held)
	}
	return k.LoadPrivateKey(state.KindNextKey, 0)
}

// ProposeKey gives c the result of SelectKey. For a new slot, AssignListedKey follows.
func (k *Keyring) ProposeKey(c *Candidate, held *membership.Epoch) error {
	key, err := k.SelectKey(held)
	if c.setKey(sourceUnused, key); held.HasSlot() {
		c.setKey(sourceHeld, key)
	}
	return err
}

// AssignListedKey checks that a new slot in n may take the unused key, or gives c the spare key, the upgrade key or
// the key of another epoch that its roster lists. The error says why the meter cannot use the slot.
func (k *Keyring) AssignListedKey(n *membership.Neighborhood, c *Candidate) error {
	if c.EpochKey != (keys.Public{}) && c.EpochKey != c.Key.Public() && !k.assignSpareKey(c) &&
		!k.assignUpgradeKey(n, c) {
		return k.assignSharedKey(n, c)
	}
	if n.FindLaterEpoch(c.Header.Epoch) != nil {
		return errors.New("the unused key may have been signed for the epoch after a later one")
	}
	return nil
}

func (k *Keyring) assignSharedKey(n *membership.Neighborhood, c *Candidate) error {
	header, longest, unusedKey := c.Header, c.Header, c.Key.Public()
	for e := range k.directory.IterateEpochs {
		key := k.findListedKey(state.KindEpochKey, e, c.EpochKey)
		if key == nil {
			continue
		}
		c.setKey(sourceShared, key)
		c.sharedKeyOrigin = cmp.Or(c.sharedKeyOrigin, header.FirstInterval)
		// Only an epoch under the same certificate counts. A stolen key could otherwise backdate the origin.
		if e.Header.CertificateRank == header.CertificateRank {
			c.sharedKeyOrigin = min(c.sharedKeyOrigin, e.GetKeyOrigin())
		}
		if (e.Neighborhood != n || e.Header.Epoch > header.Epoch) && e.Header.ExpiryInterval > longest.ExpiryInterval {
			longest = e.Header
		}
	}
	switch {
	case c.sharedKeyOrigin == 0:
		return fmt.Errorf("it lists epoch key %s, but the meter's unused key is %s", c.EpochKey, unusedKey)
	case OutlastsKey(longest, c.sharedKeyOrigin):
		return fmt.Errorf("epoch key %s would be in use for longer than %s", c.EpochKey, roster.MaxEpochLength)
	}
	return nil
}

// OutlastsKey reports whether header would keep a key that was first used at keyOrigin beyond roster.MaxEpochLength.
func OutlastsKey(header *verifier.Header, keyOrigin uint32) bool {
	return roster.OutlastsKey(header.ExpiryInterval, keyOrigin, header.IntervalLength)
}

// findListedKey returns the key in the record of e with kind if that is listedKey, or else nil.
func (k *Keyring) findListedKey(kind state.Kind, e *membership.Epoch, listedKey keys.Public) *keys.Private {
	if key, err := k.LoadPrivateKey(kind, e.GetID()); err == nil && key.Public() == listedKey {
		return key
	}
	return nil
}

// MakeKeyRecords returns the records by which a new slot in e takes the key of c, and sets e.SharedKeyOrigin.
func (k *Keyring) MakeKeyRecords(e *membership.Epoch, c *Candidate) ([]state.Entry, error) {
	var changes []state.Entry
	switch e.SharedKeyOrigin = c.sharedKeyOrigin; c.source {
	case sourceShared:
		changes = append(changes, state.KindKeyOrigin.MakeIntegerRecord(e.GetID(), c.sharedKeyOrigin))
	case sourceSpare:
		changes = append(changes, state.KindSpareKey.MakeDeletion(c.spareKeyID))
	case sourceLate: // A roster that the meter has yet to install may list the unused key.
		unusedKey := bytes.Clone(k.Store.Get(state.KindNextKey, 0))
		changes = append(changes, state.KindSpareKey.MakeRecord(e.GetID(), unusedKey))
		fallthrough
	case sourceUnused, sourceUpgrade:
		nextKey, err := k.GenerateEpochKey()
		if err != nil {
			return nil, err
		}
		changes = append(changes, state.KindNextKey.MakeRecord(0, nextKey))
	default:
		return nil, fmt.Errorf("a new slot cannot take a key from source %d", c.source)
	}
	return append(changes, state.KindEpochKey.MakeRecord(e.GetID(), c.Key.Bytes())), nil
}

// MakeRecoveryRecords makes listedKey the unused key again, if the meter has spent it on the revoked epoch e.
func (k *Keyring) MakeRecoveryRecords(e *membership.Epoch, listedKey keys.Public) []state.Entry {
	key := cmp.Or(k.findListedKey(state.KindEpochKey, e, listedKey), k.findListedKey(state.KindSpareKey, e, listedKey))
	if key == nil {
		return nil
	}
	return []state.Entry{state.KindNextKey.MakeRecord(0, key.Bytes())}
}

// CanSignNextKey reports whether the unused key may be signed for epochNumber of n. If the latest epoch could still
// spend it, the authority would take a used key for a fresh one.
func CanSignNextKey(n *membership.Neighborhood, epochNumber uint16) bool {
	latest := n.GetLatestEpoch()
	return latest != nil && epochNumber == latest.Header.Epoch+1 && (latest.HasSlot() || latest.IsListed)
}

// MakeUpload returns the upload of key, signed for epochNumber of n.
func (k *Keyring) MakeUpload(
	n *membership.Neighborhood, epochNumber uint16, key *keys.Private,
) (*rostersync.Download, error) {
	var randomness keys.SignatureRandomness
	if _, err := io.ReadFull(k.Random, randomness[:]); err != nil {
		return nil, fmt.Errorf("read signature randomness: %w", err)
	}
	return rostersync.NewUpload(
		identity.SignEpochKey(k.Key, k.Deployment, n.Route.Neighborhood, epochNumber, key.Public(), randomness)), nil
}

// MakeExpiryRecord returns the uptime, in intervals, at which the meter would erase the longest epoch that can follow
// one that it erases now. The unused key expires then.
func (k *Keyring) MakeExpiryRecord() state.Entry {
	expiry := k.Uptime.CountIntervals() + int64(roster.MaxEpochLength/k.Deployment.Timing.Interval)
	return state.KindNextKeyExpiry.MakeIntegerRecord(0, uint32(expiry))
}

// EraseExpiredKeys erases obsolete upgrade keys, and replaces an unused key for which no roster has arrived. A roster
// that was withheld from this meter may make it a holder, so the pads of other meters can depend on that key.
func (k *Keyring) EraseExpiredKeys() (isUnusedKeyReplaced bool, _ error) {
	if err := k.eraseUpgradeKeys(false); err != nil || k.directory.CountEnrolledEpochs() > 0 {
		return false, err
	}
	expiry := uint32(math.MaxUint32) // The first key, which the enrollment record lists, has none.
	err := k.Store.LoadIntegers(state.KindNextKeyExpiry, 0, &expiry)
	if err != nil || k.Uptime.CountIntervals() < int64(expiry) {
		return false, err
	}
	nextKey := state.KindNextKey.MakePurge(0)
	if nextKey.Value, err = k.GenerateEpochKey(); err != nil {
		return false, err
	}
	if err := k.eraseUpgradeKeys(true); err != nil {
		return false, err
	}
	return true, k.Store.Commit(nextKey, k.MakeExpiryRecord())
}

// CheckInvariants checks that there is an unused key, and that no key in use has outlived its epoch.
func (k *Keyring) CheckInvariants() error {
	if size := len(k.Store.Get(state.KindNextKey, 0)); size != keys.Size {
		return fmt.Errorf("unused epoch key has %d bytes, expected %d", size, keys.Size)
	}
	for _, id := range k.Store.ListIDs(state.KindEpochKey) {
		if !k.directory.FindEpochByID(id).HasSlot() {
			return fmt.Errorf("epoch key %#x belongs to no epoch with a slot", id)
		}
	}
	return nil
}
