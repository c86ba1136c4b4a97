package congestion

// A full link delays and drops datagrams while it keeps delivering others. A stall of the leader's host or of the
// carrier's network does the same while it delivers nothing, at any load. Taking that for congestion would lower the
// rate to the demand. See journal/bugs/collection/fast-nat-link-counts-as-full.md.

import "time"

const (
	// A gap between datagrams is a stall if the link could have carried minStallCost in it.
	minStallCost = 8
	// maxStallCount bounds the stalls that excuse delays or losses without a fast answer in between. A collapsed mesh,
	// or a link that has lost most of its rate, has only such gaps.
	maxStallCount = 4
)

// stalls holds the gaps in a link's traffic.
type stalls struct {
	// carriedAt is the time of the last datagram. The last stall before it lasted from startAt until endAt.
	carriedAt, startAt, endAt time.Duration
	// count is the number of stalls that have excused something since the last fast answer. The last of them began at
	// countedAt.
	count     int
	countedAt time.Duration
}

// updateStall records the gap since the last datagram if that is a stall.
func (w *Window[Owner]) updateStall(now time.Duration) {
	s := &w.stalls
	if gap := now - s.carriedAt; gap > max(w.timing.Tick()/10, minSlack) && gap.Seconds()*w.Rate.Get() > minStallCost {
		s.startAt, s.endAt = s.carriedAt, now
	}
}

// excuseRequest reports whether a stall explains the delay or the loss of a request that was sent at sentAt.
func (w *Window[Owner]) excuseRequest(now, sentAt time.Duration) bool {
	s := &w.stalls
	if w.updateStall(now); !w.ExcusesStalls || s.endAt <= sentAt {
		return false
	}
	if s.countedAt != s.startAt {
		s.count, s.countedAt = s.count+1, s.startAt
	}
	return s.count <= maxStallCount
}

// excuseAnswer is excuseRequest for an answer with the round trip sample. One within the target needs no excuse.
func (w *Window[Owner]) excuseAnswer(now, sentAt, sample time.Duration) bool {
	if sample <= w.getTarget(w.timing) {
		w.stalls.count = 0
		return false
	}
	return w.excuseRequest(now, sentAt)
}
