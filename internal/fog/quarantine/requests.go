package quarantine

import (
	"slices"
	"time"

	"fogsum.example/fogsum/internal/fog/diagnosis"
	"fogsum.example/fogsum/internal/fog/gateway"
	"fogsum.example/fogsum/internal/fog/served"
	"fogsum.example/fogsum/internal/fog/total"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// SendRequests serves the diagnoses that a current total may wait for if isUrgent, and otherwise the others.
// A deferred one is never urgent, because it would delay the reports and acks of all other neighborhoods.
func (q *Set) SendRequests(isUrgent bool) {
	var selected []*epochDiagnosis
	for _, d := range q.diagnoses {
		mayWait := func(t *total.Total) bool { return q.mesh.GetEpoch(t.Epoch) == d.epoch && t.MeetsFloor() }
		isAwaited := slices.ContainsFunc(q.mesh.Totals.GetCurrent(), mayWait)
		if isAwaited == isUrgent {
			q.sendDiagnosisRequests(d, d.SendConfirmation) // No other neighborhood's pass may delay it.
		}
		if d.isDeferred && !isUrgent && !q.isLinkReserved() || !d.isDeferred && isAwaited == isUrgent {
			selected = append(selected, d)
		}
	}
	for _, d := range selected {
		q.sendDiagnosisRequests(d, d.SendNext)
	}
}

// sendDiagnosisRequests sends the requests of sendNext, which is a method of d, for which the windows have room.
func (q *Set) sendDiagnosisRequests(
	d *epochDiagnosis, sendNext func(func(int) bool, func(diagnosis.Request) time.Duration) bool,
) {
	canSend := func(slot int) bool {
		state := d.epoch.GetMember(slot).GetState()
		if state == nil || state.IsCutOff() {
			return !d.isPollExpected(slot)
		}
		return state.GetCollector().IsOpen()
	}
	send := func(request diagnosis.Request) (expiresAt time.Duration) {
		m := d.epoch.GetMember(request.Slot)
		state := m.GetState()
		if state == nil {
			return q.mesh.Timer.Now
		} else if !state.IsCutOff() {
			request.SetSequence(state.StartExchange(wire.Overhead+len(request.Body), request.ResponseSize))
			q.router.Send(m, request.Type, request.Body)
		}
		return state.GetExpiry()
	}
	for isSent := !q.mesh.Collection.Scheduler.IsPaused(); isSent; {
		isSent = sendNext(canSend, send)
	}
}

// HandleResponse also reports whether u cannot be a replay.
func (q *Set) HandleResponse(
	u served.Uplink, response wire.DiagnosisResponse,
) (_ gateway.Disposition, isFresh bool) {
	isFresh = u.GetState().FinishExchange(response.Sequence)
	if d := q.findDiagnosis(u.Neighborhood, u.Epoch); d != nil && d.HandleResponse(u.Slot, response) {
		return gateway.Accepted, isFresh
	}
	return gateway.Late, isFresh
}

// HandleShareResponse reports whether a diagnosis has asked for response, which no recovery needs.
func (q *Set) HandleShareResponse(m served.Meter, response wire.ShareResponse) bool {
	d := q.findDiagnosis(m.Neighborhood, m.Epoch)
	return d != nil && d.HandleShareResponse(m.Slot, response)
}
