package ack

// A meter whose clock is ahead labels a reading with a later interval. If it kept that report, the interval's
// total would contain the energy of another time. The center's clock can be the wrong one, so the meter is told
// to drop the report only if the other meters' time agrees.

import "fogsum.example/fogsum/internal/protocol/wire"

// queuePrematureReply follows a report for which served.Mesh.IsBeforeAcceptWindow holds.
func (a *Sender) queuePrematureReply(reply waitingReply) {
	if a.mesh.IsBeforeMidpoint(reply.interval, a.mesh.Center.GetOrigin()) && len(a.premature) < maxWaitingReplies {
		a.premature = append(a.premature, reply)
		a.mesh.Timer.WakeBy(a.mesh.Timer.Now)
	}
}

// SendPrematureReplies sends them once the meters' clocks have been sampled within an interval.
func (a *Sender) SendPrematureReplies() {
	if len(a.premature) == 0 {
		return
	}
	clock, maxAge := &a.mesh.Collection.Clock, a.mesh.Timing.Interval
	sampledAt, found := clock.GetSampleTime()
	if !found || a.mesh.Timer.Now-sampledAt >= maxAge || !clock.HasAllSamples() {
		a.mesh.Timer.WakeBy(a.mesh.Collection.ReadClocks(maxAge))
		return
	}
	origin, _ := clock.GetTime(0)
	for _, reply := range a.premature {
		if a.mesh.IsBeforeMidpoint(reply.interval, origin) &&
			a.mesh.IsBeforeMidpoint(reply.interval, a.mesh.Center.GetOrigin()) {
			a.reply(reply.meter, reply.to, reply.interval, wire.StatusPremature)
		}
	}
	a.premature = nil
}
