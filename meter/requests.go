package meter

// The fog asks for the reports that it lacks. A request only selects the time and the
// replica for bytes that are already stored, so a replayed one costs one datagram.

import (
	"net/netip"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// reportRequest is a request that has not been answered with a report yet.
type reportRequest struct {
	interval uint32
	isOpen   bool
	// refusal is the header of the no_report datagram, or zero if none is expected.
	refusal wire.Header
	due     time.Duration
}

func (m *Meter) handleReportRequest(
	now Time, n *neighborhood, replica int, header wire.Header, request wire.ReportRequest, delay time.Duration,
) {
	m.observeRoster(now, n, header, request)
	open := reportRequest{interval: request.Interval, isOpen: true, due: now.Monotonic + delay}
	if request.ExpectsReading {
		open.refusal = header
		open.refusal.Type = wire.TypeNoReport
	}
	n.leader, m.backlogDue = uint8(replica),
		max(m.backlogDue, open.due+m.getTiming().MaxBackoff()+n.route.Link.ContentionWindow/2)
	// The first element waits for the newest reading, while the second serves the backlog.
	if first := &n.requests[0]; !first.isOpen || first.interval <= request.Interval {
		*first = open
	} else {
		n.requests[1] = open
	}
}

// observeRoster uses what a request shows of the fog's roster. Its header names the epoch in
// force, so the reading need not wait for a sync. An old request may be a replay, and is ignored.
func (m *Meter) observeRoster(now Time, n *neighborhood, header wire.Header, request wire.ReportRequest) {
	_, isPending := m.findPendingReport(request.Interval)
	openInterval := m.deployment.Timing.IntervalAt(now.Wall)
	if !isPending && request.Interval != openInterval && request.Interval+1 != openInterval {
		return
	}
	m.observeGeneration(now, n, request.Generation)
	if e := m.findEpoch(request.Interval); e != nil && e == n.findEpochByNumber(header.Epoch) {
		n.confirmedThrough = max(n.confirmedThrough, request.Interval)
	}
}

// answerRequests answers the requests that are due. One without a report stays open.
func (m *Meter) answerRequests(now Time, n *neighborhood, out *Output) {
	for position := range n.requests {
		request := &n.requests[position]
		if !request.isOpen || !m.expireOrArmTimer(now, request.due) {
			continue
		}
		index, isPending := m.findPendingReport(request.interval)
		if isPending && m.pending[index].epoch != nil && m.pending[index].epoch.neighborhood == n {
			request.isOpen = false
			m.emitReport(&m.pending[index], int(n.leader), out)
			m.pending[index].timer.due = max(m.pending[index].timer.due,
				m.drawRetryTime(now, request.interval, m.getTiming().Deadline))
		} else if request.refusal.Type != 0 {
			noReport := wire.NoReport{Interval: request.interval, AwaitsRoster: isPending && n.sync != nil}
			untagged := noReport.Append(startDatagram(request.refusal, 1))
			out.Datagrams = append(out.Datagrams, m.finishDatagram(n, int(n.leader), untagged))
			request.refusal = wire.Header{}
		}
	}
}

// answerProbe states the meter's time, without which no fog node leaves a meter out.
func (m *Meter) answerProbe(now Time, n *neighborhood, replica int, header wire.Header, probe wire.Probe, out *Output) {
	header.Type = wire.TypeProbeReply
	untagged := wire.ProbeReply{Nonce: probe.Nonce, Time: now.Wall}.Append(startDatagram(header, wire.ProbeReplySize))
	out.Datagrams = append(out.Datagrams, m.finishDatagram(n, replica, untagged))
}

// MulticastGroup returns the address on which the meter must also listen. It is not valid
// if the meter's mesh has no multicast. Every call to Receive may change it.
func (m *Meter) MulticastGroup() netip.AddrPort { return m.getLink().MulticastGroup }

// receiveMulticast verifies the signature last, because most datagrams concern other meters.
func (m *Meter) receiveMulticast(now Time, n *neighborhood, header wire.Header, datagram []byte, out *Output) error {
	multicast, err := wire.ParseMulticast(datagram)
	e := n.findEpochByNumber(header.Epoch)
	if err != nil || e == nil || e.slot == noSlot {
		return nil
	}
	header.Slot = uint16(e.slot)
	switch header.Type {
	case wire.TypeReportRequest:
		request, err := wire.ParseReportRequest(multicast.Body)
		delay, isListed := request.FindDelay(e.slot)
		if err != nil || !isListed {
			return nil
		}
		if replica, ok := m.authenticateMulticast(n, multicast); ok {
			m.handleReportRequest(now, n, replica, header, request, delay)
		}
	case wire.TypeAck:
		ack, err := wire.ParseAck(multicast.Body)
		if _, isPending := m.findPendingReport(ack.Interval); err != nil || !isPending {
			return nil
		}
		ack.Status = ack.Status.ForSlot(ack.Included, e.slot)
		if replica, ok := m.authenticateMulticast(n, multicast); ok {
			if err := m.handleAck(now, e, replica, ack, out); err != nil {
				return err
			}
		}
	default:
	}
	return m.performDueWork(now, out)
}

// authenticateMulticast returns the route index of the sender, unless multicast is forged or replayed.
func (m *Meter) authenticateMulticast(n *neighborhood, multicast wire.Multicast) (replica int, ok bool) {
	replica = slices.IndexFunc(n.route.Replicas, func(e roster.Endpoint) bool {
		return e.Node == multicast.Sender.Node
	})
	if n.lastMulticasts == nil {
		n.lastMulticasts = make([]wire.MulticastSender, len(n.route.Replicas))
	}
	if replica >= 0 && multicast.Sender.IsAfter(n.lastMulticasts[replica]) {
		// The zero key, of a node that has not registered, has low order, so anyone could sign for it.
		key := n.route.Replicas[replica].SigningKey
		ok = key != roster.Endpoint{}.SigningKey &&
			m.hook.VerifySignature(key[:], multicast.GetSignedMessage(m.deployment.ID), multicast.Signature)
	}
	if !ok {
		m.droppedCount++
		return 0, false
	}
	n.lastMulticasts[replica], m.connection.unansweredCount = multicast.Sender, 0
	return replica, true
}
