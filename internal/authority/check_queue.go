package authority

// Outstanding proposals are signed in any order, so a new one must neither be refused after them
// nor make the authority refuse them. Two things depend on the order:
//
//   - A contradiction between two proposals. Signing the new one first, and last, covers both orders of each pair.
//   - Which proposal starts the epoch that their changes need together. It may be any of them,
//     so each must then have the epoch keys.

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

// QueueConflict is the error for a proposal that the authority would sign if no other were outstanding.
type QueueConflict struct {
	// Indexes locates in Check.Outstanding the proposals that may cause it.
	Indexes []int
	Cause   error
}

func (c *QueueConflict) Error() string { return c.Cause.Error() }
func (c *QueueConflict) Unwrap() error { return c.Cause }

// queuedProposal is the part of an outstanding proposal that concerns the new one.
type queuedProposal struct {
	*enrollmentpb.RosterProposal
	index int
}

// selectRelated keeps the rosters that share a neighborhood or a changed meter with proposal,
// and those that create a neighborhood with one of its meters.
func selectRelated(
	outstanding []*enrollmentpb.RosterProposal, proposal *enrollmentpb.RosterProposal,
) (related []queuedProposal) {
	isProposed, isChanged, newIDByMeter := map[string]bool{}, map[string]bool{}, indexNewNeighborhoods(outstanding)
	for _, proposed := range proposal.Rosters {
		isProposed[proposed.NeighborhoodId] = true
		for _, meterID := range proposed.MeterIds {
			if id, isMoving := newIDByMeter[meterID]; isMoving {
				isProposed[id] = true
			}
		}
		for _, step := range proposed.ListChanges() {
			isChanged[step.JoiningId], isChanged[step.LeavingId] = true, true
		}
	}
	delete(isChanged, "")
	for index, queued := range outstanding {
		part := proto.CloneOf(queued)
		part.Rosters = slices.DeleteFunc(part.Rosters, func(proposed *enrollmentpb.ProposedRoster) bool {
			return !isProposed[proposed.NeighborhoodId] &&
				!slices.ContainsFunc(proposed.ListChanges(), func(step *enrollmentpb.MeterChange) bool {
					return isChanged[step.JoiningId] || isChanged[step.LeavingId]
				})
		})
		if len(part.Rosters) > 0 {
			related = append(related, queuedProposal{part, index})
		}
	}
	return related
}

// indexNewNeighborhoods maps each meter ID of the neighborhoods that proposals create to its neighborhood ID.
func indexNewNeighborhoods(proposals []*enrollmentpb.RosterProposal) map[string]string {
	idByMeter := map[string]string{}
	for _, proposal := range proposals {
		for _, proposed := range proposal.Rosters {
			if proposed.BaseVersion == 0 {
				for _, meterID := range proposed.MeterIds {
					idByMeter[meterID] = proposed.NeighborhoodId
				}
			}
		}
	}
	return idByMeter
}

// findOverdue returns the IDs of the neighborhoods with a roster that the center no longer accepts. If
// that was signed in time, it is abandoned, and the next proposal replaces it by a new epoch.
func findOverdue(related []queuedProposal, plannedInterval uint32) map[string]bool {
	isOverdue := map[string]bool{}
	for _, queued := range related {
		for _, proposed := range queued.Rosters {
			if first, _ := queued.GetPeriod(proposed); first < plannedInterval+getLead(proposed.BaseVersion) {
				isOverdue[proposed.NeighborhoodId] = true
			}
		}
	}
	return isOverdue
}

// isOverdueMove reports whether p moves a meter, and is too late for the center. If it is signed, only new epochs
// on both sides carry it. Those spend the keys that it would need if it were signed after them.
func (p queuedProposal) isOverdueMove(plannedInterval uint32) bool {
	isLeaving := map[string]bool{}
	var joiningIDs []string
	for _, proposed := range p.Rosters {
		for _, step := range proposed.ListChanges() {
			if step.JoiningId != step.LeavingId {
				isLeaving[step.LeavingId], joiningIDs = true, append(joiningIDs, step.JoiningId)
			}
		}
	}
	return len(findOverdue([]queuedProposal{p}, plannedInterval)) > 0 &&
		slices.ContainsFunc(joiningIDs, func(id string) bool { return id != "" && isLeaving[id] })
}

// createsNeighborhood reports whether p has a first roster. A rotation of its meters' source spends their keys if it
// is signed first. p must then be planned again, which is better than blocking a rotation of the whole fleet.
func (p queuedProposal) createsNeighborhood() bool {
	return slices.ContainsFunc(p.Rosters, func(r *enrollmentpb.ProposedRoster) bool { return r.BaseVersion == 0 })
}

// queueReplay records proposals in archives that are in memory only.
type queueReplay struct {
	Check
	// needsEpoch has the IDs of the neighborhoods in which merging may start an epoch.
	needsEpoch map[string]bool
}

func (q queueReplay) recordReview(r *Review) {
	for _, c := range r.changes {
		if c.epochReason != "" && !c.proposed.Rotate && !c.isClosing() {
			q.needsEpoch[c.proposed.NeighborhoodId] = true
		}
	}
	r.recordChanges()
}

func (q queueReplay) replayProposal(scratch *archive, proposal *enrollmentpb.RosterProposal) (*Review, error) {
	r, err := scratch.reviewProposal(proposal, q.Now)
	if err == nil {
		q.recordReview(r)
	}
	return r, err
}

// reviewWithQueue returns the violations of proposal if it is signed last. first is its review as the first.
func (k Check) reviewWithQueue(
	first *Review, proposal *enrollmentpb.RosterProposal, related []queuedProposal,
) ([]Violation, error) {
	q := queueReplay{k, map[string]bool{}}
	var allIndexes []int
	for _, queued := range related {
		allIndexes = append(allIndexes, queued.index)
	}
	overdueIDs := findOverdue(related, proposal.PlannedInterval)
	scratch, err := k.loadArchive(proposal, related)
	if err != nil {
		return nil, err
	}
	// The new proposal is not the cause if the authority refuses one of these anyway.
	related = slices.DeleteFunc(related, func(queued queuedProposal) bool {
		_, err := q.replayProposal(scratch, queued.RosterProposal)
		return err != nil
	})
	last, lastErr := q.replayProposal(scratch, proposal)
	q.recordReview(first)
	for _, queued := range related {
		_, err := q.replayProposal(first.authority.archive, queued.RosterProposal)
		mayLoseKeys := queued.isOverdueMove(proposal.PlannedInterval) || queued.createsNeighborhood()
		if err != nil && (!errors.Is(err, roster.ErrTooFewKeys) || !mayLoseKeys) {
			return nil, &QueueConflict{[]int{queued.index}, err}
		}
	}
	if lastErr != nil {
		return nil, &QueueConflict{allIndexes, lastErr}
	}
	if scratch, err = k.loadArchive(proposal, related); err != nil {
		return nil, err
	}
	for _, queued := range related {
		if err := q.checkEpochKeys(scratch, queued.RosterProposal, nil); err != nil {
			return nil, &QueueConflict{[]int{queued.index}, err}
		}
	}
	if err := q.checkEpochKeys(scratch, proposal, overdueIDs); err != nil {
		return nil, &QueueConflict{allIndexes, err}
	}
	_, violations := last.listViolations()
	if len(overdueIDs) > 0 && k.ArchivePath == "" {
		violations = append(violations, k.reviewAfterMissedFiles(scratch, proposal, related, last.deployment.Timing)...)
	}
	return violations, nil
}

// reviewAfterMissedFiles returns the violations of proposal if each of related was signed as soon as it was
// planned. The other replays sign them now, which postpones an overdue one instead of abandoning it.
func (k Check) reviewAfterMissedFiles(
	scratch *archive, proposal *enrollmentpb.RosterProposal, related []queuedProposal, timing deployment.Timing,
) (violations []Violation) {
	for _, queued := range related {
		r, err := scratch.reviewProposal(queued.RosterProposal, timing.StartTime(queued.PlannedInterval))
		if err == nil {
			r.recordChanges()
		}
	}
	// A refusal does not count: an overdue proposal may be unsigned.
	if r, err := scratch.reviewProposal(proposal, k.Now); err == nil {
		_, violations = r.listViolations()
	}
	return violations
}

// checkEpochKeys fails if proposal lacks the keys to start an epoch in a neighborhood of needsEpoch or isOverdue.
func (q queueReplay) checkEpochKeys(
	scratch *archive, proposal *enrollmentpb.RosterProposal, isOverdue map[string]bool,
) error {
	r, err := scratch.pairProposal(proposal, q.Now)
	if err != nil {
		return nil //nolint:nilerr // The replay has judged every refusal but that for keys.
	}
	r.changes = slices.DeleteFunc(r.changes, func(c *change) bool {
		return !q.needsEpoch[c.proposed.NeighborhoodId] && !isOverdue[c.proposed.NeighborhoodId]
	})
	for _, c := range r.changes {
		c.epochReason, c.isAbandoning = "merged changes", c.isAbandoning || isOverdue[c.proposed.NeighborhoodId]
	}
	if err := r.buildRosters(); errors.Is(err, roster.ErrTooFewKeys) {
		return fmt.Errorf("together they may need a new epoch: %w", err)
	}
	return nil
}
