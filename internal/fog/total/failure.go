package total

import (
	"bytes"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/fog/diagnosis"
	"fogsum.example/fogsum/internal/fog/recovery"
)

// maxConfirmationIntervals bounds the time between two confirmations of the responses for one total.
const maxConfirmationIntervals = 16

// failure is the search for the cause of a failed decryption.
type failure struct {
	// confirmAt is the time from which the holders may be asked to confirm their responses again. It is 0 until
	// they have been asked once.
	confirmAt time.Duration
	// isAggregateWrong means that the frozen aggregate differs from that of this node's stored reports.
	isAggregateWrong bool
	// verification is nil until the total is about to be given up.
	verification *verification
}

// AwaitsDecryption reports whether the total has been proposed, and has neither an outcome nor a diagnosis.
func (t *Total) AwaitsDecryption() bool {
	return t.state >= Freezing && (t.recovery == nil || t.recovery.failure == nil)
}

// WasFrozenBefore reports whether this leader has known the total as frozen before the time at.
func (t *Total) WasFrozenBefore(at time.Duration) bool { return t.IsFrozen() && t.frozenAt < at }

// HasJustSealed reports whether GetLateTimeout has yet to pass since the seal, within which a live holder answers.
func (t *Total) HasJustSealed() bool { return t.getTime() < t.sealedAt+GetLateTimeout(t.Timing) }

// diagnoseFailure starts the diagnosis of a total that has failed to decrypt, and returns what to submit in place of
// attempt. Either may be nil. A conclusive attempt makes the total undecodable, which is final.
func (r *Recovery) diagnoseFailure(attempt *recovery.Attempt) *recovery.Attempt {
	t := r.total
	d := t.Quarantine.EnsureSession(t)
	if r.failure == nil {
		r.failure = &failure{}
		d.HandleFailure(t.Interval, r.included, t.Epoch.Roster.Enrolled(t.Interval))
		t.Quarantine.SubmitEpochReports(t)
	}
	if attempt != nil && attempt.Conclusive && r.awaitsConfirmation(d) {
		return nil
	}
	if f := r.failure; r.IsExhausted() && !d.IsConfirming() {
		if f.confirmAt > 0 && (d.HasFailedReport(t.Interval) || f.isAggregateWrong) {
			attempt = &recovery.Attempt{Conclusive: true}
		} else if t.getTime() >= f.confirmAt && !d.AwaitsHolders() {
			r.confirmResponses(d)
		}
		if attempt == nil {
			t.waitUntil(f.confirmAt)
		}
	}
	// Once the total is settled, only the center's record of the diagnosis tells a new leader of the failure.
	if attempt != nil && attempt.Conclusive && (!r.verifyReports() || !t.Quarantine.IsRecorded(t)) {
		return nil
	}
	return attempt
}

// awaitsConfirmation reports whether responses that agree are being confirmed, and starts that. Those of paillier are
// integers, so they also agree if a defect adds the same error to each.
func (r *Recovery) awaitsConfirmation(d *diagnosis.Session) bool {
	if r.total.Epoch.Roster.Scheme != scheme.Paillier || d.HasFailedReport(r.total.Interval) {
		return false
	} else if r.failure.confirmAt == 0 && !d.IsConfirming() {
		r.confirmResponses(d)
	}
	return d.IsConfirming()
}

// confirmResponses tests every included report, and asks the holders to repeat their responses. The time until the
// next call grows with the age of the total.
func (r *Recovery) confirmResponses(d *diagnosis.Session) {
	t, now := r.total, r.total.getTime()
	combined, aggregated := t.combineStoredReports(r.included)
	r.failure.isAggregateWrong = aggregated.Count() == r.included.Count() && !bytes.Equal(combined.Bytes(), r.aggregate)
	for report := range t.IterateStoredReports {
		if r.included.Contains(report.Slot) {
			d.RepeatTest(report)
		}
	}
	d.ConfirmResponses(t.Interval, r.included, r.ListAllResponses(), r.ResponseSize, r.ReplaceResponse)
	delay := max((now-t.GetCloseTime())/2, t.Timing.RadioTimeout())
	r.failure.confirmAt = now + min(delay, maxConfirmationIntervals*t.Timing.Interval)
}
