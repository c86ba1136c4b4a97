package authority

// The operator's planner runs the authority's own review, so that it learns of a refusal at once.

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/deploymentfile"
	"fogsum.example/fogsum/internal/protocol/recordfile"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

// Check is what the planner knows of the authority's state. It cannot see the certificate.
type Check struct {
	// ArchivePath names a copy of the authority's archive. If it is "", the archive is derived from the center's
	// rosters, and every meter counts as registered.
	ArchivePath string
	Now         time.Time

	openOnce sync.Once
	archive  *archive
	openErr  error
}

// Close releases the copy of the archive.
func (k *Check) Close() error {
	if k.archive == nil || k.archive.store == nil {
		return nil
	}
	return k.archive.store.Close()
}

// ReviewProposal reviews proposal, as one batch, as the authority would. rosters has the center's current and scheduled
// rosters of its neighborhoods, in ascending order. It returns a warning for each exception that proposal needs, and
// fails if none would help. Without the archive, it can judge only a proposal that supersedes nothing. It is safe for
// concurrent use.
func (k *Check) ReviewProposal(
	proposal *enrollmentpb.RosterProposal, rosters []*roster.Roster,
) (warnings []string, err error) {
	if k.ArchivePath == "" && proposal.Kind != enrollmentpb.RosterProposal_KIND_CHANGE {
		return nil, nil
	}
	r := &Review{authority: &Authority{now: k.Now}, proposal: proto.CloneOf(proposal)}
	if r.deployment, err = deploymentfile.Parse("the proposal's deployment", proposal.Deployment); err != nil {
		return nil, err
	}
	b := &batch{Review: r, isPreview: true}
	if b.view, err = k.loadView(proposal, rosters, r.deployment.Timing); err != nil {
		return nil, err
	}
	r.archive = b.source
	for _, proposed := range r.proposal.Rosters {
		r.entries = append(r.entries, &entry{ProposedRoster: proposed})
	}
	r.assignNumbers()
	if err := runSteps(r.checkDeployment, r.findStart); err != nil {
		return nil, err
	} else if err := b.buildRosters(r.proposal.Rosters); err != nil {
		return nil, err
	}
	failures := enrollmentpb.NeighborhoodErrors{}
	for _, c := range b.changeByNumber {
		if c.labelProblem != nil && c.findLastOpenRoster().LabelCount == 0 {
			failures[c.proposed.NeighborhoodId] = fmt.Errorf("%w: %w", enrollmentpb.ErrLabelsRefused, c.labelProblem)
		}
	}
	r.summary.addBatch(b)
	for _, violation := range r.summary.violations {
		if violation.Rule == RuleRegistry {
			failures[violation.NeighborhoodID] = errors.New(violation.Detail)
		}
		warnings = append(warnings, "the authority signs this only with the exception "+violation.String())
	}
	if len(failures) > 0 {
		return nil, failures
	}
	return append(warnings, r.summary.listWarnings()...), nil
}

// loadView changes no file.
func (k *Check) loadView(
	proposal *enrollmentpb.RosterProposal, rosters []*roster.Roster, timing deployment.Timing,
) (*view, error) {
	if k.ArchivePath != "" {
		k.openOnce.Do(func() {
			if k.archive, k.openErr = openArchive(k.ArchivePath, ""); k.openErr == nil {
				k.openErr = k.archive.migrate(timing)
			}
		})
		return newView(k.archive), k.openErr
	}
	head, isProposed := &enrollmentpb.AuthorityArchive{NumberById: map[string]uint32{}}, map[string]bool{}
	for _, proposed := range proposal.Rosters {
		isProposed[proposed.NeighborhoodId] = true
	}
	rosters = slices.DeleteFunc(slices.Clone(rosters), func(r *roster.Roster) bool {
		return !isProposed[r.NeighborhoodID]
	})
	for _, r := range rosters {
		head.NumberById[r.NeighborhoodID] = r.Neighborhood
	}
	derived, err := newFlatArchive(head, rosters)
	for _, proposed := range proposal.Rosters {
		for _, meter := range proposed.Joining {
			derived.addIdentity(keys.Public(meter.Key)).FirstEpochKey = meter.Key // Any valid key will do.
		}
	}
	v := derived.loadView(&archive{AuthorityArchive: head, store: recordfile.NewStore("")}, timing)
	for _, r := range rosters { // A change waits for a rotation too, although that changes no member.
		if !enrollmentpb.IsScheduled(r) {
			derived.Histories[r.Neighborhood].LastChangeInterval = r.FirstInterval
		}
	}
	for _, meter := range derived.Identities { // Only the archive has the keys of retired meters.
		if meter.Current.GetUntilInterval() != 0 {
			meter.Current.RetainedKey = &enrollmentpb.RetainedKey{Key: meter.Key, OriginInterval: unspent}
		}
	}
	return v, err
}
