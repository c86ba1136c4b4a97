// Package scheduler owns the airtime of one mesh, in both directions. It does no I/O.
//
// The channel is a timeline. Whoever sends a request books the airtime of the
// request and of its answers, and nothing is sent until the timeline is free. The
// caller offers the free time to each Class in order.
package scheduler

import "time"

// Class is a kind of traffic. A lower Class has priority.
type Class uint8

// The classes. ClassControl is the probes and replies that do not wait for airtime.
const (
	ClassControl Class = iota
	ClassShares
	ClassReports
	ClassDiagnosis
	ClassAcks
	ClassBacklog
	ClassSetup
	ClassCount
)

func (c Class) String() string {
	return [ClassCount]string{"control", "shares", "reports", "diagnosis", "acks", "backlog", "setup"}[c]
}

// A link that is no bottleneck is paced as if it had these properties, so that a node
// that leads hundreds of neighborhoods does not overflow a socket buffer.
const (
	uncappedBitsPerSecond = 100e6
	uncappedFrameOverhead = 64
	// maxLookaheadCost bounds what is sent in one burst.
	maxLookaheadCost = 200 << 10
)

// minSendFraction is a little below that of a mesh at the dropout limit with 10% loss.
const minSendFraction = 0.8

// sendFractionMargin keeps the error of a yield from building up a queue over a long batch.
const sendFractionMargin = 0.03

// Immediate replies get one part in replyShareDivisor of the time, and may save it up for replyBurstTimeoutCount
// radio timeouts.
const (
	replyShareDivisor      = 8
	replyBurstTimeoutCount = 32
)

// Config is what the operator knows of the radio.
type Config struct {
	// BitsPerSecond is the nominal rate, or 0 if the link is no bottleneck.
	BitsPerSecond int
	FrameOverhead int
	// MulticastCost is 0 if the mesh has no multicast.
	MulticastCost int
	RadioTimeout  time.Duration
}

// Scheduler is the timeline of one mesh. Its times are monotonic, and a cost is a
// number of bytes on the air.
type Scheduler struct {
	config       Config
	rate         rateEstimator
	sendFraction float64
	// freeAt is the end of the booked airtime.
	freeAt time.Duration
	// hasGuard means that a guard time has been booked since the last datagram that waited for airtime.
	hasGuard        bool
	nextMulticastAt time.Duration
	booked          [ClassCount]time.Duration
	// unrequestedUntil is the time until which BookUnrequested has used its allowance.
	unrequestedUntil time.Duration
	// repliesUntil is the same for CountReply.
	repliesUntil time.Duration
}

// New returns a scheduler that starts from the GetRatePermille of an earlier leader, or
// from the nominal rate if ratePermille is 0.
func New(config Config, ratePermille int) *Scheduler {
	if config.BitsPerSecond == 0 {
		config.BitsPerSecond, config.FrameOverhead = uncappedBitsPerSecond, uncappedFrameOverhead
	}
	return &Scheduler{config: config, sendFraction: 1, rate: newRateEstimator(config, ratePermille)}
}

// GetCost returns the cost of a unicast datagram with size bytes of UDP payload.
func (s *Scheduler) GetCost(size int) int { return size + s.config.FrameOverhead }

// GetMulticastCost is GetCost for a datagram to a whole neighborhood.
func (s *Scheduler) GetMulticastCost(size int) int { return s.GetCost(size) * s.config.MulticastCost }

// HasMulticast reports whether the mesh has multicast.
func (s *Scheduler) HasMulticast() bool { return s.config.MulticastCost > 0 }

// GetMulticastTime returns the time that a multicast datagram takes from other traffic.
func (s *Scheduler) GetMulticastTime(size int) time.Duration {
	return s.GetAirtime(s.GetMulticastCost(size)) + s.getGuardTime(size)
}

// PrefersMulticast reports whether one multicast datagram of multicastSize is possible,
// and cheaper than count datagrams of unicastSize.
func (s *Scheduler) PrefersMulticast(multicastSize, unicastSize, count int) bool {
	return s.HasMulticast() && s.GetMulticastTime(multicastSize) < s.GetAirtime(count*s.GetCost(unicastSize))
}

// GetQueueLimit returns the airtime that may be sent at once.
func (s *Scheduler) GetQueueLimit() time.Duration { return s.config.RadioTimeout / 6 }

// getGuardTime returns the silence that must precede a multicast datagram. One that exceeds
// the queue limit is dropped unless the last answers have left the channel.
func (s *Scheduler) getGuardTime(size int) time.Duration {
	if s.GetAirtime(s.GetMulticastCost(size)) <= s.GetQueueLimit() {
		return 0
	}
	return s.config.RadioTimeout / 3
}

// BookGuard books the silence before a multicast datagram, and reports whether the datagram
// has to wait for it. It may then be sent as soon as there is airtime.
func (s *Scheduler) BookGuard(now time.Duration, size int) (mustWait bool) {
	if guard := s.getGuardTime(size); guard > 0 && !s.hasGuard {
		s.freeAt, s.hasGuard = s.freeAt+guard, true
	}
	s.freeAt = max(s.freeAt, s.nextMulticastAt+s.getLookahead())
	if !s.HasAirtime(now) {
		return true
	}
	// The datagram overlaps the answers still in flight, and that queue must drain before the next.
	s.nextMulticastAt = now + 4*s.GetAirtime(s.GetMulticastCost(size))/3
	return false
}

// GetAirtime returns the time that cost takes at the estimated rate.
func (s *Scheduler) GetAirtime(cost int) time.Duration {
	return time.Duration(8 * float64(cost) / s.rate.bitsPerSecond * float64(time.Second))
}

// GetRate returns the estimated rate in bit/s.
func (s *Scheduler) GetRate() int { return int(s.rate.bitsPerSecond) }

// GetRatePermille returns the estimated rate in thousandths of the nominal rate.
func (s *Scheduler) GetRatePermille() int { return int(1000 * s.rate.bitsPerSecond / s.rate.nominal) }

// GetSendTime returns the time from which more may be sent. It precedes the end of the
// booked airtime, so that the channel stays busy between two wake-ups.
func (s *Scheduler) GetSendTime() time.Duration { return s.freeAt - s.getLookahead()/4 }

// HasAirtime reports whether a datagram may be sent now.
func (s *Scheduler) HasAirtime(now time.Duration) bool { return now >= s.freeAt-s.getLookahead() }

func (s *Scheduler) getLookahead() time.Duration {
	return min(s.config.RadioTimeout/15, s.GetAirtime(maxLookaheadCost))
}

// Book appends cost to the timeline, and returns the time at which it ends.
func (s *Scheduler) Book(now time.Duration, class Class, cost int) (end time.Duration) {
	s.hasGuard = s.hasGuard && class == ClassControl
	return s.appendAirtime(now, class, cost)
}

func (s *Scheduler) appendAirtime(now time.Duration, class Class, cost int) (end time.Duration) {
	airtime := s.GetAirtime(cost)
	s.booked[class] += airtime
	s.freeAt = max(s.freeAt, now) + airtime
	return s.freeAt
}

// BookUnrequested is Book for traffic that the scheduler did not cause. It books at
// most half of the time that has passed, so that replayed datagrams cannot stop a mesh.
func (s *Scheduler) BookUnrequested(now time.Duration, class Class, cost int) {
	if s.unrequestedUntil <= now {
		s.unrequestedUntil = max(s.unrequestedUntil, now-s.config.RadioTimeout) + 2*s.GetAirtime(cost)
		s.appendAirtime(now, class, cost)
	}
}

// CanReply reports whether an unrequested datagram may be answered without waiting for airtime.
// Unlimited replies to replayed datagrams would book the timeline faster than time passes.
func (s *Scheduler) CanReply(now time.Duration) bool { return s.repliesUntil <= now }

// CountReply charges a reply of the given cost to the allowance of CanReply.
func (s *Scheduler) CountReply(now time.Duration, cost int) {
	s.repliesUntil = max(s.repliesUntil, now-replyBurstTimeoutCount*s.config.RadioTimeout) +
		replyShareDivisor*s.GetAirtime(cost)
}

// SetYield records that the given fraction of a large batch answered, with loss on each round
// trip. The others did not all use their airtime, so the next batches are overbooked. A very
// low yield may come from congestion, and ends the overbooking.
func (s *Scheduler) SetYield(yield, loss float64) {
	if sample := min(yield/(1-loss/2)+sendFractionMargin, 1); sample < minSendFraction {
		s.sendFraction = 1
	} else {
		s.sendFraction += (sample - s.sendFraction) / 2
	}
}

// GetSendFraction returns the fraction of the meters in a multicast request that will transmit.
func (s *Scheduler) GetSendFraction() float64 { return s.sendFraction }

// Release frees airtime that was booked for answers that will not come.
func (s *Scheduler) Release(airtime time.Duration) { s.freeAt -= airtime }

// GetBookedAirtime returns the airtime booked so far, by Class.
func (s *Scheduler) GetBookedAirtime() [ClassCount]time.Duration { return s.booked }

// CountTraffic records that a datagram of the given cost was sent or has arrived.
func (s *Scheduler) CountTraffic(cost int) { s.rate.cost += cost }

// AddDelay records an answer that arrived delay after its booked time.
func (s *Scheduler) AddDelay(now, delay time.Duration) { s.rate.addDelay(now, delay) }

// ResetBaseDelay forgets the delay of an empty queue, which depends on the path.
func (s *Scheduler) ResetBaseDelay() { s.rate.baseDelay = noDelay }
