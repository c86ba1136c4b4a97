package quarantine

import (
	"bytes"
	"slices"

	"fogsum.example/fogsum/internal/fog/diagnosis"
	"fogsum.example/fogsum/internal/fog/total"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// FindSession implements total.Quarantine.
func (q *Set) FindSession(t *total.Total) *diagnosis.Session {
	if d := q.findDiagnosis(t.Neighborhood, t.Epoch); d != nil {
		return d.Session
	}
	return nil
}

// EnsureSession implements total.Quarantine. It requires IsCurrent, or the new diagnosis would replace a recorded one.
func (q *Set) EnsureSession(t *total.Total) *diagnosis.Session {
	q.updateDiagnoses()
	return q.ensureDiagnosis(q.mesh.GetEpoch(t.Epoch)).Session
}

// IsCurrent implements total.Quarantine.
func (q *Set) IsCurrent(t *total.Total) bool {
	return q.isCurrent(t.Neighborhood)
}

// IsRecorded implements total.Quarantine.
func (q *Set) IsRecorded(t *total.Total) bool {
	return q.findDiagnosis(t.Neighborhood, t.Epoch).isRecorded()
}

// IsTestingOtherEpoch reports whether another epoch of the neighborhood of t is searching for the meter that has
// spoiled a total. Its suspects are none in the epoch of t, but its probations apply there.
func (q *Set) IsTestingOtherEpoch(t *total.Total) bool {
	return slices.ContainsFunc(q.diagnoses, func(d *epochDiagnosis) bool {
		return d.epoch.Neighborhood == t.Neighborhood && !d.epoch.Latest.IsVersionOf(t.Epoch) && d.IsSearching()
	})
}

// SubmitEpochReports implements total.Quarantine.
func (q *Set) SubmitEpochReports(t *total.Total) {
	d := q.findDiagnosis(t.Neighborhood, t.Epoch)
	d.submitStoredReports()
	q.updateAirtime(d)
}

// submitStoredReports submits the reports of the epoch's totals that are not suspended.
func (d *epochDiagnosis) submitStoredReports() {
	for _, t := range d.epoch.Totals {
		if !t.IsSuspended() {
			for report := range t.IterateStoredReports {
				d.AddReport(report)
			}
		}
	}
}

// submitRetainedReports continues the tests that a previous leader began. Other replicas may
// supply their reports at any time, so it compares retainedCount in every step.
func (d *epochDiagnosis) submitRetainedReports() {
	interval := d.epoch.Neighborhood.GetFirstRetained()
	reports := d.epoch.Neighborhood.GetTable(d.epoch.Latest.GetReportKey(interval))
	if reports.Count() != d.retainedCount && d.epoch.Neighborhood.State.IsSettled(interval) {
		d.retainedCount = reports.Count()
		for report := range total.IterateReports(d.epoch.Neighborhood, d.epoch.Latest, interval, reports) {
			d.AddReport(report)
		}
	}
}

// applyQuarantine updates the open totals after a change of the excluded meters, or of a test's result.
func (q *Set) applyQuarantine(d *epochDiagnosis) {
	excluded := d.ListExcluded()
	if !bytes.Equal(excluded, d.excluded) {
		d.epoch.Neighborhood.Logger.Warn("quarantine changed", "epoch", d.epoch.Latest.Roster.Epoch,
			"meter_count", excluded.Count())
	} else if d.revision == d.GetRevision() {
		return
	}
	q.repeatEarlierTests(d, d.excluded.Subtract(excluded), (*diagnosis.Session).RepeatEndedTests)
	passedOnProbation := slotset.Set(d.GetRecord().Probation).Subtract(d.GetRecord().Suspects).Subtract(excluded)
	q.repeatEarlierTests(d, passedOnProbation, (*diagnosis.Session).RepeatUnsettledTests)
	d.excluded, d.revision = excluded, d.GetRevision()
	for _, t := range d.epoch.Totals {
		t.ApplyQuarantine(d.ListExcludedReports(t.Interval))
		q.mesh.Term.IsStale = true
	}
	q.mesh.Timer.WakeBy(q.mesh.Timer.Now)
}

// shareProbation applies the new probations of d to the other epochs that have begun, and may still seal a total.
// An epoch that begins later copies the record of its predecessor.
func (q *Set) shareProbation(d *epochDiagnosis) {
	for slot := range d.TakeNewProbation().All() {
		for alias := range d.epoch.GetMember(slot).IterateAliases {
			s := alias.Served
			if s != d.epoch && q.hasBegun(s) && (s.Number > d.epoch.Number || len(s.Totals) > 0) {
				q.ensureDiagnosis(s).AdoptProbation(alias.Slot)
			}
		}
	}
}

// repeatEarlierTests calls repeatTests in the earlier epochs for slots, which have been released or have passed in d.
// There, no new report would cause their test.
func (q *Set) repeatEarlierTests(d *epochDiagnosis, slots slotset.Set, repeatTests func(*diagnosis.Session, int)) {
	for _, earlier := range q.diagnoses {
		if earlier.epoch.Neighborhood != d.epoch.Neighborhood || earlier.epoch.Number >= d.epoch.Number {
			continue
		}
		for slot, member := range d.epoch.Latest.Roster.Members {
			if slots.Contains(slot) {
				repeatTests(earlier.Session, earlier.epoch.Latest.FindSlot(member.Key))
			}
		}
	}
}
