package roster

import (
	"fmt"
	"math"
	"slices"
)

// Schedule holds the latest roster of each epoch of one neighborhood, except the
// superseded ones. Epochs and first intervals ascend, and so do the versions under one
// certificate. Its methods leave it unchanged.
type Schedule []*Roster

// FindRoster returns the roster whose epoch is in force for interval, or nil. It may
// have expired.
func (s Schedule) FindRoster(interval uint32) *Roster {
	for _, r := range slices.Backward(s) {
		if r.FirstInterval <= interval {
			return r
		}
	}
	return nil
}

// GetLatest returns the roster of the last epoch, or nil.
func (s Schedule) GetLatest() *Roster { return s.FindRoster(math.MaxUint32) }

// SelectFrom returns the rosters that are in force for interval or a later one.
func (s Schedule) SelectFrom(interval uint32) Schedule {
	return s[max(slices.Index(s, s.FindRoster(interval)), 0):]
}

// ListMembers returns the members that are enrolled for interval. It ignores expiry.
func (s Schedule) ListMembers(interval uint32) []Member {
	r := s.FindRoster(interval)
	if r == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(r.Members), func(m Member) bool { return !m.IsEnrolled(interval) })
}

// FindNextChange returns the first interval after interval in which a meter joins or
// leaves, or 0 if there is none. A rotation alone is no such change.
func (s Schedule) FindNextChange(interval uint32) uint32 {
	var boundaries []uint32
	for _, r := range s.SelectFrom(interval) {
		boundaries = append(boundaries, r.FirstInterval)
		for _, member := range r.Members {
			if max(member.From, member.Until) > max(interval, r.FirstInterval) {
				boundaries = append(boundaries, member.From, member.Until)
			}
		}
	}
	slices.Sort(boundaries)
	for _, boundary := range slices.Compact(boundaries) {
		if boundary <= interval {
			continue
		}
		before, after := s.ListMembers(interval), s.ListMembers(boundary)
		if len(before) != len(after) || len(SubtractMembers(before, after)) > 0 {
			return boundary
		}
	}
	return 0
}

// FindLastChange returns the last interval in which a meter joins or leaves, or interval if that is later.
func (s Schedule) FindLastChange(interval uint32) uint32 {
	for next := s.FindNextChange(interval); next != 0; next = s.FindNextChange(interval) {
		interval = next
	}
	return interval
}

// Amend returns the unsigned next version of each roster from amendment.Interval on.
// Every later epoch gets one, so that versions keep ascending. A joining meter spends
// its epoch key on the first epoch, and has a slot without a key in the others. Only
// the last epoch takes amendment.ExpiryInterval.
func (s Schedule) Amend(amendment Amendment) (amended Schedule, err error) {
	for index, r := range s.SelectFrom(amendment.Interval) {
		step := Amendment{
			Interval:       max(amendment.Interval, r.FirstInterval),
			IssuedInterval: max(amendment.IssuedInterval, r.IssuedInterval),
			Labels:         amendment.Labels,
		}
		if r == s.GetLatest() {
			step.ExpiryInterval = amendment.ExpiryInterval
		}
		for _, member := range amendment.Add {
			if index > 0 {
				member = Member{ID: member.ID, Key: member.Key}
			}
			if !r.IsClosing() {
				step.Add = append(step.Add, member)
			}
		}
		for _, member := range r.Members {
			if (member.Until == 0 || member.Until > step.Interval) && slices.Contains(amendment.Remove, member.ID) {
				step.Remove = append(step.Remove, member.ID)
			}
		}
		next, err := r.Amend(step)
		if err != nil {
			return nil, err
		}
		next.Version = s.GetLatest().Version + 1 + uint16(index)
		amended = append(amended, next)
	}
	return amended, nil
}

// CheckNext is CheckSuccessor against the roster of next's epoch, or else the latest. It ignores
// the version of an earlier epoch under a revoked certificate.
func (s Schedule) CheckNext(next *Roster, earliestChange uint32) error {
	var previous *Roster
	for _, r := range s {
		if r.Epoch < next.Epoch && r.IsRevokedBy(next) {
			r = new(*r)
			r.Version = 0
		}
		if next.Version <= r.Version {
			return next.wrapError(fmt.Errorf("version %d is not above the current version %d", next.Version, r.Version))
		}
		if previous == nil || previous.Epoch != next.Epoch {
			previous = r
		}
	}
	return CheckSuccessor(previous, next, earliestChange)
}

// IsBackfill reports whether next is an epoch between the expiry of s and following, which may be nil. No meter has
// encrypted its intervals, so it needs no notice if following, which does, is stored with it. A closure that
// following supersedes is ignored.
func (s Schedule) IsBackfill(next, following *Roster) bool {
	latest := s.GetLatest()
	if latest == nil || following == nil || latest.Epoch >= next.Epoch {
		return false
	}
	if latest.IsClosing() && following.FirstInterval <= latest.FirstInterval {
		return s[:len(s)-1].IsBackfill(next, following)
	}
	return following.Neighborhood == next.Neighborhood && next.Epoch < following.Epoch &&
		latest.ExpiryInterval <= next.FirstInterval && following.FirstInterval <= next.ExpiryInterval
}

// Put returns s with next, which replaces the roster of its epoch, or supersedes the
// epochs that do not start before it.
func (s Schedule) Put(next *Roster) Schedule {
	s = slices.Clone(s)
	if index := slices.IndexFunc(s, func(r *Roster) bool { return r.Epoch == next.Epoch }); index >= 0 {
		s[index] = next
		return s
	}
	return append(slices.DeleteFunc(s, func(r *Roster) bool { return r.FirstInterval >= next.FirstInterval }), next)
}
