package relay

// A meter with a NeighborTable chooses its own parent in two cases. If that of the network stack fails, any neighbor
// with a rooted path replaces it within seconds, where the stack's repair takes up to 43 s. And most children of the
// border router join a neighbor that is elected as a head, so that the fog has few heads to poll.

import (
	"crypto/sha256"
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/protocol/wire"
)

const (
	// A meter is elected for termIntervals of every cycleIntervals. Its ID shifts that term, so that few heads change
	// at a time, and all children of the border router carry the load in turn.
	termIntervals, cycleIntervals = 16, 128

	// A member with backlogCount entries that its head has refused for leavingRefusalCount times becomes a head too. It
	// stays one while it has largeSubtreeCount entries in an interval.
	backlogCount        = 56
	leavingRefusalCount = 2
	largeSubtreeCount   = 150

	// orderedCount is the number of best neighbors that are queried first. The others follow in random order, because
	// the best ones are near each other and fail together.
	orderedCount = 2
	// A member whose head has failed also tries spareCandidateCount neighbors that are not elected. As heads of their
	// own, such members would collapse a slow mesh with their notices.
	spareCandidateCount = 6
	// promisingQueryCount is the number of queries after which a meter is stranded.
	promisingQueryCount = 12
	// The least delays, in ticks, between two queries, and before the second round of them.
	queryTicks = 0.4
	roundTicks = 4
)

// search is a series of empty handoffs to candidates for a parent. The zero value is idle.
type search struct {
	isActive bool
	// failedParent is the parent at the start. A candidate below it is no alternative.
	failedParent netip.AddrPort
	// candidates are yet to be queried in this round. silent have been, and have not answered.
	candidates, silent     []netip.AddrPort
	queryCount, roundCount int
	queryAt                time.Duration
}

func (s *search) isPromising() bool {
	return s.isActive && s.roundCount == 0 && s.queryCount <= promisingQueryCount
}

// removeQuery reports whether neighbor had an unanswered query.
func (s *search) removeQuery(neighbor netip.AddrPort) bool {
	index := slices.Index(s.silent, neighbor)
	if index >= 0 {
		s.silent = slices.Delete(s.silent, index, index+1)
	}
	return index >= 0
}

// computeID returns the name of a neighbor in a path. Two meters with the same ID only reject each other as parents.
func computeID(address netip.Addr) uint16 {
	octets := address.As16()
	digest := sha256.Sum256(octets[:])
	return binary.BigEndian.Uint16(digest[:])
}

func isElected(address netip.Addr, interval uint32) bool {
	return (uint32(computeID(address))+interval)%cycleIntervals < termIntervals
}

// reviewParent decides at the start of an interval whether the last one's choice of a parent stays.
func (r *Relay) reviewParent(host Host, isLarge bool) {
	if r.table == nil {
		return
	}
	own, isKept := r.table.GetLinkLocalAddress(), r.parent.isPacked
	if r.stackParent.IsValid() { // The stack's parent may work again, and its choice is better informed.
		isKept = isKept && (uint32(computeID(own))+r.interval)%termIntervals != 0
	} else {
		// Servers of an earlier release do not poll, and fetch at most wire.MaxHeldCount reports from a head.
		r.isClustering = host.HasUpgradedServers() && r.table.IsComplete()
		r.hasLeftHead = isLarge
		r.isMember = r.isClustering && !isLarge && !isElected(own, r.interval)
		isKept = isKept && r.isMember && isElected(r.parent.address.Addr(), r.interval)
	}
	if !isKept {
		r.setParent(r.stackParent)
	}
}

// leaveFullHead follows a refusal. A few large subtrees can choose one head, and exceed wire.MaxEntryCount there.
func (r *Relay) leaveFullHead() {
	p := &r.parent
	if r.isMember && p.refusalCount >= leavingRefusalCount && r.log.count()-p.ackedCount >= backlogCount {
		r.head.skippedCount, r.isMember, r.hasLeftHead = p.ackedCount, false, true
		r.setParent(netip.AddrPort{})
	}
}

func (r *Relay) needsSearch() bool {
	if !r.stackParent.IsValid() {
		return r.isMember && r.isHead()
	}
	return r.table != nil && (r.isHead() || r.parent.state == wire.PathStranded)
}

// sendQuery does not wait for the timeout of the last query, because most neighbors may be dark.
func (r *Relay) sendQuery(host Host) {
	s := &r.search
	if !r.needsSearch() {
		*s = search{}
		return
	}
	if !s.isActive {
		*s = search{isActive: true, failedParent: r.parent.address, candidates: r.listCandidates(host)}
	}
	if !expireOrArmTimer(host, s.queryAt) {
		return
	}
	if len(s.candidates) > 0 {
		candidate := s.candidates[0]
		if s.candidates, s.queryCount = s.candidates[1:], s.queryCount+1; !slices.Contains(s.silent, candidate) {
			s.silent = append(s.silent, candidate)
		}
		host.SendLinkLocal(candidate, r.encodeOffer(host, 0, nil), 0)
		s.queryAt = host.GetTime() + drawTicks(host, queryTicks, s.roundCount)
	} else if r.stackParent.IsValid() && r.getAge(host) < host.GetTiming().RetryLimit() {
		s.queryAt = host.GetTime() + drawTicks(host, roundTicks, s.roundCount)
		s.candidates, s.roundCount = r.listCandidates(host), s.roundCount+1
	} else {
		s.queryAt, s.roundCount = never, s.roundCount+1
	}
	host.ScheduleWakeup(s.queryAt)
}

func (r *Relay) listCandidates(host Host) (candidates []netip.AddrPort) {
	spareCount := 0
	for _, neighbor := range slices.Concat([]netip.AddrPort{r.stackParent}, r.table.ListNeighbors()) {
		isEligible := r.stackParent.IsValid() || isElected(neighbor.Addr(), r.interval)
		if neighbor.IsValid() && isEligible && neighbor != r.parent.address && !slices.Contains(candidates, neighbor) {
			candidates = append(candidates, neighbor)
		}
	}
	for _, neighbor := range r.table.ListNeighbors() {
		hasLostHead := !r.stackParent.IsValid() && r.parent.address.IsValid() && neighbor != r.parent.address
		if hasLostHead && !isElected(neighbor.Addr(), r.interval) && spareCount < spareCandidateCount {
			candidates, spareCount = append(candidates, neighbor), spareCount+1
		}
	}
	for index := orderedCount; index < len(candidates) && r.stackParent.IsValid(); index++ {
		other := index + int(host.DrawJitter(time.Duration(len(candidates)-1-index)))
		candidates[index], candidates[other] = candidates[other], candidates[index]
	}
	return candidates
}

// adoptCandidate makes source the parent, and returns true, if ack answers a query with a path that will do.
func (r *Relay) adoptCandidate(source netip.AddrPort, ack wire.PathAck) bool {
	s := &r.search
	if !s.removeQuery(source) || ack.State != wire.PathRooted || ack.IsFull || r.isLoop(source, ack.Path) {
		return false
	}
	isBelowFailed := s.failedParent.IsValid() && slices.Contains(ack.Path, computeID(s.failedParent.Addr()))
	isTooFar := len(ack.Path) > 1 || len(ack.Path) == 1 && isElected(source.Addr(), r.interval)
	if isBelowFailed && s.roundCount == 0 || !r.stackParent.IsValid() && isTooFar {
		return false
	}
	r.setParent(source)
	*s = search{}
	return true
}
