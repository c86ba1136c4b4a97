package authority

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

// change is what a proposal adds to the chain of one neighborhood. Each stage of batch.runStages sets one group
// of its fields.
type change struct {
	review   *batch
	proposed *enrollmentpb.ProposedRoster
	stored   *neighborhood
	// schedule ends with previous, which is the last signed roster or nil.
	schedule roster.Schedule
	previous *roster.Roster
	// history is a copy of the archive's, brought up to the present.
	history *enrollmentpb.NeighborhoodHistory
	// seed selects the committee of a new epoch. Only buildRosters reads it.
	seed roster.Seed

	// center is the center's latest roster. It is nil if the center has none, or a forged one.
	center *roster.Roster
	// isSuperseding means that the center may lack previous, so that only a new epoch can follow.
	isSuperseding bool

	// members is the resulting membership. added and removed are its difference from previous, so a meter whose key
	// or ID changes is in both.
	members, added, removed []roster.Member
	// joining lists the members that the registry does not have in this neighborhood.
	joining []roster.Member
	// isLeaving has the keys whose enrollment the change ends.
	isLeaving map[keys.Public]bool
	// labels are those of members. labelProblem, unless it is nil, is why the proposed ones are not used.
	labels       roster.Labels
	labelProblem error

	// renewalInterval is the start of a routine epoch, or 0. If isRenewal, the change has nothing else.
	firstInterval, renewalInterval uint32
	isRenewal                      bool
	// waitsForDraw means that the proposed renewal is left to a later proposal.
	waitsForDraw bool
	// linked has the other sides of its moves.
	linked []*change

	// Each of these may be nil. They are signed in this order, and an amendment has no backfill.
	amendment       *roster.Amendment
	backfill, epoch *roster.Spec
	epochReason     string
	// keyOrigin is the interval from which the lifetime of the keys in epoch counts, or 0 for its own start.
	keyOrigin uint32
	// retainedKeys has an entry for each of removed that has a key for its next epoch.
	// restoredKeys has one for each joining member whose retained key epoch lists.
	retainedKeys, restoredKeys map[keys.Public]*enrollmentpb.RetainedKey
	// hasPlaceholderKeys means that epoch is a reset that yields no total.
	hasPlaceholderKeys bool
	violations         []Violation

	// rosters are unsigned, and end with next. Both are nil if the change violates RuleRegistry.
	rosters roster.Schedule
	next    *roster.Roster
}

// compareMembers applies the proposed operation to the last signed members.
func (c *change) compareMembers() error {
	operation, err := c.proposed.ParseOperation()
	_, limits := c.proposed.ApplySettings(c.previous)
	if err := cmp.Or(err, roster.ValidateID(c.proposed.NeighborhoodId), limits.Validate()); err != nil {
		return err
	}
	remaining := c.previous.ListRemainingMembers()
	if c.members = operation.ApplyToMembers(remaining); len(c.members) > roster.MaxInitialMemberCount {
		return fmt.Errorf("would have %d meters, expected at most %d", len(c.members), roster.MaxInitialMemberCount)
	}
	c.added, c.removed = roster.SubtractMembers(c.members, remaining), roster.SubtractMembers(remaining, c.members)
	c.isLeaving = map[keys.Public]bool{}
	for _, member := range c.removed {
		c.isLeaving[member.Key] = true
	}
	if c.isSuperseding && c.hasScheduledChange() { // It brings those removals forward, which the rules must see.
		for _, key := range c.listScheduledRemovals() {
			c.isLeaving[key] = true
		}
	}
	for _, member := range c.members {
		delete(c.isLeaving, member.Key)
		if current := c.getIdentity(member).GetCurrent(); !c.isLocal(current) || current.UntilInterval != 0 {
			c.joining = append(c.joining, member)
		}
	}
	c.chooseLabels()
	return nil
}

func (c *change) isClosing() bool { return len(c.members) == 0 }

// listScheduledRemovals returns the keys whose enrollment here ends after maxStart.
func (c *change) listScheduledRemovals() (removed []keys.Public) {
	current := slices.Collect(maps.Keys(c.stored.identities))
	for _, key := range slices.AppendSeq(current, maps.Keys(c.stored.formerKeys)) {
		if c.findLocalEnrollment(key).GetUntilInterval() > c.review.maxStart {
			removed = append(removed, key)
		}
	}
	return removed
}

func (c *change) getIdentity(member roster.Member) *enrollmentpb.MeterIdentity {
	if meter := c.stored.identities[member.Key]; meter != nil {
		return meter
	}
	return c.review.findIdentity(member.Key)
}

// isLocal reports whether enrollment, which may be nil, is in this neighborhood.
func (c *change) isLocal(enrollment *enrollmentpb.MeterEnrollment) bool {
	return enrollment != nil && enrollment.Neighborhood == c.proposed.Neighborhood
}

// findLocalEnrollment returns the last enrollment of key in this neighborhood, or nil.
func (c *change) findLocalEnrollment(key keys.Public) *enrollmentpb.MeterEnrollment {
	meter := c.getIdentity(roster.Member{Key: key})
	for _, enrollment := range []*enrollmentpb.MeterEnrollment{meter.GetCurrent(), meter.GetFormer()} {
		if c.isLocal(enrollment) {
			return enrollment
		}
	}
	return nil
}

// chooseRosters decides between a new epoch, and an amendment with or without a renewal.
func (c *change) chooseRosters() {
	first := c.firstInterval
	if c.epochReason = c.findEpochReason(); c.epochReason == "" {
		c.amendment = &roster.Amendment{
			Interval: first, IssuedInterval: c.review.currentInterval, Add: c.added, Labels: c.labels,
		}
		for _, member := range c.removed {
			c.amendment.Remove = append(c.amendment.Remove, member.ID)
		}
		if c.renewalInterval == 0 {
			return
		}
		c.epochReason, first = "renewal", max(first, c.renewalInterval)
	}
	p := c.review.proposal
	c.epoch = &roster.Spec{
		Neighborhood: c.proposed.Neighborhood, NeighborhoodID: c.proposed.NeighborhoodId,
		Members:       slices.Clone(c.members),
		FirstInterval: first, ExpiryInterval: first + p.ExpiryInterval - p.EffectiveInterval,
		IssuedInterval: c.review.currentInterval, Labels: c.labels, HasReactive: c.proposed.ApplyReactive(c.previous),
	}
	c.epoch.Scheme, c.epoch.Limits = c.proposed.ApplySettings(c.previous)
}

// findEpochRequest returns why the operator asks for a new epoch, or "".
func (c *change) findEpochRequest() string {
	switch id, limits := c.proposed.ApplySettings(c.previous); {
	case id != c.previous.Scheme:
		return fmt.Sprintf("the scheme was %s", c.previous.Scheme)
	case limits != c.previous.Limits:
		return "the limits were " + formatLimits(c.previous.Limits)
	case c.startsReactive():
		return "reactive energy begins"
	case c.endsReactive():
		return "reactive energy ends"
	case c.proposed.Rotate:
		return "rotation"
	}
	return c.describeLabelChange()
}

// findEpochReason returns why an amendment will not do, or "".
func (c *change) findEpochReason() string {
	switch {
	case c.isClosing():
		return "closure"
	case c.previous == nil:
		return "first roster"
	case c.review.isReset():
		return "reset"
	case c.isSuperseding:
		return fmt.Sprintf("it supersedes version %d", c.previous.Version)
	case c.previous.IsClosing():
		return "it undoes the closure"
	case c.isRenewal:
		return "renewal"
	}
	reason := c.findEpochRequest()
	for _, r := range c.schedule.SelectFrom(c.firstInterval) {
		reason = cmp.Or(reason, c.findAmendmentConflict(r))
	}
	return reason
}

func (c *change) findAmendmentConflict(amended *roster.Roster) string {
	switch {
	case amended.Format == roster.LegacyFormat:
		return "the previous roster has no epoch keys"
	case amended.ExpiryInterval <= c.firstInterval:
		return "the previous roster expires first"
	case amended.CountChanges()+len(c.added)+len(c.removed) > amended.GetChangeLimit():
		return fmt.Sprintf("an epoch of this size allows %d joins and removals", amended.GetChangeLimit())
	case c.wouldThinCommittee(amended):
		return "too few share holders would remain"
	}
	usedIDs, usedKeys := map[string]bool{}, map[keys.Public]bool{}
	for _, member := range amended.Members {
		usedIDs[member.ID], usedKeys[member.Key] = true, true
	}
	for _, member := range c.added {
		if usedIDs[member.ID] || usedKeys[member.Key] {
			return fmt.Sprintf("the ID or key of meter %q is already in the epoch", member.ID)
		}
	}
	return c.findLabelConflict(amended)
}

// buildRosters draws the committee, and sets c.rosters and c.next. Ranks depend only on the seed and the meter IDs,
// so a backfill with the seed of the next epoch is no additional draw.
func (c *change) buildRosters() (err error) {
	if c.amendment != nil {
		if c.rosters, err = c.schedule.Amend(*c.amendment); err != nil {
			return err
		}
	}
	if c.epoch != nil {
		c.epoch.Newcomers = c.findNewcomers(c.epoch.Members)
	}
	c.next = cmp.Or(c.rosters.GetLatest(), c.previous, &roster.Roster{})
	for _, spec := range []*roster.Spec{c.backfill, c.epoch} {
		if spec == nil {
			continue
		}
		spec.Epoch, spec.Version, spec.IsPreview = c.next.Epoch+1, c.next.Version+1, c.review.isPreview
		if c.next, err = roster.New(*spec, bytes.NewReader(c.seed[:])); errors.Is(err, roster.ErrTooFewKeys) {
			return fmt.Errorf("%w; meters take up to a day to upload their next keys after a renewal or another new "+
				"epoch is applied, so plan it again then", err)
		} else if err != nil {
			return err
		}
		c.rosters = append(c.rosters, c.next)
	}
	return nil
}

// addDuration returns the last interval that starts at most duration after interval does.
func (r *Review) addDuration(interval uint32, duration time.Duration) uint32 {
	return r.deployment.Timing.IntervalAt(r.deployment.Timing.StartTime(interval).Add(duration))
}
