package authority

import (
	"cmp"
	"slices"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/identity"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

// selectEpochKeys sets the epoch key of each member that has a valid one. A key
// that is malformed, forged or repeated counts as none, so that one faulty meter
// cannot block its neighborhood's rotation.
func (c *change) selectEpochKeys() {
	var stale []roster.Member
	uploaded := c.indexUploadedKeys()
	for index := range c.spec.Members {
		member := &c.spec.Members[index]
		var isUsed bool
		if member.EpochKey, isUsed = c.findEpochKey(*member, uploaded[member.ID]); isUsed && c.proposed.IsReset {
			member.EpochKey = keys.Public{}
		} else if isUsed {
			stale = append(stale, *member)
		}
	}
	c.shareEpochKeys()
	clearRepeatedKeys(c.spec.Members)
	c.reportMembers(RuleStaleKey, stale, "with the epoch key of an earlier roster")
}

// indexUploadedKeys returns the encoded epoch keys by meter ID.
func (c *change) indexUploadedKeys() map[string][]byte {
	uploaded := make(map[string][]byte, len(c.spec.Members))
	for _, step := range c.proposed.Changes {
		uploaded[step.LeavingId] = step.LeavingEpochKey
	}
	// The operator lists the meters of an abandoned move, with their keys, in their former neighborhood.
	for _, lister := range slices.Concat(c.linked, []*change{c}) {
		for index, id := range lister.proposed.MeterIds {
			uploaded[id] = lister.proposed.EpochKeys[index]
		}
	}
	return uploaded
}

func clearRepeatedKeys(members []roster.Member) {
	useCounts := make(map[keys.Public]int, len(members))
	for _, member := range members {
		useCounts[member.EpochKey]++
	}
	for index, member := range members {
		if useCounts[member.EpochKey] > 1 {
			members[index].EpochKey = keys.Public{}
		}
	}
}

// findLastOpenRoster returns the last roster of the schedule that is no closure, or an empty one.
func (c *change) findLastOpenRoster() *roster.Roster {
	for _, r := range slices.Backward(c.schedule) {
		if !r.IsClosing() {
			return r
		}
	}
	return &roster.Roster{}
}

// getKeyOrigin returns the interval from which the lifetime of the keys in r counts. The archive has it only for
// the last open roster, so for an earlier one it is the lowest that the expiry allows.
func (c *change) getKeyOrigin(r *roster.Roster) uint32 {
	if r.Epoch < c.findLastOpenRoster().Epoch {
		lifetime := uint32(roster.MaxEpochLength / c.review.deployment.Timing.Interval)
		return r.ExpiryInterval - min(r.ExpiryInterval, lifetime)
	}
	return cmp.Or(c.history.KeyOriginInterval, r.FirstInterval)
}

// limitKeyLifetime ends the new epoch with the lifetime of keys that are in use from origin.
func (c *change) limitKeyLifetime(origin uint32) {
	c.keyOrigin = min(cmp.Or(c.keyOrigin, origin), origin)
	c.spec.ExpiryInterval = min(c.spec.ExpiryInterval, c.review.addDuration(origin, roster.MaxEpochLength))
}

func hasEnoughKeys(members []roster.Member) bool {
	keyed := slices.DeleteFunc(slices.Clone(members), func(m roster.Member) bool { return !m.HasEpochKey() })
	return len(keyed) >= roster.CountRequiredKeys(len(members))
}

// shareEpochKeys fills a lack of fresh keys with those of an epoch that had not begun when the
// operator planned. Meters upload the next key only after they install that epoch, which takes
// up to a day. They accept a key again within its lifetime, which the expiry therefore keeps.
// A reset may also take those of an epoch that has begun, because a meter that a forged roster omits can upload
// none. So may the meters of a cancelled move, which have spent their next keys in its destination.
func (c *change) shareEpochKeys() {
	if c.epochReason == "" || c.isAbandoning && !c.proposed.IsReset {
		return
	}
	if last := c.findLastOpenRoster(); c.proposed.IsReset || last.FirstInterval >= c.review.proposal.PlannedInterval {
		c.copyEpochKeys(last, c.spec.Members)
	}
	if current := c.schedule.FindRoster(c.getBaseInterval()); c.proposed.CancelsScheduled && current != nil {
		c.copyEpochKeys(current, c.joining)
	}
}

// copyEpochKeys gives each of recipients that has no key the one in source, unless the new epoch has enough.
// The keys in a roster of an earlier format attest no root.
func (c *change) copyEpochKeys(source *roster.Roster, recipients []roster.Member) {
	members, origin := c.spec.Members, min(c.getKeyOrigin(source), c.spec.FirstInterval)
	if hasEnoughKeys(members) || source.Format != roster.CurrentFormat ||
		c.review.addDuration(origin, roster.MaxEpochLength) <= c.spec.FirstInterval {
		return
	}
	listed, recipientByID := indexByID(source.Members), indexByID(recipients)
	for index, member := range members {
		if !member.HasEpochKey() && listed[member.ID].Key == member.Key && recipientByID[member.ID].Key == member.Key {
			members[index].EpochKey = listed[member.ID].EpochKey
		}
	}
	c.limitKeyLifetime(origin)
}

// findEpochKey returns the member's key, or zero, and whether an earlier roster has used it.
func (c *change) findEpochKey(member roster.Member, uploaded []byte) (key keys.Public, isUsed bool) {
	meter := c.getIdentity(member)
	// installed is the last enrollment that the meter can know of.
	installed := meter.Current
	if installed != nil {
		if history, baseVersion := c.review.findHistory(installed.Neighborhood); installed.JoinVersion > baseVersion {
			installed, isUsed = meter.Former, installed.JoinVersion <= history.UsedVersion
		}
	}
	if installed == nil && len(uploaded) == 0 {
		// Only a proposal for the meter's neighborhood shows that its join was never applied.
		if meter.Current != nil && c.review.changeByNumber[meter.Current.Neighborhood] == nil {
			return keys.Public{}, false
		}
		copy(key[:], meter.FirstEpochKey)
		return key, isUsed
	}
	signed, err := identity.ParseEpochKey(uploaded)
	isSignedFor := func(e *enrollmentpb.MeterEnrollment) bool {
		return e != nil && e.Neighborhood == signed.Neighborhood
	}
	if err != nil || !isSignedFor(installed) && !isSignedFor(meter.Current) ||
		signed.Verify(c.review.deployment, member.Key) != nil {
		return keys.Public{}, false
	}
	// An epoch that the operator had not applied may have spent the key since.
	if source := c.review.changeByNumber[signed.Neighborhood]; source != nil && source.isMerged() &&
		signed.Epoch <= source.findLastOpenRoster().Epoch {
		return keys.Public{}, false
	}
	history, _ := c.review.findHistory(signed.Neighborhood)
	return signed.Key, isUsed || uint32(signed.Epoch) <= history.UsedEpoch && !c.isSupersededByClosure(signed)
}

// isSupersededByClosure reports whether key is for an epoch that a closure, which c cancels, has kept from beginning.
// The next epoch starts before that one would have, so it cannot outlast the key.
func (c *change) isSupersededByClosure(key identity.EpochKey) bool {
	open := c.findLastOpenRoster()
	return key.Neighborhood == c.spec.Neighborhood && open.Epoch != 0 && key.Epoch > open.Epoch &&
		c.previous.IsClosing() && c.spec.FirstInterval <= c.previous.FirstInterval
}

// findHistory returns the history of a neighborhood that has a signed roster, and
// the last version that its meters may have installed.
func (r *Review) findHistory(number uint32) (history *enrollmentpb.NeighborhoodHistory, baseVersion uint32) {
	if c := r.changeByNumber[number]; c != nil && c.isMerged() {
		return c.history, uint32(c.previous.Version)
	} else if c != nil {
		return c.history, c.centerVersion
	}
	history = r.authority.Histories[number]
	return history, history.UsedVersion
}
