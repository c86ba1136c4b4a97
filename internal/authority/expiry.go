package authority

// A new epoch may begin after the previous roster has expired. Meters keep the readings in between unencrypted, so
// two rosters can still cover them: an extension of the expired one, within the lifetime of its keys, and
// from there a backfill epoch with the new epoch's keys. See journal/bug-expired-roster-cannot-be-extended.md.

import (
	"bytes"
	"errors"
	"slices"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
)

// maxBackfillLength leaves 30 days of the keys' lifetime to the epoch that follows.
const maxBackfillLength = roster.MaxEpochLength - 30*day

// buildExtension returns an amendment that extends the previous roster towards the new epoch, as far as the
// lifetime of its keys allows, or nothing.
func (c *change) buildExtension() (roster.Schedule, error) {
	previous := c.previous
	if previous == nil || previous.IsClosing() || previous.Format != roster.CurrentFormat || c.isAbandoning ||
		c.proposed.IsReset {
		return nil, nil
	}
	expiry := min(c.spec.FirstInterval, c.getKeyExpiry(previous))
	if expiry <= previous.ExpiryInterval {
		return nil, nil
	}
	extended, err := previous.Amend(roster.Amendment{ExpiryInterval: expiry})
	return roster.Schedule{extended}, err
}

// findBaseExpiry returns the expiry of the roster that c follows at the center, or 0 if that is unknown.
func (c *change) findBaseExpiry() uint32 {
	switch steps := listStepsAfter(c.history, c.centerVersion); {
	case c.previous != nil && !c.isAbandoning:
		return c.previous.ExpiryInterval
	case len(steps) > 0 && steps[0].BaseVersion == c.centerVersion:
		return steps[0].BaseExpiryInterval
	}
	return 0
}

// findAppliedPredecessor returns the roster that the new epoch follows at the center, or nil. If an abandoned
// roster has replaced it in the archive, it has the applied members that the archive lists at its expiry.
func (c *change) findAppliedPredecessor() *roster.Roster {
	if !c.isAbandoning {
		return c.previous
	}
	for _, r := range c.schedule {
		if uint32(r.Version) == c.centerVersion {
			return r
		}
	}
	expiry := c.findBaseExpiry()
	if expiry == 0 {
		return nil
	}
	last := max(expiry-1, c.schedule[0].FirstInterval)
	predecessor := *c.schedule.FindRoster(last)
	predecessor.ExpiryInterval, predecessor.Members = expiry, c.schedule.ListMembers(last)
	// The source of an abandoned move still lists its meters.
	predecessor.Members = slices.DeleteFunc(predecessor.Members, func(member roster.Member) bool {
		current := c.getIdentity(member).GetCurrent()
		return c.isLocal(current) && current.JoinVersion > c.centerVersion
	})
	return &predecessor
}

// buildBackfill returns an epoch with the members of expired, from its expiry to next, or nil. It takes the
// epoch number and version of next. Ranks depend only on seed and the meter IDs, so it is no additional draw.
func (c *change) buildBackfill(expired *roster.Roster, next roster.Spec, seed roster.Seed) (*roster.Roster, error) {
	if expired == nil || expired.IsClosing() || c.proposed.IsReset || c.keyOrigin != 0 {
		return nil, nil
	}
	spec, current := next, c.review.currentInterval
	spec.FirstInterval = max(expired.ExpiryInterval, current-min(current, deployment.RetainedIntervals))
	spec.ExpiryInterval, spec.Scheme, spec.Limits = next.FirstInterval, expired.Scheme, expired.Limits
	if spec.FirstInterval >= spec.ExpiryInterval ||
		c.review.addDuration(spec.FirstInterval, maxBackfillLength) < spec.ExpiryInterval {
		return nil, nil
	}
	// A meter that leaves gets no key, and so no seat: its unused key may be listed in another neighborhood.
	epochKeys := make(map[keys.Public]keys.Public, len(next.Members))
	for _, member := range next.Members {
		epochKeys[member.Key] = member.EpochKey
	}
	spec.Members = expired.ListRemainingMembers()
	for index, member := range spec.Members {
		spec.Members[index].EpochKey = epochKeys[member.Key]
	}
	spec.Newcomers = c.findNewcomers(spec.Members)
	backfill, err := roster.New(spec, bytes.NewReader(seed[:]))
	if errors.Is(err, roster.ErrTooFewKeys) {
		return nil, nil
	}
	return backfill, err
}
