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
	useCounts, uploaded := make(map[keys.Public]int, len(c.spec.Members)), make(map[string][]byte, len(c.spec.Members))
	// The operator lists the meters of an abandoned move, with their keys, in their former neighborhood.
	for _, lister := range slices.Concat(c.linked, []*change{c}) {
		for index, id := range lister.proposed.MeterIds {
			uploaded[id] = lister.proposed.EpochKeys[index]
		}
	}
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
	for _, member := range c.spec.Members {
		useCounts[member.EpochKey]++
	}
	for index, member := range c.spec.Members {
		if useCounts[member.EpochKey] > 1 {
			c.spec.Members[index].EpochKey = keys.Public{}
		}
	}
	c.reportMembers(RuleStaleKey, stale, "with the epoch key of an earlier roster")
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

// getKeyOrigin returns the interval from which the lifetime of the keys in latest counts.
func (c *change) getKeyOrigin(latest *roster.Roster) uint32 {
	return cmp.Or(c.history.KeyOriginInterval, latest.FirstInterval)
}

func (c *change) hasEnoughKeys() bool {
	keyed := slices.DeleteFunc(slices.Clone(c.spec.Members), func(m roster.Member) bool { return !m.HasEpochKey() })
	return len(keyed) >= roster.CountRequiredKeys(len(c.spec.Members))
}

// shareEpochKeys fills a lack of fresh keys with those of an epoch that had not begun when the
// operator planned. Meters upload the next key only after they install that epoch, which takes
// up to a day. They accept a key again within its lifetime, which the expiry therefore keeps.
// The keys in a roster of an earlier format attest no root. A reset may also take those of an epoch
// that has begun, because a meter that a forged roster omits can upload none.
func (c *change) shareEpochKeys() {
	members, source := c.spec.Members, c.findLastOpenRoster()
	origin := min(c.getKeyOrigin(source), c.spec.FirstInterval)
	keyExpiry := c.review.addDuration(origin, roster.MaxEpochLength)
	if c.epochReason == "" || c.hasEnoughKeys() || source.Format != roster.CurrentFormat ||
		(c.isAbandoning || source.FirstInterval < c.review.proposal.PlannedInterval) && !c.proposed.IsReset ||
		keyExpiry <= c.spec.FirstInterval {
		return
	}
	listed := indexByID(source.Members)
	for index, member := range members {
		if !member.HasEpochKey() && listed[member.ID].Key == member.Key {
			members[index].EpochKey = listed[member.ID].EpochKey
		}
	}
	c.keyOrigin, c.spec.ExpiryInterval = origin, min(c.spec.ExpiryInterval, keyExpiry)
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
