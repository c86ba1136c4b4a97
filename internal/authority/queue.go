package authority

// The operator plans against the rosters that the center holds, and the archive may be ahead of
// those. Each proposal is therefore merged into the archive's schedule, and its signed file has
// every roster that the center lacked. Files can then be signed and applied in any order.
//
// If one of those rosters was already too late for the center when the operator planned, they
// are all abandoned, and one new epoch carries their changes.

import (
	"errors"
	"fmt"
	"slices"

	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

// maxPostponedNotice bounds the notice of a change that is signed after its own time.
const maxPostponedNotice = 2 * day

// assignNumbers gives each new neighborhood a number of its own. Proposals that
// are planned before either is applied choose the same one.
func (r *Review) assignNumbers() {
	numberByID, nextNumber := map[string]uint32{}, uint32(0)
	for number, schedule := range r.authority.signed {
		numberByID[schedule.GetLatest().NeighborhoodID], nextNumber = number, max(nextNumber, number+1)
	}
	for _, proposed := range r.proposal.Rosters {
		nextNumber = max(nextNumber, proposed.Neighborhood+1)
	}
	for _, proposed := range r.proposal.Rosters {
		switch number, isSigned := numberByID[proposed.NeighborhoodId]; {
		case proposed.BaseVersion > 0:
		case isSigned:
			proposed.Neighborhood = number
		case len(r.authority.signed[proposed.Neighborhood]) > 0:
			proposed.Neighborhood, nextNumber = nextNumber, nextNumber+1
		}
	}
}

// isBehind reports whether the operator planned without the last signed roster.
func (c *change) isBehind() bool {
	return c.previous != nil && c.proposed.BaseVersion < uint32(c.previous.Version)
}

// isMerged reports whether the change builds on rosters that the center may or may not hold by now.
func (c *change) isMerged() bool { return c.isBehind() && !c.isAbandoning }

func (c *change) isPostponed() bool {
	first, _ := c.review.proposal.GetPeriod(c.proposed)
	return c.firstInterval > first
}

// getLead returns the notice, in intervals, that the center requires on top of baseVersion.
func getLead(baseVersion uint32) uint32 {
	if baseVersion == 0 {
		return 0
	}
	return roster.MinLead
}

func listStepsAfter(history *enrollmentpb.NeighborhoodHistory, baseVersion uint32) []*enrollmentpb.SigningStep {
	return slices.DeleteFunc(slices.Clone(history.GetSteps()), func(step *enrollmentpb.SigningStep) bool {
		return step.Version <= baseVersion
	})
}

// canCenterCatchUp reports whether the center, as the operator last saw it, could accept every later roster.
func (c *change) canCenterCatchUp() bool {
	base := c.centerVersion
	if base == uint32(c.previous.Version) {
		return true
	}
	if c.previous.IsIssuedAhead(max(c.review.currentInterval, c.review.proposal.PlannedInterval)) {
		return false // This machine's clock was ahead at the last signing.
	}
	// A roster that the planner has replayed is unsigned, and has no center keys yet.
	if c.previous.Signature != nil && c.review.deployment.AreCenterKeysRevoked(c.previous.Center.Serial) {
		return false
	}
	steps := listStepsAfter(c.history, base)
	if len(steps) == 0 || steps[0].BaseVersion > base || steps[0].IsReplacement && steps[0].BaseVersion < base {
		return false
	}
	return !slices.ContainsFunc(steps, c.isMissed)
}

// isMissed reports whether an unapplied step was too late for the center when the operator planned.
func (c *change) isMissed(step *enrollmentpb.SigningStep) bool {
	return step.FirstInterval < c.review.proposal.PlannedInterval+getLead(c.centerVersion)
}

func (c *change) cancelsStep(step *enrollmentpb.SigningStep) bool {
	return c.proposed.CancelsScheduled && step.FirstInterval >= c.review.proposal.EffectiveInterval
}

// updateCenterVersion prefers the base version of a proposal that was planned later and signed
// earlier. Otherwise a proposal that arrives late would abandon rosters that the center has applied.
func (c *change) updateCenterVersion() {
	if c.centerVersion = c.proposed.BaseVersion; c.proposed.IsReset {
		// Its base version is the archive's, and shows only that the center has the neighborhood.
		c.history.CenterVersion = max(c.history.CenterVersion, min(c.centerVersion, 1))
		return
	}
	if planned := c.review.proposal.PlannedInterval; planned <= c.history.CenterInterval {
		c.centerVersion = max(c.centerVersion, c.history.CenterVersion)
	} else {
		c.history.CenterInterval = min(planned, c.review.currentInterval)
	}
	c.history.CenterVersion = c.centerVersion
}

// compareWithCenter finds what the center holds of the signed rosters, and whether it can accept the others.
func (c *change) compareWithCenter() {
	c.history = c.review.advanceHistory(c.proposed.Neighborhood, c.proposed.BaseVersion)
	c.updateCenterVersion()
	c.isAbandoning = c.isBehind() && !c.canCenterCatchUp()
}

// enqueue finds the members, the first interval and the kind of the next roster.
func (c *change) enqueue() error {
	r, base := c.review, c.proposed.BaseVersion
	if c.firstInterval, _ = r.proposal.GetPeriod(c.proposed); c.isAbandoning && c.proposed.IsRenewal {
		c.firstInterval = r.proposal.EffectiveInterval
	}
	if c.firstInterval < r.currentInterval+getLead(base) {
		notice := r.proposal.EffectiveInterval - min(r.proposal.PlannedInterval, r.proposal.EffectiveInterval)
		c.firstInterval = max(r.currentInterval+getLead(base)+1,
			min(r.currentInterval+notice, r.addDuration(r.currentInterval, maxPostponedNotice)))
	}
	return c.resolveAt(c.firstInterval)
}

// resolveAt compares the members at firstInterval. A new epoch would drop the scheduled
// changes, so it follows them if the operator could not know of the conflict.
func (c *change) resolveAt(firstInterval uint32) error {
	c.firstInterval = firstInterval
	// The archive has no members to merge with before its first roster.
	if c.isBehind() && !c.isDiscarding || c.proposed.IsReset && c.previous != nil && c.schedule[0].IsClosing() {
		c.firstInterval = max(firstInterval, c.schedule[0].FirstInterval)
	}
	if err := c.compareMembers(); err != nil {
		return err
	}
	switch c.epochReason, c.carriedRemovals = c.findEpochReason(), c.listCarriedRemovals(); {
	case !c.isPreceding || c.epochReason == "" || c.isRedundant() || len(c.carriedRemovals) > 0:
		return nil
	case c.schedule.FindRoster(c.firstInterval) == nil:
		return c.resolveAt(c.schedule[0].FirstInterval)
	case c.isBehind() || c.isPostponed() || c.proposed.IsReset:
		return c.resolveAt(c.schedule.FindLastChange(c.firstInterval))
	}
	return c.describeConflict()
}

// getBaseInterval returns the interval whose members the change starts from. The archive has none before its
// first roster.
func (c *change) getBaseInterval() uint32 {
	interval := c.firstInterval
	if c.proposed.CancelsScheduled {
		interval--
	}
	if len(c.schedule) == 0 {
		return interval
	}
	return max(interval, c.schedule[0].FirstInterval)
}

// mergeChanges replaces spec.Members by the archive's members with the proposal's joins and
// removals. One that the archive already has is no error, so a change can be proposed again.
func (c *change) mergeChanges() error {
	if c.review.proposal.PlannedInterval == 0 {
		return errors.New("the proposal is outdated, and an earlier release has written it; plan it again")
	}
	if err := runSteps(c.checkLeaving, c.checkMergeSource, c.checkLateClosure); err != nil || c.isClosing() {
		return err
	}
	interval, proposedByID := c.getBaseInterval(), indexByID(c.spec.Members)
	members := c.appendReturning(c.listBaseMembers())
	base := c.schedule.FindRoster(interval)
	isClosed := len(members) == 0 && base != nil && c.proposed.BaseVersion < uint32(base.Version) &&
		!c.review.isDiscarded(c.spec.Neighborhood)
	archived := indexByID(members)
	final := indexByID(c.appendReturning(c.schedule.ListMembers(c.schedule.FindLastChange(interval))))
	for _, step := range c.proposed.ListChanges() {
		joining, hasJoining := proposedByID[step.JoiningId]
		present, isIDTaken := archived[step.JoiningId]
		_, hasLeaving := archived[step.LeavingId]
		// A later removal conflicts too, or the verdict would depend on how far the swap is postponed.
		if _, isStaying := final[step.LeavingId]; !isStaying && !c.proposed.CancelsScheduled &&
			final[step.JoiningId].Key != joining.Key && step.LeavingId != step.JoiningId {
			hasLeaving = false
		}
		switch {
		case !hasJoining:
		case isIDTaken && present.Key == joining.Key:
			if step.LeavingId == step.JoiningId {
				continue
			}
			hasJoining = false
		case isClosed:
			return fmt.Errorf("meter %q cannot join: a signed roster closes the neighborhood", joining.ID)
		case isIDTaken && step.LeavingId != step.JoiningId:
			return fmt.Errorf("meter %q is in a signed roster with another key", joining.ID)
		case step.LeavingId != "" && !hasLeaving:
			return fmt.Errorf("meter %q cannot replace %q, which another change removes", joining.ID, step.LeavingId)
		}
		members = slices.DeleteFunc(members, func(member roster.Member) bool { return member.ID == step.LeavingId })
		if hasJoining {
			members = append(members, joining)
		}
	}
	c.spec.Members = members
	return nil
}

// checkLateClosure refuses a closure that is signed too late to cancel a join. It would retire that meter.
func (c *change) checkLateClosure() error {
	r := c.review
	if !c.isClosing() || !c.proposed.CancelsScheduled || c.isDiscarding ||
		r.proposal.EffectiveInterval >= r.currentInterval+getLead(c.proposed.BaseVersion) {
		return nil
	}
	joined := roster.SubtractMembers(c.schedule.ListMembers(c.firstInterval-1),
		c.schedule.ListMembers(r.proposal.EffectiveInterval-1))
	if len(joined) == 0 {
		return nil
	}
	return fmt.Errorf("it is too late to cancel the join of meter %q, which the closure would retire; plan the "+
		"cancellation again or, once that join is in force, a merge", joined[0].ID)
}

func indexByID(members []roster.Member) map[string]roster.Member {
	index := make(map[string]roster.Member, len(members))
	for _, member := range members {
		index[member.ID] = member
	}
	return index
}

// isRedundant reports whether the signed rosters already do what is proposed.
func (c *change) isRedundant() bool {
	if c.proposed.IsReset {
		return c.review.isResetRedundant(c.proposed)
	}
	if c.proposed.IsRenewal && !c.isAbandoning && len(c.added)+len(c.removed) == 0 && c.previous != nil {
		// The latest roster lasts until a draw is possible again.
		return c.previous.IsClosing() || c.hasTooManyDraws() ||
			slices.ContainsFunc(c.history.Draws, func(draw *enrollmentpb.CommitteeDraw) bool {
				return draw.Version > c.proposed.BaseVersion
			})
	}
	return c.isMerged() && len(c.added)+len(c.removed) == 0 && (c.epochReason == "" || c.isClosing() && !c.isPreceding)
}

// recordStep adds the signed rosters to the history's steps.
func (c *change) recordStep() {
	step := &enrollmentpb.SigningStep{
		BaseVersion: c.getStepBaseVersion(), Version: uint32(c.next.Version), FirstInterval: c.firstInterval,
		IsReplacement: c.isAbandoning, Links: c.listLinks(),
	}
	c.recordBase(step)
	if step.BaseVersion == 0 && len(step.Links) > 0 {
		step.Placement = c.review.proposal.Placement
	}
	c.history.Steps = append(slices.DeleteFunc(c.history.Steps, func(earlier *enrollmentpb.SigningStep) bool {
		return earlier.Version > step.BaseVersion ||
			c.review.addDuration(earlier.FirstInterval, enrollmentpb.MaxLead) < c.review.currentInterval
	}), step)
}

// getResumeVersion returns the first version of a replacement, which has cleared the schedule and may begin with a
// backfill epoch.
func (a *Authority) getResumeVersion(number uint32, replacement *enrollmentpb.SigningStep) uint32 {
	return min(replacement.Version, uint32(a.signed[number][0].Version))
}

// appendMissingRosters adds to result the signed rosters that the center lacked when proposed was planned.
func (a *Authority) appendMissingRosters(
	result *enrollmentpb.SignedRosters, proposed *enrollmentpb.ProposedRoster,
) error {
	baseVersion, resumeVersion := proposed.BaseVersion, proposed.BaseVersion+1
	for _, step := range listStepsAfter(a.Histories[proposed.Neighborhood], proposed.BaseVersion) {
		if result.EffectiveInterval == 0 || step.FirstInterval < result.EffectiveInterval {
			result.EffectiveInterval = step.FirstInterval
		}
		if step.IsReplacement {
			baseVersion, resumeVersion = step.BaseVersion, a.getResumeVersion(proposed.Neighborhood, step)
		}
	}
	for _, signed := range a.signed[proposed.Neighborhood] {
		if uint32(signed.Version) <= proposed.BaseVersion {
			continue
		}
		encoded, err := signed.MarshalBinary()
		if err != nil {
			return err
		}
		result.Rosters = append(result.Rosters, &enrollmentpb.SignedRoster{
			Roster: encoded, BaseVersion: baseVersion, ResumeVersion: resumeVersion,
		})
	}
	return nil
}
