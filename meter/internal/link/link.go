// Package link owns what a meter has learned of its link: whether the fog reaches it, and the schedule that the fog
// has assigned. From those it computes every timeout and backoff. It also tags and authenticates datagrams.
//
// The delays are tuning: no promise but freshness depends on them. The rules that depend on the link mode are in
// direct.go, relayed.go and nat.go. See journal/closed-loop-collection.md and journal/roster-delivery.md.
package link

import (
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter/internal/device"
	"fogsum.example/fogsum/meter/internal/history"
	"fogsum.example/fogsum/meter/internal/membership"
	"fogsum.example/fogsum/meter/internal/outbox"
	"fogsum.example/fogsum/meter/internal/relay"
	"fogsum.example/fogsum/meter/internal/state"
	"fogsum.example/fogsum/meter/internal/step"
)

// maxUnansweredCount is enough datagrams to have tried each of three replicas twice.
const maxUnansweredCount = 6

// Schedule is what the fog has assigned from its measurement of the link. It is zero before the first ack.
type Schedule struct {
	// RoundTime is the time that the link needs for one report of each meter.
	RoundTime time.Duration
	// SendDelay is the time after a close at which the meter sends unasked.
	SendDelay time.Duration
	// IsOverloaded is wire.Ack.IsOverloaded. It is not stored, because the next ack repeats it.
	IsOverloaded bool
}

// hasSpareCapacity reports whether the fog spreads the reports. On a full link they go at once, or after burst.
func (s Schedule) hasSpareCapacity(burst time.Duration) bool {
	return s.SendDelay > 0 && s.SendDelay <= burst
}

// Event is an input of Link.Apply.
type Event uint8

const (
	datagramSent Event = iota
	datagramAuthenticated
	// ReplyMissed means that a report has had no ack in time, so the fog may have lost the meter's address.
	ReplyMissed
	// FinalAckReceived means that the schedule reflects a whole collection.
	FinalAckReceived
	// RosterInstalled follows each roster. It ends the downloads whose losses setupLossScore has counted.
	RosterInstalled
	// SetupStarted follows a roster that gives the meter a slot or changes it.
	SetupStarted
	// SetupCompleted follows EventSetUp.
	SetupCompleted
)

// status has the independent facts that events establish. All are false at a start.
type status struct {
	// isAnswered means that the fog has reached the meter since the last ReplyMissed.
	isAnswered bool
	isMeasured bool
	isSetUp    bool
	// unansweredCount counts the datagrams sent since the last authentic one arrived.
	unansweredCount uint8
}

// Link is the meter's link to the fog nodes of its current neighborhood.
type Link struct {
	*device.Device
	directory *membership.Directory
	history   *history.History
	outbox    *outbox.Outbox
	// relay is nil without a Topology.
	relay *relay.Relay

	status
	schedule, stored Schedule
	// quietUntil is the end of the delay after a start.
	quietUntil time.Duration
	// setupLossScore is that of StartSetupAttempt.
	setupLossScore uint16
}

// New returns a link without a schedule. reportRelay may be nil.
func New(
	directory *membership.Directory, readings *history.History, reports *outbox.Outbox, reportRelay *relay.Relay,
) *Link {
	return &Link{Device: directory.Device, directory: directory, history: readings, outbox: reports, relay: reportRelay}
}

// Load reads the stored schedule. Without one, SendDelay is a random part of reportSpread.
func (l *Link) Load(reportSpread time.Duration) error {
	l.schedule.SendDelay = l.Timers.DrawJitter(reportSpread)
	var roundMs, delayMs uint32
	err := l.Store.LoadIntegers(state.KindSchedule, 0, &roundMs, &delayMs)
	if roundMs > 0 {
		l.stored = Schedule{
			RoundTime: time.Duration(roundMs) * time.Millisecond, SendDelay: time.Duration(delayMs) * time.Millisecond,
		}
		l.schedule = l.stored
	}
	return err
}

// Apply is the only function that changes the status.
func (l *Link) Apply(event Event) {
	switch event {
	case datagramSent:
		l.unansweredCount = min(l.unansweredCount+1, maxUnansweredCount)
	case datagramAuthenticated:
		l.unansweredCount, l.isAnswered = 0, true
	case ReplyMissed:
		l.isAnswered = false
	case FinalAckReceived:
		l.isMeasured = true
	case RosterInstalled:
		l.setupLossScore = 0 // It counted the time in the fog's queue of sync replies, which share offsets bypass.
	case SetupStarted, SetupCompleted:
		l.isSetUp = event == SetupCompleted
	}
}

// IsAnswered reports whether the fog has reached the meter since its start, and since its last ReplyMissed.
func (l *Link) IsAnswered() bool { return l.isAnswered }

// IsMeasured reports whether a final ack has arrived since the start.
func (l *Link) IsMeasured() bool { return l.isMeasured }

// IsSetUp reports whether the key setup for the latest roster has been completed.
func (l *Link) IsSetUp() bool { return l.isSetUp }

// HasTriedAllReplicas reports whether the last maxUnansweredCount datagrams have had no authentic reply.
func (l *Link) HasTriedAllReplicas() bool { return l.unansweredCount == maxUnansweredCount }

// IsOverloaded reports whether the fog has given up the deadline for a link behind a NAT.
func (l *Link) IsOverloaded() bool {
	return l.schedule.IsOverloaded && l.directory.GetMode() == membership.NAT
}

// GetSchedule returns the schedule in force.
func (l *Link) GetSchedule() Schedule { return l.schedule }

// SetSchedule also stores assigned if it differs much from the stored schedule. A blackout restarts a whole mesh at
// once, and meters without a schedule would collapse it.
func (l *Link) SetSchedule(assigned Schedule) error {
	l.schedule = assigned
	stored, burst := l.stored, l.GetTiming().Burst()
	if (assigned.RoundTime-stored.RoundTime).Abs() < max(min(assigned.RoundTime, stored.RoundTime), burst/2) &&
		assigned.hasSpareCapacity(burst) == stored.hasSpareCapacity(burst) {
		return nil
	}
	l.stored = assigned
	return l.Store.Commit(state.KindSchedule.MakeIntegerRecord(0,
		uint32(assigned.RoundTime.Milliseconds()), uint32(assigned.SendDelay.Milliseconds())))
}

// GetTiming returns the deployment's timing, with the cutoff and deadline of the current route.
func (l *Link) GetTiming() deployment.Timing {
	if n := l.directory.FindCurrent(); n != nil {
		return n.Route.Link.ApplyTiming(l.Deployment.Timing)
	}
	return l.Deployment.Timing
}

// GetLastDueInterval returns the last interval whose burst has ended, so that its reading is due.
func (l *Link) GetLastDueInterval(now step.Time) uint32 {
	timing := l.GetTiming()
	return max(timing.IntervalAt(now.Wall.Add(-timing.Burst())), 2) - 1
}

// IsOverdue reports whether the deadline of interval has passed.
func (l *Link) IsOverdue(now step.Time, interval uint32) bool {
	timing := l.GetTiming()
	return now.Wall.Sub(timing.CloseTime(interval)) >= timing.Deadline
}

// HasMissedSendTime is IsOverdue, except that an overloaded link's SendDelay may reach beyond the deadline.
func (l *Link) HasMissedSendTime(now step.Time, interval uint32) bool {
	timing := l.GetTiming()
	return now.Wall.Sub(timing.CloseTime(interval)) >= max(timing.Deadline, l.schedule.SendDelay+timing.Burst())
}

// IsUrgent reports whether a quick retry can help interval to meet its deadline.
func (l *Link) IsUrgent(now step.Time, interval uint32) bool {
	return !l.IsOverdue(now, interval) && !l.IsFuture(now, interval)
}

// StartQuietPeriod follows a start, and returns the time at which IsQuiet ends at the latest.
func (l *Link) StartQuietPeriod(now step.Time) (end time.Duration) {
	spread := l.GetFallbackSpread()
	l.quietUntil = now.Monotonic + spread + l.Timers.DrawJitter(spread)
	return l.quietUntil
}

// IsQuiet reports whether the meter has just started, and must only answer and announce its address. A blackout
// restarts a whole mesh, whose unasked datagrams would collapse it, and the fog requests the reports anyway.
func (l *Link) IsQuiet(now step.Time) bool {
	return !l.isAnswered && !l.Timers.ExpireOrArm(now, l.quietUntil)
}

// Authenticate returns the route index of the replica of n that has sent datagram.
func (l *Link) Authenticate(n *membership.Neighborhood, datagram []byte) (replica int, isAuthentic bool) {
	for distance := range n.Route.Replicas {
		replica = (n.GetPreferred() + distance) % len(n.Route.Replicas)
		if wire.Verify(datagram, l.directory.GetLinkKey(n, replica)) {
			l.Apply(datagramAuthenticated)
			return replica, true
		}
	}
	return 0, false
}

// StartDatagram returns an encoded header, with capacity for an interval number, payloadSize more bytes and the tag.
func StartDatagram(header wire.Header, payloadSize int) []byte {
	return wire.AppendHeader(make([]byte, 0, wire.Overhead+4+payloadSize), header)
}

// Send tags a datagram for a replica of n, and adds it to out. The result is valid until out grows again.
func (l *Link) Send(n *membership.Neighborhood, replica int, untagged []byte, out *step.Output) *step.Datagram {
	l.Apply(datagramSent)
	endpoint := &n.Route.Replicas[replica]
	out.AddDatagram(step.Datagram{
		Node: endpoint.Node, Address: endpoint.Address,
		Data: wire.AppendTag(untagged, l.directory.GetLinkKey(n, replica)),
	})
	return &out.Datagrams[len(out.Datagrams)-1]
}

// SendAnswer is Send for answer.
func (l *Link) SendAnswer(
	n *membership.Neighborhood, replica int, header wire.Header, answer *wire.Answer, out *step.Output,
) {
	datagram := l.Send(n, replica, answer.Append(StartDatagram(header, wire.RelayedReportSize)), out)
	if len(answer.Reports) > 0 {
		datagram.IsReport, datagram.Interval = true, answer.Reports[0].Interval
	}
}
