package meter

// This file decides which roster may follow those that the meter has accepted.
//
// Rosters are ordered by the rank of their certificate, and then by version within each
// epoch. Any replica can serve them in any order, and a stolen key can sign any epoch and
// version, so neither may keep the meter from the rosters that the center holds.

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rostersync"
)

// successorRootID is the ID of the kindRoot record that pins the root's successor.
const successorRootID = 1

// getCertificateRank returns the highest rank among the accepted rosters of n.
func (m *Meter) getCertificateRank(n *neighborhood) uint32 {
	rank := m.certificateSerial
	_ = loadIntegerRecord(m.storage, kindCertificateSerial, n.getID()+1, &rank) // loadEpochs has checked its size
	return rank
}

func (n *neighborhood) makeVersionRecords(certificateRank uint32) []Entry {
	return []Entry{
		makeIntegerRecord(kindRosterVersion, n.getID(), uint32(n.rosterVersion)),
		makeIntegerRecord(kindCertificateSerial, n.getID()+1, certificateRank),
	}
}

// makeTrustRecords returns the records by which header revokes earlier certificates in every neighborhood.
func (m *Meter) makeTrustRecords(header *verifiedHeader) []Entry {
	m.certificateSerial = header.certificateRank
	records := []Entry{makeIntegerRecord(kindCertificateSerial, 0, m.certificateSerial)}
	if header.successorID != (RootID{}) {
		records = append(records, Entry{Key: kindRoot.makeKey(successorRootID), Value: header.successorID[:]})
	}
	return records
}

// revokesEverywhere reports whether e, which is being installed, revokes earlier certificates in all neighborhoods.
// It does not while a forward route may lead to an older roster. Only the unsigned manifest shows
// that, so the claim holds only until the certificate's next rotation.
func (m *Meter) revokesEverywhere(e *epoch) bool {
	n := e.neighborhood
	isForwarded := n.sync.isLeaving || slices.ContainsFunc(m.neighborhoods, func(other *neighborhood) bool {
		return other != n && other.sync != nil && other.syncedThrough == 0
	})
	isNextRotation := !n.findEpochByNumber(e.header.Epoch).hasSlot() &&
		slices.ContainsFunc(n.epochs, func(earlier *epoch) bool {
			return earlier.header.certificateRank == e.header.certificateRank &&
				earlier.header.IssuedInterval+maxPacingIntervals < e.header.IssuedInterval
		})
	return e.until == 0 && (!isForwarded || isNextRotation)
}

// completeRevocation makes up for a revocation that revokesEverywhere has deferred, once the meter
// has followed its forward routes, and no longer needs a roster of a lower rank.
func (m *Meter) completeRevocation(now Time) error {
	var current *epoch
	for _, n := range m.neighborhoods {
		if n.sync != nil {
			return nil
		} else if n.syncedThrough > 0 && n.hasOpenEnrollment() {
			current = n.getLatestEpoch()
		}
	}
	if current == nil || current.header.certificateRank <= m.certificateSerial || m.hasUnencryptedReading() {
		return nil
	}
	for e := range m.iterateEpochs {
		if e.neighborhood != current.neighborhood && e.header.certificateRank < current.header.certificateRank &&
			e.getEnd() > m.getOpenInterval(now) {
			return nil
		}
	}
	return m.commitChanges(m.makeTrustRecords(current.header)...)
}

// getPinnedSuccessor returns the ID of the root that has replaced the deployment's, or nil.
func (m *Meter) getPinnedSuccessor() []byte {
	first := m.deployment.Root.ComputeID()
	if pinned := m.storage.Get(kindRoot.makeKey(0)); !bytes.Equal(pinned, first[:]) {
		return pinned
	}
	return m.storage.Get(kindRoot.makeKey(successorRootID))
}

// checkIssuer checks what does not depend on the epochs that n holds.
func (m *Meter) checkIssuer(n *neighborhood, header *verifiedHeader) error {
	successor, minRank := m.getPinnedSuccessor(), max(m.certificateSerial, m.getCertificateRank(n))
	switch {
	case header.Format == roster.LegacyFormat:
		return fmt.Errorf("roster has format %d, expected %d", header.Format, roster.CurrentFormat)
	case header.Neighborhood != n.route.Neighborhood:
		return fmt.Errorf("roster has neighborhood %d, expected %d", header.Neighborhood, n.route.Neighborhood)
	case successor != nil && !bytes.Equal(successor, header.successorID[:]):
		return fmt.Errorf("the authority's certificate was not issued by the successor root %x", successor)
	case header.certificateRank < minRank:
		return fmt.Errorf("the authority's certificate of rank %d was revoked by that of rank %d",
			header.certificateRank, minRank)
	}
	return nil
}

// isEarlierAmendment reports whether a roster can be an amendment of an epoch that precedes every later one
// that the meter holds. A reset with a lower epoch than a forged one has no higher version.
func (n *neighborhood) isEarlierAmendment(epochNumber, version uint16, firstInterval uint32) bool {
	later := n.findLaterEpoch(epochNumber)
	return later != nil && n.findEpochByNumber(epochNumber) == nil && version > n.getLatestEpoch().header.Version &&
		firstInterval < later.header.FirstInterval
}

// listContradictedEpochs returns the epochs under a revoked certificate that the authority
// cannot have signed before header.
func (n *neighborhood) listContradictedEpochs(header *verifiedHeader, isMember bool) (contradicted []*epoch) {
	held := n.findEpochByNumber(header.Epoch)
	isAmendment := held != nil && held.header.CommitteeHash == header.CommitteeHash ||
		!isMember && n.isEarlierAmendment(header.Epoch, header.Version, header.FirstInterval)
	for _, e := range n.epochs {
		if e.header.certificateRank >= header.certificateRank {
			continue
		}
		if !isAmendment && e.header.Epoch >= header.Epoch ||
			e == held && roster.CheckHeaderSuccessor(&e.header.Header, &header.Header) != nil {
			contradicted = append(contradicted, e)
		}
	}
	return contradicted
}

// revokeRosters forgets the version and the epochs by which a revoked key would block header. If
// the meter has spent the listed key on one of them, that key becomes the unused one again. The records
// of what the meter has reported and answered stay.
func (m *Meter) revokeRosters(
	n *neighborhood, header *verifiedHeader, enrollment *rostersync.Enrollment, out *Output,
) error {
	listedKey := enrollment.EpochKey
	contradicted := n.listContradictedEpochs(header, enrollment.IsMember())
	isNewCertificate := n.rosterVersion > 0 && header.certificateRank > m.getCertificateRank(n)
	if len(contradicted) == 0 && !isNewCertificate {
		return nil
	}
	if err := m.dropReports(func(report pendingReport) bool {
		return slices.Contains(contradicted, report.epoch)
	}, out); err != nil {
		return err
	}
	if isNewCertificate {
		n.rosterVersion = header.Version - 1
	}
	changes := n.makeVersionRecords(header.certificateRank)
	for _, e := range contradicted {
		spentKey := cmp.Or(m.findListedKey(kindEpochKey, e, listedKey), m.findListedKey(kindSpareKey, e, listedKey))
		if spentKey != nil {
			changes = append(changes, Entry{Key: kindNextKey.makeKey(0), Value: spentKey.Bytes()})
		}
		for _, kind := range epochKinds {
			changes = append(changes, Entry{Key: kind.makeKey(e.getID()), Purge: true})
		}
	}
	n.epochs = slices.DeleteFunc(n.epochs, func(e *epoch) bool { return slices.Contains(contradicted, e) })
	n.sync.announcedEpoch = nil
	m.discardCandidates(n)
	return m.commitChanges(changes...)
}

// getKnownVersion returns the version that a roster of epochNumber must exceed.
func (n *neighborhood) getKnownVersion(epochNumber uint16) uint16 {
	if held := n.findEpochByNumber(epochNumber); held != nil {
		return held.header.Version
	} else if n.findLaterEpoch(epochNumber) != nil {
		return 0
	}
	return n.rosterVersion
}

// lacksRoster reports whether a sync may bring the roster that request names.
func (n *neighborhood) lacksRoster(request *shareRequest) bool {
	return request.RosterVersion > n.getKnownVersion(request.epoch)
}

// findLaterEpoch returns the first epoch with a higher number, or nil.
func (n *neighborhood) findLaterEpoch(epochNumber uint16) *epoch {
	if index := slices.IndexFunc(n.epochs, func(e *epoch) bool { return e.header.Epoch > epochNumber }); index >= 0 {
		return n.epochs[index]
	}
	return nil
}

// isSuperseded reports whether an epoch that the meter does not hold can no longer be in force.
// That includes each epoch that it has erased.
func (m *Meter) isSuperseded(n *neighborhood, epochNumber uint16, firstInterval uint32) bool {
	later := n.findLaterEpoch(epochNumber)
	return later != nil && (later.header.FirstInterval <= firstInterval || m.hasPassed(later.header.FirstInterval))
}

// checkSuccession checks that header may follow those that the meter has accepted.
func (m *Meter) checkSuccession(n *neighborhood, header *verifiedHeader) error {
	held, keyOrigin := n.findEpochByNumber(header.Epoch), header.FirstInterval
	if held != nil {
		keyOrigin = held.getKeyOrigin()
	}
	switch {
	case outlastsKey(header, keyOrigin):
		return fmt.Errorf("epoch %d or its key lasts longer than %s", header.Epoch, roster.MaxEpochLength)
	case held != nil && !held.hasSlot() && bytes.Equal(held.header.encoded, header.encoded):
		return nil
	case header.Version <= n.getKnownVersion(header.Epoch):
		return fmt.Errorf("roster has version %d, expected a version above %d",
			header.Version, n.getKnownVersion(header.Epoch))
	case held != nil:
		return roster.CheckHeaderSuccessor(&held.header.Header, &header.Header)
	case m.isSuperseded(n, header.Epoch, header.FirstInterval):
		return fmt.Errorf("a later epoch has superseded epoch %d", header.Epoch)
	}
	return nil
}

// needsRoster reports whether entry enrolls the meter, ends its enrollment, revokes a certificate,
// or may name the signing key of a route.
func (m *Meter) needsRoster(n *neighborhood, entry rostersync.ManifestEntry) bool {
	held, latest, rank := n.findEpochByNumber(entry.Epoch), n.getLatestEpoch(), m.getCertificateRank(n)
	switch {
	case entry.CertificateRank < max(rank, m.certificateSerial) && (latest != nil || len(n.sync.manifest.Epochs) > 1),
		!entry.IsMember && n.isEarlierAmendment(entry.Epoch, entry.Version, entry.FirstInterval):
		return false
	case entry.CertificateRank > rank || held != nil && entry.CertificateRank > held.header.certificateRank:
		return entry.IsMember || latest != nil
	case held.hasSlot():
		return entry.Version > held.header.Version
	case held != nil:
		return entry.IsMember && entry.Version >= held.header.Version
	case entry.Version > n.rosterVersion && latest != nil && latest.header.certificateRank < rank:
		return true
	case entry.Version <= n.getKnownVersion(entry.Epoch) || m.isSuperseded(n, entry.Epoch, entry.FirstInterval):
		return false
	}
	return entry.IsMember || latest != nil && entry.Epoch > latest.header.Epoch &&
		(latest.getEnd() > entry.FirstInterval || n.sync.lacksRouteKey) ||
		latest == nil && n.sync.lacksRouteKey && len(n.sync.manifest.Epochs) == 1
}
