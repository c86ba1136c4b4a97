package total

import (
	"fogsum.example/fogsum/internal/fog/wakeup"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// reportSet says which enrolled meters have a report in a total.
type reportSet struct {
	// unusable holds the slots whose report has been malformed or excluded. They are not asked again.
	enrolled, reported, unusable slotset.Set
	enrolledCount, reportedCount int
	// requiredCount is the privacy floor.
	requiredCount int
}

func newReportSet(enrolled slotset.Set, requiredCount int) reportSet {
	return reportSet{enrolled: enrolled, enrolledCount: enrolled.Count(), requiredCount: requiredCount}
}

// GetReported returns the slots that have a report. The caller must not modify it.
func (s *reportSet) GetReported() slotset.Set { return s.reported }

// ListReceived also returns the slots whose report has been left out. Their meters are owed the outcome too.
func (s *reportSet) ListReceived() slotset.Set { return slotset.Unite(s.reported, s.unusable) }

// IsEnrolled reports whether the meter in slot is enrolled for the interval.
func (s *reportSet) IsEnrolled(slot int) bool { return s.enrolled.Contains(slot) }

// CountEnrolled returns the number of enrolled meters.
func (s *reportSet) CountEnrolled() int { return s.enrolledCount }

// CountMissing returns the number of enrolled meters without a usable report.
func (s *reportSet) CountMissing() int { return s.enrolledCount - s.reportedCount }

// MeetsFloor reports whether enough meters have reported for a total.
func (s *reportSet) MeetsFloor() bool { return s.reportedCount >= s.requiredCount }

func (s *reportSet) meetsFloorWithout(slots slotset.Set) bool {
	return s.reported.Subtract(slots).Count() >= s.requiredCount
}

// IterateMissingSlots yields the enrolled slots from which no report has come.
func (s *reportSet) IterateMissingSlots(yield func(int) bool) {
	for slot := range s.enrolled.Subtract(s.reported).All() {
		if !s.unusable.Contains(slot) && !yield(slot) {
			return
		}
	}
}

// IsMissing reports whether no report has come from slot, and one could still join the total.
func (t *Total) IsMissing(slot int) bool {
	return !t.reported.Contains(slot) && t.enrolled.Contains(slot) && !t.unusable.Contains(slot) && !t.IsFrozen()
}

// includeReport adds slot, which reported lacks. The caller has added its report to the aggregate.
func (t *Total) includeReport(slot int) {
	t.markDue()
	t.reported.Add(slot)
	t.timeline.lastReportAt = t.getTime()
	if t.reportedCount++; t.reportedCount == t.requiredCount {
		t.floorMetAt = t.getTime()
	}
	t.applyEvent(eventReportAdded)
}

// excludeReports removes slots, and stops the requests for them. The caller keeps their reports out of the aggregate.
func (t *Total) excludeReports(slots slotset.Set) {
	t.markDue()
	t.unusable, t.reported = slotset.Unite(t.unusable, slots), t.reported.Subtract(slots)
	if t.reportedCount = t.reported.Count(); !t.MeetsFloor() {
		t.floorMetAt = wakeup.Never
		t.applyEvent(eventFloorLost)
	}
}

// CountAllowedMissing returns the number of enrolled meters without which the total still meets its floor.
func (s *reportSet) CountAllowedMissing() int { return s.CountEnrolled() - s.requiredCount }
