package authority

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

// batch is the review of some neighborhoods of a proposal, among them both sides of each of their moves.
type batch struct {
	*Review
	*view
	// isPreview means that it is the planner's, which signs nothing. It trusts the center's check of the uploaded keys.
	isPreview bool
	// changes omits those of changeByNumber that need no roster.
	changes        []*change
	changeByNumber map[uint32]*change
	// destinations has the neighborhood of each joining meter.
	destinations map[keys.Public]uint32
}

func (b *batch) checkCertificate() error {
	var lastExpiry uint32
	for _, c := range b.changes {
		for _, next := range c.rosters {
			lastExpiry = max(lastExpiry, next.ExpiryInterval)
		}
	}
	if err := b.certificate.Verify(b.authority.root, b.deployment.Timing.StartTime(lastExpiry)); err != nil {
		return fmt.Errorf("%w; %s", err, certificateRemedy)
	}
	return nil
}

// buildRosters runs each stage for every neighborhood before the next stage.
func (b *batch) buildRosters(proposed []*enrollmentpb.ProposedRoster) error {
	err := b.runStages(proposed)
	return cmp.Or(b.getError(), err)
}

func (b *batch) runStages(proposed []*enrollmentpb.ProposedRoster) error {
	b.pairRosters(proposed)
	if err := b.processChanges(func(c *change) error {
		return runSteps(c.compareBase, c.compareMembers, c.chooseStart)
	}); err != nil {
		return err
	}
	if err := cmp.Or(b.checkDestinations(), b.processLinkedChanges((*change).linkMoves)); err != nil {
		return err
	}
	b.alignMoves()
	b.changes = slices.DeleteFunc(b.changes, (*change).isRedundant)
	if err := b.processChanges(func(c *change) error {
		if c.checkRegistry(); len(c.violations) == 0 {
			c.chooseRosters()
			c.selectEpochKeys()
			c.checkRules()
			c.planBackfill()
		}
		return c.checkReopening()
	}); err != nil {
		return err
	}
	for _, c := range b.changes {
		c.finishBackfill()
	}
	return b.processChanges(func(c *change) error {
		if c.violatesRule(RuleRegistry) {
			return nil
		}
		c.extendRelistedCommittees()
		return runSteps(c.addPlaceholderKeys, c.buildRosters)
	})
}

// pairRosters pairs each proposed roster with the last signed one.
func (b *batch) pairRosters(rosters []*enrollmentpb.ProposedRoster) {
	b.changeByNumber = map[uint32]*change{}
	_ = runInParallel(rosters, func(proposed *enrollmentpb.ProposedRoster) error {
		b.getNeighborhood(proposed.Neighborhood)
		return nil
	})
	for _, proposed := range rosters {
		stored := b.getNeighborhood(proposed.Neighborhood)
		c := &change{
			review: b, proposed: proposed, stored: stored, schedule: stored.schedule,
			previous: stored.schedule.GetLatest(), history: b.advanceHistory(stored.history),
		}
		if !c.isImpossibleOmission() {
			rand.Read(c.seed[:]) // Not in a parallel stage, so that a seeded source repeats a run.
			b.changes, b.changeByNumber[proposed.Neighborhood] = append(b.changes, c), c
		}
	}
}

// isImpossibleOmission reports whether c is the renewal of an omitted neighborhood that would fail the whole proposal.
func (c *change) isImpossibleOmission() bool {
	return slices.Contains(c.review.decisions.OmittedIDs, c.proposed.NeighborhoodId) &&
		(c.previous == nil || !bytes.Equal(c.proposed.BaseDigest, c.previous.ComputeDigest()) ||
			len(c.proposed.UploadedKeys) < roster.CountRequiredKeys(len(c.previous.ListRemainingMembers())))
}

func (b *batch) checkDestinations() error {
	b.destinations = map[keys.Public]uint32{}
	for _, c := range b.changes {
		for _, member := range c.joining {
			other, isTaken := b.destinations[member.Key]
			if current := c.getIdentity(member).GetCurrent(); current != nil && current.UntilInterval == 0 {
				// An earlier batch may have enrolled it. An undone move keeps its earlier JoinVersion.
				signing := b.getNeighborhood(current.Neighborhood).history.GetLastSigning()
				if b.isResult(signing) &&
					(current.JoinVersion >= signing.FirstVersion || current.FromInterval >= signing.FirstInterval) {
					other, isTaken = current.Neighborhood, true
				}
			}
			if isTaken {
				index := slices.IndexFunc(b.entries, func(e *entry) bool { return e.Neighborhood == other })
				return fmt.Errorf("the key of meter %q would be in both neighborhood %q and %q",
					member.ID, b.entries[index].NeighborhoodId, c.proposed.NeighborhoodId)
			}
			b.destinations[member.Key] = c.proposed.Neighborhood
		}
	}
	return nil
}

// processChanges calls process for the changes in parallel. Its error is an enrollmentpb.NeighborhoodErrors.
func (b *batch) processChanges(process func(*change) error) error {
	var results sync.Map
	_ = runInParallel(b.changes, func(c *change) error {
		results.Store(c, process(c))
		return nil
	})
	return b.processLinkedChanges(func(c *change) error {
		result, _ := results.Load(c)
		err, _ := result.(error)
		return err
	})
}

// processLinkedChanges is processChanges in order, for a process that also changes the other sides of moves.
func (b *batch) processLinkedChanges(process func(*change) error) error {
	failures := enrollmentpb.NeighborhoodErrors{}
	for _, c := range b.changes {
		if err := process(c); err != nil {
			failures[c.proposed.NeighborhoodId] = err
		}
	}
	if len(failures) > 0 {
		return failures
	}
	return nil
}
