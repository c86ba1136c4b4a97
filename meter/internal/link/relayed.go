package link

import (
	"time"

	"fogsum.example/fogsum/meter/internal/step"
)

// relayedMode is directMode in a multi-hop mesh. Its RoundTime is that of bundles, so it understates the time that
// one routed datagram of each meter takes.
type relayedMode struct{ directMode }

func (relayedMode) getFallbackSpread(l *Link) time.Duration {
	timing, roundTime := l.GetTiming(), estimateRoundTime(l)
	if roundTime > 0 {
		roundTime = max(roundTime, timing.Deadline/2)
	}
	return computeFallbackSpread(timing, roundTime)
}

func (m relayedMode) getRetryWindow(l *Link) retryWindow {
	if deadline := l.GetTiming().Deadline; !l.isMeasured { // The acks of a large mesh take minutes.
		return retryWindow{length: deadline, ackTime: max(l.schedule.RoundTime, deadline*4/3)}
	}
	return m.directMode.getRetryWindow(l)
}

func (m relayedMode) getOverdueDelay(l *Link, now step.Time, interval uint32, age time.Duration) time.Duration {
	if l.relay.WasIsolated(interval) { // Only the meter's own retry brings the ack of a total that lacks it.
		return age / 4
	}
	return m.directMode.getOverdueDelay(l, now, interval, age)
}

// deferRouted keeps routed datagrams out of a collection: a few per second collapse a mesh while the fog fetches
// its bundles.
func (relayedMode) deferRouted(l *Link, now step.Time, due *time.Duration, spread time.Duration) bool {
	return l.GetFallbackSpread() > 0 && !l.ExpireOrArmIdle(now, due, spread)
}

// GetRelaySpread returns the time in which a neighborhood's relays send one datagram each that no total waits for. A
// short idle period then takes only a part of them. All at once would collapse the mesh until the next collection.
func (l *Link) GetRelaySpread(now step.Time) time.Duration {
	if e := l.directory.FindEpoch(l.GetOpenInterval(now) - 1); e != nil {
		return time.Duration(e.Header.MemberCount) * l.GetTiming().Tick()
	}
	return 0
}
