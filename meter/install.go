package meter

// This file decides which rosters the meter accepts, and runs key setup.
//
// Invariants:
//   - An accepted roster is signed by the authority, is unexpired, and has a
//     higher version than every roster accepted before for its neighborhood.
//   - The committee, scheme and limits of an epoch never change, and its meter
//     secret and share offsets are derived once.
//   - A roster, its secrets and the new highest version are one commit.

import (
	"errors"
	"fmt"
	"slices"

	"fogsum.example/fogsum/internal/crypto/centerlink"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rostersync"
)

var errRosterExpired = errors.New("roster has expired")

// candidateRoster is a verified enrollment section that waits for its peers.
type candidateRoster struct {
	*rostersync.Enrollment
	header *verifiedHeader
}

// needsMembers reports whether the meter needs the whole member list: as a
// holder, or as the proof that it is not a member.
func (c *candidateRoster) needsMembers() bool { return c.IsHolder() || !c.IsMember() }

func (m *Meter) verifyEnrollment(now Time, n *neighborhood, section []byte) (*candidateRoster, error) {
	enrollment, err := rostersync.ParseEnrollment(section)
	if err != nil {
		return nil, err
	}
	header, err := m.verifyHeader(enrollment.Header)
	if err != nil {
		return nil, err
	}
	if header.Neighborhood != n.route.Neighborhood || header.Version <= n.rosterVersion {
		return nil, fmt.Errorf("roster has neighborhood %d and version %d, expected neighborhood %d and a "+
			"version above %d",
			header.Neighborhood, header.Version, n.route.Neighborhood, n.rosterVersion)
	}
	if latest := n.getLatestEpoch(); latest != nil {
		if err := roster.CheckHeaderSuccessor(&latest.header.Header, &header.Header); err != nil {
			return nil, err
		}
	}
	// The history bounds the time from below, even if the wall clock is set back.
	if current := max(m.deployment.Timing.IntervalAt(now.Wall),
		m.findLatestReading()); current >= header.ExpiryInterval {
		return nil, fmt.Errorf("%w: version %d is valid before interval %d, and the current interval is %d",
			errRosterExpired, header.Version, header.ExpiryInterval, current)
	}
	if enrollment.IsMember() {
		member := roster.Member{Key: m.publicKey, EpochKey: m.publicKey, From: enrollment.From, Until: enrollment.Until}
		err = header.VerifyMember(enrollment.Slot, member, enrollment.Proof)
	}
	return &candidateRoster{Enrollment: enrollment, header: header}, err
}

// installRoster completes candidate with its committee or members section.
func (m *Meter) installRoster(n *neighborhood, candidate *candidateRoster, section []byte) error {
	peers, err := m.verifyPeers(candidate.header, candidate.needsMembers(), section)
	if err != nil {
		return err
	}
	if candidate.IsHolder() != slices.Contains(peers.committee, m.publicKey) ||
		!candidate.IsMember() && slices.Contains(peers.members.Keys, m.publicKey) {
		return errors.New("enrollment section misstates the meter's role")
	}
	held := n.findEpochByNumber(candidate.header.Epoch)
	next := epoch{neighborhood: n, slot: noSlot}
	if held != nil {
		if held.slot != noSlot && (!candidate.IsMember() || candidate.Slot != held.slot) {
			return fmt.Errorf("amendment takes slot %d from the meter", held.slot)
		}
		next = *held
	}
	next.header, next.verifiedPeers = candidate.header, peers
	changes := append(next.makePublicRecords(),
		makeIntegerRecord(kindRosterVersion, n.getID(), uint32(next.header.Version)))
	if candidate.IsMember() {
		if changes, err = m.appendMemberRecords(changes, &next, candidate); err != nil {
			return err
		}
	}
	if err := m.commitChanges(changes...); err != nil {
		return err
	}
	if held == nil {
		held = &epoch{}
		n.epochs = append(n.epochs, held)
	}
	*held, n.rosterVersion = next, next.header.Version
	m.hasEmittedSetUp = false
	return nil
}

// appendMemberRecords updates e from candidate, runs the key agreements that the
// epoch still lacks, and appends the resulting records to changes.
func (m *Meter) appendMemberRecords(changes []Entry, e *epoch, candidate *candidateRoster) ([]Entry, error) {
	id, isNewMember := e.getID(), e.slot == noSlot
	e.slot, e.from, e.until = candidate.Slot, candidate.From, candidate.Until
	changes = append(changes, makeIntegerRecord(kindMembership, id, uint32(e.slot), e.from, e.until))
	if !isNewMember && !candidate.IsHolder() {
		return changes, nil
	}
	secrets, err := m.openSecrets(e, candidate.Grant)
	if err != nil {
		return nil, err
	}
	if isNewMember {
		state, offsets, err := e.scheme.SetUpMeter(secrets)
		if err != nil {
			return nil, err
		}
		e.scheme.PrepareEncryption()
		changes = append(changes, Entry{Key: kindMeterSecret.makeKey(id), Value: state})
		if e.offsetsUnsent = len(offsets) > 0; e.offsetsUnsent {
			changes = append(changes, Entry{Key: kindOffsets.makeKey(id), Value: offsets}, Entry{
				Key: kindOffsetsUnsent.makeKey(id), Value: []byte{1},
			})
		}
	}
	if candidate.IsHolder() {
		key := kindHolderSecret.makeKey(id)
		holder := slices.Index(e.committee, m.publicKey)
		state, err := e.scheme.SetUpHolder(secrets, holder, e.members.Keys, m.storage.Get(key))
		if err != nil {
			return nil, err
		}
		e.authorizationKey = new(centerlink.DeriveAuthorizationKey(secrets.Center, e.context))
		changes = append(changes, Entry{Key: key, Value: state})
	}
	return changes, nil
}

// openSecrets returns the meter's secret inputs for e. grant holds the scale seed.
func (m *Meter) openSecrets(e *epoch, grant []byte) (scheme.MeterSecrets, error) {
	centerSecret, err := m.key.Agree(e.header.GetCenterKeys(m.deployment).Agreement)
	if err != nil {
		return scheme.MeterSecrets{}, err
	}
	scale, err := centerlink.OpenGrant(centerSecret, e.context, e.slot, grant)
	return scheme.MeterSecrets{Slot: e.slot, Key: m.key, Center: centerSecret, Scale: scale}, err
}
