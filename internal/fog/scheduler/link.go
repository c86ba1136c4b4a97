package scheduler

import (
	"fmt"
	"time"

	"fogsum.example/fogsum/internal/fog/congestion"
	"fogsum.example/fogsum/internal/fog/link"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// Link holds the window and the queues of one collector.
type Link struct {
	// Monitor tells absent meters from a failed link.
	link.Monitor
	// UrgentSetup and Setup hold the sync replies of ClassUrgentSetup and ClassSetup.
	UrgentSetup, Setup Queue[string]

	scheduler *Scheduler
	window    *congestion.Window[Request]
	// reservedUntil is the time until which nothing is sent, because the rest of a head's answer would collide with it.
	reservedUntil time.Duration

	requests [requestClassCount]requestQueue
	// acks and forwardedAcks are the queues of ClassAcks and ClassForwardedAcks.
	acks, forwardedAcks []*Entry
	// probedAt is the time of the last request of ClassProbes that preceded an ack.
	probedAt  time.Duration
	replies   replies
	reminders reminders
}

// AddLink returns a new link that continues from inherited. That is nil, or has passed IsValidState.
func (s *Scheduler) AddLink(inherited *rpc.CollectorState) *Link {
	l := &Link{
		Monitor: link.NewMonitor(), scheduler: s,
		window: congestion.NewWindow[Request](s.timing, decodeWindowState(inherited), s.seed),
	}
	s.links = append(s.links, l)
	return l
}

// IsOpen reports whether a datagram may be sent. None may while echoes go unanswered, because every further request
// would prolong the collapse of a mesh.
func (l *Link) IsOpen() bool {
	now := l.scheduler.now
	return l.window.IsOpen(now) && now >= l.reservedUntil && !l.IsSilent()
}

// Reserve closes the link until the time endAt, or cancels a reservation if that is 0.
func (l *Link) Reserve(endAt time.Duration) { l.reservedUntil = endAt }

// Advance calls Meter.HandleTimeout for each request that has timed out, and sends the paced replies that are due.
// meterCount raises the target round trip, because a larger mesh has longer paths.
func (l *Link) Advance(meterCount int) {
	l.window.MeterCount = meterCount
	l.window.Expire(l.scheduler.now, func(r Request) {
		r.finish()
		r.entry.meter.HandleTimeout(r)
	})
	l.sendPacedReplies()
}

// CountQueued returns the number of report requests of class that wait for the window or for their time.
func (l *Link) CountQueued(class Class) int { return len(l.requests[class]) }

func (l *Link) hasQueuedReplies() bool {
	return len(l.acks)+len(l.forwardedAcks) > 0 || !l.replies.excess.IsEmpty() || !l.UrgentSetup.IsEmpty() ||
		!l.Setup.IsEmpty()
}

func (l *Link) sendClasses(classes []Class) {
	for len(classes) > 0 && l.IsOpen() {
		if !l.sendNext(classes[0]) {
			classes = classes[1:]
		}
	}
}

// sendNext serves the next element of the queue of class, and reports whether one was due.
func (l *Link) sendNext(class Class) bool {
	switch class {
	case ClassUrgentSetup:
		return l.UrgentSetup.SendNext()
	case ClassSetup:
		return l.Setup.SendNext() || l.sendReminder()
	case ClassForwardedAcks:
		return l.sendAck(&l.forwardedAcks)
	case ClassAcks:
		return l.sendProbeBeforeAcks() || l.sendAck(&l.acks) || l.replies.excess.SendNext()
	default:
		queue := l.requests[class]
		if len(queue) == 0 || queue[0].dueAt > l.scheduler.now {
			return false
		}
		entry := queue[0]
		entry.Dequeue()
		entry.meter.SendRequest()
		return true
	}
}

// sendProbeBeforeAcks sends one probe in every probeTimeoutCount timeouts. The acks of a large mesh take minutes, and
// without it the return of the absent meters would be noticed only after them.
func (l *Link) sendProbeBeforeAcks() (isSent bool) {
	const probeTimeoutCount = 2
	now := l.scheduler.now
	if isSent = now >= l.probedAt+probeTimeoutCount*l.GetTimeout() && l.sendNext(ClassProbes); isSent {
		l.probedAt = now
	}
	return isSent
}

// QueueAck makes the link call Meter.SendAck for entry, unless that is queued on it already.
func (l *Link) QueueAck(entry *Entry) { l.appendAck(&l.acks, entry) }

// QueueForwardedAcks is QueueAck for the entry of a head.
func (l *Link) QueueForwardedAcks(entry *Entry) { l.appendAck(&l.forwardedAcks, entry) }

func (l *Link) appendAck(queue *[]*Entry, entry *Entry) {
	if entry.ackLink != l {
		entry.ackLink, *queue = l, append(*queue, entry)
	}
}

func (l *Link) sendAck(queue *[]*Entry) (isSent bool) {
	if len(*queue) == 0 {
		return false
	}
	entry := (*queue)[0]
	*queue, entry.ackLink = (*queue)[1:], nil
	if entry.meter.SendAck() {
		l.LimitRate(GetDatagramCost(wire.Overhead + wire.AckSize))
	}
	return true
}

func (l *Link) getWakeTime() time.Duration {
	now := l.scheduler.now
	wakeAt := l.window.GetWakeTime(now)
	if len(l.replies.paced) > 0 {
		wakeAt = min(wakeAt, l.replies.paced[0].sendAt)
	}
	if l.reservedUntil > now {
		wakeAt = min(wakeAt, l.reservedUntil)
	}
	if l.IsOpen() {
		wakeAt = min(wakeAt, l.getReminderTime())
		for _, queue := range l.requests {
			if len(queue) > 0 {
				wakeAt = min(wakeAt, queue[0].dueAt)
			}
		}
	}
	return wakeAt
}

func (l *Link) checkInvariants() error {
	if !(l.window.Size >= 1) {
		return fmt.Errorf("window size is %g, expected at least 1", l.window.Size)
	}
	for class := range l.requests {
		queue := &l.requests[class]
		for index, entry := range *queue {
			if entry.state != Queued || entry.queue != queue || int(entry.index) != index ||
				entry.dueAt < (*queue)[(index-1)/2].dueAt {
				return fmt.Errorf("request queue of class %d has a wrong entry at index %d: %+v", class, index, *entry)
			}
		}
	}
	return nil
}
