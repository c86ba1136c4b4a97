package authority

import (
	"fmt"
	"slices"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

const (
	minMeterCount = 50
	maxDrawCount  = 3
	drawWindow    = 30 * day
	// peerWindow is how long a membership's meters stay each other's established peers.
	peerWindow = 365 * day
)

func (c *change) report(rule Rule, format string, arguments ...any) {
	c.violations = append(c.violations, Violation{
		Exception{rule, c.spec.NeighborhoodID}, fmt.Sprintf(format, arguments...),
	})
}

func (c *change) violatesRule(rule Rule) bool {
	return slices.ContainsFunc(c.violations, func(violation Violation) bool { return violation.Rule == rule })
}

func (c *change) reportMembers(rule Rule, members []roster.Member, description string) {
	if len(members) > 0 {
		c.report(rule, "meters %s: %d, such as %q", description, len(members), members[0].ID)
	}
}

// checkJoining reports the joining members for which isViolating holds.
func (c *change) checkJoining(rule Rule, description string, isViolating func(*enrollmentpb.MeterIdentity) bool) {
	var members []roster.Member
	for _, member := range c.joining {
		if isViolating(c.getIdentity(member)) {
			members = append(members, member)
		}
	}
	c.reportMembers(rule, members, description)
}

func (c *change) checkRegistry() {
	c.checkJoining(RuleRegistry, "that no manufacturer has registered", func(meter *enrollmentpb.MeterIdentity) bool {
		return meter == nil
	})
}

// checkRules checks a change whose members are all registered. No result depends on the next committee.
func (c *change) checkRules() {
	c.recordReturnedHolders()
	c.extendAbandonedCommittees()
	c.checkJoining(RuleRetired, "that were retired", c.isRetired)
	c.checkJoining(RuleOverlap, "also in a live roster of another neighborhood", c.isOverlapping)
	c.reportMembers(RuleOverlap, c.listEarlyArrivals(), "whose move is brought forward into another live roster")
	c.checkJoining(RuleMove, "that leave their established peers in another neighborhood", c.isMoving)
	if c.isClosing() {
		c.checkClosure()
		return
	}
	if c.epochReason != "" || !c.previous.IsClosing() {
		c.checkPeers()
		c.checkSize(c.finalMembers)
		c.checkHolders(c.finalMembers)
	} else { // The amendment precedes a closure, which has a rule of its own.
		c.checkHolders(roster.SubtractMembers(c.schedule.ListMembers(c.previous.FirstInterval-1), c.removed))
	}
	if c.isPreceding {
		for index, members := range c.listScheduledMemberships() {
			if index == 0 || len(members) > 0 {
				c.checkInterim(members)
			}
		}
	}
	if c.epochReason != "" && c.hasTooManyDraws() {
		c.report(RuleDraws, "%d committee draws in %d days, expected at most %d",
			len(c.history.Draws)+1, drawWindow/day, maxDrawCount)
	}
}

func (c *change) checkSize(members []roster.Member) {
	if len(members) < minMeterCount &&
		(c.previous == nil || c.previous.IsClosing() && !c.isPreceding || len(c.removed) > len(c.added)) {
		c.report(RuleSize, "%d meters, expected at least %d", len(members), minMeterCount)
	}
}

// isCancelled reports whether enrollment was ended before it began.
func isCancelled(enrollment *enrollmentpb.MeterEnrollment) bool {
	return enrollment.UntilInterval != 0 && enrollment.UntilInterval <= enrollment.FromInterval
}

// isRetired reports whether the meter's removal takes effect before it would join. Until then it can be undone.
func (c *change) isRetired(meter *enrollmentpb.MeterIdentity) bool {
	last := meter.Current
	if last != nil && isCancelled(last) {
		last = meter.Former
	}
	until := last.GetUntilInterval()
	return until != 0 && (until <= c.review.currentInterval || until < c.firstInterval) && !isCancelled(last)
}

// isLiveElsewhere reports whether superseded rosters of another neighborhood list
// an ended enrollment for an interval of the proposed roster.
func (c *change) isLiveElsewhere(enrollment *enrollmentpb.MeterEnrollment) bool {
	return !c.isLocal(enrollment) && enrollment.GetLiveUntilInterval() > c.spec.FirstInterval
}

// isMoving reports whether the meter has been enrolled elsewhere. A cancelled move does not make it new.
func (c *change) isMoving(meter *enrollmentpb.MeterIdentity) bool {
	current := meter.Current
	return current != nil && !c.isLocal(current) &&
		(!isCancelled(current) || meter.Former != nil || c.isLiveElsewhere(current))
}

// isOverlapping allows one move, which ends the meter's last entry. The operator can
// keep a superseded roster in use, so each further move would let the same keys
// surround one more home.
func (c *change) isOverlapping(meter *enrollmentpb.MeterIdentity) bool {
	current := meter.Current
	if current == nil || c.isLocal(current) {
		return false
	}
	until := current.UntilInterval
	if until == 0 { // Even after its expiry, an extension or a backfill can continue that enrollment.
		source := c.review.changeByNumber[current.Neighborhood]
		if source == nil || !source.isLeaving[keys.Public(meter.Key)] {
			return true
		}
		until = source.spec.FirstInterval
	}
	return until > c.spec.FirstInterval || c.isLiveElsewhere(meter.Former)
}

// listEarlyArrivals returns the meters whose signed move the roster brings forward without its other side, or to a
// time at which a third neighborhood's rosters are live. An overlap at the signed time has had its exception.
func (c *change) listEarlyArrivals() (members []roster.Member) {
	for _, member := range c.spec.Members {
		meter := c.getIdentity(member)
		if !c.isLocal(meter.Current) || meter.Current.FromInterval <= c.firstInterval ||
			meter.Former.GetUntilInterval() <= c.firstInterval || isCancelled(meter.Former) {
			continue
		}
		source := c.review.changeByNumber[meter.Former.Neighborhood]
		overlapUntil := meter.Current.OverlapUntilInterval
		isOneSided := source == nil || source.firstInterval > c.firstInterval || source.listsKey(member.Key)
		// Before the meter arrives in its source, the third neighborhood still enrolls it.
		isNewOverlap := overlapUntil <= meter.Current.FromInterval || c.firstInterval < meter.Former.FromInterval
		if isOneSided && !c.canPrecedeDiscard(meter.Former) || c.firstInterval < overlapUntil && isNewOverlap {
			members = append(members, member)
		}
	}
	return members
}

// listsKey copies no member, because another goroutine may be setting their epoch keys.
func (c *change) listsKey(key keys.Public) bool {
	for slot := range c.spec.Members {
		if c.spec.Members[slot].Key == key {
			return true
		}
	}
	return false
}

// checkPeers compares the roster with every recent membership, so that many small
// changes count as one. From the view of a home in both, its established peers
// must be at least half of those that it had, and of those that it will have.
func (c *change) checkPeers() {
	var joinVersions []uint32
	for _, member := range c.finalMembers {
		if meter := c.getIdentity(member); c.isContinuing(meter) {
			joinVersions = append(joinVersions, meter.Current.JoinVersion)
		}
	}
	slices.Sort(joinVersions)
	for _, membership := range c.history.Memberships {
		commonCount, _ := slices.BinarySearch(joinVersions, membership.Version+1)
		if c.reportLostPeers(membership, commonCount, len(c.finalMembers)) {
			return
		}
	}
}

// hasEnoughCommonPeers also requires that the smallest total has as many of them as the privacy
// floor. Half of a neighborhood of 5 to 7 is fewer, and the other meters may be idle.
func hasEnoughCommonPeers(membership *enrollmentpb.Membership, commonCount, meterCount int) bool {
	floor, formerCount := roster.DefaultLimits(), int(membership.MeterCount)
	missingCount := max(meterCount-floor.CountRequired(meterCount), 0)
	return 2*(commonCount-1) >= max(formerCount, meterCount)-1 &&
		commonCount-missingCount >= min(floor.MinIncluded, formerCount)
}

// reportLostPeers reports a violation and returns true, unless hasEnoughCommonPeers holds.
func (c *change) reportLostPeers(membership *enrollmentpb.Membership, commonCount, meterCount int) bool {
	if hasEnoughCommonPeers(membership, commonCount, meterCount) {
		return false
	}
	c.report(RulePeers, "only %d of its %d meters were among the %d of version %d",
		commonCount, meterCount, membership.MeterCount, membership.Version)
	// An exception establishes the new membership, or every later roster would need one too.
	c.history.Memberships = nil
	return true
}

// isContinuing reports whether a proposed member has been here without interruption.
func (c *change) isContinuing(meter *enrollmentpb.MeterIdentity) bool {
	return c.isLocal(meter.Current) && !isCancelled(meter.Current) && !c.isRetired(meter)
}
