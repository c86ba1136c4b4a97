package scheduler

import "time"

// replies holds the replies to meters' own datagrams that could not be sent at once.
type replies struct {
	// paced is in the order of sendAt, and needs no window.
	paced []pacedReply
	// excess waits for the window, behind the acks.
	excess Queue[*Entry]
	// countSinceEcho is the number of replies since the last echo that they caused.
	countSinceEcho int
}

type pacedReply struct {
	sendAt time.Duration
	send   func()
}

// Reply calls send, now or when the link has room, for a reply of size bytes to a datagram from the meter of entry.
// Replays can cause any number of replies, so those beyond the rate of a meter's retries need the window.
func (l *Link) Reply(entry *Entry, size int, send func()) {
	// Behind a NAT, only the echo after repliesPerEcho replies measures the link before the seal.
	const burstCount, repliesPerEcho = 4, 32
	r, now, timing := &l.replies, l.scheduler.now, l.scheduler.timing
	period := timing.MaxBackoff() / 2
	if entry.replyDueAt > now+(burstCount-1)*period {
		r.excess.Add(entry, func() {
			send()
			entry.meter.AddOneWay(size)
		})
		return
	}
	entry.replyDueAt = max(entry.replyDueAt, now) + period
	if sendAt := l.window.ReserveReply(now); sendAt <= now {
		send()
	} else if len(r.paced) < maxQueueLength {
		r.paced = append(r.paced, pacedReply{sendAt, send})
	}
	l.CountDatagram(size)
	r.countSinceEcho++
	if (r.countSinceEcho >= repliesPerEcho || l.window.IsTimeoutStale(timing)) && l.window.IsOpen(now) {
		r.countSinceEcho = 0
		entry.meter.SendEcho()
	}
}

func (l *Link) sendPacedReplies() {
	for r := &l.replies; len(r.paced) > 0 && r.paced[0].sendAt <= l.scheduler.now; r.paced = r.paced[1:] {
		r.paced[0].send()
	}
}
