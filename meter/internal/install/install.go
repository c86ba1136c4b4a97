// Package install verifies a roster, decides whether it may follow those that the meter has accepted, and runs its
// key setup. It has no state of its own.
//
// Invariants:
//   - An accepted roster is signed under the pinned root by a key that is not revoked, and is not older than one
//     accepted before: see succession.go.
//   - The committee, scheme and limits of an epoch never change, and its meter secret and share offsets are derived
//     once.
//   - A roster, its secrets and the new highest version are one commit.
//   - A fog node's claim that a roster omits the meter is believed, but erases nothing: the meter can still take its
//     slot in that version.
package install

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"fogsum.example/fogsum/internal/crypto/centerlink"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/meter/internal/device"
	"fogsum.example/fogsum/meter/internal/holder"
	"fogsum.example/fogsum/meter/internal/keyring"
	"fogsum.example/fogsum/meter/internal/membership"
	"fogsum.example/fogsum/meter/internal/outbox"
	"fogsum.example/fogsum/meter/internal/state"
	"fogsum.example/fogsum/meter/internal/step"
)

// Installer adds rosters to a directory. A roster passes VerifyEnrollment, RevokeContradicted, Accept and Install.
type Installer struct {
	*device.Device
	directory *membership.Directory
	keyring   *keyring.Keyring
	outbox    *outbox.Outbox
	holder    *holder.Holder
}

// New returns the installer of directory.
func New(
	directory *membership.Directory, epochKeys *keyring.Keyring, reports *outbox.Outbox, shareHolder *holder.Holder,
) *Installer {
	return &Installer{
		Device: directory.Device, directory: directory, keyring: epochKeys, outbox: reports, holder: shareHolder,
	}
}

// VerifyEnrollment checks the signatures and the issuer of an enrollment section of n. It changes nothing.
func (i *Installer) VerifyEnrollment(n *membership.Neighborhood, section []byte) (*keyring.Candidate, error) {
	enrollment, err := rostersync.ParseEnrollment(section)
	if err != nil {
		return nil, err
	}
	header, err := i.directory.Verifier.VerifyHeader(enrollment.Header)
	if err != nil {
		return nil, err
	}
	if err := i.checkIssuer(n, header); err != nil {
		return nil, err
	}
	if enrollment.IsMember() {
		member := roster.Member{
			Key: i.PublicKey, EpochKey: enrollment.EpochKey, From: enrollment.From, Until: enrollment.Until,
		}
		if err := header.VerifyMember(enrollment.Slot, member, enrollment.Proof); err != nil {
			return nil, err
		}
	}
	return &keyring.Candidate{Enrollment: enrollment, Header: header}, nil
}

// Accept checks that c may follow the rosters of n, and gives it a key if the meter can take its slot.
func (i *Installer) Accept(n *membership.Neighborhood, c *keyring.Candidate, out *step.Output) error {
	if err := i.checkSuccession(n, c.Header); err != nil {
		return err
	}
	held := n.FindEpochByNumber(c.Header.Epoch)
	if held.HasSlot() && (!c.IsMember() || c.Slot != held.Slot) {
		return fmt.Errorf("amendment takes slot %d from the meter", held.Slot)
	}
	// An epoch that was scheduled before the meter's removal lists it for no interval, and must not take its key.
	if isEmpty := c.Until != 0 && c.Until <= c.From; !c.IsMember() || isEmpty && !held.HasSlot() {
		return nil
	}
	if err := i.keyring.ProposeKey(c, held); err != nil || held.HasSlot() {
		return err
	}
	isLate := c.EpochKey == keys.Public{}
	err := cmp.Or(i.checkNotExpired(c), i.keyring.AssignListedKey(n, c))
	if err == nil && isLate && !c.HasGrant() {
		return i.keyring.ReserveLateKey(n, c)
	} else if err == nil && isLate {
		err = i.keyring.AssignGrantedKey(n, c)
	}
	if err != nil {
		// The header is installed all the same, so that later epochs can follow it.
		out.AddEvent(step.EventRefused, 0, fmt.Errorf("roster version %d: %w", c.Header.Version, err))
		c.DropKey()
	}
	return nil
}

func (i *Installer) checkNotExpired(c *keyring.Candidate) error {
	if i.directory.HasPassed(c.Header.ExpiryInterval) ||
		c.Until != 0 && i.directory.HasPassed(c.Until+uint32(i.GetRetention())) {
		return errors.New("the enrollment has expired")
	}
	return nil
}

// Install commits c. If c has a key, peers is its committee or members section. isForwarded means that a forward
// route may still lead the meter to another neighborhood.
func (i *Installer) Install(
	now step.Time, n *membership.Neighborhood, c *keyring.Candidate, peers []byte, isForwarded bool,
) (err error) {
	next := membership.Epoch{Neighborhood: n, Slot: membership.NoSlot}
	held := n.FindEpochByNumber(c.Header.Epoch)
	if held != nil {
		next = *held
	}
	next.Header, next.IsListed = c.Header, c.IsMember()
	var changes []state.Entry
	if c.Key != nil {
		if next.Peers, err = i.directory.Verifier.VerifyPeers(c.Header, c.IsHolder, peers); err != nil {
			return err
		}
		if c.IsHolder != slices.Contains(next.Committee, c.Key.Public()) {
			return errors.New("enrollment section misstates the meter's role")
		}
		if held.IsHolder() {
			if err := held.Members.CheckSuccessor(next.Members); err != nil {
				return err
			}
		}
		if changes, err = i.makeMemberRecords(&next, c); err != nil {
			return err
		}
		if i.revokesEverywhere(&next, isForwarded) {
			changes = append(changes, i.directory.RevokeEarlierCertificates(next.Header)...)
		}
	}
	n.SetEpoch(&next)
	return i.Store.Commit(slices.Concat(changes, n.MakeVersionRecords(next.Header.CertificateRank),
		next.MakePublicRecords(), i.directory.AdvanceEpochTimers(now, next.Header))...)
}

// makeMemberRecords updates e from c, runs the key agreements that the epoch still lacks, and returns the records.
func (i *Installer) makeMemberRecords(e *membership.Epoch, c *keyring.Candidate) ([]state.Entry, error) {
	id, isNewMember := e.GetID(), !e.HasSlot()
	e.Slot, e.From, e.Until = c.Slot, c.From, c.Until
	changes := []state.Entry{state.KindMembership.MakeIntegerRecord(id, uint32(e.Slot), e.From, e.Until)}
	if !isNewMember && !c.IsHolder {
		return changes, nil
	}
	secrets, err := i.directory.OpenSecretsWithKey(e, c.Key, c.Grant)
	if err != nil {
		return nil, err
	}
	if isNewMember {
		meterSecret, offsets, err := e.Scheme.SetUpMeter(secrets)
		if err != nil {
			return nil, err
		}
		keyRecords, err := i.keyring.MakeKeyRecords(e, c)
		if err != nil {
			return nil, err
		}
		changes = append(append(changes, keyRecords...), state.KindMeterSecret.MakeRecord(id, meterSecret))
		if e.HasUnsentOffsets = len(offsets) > 0; e.HasUnsentOffsets {
			changes = append(changes, state.KindOffsets.MakeRecord(id, offsets),
				state.KindOffsetsUnsent.MakeRecord(id, []byte{1}))
		}
	}
	if c.IsHolder {
		pads, err := i.holder.MakePadsRecord(e, secrets)
		if err != nil {
			return nil, err
		}
		e.AuthorizationKey = new(centerlink.DeriveAuthorizationKey(secrets.Center, e.Context))
		changes = append(changes, pads, state.KindGrant.MakeRecord(id, bytes.Clone(c.Grant)))
	}
	return changes, nil
}
