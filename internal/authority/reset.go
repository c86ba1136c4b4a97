package authority

// A stolen key can sign rosters with any epoch, version and members, which the center then holds.
// A reset takes only uploaded epoch keys and the numbers of the center's neighborhoods from the proposal,
// and the rest from the archive. The center accepts it in place of rosters under an earlier certificate.

import (
	"cmp"
	"crypto/rand"
	"errors"
	"slices"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

// rebaseReset makes the proposed roster a rotation of the last signed one, which abandons a missed split.
func (c *change) rebaseReset() {
	p := c.proposed
	p.BaseVersion, p.Rotate, p.KeepsScheme, p.KeepsLimits, p.IsRenewal = 0, true, true, true, false
	if step := c.findMissedSplit(); step != nil {
		p.BaseVersion = step.BaseVersion
	} else if c.previous != nil {
		p.BaseVersion = uint32(c.previous.Version)
	}
}

var errResetCancelsSplit = errors.New("a reset cannot cancel the move that creates this neighborhood; reset " +
	"without --cancel-scheduled, and merge it after its start")

// isResetCancellingSplit reports whether the sources would take back the meters of a neighborhood that has not
// started. Its own reset would keep them too.
func (c *change) isResetCancellingSplit() bool {
	return c.proposed.IsReset && c.proposed.CancelsScheduled && c.previous != nil &&
		c.schedule[0].Epoch == 1 && c.getBaseInterval() < c.schedule[0].FirstInterval &&
		slices.ContainsFunc(c.previous.Members, func(member roster.Member) bool {
			return c.getIdentity(member).GetFormer() != nil
		})
}

// listArchivedMembers returns the members of a reset. A neighborhood that the archive lacks has none, and closes.
func (c *change) listArchivedMembers() []roster.Member {
	if c.previous == nil {
		return nil
	}
	return c.appendReturning(c.schedule.ListMembers(max(c.getBaseInterval(), c.schedule[0].FirstInterval)))
}

// isResetRedundant reports whether the neighborhood ends both at the center and in schedule.
func isResetRedundant(proposed *enrollmentpb.ProposedRoster, schedule roster.Schedule) bool {
	return len(proposed.MeterIds) == 0 && (len(schedule) == 0 || schedule.GetLatest().IsClosing())
}

// addPlaceholderKeys completes a reset that has too few epoch keys, with keys that nobody has. Its
// epoch yields no total, but lists the meters again, so that they upload keys for the next one.
func (c *change) addPlaceholderKeys() error {
	if c.hasEnoughKeys() {
		return nil
	}
	c.hasPlaceholderKeys = true
	for index := range c.spec.Members {
		key, err := keys.Generate(rand.Reader)
		if err != nil {
			return err
		}
		if member := &c.spec.Members[index]; !member.HasEpochKey() {
			member.EpochKey = key.Public()
		}
	}
	return nil
}

// appendReset adds to result the last signed roster, which needs no earlier one.
func (a *Authority) appendReset(result *enrollmentpb.SignedRosters, proposed *enrollmentpb.ProposedRoster) error {
	schedule := a.signed[proposed.Neighborhood]
	if isResetRedundant(proposed, schedule) {
		return nil
	}
	latest := schedule.GetLatest()
	encoded, err := latest.MarshalBinary()
	entry := &enrollmentpb.SignedRoster{Roster: encoded, IsReset: true}
	if steps := a.Histories[proposed.Neighborhood].GetSteps(); len(steps) > 0 && steps[len(steps)-1].IsReplacement {
		// A restore skips the abandoned versions.
		entry.BaseVersion, entry.ResumeVersion = steps[len(steps)-1].BaseVersion, uint32(latest.Version)
	}
	result.Rosters = append(result.Rosters, entry)
	result.EffectiveInterval = min(cmp.Or(result.EffectiveInterval, latest.FirstInterval), latest.FirstInterval)
	return err
}
