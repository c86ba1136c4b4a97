package node

import (
	"bytes"
	"slices"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/fog/diagnosis"
	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// An excluded meter's report is stored and tested, but joins a total only if that report
// passes, or the meter is released, before the seal.
// A suspect's report joins at once, and may be removed before the seal.

// aggregateReport adds a report to the aggregate of t unless its meter is excluded, and
// submits it for a test if the meter needs one. An error means that it is malformed.
func (l *leader) aggregateReport(t *total, slot int, payload, offsets []byte) (isIncluded bool, err error) {
	if stored := t.getReports().Get(slot); len(stored) > 0 {
		payload = stored // A meter must not have one report tested and another aggregated.
	}
	d := l.findDiagnosis(t.group, t.epoch)
	selected, isIncluded := d.selectOffsets(slot, t.interval, offsets)
	switch {
	case t.aggregator == nil:
	case isIncluded:
		err = t.aggregator.Add(payload, selected)
	default:
		// The stored offsets may be what is malformed, and the test asks for them again.
		err = t.epoch.Scheme.NewAggregator().Add(payload, make([]byte, len(offsets)))
	}
	if err != nil {
		t.group.Logger.Warn("malformed report", "interval", t.interval, "meter", t.epoch.Roster.Members[slot].ID,
			"error", err)
		if l.hasCurrentDiagnoses(t.group) {
			l.ensureDiagnosis(t).AddMalformedReport(slot, t.interval)
		}
		return false, err
	}
	if d != nil {
		d.AddReport(diagnosis.Report{Slot: slot, Interval: t.interval, Payload: payload, Offsets: offsets})
	}
	return isIncluded, nil
}

// isInDoubt reports whether the report of m for interval may be left out, and so gets no receipt.
func (l *leader) isInDoubt(m replica.Meter, interval uint32) bool {
	d := l.findDiagnosis(m.Neighborhood, m.Epoch)
	return d != nil && (d.IsReportExcluded(m.Slot, interval) || d.ListSuspects(interval).Contains(m.Slot))
}

// applyQuarantine updates the open totals after a change of the excluded meters.
func (l *leader) applyQuarantine(d *activeDiagnosis) {
	excluded := d.ListExcluded()
	if !bytes.Equal(excluded, d.excluded) {
		d.group.Logger.Warn("quarantine changed", "epoch", d.epoch.Roster.Epoch,
			"slots", slices.Collect(excluded.All()))
	} else if d.revision == d.GetRevision() {
		return
	}
	l.repeatEarlierTests(d, d.excluded.Subtract(excluded))
	d.excluded, d.revision = excluded, d.GetRevision()
	for _, state := range getServed(d.epoch).Totals {
		t := getServed(d.epoch).totals[state.Interval]
		l.removeReports(t, d.ListExcludedReports(t.interval))
		t.examinedCount, l.term.IsStale = 0, true
	}
	l.mesh.Timer.WakeBy(l.mesh.Timer.Now)
}

// shareProbation applies the new probations of d to the other epochs that have begun, and may seal another total.
// An epoch that begins later copies the record of its predecessor.
func (l *leader) shareProbation(d *activeDiagnosis) {
	for slot := range d.TakeNewProbation().All() {
		for alias := range (d.group.GetMeter(d.epoch, slot)).IterateAliases {
			e := alias.Epoch
			if getServed(e) != getServed(d.epoch) && e.Roster.FirstInterval < l.openInterval &&
				(e.Roster.Epoch > d.epoch.Roster.Epoch || len(getServed(e).Totals) > 0) {
				l.ensureEpochDiagnosis(d.group, e).AdoptProbation(alias.Slot)
			}
		}
	}
}

// repeatEarlierTests follows the release of slots in d. In an earlier epoch, no new report would cause their test.
func (l *leader) repeatEarlierTests(d *activeDiagnosis, slots slotset.Set) {
	for _, earlier := range l.diagnoses {
		if earlier.group != d.group || earlier.epoch.Roster.Epoch >= d.epoch.Roster.Epoch {
			continue
		}
		for slot, member := range d.epoch.Roster.Members {
			if slots.Contains(slot) {
				earlier.RepeatEndedTests(earlier.epoch.FindSlot(member.Key))
			}
		}
	}
}

// removeReports leaves out the reports of slots.
func (l *leader) removeReports(t *total, slots slotset.Set) {
	if removed := t.GetReported().Intersect(slots); len(removed) > 0 {
		if t.RemoveReports(removed); t.aggregator != nil {
			l.aggregateAgain(t)
		}
	}
}

// aggregateAgain computes the aggregate of t from its stored reports, and leaves out the malformed ones.
func (l *leader) aggregateAgain(t *total) {
	var aggregated slotset.Set
	t.aggregator, aggregated = l.combineStoredReports(t, t.GetReported())
	t.RemoveReports(t.GetReported().Subtract(aggregated))
}

// combineStoredReports returns the aggregate of those of slots that are not excluded, and have
// a valid stored report for t.
func (l *leader) combineStoredReports(t *total, slots slotset.Set) (_ scheme.Aggregator, aggregated slotset.Set) {
	aggregator, d := t.epoch.Scheme.NewAggregator(), l.findDiagnosis(t.group, t.epoch)
	for report := range l.iterateStoredReports(t) {
		offsets, isIncluded := d.selectOffsets(report.Slot, t.interval, report.Offsets)
		if isIncluded && slots.Contains(report.Slot) && aggregator.Add(report.Payload, offsets) == nil {
			aggregated.Add(report.Slot)
		}
	}
	return aggregator, aggregated
}

// awaitsTests reports whether the seal of t waits for the results of suspects, which it does for
// as long as the deadline permits. Before the cutoff no meter may be left out, not even one that
// has failed its test since t was complete.
func (l *leader) awaitsTests(t *total) bool {
	d, now := l.findDiagnosis(t.group, t.epoch), l.mesh.Timer.Now
	if d == nil {
		return false
	}
	suspects := t.GetReported().Intersect(d.ListSuspects(t.interval))
	if len(suspects) == 0 && t.CountMissing() == 0 {
		return false
	}
	for slot := range suspects.All() {
		d.RequireTest(diagnosis.Report{
			Slot: slot, Interval: t.interval, Payload: t.getReports().Get(slot),
			Offsets: t.getMeter(slot).GetOffsets(),
		})
	}
	endAt := t.GetCloseTime() + l.timing.Cutoff
	if d.IsTesting(suspects, t.interval) {
		endAt = t.GetLastSealTime()
		t.hasNeededSuspects = t.hasNeededSuspects || now >= endAt && !t.MeetsFloorWithout(suspects)
		if t.hasNeededSuspects {
			endAt += l.timing.Deadline // A late total is better than one that a suspect spoils.
		}
	}
	if now < endAt {
		l.mesh.Timer.WakeBy(endAt)
	}
	return now < endAt
}

// proposeCountWithoutSuspects withholds t provisionally while it waits beyond its last seal time for the tests that
// its floor depends on.
func (l *leader) proposeCountWithoutSuspects(t *total) {
	if d := l.findDiagnosis(t.group, t.epoch); d != nil && !t.MeetsFloorWithout(d.ListSuspects(t.interval)) {
		l.proposeCount(t, d.ListSuspects(t.interval))
	}
}

// removeSuspects leaves out the implicated reports. If t needs some, it leaves out those on probation.
func (l *leader) removeSuspects(t *total) {
	d := l.findDiagnosis(t.group, t.epoch)
	if d == nil {
		return
	}
	suspects := d.ListImplicated(t.interval)
	if !t.MeetsFloorWithout(suspects) {
		suspects = suspects.Intersect(d.ListProbation(t.interval))
	}
	if t.MeetsFloorWithout(suspects) {
		l.removeReports(t, suspects)
	}
}
