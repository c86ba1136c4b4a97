// Package relay carries datagrams between the meters of a multi-hop mesh and its border router, in bundles. A relay
// hands its own entries and its children's to its parent. A meter whose parent takes none is a head: it keeps them
// until the fog asks. The fog's share requests and acks return along the same path.
//
// Invariants:
//   - Relayed bytes are never changed, decrypted or stored, and those of neighbors take at most maxLogSize.
//   - Nothing that a neighbor sends settles a report. Only the fog's ack does, whose tag the host checks.
package relay

import (
	"fmt"
	"net/netip"
	"time"

	"fogsum.example/fogsum/internal/protocol/wire"
)

// startTicks is the time after a close at which a meter without a reading first probes its parent.
const startTicks = 2

// Relay is one meter's part of the tree. It is volatile, and only its choice of a parent outlasts an interval.
type Relay struct {
	topology Topology
	// multicast is nil if topology is no MulticastTopology. address is its last result.
	multicast MulticastTopology
	address   netip.AddrPort
	// stackParent is the last result of GetParent. It is not valid at a child of the border router.
	stackParent netip.AddrPort

	interval uint32
	log      entryLog
	parent   parentLink
	search   search
	election election
	children children
	head     headState
	// stackProbeAt is 0 before probeStackParent has scheduled its datagram, and never after it has sent that.
	stackProbeAt time.Duration
	// bypassedParent was stackParent when the meter last adopted an alternate.
	bypassedParent netip.AddrPort
	// isClustering means that the meter is a child of the border router that takes part in the election of heads, and
	// isMember that it should not be one.
	isClustering, isMember bool
	// hasLeftHead means that it is a head because of the size of its subtree.
	hasLeftHead bool
}

// New returns a relay that holds no entries.
func New(topology Topology) *Relay {
	multicast, _ := topology.(MulticastTopology)
	return &Relay{topology: topology, multicast: multicast}
}

// HasAlternateParents reports whether the meter can hand its entries to any neighbor. r may be nil.
func (r *Relay) HasAlternateParents() bool { return r != nil && r.multicast != nil }

// TakesShareRequests reports whether the fog can send them through the tree. r may be nil.
func (r *Relay) TakesShareRequests(host Host) bool {
	return r.HasAlternateParents() && host.HasUpgradedServers()
}

// WasIsolated reports whether neither a parent nor the fog has taken the reports of interval. Even an outage of
// the fog isolates only a small part of a mesh. r may be nil.
func (r *Relay) WasIsolated(interval uint32) bool {
	return r != nil && r.interval == interval && r.isHead() && !r.head.wasAsked
}

// IsAwaitingFetch reports whether the meter has entries that only a request of the fog can deliver.
func (r *Relay) IsAwaitingFetch() bool {
	return r.isSettledHead() && r.log.evictedCount < r.log.count()
}

// Holds reports whether an entry contains payload.
func (r *Relay) Holds(payload []byte) bool { return containsPayload(r.log.entries, payload) }

// AddOwnEntry reports whether the meter's own datagram about interval is relayed. It has at most wire.MaxEntrySize
// bytes, and the tag of the relay key.
func (r *Relay) AddOwnEntry(host Host, interval uint32, datagram []byte) bool {
	if !r.selectInterval(host, interval) {
		return false
	}
	r.log.add(wire.Entry{Datagram: datagram}, noChild)
	return true
}

// isHead reports whether no parent takes the meter's entries.
func (r *Relay) isHead() bool { return !r.parent.isWorking() }

// isSettledHead is isHead, unless a search will probably end that within seconds.
func (r *Relay) isSettledHead() bool { return r.isHead() && !r.search.isPromising() }

// selectInterval reports whether entries of interval are relayed now. A neighbor's clock may be a little ahead.
func (r *Relay) selectInterval(host Host, interval uint32) bool {
	timing := host.GetTiming()
	if isOverdue(host, interval) || host.HasNAT() || !host.CanRelay(interval) ||
		interval != timing.IntervalAt(host.GetWallTime().Add(timing.SkewTolerance()))-1 {
		return false
	}
	if interval != r.interval {
		r.startInterval(host, interval)
	}
	return true
}

func (r *Relay) startInterval(host Host, interval uint32) {
	isLarge := r.hasLeftHead && r.log.count() >= largeSubtreeCount
	*r = Relay{
		topology: r.topology, multicast: r.multicast, stackParent: r.stackParent, interval: interval,
		parent: r.parent.getSuccessor(), head: r.head.getSuccessor(host, interval, r.isHead()),
		bypassedParent: r.bypassedParent,
	}
	r.followStackParent()
	r.readAddress()
	r.reviewParent(host, isLarge)
	if poll := host.MakeOverduePoll(interval); poll != nil && host.HasUpgradedServers() {
		r.log.add(wire.Entry{Datagram: poll}, noChild)
	}
}

// Receive handles a datagram for which wire.IsLinkLocal is true, and returns those in it that the fog has sent to this
// meter. isAccepted is false if it is malformed, or about an interval that is not relayed now.
func (r *Relay) Receive(host Host, source netip.AddrPort, datagram []byte) (own [][]byte, isAccepted bool) {
	if !wire.IsTreeDatagram(datagram) {
		return nil, r.receiveFixed(host, source, datagram)
	}
	switch wire.GetType(datagram) {
	case wire.TypeHandoff:
		if handoff, err := wire.ParsePackedHandoff(datagram); err == nil && r.selectInterval(host, handoff.Interval) {
			r.handlePackedHandoff(host, source, handoff)
			return nil, true
		}
	case wire.TypeHandoffAck:
		if ack, err := wire.ParsePathAck(datagram); err == nil && r.selectInterval(host, ack.Interval) {
			r.handlePathAck(host, source, ack)
			return nil, true
		}
	case wire.TypeReportRequest:
		if query, err := wire.ParseParentQuery(datagram); err == nil && r.selectInterval(host, query.Interval) {
			r.handleQuery(host, source, query)
			return nil, true
		}
	case wire.TypeAnswer:
		if parsed, err := wire.ParseAdvertisement(datagram); err == nil && r.selectInterval(host, parsed.Interval) {
			r.handleAdvertisement(host, source)
			return nil, true
		}
	case wire.TypeFetch:
		if forward, err := wire.ParseForward(datagram); err == nil {
			return r.Distribute(host, forward), true
		}
	default:
	}
	return nil, false
}

// receiveFixed handles a wire.Handoff or its ack.
func (r *Relay) receiveFixed(host Host, source netip.AddrPort, datagram []byte) (isAccepted bool) {
	header, body, err := wire.ParseHeader(datagram)
	handoff, handoffErr := wire.ParseHandoff(body)
	if err != nil || handoffErr != nil || !r.selectInterval(host, handoff.Interval) {
		return false
	}
	switch {
	case header.Type == wire.TypeHandoffAck:
		r.handleFixedAck(host, source, header, int(handoff.End))
	case header.HasOffer():
		r.handleOffer(host, source)
	default:
		r.handleFixedHandoff(host, source, handoff)
	}
	return true
}

// Send sends the datagrams that are due, and schedules the next call.
func (r *Relay) Send(host Host) {
	timing := host.GetTiming()
	startDelay := startTicks * timing.Tick()
	closed := timing.IntervalAt(host.GetWallTime().Add(-startDelay)) - 1
	host.ScheduleWakeup(getCloseTime(host, closed+1) + startDelay)
	r.selectInterval(host, closed)
	if !host.IsEnrolled(r.interval) || isOverdue(host, r.interval) {
		r.log.evictAll()
		return
	}
	// With an interval below the deadline, the neighbors now turn to the next one. Their silence would start searches.
	if r.getAge(host) >= timing.Interval-timing.SkewTolerance()-timing.RadioTimeout() {
		return
	}
	r.followStackParent()
	if r.parent.address.IsValid() || r.isClustering { // The fog would never end the notices of any other head.
		host.RelayStoredReport(r.interval)
	}
	r.sendHandoff(host)
	r.sendAdvertisement(host)
	r.sendQuery(host)
	r.probeStackParent(host)
	r.sendPathUpdates(host)
	r.sendUnaskedReport(host)
	r.sendNotice(host)
}

// CheckInvariants returns an error if the relay holds too much, or an index is beyond its log. r may be nil.
func (r *Relay) CheckInvariants() error {
	if r == nil {
		return nil
	}
	const maxOwnSize = 3 * wire.MaxEntrySize // A report, a share response and a poll
	size := 0
	for _, e := range r.log.entries {
		size += len(e.Datagram)
	}
	if size != r.log.size || size > maxLogSize+maxOwnSize {
		return fmt.Errorf("the relay holds %d bytes and counts %d, expected at most %d", size, r.log.size, maxLogSize)
	}
	if index := max(r.parent.ackedCount, r.parent.sentCount, r.head.fetchedCount); index > r.log.count() {
		return fmt.Errorf("the relay has sent %d entries, but holds %d", index, r.log.count())
	}
	return nil
}

// getAge returns the time since the close of the relayed interval.
func (r *Relay) getAge(host Host) time.Duration {
	return host.GetTime() - getCloseTime(host, r.interval)
}

// drawTicks returns one to two times ticks, doubled doublingCount times.
func drawTicks(host Host, ticks float64, doublingCount int) time.Duration {
	delay := time.Duration(ticks*float64(host.GetTiming().Tick())) << min(doublingCount, 8)
	return delay + host.DrawJitter(delay)
}
