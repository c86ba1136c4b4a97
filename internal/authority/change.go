package authority

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"fmt"
	"math"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

// change is the step from the last signed roster of one neighborhood, which is
// nil if there is none, to the proposed one.
type change struct {
	review   *Review
	proposed *enrollmentpb.ProposedRoster
	// firstInterval is the proposed one, unless the change is postponed: see queue.go.
	firstInterval uint32
	// centerVersion is the last version that the center is known to hold.
	centerVersion uint32
	// claimedVersion is the center's version when a reset was planned.
	claimedVersion uint32
	// isAbandoning means that the center can no longer accept the rosters after centerVersion.
	isAbandoning bool
	// isDiscarding means that the proposal does not list this closure: see discard.go.
	isDiscarding bool
	spec         roster.Spec
	// keyOrigin is the history's next KeyOriginInterval, if next starts an epoch.
	keyOrigin uint32
	// next is unsigned. It is nil if the change violates RuleRegistry.
	previous, next *roster.Roster
	// schedule ends with previous, and rosters, which are to be signed, with next.
	schedule, rosters roster.Schedule
	// finalMembers differs from spec.Members if isPreceding: see precede.go.
	finalMembers []roster.Member
	isPreceding  bool
	// carriedRemovals are the scheduled changes, if the epoch that replaces abandoned rosters precedes them.
	carriedRemovals []roster.Amendment
	// history is a copy of the archive's, brought up to the present.
	history *enrollmentpb.NeighborhoodHistory
	// added and removed are the difference from previous. A meter whose key or ID
	// changes is in both.
	added, removed []roster.Member
	// joining lists the members that the registry does not have in this neighborhood.
	joining []roster.Member
	// isLeaving has the keys whose enrollment the change ends.
	isLeaving map[keys.Public]bool
	// linked has the other sides of its moves, also of abandoned ones.
	linked []*change
	// epochReason says why next starts an epoch. It is "" for an amendment.
	epochReason string
	violations  []Violation
	// hasPlaceholderKeys means that next is a reset that yields no total.
	hasPlaceholderKeys bool
	// omitsExtension means that an extension of previous would be useless, or spend keys of next.
	omitsExtension bool
	// backfill is nil unless an epoch precedes next: see expiry.go.
	backfill *roster.Spec
}

// compareMembers validates the proposed roster, and finds how it differs from the archive.
func (c *change) compareMembers() (err error) {
	if c.spec, err = c.review.parseSpec(c.proposed, c.firstInterval); err != nil {
		return err
	}
	var remaining []roster.Member
	if c.previous != nil {
		remaining = c.previous.ListRemainingMembers()
		c.spec.Epoch, c.spec.Version = c.previous.Epoch+1, c.previous.Version+1
		if c.proposed.KeepsScheme {
			c.spec.Scheme = c.previous.Scheme
		}
		if c.proposed.KeepsLimits {
			c.spec.Limits = c.previous.Limits
		}
		if c.previous.NeighborhoodID != c.spec.NeighborhoodID {
			return fmt.Errorf("neighborhood number %d has the ID %q", c.spec.Neighborhood, c.previous.NeighborhoodID)
		}
	}
	if c.proposed.BaseVersion >= uint32(c.spec.Version) {
		return fmt.Errorf("the operator holds version %d, but this archive ends at version %d; use the latest copy "+
			"of the authority's directory or, if a stolen key signed that version, run fogsum roster reset",
			c.proposed.BaseVersion, c.spec.Version-1)
	}
	if c.proposed.IsReset {
		c.spec.Members = c.listArchivedMembers()
	} else if c.isBehind() || c.isPostponed() {
		if err := c.mergeChanges(); err != nil {
			return err
		}
	}
	if count := len(c.spec.Members); count > roster.MaxInitialMemberCount ||
		count == 0 && c.previous == nil && !c.proposed.IsReset {
		return fmt.Errorf("would have %d meters, expected 1 to %d", count, roster.MaxInitialMemberCount)
	}
	c.added = roster.SubtractMembers(c.spec.Members, remaining)
	c.removed = roster.SubtractMembers(remaining, c.spec.Members)
	c.finalMembers = c.spec.Members
	if err := c.rebaseOnSchedule(); err != nil {
		return err
	}
	c.isLeaving, c.joining = c.findSupersededRemovals(), nil
	for _, member := range c.removed {
		c.isLeaving[member.Key] = true
	}
	for _, member := range c.finalMembers {
		delete(c.isLeaving, member.Key)
		if current := c.getIdentity(member).GetCurrent(); !c.isLocal(current) || current.UntilInterval != 0 {
			c.joining = append(c.joining, member)
		}
	}
	return nil
}

func (c *change) getIdentity(member roster.Member) *enrollmentpb.MeterIdentity {
	return c.review.authority.registry[member.Key]
}

// isLocal reports whether enrollment, which may be nil, is in this neighborhood.
func (c *change) isLocal(enrollment *enrollmentpb.MeterEnrollment) bool {
	return enrollment != nil && enrollment.Neighborhood == c.spec.Neighborhood
}

func (c *change) wrapError(err error) error {
	return fmt.Errorf("neighborhood %.128q: %w", c.proposed.NeighborhoodId, err)
}

// buildRosters returns the unsigned next rosters: amendments, or a new epoch.
func (c *change) buildRosters() (roster.Schedule, error) {
	if c.epochReason == "" {
		return c.schedule.Amend(c.buildAmendment())
	}
	if c.proposed.IsReset {
		if err := c.addPlaceholderKeys(); err != nil {
			return nil, err
		}
	}
	c.spec.Newcomers = c.findNewcomers(c.spec.Members)
	var seed roster.Seed
	rand.Read(seed[:])
	spec := c.spec
	rosters, err := c.buildGapRosters(&spec, seed)
	if err != nil {
		return nil, err
	}
	next, err := roster.New(spec, bytes.NewReader(seed[:]))
	for _, removal := range c.carriedRemovals {
		if err == nil {
			next, err = next.Amend(removal)
		}
	}
	if err != nil {
		return nil, err
	}
	next.Version = spec.Version
	return append(rosters, next), nil
}

// getKeyExpiry returns the interval from which meters refuse the keys in latest.
func (c *change) getKeyExpiry(latest *roster.Roster) uint32 {
	return c.review.addDuration(c.getKeyOrigin(latest), roster.MaxEpochLength)
}

func (c *change) buildAmendment() roster.Amendment {
	amendment := roster.Amendment{
		Interval: c.spec.FirstInterval, IssuedInterval: c.spec.IssuedInterval,
		// Unlike c.added, these have their epoch keys.
		Add:            roster.SubtractMembers(c.spec.Members, c.schedule.ListMembers(c.spec.FirstInterval)),
		ExpiryInterval: max(c.previous.ExpiryInterval, min(c.spec.ExpiryInterval, c.getKeyExpiry(c.previous))),
	}
	for _, member := range c.removed {
		amendment.Remove = append(amendment.Remove, member.ID)
	}
	return amendment
}

func (c *change) findEpochReason() string {
	previous, spec := c.previous, c.spec
	switch {
	case previous == nil:
		return "first roster"
	case c.isClosing():
		return "closure"
	case c.proposed.IsReset:
		return "reset"
	case c.isAbandoning:
		return fmt.Sprintf("version %d was never applied", previous.Version)
	case c.proposed.CancelsScheduled && c.schedule.FindNextChange(spec.FirstInterval-1) != 0:
		return "cancellation"
	case c.schedule.FindRoster(spec.FirstInterval) == nil:
		return "it precedes the first roster"
	case spec.Scheme != previous.Scheme:
		return fmt.Sprintf("the scheme was %s", previous.Scheme)
	case spec.Limits != previous.Limits:
		return "the limits were " + formatLimits(previous.Limits)
	case c.proposed.Rotate:
		return "rotation"
	}
	for _, r := range c.schedule.SelectFrom(spec.FirstInterval) {
		if conflict := c.findAmendmentConflict(r); conflict != "" {
			return conflict
		}
	}
	return ""
}

func (c *change) findAmendmentConflict(previous *roster.Roster) string {
	switch spec := c.spec; {
	case previous.IsClosing() && previous.FirstInterval > spec.FirstInterval:
		return ""
	case previous.Format == roster.LegacyFormat:
		return "the previous roster has no epoch keys"
	case previous.ExpiryInterval <= spec.FirstInterval:
		return "the previous roster expires first"
	case previous.CountChanges()+len(c.added)+len(c.removed) > previous.GetChangeLimit():
		return fmt.Sprintf("an epoch of this size allows %d joins and removals", previous.GetChangeLimit())
	case c.wouldThinCommittee(previous):
		return "too few share holders would remain"
	}
	usedIDs, usedKeys := map[string]bool{}, map[keys.Public]bool{}
	for _, member := range previous.Members {
		usedIDs[member.ID], usedKeys[member.Key] = true, true
	}
	for _, member := range c.added {
		if usedIDs[member.ID] || usedKeys[member.Key] {
			return fmt.Sprintf("the ID or key of meter %q is already in the epoch", member.ID)
		}
	}
	return ""
}

// parseSpec returns proposed as a first roster that starts at first, without epoch keys.
func (r *Review) parseSpec(proposed *enrollmentpb.ProposedRoster, first uint32) (roster.Spec, error) {
	expiry := first + r.proposal.ExpiryInterval - r.proposal.EffectiveInterval
	spec := roster.Spec{
		Neighborhood: proposed.Neighborhood, NeighborhoodID: proposed.NeighborhoodId, Epoch: 1, Version: 1,
		Scheme: scheme.ID(min(proposed.Scheme, math.MaxUint8)), Limits: proposed.GetLimits(),
		FirstInterval: first, ExpiryInterval: expiry, IssuedInterval: min(r.currentInterval, first),
	}
	meterCount := len(proposed.MeterIds)
	switch {
	case len(proposed.MeterKeys) != meterCount*keys.Size:
		return spec, fmt.Errorf("%d bytes of keys for %d meters", len(proposed.MeterKeys), meterCount)
	case len(proposed.EpochKeys) != meterCount:
		return spec, fmt.Errorf("%d epoch key entries for %d meters; propose it again with this version of fogsum",
			len(proposed.EpochKeys), meterCount)
	case first > r.addDuration(r.currentInterval+1, enrollmentpb.MaxLead):
		return spec, fmt.Errorf("takes effect at %s, over %d days after this machine's time of %s",
			r.formatInterval(first), enrollmentpb.MaxLead/day, formatTime(r.authority.now))
	case expiry > r.addDuration(first, roster.MaxEpochLength):
		return spec, fmt.Errorf("expires at %s, over %d days after it takes effect",
			r.formatInterval(expiry), roster.MaxEpochLength/day)
	case expiry <= first:
		return spec, fmt.Errorf("expires at %s, before it takes effect", r.formatInterval(expiry))
	}
	spec.Members = make([]roster.Member, meterCount)
	for index, id := range proposed.MeterIds {
		if err := roster.ValidateID(id); err != nil {
			return spec, fmt.Errorf("meter %w", err)
		}
		spec.Members[index] = roster.Member{ID: id, Key: keys.Public(proposed.MeterKeys[index*keys.Size:])}
	}
	return spec, cmp.Or(roster.ValidateID(spec.NeighborhoodID), spec.Limits.Validate())
}

// addDuration returns the last interval that starts at most duration after interval does.
func (r *Review) addDuration(interval uint32, duration time.Duration) uint32 {
	return r.deployment.Timing.IntervalAt(r.deployment.Timing.StartTime(interval).Add(duration))
}
