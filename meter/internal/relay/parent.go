package relay

// As a child: handoffs are stop-and-wait, with exponential backoff.

import (
	"net/netip"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/protocol/wire"
)

const (
	// headAttemptCount is the number of handoffs without an ack from which a meter is a head.
	headAttemptCount = 2
	// routedCount is the number of those after which it also sends its report routed. Only a
	// routed datagram makes the network stack replace a dead parent soon.
	routedCount = 2
	// maxRefusalCount is the number of consecutive refusals for lack of room after which a parent counts as failed.
	maxRefusalCount = 24

	// The least delays of a handoff, in ticks, while further entries may join it: within the burst, and after it.
	holdTicks     = 0.5
	lateHoldTicks = 0.1
	// The least delays of a handoff after a timeout and after a refusal.
	retryTicks   = 2
	refusalTicks = 1
	// An empty handoff finds a parent that has died, perhaps before it has passed the entries on. It follows
	// probeTicks or more after entries, and idleProbeTicks or more after another empty one.
	probeTicks     = 3
	idleProbeTicks = 8
)

// parentLink is the progress of the handoffs to one parent.
type parentLink struct {
	// address is not valid if the meter has no parent.
	address netip.AddrPort
	// isPacked means that the parent has sent a wire.PathAck. state and path are those of its last one.
	isPacked bool
	state    wire.PathState
	path     []uint16
	// headName names the highest ancestor that the parent knows of. Its Type is 0 before the interval's first ack.
	headName wire.Header
	// isUnfit means that the parent acks, but leads back to this meter, or cannot carry one of its reports.
	isUnfit bool

	// The parent has the entries before ackedCount, and has been sent those before sentCount.
	ackedCount, sentCount int
	// attemptCount is the number of handoffs since the last ack.
	attemptCount, refusalCount int
	// handoffAt is 0 while no handoff is scheduled. From probeAt on, one is due even without new entries.
	handoffAt, probeAt time.Duration
}

func (p *parentLink) isWorking() bool {
	return p.address.IsValid() && p.attemptCount < headAttemptCount && p.refusalCount < maxRefusalCount && !p.isUnfit
}

// getSuccessor returns the link of the next interval. A parent that has failed may have other firmware by then.
func (p *parentLink) getSuccessor() parentLink {
	if !p.isWorking() {
		return parentLink{address: p.address}
	}
	return parentLink{address: p.address, isPacked: p.isPacked, state: p.state, path: p.path}
}

// setParent hands everything over again after a change, because the old parent may be dead.
func (r *Relay) setParent(address netip.AddrPort) {
	if address != r.parent.address {
		r.parent = parentLink{address: address}
	}
}

// followStackParent adopts a new parent of the network stack, unless an alternate works. Every change makes the fog
// fetch the entries twice.
func (r *Relay) followStackParent() {
	address, ok := r.topology.GetParent()
	if !ok {
		address = netip.AddrPort{}
	}
	if address == r.stackParent {
		return
	}
	r.readAddress()
	hasAlternate := r.parent.address != r.stackParent && r.parent.isWorking() && r.parent.state == wire.PathRooted
	if r.stackParent, r.isMember, r.isClustering = address, false, false; !hasAlternate || !ok {
		r.setParent(address)
		r.search = search{}
	}
}

func (r *Relay) sendHandoff(host Host) {
	p := &r.parent
	if !p.address.IsValid() || p.ackedCount == r.log.count() && !expireOrArmTimer(host, p.probeAt) {
		return
	}
	if p.handoffAt == 0 {
		p.handoffAt = host.GetTime() + r.drawHoldTime(host)
	}
	if !expireOrArmTimer(host, p.handoffAt) {
		return
	}
	if p.attemptCount++; p.attemptCount >= headAttemptCount {
		r.startRepair(host)
	}
	var datagram []byte
	entries := r.log.listFrom(p.ackedCount)
	if p.isPacked {
		if entries = entries[:wire.CountPackable(entries)]; p.refusalCount > 0 {
			entries = nil
		}
		p.sentCount = p.ackedCount + len(entries)
		datagram = wire.PackedHandoff{Interval: r.interval, End: uint16(p.sentCount), Entries: entries}.Encode()
	} else {
		var end int
		entries, end = r.selectFixedEntries()
		datagram = r.encodeOffer(host, end, makeFixedBundle(entries))
	}
	var ownInterval uint32
	if containsPayload(entries, host.GetOwnPayload(r.interval)) {
		ownInterval = r.interval
	}
	host.SendLinkLocal(p.address, datagram, ownInterval)
	doublingCount := p.attemptCount - 1
	if len(entries) >= wire.MaxBundleCount { // Long frames often need seconds, and a new parent needs them all again.
		doublingCount++
	}
	p.handoffAt = host.GetTime() + drawTicks(host, retryTicks, doublingCount)
	host.ScheduleWakeup(p.handoffAt)
}

// drawHoldTime is short once no further reading is expected, because each hop then delays the total.
func (r *Relay) drawHoldTime(host Host) time.Duration {
	if timing := host.GetTiming(); r.getAge(host) >= timing.Burst()-timing.RadioTimeout() {
		return drawTicks(host, lateHoldTicks, 0)
	}
	return drawTicks(host, holdTicks, 0)
}

// selectFixedEntries returns the next reports that fit a wire.Bundle, and the index after them.
func (r *Relay) selectFixedEntries() (selected []wire.Entry, end int) {
	for end = r.parent.ackedCount; end < r.log.count() && len(selected) < wire.MaxBundleCount; end++ {
		if e := r.log.entries[end]; len(e.Datagram) == wire.RelayedReportSize {
			selected = append(selected, e)
		}
	}
	return selected, end
}

// encodeOffer returns a handoff that any relay answers: with a wire.PathAck if it can.
func (r *Relay) encodeOffer(host Host, end int, reports wire.Bundle) []byte {
	header := host.MakeHeader(r.interval, wire.TypeHandoff).AddOffer()
	return wire.Handoff{Interval: r.interval, End: uint16(end), Reports: reports}.Append(wire.AppendHeader(nil, header))
}

// startRepair follows the timeout of a handoff. A meter with alternate parents has probeStackParent instead.
func (r *Relay) startRepair(host Host) {
	if !r.HasAlternateParents() && r.parent.attemptCount-1 <= routedCount {
		r.sendRouted(host)
	}
}

// probeStackParent sends one routed datagram in each interval in which the stack's parent takes no handoffs, because
// only that makes the stack replace a dead one. The fog's direct requests need its route, also those to the meters
// below that do not relay. The delay keeps the datagrams of a storm from collapsing a slow mesh.
func (r *Relay) probeStackParent(host Host) {
	isBypassed := r.parent.address != r.stackParent || !r.parent.isWorking()
	if !r.HasAlternateParents() || !r.stackParent.IsValid() || !isBypassed || r.stackProbeAt == never {
		return
	}
	if r.stackProbeAt == 0 {
		burst := host.GetTiming().Burst()
		r.stackProbeAt = host.GetTime() + 1 + host.DrawJitter(max(burst-r.getAge(host), burst/3))
	}
	if expireOrArmTimer(host, r.stackProbeAt) {
		r.stackProbeAt = never
		host.SendRouted(wire.Answer{Interval: r.interval}, 0)
	}
}

func (r *Relay) handleFixedAck(host Host, source netip.AddrPort, headName wire.Header, end int) {
	p := &r.parent
	if source != p.address {
		return
	}
	if p.isPacked || end > r.log.count() || end < p.ackedCount || end == p.ackedCount && p.attemptCount == 0 {
		return
	}
	p.headName = headName
	p.isUnfit = p.isUnfit || slices.ContainsFunc(r.log.entries[p.ackedCount:end], func(e wire.Entry) bool {
		return wire.GetType(e.Datagram) == wire.TypeReport && !e.IsName() && len(e.Datagram) != wire.RelayedReportSize
	})
	r.finishHandoff(host, end)
}

func (r *Relay) handlePathAck(host Host, source netip.AddrPort, ack wire.PathAck) {
	p, end := &r.parent, int(ack.End)
	if source != p.address && !r.adoptCandidate(source, ack) {
		return
	}
	isFirst := !p.isPacked
	p.isPacked, p.state, p.path, p.headName = true, ack.State, ack.Path, ack.Head
	// A meter in a loop states an empty path, so only a rooted one shows that the loop has ended.
	p.isUnfit = r.isLoop(source, ack.Path) || p.isUnfit && ack.State != wire.PathRooted
	switch {
	case isFirst: // The parent has ignored the reports of the offer.
		p.ackedCount, p.attemptCount, p.handoffAt, p.probeAt = 0, 0, host.GetTime(), 0
	case end > p.sentCount: // It is for the meter's indexes before a restart.
	case end < p.ackedCount || p.attemptCount > 0 && (end == p.sentCount || ack.IsFull): // A restart lowers end.
		refusalCount := p.refusalCount
		if end > p.ackedCount {
			refusalCount = 0
		}
		if r.finishHandoff(host, end); ack.IsFull && end < r.log.count() {
			p.refusalCount, p.handoffAt = refusalCount+1, host.GetTime()+drawTicks(host, refusalTicks, 0)
			r.leaveFullHead()
		}
	}
}

// isLoop reports whether path, which is that of neighbor, is too long, or leads back to neighbor or to this meter.
func (r *Relay) isLoop(neighbor netip.AddrPort, path []uint16) bool {
	return len(path) == wire.MaxPathLength || slices.Contains(path, computeID(neighbor.Addr())) ||
		r.HasAlternateParents() && slices.Contains(path, computeID(r.address.Addr()))
}

// finishHandoff follows an ack of the entries before end.
func (r *Relay) finishHandoff(host Host, end int) {
	p, timing, delayTicks := &r.parent, host.GetTiming(), idleProbeTicks
	// A head keeps the reports until a poll, and any other parent passes them on at once.
	isKeptByHead := r.log.reportEnd > 0 && len(p.path) == 0 && r.getAge(host) < timing.Cutoff
	if (end > p.ackedCount && r.log.reportEnd > p.ackedCount || isKeptByHead) && r.HasAlternateParents() {
		delayTicks = probeTicks
	}
	p.ackedCount, p.attemptCount, p.refusalCount, p.handoffAt = end, 0, 0, 0
	p.probeAt = host.GetTime() + drawTicks(host, float64(delayTicks), 0)
	lastProbeAge := timing.Cutoff
	if r.HasAlternateParents() && host.GetOwnPayload(r.interval) != nil {
		lastProbeAge = timing.RetryLimit()
	}
	if p.probeAt > getCloseTime(host, r.interval)+lastProbeAge {
		p.probeAt = never
	}
	if r.log.count()-end >= wire.MaxBundleCount {
		p.handoffAt = host.GetTime()
	}
}
