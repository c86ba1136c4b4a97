package install

// This file decides which roster may follow those that the meter has accepted.
//
// Rosters are ordered by the rank of their certificate, and then by version within each
// epoch. Any replica can serve them in any order, and a stolen key can sign any epoch and
// version, so neither may keep the meter from the rosters that the center holds.

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/meter/internal/keyring"
	"fogsum.example/fogsum/meter/internal/membership"
	"fogsum.example/fogsum/meter/internal/state"
	"fogsum.example/fogsum/meter/internal/step"
	"fogsum.example/fogsum/meter/internal/verifier"
)

// MaxPacingTime bounds the period over which a neighborhood spreads the key setup of a future epoch.
const MaxPacingTime = 24 * time.Hour

// revokesEverywhere reports whether e, which is being installed, revokes earlier certificates in all neighborhoods.
// It does not if isForwarded, because a forward route may lead to a roster under an earlier certificate. Only the
// unsigned manifest shows that, so the claim holds only until the next rotation under the certificate of e.
func (i *Installer) revokesEverywhere(e *membership.Epoch, isForwarded bool) bool {
	n, pacingCount := e.Neighborhood, i.Deployment.Timing.CountIntervals(MaxPacingTime)
	isNextRotation := !n.FindEpochByNumber(e.Header.Epoch).HasSlot() &&
		slices.ContainsFunc(n.Epochs, func(earlier *membership.Epoch) bool {
			return earlier.Header.CertificateRank == e.Header.CertificateRank &&
				earlier.Header.IssuedInterval+pacingCount < e.Header.IssuedInterval
		})
	return e.Until == 0 && (!isForwarded || isNextRotation)
}

// CompleteRevocation revokes the certificates before that of current, which revokesEverywhere has spared, once the
// meter needs no roster of a lower rank.
func (i *Installer) CompleteRevocation(now step.Time, current *membership.Epoch) error {
	if current.Header.CertificateRank <= i.directory.GetMinCertificateRank() || i.outbox.HasUnencryptedReading() {
		return nil
	}
	for e := range i.directory.IterateEpochs {
		if e.Neighborhood != current.Neighborhood && e.Header.CertificateRank < current.Header.CertificateRank &&
			e.GetEnd() > i.GetOpenInterval(now) {
			return nil
		}
	}
	return i.Store.Commit(i.directory.RevokeEarlierCertificates(current.Header)...)
}

// checkIssuer checks what does not depend on the epochs that n holds.
func (i *Installer) checkIssuer(n *membership.Neighborhood, header *verifier.Header) error {
	successor := i.directory.GetPinnedSuccessor()
	minRank := max(i.directory.GetMinCertificateRank(), i.directory.GetCertificateRank(n))
	switch {
	case header.Format == roster.LegacyFormat:
		return fmt.Errorf("roster has format %d, expected %d", header.Format, roster.CurrentFormat)
	case header.Neighborhood != n.Route.Neighborhood:
		return fmt.Errorf("roster has neighborhood %d, expected %d", header.Neighborhood, n.Route.Neighborhood)
	case successor != nil && !bytes.Equal(successor, header.SuccessorID[:]):
		return fmt.Errorf("the authority's certificate was not issued by the successor root %x", successor)
	case header.CertificateRank < minRank:
		return fmt.Errorf("the authority's certificate of rank %d was revoked by that of rank %d",
			header.CertificateRank, minRank)
	}
	return nil
}

// isEarlierAmendment reports whether a roster can be an amendment of an epoch that precedes every later one
// that the meter holds. A reset with a lower epoch than a forged one has no higher version.
func isEarlierAmendment(n *membership.Neighborhood, epochNumber, version uint16, firstInterval uint32) bool {
	later := n.FindLaterEpoch(epochNumber)
	return later != nil && n.FindEpochByNumber(epochNumber) == nil && version > n.GetLatestEpoch().Header.Version &&
		firstInterval < later.Header.FirstInterval
}

// listContradictedEpochs returns the epochs under a revoked certificate that the authority
// cannot have signed before header.
func listContradictedEpochs(
	n *membership.Neighborhood, header *verifier.Header, isMember bool,
) (contradicted []*membership.Epoch) {
	held := n.FindEpochByNumber(header.Epoch)
	isAmendment := held != nil && held.Header.CommitteeHash == header.CommitteeHash ||
		!isMember && isEarlierAmendment(n, header.Epoch, header.Version, header.FirstInterval)
	for _, e := range n.Epochs {
		if e.Header.CertificateRank >= header.CertificateRank {
			continue
		}
		if !isAmendment && e.Header.Epoch >= header.Epoch ||
			e == held && roster.CheckHeaderSuccessor(&e.Header.Header, &header.Header) != nil {
			contradicted = append(contradicted, e)
		}
	}
	return contradicted
}

// RevokeContradicted forgets the version and the epochs of n by which a revoked key would block c. If the meter has
// spent the key that c lists on one of them, that key becomes the unused one again. The records of what the meter has
// reported and answered stay, so that it cannot do either twice.
func (i *Installer) RevokeContradicted(
	n *membership.Neighborhood, c *keyring.Candidate, out *step.Output,
) (hasRevoked bool, _ error) {
	contradicted := listContradictedEpochs(n, c.Header, c.IsMember())
	isNewCertificate := n.RosterVersion > 0 && c.Header.CertificateRank > i.directory.GetCertificateRank(n)
	if len(contradicted) == 0 && !isNewCertificate {
		return false, nil
	}
	isContradicted := func(_ uint32, e *membership.Epoch) bool { return slices.Contains(contradicted, e) }
	if err := i.outbox.DropReports(isContradicted, out); err != nil {
		return false, err
	}
	if isNewCertificate {
		n.RosterVersion = c.Header.Version - 1
	}
	changes := n.MakeVersionRecords(c.Header.CertificateRank)
	for _, e := range contradicted {
		changes = append(changes, i.keyring.MakeRecoveryRecords(e, c.EpochKey)...)
		for _, kind := range state.EpochKinds {
			changes = append(changes, kind.MakePurge(e.GetID()))
		}
	}
	n.RemoveEpochs(contradicted...)
	return true, i.Store.Commit(changes...)
}

// isSuperseded reports whether an epoch that the meter does not hold can no longer be in force.
// That includes each epoch that it has erased.
func (i *Installer) isSuperseded(n *membership.Neighborhood, epochNumber uint16, firstInterval uint32) bool {
	later := n.FindLaterEpoch(epochNumber)
	return later != nil &&
		(later.Header.FirstInterval <= firstInterval || i.directory.HasPassed(later.Header.FirstInterval))
}

// checkSuccession checks that header may follow those that the meter has accepted.
func (i *Installer) checkSuccession(n *membership.Neighborhood, header *verifier.Header) error {
	held, keyOrigin := n.FindEpochByNumber(header.Epoch), header.FirstInterval
	if held != nil {
		keyOrigin = held.GetKeyOrigin()
	}
	switch {
	case keyring.OutlastsKey(header, keyOrigin):
		return fmt.Errorf("epoch %d or its key lasts longer than %s", header.Epoch, roster.MaxEpochLength)
	case held != nil && !held.HasSlot() && bytes.Equal(held.Header.Encoded, header.Encoded):
		return nil
	case header.Version <= n.GetKnownVersion(header.Epoch):
		return fmt.Errorf("roster has version %d, expected a version above %d",
			header.Version, n.GetKnownVersion(header.Epoch))
	case held != nil:
		return roster.CheckHeaderSuccessor(&held.Header.Header, &header.Header)
	case i.isSuperseded(n, header.Epoch, header.FirstInterval):
		return fmt.Errorf("a later epoch has superseded epoch %d", header.Epoch)
	}
	return nil
}

// NeedsRoster reports whether the first of the remaining entries of a manifest enrolls the meter, ends its enrollment
// in n, or revokes a certificate. With lacksRouteKey, a roster that may name the signing key of a route counts too.
func (i *Installer) NeedsRoster(
	n *membership.Neighborhood, remaining []rostersync.ManifestEntry, lacksRouteKey bool,
) bool {
	entry, isLast := remaining[0], len(remaining) == 1
	held, latest, rank := n.FindEpochByNumber(entry.Epoch), n.GetLatestEpoch(), i.directory.GetCertificateRank(n)
	isRevoked := entry.CertificateRank < max(rank, i.directory.GetMinCertificateRank())
	switch {
	case isRevoked && (latest != nil || !isLast),
		!entry.IsMember && isEarlierAmendment(n, entry.Epoch, entry.Version, entry.FirstInterval):
		return false
	case entry.CertificateRank > rank || held != nil && entry.CertificateRank > held.Header.CertificateRank:
		return entry.IsMember || latest != nil
	case held.HasSlot():
		return entry.Version > held.Header.Version
	case held != nil:
		return entry.IsMember && entry.Version >= held.Header.Version
	case entry.Version > n.RosterVersion && latest != nil && latest.Header.CertificateRank < rank:
		return true
	case entry.Version <= n.GetKnownVersion(entry.Epoch) || i.isSuperseded(n, entry.Epoch, entry.FirstInterval):
		return false
	case entry.IsMember:
		return true
	case latest == nil:
		return lacksRouteKey && isLast
	}
	return entry.Epoch > latest.Header.Epoch && (latest.GetEnd() > entry.FirstInterval || lacksRouteKey)
}
