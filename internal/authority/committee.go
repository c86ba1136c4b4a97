package authority

// The operator collects retired meters, and supplies the new ones. It may have the
// keys of both, so neither kind may hold many seats of a committee that is in use.

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// erasureDelay is how long after a roster's expiry a meter keeps its secrets.
const erasureDelay = 7 * day

// recordCommittees adds the committee of each of rosters to history, or completes an entry of an earlier release.
// A committee expires with the lifetime of its keys, because a later epoch can list them however early its own ends.
func recordCommittees(history *enrollmentpb.NeighborhoodHistory, rosters roster.Schedule, timing deployment.Timing) {
	for _, signed := range rosters {
		if signed.IsClosing() {
			continue
		}
		index := slices.IndexFunc(history.Committees, func(committee *enrollmentpb.Committee) bool {
			return committee.Epoch == uint32(signed.Epoch)
		})
		if index < 0 {
			index = len(history.Committees)
			history.Committees = append(history.Committees, &enrollmentpb.Committee{Epoch: uint32(signed.Epoch)})
		}
		committee := history.Committees[index]
		committee.HolderKeys, committee.EpochKeys = nil, nil
		committee.ExpiryInterval = max(committee.ExpiryInterval, signed.ExpiryInterval,
			findKeyExpiry(signed.FirstInterval, timing))
		for _, slot := range signed.Committee {
			committee.HolderKeys = append(committee.HolderKeys, signed.Members[slot].Key[:]...)
			committee.EpochKeys = append(committee.EpochKeys, signed.Members[slot].EpochKey[:]...)
		}
	}
}

// findKeyExpiry returns the interval from which meters refuse a key with origin.
func findKeyExpiry(origin uint32, timing deployment.Timing) uint32 {
	return timing.IntervalAt(timing.StartTime(origin).Add(roster.MaxEpochLength))
}

func describeEpoch(committee *enrollmentpb.Committee) string {
	if committee.Epoch == 0 {
		return "an epoch of another neighborhood or of an earlier release"
	}
	return fmt.Sprint("epoch ", committee.Epoch)
}

// findErasureInterval returns the interval from which no meter has the secrets of a roster that expires at expiry.
func (r *Review) findErasureInterval(expiry uint32) uint32 {
	return r.addDuration(expiry, erasureDelay)
}

// recordReturnedHolders marks the joining holders whose removal precedes their return. The operator may have
// collected them meanwhile, so they still count as lost.
func (c *change) recordReturnedHolders() {
	for _, member := range c.joining {
		if last := c.findLocalEnrollment(member.Key); last != nil && last.UntilInterval >= c.firstInterval {
			continue
		}
		for _, committee := range c.history.Committees {
			if slices.Contains(roster.ParseKeys(committee.HolderKeys), member.Key) {
				committee.ReturnedKeys = append(committee.ReturnedKeys, member.Key[:]...)
			}
		}
	}
}

// extendRelistedCommittees keeps each committee for the lifetime of a new epoch that keeps its keys in the holders.
// A holder that never installed a roster signs the unused key again. If the new epoch lists no key for it, as after a
// missed file, it keeps that key as a spare. It follows every limitKeyLifetime.
func (c *change) extendRelistedCommittees() {
	if c.epoch == nil {
		return
	}
	isListed, isKeyless := map[keys.Public]bool{}, map[keys.Public]bool{}
	for _, member := range c.epoch.Members {
		isListed[member.EpochKey], isKeyless[member.Key] = member.HasEpochKey(), !member.HasEpochKey()
	}
	timing := c.review.deployment.Timing
	recordCommittees(c.history, c.schedule, timing) // An unused key outlasts the erasure that advanceHistory assumes.
	for _, committee := range c.history.Committees {
		holders := roster.ParseKeys(committee.HolderKeys)
		limit := roster.ComputeExposureLimit(int(getCommitteeSize(committee)))
		keylessCount := len(slices.DeleteFunc(holders, func(key keys.Public) bool { return !isKeyless[key] }))
		if c.isSuperseding && keylessCount >= limit ||
			slices.ContainsFunc(roster.ParseKeys(committee.EpochKeys),
				func(k keys.Public) bool { return isListed[k] }) {
			committee.ExpiryInterval = max(committee.ExpiryInterval,
				findKeyExpiry(cmp.Or(c.keyOrigin, c.epoch.FirstInterval), timing))
		}
	}
}

// listInheritedCommittees returns, with epoch 0, each committee of the other side of a move that has enough holders
// here to expose it. They keep its secrets at their homes, and the operator gets them when they leave from here.
func (c *change) listInheritedCommittees() (inherited []*enrollmentpb.Committee) {
	epochKeyByHolder := map[keys.Public]keys.Public{}
	for _, member := range c.members {
		epochKeyByHolder[member.Key] = keys.Public{}
	}
	if c.epoch != nil {
		for _, member := range c.epoch.Members {
			epochKeyByHolder[member.Key] = member.EpochKey
		}
	}
	for _, source := range c.linked {
		for _, committee := range source.history.Committees {
			part := &enrollmentpb.Committee{
				Size: getCommitteeSize(committee), ExpiryInterval: committee.ExpiryInterval,
				EpochKeys: committee.EpochKeys,
			}
			for _, holder := range roster.ParseKeys(committee.HolderKeys) {
				epochKey, isHere := epochKeyByHolder[holder]
				if isHere {
					part.HolderKeys = append(part.HolderKeys, holder[:]...)
				}
				if epochKey != (keys.Public{}) && slices.Contains(roster.ParseKeys(committee.EpochKeys), epochKey) {
					part.ExpiryInterval = max(part.ExpiryInterval, c.epoch.ExpiryInterval)
				}
			}
			if len(part.HolderKeys)/keys.Size >= roster.ComputeExposureLimit(int(part.Size)) {
				inherited = append(inherited, part)
			}
		}
	}
	return inherited
}

func getCommitteeSize(committee *enrollmentpb.Committee) uint32 {
	return cmp.Or(committee.Size, uint32(len(committee.HolderKeys)/keys.Size))
}

// checkHolders counts the holders that each committee has lost over all proposals. A new epoch
// is no remedy: the operator can withhold it, and has recorded the traffic of the old one.
func (c *change) checkHolders() {
	isStaying := map[keys.Public]bool{}
	for _, member := range c.members {
		isStaying[member.Key] = true
	}
	// The meters of a closure have passed RuleClosure instead, which no longer holds for those that do not return.
	undoesClosure := c.previous != nil && c.previous.IsClosing()
	for _, committee := range c.history.Committees {
		holders, returned := roster.ParseKeys(committee.HolderKeys), roster.ParseKeys(committee.ReturnedKeys)
		size, erasure := int(getCommitteeSize(committee)), c.review.findErasureInterval(committee.ExpiryInterval)
		removed := slices.DeleteFunc(holders, func(key keys.Public) bool {
			return isStaying[key] && !slices.Contains(returned, key)
		})
		if limit := roster.ComputeExposureLimit(size); len(removed) >= limit && c.firstInterval < erasure &&
			(undoesClosure || slices.ContainsFunc(removed, func(key keys.Public) bool { return c.isLeaving[key] })) {
			c.report(RuleHolders, "%d of the %d share holders of %s would have left, expected under %d until %s",
				len(removed), size, describeEpoch(committee), limit, c.review.formatInterval(erasure))
			return
		}
	}
}

// checkScatteredHolders is checkHolders for the committees that the leaving meters had in their former neighborhoods.
// Their holders may have moved into so many neighborhoods that none has inherited them.
func (c *change) checkScatteredHolders() {
	r, isSource := c.review, map[uint32]bool{}
	for key := range c.isLeaving {
		if meter := c.getIdentity(roster.Member{Key: key}); c.isLocal(meter.GetCurrent()) && meter.Former != nil {
			isSource[meter.Former.Neighborhood] = true
		}
	}
	for _, number := range slices.Sorted(maps.Keys(isSource)) {
		source := r.getNeighborhood(number)
		for _, committee := range source.history.GetCommittees() {
			holders, erasure := roster.ParseKeys(committee.HolderKeys), r.findErasureInterval(committee.ExpiryInterval)
			if c.violatesRule(RuleHolders) || c.firstInterval >= erasure ||
				!slices.ContainsFunc(holders, c.isRetiring) {
				continue
			}
			size, retired := int(getCommitteeSize(committee)), slices.DeleteFunc(holders, r.staysEnrolled)
			if limit := roster.ComputeExposureLimit(size); len(retired) >= limit {
				c.report(RuleHolders, "%d of the %d share holders of a committee of %q would be retired, "+
					"expected under %d until %s", len(retired), size, source.schedule.GetLatest().NeighborhoodID,
					limit, r.formatInterval(erasure))
			}
		}
	}
}

func (c *change) isRetiring(key keys.Public) bool {
	return c.isLeaving[key] && !c.review.staysEnrolled(key)
}

// staysEnrolled reports whether a neighborhood has the meter with key after b.
func (b *batch) staysEnrolled(key keys.Public) bool {
	if _, isJoining := b.destinations[key]; isJoining {
		return true
	}
	current := b.findIdentity(key).GetCurrent()
	if current == nil || current.UntilInterval != 0 {
		return false
	}
	host := b.changeByNumber[current.Neighborhood]
	return host == nil || !host.isLeaving[key]
}

// checkClosure stands in for the rules for peers and holders, which a closure breaks for every
// home: a meter that never gets it keeps reporting, among meters that the operator has collected.
func (c *change) checkClosure() {
	if c.previous == nil {
		c.report(RuleClosure, "the center has a roster for it, but this archive has none")
	} else if c.previous.IsClosing() && c.firstInterval >= c.previous.FirstInterval {
		return // It repeats a closure that has passed this rule.
	}
	if erasure := c.review.findErasureInterval(c.history.LiveUntilInterval); c.firstInterval < erasure {
		c.report(RuleClosure, "meters that leave: %d, whose rosters and secrets can be used until %s",
			len(c.removed), c.review.formatInterval(erasure))
	}
}

// findNewcomers returns the slots of members that have joined within peerWindow.
func (c *change) findNewcomers(members []roster.Member) (newcomers slotset.Set) {
	if len(c.history.Memberships) == 0 {
		return nil
	}
	for slot, member := range members {
		if e := c.findUninterruptedEnrollment(member); e == nil || e.JoinVersion > c.history.Memberships[0].Version {
			newcomers.Add(slot)
		}
	}
	return newcomers
}

// findUninterruptedEnrollment returns the enrollment here that a proposed member continues, or nil. That includes one
// whose move the change undoes before it takes effect.
func (c *change) findUninterruptedEnrollment(member roster.Member) *enrollmentpb.MeterEnrollment {
	switch meter := c.getIdentity(member); {
	case meter == nil:
	case c.isContinuing(meter):
		return meter.Current
	case !c.isLocal(meter.Current) && c.isLocal(meter.Former) && !isCancelled(meter.Former) &&
		meter.Former.UntilInterval >= c.firstInterval:
		return meter.Former
	}
	return nil
}

// hasTooManyDraws reports whether another draw would exceed the limit. Drawing
// again gains nothing while every established meter has a seat.
func (c *change) hasTooManyDraws() bool {
	return len(c.history.Draws) >= maxDrawCount && len(c.members) > roster.MaxCommitteeSize
}

// findNextDraw returns the interval from which a change that hasTooManyDraws may draw again.
func (c *change) findNextDraw() uint32 {
	oldest := c.history.Draws[len(c.history.Draws)-maxDrawCount]
	return c.review.deployment.Timing.IntervalAt(time.Unix(oldest.UnixTime, 0).Add(drawWindow)) + 1
}

// canWaitForDraw reports whether a renewal would violate RuleDraws, and the center's roster leaves time to sign it
// once it does not.
func (c *change) canWaitForDraw() bool {
	return c.hasTooManyDraws() && c.review.addDuration(c.findNextDraw(), drawReserve) <= c.center.ExpiryInterval
}

// wouldThinCommittee reports whether an amendment would leave r with too few holders.
func (c *change) wouldThinCommittee(r *roster.Roster) bool {
	holderCount, removed := 0, roster.IndexByID(c.removed)
	for _, slot := range r.Committee {
		if _, isRemoved := removed[r.Members[slot].ID]; !isRemoved && r.Members[slot].Until == 0 {
			holderCount++
		}
	}
	return r.IsCommitteeThin(holderCount)
}
