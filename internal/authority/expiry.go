package authority

// A new epoch may begin after the previous roster has expired. Meters keep the readings in between unencrypted, so
// two rosters can still cover them: an extension of the expired one, within the lifetime of its keys, and
// from there a backfill epoch with the new epoch's keys. See journal/bug-expired-roster-cannot-be-extended.md.

import (
	"bytes"
	"errors"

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

// findAppliedPredecessor returns the roster that the new epoch follows at the center, or nil if the archive lacks it.
func (c *change) findAppliedPredecessor() *roster.Roster {
	if !c.isAbandoning {
		return c.previous
	}
	for _, r := range c.schedule {
		if uint32(r.Version) == c.centerVersion {
			return r
		}
	}
	return nil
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
