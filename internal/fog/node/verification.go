package node

import (
	"time"

	"fogsum.example/fogsum/internal/fog/gateway"
	"fogsum.example/fogsum/internal/fog/total"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// requestVerifications asks for the unverified reports of t, without a gateway.
func (l *leader) requestVerifications(t *total.Total) {
	l.mesh.Timer.WaitUntil(t.GetRecovery().RequestVerifications(func(slot int) (time.Duration, bool) {
		m := t.GetMeter(slot)
		state := getState(m)
		if !state.IsCutOff() {
			if !state.GetCollector().IsOpen() {
				return 0, false
			}
			request := wire.ReportRequest{
				Sequence: state.StartExchange(wire.Overhead+wire.ReportRequestSize, wire.Overhead+t.Epoch.Sizes.Report),
				Interval: t.Interval, Generation: t.Neighborhood.GetGeneration(t.Interval), OwnCount: 1,
			}
			to := gateway.Path{Address: l.selectPath(m).Address, Gateway: l.mesh.Node}
			l.node.gateway.Send(m, to, m.MakeHeader(wire.TypeReportRequest), request.Append(nil))
		}
		return state.GetExpiry(), true
	}))
}

// handleVerification reports whether answer is the first to a request of requestVerifications.
func (l *leader) handleVerification(u gateway.Uplink, answer *wire.Answer) (isFresh bool) {
	r, _ := l.findRecovery(u.Meter, answer.Interval)
	if r == nil || !r.HasVerification() || u.From.Gateway != l.node.Node ||
		!getState(u.Meter).FinishExchange(answer.Sequence) {
		return false
	}
	r.AddVerifiedReports(u.Slot, answer.Reports)
	return true
}
