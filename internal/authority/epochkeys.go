package authority

import (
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
	useCounts := make(map[keys.Public]int, len(c.spec.Members))
	for index := range c.spec.Members {
		member := &c.spec.Members[index]
		var isUsed bool
		if member.EpochKey, isUsed = c.findEpochKey(*member, c.proposed.EpochKeys[index]); isUsed {
			stale = append(stale, *member)
		}
		useCounts[member.EpochKey]++
	}
	for index, member := range c.spec.Members {
		if useCounts[member.EpochKey] > 1 {
			c.spec.Members[index].EpochKey = keys.Public{}
		}
	}
	c.reportMembers(RuleStaleKey, stale, "with the epoch key of an earlier roster")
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
	history, _ := c.review.findHistory(signed.Neighborhood)
	return signed.Key, isUsed || uint32(signed.Epoch) <= history.UsedEpoch
}

// findHistory returns the history of a neighborhood that has a signed roster, and
// the last version that the operator is known to have applied.
func (r *Review) findHistory(number uint32) (history *enrollmentpb.NeighborhoodHistory, baseVersion uint32) {
	if c := r.changeByNumber[number]; c != nil {
		return c.history, c.proposed.BaseVersion
	}
	history = r.authority.Histories[number]
	return history, history.UsedVersion
}
