package total

// An excluded meter's report is stored and tested, but joins a total only if that report passes, or the meter is
// released, before the freeze. A suspect's report joins at once, and may be removed before the freeze.

import (
	"slices"

	"fogsum.example/fogsum/internal/fog/diagnosis"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// awaitsTests reports whether the proposal of t waits for the tests of its suspects. If a report is missing it also
// waits for the cutoff, before which no meter may be left out, not even one that has failed its test since t was
// complete.
//
// A late total is better than one that lacks a healthy meter or is undecodable, because both are final.
func (t *Total) awaitsTests(d *diagnosis.Session) bool {
	suspects := t.reported.Intersect(d.ListSuspects(t.Interval))
	if len(suspects) == 0 && t.CountMissing() == 0 {
		return false
	}
	for slot := range suspects.All() {
		d.RequireTest(t.getStoredReport(slot))
	}
	isTesting, endAt := d.IsTesting(suspects, t.Interval), t.GetLastSealTime()
	isBlocked := t.needsVerdicts(d, suspects)
	if !isTesting && !isBlocked {
		return t.waitUntil(t.GetCloseTime() + t.Timing.Cutoff)
	}
	t.hasNeededSuspects = t.hasNeededSuspects || t.getTime() >= endAt && !t.meetsFloorWithout(suspects)
	if t.hasNeededSuspects {
		endAt += t.Timing.Deadline
	}
	// A total that would otherwise expire has nothing to lose.
	return t.waitUntil(endAt) || isBlocked && t.waitUntil(t.GetCloseTime()+t.Timing.ScalePeriod(deployment.Retention/2))
}

// needsVerdicts reports whether t waits for tests beyond its deadline: because it would probably be undecodable, or
// because it would leave out a meter that may yet pass. A meter that ignores its tests delays only a late total.
func (t *Total) needsVerdicts(d *diagnosis.Session, suspects slotset.Set) bool {
	implicated := suspects.Intersect(d.ListImplicated(t.Interval))
	switch {
	case !t.meetsFloorWithout(suspects.Intersect(d.ListUnproven())):
		return true
	case t.getTime() >= t.getDeadline():
		return d.MayPass(implicated, t.Interval)
	}
	return d.IsTesting(d.ListReachable(implicated), t.Interval)
}

// withholdForTests withholds t provisionally while it waits for tests beyond the last seal that meets its deadline.
// It would otherwise have no outcome by then.
func (t *Total) withholdForTests(d *diagnosis.Session) Result {
	if t.Neighborhood.Host.Center.GetClusterVersion() >= clusterversion.V6 {
		if t.count.awaitsTests || t.waitUntil(min(t.GetLastSealTime(), t.getWithholdTime())) {
			return Result{}
		}
		return Result{Action: ActionCount, Counted: slices.Clone(t.reported), AwaitsTests: true}
	}
	// Until the finalization, the center withholds only a count below the floor.
	suspects := d.ListSuspects(t.Interval)
	if t.hasNeededSuspects && !t.isCountWithholding() && !t.meetsFloorWithout(suspects) {
		return Result{Action: ActionCount, Counted: t.reported.Subtract(suspects)}
	}
	return Result{}
}

// removeSuspects leaves out the implicated reports. If the floor needs some of them, it leaves out only those of
// meters on probation, even if t then has to wait for other reports.
func (t *Total) removeSuspects(d *diagnosis.Session) {
	suspects := d.ListImplicated(t.Interval)
	if !t.meetsFloorWithout(suspects) {
		suspects = suspects.Intersect(d.ListProbation(t.Interval))
	}
	t.RemoveReports(suspects)
}

// selectOffsets returns the offsets with which report joins a total, if it does. d may be nil.
func selectOffsets(d *diagnosis.Session, report diagnosis.Report) (offsets []byte, isIncluded bool) {
	if d == nil {
		return report.Offsets, true
	}
	return d.SelectOffsets(report.Slot, report.Offsets), !d.IsReportExcluded(report.Slot, report.Interval)
}
