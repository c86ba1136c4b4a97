package authority

// Only the proposal that creates a neighborhood can name it before the center has it. If a signed move into it has
// missed its time or is cancelled, a proposal for the source alone therefore discards it: the archive closes it, and
// its meters return. The operator holds its roster, so the rules for a closure and a move apply.
// The same holds for a neighborhood that has closed at the center because the closure's cancellation was missed.
// Invariant: no signed file has that closure, unless a later proposal shows that the center has the neighborhood.

import (
	"maps"
	"slices"

	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

// discardNewNeighborhoods adds a closure for each neighborhood that the proposal discards.
func (r *Review) discardNewNeighborhoods() {
	r.discardClosedResets()
	for _, c := range slices.Clone(r.changes) {
		for _, step := range listStepsAfter(c.history, c.centerVersion) {
			if !c.isMissed(step) && !c.cancelsStep(step) {
				continue
			}
			for _, link := range step.Links {
				if (c.findCreationVersion(step, link) == link.Version || r.isClosedAtCenter(link.Neighborhood)) &&
					r.canDiscard(link.Neighborhood) {
					c.isAbandoning = true
					r.addClosure(r.authority.signed[link.Neighborhood].GetLatest())
				}
			}
		}
	}
}

// discardClosedResets replaces each reset with hasSupersededClosure by a closure, and makes the resets of the other
// sides abandon their moves with any such neighborhood.
func (r *Review) discardClosedResets() {
	for _, c := range slices.Clone(r.changes) {
		if c.closesBeforeReset() {
			r.proposal.ClosedNeighborhoods = append(r.proposal.ClosedNeighborhoods, c.proposed.Neighborhood)
		}
		if c.hasSupersededClosure() {
			r.changes = slices.DeleteFunc(r.changes, func(other *change) bool { return other == c })
			r.addClosure(c.previous)
		}
	}
	isClosed := func(link *enrollmentpb.StepLink) bool {
		other := r.changeByNumber[link.Neighborhood]
		return r.isClosedAtCenter(link.Neighborhood) && (other == nil || other.isDiscarding)
	}
	for _, c := range r.changes {
		for _, step := range listStepsAfter(c.history, c.claimedVersion) {
			if c.proposed.IsReset && c.isMissed(step) && slices.ContainsFunc(step.Links, isClosed) {
				c.proposed.BaseVersion = c.claimedVersion
				c.compareWithCenter()
			}
		}
	}
}

// findMissedSplit returns the first step of a reset neighborhood that moves meters into a neighborhood whose creation
// has missed its time, or nil. The center lacks that neighborhood, and therefore that step, whatever its version is.
func (c *change) findMissedSplit() *enrollmentpb.SigningStep {
	r := c.review
	history, held := r.authority.Histories[c.proposed.Neighborhood], r.proposal.CenterNeighborhoods
	if len(held) == 0 {
		return nil // An earlier release has written the proposal.
	}
	for _, step := range listStepsAfter(history, history.GetCenterVersion()) {
		for _, link := range step.Links {
			creation := r.findCreation(link.Neighborhood)
			if creation != nil && creation.Version <= link.Version && !r.isDiscarded(link.Neighborhood) &&
				creation.FirstInterval < r.proposal.PlannedInterval+roster.MinLead &&
				!slices.Contains(held, link.Neighborhood) {
				return step
			}
		}
	}
	return nil
}

// listSplits returns the moves that create a neighborhood, by which `roster apply` detects that it was discarded.
// It omits a source that the proposal resets, whose version at the center may be forged.
func (r *Review) listSplits(number uint32) (splits []*enrollmentpb.Split) {
	for _, link := range r.findCreation(number).GetLinks() {
		isReset := slices.ContainsFunc(r.proposal.Rosters, func(proposed *enrollmentpb.ProposedRoster) bool {
			return proposed.IsReset && proposed.Neighborhood == link.Neighborhood
		})
		if !isReset && r.getCenterVersion(link.Neighborhood) > 0 {
			splits = append(splits, &enrollmentpb.Split{
				Neighborhood: number, SourceNeighborhood: link.Neighborhood, SourceVersion: link.Version,
			})
		}
	}
	return splits
}

// listDiscarded returns, for a reset, the discarded neighborhoods that the center lacks. A restore skips them.
func (r *Review) listDiscarded() (discarded []*enrollmentpb.DiscardedNeighborhood) {
	held := r.proposal.CenterNeighborhoods
	for _, number := range slices.Sorted(maps.Keys(r.authority.signed)) {
		// A repeated proposal may predate the creation of a neighborhood that has closed since.
		if len(held) > 0 && r.isDiscarded(number) && !slices.Contains(held, number) &&
			r.authority.Histories[number].CenterInterval <= r.proposal.PlannedInterval {
			discarded = append(discarded, &enrollmentpb.DiscardedNeighborhood{
				Neighborhood: number, Version: uint32(r.authority.signed[number].GetLatest().Version),
			})
		}
	}
	return discarded
}

func (r *Review) isClosedAtCenter(number uint32) bool {
	return slices.Contains(r.proposal.ClosedNeighborhoods, number)
}

// closesBeforeReset reports whether the center has a closure that precedes a reset, and can no longer be cancelled
// by the step that the archive has after it.
func (c *change) closesBeforeReset() bool {
	steps := listStepsAfter(c.history, c.claimedVersion)
	return c.proposed.IsReset && len(c.proposed.MeterIds) == 0 && len(steps) > 0 && c.isMissed(steps[0]) &&
		slices.ContainsFunc(c.history.Steps, func(step *enrollmentpb.SigningStep) bool {
			return step.Version == c.claimedVersion && step.FirstInterval < c.review.proposal.EffectiveInterval
		})
}

// hasSupersededClosure reports whether a reset finds a genuine closure in force that the archive has superseded.
func (c *change) hasSupersededClosure() bool {
	if !c.proposed.IsReset || !c.review.isClosedAtCenter(c.proposed.Neighborhood) {
		return false
	}
	end := c.findRosterEnd(c.claimedVersion)
	return end.expiryInterval != 0 && len(end.members) == 0 && c.claimedVersion < uint32(c.previous.Version)
}

func (r *Review) canDiscard(number uint32) bool {
	return r.changeByNumber[number] == nil && !r.isDiscarded(number) &&
		!slices.Contains(r.decisions.OmittedIDs, r.authority.signed[number].GetLatest().NeighborhoodID)
}

func (r *Review) addClosure(latest *roster.Roster) {
	c := r.addChange(&enrollmentpb.ProposedRoster{
		Neighborhood: latest.Neighborhood, NeighborhoodId: latest.NeighborhoodID, CancelsScheduled: true,
		Scheme: uint32(latest.Scheme), MinIncluded: uint32(latest.Limits.MinIncluded),
		MaxMissingPermille: uint32(latest.Limits.MaxMissingPermille),
	})
	c.isAbandoning, c.isDiscarding = true, true
}

// findCreationVersion returns the version with which the center would first get the neighborhood of link, which
// belongs to an unapplied step. It returns 0 if the center has that neighborhood, or a roster that step abandons.
func (c *change) findCreationVersion(step *enrollmentpb.SigningStep, link *enrollmentpb.StepLink) uint32 {
	if step.BaseVersion < c.centerVersion {
		return 0
	}
	return c.review.findCreation(link.Neighborhood).GetVersion()
}

// findCreation returns the step that creates a neighborhood, or nil if the center is known to have it.
func (r *Review) findCreation(number uint32) *enrollmentpb.SigningStep {
	steps := r.authority.Histories[number].GetSteps()
	if r.getCenterVersion(number) > 0 || len(steps) == 0 || steps[0].BaseVersion > 0 {
		return nil
	}
	return steps[0]
}

// isDiscarded reports whether an archived closure ends a neighborhood that the center is not known to have.
func (r *Review) isDiscarded(number uint32) bool {
	latest := r.authority.signed[number].GetLatest()
	return latest != nil && latest.IsClosing() && r.getCenterVersion(number) == 0
}

// canPrecedeDiscard reports whether c may enroll a meter before the end of former, because that is in a discarded
// neighborhood, which no proposal can name. It may not if that closure passed RuleClosure only by its later time.
func (c *change) canPrecedeDiscard(former *enrollmentpb.MeterEnrollment) bool {
	erasure := c.review.findErasureInterval(former.LiveUntilInterval)
	return c.review.isDiscarded(former.Neighborhood) &&
		(c.review.authority.signed[former.Neighborhood].GetLatest().FirstInterval < erasure ||
			erasure <= c.firstInterval)
}

// isLinkDiscarded reports whether step has discarded the neighborhood of link, which may have been created again.
func (c *change) isLinkDiscarded(step *enrollmentpb.SigningStep, link *enrollmentpb.StepLink) bool {
	version := c.findCreationVersion(step, link)
	return version > link.Version || version == link.Version && c.review.isDiscarded(link.Neighborhood)
}

// appendReturning adds to members the meters that have left this neighborhood for one that is being discarded.
func (c *change) appendReturning(members []roster.Member) []roster.Member {
	for _, other := range c.linked {
		if !other.isDiscarding {
			continue
		}
		for _, member := range roster.SubtractMembers(other.previous.ListRemainingMembers(), members) {
			if c.isLocal(c.getIdentity(member).Former) {
				members = append(members, member)
			}
		}
	}
	return members
}

// findOriginalSource returns the change of the neighborhood in which the center has a meter that joins
// this one from one that is being discarded. It returns nil for any other meter, and for one that returns.
func (c *change) findOriginalSource(meter *enrollmentpb.MeterIdentity) *change {
	if source := c.findSource(meter); source == nil || !source.isDiscarding || meter.Former == nil ||
		c.isLocal(meter.Former) {
		return nil
	}
	return c.review.changeByNumber[meter.Former.Neighborhood]
}
