package relay

// A meter with a MulticastTopology asks its neighbors for another parent if its own fails. Any with a rooted path
// replaces that within seconds, where the stack's repair takes up to 43 s. See journal/parent-queries.md.

import (
	"crypto/sha256"
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/protocol/wire"
)

const (
	// The least delays, in ticks, after an offer to an advertiser and after a multicast query. The latter waits up to a
	// second for the stack's broadcast schedule.
	offerTicks, queryTicks = 0.4, 1.2
	// sameDepth admits no longer path than that of the failed parent, and anyDepth every path.
	sameDepth, anyDepth = -1, wire.MaxPathLength - 1
)

// queryStep selects the neighbors that answer one wire.ParentQuery.
type queryStep struct {
	// maxPathLength may be sameDepth.
	maxPathLength  int
	sampleExponent uint8
	isForElected   bool
}

// The steps of a search. A meter may have a hundred neighbors or one, so each step admits more. A meter that has made
// them all is stranded, and repeats the last of orphanSteps with backoff.
var (
	orphanSteps = []queryStep{{sameDepth, 2, false}, {anyDepth, 2, false}, {anyDepth, 0, false}, {anyDepth, 0, false}}
	// A member's first steps find the heads whose advertisement it has missed. It makes the others only if its head has
	// failed. As heads of their own, such members would collapse a slow mesh with their notices.
	memberSteps = []queryStep{{0, 1, true}, {0, 0, true}, {1, 3, false}, {1, 1, false}}
)

// search is a series of queries for a parent. The zero value is idle.
type search struct {
	isActive bool
	// failedParent is the parent at the start, and failedDepth the length of its path.
	failedParent netip.AddrPort
	failedDepth  int
	// queryCount is the index of the next step. isExhausted means that every step has been made in vain.
	queryCount  int
	isExhausted bool
	queryAt     time.Duration
}

func (s *search) isPromising() bool { return s.isActive && !s.isExhausted }

// computeID returns the name of a neighbor in a path. Two meters with the same ID only reject each other as parents.
func computeID(address netip.Addr) uint16 {
	octets := address.As16()
	digest := sha256.Sum256(octets[:])
	return binary.BigEndian.Uint16(digest[:])
}

func (r *Relay) readAddress() {
	if r.HasAlternateParents() {
		r.address = r.multicast.GetLinkLocalAddress()
	}
}

// sendMulticast sends nothing while the meter has no address.
func (r *Relay) sendMulticast(host Host, datagram []byte) {
	if r.readAddress(); !r.address.IsValid() {
		return
	}
	group := netip.IPv6LinkLocalAllNodes().WithZone(r.address.Addr().Zone())
	if r.address.Addr().Is4() { // A dual-stack socket of Linux does not receive 224.0.0.1.
		group = netip.AddrFrom4([4]byte{255, 255, 255, 255})
	}
	host.SendLinkLocal(netip.AddrPortFrom(group, r.address.Port()), datagram, 0)
}

func (r *Relay) needsSearch() bool {
	if !r.stackParent.IsValid() {
		return r.isMember && r.isHead()
	}
	return r.HasAlternateParents() && (r.isHead() || r.parent.state == wire.PathStranded)
}

// sendQuery sends a member's offer to the next advertiser, or else the next multicast query.
func (r *Relay) sendQuery(host Host) {
	s, e, now := &r.search, &r.election, host.GetTime()
	if !r.needsSearch() {
		*s = search{}
		return
	}
	if !s.isActive {
		*s = search{isActive: true, failedParent: r.parent.address, failedDepth: len(r.parent.path)}
		if s.queryAt = e.listenUntil; r.stackParent.IsValid() && !r.parent.isPacked {
			s.queryCount = 1 // The first step needs the parent's depth.
		}
	}
	if !expireOrArmTimer(host, s.queryAt) {
		return
	}
	e.advertisers = slices.DeleteFunc(e.advertisers, func(a netip.AddrPort) bool { return a == s.failedParent })
	if len(e.advertisers) > 0 {
		host.SendLinkLocal(e.advertisers[0], r.encodeOffer(host, 0, nil), 0)
		e.advertisers, s.queryAt = e.advertisers[1:], now+drawTicks(host, offerTicks, 0)
	} else if step, repeatCount, found := r.selectQueryStep(host); found {
		s.queryCount, s.queryAt = s.queryCount+1, now+drawTicks(host, queryTicks, repeatCount)
		s.isExhausted = repeatCount > 0
		r.sendMulticast(host, r.makeQuery(step).Encode())
	} else {
		s.isExhausted, s.queryAt = true, never
	}
	host.ScheduleWakeup(s.queryAt)
}

// selectQueryStep also returns how often that step has been made before.
func (r *Relay) selectQueryStep(host Host) (step queryStep, repeatCount int, found bool) {
	s := &r.search
	if r.stackParent.IsValid() {
		index := min(s.queryCount, len(orphanSteps)-1)
		repeatCount = s.queryCount - index
		return orphanSteps[index], repeatCount, repeatCount == 0 || r.getAge(host) < host.GetTiming().RetryLimit()
	}
	if s.queryCount == len(memberSteps) {
		return step, 0, false
	}
	step = memberSteps[s.queryCount]
	return step, 0, step.isForElected || s.failedParent.IsValid()
}

func (r *Relay) makeQuery(step queryStep) wire.ParentQuery {
	s, avoided := &r.search, r.address
	if s.failedParent.IsValid() && !s.isExhausted {
		avoided = s.failedParent
	}
	if step.maxPathLength == sameDepth {
		step.maxPathLength = s.failedDepth
	}
	return wire.ParentQuery{
		Interval: r.interval, MaxPathLength: uint8(step.maxPathLength), SampleExponent: step.sampleExponent,
		IsForElected: step.isForElected, AvoidedID: computeID(avoided.Addr()),
	}
}

// handleQuery answers a sample of the queries whose sender would adopt this meter.
func (r *Relay) handleQuery(host Host, source netip.AddrPort, query wire.ParentQuery) {
	if source == r.address || query.IsForElected && !r.isElectedHead() {
		return
	}
	ack, senderID := r.describePath(host), computeID(source.Addr())
	// A parent whose acks are only slow would discard the child's progress with its answer.
	isAvoided := slices.Contains(ack.Path, query.AvoidedID) || slices.Contains(ack.Path, senderID) ||
		r.children.findIndex(source) >= 0 && query.AvoidedID != senderID
	isMatch := ack.State == wire.PathRooted && len(ack.Path) <= int(query.MaxPathLength) && !isAvoided
	if isMatch && host.DrawJitter(1<<query.SampleExponent-1) == 0 && !r.log.isFull(r.countDelivered()) {
		r.handleOffer(host, source)
	}
}

// adoptCandidate makes source the parent, and returns true, if the meter is searching and ack has a path that will do.
func (r *Relay) adoptCandidate(source netip.AddrPort, ack wire.PathAck) bool {
	s := &r.search
	if !s.isActive || ack.End != 0 || ack.State != wire.PathRooted || ack.IsFull || r.isLoop(source, ack.Path) {
		return false
	}
	isBelowFailed := s.failedParent.IsValid() && slices.Contains(ack.Path, computeID(s.failedParent.Addr()))
	isTooFar := len(ack.Path) > 1 || len(ack.Path) == 1 && isElected(source.Addr(), r.interval)
	if isBelowFailed && !s.isExhausted || !r.stackParent.IsValid() && isTooFar {
		return false
	}
	r.setParent(source)
	*s, r.bypassedParent = search{}, r.stackParent
	return true
}
