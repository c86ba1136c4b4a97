package node

// Only the replica that receives a report can check its tag, so a follower can invent one, in a merge or as a gateway.
// Before a total becomes undecodable, its leader therefore fetches such reports from the meters themselves. The
// holders' responses depend on the frozen set alone, so they also unmask a corrected aggregate.

import (
	"bytes"
	"time"

	"fogsum.example/fogsum/internal/fog/gateway"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
)

const maxVerificationRoundCount = 4

// verification compares the stored reports of a failed total with those of the meters.
type verification struct {
	// unverified holds the slots without an answer, and asked those that have had their request of this round.
	unverified, asked slotset.Set
	roundCount        int
	// expiresAt is the timeout of the last request.
	expiresAt, endAt time.Duration
	// corrections holds, by slot, the payloads that differ from the stored ones.
	corrections map[int][]byte
	isFinished  bool
	// suppliers holds the replicas that have supplied the reports that stayed unverified.
	suppliers []*rpc.SuppliedReports
}

// verifyReports reports whether t may be given up. It restarts the recovery if a meter has corrected a report.
func (l *leader) verifyReports(t *total) (isConclusive bool) {
	r, now := t.recovery, l.mesh.Timer.Now
	if r.verification == nil {
		r.verification = &verification{
			unverified: r.included.Subtract(t.directSlots), roundCount: 1, corrections: map[int][]byte{},
			endAt: max(t.GetLastSealTime(), now+l.collection.GetTimeout()),
		}
	}
	v := r.verification
	if v.isFinished {
		return true
	}
	if now >= v.expiresAt && v.unverified.Subtract(v.asked).Count() == 0 {
		v.asked, v.roundCount, v.expiresAt = nil, v.roundCount+1, now+l.collection.GetTimeout()
	}
	if v.unverified.Count() > 0 && v.roundCount <= maxVerificationRoundCount && now < v.endAt {
		l.mesh.Timer.WakeBy(v.endAt)
		return false
	}
	v.suppliers = t.group.ListSuppliers(t.epoch.GetReportKey(t.interval), v.unverified)
	v.isFinished, v.unverified = true, nil
	return len(v.corrections) == 0 || !l.correctAggregate(t)
}

// requestVerifications asks for the unverified reports of t, without a gateway.
func (l *leader) requestVerifications(t *total) {
	v := t.recovery.verification
	if v == nil || v.isFinished {
		return
	}
	for slot := range v.unverified.Subtract(v.asked).All() {
		m := t.getMeter(slot)
		state := getState(m)
		if !state.IsCutOff() {
			if !state.GetCollector().IsOpen() {
				continue
			}
			request := wire.ReportRequest{
				Sequence: state.StartExchange(wire.Overhead+wire.ReportRequestSize, wire.Overhead+t.epoch.Sizes.Report),
				Interval: t.interval, Generation: t.group.GetGeneration(t.interval), OwnCount: 1,
			}
			to := gateway.Path{Address: l.selectPath(m).Address, Gateway: l.node.Node}
			l.node.gateway.Send(m, to, m.MakeHeader(wire.TypeReportRequest), request.Append(nil))
		}
		v.asked.Add(slot)
		v.expiresAt = max(v.expiresAt, state.GetExpiry())
	}
	if v.expiresAt > l.mesh.Timer.Now {
		l.mesh.Timer.WakeBy(v.expiresAt)
	}
}

// handleVerification reports whether answer is the first to a request of requestVerifications.
func (l *leader) handleVerification(u gateway.Uplink, answer *wire.Answer) (isFresh bool) {
	r, _ := l.findRecovery(u.Meter, answer.Interval)
	if r == nil || r.verification == nil || u.From.Gateway != l.node.Node ||
		!getState(u.Meter).FinishExchange(answer.Sequence) {
		return false
	}
	v, stored := r.verification, l.findTotal(u.Meter, answer.Interval).getReports().Get(u.Slot)
	if !v.unverified.Contains(u.Slot) {
		return true
	}
	v.unverified.Remove(u.Slot)
	for _, report := range answer.Reports {
		if report.Interval == answer.Interval && !bytes.Equal(report.Payload, stored) {
			v.corrections[u.Slot] = bytes.Clone(report.Payload)
		}
	}
	return true
}

// correctAggregate reports whether it has given the recovery of t the aggregate with the corrected reports.
func (l *leader) correctAggregate(t *total) bool {
	r, aggregator, d := t.recovery, t.epoch.Scheme.NewAggregator(), l.findDiagnosis(t.group, t.epoch)
	for slot := range r.included.All() {
		payload := t.getReports().Get(slot)
		if corrected := r.verification.corrections[slot]; corrected != nil {
			if payload != nil {
				t.group.Logger.Warn("a report from another replica differs from that of its meter",
					"interval", t.interval, "meter", t.epoch.Roster.Members[slot].ID)
			}
			payload = corrected
		}
		offsets, _ := d.selectOffsets(slot, t.interval, t.getMeter(slot).GetOffsets())
		if aggregator.Add(payload, offsets) != nil {
			return false
		}
	}
	r.ReplaceAggregate(aggregator.Bytes())
	l.mesh.Timer.WakeBy(l.mesh.Timer.Now)
	return true
}
