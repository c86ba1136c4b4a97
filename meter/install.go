package meter

// This file verifies and installs a roster, and runs key setup.
//
// Invariants:
//   - An accepted roster is signed under the pinned root by a key that is not revoked, and
//     is not older than one accepted before: see succession.go.
//   - The committee, scheme and limits of an epoch never change, and its meter
//     secret and share offsets are derived once.
//   - A roster, its secrets and the new highest version are one commit.
//   - A fog node's claim that a roster omits the meter is believed, but erases nothing:
//     the meter can still take its slot in that version.

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"fogsum.example/fogsum/internal/crypto/centerlink"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rostersync"
)

// candidateRoster is a verified enrollment section that waits for its peers.
type candidateRoster struct {
	*rostersync.Enrollment
	header *verifiedHeader
	// key is the meter's epoch key. It is nil if the meter takes no slot.
	key *keys.Private
	// sharedKeyOrigin is 0 unless another epoch has key: see epoch.sharedKeyOrigin.
	sharedKeyOrigin uint32
	// spareKeyID is the ID of the kindSpareKey record that holds key, or 0.
	spareKeyID uint64
}

func (m *Meter) verifyEnrollment(n *neighborhood, section []byte, out *Output) (*candidateRoster, error) {
	enrollment, err := rostersync.ParseEnrollment(section)
	if err != nil {
		return nil, err
	}
	header, err := m.verifyHeader(enrollment.Header)
	if err != nil {
		return nil, err
	}
	if err := m.checkIssuer(n, header); err != nil {
		return nil, err
	}
	if enrollment.IsMember() {
		member := roster.Member{
			Key: m.publicKey, EpochKey: enrollment.EpochKey, From: enrollment.From, Until: enrollment.Until,
		}
		if err := header.VerifyMember(enrollment.Slot, member, enrollment.Proof); err != nil {
			return nil, err
		}
	}
	if err := m.revokeRosters(n, header, enrollment, out); err != nil {
		return nil, err
	}
	if err := m.checkSuccession(n, header); err != nil {
		return nil, err
	}
	candidate, held := &candidateRoster{Enrollment: enrollment, header: header}, n.findEpochByNumber(header.Epoch)
	if held.hasSlot() && (!enrollment.IsMember() || enrollment.Slot != held.slot) {
		return nil, fmt.Errorf("amendment takes slot %d from the meter", held.slot)
	}
	// An epoch that was scheduled before the meter's removal lists it for no interval, and must not take its key.
	if isEmpty := enrollment.Until != 0 && enrollment.Until <= enrollment.From; !enrollment.IsMember() ||
		isEmpty && !held.hasSlot() {
		return candidate, nil
	}
	if candidate.key, err = m.selectEpochKey(held); err != nil || held.hasSlot() {
		return candidate, err
	}
	isLate := enrollment.EpochKey == keys.Public{}
	err = cmp.Or(m.checkNotExpired(candidate), m.assignEpochKey(n, candidate))
	if err == nil && isLate && !enrollment.HasGrant() {
		return candidate, m.reserveLateKey(n, candidate)
	} else if err == nil && isLate {
		err = m.assignGrantedKey(n, candidate)
	}
	if err != nil {
		// The header is installed all the same, so that later epochs can follow it.
		out.addEvent(EventRefused, 0, fmt.Errorf("roster version %d: %w", header.Version, err))
		candidate.key = nil
	}
	return candidate, nil
}

func (m *Meter) checkNotExpired(candidate *candidateRoster) error {
	if m.hasPassed(candidate.header.ExpiryInterval) ||
		candidate.Until != 0 && m.hasPassed(candidate.Until+uint32(m.getRetention())) {
		return errors.New("the enrollment has expired")
	}
	return nil
}

// installRoster completes candidate with its committee or members section, if it has a key.
func (m *Meter) installRoster(now Time, n *neighborhood, candidate *candidateRoster, section []byte) (err error) {
	held := n.findEpochByNumber(candidate.header.Epoch)
	next := epoch{neighborhood: n, slot: noSlot}
	if held != nil {
		next = *held
	}
	next.header, next.isListed = candidate.header, candidate.IsMember()
	var changes []Entry
	if candidate.key != nil {
		if next.verifiedPeers, err = m.verifyPeers(candidate.header, candidate.IsHolder, section); err != nil {
			return err
		}
		if candidate.IsHolder != slices.Contains(next.committee, candidate.key.Public()) {
			return errors.New("enrollment section misstates the meter's role")
		}
		if held != nil && held.isHolder() && next.isHolder() {
			if err := held.members.CheckSuccessor(next.members); err != nil {
				return err
			}
		}
		if changes, err = m.appendMemberRecords(changes, &next, candidate); err != nil {
			return err
		}
		if m.revokesEverywhere(&next) {
			changes = append(changes, m.makeTrustRecords(next.header)...)
		}
		// The roster may cancel a move, which only the other neighborhood can confirm.
		for _, other := range m.neighborhoods {
			if other != n && next.until == 0 && other.hasOpenEnrollment() {
				m.ensureSync(other)
			}
		}
		// Other candidates were checked against the previous unused key and certificate serial.
		m.discardCandidates(n)
		m.hasEmittedSetUp = false
	}
	if held == nil {
		held = &epoch{}
		n.epochs = append(n.epochs, held)
	}
	*held, n.rosterVersion = next, max(n.rosterVersion, next.header.Version)
	slices.SortFunc(n.epochs, func(a, b *epoch) int { return cmp.Compare(a.header.Epoch, b.header.Epoch) })
	return m.commitChanges(slices.Concat(changes, n.makeVersionRecords(next.header.certificateRank),
		next.makePublicRecords(), m.advanceEpochTimers(now, next.header))...)
}

// appendMemberRecords updates e from candidate, runs the key agreements that the
// epoch still lacks, and appends the resulting records to changes.
func (m *Meter) appendMemberRecords(changes []Entry, e *epoch, candidate *candidateRoster) ([]Entry, error) {
	id, isNewMember := e.getID(), e.slot == noSlot
	e.slot, e.from, e.until = candidate.Slot, candidate.From, candidate.Until
	changes = append(changes, makeIntegerRecord(kindMembership, id, uint32(e.slot), e.from, e.until))
	if !isNewMember && !candidate.IsHolder {
		return changes, nil
	}
	secrets, err := m.openSecretsWithKey(e, candidate.key, candidate.Grant)
	if err != nil {
		return nil, err
	}
	if isNewMember {
		state, offsets, err := e.scheme.SetUpMeter(secrets)
		if err != nil {
			return nil, err
		}
		keyRecords := []Entry{makeIntegerRecord(kindKeyOrigin, id, candidate.sharedKeyOrigin)}
		if e.sharedKeyOrigin = candidate.sharedKeyOrigin; e.sharedKeyOrigin == 0 {
			if keyRecords, err = m.makeSpentKeyRecords(e, candidate); err != nil {
				return nil, err
			}
		}
		changes = append(append(changes, keyRecords...),
			Entry{Key: kindEpochKey.makeKey(id), Value: candidate.key.Bytes()},
			Entry{Key: kindMeterSecret.makeKey(id), Value: state})
		if e.offsetsUnsent = len(offsets) > 0; e.offsetsUnsent {
			changes = append(changes, Entry{Key: kindOffsets.makeKey(id), Value: offsets},
				Entry{Key: kindOffsetsUnsent.makeKey(id), Value: []byte{1}})
		}
	}
	if candidate.IsHolder {
		pads, err := m.makeHolderRecord(e, secrets)
		if err != nil {
			return nil, err
		}
		e.authorizationKey = new(centerlink.DeriveAuthorizationKey(secrets.Center, e.context))
		changes = append(changes, pads, Entry{Key: kindGrant.makeKey(id), Value: bytes.Clone(candidate.Grant)})
	}
	return changes, nil
}

// makeHolderRecord extends the holder's pads to every slot of e that has a key.
func (m *Meter) makeHolderRecord(e *epoch, secrets scheme.MeterSecrets) (Entry, error) {
	key, holder := kindHolderSecret.makeKey(e.getID()), slices.Index(e.committee, secrets.Key.Public())
	state, err := e.scheme.SetUpHolder(secrets, holder, e.listEpochKeys(), m.storage.Get(key))
	return Entry{Key: key, Value: state}, err
}
