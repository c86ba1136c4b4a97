package total

// Only the replica that receives a report can check its tag, so a follower can invent one, in a merge or as a gateway.
// Before a total becomes undecodable, its leader therefore fetches such reports from the meters themselves. The
// holders' responses depend on the frozen set alone, so they also unmask a corrected aggregate.

import (
	"bytes"
	"time"

	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
)

const maxVerificationRoundCount = 4

// verification compares the stored reports of a failed total with those of the meters.
type verification struct {
	// unverified holds the slots without an answer, and requested those that have had their request of this round.
	unverified, requested slotset.Set
	roundCount            int
	// expiresAt is the timeout of the last request.
	expiresAt, endAt time.Duration
	// corrections holds, by slot, the payloads that differ from the stored ones.
	corrections map[int][]byte
	isFinished  bool
	// suppliers holds the replicas that have supplied the reports that stayed unverified.
	suppliers []*rpc.SuppliedReports
}

// verifyReports reports whether the total may be given up. It restarts the recovery if a meter has corrected a report.
func (r *Recovery) verifyReports() (isConclusive bool) {
	t, now := r.total, r.total.getTime()
	if r.failure.verification == nil {
		r.failure.verification = &verification{
			unverified: r.included.Subtract(t.directSlots), roundCount: 1, corrections: map[int][]byte{},
			endAt: max(t.GetLastSealTime(), now+t.Conditions.GetTimeout()),
		}
	}
	v := r.failure.verification
	if v.isFinished {
		return true
	}
	if now >= v.expiresAt && v.unverified.Subtract(v.requested).Count() == 0 {
		v.requested, v.roundCount, v.expiresAt = nil, v.roundCount+1, now+t.Conditions.GetTimeout()
	}
	if v.unverified.Count() > 0 && v.roundCount <= maxVerificationRoundCount && t.waitUntil(v.endAt) {
		return false
	}
	v.suppliers = t.Neighborhood.ListSuppliers(t.Epoch.GetReportKey(t.Interval), v.unverified)
	v.isFinished, v.unverified = true, nil
	return len(v.corrections) == 0 || !r.correctAggregate()
}

func (r *Recovery) findVerification() *verification {
	if r.failure == nil {
		return nil
	}
	return r.failure.verification
}

// RequestVerifications calls send for each slot whose report is due to be fetched without a gateway. send returns the
// timeout of its request, or false if the link has no room. The result is the last timeout, or a past time.
func (r *Recovery) RequestVerifications(send func(slot int) (time.Duration, bool)) (expiresAt time.Duration) {
	v := r.findVerification()
	if v == nil || v.isFinished {
		return 0
	}
	for slot := range v.unverified.Subtract(v.requested).All() {
		if timeoutAt, isSent := send(slot); isSent {
			v.requested.Add(slot)
			v.expiresAt = max(v.expiresAt, timeoutAt)
		}
	}
	return v.expiresAt
}

// HasVerification reports whether the verification of the reports has begun.
func (r *Recovery) HasVerification() bool { return r.findVerification() != nil }

// AddVerifiedReports takes the reports in the first answer of the meter in slot to a request of RequestVerifications.
func (r *Recovery) AddVerifiedReports(slot int, reports []wire.Report) {
	v, stored := r.failure.verification, r.total.getReportTable().Get(slot)
	if !v.unverified.Contains(slot) {
		return
	}
	v.unverified.Remove(slot)
	for _, report := range reports {
		if report.Interval == r.total.Interval && !bytes.Equal(report.Payload, stored) {
			v.corrections[slot] = bytes.Clone(report.Payload)
		}
	}
}

// ListUnconfirmedReports returns the replicas that have supplied the reports which no meter has confirmed.
func (r *Recovery) ListUnconfirmedReports() []*rpc.SuppliedReports {
	if v := r.findVerification(); v != nil {
		return v.suppliers
	}
	return nil
}

// correctAggregate reports whether it has replaced the frozen aggregate by the one with the corrected reports.
func (r *Recovery) correctAggregate() bool {
	t := r.total
	combined, d := t.newAggregate(), t.Quarantine.FindSession(t)
	for slot := range r.included.All() {
		report := t.getStoredReport(slot)
		if corrected := r.failure.verification.corrections[slot]; corrected != nil {
			if report.Payload != nil {
				t.Neighborhood.Logger.Warn("a report from another replica differs from that of its meter",
					"interval", t.Interval)
			}
			report.Payload = corrected
		}
		if offsets, _ := selectOffsets(d, report); t.addReport(combined, report, offsets) != nil {
			return false
		}
	}
	r.ReplaceAggregate(combined.Bytes())
	t.wakeAt = t.getTime()
	return true
}
