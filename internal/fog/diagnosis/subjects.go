package diagnosis

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/protocol/slotset"
)

// subject is a report that needs a test.
type subject struct {
	Report
	// dueAt is the time of its next pass, or of the one that is running. It is never after the last.
	dueAt     time.Duration
	passCount int
	// isRequired means that a total depends on the verdict, so that no newer report replaces the subject.
	isRequired bool
	// isIgnored means that the meter has ignored one of its passes.
	isIgnored bool
}

// meterState is what a session knows of one meter that has needed a test.
type meterState struct {
	subjects []*subject
	// newestInterval is that of its newest subject so far, and judgedInterval that of its newest verdict.
	newestInterval, judgedInterval uint32
	// ignoredCount is the number of passes that it has ignored since it last passed. Each new report
	// raises its ignoredLimit.
	ignoredCount, ignoredLimit int
	// probationCount is the number of intervals for which its probation continues.
	probationCount uint32
}

func (s *Session) ensureMeter(slot int) *meterState {
	if s.meters[slot] == nil {
		s.meters[slot] = &meterState{}
	}
	return s.meters[slot]
}

func (s *Session) listSubjects(slot int) []*subject {
	if m := s.meters[slot]; m != nil {
		return m.subjects
	}
	return nil
}

func (s *Session) findSubject(slot int, interval uint32) *subject {
	for _, subject := range s.listSubjects(slot) {
		if subject.Interval == interval {
			return subject
		}
	}
	return nil
}

// isScheduled reports whether a pass for the subject is running or will follow. subject may be nil.
func (subject *subject) isScheduled() bool { return subject != nil && subject.dueAt != never }

func (s *Session) iterateScheduled(yield func(*subject) bool) {
	for slot := range s.subjectSlots.All() {
		for _, subject := range s.meters[slot].subjects {
			if subject.isScheduled() && !yield(subject) {
				return
			}
		}
	}
}

func (s *Session) addSubject(report Report) *subject {
	report.Payload, report.Offsets = bytes.Clone(report.Payload), bytes.Clone(report.Offsets)
	m, added := s.ensureMeter(report.Slot), &subject{Report: report}
	if m.subjects = append(m.subjects, added); report.Interval > m.newestInterval {
		m.newestInterval, m.ignoredLimit = report.Interval, m.ignoredCount+maxPassCount
	}
	s.subjectSlots.Add(report.Slot)
	s.hasProgressed = true
	return added
}

func (s *Session) removeSubjects(slot int, isObsolete func(*subject) bool) {
	if m := s.meters[slot]; m != nil {
		if m.subjects = slices.DeleteFunc(m.subjects, isObsolete); len(m.subjects) == 0 {
			s.subjectSlots = s.subjectSlots.Subtract(slotset.New(slot))
		}
	}
}

// AddReport schedules a test if the meter needs one, and report is its newest or part of a failed total.
func (s *Session) AddReport(report Report) {
	s.advanceProbation(report.Interval)
	if !s.NeedsTest(report.Slot) {
		return
	}
	if m := s.ensureMeter(report.Slot); report.Interval > m.newestInterval {
		if m.ignoredCount >= maxIgnoredCount {
			s.quarantineMeter(report.Slot, &s.record.Unresponsive)
		}
		s.removeSubjects(report.Slot, func(older *subject) bool { return !older.isRequired })
		s.RepeatUnsettledTests(report.Slot) // The meter has returned, and a total may still wait for it.
		s.addSubject(report)
	}
	if f := s.failures[report.Interval]; f != nil && f.included.Contains(report.Slot) {
		s.RequireTest(report)
	}
}

// RequireTest schedules a test of a report on which a total depends, unless it has a verdict. A
// repeated call has no effect.
func (s *Session) RequireTest(report Report) {
	if v := s.verdicts[report.Interval]; v.passed.Contains(report.Slot) || v.failed.Contains(report.Slot) {
		return
	}
	required := s.findSubject(report.Slot, report.Interval)
	if required == nil {
		required = s.addSubject(report)
	} else if !required.isRequired {
		s.reschedule(required)
	}
	required.isRequired = true
}

// RepeatTest is RequireTest for a total that stays pending without the verdict. It also follows passes that
// had no result, provided that the holders can now give one.
func (s *Session) RepeatTest(report Report) {
	if s.verifiedHolders == nil {
		return
	}
	s.RequireTest(report)
	if repeated := s.findSubject(report.Slot, report.Interval); repeated != nil {
		s.reschedule(repeated)
	}
}

// RepeatEndedTests gives further passes to the reports of the meter in slot that have had theirs without a verdict.
func (s *Session) RepeatEndedTests(slot int) {
	for _, subject := range s.listSubjects(slot) {
		s.reschedule(subject)
	}
}

// RepeatUnsettledTests is RepeatEndedTests for the totals that are not settled, unless the meter is excluded.
func (s *Session) RepeatUnsettledTests(slot int) {
	for _, subject := range s.listSubjects(slot) {
		if !s.IsExcluded(slot) && !s.config.IsSettled(subject.Interval) {
			s.reschedule(subject)
		}
	}
}

func (s *Session) reschedule(ended *subject) {
	if !ended.isScheduled() {
		ended.dueAt, ended.passCount, ended.isIgnored, s.hasProgressed = 0, 0, false, true
	}
}

// IsTesting reports whether the report of one of slots for interval awaits a pass, and its meter has ignored none.
func (s *Session) IsTesting(slots slotset.Set, interval uint32) bool {
	for slot := range slots.All() {
		if subject := s.findSubject(slot, interval); subject.isScheduled() && !subject.isIgnored {
			return true
		}
	}
	return false
}

// MayPass reports whether the report of one of slots for interval awaits a pass, and its meter is not dark.
// Behind a NAT, a meter that has reported in one of the last two intervals may be reachable after its next report.
func (s *Session) MayPass(slots slotset.Set, interval uint32) bool {
	for slot := range slots.All() {
		if s.findSubject(slot, interval).isScheduled() && (s.config.IsReachable(slot) ||
			s.config.HasNAT && s.meters[slot].newestInterval+1 >= s.newestInterval) {
			return true
		}
	}
	return false
}

// ListReachable returns those of slots that a pass would include now.
func (s *Session) ListReachable(slots slotset.Set) (reachable slotset.Set) {
	for slot := range slots.All() {
		if s.config.IsReachable(slot) {
			reachable.Add(slot)
		}
	}
	return reachable
}

// CountScheduled returns the number of meters with a report that awaits a pass.
func (s *Session) CountScheduled() (count int) {
	for slot := range s.subjectSlots.All() {
		if s.HasScheduledTest(slot) {
			count++
		}
	}
	return count
}

// NeedsProof reports whether the meter in slot will be asked to prove its report in the failed total of interval.
func (s *Session) NeedsProof(slot int, interval uint32) bool {
	return s.failures[interval] != nil && s.findSubject(slot, interval).isScheduled()
}

// NeedsPolls reports whether a test may soon have a request for the meter in slot, as its subject or as a holder.
func (s *Session) NeedsPolls(slot int) bool {
	if !s.hasProgressed && s.now >= s.progressedAt+s.config.PollTimeout {
		return false
	}
	if slices.Contains(s.config.Committee, slot) {
		for range s.iterateScheduled {
			return true
		}
		return s.IsActive()
	}
	return s.HasScheduledTest(slot)
}

// HasScheduledTest reports whether a report of the meter in slot awaits a pass.
func (s *Session) HasScheduledTest(slot int) bool {
	return slices.ContainsFunc(s.listSubjects(slot), (*subject).isScheduled)
}

// listDueSlots returns the reachable meters whose subjects of one interval are due: that of an unexplained
// failure if there is one, and otherwise the newest. isPartial means that others are due but unreachable.
func (s *Session) listDueSlots() (slots slotset.Set, interval uint32, isPartial bool) {
	getRank := func(interval uint32) int {
		if s.failures[interval].isUnexplained() {
			return 1
		}
		return 0
	}
	var unreachableIntervals []uint32
	for subject := range s.iterateScheduled {
		order := cmp.Or(getRank(subject.Interval)-getRank(interval), cmp.Compare(subject.Interval, interval))
		switch {
		case subject.dueAt > s.now || order < 0:
		case !s.config.IsReachable(subject.Slot):
			unreachableIntervals = append(unreachableIntervals, subject.Interval)
		case order > 0:
			slots, interval = slotset.New(subject.Slot), subject.Interval
		default:
			slots.Add(subject.Slot)
		}
	}
	return slots, interval, slices.Contains(unreachableIntervals, interval)
}
