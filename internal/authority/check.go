package authority

// The operator's planner runs the authority's own review, so that it learns of a refusal at once.

import (
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

// Check is what the planner knows of the authority's state. It cannot see the certificate.
type Check struct {
	// ArchivePath names a copy of the authority's archive. If it is "", the archive is derived
	// from Rosters, and every meter counts as registered.
	ArchivePath string
	// Rosters has the center's current and scheduled rosters, in ascending order.
	Rosters []*roster.Roster
	// Outstanding has the proposals that are not applied yet, oldest first. Any of them may be signed.
	Outstanding []*enrollmentpb.RosterProposal
	Now         time.Time
}

// ReviewProposal reviews proposal as the authority would, both before and after the outstanding
// proposals. It returns the violations that need an exception, and fails if none would help.
func (k Check) ReviewProposal(proposal *enrollmentpb.RosterProposal) ([]Violation, error) {
	related := selectRelated(k.Outstanding, proposal)
	scratch, err := k.loadArchive(proposal, related)
	if err != nil {
		return nil, err
	}
	r, err := scratch.reviewProposal(proposal, k.Now)
	if err != nil {
		return nil, err
	}
	_, violations := r.listViolations()
	if len(related) == 0 {
		return violations, nil
	}
	later, err := k.reviewWithQueue(r, proposal, related)
	for _, violation := range later {
		if !slices.ContainsFunc(violations, func(v Violation) bool { return v.Exception == violation.Exception }) {
			violations = append(violations, violation)
		}
	}
	return violations, err
}

// loadArchive returns an archive that is in memory only.
func (k Check) loadArchive(proposal *enrollmentpb.RosterProposal, related []queuedProposal) (*archive, error) {
	if k.ArchivePath != "" {
		return readArchive(k.ArchivePath)
	}
	derived, isProposed, proposedRosters := newArchive(), map[string]bool{}, slices.Clone(proposal.Rosters)
	for _, queued := range related {
		proposedRosters = append(proposedRosters, queued.Rosters...)
	}
	for _, proposed := range proposedRosters {
		isProposed[proposed.NeighborhoodId] = true
		for key := range slices.Chunk(proposed.MeterKeys, keys.Size) {
			derived.addIdentity(keys.Public(key)).FirstEpochKey = key // Any valid key will do.
		}
	}
	for _, r := range k.Rosters {
		if isProposed[r.NeighborhoodID] {
			derived.signed[r.Neighborhood] = append(derived.signed[r.Neighborhood], r)
		}
	}
	derived.deriveHistories()
	for number, history := range derived.Histories {
		history.CenterVersion = uint32(derived.signed[number].GetLatest().Version)
		history.CenterInterval = proposal.PlannedInterval
	}
	return derived, nil
}

// pairProposal is Authority.Review up to the rosters, without the root and the certificate.
func (a *archive) pairProposal(proposal *enrollmentpb.RosterProposal, now time.Time) (*Review, error) {
	r := &Review{authority: &Authority{now: now, archive: a}, proposal: proto.CloneOf(proposal)}
	r.assignNumbers()
	return r, runSteps(r.checkDeployment, r.pairRosters)
}

// reviewProposal fails unless the authority could sign proposal, with exceptions or without.
func (a *archive) reviewProposal(proposal *enrollmentpb.RosterProposal, now time.Time) (*Review, error) {
	r, err := a.pairProposal(proposal, now)
	if err == nil {
		err = r.buildRosters()
	}
	if err != nil {
		return nil, err
	}
	_, violations := r.listViolations()
	if index := slices.IndexFunc(violations, func(v Violation) bool { return v.Rule == RuleRegistry }); index >= 0 {
		return nil, errors.New(violations[index].String())
	}
	return r, nil
}
