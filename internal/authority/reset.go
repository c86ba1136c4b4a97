package authority

// A stolen key can sign rosters with any epoch, version and members, which the center then holds.
// A reset takes only uploaded epoch keys and the numbers of the center's neighborhoods from the proposal,
// and the rest from the archive. The center accepts it in place of rosters under an earlier certificate.

import (
	"cmp"
	"crypto/rand"
	"slices"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

// rebaseReset makes the proposed roster a rotation of the last signed one, which abandons a missed split.
func (c *change) rebaseReset() {
	p := c.proposed
	c.claimedVersion = p.BaseVersion
	p.BaseVersion, p.Rotate, p.KeepsScheme, p.KeepsLimits, p.IsRenewal = 0, true, true, true, false
	if step := c.findMissedSplit(); step != nil {
		p.BaseVersion = step.BaseVersion
	} else if c.previous != nil {
		p.BaseVersion = uint32(c.previous.Version)
	}
}

// skipsUnappliedChange reports whether a reset follows a join or removal that the center lacks, and may never get.
// The members before the reset are then unknown, so no later change may precede it.
func (c *change) skipsUnappliedChange() bool {
	return c.proposed.IsReset &&
		slices.ContainsFunc(listStepsAfter(c.history, c.claimedVersion), func(step *enrollmentpb.SigningStep) bool {
			return step.FirstInterval < c.firstInterval && len(step.Added)+len(step.Removed) > 0
		})
}

// listArchivedMembers returns the members of a reset. A neighborhood has none, and closes, if the archive lacks
// it or the reset cancels its creation.
func (c *change) listArchivedMembers() []roster.Member {
	if steps := c.history.Steps; c.previous == nil || c.proposed.CancelsScheduled && len(steps) > 0 &&
		steps[0].BaseVersion == 0 && c.firstInterval <= steps[0].FirstInterval {
		return nil
	}
	return c.appendReturning(c.listBaseMembers())
}

// isResetRedundant reports whether the neighborhood ends at the center, and in the archive before the reset would
// begin or without the center's knowledge.
func (r *Review) isResetRedundant(proposed *enrollmentpb.ProposedRoster) bool {
	latest := r.authority.signed[proposed.Neighborhood].GetLatest()
	return len(proposed.MeterIds) == 0 && (latest == nil || latest.IsClosing() &&
		(latest.FirstInterval <= r.proposal.EffectiveInterval ||
			r.authority.Histories[proposed.Neighborhood].GetCenterVersion() == 0))
}

// addPlaceholderKeys completes a reset that has too few epoch keys, with keys that nobody has. Its
// epoch yields no total, but lists the meters again, so that they upload keys for the next one.
func (c *change) addPlaceholderKeys() error {
	if hasEnoughKeys(c.spec.Members) {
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

// appendReset adds to result the last signed roster, which needs no earlier one, and its backfill epoch.
func (r *Review) appendReset(result *enrollmentpb.SignedRosters, proposed *enrollmentpb.ProposedRoster) error {
	if r.isResetRedundant(proposed) {
		return nil
	}
	schedule := r.authority.signed[proposed.Neighborhood]
	latest := schedule.GetLatest()
	for _, signed := range schedule {
		if signed != latest && !signed.IsBackfillOf(latest) {
			continue
		}
		encoded, err := signed.MarshalBinary()
		if err != nil {
			return err
		}
		entry := &enrollmentpb.SignedRoster{Roster: encoded, IsReset: true}
		entry.BaseVersion, entry.ResumeVersion = r.findAbandonedRange(proposed)
		result.Rosters = append(result.Rosters, entry)
	}
	result.EffectiveInterval = min(cmp.Or(result.EffectiveInterval, latest.FirstInterval), latest.FirstInterval)
	return nil
}

// findAbandonedRange returns the versions between which a restore skips rosters: those that the reset has replaced,
// or an earlier signature that the center lacks.
func (r *Review) findAbandonedRange(proposed *enrollmentpb.ProposedRoster) (baseVersion, resumeVersion uint32) {
	claimedVersion, steps := proposed.BaseVersion, r.authority.Histories[proposed.Neighborhood].GetSteps()
	if c := r.changeByNumber[proposed.Neighborhood]; c != nil {
		claimedVersion = c.claimedVersion
	}
	for index, step := range steps {
		if step.IsReplacement && (index == len(steps)-1 || claimedVersion < step.Version) {
			baseVersion, resumeVersion = step.BaseVersion, r.authority.getResumeVersion(proposed.Neighborhood, step)
		}
	}
	if claimedVersion < resumeVersion {
		baseVersion = max(baseVersion, claimedVersion)
	}
	return baseVersion, resumeVersion
}
