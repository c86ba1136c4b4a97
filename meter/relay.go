package meter

// This file connects package relay to the meter.

import (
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

// ReceiveFrom is Receive for a meter with a Topology, which answers its neighbors at source.
func (m *Meter) ReceiveFrom(now Time, source netip.AddrPort, datagram []byte, out *Output) error {
	if m.stopErr != nil || !wire.IsLinkLocal(datagram) {
		return m.Receive(now, datagram, out)
	}
	header, body, err := wire.ParseHeader(datagram)
	handoff, handoffErr := wire.ParseHandoff(body)
	if err != nil || handoffErr != nil || m.relay == nil ||
		!m.relay.Receive(relayHost{m, now, out}, source, header, handoff) {
		m.droppedCount++
		return nil
	}
	return m.performDueWork(now, out)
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

// relayHost implements relay.Host. out is nil in a call that sends nothing.
type relayHost struct {
	m   *Meter
	now Time
	out *Output
}

// addOwnReport reports whether report is relayed.
func (h relayHost) addOwnReport(report *pendingReport) bool {
	if h.m.relay == nil || report.interval == h.m.requestedInterval {
		return false
	}
	e, body := report.epoch, h.m.loadReport(report)
	key := h.m.getRelayKey(e.neighborhood)
	if !e.canRelay() || key == nil {
		return false
	}
	datagram := wire.AppendTag(body.Append(startDatagram(e.makeHeader(wire.TypeReport), len(body.Payload))), key)
	return h.m.relay.AddOwnReport(h, report.interval, datagram)
}

func (h relayHost) GetTime() time.Duration           { return h.now.Monotonic }
func (h relayHost) GetWallTime() time.Time           { return h.now.Wall }
func (h relayHost) GetTiming() Timing                { return h.m.getTiming() }
func (h relayHost) HasNAT() bool                     { return h.m.getLink().HasNAT }
func (h relayHost) ScheduleWakeup(due time.Duration) { h.m.scheduleWakeup(due) }
func (h relayHost) IsEnrolled(interval uint32) bool  { return h.m.findEpoch(interval) != nil }
func (h relayHost) CanRelay(interval uint32) bool    { return h.m.findEpoch(interval).canRelay() }

func (h relayHost) GetRoundTime() (roundTime time.Duration, isMeasured bool) {
	return h.m.link.roundTime, h.m.link.isMeasured
}

func (h relayHost) DrawJitter(limit time.Duration) time.Duration { return h.m.drawJitter(limit) }

func (h relayHost) MakeHeader(interval uint32, datagramType wire.Type) wire.Header {
	return h.m.findEpoch(interval).makeHeader(datagramType)
}

// findEncryptedReport returns nil unless the report of interval is pending and encrypted.
func (h relayHost) findEncryptedReport(interval uint32) *pendingReport {
	if index, found := h.m.findPendingReport(interval); found && h.m.pending[index].epoch != nil {
		return &h.m.pending[index]
	}
	return nil
}

func (h relayHost) GetOwnPayload(interval uint32) []byte {
	if report := h.findEncryptedReport(interval); report != nil {
		return h.m.loadReport(report).Payload
	}
	return nil
}

// RelayStoredReport relays the report again after a start, because a blackout erases the bundles of a whole mesh.
func (h relayHost) RelayStoredReport(interval uint32) {
	if report := h.findEncryptedReport(interval); report != nil && report.stage == stageUnsent {
		h.m.relayReport(h.now, report)
	}
}

func (h relayHost) SendLinkLocal(neighbor netip.AddrPort, datagram []byte, ownInterval uint32) {
	h.out.Datagrams = append(h.out.Datagrams, Datagram{
		Address: neighbor, IsLinkLocal: true, Data: datagram, IsReport: ownInterval != 0, Interval: ownInterval,
	})
}

func (h relayHost) SendRouted(answer wire.Answer, attempt int) {
	e := h.m.findEpoch(answer.Interval)
	replica := e.neighborhood.selectReplica(attempt)
	if report := h.findEncryptedReport(answer.Interval); report != nil && report.epoch == e {
		h.m.emitOwnAnswer(report, replica, answer, h.out)
	} else {
		h.m.emitAnswer(e.neighborhood, replica, e.makeHeader(wire.TypeAnswer), &answer, h.out)
	}
}
