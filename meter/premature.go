package meter

// The fog also calls a true report premature while the center's clock and most meters' are behind. No outcome is final
// before its interval closes, so each final ack gives a lower bound on the time, which the monotonic timer carries on.
// A refused report is restored if such a bound from before the refusal and one from after it both contradict it.
// See journal/bug-true-report-called-premature.md.
//
// Invariant: a restored report has the bytes that were sent before. A start forgets them.

import (
	"slices"
	"time"
)

// refusalState holds the reports whose premature ack contradicts the earlier final acks.
type refusalState struct {
	// ackedOrigin is the highest lower bound on the time at monotonic time 0, or zero before the first final ack.
	ackedOrigin time.Time
	// ackedAt is the time of the last ack that gave a bound, and stepSum is clockState.stepSum at the first.
	ackedAt, stepSum time.Duration
	reports          []refusedReport
}

type refusedReport struct {
	pendingReport
	record    Entry
	refusedAt time.Duration
	// openInterval is the first whose outcome cannot precede the refusal.
	openInterval uint32
}

// isPremature applies the fog's rule to a report of interval that arrives at instant.
func (m *Meter) isPremature(interval uint32, instant time.Time) bool {
	return m.getTiming().CloseTime(interval).Sub(instant) > m.getClockTolerance()
}

// mayBePremature reports whether the final acks so far allow a report of interval to be premature now.
func (m *Meter) mayBePremature(now Time, interval uint32) bool {
	origin := m.refusals.ackedOrigin
	return origin.IsZero() || m.isPremature(interval, origin.Add(now.Monotonic))
}

// dropPrematureReport settles m.pending[index], and keeps a copy if the final acks contradict the refusal.
func (m *Meter) dropPrematureReport(now Time, index int, out *Output) error {
	r, interval := &m.refusals, m.pending[index].interval
	report := refusedReport{
		pendingReport: pendingReport{interval: interval, epoch: m.pending[index].epoch}, refusedAt: now.Monotonic,
	}
	if !m.mayBePremature(now, interval) {
		key := kindReport.makeKey(uint64(interval))
		report.record = Entry{Key: key, Value: slices.Clone(m.storage.Get(key))}
		report.openInterval = max(m.getOpenInterval(now), m.getTiming().IntervalAt(r.ackedOrigin.Add(now.Monotonic)))
		r.reports = append(r.reports, report)
	}
	return m.settleReport(index, EventDropped, errPremature, out)
}

// restoreRefusedReports follows the first final ack of interval.
func (m *Meter) restoreRefusedReports(now Time, interval uint32) error {
	if err := m.observeClock(now); err != nil || m.isFuture(now, interval) {
		return err
	}
	r, timing := &m.refusals, m.getTiming()
	origin := timing.CloseTime(interval).Add(-now.Monotonic)
	switch {
	case r.ackedOrigin.IsZero() || now.Monotonic-r.ackedAt > time.Duration(m.getRetention())*timing.Interval:
		*r = refusalState{ackedOrigin: origin, stepSum: m.clock.stepSum}
	case (m.clock.stepSum - r.stepSum).Abs() > m.getClockTolerance():
		return nil // The time server that has stepped this clock may have stepped all others too.
	case origin.After(r.ackedOrigin):
		r.ackedOrigin = origin
	}
	r.ackedAt = now.Monotonic
	for index, report := range slices.Backward(r.reports) {
		if interval < report.openInterval || m.isPremature(report.interval, origin.Add(report.refusedAt)) {
			continue
		}
		if err := m.commitChanges(report.record); err != nil {
			return err
		}
		r.reports = slices.Delete(r.reports, index, index+1)
		pendingIndex, _ := m.findPendingReport(report.interval)
		m.pending = slices.Insert(m.pending, pendingIndex, report.pendingReport)
	}
	return nil
}
