package transmit

import (
	"time"

	"fogsum.example/fogsum/meter/internal/step"
)

// relayedMode is directMode for a meter whose parent normally takes its report.
type relayedMode struct{ directMode }

// getRestartSpread exceeds RoundTime, which is that of bundles.
func (m relayedMode) getRestartSpread(t *Transmitter) time.Duration {
	return max(m.directMode.getRestartSpread(t), t.link.GetFallbackSpread())
}

// deferAnnouncement leaves the mesh to the bundles, unless the last closed total may depend on a request to the meter.
func (relayedMode) deferAnnouncement(t *Transmitter, now step.Time, a *announcement) bool {
	interval := t.GetOpenInterval(now) - 1
	e := t.directory.FindEpoch(interval)
	if a.isRequested || !canRelay(e) || needsDirectShareRequest(t, now) {
		return false
	}
	if t.outbox.HasUnencryptedReading() || t.relay.IsAwaitingFetch() {
		return false
	}
	if t.outbox.FindReport(interval) != nil && !t.relay.Holds(relayHost{t: t}.GetOwnPayload(interval)) {
		return false
	}
	return t.link.DeferRouted(now, &a.timer.Due, 0)
}

// needsDirectShareRequest reports whether the meter is a holder that the fog must reach at its own address. The
// announcements of all holders would collapse a mesh that has restarted.
func needsDirectShareRequest(t *Transmitter, now step.Time) bool {
	isHolder := t.directory.FindEpoch(t.GetOpenInterval(now) - 1).IsHolder()
	return isHolder && !t.relay.TakesShareRequests(relayHost{t: t, now: now})
}

func (relayedMode) limitAnnouncementBackoff(*Transmitter, step.Time, *announcement) {}

// expediteAnnouncement shortens the long delay of a if the parent cannot deliver the meter's report: the meter is a
// head, or its reading waits for a request that confirms the roster. A holder must be reachable by the seal.
func (relayedMode) expediteAnnouncement(t *Transmitter, now step.Time, a *announcement) {
	timing, limit := t.link.GetTiming(), step.Never
	switch {
	case t.relay.IsAwaitingFetch():
		limit, a.minBackoff = 1, min(a.minBackoff, 2*timing.RadioTimeout())
	case t.outbox.HasUnencryptedReading():
		limit = timing.Burst()
	case needsDirectShareRequest(t, now):
		limit = timing.Cutoff
	}
	if a.timer.Due-now.Monotonic > limit {
		a.timer.Due = now.Monotonic + 1 + t.Timers.DrawJitter(limit-1)
		t.Timers.ScheduleWakeup(a.timer.Due)
	}
}
