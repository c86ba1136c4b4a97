package authority

// A move or merge is a step in each of two neighborhoods. Invariant: a signed file that has one of
// those steps has both, and a proposal that abandons or cancels one does so for both, at one interval.

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

// findSource returns the change of the neighborhood from which a joining meter comes, or nil.
func (c *change) findSource(meter *enrollmentpb.MeterIdentity) *change {
	if current := meter.GetCurrent(); current != nil && !c.isLocal(current) {
		return c.review.changeByNumber[current.Neighborhood]
	}
	return nil
}

func (c *change) linkWith(other *change) {
	if !slices.Contains(c.linked, other) {
		c.linked, other.linked = append(c.linked, other), append(other.linked, c)
	}
}

// linkMoves links the two sides of each move of the proposal. It needs the registry from before the proposal.
func (r *Review) linkMoves() {
	for _, c := range r.changes {
		for _, member := range c.joining {
			if source := c.findSource(c.getIdentity(member)); source != nil && source.isLeaving[member.Key] {
				c.linkWith(source)
			}
			if source := c.findOriginalSource(c.getIdentity(member)); source != nil {
				c.linkWith(source)
			}
		}
	}
}

// listLinks returns the links of the step that c signs.
func (c *change) listLinks() (links []*enrollmentpb.StepLink) {
	for _, other := range c.linked {
		if other.next != nil {
			links = append(links,
				&enrollmentpb.StepLink{Neighborhood: other.spec.Neighborhood, Version: uint32(other.next.Version)})
		}
	}
	return links
}

// linkUnappliedMoves abandons the other side of each abandoned move, transitively. It fails if the proposal
// lacks that side, whose new epoch needs its own epoch keys, or cancels only one side.
func (r *Review) linkUnappliedMoves() error {
	for pending := slices.Clone(r.changes); len(pending) > 0; pending = pending[1:] {
		c := pending[0]
		if err := c.linkResetMoves(); err != nil {
			return c.wrapError(err)
		}
		for _, step := range listStepsAfter(c.history, c.centerVersion) {
			for _, link := range step.Links {
				other := r.changeByNumber[link.Neighborhood]
				switch {
				case !c.isAbandoning && !c.cancelsStep(step) || r.getCenterVersion(link.Neighborhood) >= link.Version:
				case r.isDiscarded(c.proposed.Neighborhood) || c.isLinkDiscarded(step, link):
				case other == nil:
					return c.wrapError(c.describeMissingSide(link.Neighborhood))
				case c.isAbandoning:
					if c.linkWith(other); !other.isAbandoning {
						other.isAbandoning, pending = true, append(pending, other)
					}
				}
			}
		}
	}
	return nil
}

// linkResetMoves makes the resets on both sides of a move start together, unless the center is known to hold that
// move. It fails if the proposal cancels or delays a scheduled move on one side only.
func (c *change) linkResetMoves() error {
	if !c.proposed.IsReset {
		return nil
	}
	r := c.review
	cancelsChanges := c.proposed.CancelsScheduled && c.schedule.FindNextChange(r.proposal.EffectiveInterval-1) != 0
	firstInterval := r.proposal.EffectiveInterval
	if !cancelsChanges {
		firstInterval = c.schedule.FindLastChange(firstInterval)
	}
	for _, step := range c.history.Steps {
		for _, link := range step.Links {
			switch other := r.changeByNumber[link.Neighborhood]; {
			case other == nil && r.isDiscarded(link.Neighborhood):
			case other == nil && cancelsChanges && step.FirstInterval >= r.proposal.EffectiveInterval:
				return fmt.Errorf("it would cancel one side of a signed move with %q; reset both",
					r.authority.signed[link.Neighborhood].GetLatest().NeighborhoodID)
			case other == nil && !c.isAbandoning && step.Version > c.claimedVersion && !c.isMissed(step) &&
				step.FirstInterval < firstInterval:
				return fmt.Errorf("it would start after its unapplied move with %q; apply that first",
					r.authority.signed[link.Neighborhood].GetLatest().NeighborhoodID)
			case other != nil && c.history.CenterVersion < step.Version && other.history.CenterVersion < link.Version:
				c.linkWith(other)
			}
		}
	}
	return nil
}

// getCenterVersion returns the last version of a signed neighborhood that the center is known to hold.
func (r *Review) getCenterVersion(number uint32) uint32 {
	if c := r.changeByNumber[number]; c != nil {
		return c.centerVersion
	}
	return r.authority.Histories[number].GetCenterVersion()
}

func (c *change) describeMissingSide(number uint32) error {
	id, otherID := c.proposed.NeighborhoodId, c.review.authority.signed[number].GetLatest().NeighborhoodID
	if !c.isAbandoning {
		return fmt.Errorf("it would cancel one side of a signed move with %q; apply that move, and then cancel it",
			otherID)
	}
	remedy := "plan that move again"
	if c.isDiscarding {
		return fmt.Errorf("its signed move with %q was not applied; %s, or rotate %[1]q in the same proposal",
			otherID, remedy)
	}
	if c.review.getCenterVersion(number) > 0 || c.review.isDiscarded(number) {
		remedy += fmt.Sprintf(" or run fogsum roster rotate %q %q", id, otherID)
	}
	return fmt.Errorf("its signed move with %q was not applied in time, so both need a new epoch; %s, and sign the "+
		"rest of this proposal with --omit %q", otherID, remedy, id)
}

// alignMoves postpones each side of a move as far as the other.
func (r *Review) alignMoves() error {
	for isAligned := false; !isAligned; {
		isAligned = true
		for _, c := range r.changes {
			others := slices.Clone(c.linked)
			for _, member := range c.joining {
				if source := c.findSource(c.getIdentity(member)); source != nil && !slices.Contains(others, source) {
					others = append(others, source)
				}
			}
			for _, other := range others {
				earlier, later := other, c
				if c.firstInterval < other.firstInterval {
					earlier, later = c, other
				}
				if earlier.firstInterval < later.firstInterval &&
					(later.isPostponed() || slices.Contains(c.linked, other)) {
					isAligned = false
					if err := earlier.resolveAt(later.firstInterval); err != nil {
						return earlier.wrapError(err)
					}
				}
			}
		}
	}
	return nil
}

// appendLinkedRosters adds to result the other side of each move that it has, transitively. It skips the
// steps before the proposal was planned: the center either holds those, or refuses the file. A reset
// needs no earlier roster, so there the other side's is what makes the center refuse a missed move.
func (r *Review) appendLinkedRosters(result *enrollmentpb.SignedRosters) error {
	isIncluded, pending := map[uint32]bool{}, slices.Clone(r.proposal.Rosters)
	for _, proposed := range pending {
		isIncluded[proposed.Neighborhood] = true
	}
	for ; len(pending) > 0; pending = pending[1:] {
		own, baseVersion := r.authority.Histories[pending[0].Neighborhood], pending[0].BaseVersion
		if pending[0].IsReset {
			baseVersion = own.GetCenterVersion()
		} else if baseVersion == 0 {
			result.Splits = append(result.Splits, r.listSplits(pending[0].Neighborhood)...)
		}
		for _, step := range listStepsAfter(own, baseVersion) {
			for _, link := range step.Links {
				history := r.authority.Histories[link.Neighborhood]
				if !pending[0].IsReset && step.FirstInterval < r.proposal.PlannedInterval ||
					isIncluded[link.Neighborhood] || history.CenterVersion >= link.Version ||
					r.isDiscarded(link.Neighborhood) {
					continue
				}
				linked := &enrollmentpb.ProposedRoster{
					Neighborhood: link.Neighborhood, BaseVersion: history.CenterVersion,
				}
				isIncluded[link.Neighborhood], pending = true, append(pending, linked)
				if err := r.appendOtherSide(result, linked); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (r *Review) appendOtherSide(result *enrollmentpb.SignedRosters, linked *enrollmentpb.ProposedRoster) error {
	// The center may long hold the earlier steps, so their times say nothing about this file's deadline.
	effectiveInterval := result.EffectiveInterval
	for _, step := range listStepsAfter(r.authority.Histories[linked.Neighborhood], linked.BaseVersion) {
		// Concatenated protobuf messages decode as their union.
		result.Placement = slices.Concat(result.Placement, step.Placement)
		if step.FirstInterval >= r.proposal.PlannedInterval {
			effectiveInterval = min(cmp.Or(effectiveInterval, step.FirstInterval), step.FirstInterval)
		}
	}
	err := r.authority.appendMissingRosters(result, linked)
	result.EffectiveInterval = effectiveInterval
	return err
}

// leavingMeter is what a proposal and the archive say of a meter that the proposal removes somewhere.
type leavingMeter struct {
	// isMoved means that the proposal also adds it.
	isMoved bool
	// signedNeighborhoodID is where the signed rosters leave it in the end, or "".
	signedNeighborhoodID string
}

// indexLeavingMeters returns a function that builds the index, by meter ID, at its first call.
func (r *Review) indexLeavingMeters() func() map[string]*leavingMeter {
	return sync.OnceValue(func() map[string]*leavingMeter {
		index, isJoining := map[string]*leavingMeter{}, map[string]bool{}
		for _, proposed := range r.proposal.Rosters {
			for _, step := range proposed.ListChanges() {
				index[step.LeavingId] = &leavingMeter{}
				isJoining[step.JoiningId] = isJoining[step.JoiningId] || step.JoiningId != step.LeavingId
			}
		}
		for id, meter := range index {
			meter.isMoved = isJoining[id]
		}
		for _, schedule := range r.authority.signed {
			for _, member := range schedule.GetLatest().Members {
				if meter := index[member.ID]; meter != nil && member.Until == 0 {
					meter.signedNeighborhoodID = schedule.GetLatest().NeighborhoodID
				}
			}
		}
		return index
	})
}

// checkLeaving refuses to retire a meter that a signed roster moves, and to move one that a signed roster retires.
func (c *change) checkLeaving() error {
	if !c.isBehind() || c.proposed.CancelsScheduled {
		return nil
	}
	remaining := indexByID(c.appendReturning(c.previous.ListRemainingMembers()))
	for _, step := range c.proposed.Changes {
		if _, isStaying := remaining[step.LeavingId]; isStaying || step.LeavingId == "" {
			continue
		}
		switch meter := c.review.getLeavingMeters()[step.LeavingId]; {
		case meter.isMoved && meter.signedNeighborhoodID == "":
			return fmt.Errorf("meter %q cannot move: another change retires it", step.LeavingId)
		case !meter.isMoved && meter.signedNeighborhoodID != "" && !c.isClosing():
			return fmt.Errorf("meter %q cannot be removed here: another change moves it to %q; apply that first",
				step.LeavingId, meter.signedNeighborhoodID)
		}
	}
	return nil
}

// checkMergeSource refuses a merge and a join to its source that were planned without knowledge of each other. The
// merge would retire that meter.
func (c *change) checkMergeSource() error {
	if !c.isClosing() {
		isMerging := c.isBehind() && c.previous.IsClosing() && !c.proposed.CancelsScheduled && slices.ContainsFunc(
			c.findRosterEnd(c.proposed.BaseVersion).members,
			func(member roster.Member) bool { return !c.isLocal(c.getIdentity(member).Current) })
		for _, step := range c.proposed.Changes {
			if isMerging && step.JoiningId != "" {
				return fmt.Errorf("meter %q cannot join: a signed roster closes the neighborhood", step.JoiningId)
			}
		}
		return nil
	}
	unlisted, isMerging := c.listBaseMembers(), false
	for _, step := range c.proposed.Changes {
		unlisted = slices.DeleteFunc(unlisted, func(member roster.Member) bool { return member.ID == step.LeavingId })
		isMerging = isMerging || c.review.getLeavingMeters()[step.LeavingId].isMoved
	}
	if isMerging && len(unlisted) > 0 {
		return fmt.Errorf("the merge lacks meter %q, which another change adds; apply that first or, if it is too "+
			"late, rotate the neighborhood", unlisted[0].ID)
	}
	return nil
}
