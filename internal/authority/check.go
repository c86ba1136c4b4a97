package authority

// The operator's planner runs the authority's own review, so that it learns of a refusal at once.

import (
	"errors"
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
	Now     time.Time
}

// ReviewProposal reviews proposal as the authority would. It returns a warning for each exception that proposal needs,
// and fails if none would help. Without the archive, it can judge only a proposal that supersedes nothing.
func (k Check) ReviewProposal(proposal *enrollmentpb.RosterProposal) (warnings []string, err error) {
	if k.ArchivePath == "" && proposal.Kind != enrollmentpb.RosterProposal_KIND_CHANGE {
		return nil, nil
	}
	scratch, err := k.loadArchive(proposal)
	if err != nil {
		return nil, err
	}
	r := &Review{authority: &Authority{now: k.Now, archive: scratch}, proposal: proto.CloneOf(proposal)}
	r.assignNumbers()
	if err := runSteps(r.checkDeployment, r.buildRosters); err != nil {
		return nil, err
	}
	_, violations := r.listViolations()
	unregistered := enrollmentpb.NeighborhoodErrors{}
	for _, violation := range violations {
		if violation.Rule == RuleRegistry {
			unregistered[violation.NeighborhoodID] = errors.New(violation.Detail)
		}
		warnings = append(warnings, "the authority signs this only with the exception "+violation.String())
	}
	if len(unregistered) > 0 {
		return nil, unregistered
	}
	return append(warnings, r.listLabelWarnings()...), nil
}

// loadArchive returns an archive that is in memory only.
func (k Check) loadArchive(proposal *enrollmentpb.RosterProposal) (*archive, error) {
	if k.ArchivePath != "" {
		return readArchive(k.ArchivePath)
	}
	derived, isProposed := newArchive(), map[string]bool{}
	for _, proposed := range proposal.Rosters {
		isProposed[proposed.NeighborhoodId] = true
		for _, meter := range proposed.Joining {
			derived.addIdentity(keys.Public(meter.Key)).FirstEpochKey = meter.Key // Any valid key will do.
		}
	}
	for _, r := range k.Rosters {
		if isProposed[r.NeighborhoodID] {
			derived.signed[r.Neighborhood] = append(derived.signed[r.Neighborhood], r)
		}
	}
	return derived, nil
}
