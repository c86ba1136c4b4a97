package meter

// A relay hands its own report and its children's to its parent, in bundles. A meter whose parent
// takes none is a head: it keeps them until the fog asks.
//
// Invariants:
//   - Relayed bytes are never changed, decrypted or stored, and take at most 16 KB.
//   - Nothing that a neighbor sends settles a report. Only the fog's ack does.

import (
	"bytes"
	"net/netip"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// Topology is what a mesh network stack must offer for a meter to relay reports.
type Topology interface {
	// GetParent returns the link-local address and fogsum port of the next hop toward the
	// border router. It returns false if there is none, or if it is the border router.
	// Call Meter.Tick when the result changes.
	GetParent() (parent netip.AddrPort, ok bool)
}

const (
	// headAttemptCount is the number of handoffs without an ack from which a meter is a head.
	headAttemptCount = 2
	// routedCount is the number of those after which it also sends its report routed. Only a
	// routed datagram makes the network stack replace a dead parent soon.
	routedCount = 2

	// The least delays, in ticks, before a handoff, its retry, and a head's notice to the fog.
	holdTicks, handoffRetryTicks, noticeTicks = 0.5, 2, 4
	// A meter with nothing to hand over sends an empty handoff probeTicks after the close, and reprobeTicks or more
	// after each ack until the cutoff. A parent can die before the meter's reading, or before passing it on.
	probeTicks, reprobeTicks = 2, 8
)

// relay is the volatile state of one interval. It is nil in a meter without a Topology.
type relay struct {
	topology Topology
	interval uint32
	// requestedInterval is that of the own report which the request being handled asks for, or 0.
	requestedInterval uint32
	// held only grows. The parent has acked ackedCount reports, and the fog knows of announcedCount.
	held                       wire.Bundle
	ackedCount, announcedCount int
	// cursorOffset is the cursor of the first request, which counts the reports that the fog has fetched before a
	// restart. It is added to every index and length of held that the fog is told.
	cursorOffset int
	// parent is not valid if the meter has none. parentName is set by its ack, and names the
	// highest ancestor that it knows of.
	parent     netip.AddrPort
	parentName wire.Header
	// handoffAt and noticeAt are 0 while not scheduled. The counts are of unanswered attempts.
	handoffAt, noticeAt       time.Duration
	handoffCount, noticeCount int
	// probeAt is the time from which a handoff is due even without new reports.
	probeAt time.Duration
	// unaskedAt is the time of the next datagram of sendUnaskedReport, or 0 before it is drawn.
	unaskedAt time.Duration
	// routedSentCount rotates the routed datagrams through the replicas.
	routedSentCount int
	// awaitsRequest means that the fog will ask again: for the rest, or because it asked during the burst.
	wasAsked, awaitsRequest bool
}

func (r *relay) isHead() bool { return !r.parent.IsValid() || r.handoffCount >= headAttemptCount }

// wasIsolated reports whether neither a parent nor the fog has taken the reports of interval. Even an outage of
// the fog isolates only a small part of a mesh. r may be nil.
func (r *relay) wasIsolated(interval uint32) bool {
	return r != nil && r.interval == interval && r.isHead() && !r.wasAsked
}

// selectInterval reports whether reports of interval are relayed now. A neighbor's clock may be a little ahead.
func (r *relay) selectInterval(m *Meter, now Time, interval uint32) bool {
	timing := m.getTiming()
	if r == nil || m.isOverdue(now, interval) || m.getLink().HasNAT ||
		interval != timing.IntervalAt(now.Wall.Add(timing.SkewTolerance()))-1 {
		return false
	}
	if interval != r.interval {
		*r = relay{topology: r.topology, interval: interval}
		r.followParent()
	}
	return true
}

// followParent hands everything over again after a change, because the old parent may be dead.
func (r *relay) followParent() {
	parent, ok := r.topology.GetParent()
	if !ok {
		parent = netip.AddrPort{}
	}
	if parent != r.parent {
		r.parent, r.parentName, r.ackedCount, r.handoffAt, r.handoffCount = parent, wire.Header{}, 0, 0, 0
		r.probeAt = 0
	}
}

// hold adds the reports that are new, and reports whether there was room.
func (r *relay) hold(reports wire.Bundle) bool {
	if r.held.Count()+reports.Count() > wire.MaxHeldCount {
		return false
	}
	for report := range reports.All() {
		if !r.isHeld(report) {
			r.held = append(r.held, report...)
		}
	}
	return true
}

func (r *relay) isHeld(report wire.Bundle) bool {
	for other := range r.held.All() {
		if bytes.Equal(other, report) {
			return true
		}
	}
	return false
}

// holdsOwnReport reports whether the meter's report of interval has no final ack, and is in held.
func (r *relay) holdsOwnReport(m *Meter, interval uint32) bool {
	index, isPending := m.findPendingReport(interval)
	return isPending && m.pending[index].epoch != nil && bytes.Contains(r.held, m.loadReport(&m.pending[index]).Payload)
}

// addOwnReport reports whether the report can be relayed.
func (r *relay) addOwnReport(m *Meter, now Time, report *pendingReport) bool {
	if r == nil || report.interval == r.requestedInterval {
		return false
	}
	e, body := report.epoch, m.loadReport(report)
	key := m.getRelayKey(e.neighborhood)
	if !e.canRelay() || key == nil || !r.selectInterval(m, now, report.interval) {
		return false
	}
	datagram := wire.AppendTag(body.Append(startDatagram(e.makeHeader(wire.TypeReport), len(body.Payload))), key)
	return r.hold(datagram)
}

// addStoredReport relays the meter's report again after a start, because a blackout erases the bundles of a whole
// mesh. A meter without a parent does not: the fog may have its report, and would never end its notices.
func (r *relay) addStoredReport(m *Meter, now Time) {
	if index, found := m.findPendingReport(r.interval); found && r.parent.IsValid() {
		if report := &m.pending[index]; report.stage == stageUnsent && report.epoch != nil {
			m.relayReport(now, report)
		}
	}
}

// canRelay reports whether the epoch's reports are small enough for a bundle. e may be nil.
func (e *epoch) canRelay() bool {
	return e != nil && wire.GetReportSize(e.scheme.Sizes().Report) == wire.RelayedReportSize
}

// getRelayKey returns nil if the route has no mesh key.
func (m *Meter) getRelayKey(n *neighborhood) *keys.Symmetric {
	if n.relayKey == nil {
		if secret, err := m.key.Agree(n.route.MeshKey); err == nil {
			n.relayKey = new(wire.DeriveRelayKey(secret, m.deployment.ID, m.publicKey, n.route.MeshKey))
		}
	}
	return n.relayKey
}

// ReceiveFrom is Receive for a meter with a Topology, which answers its neighbors at source.
func (m *Meter) ReceiveFrom(now Time, source netip.AddrPort, datagram []byte, out *Output) error {
	if m.stopErr != nil || !wire.IsLinkLocal(datagram) {
		return m.Receive(now, datagram, out)
	}
	header, body, err := wire.ParseHeader(datagram)
	handoff, handoffErr := wire.ParseHandoff(body)
	r, e := m.relay, m.findEpoch(handoff.Interval)
	if err != nil || handoffErr != nil || !e.canRelay() || !r.selectInterval(m, now, handoff.Interval) {
		m.droppedCount++
		return nil
	}
	switch end := int(handoff.End); {
	case header.Type == wire.TypeHandoff && r.hold(handoff.Reports):
		handoff.Reports = nil
		name := e.makeHeader(wire.TypeHandoffAck)
		if !r.isHead() && r.parentName.Type != 0 {
			name = r.parentName
		}
		out.addLinkLocal(source, name, handoff)
	case header.Type == wire.TypeHandoffAck && source == r.parent && end <= r.held.Count() &&
		(end > r.ackedCount || end == r.ackedCount && r.handoffCount > 0):
		r.parentName, r.ackedCount, r.handoffAt, r.handoffCount = header, end, 0, 0
		r.probeAt = now.Monotonic + m.drawTicks(reprobeTicks, 0)
		if timing := m.getTiming(); r.probeAt > now.convertToMonotonic(timing.CloseTime(r.interval))+timing.Cutoff {
			r.probeAt = never
		}
		if r.held.Count()-end >= wire.MaxBundleCount {
			r.handoffAt = now.Monotonic
		}
	}
	return m.performDueWork(now, out)
}

func (o *Output) addLinkLocal(neighbor netip.AddrPort, header wire.Header, handoff wire.Handoff) {
	o.Datagrams = append(o.Datagrams, Datagram{
		Address: neighbor, IsLinkLocal: true, Data: handoff.Append(wire.AppendHeader(nil, header)),
	})
}

// drawTicks returns one to two times ticks, doubled doublingCount times.
func (m *Meter) drawTicks(ticks float64, doublingCount int) time.Duration {
	delay := time.Duration(ticks*float64(m.getTiming().Tick())) << min(doublingCount, 8)
	return delay + m.drawJitter(delay)
}

// send sends the handoff and the notice that are due.
func (r *relay) send(m *Meter, now Time, out *Output) {
	if r == nil {
		return
	}
	timing := m.getTiming()
	closed := timing.IntervalAt(now.Wall.Add(-probeTicks*timing.Tick())) - 1
	m.scheduleWakeup(now.convertToMonotonic(timing.CloseTime(closed+1)) + probeTicks*timing.Tick())
	if m.findEpoch(closed).canRelay() {
		r.selectInterval(m, now, closed)
	}
	e := m.findEpoch(r.interval)
	if e == nil || m.isOverdue(now, r.interval) {
		r.held = nil
		return
	}
	r.followParent()
	r.addStoredReport(m, now)
	if r.parent.IsValid() && (r.ackedCount < r.held.Count() || m.expireOrArmTimer(now, r.probeAt)) {
		if r.handoffAt == 0 {
			r.handoffAt = now.Monotonic + m.drawTicks(holdTicks, 0)
		}
		if m.expireOrArmTimer(now, r.handoffAt) {
			r.sendHandoff(m, now, e, out)
		}
	}
	r.sendUnaskedReport(m, now, e, out)
	if !r.needsNotice() {
		r.noticeAt = 0
		return
	}
	if r.noticeAt != 0 && now.Monotonic >= r.noticeAt {
		r.sendRouted(m, e, out)
		r.noticeAt, r.noticeCount = 0, r.noticeCount+1
	}
	if r.noticeAt == 0 {
		r.noticeAt = now.Monotonic + m.drawTicks(noticeTicks, r.noticeCount)
	}
	m.scheduleWakeup(r.noticeAt)
}

// needsNotice reports whether the meter is a head with reports that the fog will not ask for by itself.
func (r *relay) needsNotice() bool {
	// The fog finds a child of the border router through the last interval, or through that meter's own children.
	isExpected := !r.wasAsked && (!r.parent.IsValid() || r.held.Count() == 1) || r.awaitsRequest
	return r.isHead() && !isExpected && r.held.Count() > max(r.announcedCount, r.ackedCount)
}

// sendUnaskedReport sends the report of a head that no request has reached. The fog may be asking at an old address,
// which the report replaces. See journal/bugs/collection/unnoticed-address-change.md.
func (r *relay) sendUnaskedReport(m *Meter, now Time, e *epoch, out *Output) {
	if r.wasAsked || r.parent.IsValid() || !r.holdsOwnReport(m, r.interval) { // A restarted head may have been asked.
		return
	}
	timing := m.getTiming()
	if r.unaskedAt == 0 {
		roundTime := m.link.roundTime
		if !m.link.isMeasured { // Key setup does not show how long the bundles take.
			roundTime = max(roundTime, timing.Cutoff)
		}
		start, end := timing.HeadTimeout(roundTime)
		r.unaskedAt = now.convertToMonotonic(timing.CloseTime(r.interval)) + start + m.drawJitter(end-start)
	}
	if m.expireOrArmTimer(now, r.unaskedAt) {
		r.sendRouted(m, e, out)
		r.unaskedAt = now.Monotonic + m.drawTicks(noticeTicks, r.routedSentCount-1)
		m.scheduleWakeup(r.unaskedAt)
	}
}

// sendHandoff is stop-and-wait with exponential backoff.
func (r *relay) sendHandoff(m *Meter, now Time, e *epoch, out *Output) {
	reports := r.held.Slice(r.ackedCount, wire.MaxBundleCount)
	if r.handoffCount++; r.isHead() && r.handoffCount < headAttemptCount+routedCount {
		r.sendRouted(m, e, out)
	}
	out.addLinkLocal(r.parent, e.makeHeader(wire.TypeHandoff),
		wire.Handoff{Interval: r.interval, End: uint16(r.ackedCount + reports.Count()), Reports: reports})
	if index, found := m.findPendingReport(r.interval); found && m.pending[index].epoch == e &&
		bytes.Contains(reports, m.loadReport(&m.pending[index]).Payload) {
		datagram := &out.Datagrams[len(out.Datagrams)-1]
		datagram.IsReport, datagram.Interval = true, r.interval
	}
	r.handoffAt = now.Monotonic + m.drawTicks(handoffRetryTicks, r.handoffCount-1)
	m.scheduleWakeup(r.handoffAt)
}

// sendRouted sends the meter's own report, if it has one, and the number that it holds.
func (r *relay) sendRouted(m *Meter, e *epoch, out *Output) {
	n, answer := e.neighborhood, wire.Answer{Interval: r.interval}
	if r.held.Count() > 1 || r.wasAsked || !r.parent.IsValid() {
		answer.HeldCount = uint16(r.cursorOffset + r.held.Count())
	}
	replica := n.selectReplica(r.routedSentCount)
	r.routedSentCount++
	if index, found := m.findPendingReport(r.interval); found && m.pending[index].epoch == e {
		m.emitOwnAnswer(&m.pending[index], replica, answer, out)
	} else {
		m.emitAnswer(n, replica, e.makeHeader(wire.TypeAnswer), &answer, out)
	}
}

// addToAnswer adds a head's next reports, which may need several datagrams, or any other meter's parent.
func (r *relay) addToAnswer(m *Meter, now Time, request wire.ReportRequest, answer *wire.Answer) {
	if request.RelayedCount == 0 || !r.selectInterval(m, now, request.Interval) {
		return
	}
	if !r.wasAsked {
		r.cursorOffset = min(int(request.Cursor), wire.MaxHeldCount)
	}
	r.wasAsked, r.noticeCount, r.routedSentCount = true, 0, 0
	if !r.isHead() {
		if len(answer.Reports) == 0 || r.held.Count() > 0 { // With an own report, it makes the fog ask that meter.
			answer.Parent = r.parentName
		}
		return
	}
	cursor := max(int(request.Cursor)-r.cursorOffset, r.ackedCount)
	if r.announcedCount = r.held.Count(); r.announcedCount == len(answer.Reports) {
		cursor = r.announcedCount // It holds only its own report.
	}
	answer.HeldCount, answer.Cursor = uint16(r.cursorOffset+r.held.Count()), uint16(r.cursorOffset+cursor)
	answer.Relayed = r.held.Slice(cursor, min(int(request.RelayedCount), wire.MaxFetchCount))
	r.awaitsRequest = cursor+answer.Relayed.Count() < r.held.Count() ||
		r.held.Count() != 1 && now.Wall.Sub(m.getTiming().CloseTime(r.interval)) < m.getTiming().Burst()
}
