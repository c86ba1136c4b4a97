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
	// drawReserve is how long a roster must outlast the next permitted draw, for its renewal to wait for that.
	drawReserve = 10 * day
	// peerWindow is how long a membership's meters stay each other's established peers.
	peerWindow = 365 * day
)

func (c *change) report(rule Rule, format string, arguments ...any) {
	c.violations = append(c.violations, Violation{
		Exception{rule, c.proposed.NeighborhoodId}, fmt.Sprintf(format, arguments...),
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
	c.checkJoining(RuleRetired, "that were retired", c.isRetired)
	c.checkJoining(RuleOverlap, "also in a live roster of another neighborhood", c.isOverlapping)
	c.reportMembers(RuleOverlap, c.listEarlyArrivals(), "whose move is brought forward into another live roster")
	c.checkJoining(RuleMove, "that leave their established peers in another neighborhood", c.isMoving)
	if c.isClosing() {
		c.checkClosure()
		return
	}
	c.checkPeers()
	c.checkSize()
	c.checkHolders()
	c.checkScatteredHolders()
	if c.epoch != nil && c.hasTooManyDraws() {
		c.report(RuleDraws, "%d committee draws in %d days, expected at most %d",
			len(c.history.Draws)+1, drawWindow/day, maxDrawCount)
	}
}

func (c *change) checkSize() {
	if len(c.members) < minMeterCount &&
		(c.previous == nil || c.previous.IsClosing() || len(c.removed) > len(c.added)) {
		c.report(RuleSize, "%d meters, expected at least %d", len(c.members), minMeterCount)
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
	return !c.isLocal(enrollment) && enrollment.GetLiveUntilInterval() > c.firstInterval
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
	if until == 0 { // Even after its expiry, a backfill can continue that enrollment.
		source := c.review.changeByNumber[current.Neighborhood]
		if source == nil || !source.isLeaving[keys.Public(meter.Key)] {
			return true
		}
		until = source.firstInterval
	}
	return until > c.firstInterval || c.isLiveElsewhere(meter.Former)
}

// listEarlyArrivals returns the meters whose scheduled move the change brings forward without its other side, or to a
// time at which a third neighborhood enrolls them or has live rosters.
func (c *change) listEarlyArrivals() (members []roster.Member) {
	for _, member := range c.members {
		meter := c.getIdentity(member)
		if !c.isLocal(meter.Current) || meter.Current.FromInterval <= c.firstInterval || meter.Former == nil {
			continue
		}
		source := c.review.changeByNumber[meter.Former.Neighborhood]
		isOneSided := meter.Former.UntilInterval > c.firstInterval &&
			(source == nil || !source.isLeaving[member.Key] || source.firstInterval > c.firstInterval)
		if isOneSided || c.firstInterval < max(meter.Current.OverlapUntilInterval, meter.Former.FromInterval) {
			members = append(members, member)
		}
	}
	return members
}

// checkPeers compares the roster with every recent membership, so that many small
// changes count as one. From the view of a home in both, its established peers
// must be at least half of those that it had, and of those that it will have.
func (c *change) checkPeers() {
	var joinVersions []uint32
	for _, member := range c.members {
		if meter := c.getIdentity(member); c.isContinuing(meter) {
			joinVersions = append(joinVersions, meter.Current.JoinVersion)
		}
	}
	slices.Sort(joinVersions)
	for _, membership := range c.history.Memberships {
		commonCount, _ := slices.BinarySearch(joinVersions, membership.Version+1)
		if !hasEnoughCommonPeers(membership, commonCount, len(c.members)) {
			c.report(RulePeers, "only %d of its %d meters were among the %d of version %d",
				commonCount, len(c.members), membership.MeterCount, membership.Version)
			// An exception establishes the new membership, or every later roster would need one too.
			c.history.Memberships = nil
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

// isContinuing reports whether a proposed member has been here without interruption.
func (c *change) isContinuing(meter *enrollmentpb.MeterIdentity) bool {
	return c.isLocal(meter.Current) && !isCancelled(meter.Current) && !c.isRetired(meter)
}
