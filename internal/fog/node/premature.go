package node

// A meter whose clock is ahead labels a reading with a later interval. If it kept that report, the interval's
// total would contain the energy of another time. The center's clock can be the wrong one, so the meter is told
// to drop the report only if the other meters' time agrees.

import (
	"time"

	"fogsum.example/fogsum/internal/protocol/wire"
)

// isPremature reports whether interval has over half of its length to come, at the time that origin gives.
func (l *leader) isPremature(interval uint32, origin time.Time) bool {
	return l.timing.CloseTime(interval).Sub(origin.Add(l.mesh.Timer.Now)) > l.mesh.GetClockTolerance()
}

// isTooEarly reports whether a report of interval cannot be stored yet.
func (l *leader) isTooEarly(interval uint32) bool {
	return interval > l.openInterval+1 ||
		interval >= l.openInterval && l.isPremature(interval, l.mesh.Center.GetOrigin())
}

// queuePrematureReply follows a report that is too early.
func (l *leader) queuePrematureReply(reply waitingReply) {
	if l.isPremature(reply.interval, l.mesh.Center.GetOrigin()) && len(l.acks.premature) < maxWaitingReplies {
		l.acks.premature = append(l.acks.premature, reply)
		l.mesh.Timer.WakeBy(l.mesh.Timer.Now)
	}
}

// sendPrematureReplies waits for a recent sample of the meters' time.
func (l *leader) sendPrematureReplies() {
	if len(l.acks.premature) == 0 {
		return
	}
	clock, maxAge := &l.collection.Clock, l.timing.Interval
	sampledAt, found := clock.GetSampleTime()
	if !found || l.mesh.Timer.Now-sampledAt >= maxAge || !clock.HasAllSamples() {
		l.mesh.Timer.WakeBy(l.collection.ReadClocks(maxAge))
		return
	}
	origin, _ := clock.GetTime(0)
	for _, reply := range l.acks.premature {
		if l.isPremature(reply.interval, origin) && l.isPremature(reply.interval, l.mesh.Center.GetOrigin()) {
			l.reply(reply.meter, reply.to, reply.interval, wire.StatusPremature)
		}
	}
	l.acks.premature = nil
}
