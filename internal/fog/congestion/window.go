package congestion

import (
	"cmp"
	"math"
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
)

const (
	never = time.Duration(math.MaxInt64)

	initialSize = 4
	minSize     = 1
	// maxSize keeps the answers within a socket's buffer.
	maxSize = 2048
	// oneWayDiscount lets datagrams without an answer exceed that, on a link that has never queued.
	oneWayDiscount = 4
	// WholeWindow is the cost of a request that nothing may follow until its answer. It does not change the size.
	WholeWindow = maxSize
	// step is the change of the size for an answer near the target.
	step = 1.0 / 8
	// growth is the part of the size that an answer adds on a link without queues, up to one request.
	growth = 0.1
	// repliesPerRequest is the ratio of the cost of a request with its answer to that of a reply.
	repliesPerRequest = 2
	// maxUnconfirmed bounds the cost that one lost echo holds for a timeout. Two echoes per round trip would
	// also take minutes to tell jitter from a queue.
	maxUnconfirmed = 32
)

// State is what a Window has learned. It is carried to the next interval and the next leader.
type State struct {
	// Size is the cost that may be in flight, or 0 in a State that has learned nothing.
	Size float64
	RoundTrip
	Rate Rate
}

// Request is a datagram that awaits an answer from its Owner.
type Request[Owner any] struct {
	Owner  Owner
	SentAt time.Duration
	// windowSize is the size at SentAt. Late answers take at most half of it in one round trip.
	cost, windowSize float64
	// isExpired and isAnswered may both be set, by a late answer.
	isExpired, isAnswered bool
	isBundle, isEcho      bool
	detour                time.Duration
	// sample is the round trip, or 0 without an answer.
	sample time.Duration
}

// Window limits the cost in flight on one link so that its round trip stays at the target.
// A timeout says nothing of the link, because the meter may be dark, so it only frees its cost.
type Window[Owner any] struct {
	State
	// ExcusesStalls means that a delay or a loss during a gap in the traffic is no evidence of congestion. It suits a
	// link that keeps delivering while it is full, which a multi-hop mesh does not. The caller sets it.
	ExcusesStalls bool

	timing deployment.Timing

	// requests has consecutive sequence numbers, of which the last is lastSequence. Those
	// before openIndex are expired or answered, and are kept so that a late answer is a sample too.
	requests     []Request[Owner]
	openIndex    int
	lastSequence uint32
	inFlight     float64
	// The requests before releaseIndex have passed releaseOverdue.
	releaseIndex int
	// unconfirmed is the cost of the datagrams without an answer of their own, which the next
	// request takes over. It is part of inFlight until a timeout after unconfirmedAt.
	unconfirmed   float64
	unconfirmedAt time.Duration
	// pacedAt is the time by which the cost sent so far is due at the window's rate.
	pacedAt time.Duration
	// limitedAt is the last time at which the window was full.
	limitedAt time.Duration
	// repliedAt is the time reserved for the last paced reply.
	repliedAt time.Duration
	// expiredAt and answeredAt are the times of an echo's last timeout, and of the last answer in time.
	expiredAt, answeredAt time.Duration
	path                  pathChange
	standing              standingQueue
	stalls                stalls
	// provenSize is the part of Size that answers to requests have added.
	provenSize float64
}

// NewWindow returns a window that continues from state. lastSequence should differ from that
// of any earlier window, so that no old answer matches a request.
func NewWindow[Owner any](timing deployment.Timing, state State, lastSequence uint32) *Window[Owner] {
	if !(state.Size > 0) { // A peer may have sent NaN.
		state.Size = initialSize
	}
	state.Size = min(max(state.Size, minSize), maxSize)
	return &Window[Owner]{
		State: state, timing: timing, lastSequence: lastSequence>>1 + 1, limitedAt: -never, provenSize: state.Size,
	}
}

// GetTimeout returns the time after which a request counts as unanswered.
func (w *Window[Owner]) GetTimeout() time.Duration { return w.getTimeout(w.timing) }

// IsOpen reports whether a datagram may be sent now.
func (w *Window[Owner]) IsOpen(now time.Duration) bool {
	return w.inFlight < w.Size && now >= w.getSendTime()
}

// getSendTime spreads a window over the round trip, because the link's queue may be much shorter than its delay.
func (w *Window[Owner]) getSendTime() time.Duration { return w.pacedAt - w.getBurstTime() }

// ReserveReply returns the time at which to send a reply to a meter's own datagram. Replies need no
// window, because each is no larger than what it answers, and ends that meter's retries. They
// are paced while the link queues or loses echoes, because a full queue drops a burst.
func (w *Window[Owner]) ReserveReply(now time.Duration) (sendAt time.Duration) {
	rate, isLosing := w.Rate.Peak, w.expiredAt > w.answeredAt
	if !isLosing && !w.isQueueing(w.timing) || rate == 0 {
		return now
	}
	period := time.Duration(float64(time.Second) / (repliesPerRequest * rate))
	w.repliedAt = min(max(w.repliedAt+period, now), now+w.GetTimeout())
	return w.repliedAt
}

// IsIdle reports whether nothing is in flight.
func (w *Window[Owner]) IsIdle() bool { return w.openIndex == len(w.requests) }

func (w *Window[Owner]) charge(now time.Duration, cost float64) {
	w.pacedAt = max(w.pacedAt, now) + time.Duration(min(cost/w.Size, 1)*float64(w.Base))
	if w.inFlight += cost; w.inFlight >= w.Size && w.inFlight < WholeWindow {
		w.limitedAt = now
	}
}

// SendRequest records a request, and returns its sequence number. cost includes the answer, and is 0
// for an echo. detour is the part of the round trip that is not the link's.
func (w *Window[Owner]) SendRequest(now time.Duration, owner Owner, cost float64, detour time.Duration) uint32 {
	isEcho, isBundle := cost == 0, cost > 1
	cost = cmp.Or(cost, 1)
	w.charge(now, cost)
	w.requests = append(w.requests, Request[Owner]{
		Owner: owner, SentAt: now + detour, detour: detour, cost: cost + w.unconfirmed, windowSize: w.Size,
		isBundle: isBundle, isEcho: isEcho,
	})
	w.unconfirmed = 0
	w.lastSequence++
	return w.lastSequence
}

// SendOneWay records a datagram without an answer. It reports whether a request should follow,
// so that the window learns the delay.
func (w *Window[Owner]) SendOneWay(now time.Duration, cost float64) (needsRequest bool) {
	if w.Size > maxSize/2 && w.hasSpareCapacity() {
		cost /= oneWayDiscount
	}
	w.charge(now, cost)
	w.unconfirmed, w.unconfirmedAt = w.unconfirmed+cost, now
	return w.unconfirmed >= min(w.Size/2, maxUnconfirmed)
}

// LimitRate holds the next datagram until a link whose capacity is known has carried cost. Acks need that, because
// a short queue drops them before their few echoes show any delay.
func (w *Window[Owner]) LimitRate(now time.Duration, cost float64) {
	if w.Rate.IsLimit() {
		w.Pace(now, cost, w.Rate.Get())
	}
}

// Pace holds the next datagram until cost has passed at rate, unless that is 0.
func (w *Window[Owner]) Pace(now time.Duration, cost, rate float64) {
	if rate > 0 {
		seconds := cost/rate - cost/w.Size*w.Base.Seconds() // SendOneWay has charged the rest.
		w.pacedAt = max(w.pacedAt, now) + time.Duration(max(seconds, 0)*float64(time.Second))
	}
}

// CountTraffic adds the cost of a datagram to the rate. What the link carries without requests shows how
// many of them it can hold.
func (w *Window[Owner]) CountTraffic(now time.Duration, cost float64) {
	w.updateStall(now)
	w.stalls.carriedAt = now
	w.standing.carriedCost += cost
	rate := w.Rate.add(now, cost, w.getSamplePeriod())
	w.Size = min(max(w.Size, rate*w.Base.Seconds()), maxSize)
}

func (w *Window[Owner]) getSamplePeriod() time.Duration { return max(8*w.timing.Tick(), 4*w.Base) }

// FindRequest returns the unanswered request with sequence, or nil. It is valid until the next call to w.
func (w *Window[Owner]) FindRequest(sequence uint32) *Request[Owner] {
	if age := w.lastSequence - sequence; age < uint32(len(w.requests)) {
		if request := &w.requests[len(w.requests)-1-int(age)]; !request.isAnswered {
			return request
		}
	}
	return nil
}

// HandleAnswer adapts the window to the delay of the answer to request. It reports whether
// the answer came before the timeout.
func (w *Window[Owner]) HandleAnswer(now time.Duration, request *Request[Owner]) (isInTime bool) {
	sample := now - request.SentAt
	if request.detour > 0 {
		sample = max(sample, min(cmp.Or(w.Base, never), sample+request.detour)) // the detour is an estimate
	}
	w.addSample(sample, w.timing)
	isQueueing := w.isQueueing(w.timing)
	previousSize, increase := w.Size, min(max(w.Size*growth, step), 1)
	w.followPath(now, request, sample)
	isExcused := w.excuseAnswer(now, request.SentAt, sample)
	if !isExcused {
		w.detectStandingQueue(now, sample)
	}
	switch {
	case request.cost >= WholeWindow:
	case sample > w.getTarget(w.timing) && request.isExpired:
		w.Size = min(w.Size, max(w.Size-max(w.Size*step, step), request.windowSize/2))
	case sample > w.getTarget(w.timing):
		w.Size -= step
	case w.limitedAt < request.SentAt-request.detour: // An unused window proves nothing.
	case w.mayOverflow():
		if w.standing.count == 0 {
			w.Size += 2 * step
		}
	case request.isBundle: // Long frames collide more often, so a bundle adds no more than a single report does.
		if !isQueueing {
			w.Size += increase
		}
	case isQueueing && sample > 2*w.Base:
		w.Size += step
	case isQueueing: // So fast an answer shows that the other delays are jitter. See journal/jitter.md.
		w.Size += increase
	default:
		w.Size += request.cost * increase
	}
	w.Size = min(max(w.Size, minSize), maxSize)
	if !request.isEcho {
		w.provenSize = min(w.Size, max(w.provenSize+w.Size-previousSize, w.Rate.Peak*w.Base.Seconds(), initialSize))
	}
	if request.sample = sample; request.isExpired {
		w.measureJitter(sample)
	}
	if !isExcused && min(sample, w.Smoothed) > w.getTarget(w.timing) {
		w.Rate.addSlowAnswer(now, w.getSamplePeriod())
	}
	if w.Cancel(request); !request.isExpired {
		w.answeredAt, w.Rate.lossScore = now, max(w.Rate.lossScore-1, 0)
	}
	return !request.isExpired
}

// Cancel ends a result of FindRequest without a sample.
func (w *Window[Owner]) Cancel(request *Request[Owner]) {
	if request.isAnswered = true; !request.isExpired {
		w.inFlight -= request.cost
	}
}

// pathChange collects the round trips that are above the target with nothing else in flight.
type pathChange struct {
	count            int
	least, sampledAt time.Duration
}

// followPath replaces the base round trip once several requests in a row, each sent alone, have been
// slow. That delay is not the window's. A collapsed mesh answers too few requests to get this far.
func (w *Window[Owner]) followPath(now time.Duration, request *Request[Owner], sample time.Duration) {
	const sampleCount = 8
	p := &w.path
	switch {
	case sample <= w.getLimit(w.timing):
		*p = pathChange{}
	case request.windowSize <= minSize && request.SentAt >= p.sampledAt:
		*p = pathChange{count: p.count + 1, least: min(cmp.Or(p.least, never), sample), sampledAt: now}
		if p.count == sampleCount {
			w.restart(p.least)
			*p = pathChange{}
		}
	}
}

// GetProvenSize returns the size for the next interval's requests. What acks and key setup have added does
// not count, because a mesh carries far more away from its border router than toward it.
func (w *Window[Owner]) GetProvenSize() float64 { return min(w.Size, w.provenSize) }

// StartInterval lets old measurements age.
func (w *Window[Owner]) StartInterval() {
	w.Size = w.GetProvenSize()
	w.Rate.StartInterval()
	w.startInterval()
}

// HandleLoss records that a meter that is known to be alive has not answered. A queue that is
// too short to delay anything shows only in this way.
func (w *Window[Owner]) HandleLoss() { w.Size = max(w.Size-2*step, minSize) }

// Expire passes each request whose timeout has passed to handleTimeout, which must not call SendRequest.
func (w *Window[Owner]) Expire(now time.Duration, handleTimeout func(Owner)) {
	for ; w.openIndex < len(w.requests); w.openIndex++ {
		request := &w.requests[w.openIndex]
		if request.isAnswered {
			w.measureJitter(request.sample)
			continue
		}
		if now < request.SentAt+w.GetTimeout() {
			break
		}
		request.isExpired, w.inFlight = true, w.inFlight-request.cost
		if request.isEcho {
			w.expiredAt = now
		}
		handleTimeout(request.Owner)
	}
	w.releaseOverdue(now)
	for w.openIndex > 0 && (w.requests[0].isAnswered || now-w.requests[0].SentAt > w.timing.Cutoff) {
		w.requests, w.openIndex, w.releaseIndex = w.requests[1:], w.openIndex-1, w.releaseIndex-1
	}
	if now >= w.unconfirmedAt+w.GetTimeout() {
		w.inFlight, w.unconfirmed = w.inFlight-w.unconfirmed, 0
	}
	if w.IsIdle() {
		w.inFlight = w.unconfirmed // drops the rounding errors
	}
}

// GetWakeTime returns the next time after now at which Expire or IsOpen has a new result.
func (w *Window[Owner]) GetWakeTime(now time.Duration) time.Duration {
	wakeAt := never
	if !w.IsIdle() {
		wakeAt = w.requests[w.openIndex].SentAt + w.GetTimeout()
	} else if w.inFlight >= w.Size {
		wakeAt = w.unconfirmedAt + w.GetTimeout()
	}
	if w.Rate.IsLimit() && w.releaseIndex < len(w.requests) {
		wakeAt = min(wakeAt, w.requests[w.releaseIndex].SentAt+w.getReleaseDelay())
	}
	if w.getSendTime() > now {
		wakeAt = min(wakeAt, w.getSendTime())
	}
	return wakeAt
}
