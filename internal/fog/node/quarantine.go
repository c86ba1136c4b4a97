package node

import (
	"bytes"
	"slices"

	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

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
	for _, t := range getServed(d.epoch).Totals {
		t.ApplyQuarantine(d.ListExcludedReports(t.Interval))
		l.term.IsStale = true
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
