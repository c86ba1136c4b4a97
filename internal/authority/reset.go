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

// resetsUnknownVersion reports whether the center holds a forged version, whose expiry the archive cannot know.
func (c *change) resetsUnknownVersion() bool { return c.claimedVersion >= uint32(c.spec.Version) }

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

// selectResetRosters returns the last roster of schedule, which needs no earlier one, and its backfill epoch. If the
// reset is repeated after later changes, it returns every roster from the reset's backfill on.
func (r *Review) selectResetRosters(schedule roster.Schedule) roster.Schedule {
	latest := schedule.GetLatest()
	for index, next := range schedule[1:] {
		followsPlan := r.IsRepeated && schedule[index].IssuedInterval >= r.proposal.PlannedInterval &&
			!schedule[index].IsRevokedBy(latest)
		if schedule[index].IsBackfillOf(next) && (next == latest || followsPlan) {
			return schedule[index:]
		}
	}
	return roster.Schedule{latest}
}

// appendReset adds the rosters of selectResetRosters to result.
func (r *Review) appendReset(result *enrollmentpb.SignedRosters, proposed *enrollmentpb.ProposedRoster) error {
	if r.isResetRedundant(proposed) {
		return nil
	}
	rosters := r.selectResetRosters(r.authority.signed[proposed.Neighborhood])
	for _, signed := range rosters {
		encoded, err := signed.MarshalBinary()
		if err != nil {
			return err
		}
		entry := &enrollmentpb.SignedRoster{Roster: encoded, IsReset: true}
		entry.BaseVersion, entry.ResumeVersion = r.findAbandonedRange(proposed)
		entry.PlannedVersion = r.findPlannedVersion(proposed, entry, rosters)
		result.Rosters = append(result.Rosters, entry)
	}
	first := rosters[min(1, len(rosters)-1)].FirstInterval // A backfill epoch needs no notice.
	result.EffectiveInterval = min(cmp.Or(result.EffectiveInterval, first), first)
	return nil
}

// getClaimedVersion returns the center's version when the reset was planned. A repeated proposal has no changes.
func (r *Review) getClaimedVersion(proposed *enrollmentpb.ProposedRoster) uint32 {
	if c := r.changeByNumber[proposed.Neighborhood]; c != nil {
		return c.claimedVersion
	}
	return proposed.BaseVersion
}

// findPlannedVersion returns the PlannedVersion of entry, which has one of rosters. A step after an expiry takes effect
// from there, with its extension or backfill.
func (r *Review) findPlannedVersion(
	proposed *enrollmentpb.ProposedRoster, entry *enrollmentpb.SignedRoster, rosters roster.Schedule,
) uint32 {
	claimedVersion := r.getClaimedVersion(proposed)
	for _, step := range listStepsAfter(r.authority.Histories[proposed.Neighborhood], claimedVersion) {
		isAbandoned := entry.BaseVersion < step.Version && step.Version < entry.ResumeVersion
		first := min(step.FirstInterval, cmp.Or(step.BaseExpiryInterval, step.FirstInterval))
		if !isAbandoned && step.Version < uint32(rosters[0].Version) && first < rosters.GetLatest().FirstInterval {
			return claimedVersion
		}
	}
	return 0
}

// findAbandonedRange returns the versions between which a restore skips rosters: those that the reset has replaced,
// or an earlier signature that the center lacks, or else the joins and removals that were too late for the center.
func (r *Review) findAbandonedRange(proposed *enrollmentpb.ProposedRoster) (baseVersion, resumeVersion uint32) {
	claimedVersion, steps := r.getClaimedVersion(proposed), r.authority.Histories[proposed.Neighborhood].GetSteps()
	for index, step := range steps {
		if step.IsReplacement && (index == len(steps)-1 || claimedVersion < step.Version) {
			baseVersion, resumeVersion = step.BaseVersion, r.authority.getResumeVersion(proposed.Neighborhood, step)
		}
	}
	if resumeVersion == 0 {
		baseVersion, resumeVersion = r.findMissedRange(steps, claimedVersion)
	}
	if claimedVersion < resumeVersion {
		baseVersion = max(baseVersion, claimedVersion)
	}
	return baseVersion, resumeVersion
}

// findMissedRange returns the versions around the first consecutive steps that change members, and that a center with
// claimedVersion could no longer accept when the reset was planned.
func (r *Review) findMissedRange(
	steps []*enrollmentpb.SigningStep, claimedVersion uint32,
) (baseVersion, resumeVersion uint32) {
	for _, step := range steps {
		if step.Version <= claimedVersion || len(step.Added)+len(step.Removed) == 0 ||
			step.FirstInterval >= r.proposal.PlannedInterval+getLead(claimedVersion) {
			continue
		}
		switch resumeVersion {
		case 0:
			baseVersion, resumeVersion = step.BaseVersion, step.Version+1
		case step.BaseVersion + 1:
			resumeVersion = step.Version + 1
		}
	}
	return baseVersion, resumeVersion
}
