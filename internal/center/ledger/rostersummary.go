package ledger

// State keeps no meter's ID or key. They stay in the store, and a summary of each roster answers the questions
// that every total raises. See journal/rosters-on-disk.md.
//
// Invariant: after each command, the stored roster of each epoch in Group.Rosters is the one that was summarized.

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/protocol/partition"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// ErrRosterChanged means that a later command has replaced the roster of a RosterSummary.
var ErrRosterChanged = &Rejection{Message: "a roster has changed during the request: repeat it", IsTransient: true}

// RosterSummary is an immutable description of one roster, without its members.
type RosterSummary struct {
	roster.SignedHeader
	Seed         roster.Seed
	Partition    partition.Partition
	LabelIndexes partition.Indexes
	// Holders has the slots of the committee, and KeylessSlots those that cannot report.
	Holders, KeylessSlots slotset.Set
	// LateKeyCount never falls within an epoch, because late keys are only appended.
	LateKeyCount int
	// IDSize is the total length in bytes of the members' IDs.
	IDSize int
	// changes has the members that join or leave within the epoch, which are at most 5%.
	changes []slotPeriod
	cache   *rosterCache
}

// slotPeriod has the fields of a roster.Member with the same names.
type slotPeriod struct {
	slot        int
	from, until uint32
}

func (s *State) summarizeRoster(r *roster.Roster) *RosterSummary {
	summary := &RosterSummary{
		SignedHeader: *r.GetSignedHeader(), Seed: r.Seed, Holders: slotset.New(r.Committee...),
		Partition: r.Partition, LabelIndexes: r.LabelIndexes, LateKeyCount: len(r.LateKeys), cache: s.rosterCache,
	}
	for slot := range r.Members {
		member := &r.Members[slot]
		if summary.IDSize += len(member.ID); member.From != r.FirstInterval || member.Until != 0 {
			summary.changes = append(summary.changes, slotPeriod{slot, member.From, member.Until})
		}
		if !r.CanReport(slot) {
			summary.KeylessSlots.Add(slot)
		}
	}
	return summary
}

// Enrolled is that of the roster.
func (s *RosterSummary) Enrolled(interval uint32) slotset.Set {
	if interval < s.FirstInterval {
		return slotset.Set{}
	}
	enrolled := slotset.NewFull(s.MemberCount)
	for _, change := range s.changes {
		if !(roster.Member{From: change.from, Until: change.until}).IsEnrolled(interval) {
			enrolled.Remove(change.slot)
		}
	}
	return bytes.TrimRight(enrolled, "\x00")
}

// FindRetired returns the slots whose enrollment has an end.
func (s *RosterSummary) FindRetired() (retired slotset.Set) {
	for _, change := range s.changes {
		if change.until != 0 {
			retired.Add(change.slot)
		}
	}
	return retired
}

// IsRevokedBy is that of the roster.
func (s *RosterSummary) IsRevokedBy(next *roster.Roster) bool {
	return (&roster.Roster{Certificate: s.Certificate}).IsRevokedBy(next)
}

// Read returns the summarized roster, which the caller must not modify. reader must be at least as recent as s.
// The error is ErrRosterChanged if neither it nor the cache still has that roster.
func (s *RosterSummary) Read(reader keyvalue.Reader) (*roster.Roster, error) {
	if cached := s.cache.get(s); cached != nil {
		return cached, nil
	}
	value, found, err := reader.Get(makeKey(prefixRoster, s.Neighborhood, uint32(s.Epoch)))
	if !found {
		return nil, cmp.Or(err, error(ErrRosterChanged))
	}
	r, err := roster.Parse(value)
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(r.Signature, s.Signature) || len(r.LateKeys) < s.LateKeyCount {
		return nil, ErrRosterChanged
	}
	r.LateKeys = slices.Clip(r.LateKeys[:s.LateKeyCount])
	s.cache.put(s, r)
	return r, nil
}

// RosterSummaries describes the elements of a roster.Schedule, and has the same methods.
type RosterSummaries []*RosterSummary

// FindRoster returns the element whose epoch is in force for interval, or nil.
func (s RosterSummaries) FindRoster(interval uint32) *RosterSummary {
	for _, summary := range slices.Backward(s) {
		if summary.FirstInterval <= interval {
			return summary
		}
	}
	return nil
}

// GetLatest returns the last element, or nil.
func (s RosterSummaries) GetLatest() *RosterSummary { return s.FindRoster(math.MaxUint32) }

// SelectFrom returns the elements that are in force for interval or a later one.
func (s RosterSummaries) SelectFrom(interval uint32) RosterSummaries {
	return s[max(slices.Index(s, s.FindRoster(interval)), 0):]
}

// Read returns the result of Read for each element.
func (s RosterSummaries) Read(reader keyvalue.Reader) (roster.Schedule, error) {
	return s.readWith(func(summary *RosterSummary) (*roster.Roster, error) { return summary.Read(reader) })
}

func (s RosterSummaries) readWith(
	read func(*RosterSummary) (*roster.Roster, error),
) (schedule roster.Schedule, err error) {
	schedule = make(roster.Schedule, len(s))
	for index, summary := range s {
		if schedule[index], err = read(summary); err != nil {
			return nil, err
		}
	}
	return schedule, nil
}
