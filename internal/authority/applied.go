package authority

// The archive keeps only the last version of each epoch. The signing steps lead back from there to the center's.

import (
	"slices"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

// rosterEnd is how a neighborhood's latest roster ends. The zero value means that it is unknown.
type rosterEnd struct {
	expiryInterval uint32
	members        []roster.Member
}

// findAppliedRoster returns the end of the roster that c follows at the center.
func (c *change) findAppliedRoster() rosterEnd {
	if c.proposed.IsReset { // The center's version may be forged, and then unknown to the archive.
		version := min(max(c.claimedVersion, c.history.CenterVersion), c.centerVersion)
		if end := c.findRosterEnd(version); end.expiryInterval != 0 {
			return end
		}
	}
	if c.cancelsClosure() {
		return c.findRosterEnd(uint32(c.findLastOpenRoster().Version))
	}
	return c.findRosterEnd(c.getStepBaseVersion())
}

// cancelsClosure reports whether c supersedes a closure that the center holds, or can still accept.
func (c *change) cancelsClosure() bool {
	return c.previous != nil && c.previous.IsClosing() && !c.isClosing() && !c.isAbandoning && !c.proposed.IsReset &&
		c.firstInterval <= c.previous.FirstInterval
}

// getStepBaseVersion returns the version on which the rosters of c build.
func (c *change) getStepBaseVersion() uint32 {
	if c.isAbandoning {
		return c.centerVersion
	}
	return uint32(c.spec.Version - 1)
}

// findRosterEnd returns the end of the roster with version.
func (c *change) findRosterEnd(version uint32) rosterEnd {
	for _, r := range c.schedule {
		if uint32(r.Version) == version {
			return rosterEnd{r.ExpiryInterval, r.ListRemainingMembers()}
		}
	}
	steps := listStepsAfter(c.history, version)
	if len(steps) == 0 || steps[0].BaseVersion != version || steps[0].BaseExpiryInterval == 0 {
		return rosterEnd{}
	}
	members := c.previous.ListRemainingMembers()
	for _, step := range slices.Backward(steps) {
		members = append(roster.SubtractMembers(members, decodeMembers(step.Added)), decodeMembers(step.Removed)...)
	}
	return rosterEnd{steps[0].BaseExpiryInterval, members}
}

// listBaseMembers returns the members from which the change starts. If it cancels a replacement, which has cleared
// the schedule, they are those of the version that the center held before.
func (c *change) listBaseMembers() []roster.Member {
	for _, step := range slices.Backward(c.history.Steps) {
		if c.proposed.CancelsScheduled && step.IsReplacement && step.FirstInterval >= c.firstInterval {
			if end := c.findRosterEnd(step.BaseVersion); end.expiryInterval != 0 {
				return end.members
			}
		}
	}
	return c.schedule.ListMembers(c.getBaseInterval())
}

// recordBase stores in step what findRosterEnd needs to undo it.
func (c *change) recordBase(step *enrollmentpb.SigningStep) {
	if base := c.findRosterEnd(step.BaseVersion); base.expiryInterval != 0 {
		storeBase(step, base, c.next.ListRemainingMembers())
	}
}

// storeBase stores in step the expiry of base, and how members differ from those of base.
func storeBase(step *enrollmentpb.SigningStep, base rosterEnd, members []roster.Member) {
	step.BaseExpiryInterval = base.expiryInterval
	step.Added = encodeMembers(roster.SubtractMembers(members, base.members))
	step.Removed = encodeMembers(roster.SubtractMembers(base.members, members))
}

func encodeMembers(members []roster.Member) (encoded []*enrollmentpb.StepMember) {
	for _, member := range members {
		encoded = append(encoded, &enrollmentpb.StepMember{Id: member.ID, Key: member.Key[:]})
	}
	return encoded
}

func decodeMembers(encoded []*enrollmentpb.StepMember) (members []roster.Member) {
	for _, member := range encoded {
		members = append(members, roster.Member{ID: member.Id, Key: keys.Public(member.Key)})
	}
	return members
}
