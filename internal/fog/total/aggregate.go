package total

// Invariant: a proposed aggregate is computed from the reports of its set alone. No partial
// sum is stored or replicated, so a failover cannot count a report twice.

import (
	"fogsum.example/fogsum/internal/crypto/scheme/parts"
	"fogsum.example/fogsum/internal/fog/diagnosis"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// aggregate is the combined ciphertext of reportCount reports, with one part for each label.
type aggregate struct {
	parts.Aggregator
	reportCount int
}

func (t *Total) newAggregate() *aggregate {
	return &aggregate{Aggregator: parts.NewAggregator(t.Epoch.Scheme, max(t.Epoch.Roster.LabelCount, 1))}
}

// addReport changes nothing if the report is malformed.
func (t *Total) addReport(a *aggregate, report diagnosis.Report, offsets []byte) error {
	if err := a.Aggregator[t.Epoch.Roster.GetLabelIndex(report.Slot)].Add(report.Payload, offsets); err != nil {
		return err
	}
	a.reportCount++
	return nil
}

// GetAggregate returns the combined ciphertext of GetReported. It requires the state Freezing.
func (t *Total) GetAggregate() []byte { return t.aggregate.Bytes() }

// aggregateReport adds report to the aggregate unless its meter is excluded, and submits it for a test if the meter
// needs one. An error means that it is malformed. Unless isIncluded, the slot is no longer requested.
func (t *Total) aggregateReport(report diagnosis.Report) (isIncluded bool, err error) {
	d := t.Quarantine.FindSession(t)
	offsets, isIncluded := selectOffsets(d, report)
	switch {
	case t.aggregate == nil:
	case isIncluded:
		err = t.addReport(t.aggregate, report, offsets)
	default: // Only the payload is checked. The stored offsets may be what is malformed, and the test asks for them.
		err = t.Epoch.Scheme.NewAggregator().Add(report.Payload, make([]byte, len(report.Offsets)))
	}
	if err != nil {
		t.Neighborhood.Logger.Warn("malformed report", "interval", t.Interval, "error", err)
		if isIncluded = false; t.Quarantine.IsCurrent(t) {
			t.Quarantine.EnsureSession(t).AddMalformedReport(report.Slot, t.Interval)
		}
	} else if d != nil {
		d.AddReport(report)
	}
	if !isIncluded {
		t.excludeReports(slotset.New(report.Slot))
	}
	return isIncluded, err
}

// RemoveReports leaves out the reports of slots.
func (t *Total) RemoveReports(slots slotset.Set) {
	if removed := t.reported.Intersect(slots); len(removed) > 0 {
		if t.excludeReports(removed); t.aggregate != nil {
			t.recomputeAggregate()
		}
	}
}

// recomputeAggregate computes the aggregate from the stored reports, and leaves out the malformed ones.
func (t *Total) recomputeAggregate() {
	var aggregated slotset.Set
	t.aggregate, aggregated = t.combineStoredReports(t.reported)
	t.excludeReports(t.reported.Subtract(aggregated))
}

// combineStoredReports returns the aggregate of those of slots that are not excluded, and have a valid stored report.
func (t *Total) combineStoredReports(slots slotset.Set) (_ *aggregate, aggregated slotset.Set) {
	combined, d := t.newAggregate(), t.Quarantine.FindSession(t)
	for report := range t.IterateStoredReports {
		offsets, isIncluded := selectOffsets(d, report)
		if isIncluded && slots.Contains(report.Slot) && t.addReport(combined, report, offsets) == nil {
			aggregated.Add(report.Slot)
		}
	}
	return combined, aggregated
}
