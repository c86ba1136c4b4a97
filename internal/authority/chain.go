package authority

// The rosters of a neighborhood form a chain. A proposal names the center's latest roster, and the authority signs
// only if that is the last one in its archive. A proposal that supersedes may name an earlier one, and then gets a
// new epoch, which needs no earlier roster.
//
// Invariants:
//   - Every change starts from the last signed members, and not before the previous change.
//   - Both sides of a move start in one interval and are in one file, also when that supersedes an earlier one.
//   - The named roster is the operator's claim. It selects times and the members of a backfill, and no Rule reads it.

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

// assignNumbers gives each neighborhood that the center lacks the number that the archive has for it, or a free one.
func (r *Review) assignNumbers() {
	var nextNumber uint32
	isTaken := map[uint32]bool{}
	for _, number := range r.archive.NumberById {
		isTaken[number], nextNumber = true, max(nextNumber, number+1)
	}
	for _, proposed := range r.entries {
		nextNumber = max(nextNumber, proposed.Neighborhood+1)
	}
	for _, proposed := range r.entries {
		switch number, isSigned := r.archive.NumberById[proposed.NeighborhoodId]; {
		case proposed.BaseVersion > 0:
		case isSigned:
			proposed.Neighborhood = number
		case isTaken[proposed.Neighborhood]:
			proposed.Neighborhood, nextNumber = nextNumber, nextNumber+1
		}
	}
}

func (r *Review) isReset() bool { return r.proposal.Kind == enrollmentpb.RosterProposal_KIND_RESET }

// findStart sets the interval from which the proposal's changes take effect, unless one must wait for an earlier one.
func (r *Review) findStart() error {
	p, lead := r.proposal, uint32(0)
	r.maxStart = r.addDuration(r.currentInterval+1, enrollmentpb.MaxNotice+r.authority.extraNotice)
	limit := r.maxStart
	if len(r.archive.NumberById) == 0 {
		limit = r.addDuration(r.currentInterval+1, enrollmentpb.MaxLead)
	}
	if slices.ContainsFunc(r.entries, func(e *entry) bool {
		_, isSigned := r.archive.NumberById[e.NeighborhoodId]
		return isSigned || e.BaseVersion > 0
	}) {
		lead = roster.MinLead
	}
	notice := p.EffectiveInterval - min(p.PlannedInterval, p.EffectiveInterval)
	if r.start = p.EffectiveInterval; p.IsRelative || r.start < r.currentInterval+lead {
		r.start = max(r.currentInterval+min(notice, r.maxStart-r.currentInterval), r.currentInterval+lead+1)
	}
	switch {
	case r.start > limit:
		return fmt.Errorf("the proposal takes effect at %s, expected at most %s by this machine's time of %s",
			r.formatInterval(r.start), r.formatInterval(limit), formatTime(r.authority.now))
	case p.ExpiryInterval <= p.EffectiveInterval:
		return errors.New("the proposal's rosters expire before they take effect")
	case p.ExpiryInterval > r.addDuration(p.EffectiveInterval, roster.MaxEpochLength):
		return fmt.Errorf("the proposal's rosters expire over %d days after they take effect",
			roster.MaxEpochLength/day)
	}
	return nil
}

// compareBase is the compare of compare-and-swap. It sets c.center and c.isSuperseding.
func (c *change) compareBase() error {
	r, p := c.review, c.proposed
	// The center lacks a neighborhood that was closed before its file was applied.
	isCurrent := bytes.Equal(p.BaseDigest, c.previous.ComputeDigest()) ||
		len(p.BaseDigest) == 0 && c.previous.IsClosing()
	switch number, isSigned := r.archive.NumberById[p.NeighborhoodId]; {
	case isSigned && number != p.Neighborhood:
		return fmt.Errorf("its number is %d, not %d", number, p.Neighborhood)
	case c.previous != nil && c.previous.NeighborhoodID != p.NeighborhoodId:
		return fmt.Errorf("neighborhood number %d has the ID %q", p.Neighborhood, c.previous.NeighborhoodID)
	case p.BaseVersion > c.getPreviousVersion() && !r.isReset():
		return describeMissingVersion(p.BaseVersion, c.getPreviousVersion())
	case r.proposal.Kind == enrollmentpb.RosterProposal_KIND_CHANGE && !isCurrent:
		return enrollmentpb.ErrNotApplied
	}
	c.isSuperseding = r.isReset() || !isCurrent ||
		r.proposal.Kind == enrollmentpb.RosterProposal_KIND_SUPERSEDE && p.BringsForward && c.hasScheduledChange()
	if isCurrent || len(p.BaseDigest) == 0 {
		if len(p.BaseDigest) > 0 {
			c.center = c.previous
		}
		return nil
	}
	claimed, err := roster.Parse(p.BaseRoster)
	if err != nil {
		return fmt.Errorf("the center's roster: %w", err)
	}
	if c.isGenuine(claimed) {
		c.center = claimed
	} else if !r.isReset() {
		return errors.New("this authority has not signed the center's roster; run fogsum roster reset")
	}
	return nil
}

// isGenuine reports whether this authority has signed claimed for this neighborhood. An archive before version 5
// lacks the digests of replaced versions, so the certificate in use counts too.
func (c *change) isGenuine(claimed *roster.Roster) bool {
	digest := claimed.ComputeDigest()
	isArchived := slices.ContainsFunc(c.history.RosterDigests, func(d []byte) bool { return bytes.Equal(d, digest) })
	return claimed.Neighborhood == c.proposed.Neighborhood && uint32(claimed.Version) == c.proposed.BaseVersion &&
		c.proposed.BaseVersion <= c.getPreviousVersion() && claimed.Verify(c.review.deployment) == nil &&
		(isArchived || claimed.Certificate.GetRank() >= c.review.certificate.GetRank())
}

func (c *change) getPreviousVersion() uint32 {
	if c.previous == nil {
		return 0
	}
	return uint32(c.previous.Version)
}

// getCenterVersion returns the last signed version that the center is said to hold.
func (c *change) getCenterVersion() uint32 {
	if c.center == nil {
		return 0
	}
	return uint32(c.center.Version)
}

// findLastChange returns the last interval up to limit from which a signed change takes effect, or 0.
func (c *change) findLastChange(limit uint32) (last uint32) {
	if c.history.LastChangeInterval <= limit {
		last = c.history.LastChangeInterval
	}
	if len(c.schedule) > 0 {
		for next := c.schedule[0].FirstInterval; next != 0 && next <= limit; next = c.schedule.FindNextChange(next) {
			last = max(last, next)
		}
	}
	return last
}

// hasScheduledChange reports whether a signed change is further ahead than any notice. Only an earlier release, a
// deployment's first proposal or a clock that was ahead signs one.
func (c *change) hasScheduledChange() bool {
	return c.findLastChange(math.MaxUint32) > c.review.maxStart
}

// isOnlyRenewing reports whether the center's members and settings stay, so that the next epoch can wait for its turn.
func (c *change) isOnlyRenewing() bool {
	if c.previous == nil || c.previous.IsClosing() || c.review.isReset() || c.findEpochRequest() != "" ||
		len(c.added)+len(c.removed) > 0 {
		return false
	}
	return !c.isSuperseding || c.proposed.RenewalInterval != 0 && !c.hasScheduledChange() &&
		c.center != nil && c.history.LastChangeVersion <= c.getCenterVersion() &&
		c.findFirstMissedStart() >= c.review.start &&
		slices.ContainsFunc(c.schedule, func(r *roster.Roster) bool { return r.Header == c.center.Header })
}

// findFirstMissedStart returns the lowest start of the epochs that c.center lacks, or math.MaxUint32. The center may
// still get those, so a renewal must not start after it: later amendments would skip them.
func (c *change) findFirstMissedStart() uint32 {
	first := uint32(math.MaxUint32)
	for epoch, start := range c.history.EpochStarts {
		if epoch > uint32(c.center.Epoch) {
			first = min(first, start)
		}
	}
	return first
}

// chooseStart sets c.firstInterval, and c.renewalInterval if a routine epoch is due.
func (c *change) chooseStart() error {
	r, isOnlyRenewing := c.review, c.isOnlyRenewing()
	c.firstInterval = max(r.start, c.findLastChange(r.maxStart))
	switch {
	case isOnlyRenewing:
		c.firstInterval = max(r.start, c.findLastChange(math.MaxUint32))
	case c.hasScheduledChange() && !c.isSuperseding:
		return fmt.Errorf("a change is scheduled for %s; plan this one from 48 hours before that, or run "+
			"fogsum roster supersede with its name, which brings the scheduled one forward",
			r.formatInterval(c.findLastChange(math.MaxUint32)))
	}
	isDue := c.proposed.RenewalInterval != 0 && c.center != nil && !c.isClosing()
	// A renewal leaves no gap after the latest roster.
	if c.waitsForDraw = isDue && !c.isSuperseding && c.canWaitForDraw(); isDue && !c.waitsForDraw {
		c.renewalInterval = max(c.firstInterval, min(c.proposed.RenewalInterval, c.center.ExpiryInterval,
			c.findFirstMissedStart(), r.addDuration(r.currentInterval, enrollmentpb.MaxLead)))
	}
	if c.isRenewal = isOnlyRenewing; isOnlyRenewing {
		c.firstInterval = max(c.firstInterval, c.renewalInterval)
	}
	return nil
}

func (c *change) linkWith(other *change) {
	if !slices.Contains(c.linked, other) {
		c.linked, other.linked = append(c.linked, other), append(other.linked, c)
	}
}

// linkMoves links the sides of each move of the proposal, and of each signed move that it carries.
func (c *change) linkMoves() error {
	r := c.review
	for _, member := range c.joining {
		if current := c.getIdentity(member).GetCurrent(); current != nil && !c.isLocal(current) {
			if source := r.changeByNumber[current.Neighborhood]; source != nil && source.isLeaving[member.Key] {
				c.linkWith(source)
			}
		}
	}
	for _, number := range slices.Sorted(maps.Keys(c.history.Moves)) {
		move, other := c.history.Moves[number], r.changeByNumber[number]
		switch {
		case !c.isSuperseding || move.Version <= c.getCenterVersion() && move.Interval <= r.maxStart:
		case other == nil || move.Interval > r.maxStart && !other.isSuperseding:
			return fmt.Errorf("its signed move with %q is %w",
				r.getNeighborhood(number).schedule.GetLatest().NeighborhoodID, enrollmentpb.ErrOneSidedMove)
		case other.isSuperseding:
			c.linkWith(other)
		}
	}
	return nil
}

// alignMoves postpones each side of a move as far as the other.
func (b *batch) alignMoves() {
	for pending := slices.Clone(b.changes); len(pending) > 0; pending = pending[1:] {
		for _, other := range pending[0].linked {
			if other.firstInterval < pending[0].firstInterval && !pending[0].isRenewal {
				other.firstInterval, pending = pending[0].firstInterval, append(pending, other)
			}
		}
	}
}

// checkReopening refuses meters for a neighborhood whose closure the center has, and that takes effect first.
func (c *change) checkReopening() error {
	if !c.isSuperseding && !c.isClosing() && c.center != nil && c.center.IsClosing() &&
		c.center.FirstInterval < c.firstInterval {
		return fmt.Errorf("it is closed from %s", c.review.formatInterval(c.center.FirstInterval))
	}
	return nil
}

// isRedundant reports whether the signed rosters already do what is proposed.
func (c *change) isRedundant() bool {
	switch {
	case !c.isClosing():
		return c.isRenewal && c.renewalInterval == 0
	case c.previous != nil && !c.previous.IsClosing():
		return false
	case c.proposed.BaseVersion == 0:
		return true
	}
	// A closure is signed again if the center lacks it, or needs it under other keys before it takes effect.
	if claimed, err := roster.Parse(c.proposed.BaseRoster); err == nil && c.isSuperseding {
		return claimed.IsClosing() && claimed.FirstInterval < c.firstInterval
	}
	return !c.proposed.Rotate || c.previous == nil || c.previous.FirstInterval < c.firstInterval
}
