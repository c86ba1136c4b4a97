package node

import (
	"bytes"
	"slices"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/fog/recovery"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// maxConfirmationIntervals bounds the time between two confirmations of the responses for one total.
const maxConfirmationIntervals = 16

// diagnoseFailure starts the diagnosis of a total that has failed to decrypt, and returns what
// to submit in place of attempt. Either may be nil.
func (l *leader) diagnoseFailure(t *total, attempt *recovery.Attempt) *recovery.Attempt {
	n, r, d := l.node, t.recovery, l.ensureDiagnosis(t)
	if !r.isFailureReported {
		r.isFailureReported = true
		d.HandleFailure(t.interval, r.included, t.epoch.Roster.Enrolled(t.interval))
		l.submitStoredReports(d, l.totals...)
	}
	closeAt := t.GetCloseTime()
	if r.IsExhausted() && !d.IsConfirming() {
		if r.confirmAt > 0 && (d.HasFailedReport(t.interval) || r.isAggregateWrong) {
			attempt = &recovery.Attempt{Conclusive: true}
		} else if n.host.Timer.Now >= r.confirmAt && !d.AwaitsHolders() {
			r.isAggregateWrong = l.differsFromStoredReports(t)
			for report := range l.iterateStoredReports(t) {
				if r.included.Contains(report.Slot) {
					d.RepeatTest(report)
				}
			}
			d.ConfirmResponses(t.interval, r.included, r.ListAllResponses(), r.ReplaceResponse)
			r.confirmAt = n.host.Timer.Now +
				min(max((n.host.Timer.Now-closeAt)/2, l.timing.RadioTimeout()),
					maxConfirmationIntervals*l.timing.Interval)
		}
		if attempt == nil && r.confirmAt > n.host.Timer.Now {
			n.host.Timer.WakeBy(r.confirmAt)
		}
	}
	if attempt != nil && attempt.Conclusive && (!l.verifyReports(t) || !d.isRecorded()) {
		return nil // Once the total is settled, only the record tells a new leader of the failure.
	}
	return attempt
}

// differsFromStoredReports reports whether this node can show that the frozen aggregate of t is wrong.
func (l *leader) differsFromStoredReports(t *total) bool {
	aggregator, aggregated := l.combineStoredReports(t, t.recovery.included)
	return aggregated.Count() == t.recovery.included.Count() && !bytes.Equal(aggregator.Bytes(), t.recovery.aggregate)
}

// updateWrongHolders follows the publication of t, which shows that attempt was right.
func (l *leader) updateWrongHolders(t *total, attempt *recovery.Attempt) {
	d, r := l.findDiagnosis(t.group, t.epoch), t.recovery
	if d == nil {
		return
	}
	d.HandlePublication(t.interval)
	isCorrect := func(response scheme.Response) bool { return r.IsConsistent(attempt, response) }
	d.RetestHolders(t.interval, r.buildRequest, isCorrect)
	wrongHolders := slices.Clone(attempt.FaultyHolders)
	if len(d.GetRecord().WrongHolders) > 0 {
		// Others may have the same fault, so it is worth checking the spare responses.
		for _, response := range r.ListUnusedResponses(attempt) {
			if !isCorrect(response) {
				wrongHolders = append(wrongHolders, response.Holder)
			}
		}
	}
	for _, holder := range wrongHolders {
		d.ExcludeHolders(slotset.New(t.epoch.Roster.Committee[holder]))
	}
}
