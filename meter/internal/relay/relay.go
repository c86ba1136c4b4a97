// Package relay carries reports toward the border router. A relay hands its own report and its children's to its
// parent, in bundles. A meter whose parent takes none is a head: it keeps them until the fog asks.
//
// Invariants:
//   - Relayed bytes are never changed, decrypted or stored, and take at most 16 KB.
//   - Nothing that a neighbor sends settles a report. Only the fog's ack does.
package relay

import (
	"bytes"
	"net/netip"
	"time"

	"fogsum.example/fogsum/internal/protocol/wire"
)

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

// Relay is the volatile state of one interval.
type Relay struct {
	topology Topology
	interval uint32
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

// New returns a relay that holds no reports.
func New(topology Topology) *Relay { return &Relay{topology: topology} }

func (r *Relay) isHead() bool { return !r.parent.IsValid() || r.handoffCount >= headAttemptCount }

// WasIsolated reports whether neither a parent nor the fog has taken the reports of interval. Even an outage of
// the fog isolates only a small part of a mesh. r may be nil.
func (r *Relay) WasIsolated(interval uint32) bool {
	return r != nil && r.interval == interval && r.isHead() && !r.wasAsked
}

// selectInterval reports whether reports of interval are relayed now. A neighbor's clock may be a little ahead.
func (r *Relay) selectInterval(host Host, interval uint32) bool {
	timing := host.GetTiming()
	if isOverdue(host, interval) || host.HasNAT() ||
		interval != timing.IntervalAt(host.GetWallTime().Add(timing.SkewTolerance()))-1 {
		return false
	}
	if interval != r.interval {
		*r = Relay{topology: r.topology, interval: interval}
		r.followParent()
	}
	return true
}

// followParent hands everything over again after a change, because the old parent may be dead.
func (r *Relay) followParent() {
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
func (r *Relay) hold(reports wire.Bundle) bool {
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

func (r *Relay) isHeld(report wire.Bundle) bool {
	for other := range r.held.All() {
		if bytes.Equal(other, report) {
			return true
		}
	}
	return false
}

// Receive handles a neighbor's handoff or ack, and returns false if it is about an interval that is not relayed now.
func (r *Relay) Receive(host Host, source netip.AddrPort, header wire.Header, handoff wire.Handoff) bool {
	if !host.CanRelay(handoff.Interval) || !r.selectInterval(host, handoff.Interval) {
		return false
	}
	now := host.GetTime()
	switch end := int(handoff.End); {
	case header.Type == wire.TypeHandoff && r.hold(handoff.Reports):
		handoff.Reports = nil
		name := host.MakeHeader(r.interval, wire.TypeHandoffAck)
		if !r.isHead() && r.parentName.Type != 0 {
			name = r.parentName
		}
		host.SendLinkLocal(source, handoff.Append(wire.AppendHeader(nil, name)), 0)
	case header.Type == wire.TypeHandoffAck && source == r.parent && end <= r.held.Count() &&
		(end > r.ackedCount || end == r.ackedCount && r.handoffCount > 0):
		r.parentName, r.ackedCount, r.handoffAt, r.handoffCount = header, end, 0, 0
		r.probeAt = now + drawTicks(host, reprobeTicks, 0)
		if timing := host.GetTiming(); r.probeAt > getCloseTime(host, r.interval)+timing.Cutoff {
			r.probeAt = never
		}
		if r.held.Count()-end >= wire.MaxBundleCount {
			r.handoffAt = now
		}
	}
	return true
}

// Holds reports whether a held report contains payload.
func (r *Relay) Holds(payload []byte) bool { return payload != nil && bytes.Contains(r.held, payload) }

// AddOwnReport reports whether the meter's own report of interval is relayed.
func (r *Relay) AddOwnReport(host Host, interval uint32, report wire.Bundle) bool {
	return r.selectInterval(host, interval) && r.hold(report)
}

// IsAwaitingFetch reports whether the meter is a head with reports.
func (r *Relay) IsAwaitingFetch() bool { return r.isHead() && r.held.Count() > 0 }

// drawTicks returns one to two times ticks, doubled doublingCount times.
func drawTicks(host Host, ticks float64, doublingCount int) time.Duration {
	delay := time.Duration(ticks*float64(host.GetTiming().Tick())) << min(doublingCount, 8)
	return delay + host.DrawJitter(delay)
}

// Send sends the handoff and the notice that are due.
func (r *Relay) Send(host Host) {
	timing, now := host.GetTiming(), host.GetTime()
	closed := timing.IntervalAt(host.GetWallTime().Add(-probeTicks*timing.Tick())) - 1
	host.ScheduleWakeup(getCloseTime(host, closed+1) + probeTicks*timing.Tick())
	if host.CanRelay(closed) {
		r.selectInterval(host, closed)
	}
	if !host.IsEnrolled(r.interval) || isOverdue(host, r.interval) {
		r.held = nil
		return
	}
	r.followParent()
	if r.parent.IsValid() { // Otherwise the fog may have the report, and would never end the notices.
		host.RelayStoredReport(r.interval)
	}
	if r.parent.IsValid() && (r.ackedCount < r.held.Count() || expireOrArmTimer(host, r.probeAt)) {
		if r.handoffAt == 0 {
			r.handoffAt = now + drawTicks(host, holdTicks, 0)
		}
		if expireOrArmTimer(host, r.handoffAt) {
			r.sendHandoff(host)
		}
	}
	r.sendUnaskedReport(host)
	if !r.needsNotice() {
		r.noticeAt = 0
		return
	}
	if r.noticeAt != 0 && now >= r.noticeAt {
		r.sendRouted(host)
		r.noticeAt, r.noticeCount = 0, r.noticeCount+1
	}
	if r.noticeAt == 0 {
		r.noticeAt = now + drawTicks(host, noticeTicks, r.noticeCount)
	}
	host.ScheduleWakeup(r.noticeAt)
}

// needsNotice reports whether the meter is a head with reports that the fog will not ask for by itself.
func (r *Relay) needsNotice() bool {
	// The fog finds a child of the border router through the last interval, or through that meter's own children.
	isExpected := !r.wasAsked && (!r.parent.IsValid() || r.held.Count() == 1) || r.awaitsRequest
	return r.isHead() && !isExpected && r.held.Count() > max(r.announcedCount, r.ackedCount)
}

// sendUnaskedReport sends the report of a head that no request has reached. The fog may be asking at an old address,
// which the report replaces. See journal/bugs/collection/unnoticed-address-change.md.
func (r *Relay) sendUnaskedReport(host Host) {
	if r.wasAsked || r.parent.IsValid() || !r.Holds(host.GetOwnPayload(r.interval)) {
		return // A restarted head may have been asked.
	}
	timing := host.GetTiming()
	if r.unaskedAt == 0 {
		roundTime, isMeasured := host.GetRoundTime()
		if !isMeasured { // Key setup does not show how long the bundles take.
			roundTime = max(roundTime, timing.Cutoff)
		}
		start, end := timing.HeadTimeout(roundTime)
		r.unaskedAt = getCloseTime(host, r.interval) + start + host.DrawJitter(end-start)
	}
	if expireOrArmTimer(host, r.unaskedAt) {
		r.sendRouted(host)
		r.unaskedAt = host.GetTime() + drawTicks(host, noticeTicks, r.routedSentCount-1)
		host.ScheduleWakeup(r.unaskedAt)
	}
}

// sendHandoff is stop-and-wait with exponential backoff.
func (r *Relay) sendHandoff(host Host) {
	reports := r.held.Slice(r.ackedCount, wire.MaxBundleCount)
	if r.handoffCount++; r.isHead() && r.handoffCount < headAttemptCount+routedCount {
		r.sendRouted(host)
	}
	var ownInterval uint32
	if payload := host.GetOwnPayload(r.interval); payload != nil && bytes.Contains(reports, payload) {
		ownInterval = r.interval
	}
	handoff := wire.Handoff{Interval: r.interval, End: uint16(r.ackedCount + reports.Count()), Reports: reports}
	header := host.MakeHeader(r.interval, wire.TypeHandoff)
	host.SendLinkLocal(r.parent, handoff.Append(wire.AppendHeader(nil, header)), ownInterval)
	r.handoffAt = host.GetTime() + drawTicks(host, handoffRetryTicks, r.handoffCount-1)
	host.ScheduleWakeup(r.handoffAt)
}

// sendRouted sends the meter's own report, if it has one, and the number that it holds.
func (r *Relay) sendRouted(host Host) {
	answer := wire.Answer{Interval: r.interval}
	if r.held.Count() > 1 || r.wasAsked || !r.parent.IsValid() {
		answer.HeldCount = uint16(r.cursorOffset + r.held.Count())
	}
	host.SendRouted(answer, r.routedSentCount)
	r.routedSentCount++
}

// AddToAnswer adds a head's next reports, which may need several datagrams, or any other meter's parent.
func (r *Relay) AddToAnswer(host Host, request wire.ReportRequest, answer *wire.Answer) {
	if request.RelayedCount == 0 || !r.selectInterval(host, request.Interval) {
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
		r.held.Count() != 1 && host.GetTime()-getCloseTime(host, r.interval) < host.GetTiming().Burst()
}
