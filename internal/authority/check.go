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

// CheckAgainstArchive reviews proposal as the authority would at the time now, with a copy of its
// archive. It returns the violations that need an exception, and fails if none would help. It
// cannot see the authority's certificate.
func CheckAgainstArchive(proposal *enrollmentpb.RosterProposal, path string, now time.Time) ([]Violation, error) {
	copied, err := readArchive(path)
	if err != nil {
		return nil, err
	}
	return copied.checkProposal(proposal, now)
}

// CheckAgainstRosters is CheckAgainstArchive for an archive that has only the center's current and
// scheduled rosters, in ascending order, and in which every meter is registered.
func CheckAgainstRosters(
	proposal *enrollmentpb.RosterProposal, rosters []*roster.Roster, now time.Time,
) ([]Violation, error) {
	derived, isProposed := newArchive(), map[uint32]bool{}
	for _, proposed := range proposal.Rosters {
		isProposed[proposed.Neighborhood] = true
		for key := range slices.Chunk(proposed.MeterKeys, keys.Size) {
			derived.addIdentity(keys.Public(key)).FirstEpochKey = key // Any valid key will do.
		}
	}
	for _, r := range rosters {
		if isProposed[r.Neighborhood] {
			derived.signed[r.Neighborhood] = append(derived.signed[r.Neighborhood], r)
		}
	}
	derived.deriveHistories()
	return derived.checkProposal(proposal, now)
}

func (a *archive) checkProposal(proposal *enrollmentpb.RosterProposal, now time.Time) ([]Violation, error) {
	r := &Review{authority: &Authority{now: now, archive: a}, proposal: proto.CloneOf(proposal)}
	r.assignNumbers()
	if err := runSteps(r.checkDeployment, r.pairRosters, r.buildRosters); err != nil {
		return nil, err
	}
	_, violations := r.listViolations()
	if index := slices.IndexFunc(violations, func(v Violation) bool { return v.Rule == RuleRegistry }); index >= 0 {
		return nil, errors.New(violations[index].String())
	}
	return violations, nil
}
