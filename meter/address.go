package meter

// The fog requests reports and shares at the address that it has stored. A meter that has another one
// announces it until the fog has reached it there. See journal/address-changes.md.

import (
	"net"
	"net/netip"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/protocol/wire"
)

// announcement schedules the datagrams that give the fog nodes of one neighborhood a new address.
type announcement struct {
	timer retryTimer
	// minBackoff keeps the retries of a whole mesh below the rate of its first attempts.
	minBackoff time.Duration
}

// ListenUDP opens a meter's socket at address, which may be nil. If address has no port, it prefers the one
// that storage records, because the fog nodes then reach the restarted meter without an announcement.
func ListenUDP(storage Storage, address *net.UDPAddr) (*net.UDPConn, error) {
	var preferred net.UDPAddr
	if address != nil {
		preferred = *address
	}
	if preferred.Port == 0 {
		preferred.Port = int(loadAddress(storage).Port())
		if socket, err := net.ListenUDP("udp", &preferred); err == nil {
			return socket, nil
		}
	}
	return net.ListenUDP("udp", address)
}

// loadAddress returns the zero value if storage has no valid address.
func loadAddress(storage Storage) netip.AddrPort {
	address, _ := netip.ParseAddrPort(string(storage.Get(kindAddress.makeKey(0))))
	return address
}

// SetLocalAddress is Tick, and tells the meter from which IP address and UDP port it sends. Call it
// before the first Tick, and whenever either changes.
func (m *Meter) SetLocalAddress(now Time, address netip.AddrPort, out *Output) error {
	known, spread := m.address, m.getRetryTimeout()
	if !known.IsValid() { // A blackout restarts a whole mesh at once.
		known, spread = loadAddress(m.storage), max(spread, min(m.link.roundTime, m.getTiming().Deadline/3))
		if m.relay != nil { // Its round time is that of bundles.
			spread = max(spread, m.getFallbackSpread())
		}
	}
	if m.address = address; address != known && m.stopErr == nil {
		m.scheduleAnnouncements(now, spread)
		if err := m.storeAddress(); err != nil {
			return err
		}
	}
	return m.Tick(now, out)
}

// scheduleAnnouncements does nothing behind a NAT, where the fog replies to the source of each datagram.
func (m *Meter) scheduleAnnouncements(now Time, spread time.Duration) {
	for _, n := range m.neighborhoods {
		if !n.route.Link.HasNAT && n.findLastEnrollment() != nil {
			n.announcement = &announcement{retryTimer{due: now.Monotonic + m.drawJitter(spread)}, spread / 2}
		}
	}
}

// findLastEnrollment returns the latest epoch in which the meter has a slot, or nil.
func (n *neighborhood) findLastEnrollment() *epoch {
	for _, e := range slices.Backward(n.epochs) {
		if e.hasSlot() {
			return e
		}
	}
	return nil
}

// storeAddress stores the address once no announcement is outstanding, so that a restart at it needs none.
func (m *Meter) storeAddress() error {
	if !m.address.IsValid() || m.address == loadAddress(m.storage) ||
		slices.ContainsFunc(m.neighborhoods, func(n *neighborhood) bool { return n.announcement != nil }) {
		return nil
	}
	return m.commitChanges(Entry{Key: kindAddress.makeKey(0), Value: m.address.AppendTo(nil)})
}

// expediteAnnouncement shortens a relay's long delay if its parent cannot deliver its report: it is a head, or its
// reading waits for a request that confirms the roster. A holder must be reachable by the seal. a may be nil.
func (m *Meter) expediteAnnouncement(now Time, a *announcement) {
	if a == nil || m.relay == nil || a.timer.attemptCount > 0 {
		return
	}
	timing, limit := m.getTiming(), never
	if m.relay.IsAwaitingFetch() {
		limit, a.minBackoff = 1, min(a.minBackoff, 2*timing.RadioTimeout())
	} else if m.hasUnencryptedReading() {
		limit = timing.Burst()
	} else if m.findEpoch(m.getOpenInterval(now) - 1).isHolder() {
		limit = timing.Cutoff
	}
	if a.timer.due-now.Monotonic > limit {
		a.timer.due = now.Monotonic + 1 + m.drawJitter(limit-1)
		m.scheduleWakeup(a.timer.due)
	}
}

// needsRequests reports whether the last closed total may depend on the fog reaching the meter. That of a relay
// does not, if it is no holder and its parent takes its report.
func (m *Meter) needsRequests(now Time) bool {
	interval := m.getOpenInterval(now) - 1
	e, r := m.findEpoch(interval), m.relay
	if r == nil || !e.canRelay() || e.isHolder() || m.hasUnencryptedReading() || r.IsAwaitingFetch() {
		return true
	}
	_, isPending := m.findPendingReport(interval)
	return isPending && !r.Holds(relayHost{m: m}.GetOwnPayload(interval))
}

// sendAnnouncement adds the report of the last interval, which the fog would otherwise have to request.
func (m *Meter) sendAnnouncement(now Time, n *neighborhood, out *Output) {
	a := n.announcement
	if a == nil || n.findLastEnrollment() == nil || !m.expireOrArmTimer(now, a.timer.due) ||
		!m.needsRequests(now) && m.deferWhileRelaying(now, &a.timer.due, 0) {
		return
	}
	replica := m.startAttempt(now, &a.timer, n)
	a.timer.due = max(a.timer.due, now.Monotonic+a.minBackoff+m.drawJitter(a.minBackoff))
	m.limitAnnouncementBackoff(now, a)
	answer := wire.Answer{
		Interval: max(m.getOpenInterval(now), 2) - 1, RetryDelay: m.getRetryDelay(now, a.timer), Time: now.Wall,
	}
	index, found := m.findPendingReport(answer.Interval)
	if found && slices.Contains(n.epochs, m.pending[index].epoch) {
		m.pending[index].stage = max(m.pending[index].stage, stageSent)
		m.emitOwnAnswer(&m.pending[index], replica, answer, out)
	} else {
		m.emitAnswer(n, replica, n.findLastEnrollment().makeHeader(wire.TypeAnswer), &answer, out)
	}
}

// limitAnnouncementBackoff shortens the backoff of a meter without a relay while a total may wait for its report. A
// late total takes a meter that no request reaches for dark, unless others announce their addresses in time.
func (m *Meter) limitAnnouncementBackoff(now Time, a *announcement) {
	if len(m.pending) == 0 || m.relay != nil || m.link.roundTime == 0 {
		return
	}
	timing := m.getTiming()
	closeAt := now.convertToMonotonic(timing.CloseTime(m.getOpenInterval(now) - 1))
	startAt, limit := now.Monotonic, max(timing.MaxBackoff(), 3*m.link.roundTime)
	// The first attempts of a restarted mesh are over by RetryLimit, and its totals wait for the few that were lost.
	if now.Monotonic < closeAt+timing.Deadline+timing.MaxBackoff() {
		startAt, limit = max(startAt, closeAt+timing.RetryLimit()), max(a.minBackoff, m.getRetryTimeout())
	}
	a.timer.due = min(a.timer.due, startAt+m.drawUpTo(limit))
	m.scheduleWakeup(a.timer.due)
}

// observeAddress follows a request or a current ack. isStored means that the fog has stored the address to
// which it was sent.
func (m *Meter) observeAddress(n *neighborhood, isStored bool) error {
	if isStored && n.announcement != nil {
		n.announcement = nil
		return m.storeAddress()
	} else if !isStored && n.announcement == nil {
		n.announcement = &announcement{}
	}
	return nil
}
