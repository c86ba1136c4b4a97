package transmit

// The fog requests reports and shares at the address that it has stored. A meter that has another address announces
// it until the fog has reached it there. See journal/address-changes.md.

import (
	"net/netip"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter/internal/membership"
	"fogsum.example/fogsum/meter/internal/outbox"
	"fogsum.example/fogsum/meter/internal/state"
	"fogsum.example/fogsum/meter/internal/step"
)

// announcement schedules the datagrams that give the fog nodes of one neighborhood a new address.
type announcement struct {
	timer step.RetryTimer
	// minBackoff keeps the retries of a whole mesh below the rate of its first attempts.
	minBackoff time.Duration
	// isRequested means that a total waits for it.
	isRequested bool
}

// LoadAddress returns the address at which the fog nodes have last reached the meter, or the zero value.
func LoadAddress(storage state.Storage) netip.AddrPort {
	address, _ := netip.ParseAddrPort(string(storage.Get(state.KindAddress.MakeKey(0))))
	return address
}

// AnnounceUnknownAddress follows a start. Firmware that has not given its address may have a new one.
func (t *Transmitter) AnnounceUnknownAddress(now step.Time) {
	if !t.address.IsValid() {
		t.scheduleAnnouncements(now,
			max(t.link.GetFallbackSpread(), t.link.GetRetryTimeout()+t.link.GetSchedule().RoundTime))
	}
}

// SetLocalAddress announces address, unless the fog nodes have it.
func (t *Transmitter) SetLocalAddress(now step.Time, address netip.AddrPort) error {
	known, spread := t.address, t.link.GetRetryTimeout()
	if !known.IsValid() { // This is a start, and a blackout restarts a whole mesh at once.
		known, spread = LoadAddress(t.Store.GetStorage()), max(spread, t.getCurrentMode().getRestartSpread(t))
	}
	if t.address = address; address == known {
		return nil
	}
	t.scheduleAnnouncements(now, spread)
	return t.storeAddress()
}

func (t *Transmitter) scheduleAnnouncements(now step.Time, spread time.Duration) {
	for _, n := range t.directory.Neighborhoods {
		if !getMode(n.Mode).hasBinding() && n.FindLastEnrollment() != nil {
			timer := step.RetryTimer{Due: now.Monotonic + t.Timers.DrawJitter(spread)}
			t.getContact(n).announcement = &announcement{timer: timer, minBackoff: spread / 2}
		}
	}
}

// storeAddress stores t.address once no announcement is outstanding, so that a restart at that address needs none.
func (t *Transmitter) storeAddress() error {
	isAnnouncing := func(n *membership.Neighborhood) bool { return t.getContact(n).announcement != nil }
	if !t.address.IsValid() || t.address == LoadAddress(t.Store.GetStorage()) ||
		slices.ContainsFunc(t.directory.Neighborhoods, isAnnouncing) {
		return nil
	}
	return t.Store.Commit(state.KindAddress.MakeRecord(0, t.address.AppendTo(nil)))
}

// SendAnnouncements sends those that are due.
func (t *Transmitter) SendAnnouncements(now step.Time, out *step.Output) {
	t.contacts.Prune()
	for _, n := range t.directory.Neighborhoods {
		a := t.getContact(n).announcement
		if a != nil && n.FindLastEnrollment() != nil && t.Timers.ExpireOrArm(now, a.timer.Due) &&
			!getMode(n.Mode).deferAnnouncement(t, now, a) {
			t.sendAnnouncement(now, n, a, out)
		}
	}
}

// sendAnnouncement adds the report of the last interval, which the fog would otherwise have to request.
func (t *Transmitter) sendAnnouncement(now step.Time, n *membership.Neighborhood, a *announcement, out *step.Output) {
	replica := t.link.StartAttempt(now, &a.timer, n)
	a.timer.Due = max(a.timer.Due, now.Monotonic+a.minBackoff+t.Timers.DrawJitter(a.minBackoff))
	getMode(n.Mode).limitAnnouncementBackoff(t, now, a)
	answer := wire.Answer{
		Interval: max(t.GetOpenInterval(now), 2) - 1, RetryDelay: t.link.GetRetryDelay(now, a.timer), Time: now.Wall,
	}
	if report := t.outbox.FindReport(answer.Interval); report != nil && slices.Contains(n.Epochs, report.GetEpoch()) {
		report.Apply(outbox.Transmission)
		t.sendOwnAnswer(report, replica, answer, out)
	} else {
		t.link.SendAnswer(n, replica, n.FindLastEnrollment().MakeHeader(wire.TypeAnswer), &answer, out)
	}
}

// ExpediteAnnouncements follows all other work of a step, whose result may make a total depend on an announcement.
func (t *Transmitter) ExpediteAnnouncements(now step.Time) {
	for _, n := range t.directory.Neighborhoods {
		if a := t.getContact(n).announcement; a != nil && a.timer.AttemptCount == 0 {
			getMode(n.Mode).expediteAnnouncement(t, now, a)
		}
	}
}

// ConfirmAddress follows a datagram that the fog nodes of n have sent to the address that they have stored.
func (t *Transmitter) ConfirmAddress(n *membership.Neighborhood) error {
	c := t.getContact(n)
	if c.announcement == nil {
		return nil
	}
	c.announcement = nil
	return t.storeAddress()
}

// ObserveAckAddress follows a current ack of n. Without a NAT, an Ack.PollDelay above 0 means that the fog has sent it
// to an address that it has not stored or, if isForwarded, that its requests to the stored one are lost.
func (t *Transmitter) ObserveAckAddress(n *membership.Neighborhood, ack wire.Ack, isForwarded bool) error {
	switch c := t.getContact(n); {
	case getMode(n.Mode).hasBinding():
	case isForwarded:
		if ack.PollDelay > 0 && (c.announcement == nil || !c.announcement.isRequested) {
			c.announcement = &announcement{isRequested: true}
		}
	case ack.PollDelay == 0:
		return t.ConfirmAddress(n)
	case c.announcement == nil:
		c.announcement = &announcement{}
	}
	return nil
}
