package total

// An excluded meter's report is stored and tested, but joins a total only if that report passes, or the meter is
// released, before the freeze. A suspect's report joins at once, and may be removed before the freeze.

import "fogsum.example/fogsum/internal/fog/diagnosis"

// awaitsTests reports whether the proposal of t waits for the tests of its suspects, which it does until
// GetLastSealTime. If a report is missing it also waits for the cutoff, before which no meter may be left out, not even
// one that has failed its test since t was complete.
func (t *Total) awaitsTests(d *diagnosis.Session) bool {
	suspects := t.reported.Intersect(d.ListSuspects(t.Interval))
	if len(suspects) == 0 && t.CountMissing() == 0 {
		return false
	}
	for slot := range suspects.All() {
		d.RequireTest(t.getStoredReport(slot))
	}
	if !d.IsTesting(suspects, t.Interval) {
		return t.waitUntil(t.GetCloseTime() + t.Timing.Cutoff)
	}
	endAt := t.GetLastSealTime()
	t.hasNeededSuspects = t.hasNeededSuspects || t.getTime() >= endAt && !t.meetsFloorWithout(suspects)
	if t.hasNeededSuspects { // A late total is better than one that a suspect makes undecodable.
		endAt += t.Timing.Deadline
	}
	return t.waitUntil(endAt)
}

// countWithoutSuspects withholds t provisionally while it waits beyond GetLastSealTime for tests on which its floor
// depends. It would otherwise have no outcome at its deadline.
func (t *Total) countWithoutSuspects(d *diagnosis.Session) Result {
	suspects := d.ListSuspects(t.Interval)
	if !t.hasNeededSuspects || t.isCountBelowFloor() || t.meetsFloorWithout(suspects) {
		return Result{}
	}
	return Result{Action: ActionCount, Counted: t.reported.Subtract(suspects)}
}

// removeSuspects leaves out the implicated reports. If the floor needs some of them, it leaves out only those of
// meters on probation.
func (t *Total) removeSuspects(d *diagnosis.Session) {
	suspects := d.ListImplicated(t.Interval)
	if !t.meetsFloorWithout(suspects) {
		suspects = suspects.Intersect(d.ListProbation(t.Interval))
	}
	if t.meetsFloorWithout(suspects) {
		t.RemoveReports(suspects)
	}
}

// selectOffsets returns the offsets with which report joins a total, if it does. d may be nil.
func selectOffsets(d *diagnosis.Session, report diagnosis.Report) (offsets []byte, isIncluded bool) {
	if d == nil {
		return report.Offsets, true
	}
	return d.SelectOffsets(report.Slot, report.Offsets), !d.IsReportExcluded(report.Slot, report.Interval)
}
