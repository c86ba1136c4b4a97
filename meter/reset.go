package meter

// A reset revokes a forged epoch without notice, and a reading that is encrypted under it is lost.
// See journal/bugs/authority/reset-loses-its-interval.md.

import (
	"slices"

	"fogsum.example/fogsum/internal/protocol/wire"
)

// withdrawConfirmation makes the readings from the last closed interval on wait for a sync.
func (m *Meter) withdrawConfirmation(now Time, n *neighborhood) {
	n.confirmedThrough = min(n.confirmedThrough, m.getOpenInterval(now)-2)
}

// observeResetStep handles a generation that may be too far from the stored one for ordinary
// changes, or for a replica that lags.
func (m *Meter) observeResetStep(now Time, n *neighborhood, generation uint8) {
	const mask = wire.UnconfirmedGenerationMask
	if min((generation-n.generation)&^mask, (n.generation-generation)&^mask) > maxOrdinaryStep {
		m.withdrawConfirmation(now, n)
	}
}

// scheduleResetCheck fetches the manifest shortly before each close behind a NAT, which no route notice passes.
func (m *Meter) scheduleResetCheck(now Time, n *neighborhood) {
	interval := m.getOpenInterval(now)
	if !n.route.Link.HasNAT || n.resetCheckInterval == interval || !n.hasFallbackEpoch(interval) {
		return
	}
	timing, timeout := m.getTiming(), m.getRetryTimeout()
	start, end := timing.IdlePeriod()
	lead := min(2*m.link.roundTime+3*timeout, end-start)
	if !m.expireOrArmTimer(now, now.convertToMonotonic(timing.StartTime(interval).Add(end-lead))) {
		return
	}
	if n.resetCheckInterval = interval; n.sync == nil && interval <= n.confirmedThrough {
		m.confirmRoster(n)
		n.sync.timer.due = now.Monotonic + m.drawJitter(max(lead-2*timeout, lead/2))
	}
}

// hasFallbackEpoch reports whether an earlier epoch would enroll the meter for interval if a later one were revoked.
func (n *neighborhood) hasFallbackEpoch(interval uint32) bool {
	return slices.ContainsFunc(n.epochs, func(e *epoch) bool {
		return e.hasSlot() && e.header.Covers(interval) && e.getEnd() <= interval &&
			(e.until == 0 || interval < e.until)
	}) && slices.ContainsFunc(n.epochs, func(e *epoch) bool { return e.coversInterval(interval) })
}
