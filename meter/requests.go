package meter

// The fog asks for the reports that it lacks. A request only selects the time and the
// replica for bytes that are already stored, so a replayed one costs only its answer.

import (
	"slices"

	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// handleReportRequest answers at once, whether or not the meter has a report.
func (m *Meter) handleReportRequest(
	now Time, n *neighborhood, replica int, header wire.Header, request wire.ReportRequest, out *Output,
) error {
	n.setLeader(uint8(replica))
	m.observeRoster(now, n, header, request)
	m.endSetupBackoff(now, n.sync)
	if err := m.observeAddress(n, true); err != nil {
		return err
	}
	if err := m.encryptForRequest(now, request, out); err != nil {
		return err
	}
	answer := wire.Answer{Sequence: request.Sequence, Interval: request.Interval}
	if request.IsEcho() {
		answer.Time = now.Wall
	} else {
		m.addRequestedReports(now, n.findEpochByNumber(header.Epoch), request, &answer)
		if m.relay != nil {
			m.relay.AddToAnswer(relayHost{m, now, out}, request, &answer)
		}
	}
	if len(answer.Reports) > 0 && m.isOverdue(now, request.Interval) {
		m.postponeRetries(now, false)
	}
	header.Type = wire.TypeAnswer
	rest := answer.Relayed.Slice(wire.MaxBundleCount, wire.MaxHeldCount)
	answer.Relayed = answer.Relayed.Slice(0, wire.MaxBundleCount)
	m.emitAnswer(n, replica, header, &answer, out)
	for bundle := range slices.Chunk(rest, wire.MaxBundleCount*wire.RelayedReportSize) {
		answer = wire.Answer{
			Interval: answer.Interval, HeldCount: answer.HeldCount, Cursor: answer.Cursor + wire.MaxBundleCount,
			Relayed: bundle,
		}
		m.emitAnswer(n, replica, header, &answer, out)
	}
	return nil
}

// encryptForRequest encrypts the readings that request has confirmed. One that the answer carries is not relayed
// too: after an outage that is every meter's, and fetching the duplicates would take a third of the link.
func (m *Meter) encryptForRequest(now Time, request wire.ReportRequest, out *Output) error {
	if request.OwnCount > 0 {
		m.requestedInterval = request.Interval
		defer func() { m.requestedInterval = 0 }()
	}
	return m.encryptWaitingReadings(now, out)
}

// addRequestedReports adds the reports of e, which may be nil. The fog asks again if they are lost.
func (m *Meter) addRequestedReports(now Time, e *epoch, request wire.ReportRequest, answer *wire.Answer) {
	if m.gate.isAwaitingAnchor() {
		answer.AwaitsRoster = m.gate.awaitedFrom <= request.Interval
		m.anchorFetch.timer.expedite() // The fog is in reach.
	}
	end, isFound := m.findPendingReport(request.Interval)
	if isFound {
		end++
	}
	for index := end - 1; index >= 0; index-- {
		switch report := &m.pending[index]; {
		case report.epoch == nil:
			answer.AwaitsRoster = true
		case report.epoch != e || answer.Previous != 0:
		case request.Interval-report.interval >= uint32(request.OwnCount) ||
			len(answer.Reports) == wire.GetMaxOwnCount(e.scheme.Sizes().Report):
			answer.Previous = report.interval
		default:
			answer.Reports = append(answer.Reports, m.loadReport(report))
			if report.stage = max(report.stage, stageSent); !m.getLink().HasNAT {
				report.due = m.drawRetryTime(now, report.interval)
			}
		}
	}
}

func (m *Meter) emitAnswer(n *neighborhood, replica int, header wire.Header, answer *wire.Answer, out *Output) {
	datagram := m.finishDatagram(n, replica, answer.Append(startDatagram(header, wire.RelayedReportSize)))
	if len(answer.Reports) > 0 {
		datagram.IsReport, datagram.Interval = true, answer.Reports[0].Interval
	}
	out.Datagrams = append(out.Datagrams, datagram)
}

// observeRoster uses what a request shows of the fog's roster. Its header names the epoch in
// force, so the reading need not wait for a sync.
func (m *Meter) observeRoster(now Time, n *neighborhood, header wire.Header, request wire.ReportRequest) {
	if !m.canConfirmReading(now, request.Interval) {
		return
	}
	m.observeGeneration(now, n, request.Interval, request.Generation)
	if e := m.findEpoch(request.Interval); request.OwnCount > 0 && e != nil && e == n.findEpochByNumber(header.Epoch) &&
		e.isUnrevokedAt(max(request.Interval, m.getOpenInterval(now)-1), request.Generation) {
		n.confirmedThrough = max(n.confirmedThrough, request.Interval)
	}
}

// canConfirmReading reports whether a request about interval is recent enough for the next reading, or for a pending
// one. An older request may be a replay. While a reading waits for its epoch, the fog repeats only its newest request,
// which can be several short intervals old.
func (m *Meter) canConfirmReading(now Time, interval uint32) bool {
	index, isPending := m.findPendingReport(interval)
	openInterval := m.getOpenInterval(now)
	return isPending || interval == openInterval || interval+1 == openInterval || interval < openInterval &&
		slices.ContainsFunc(m.pending[:index], func(report pendingReport) bool { return report.epoch == nil })
}

// maxOrdinaryStep is the largest rise of a generation or a route version that a meter attributes to ordinary changes.
// A reset raises either the route version, or the rest of the generation, by more.
const maxOrdinaryStep = wire.ResetGenerationStep/2 - 1

// isUnrevokedAt reports whether the number of e, which a reset can reuse, still names e at a fog node with generation.
// A meter that was in contact shortly before interval can tell a rotation from a reset, and so need not wait for its
// manifest: see journal/bugs/collection/rotation-stalls-congested-link.md.
func (e *epoch) isUnrevokedAt(interval uint32, generation uint8) bool {
	n := e.neighborhood
	known := n.generation
	if s := n.sync; s != nil && s.manifest != nil {
		if slices.ContainsFunc(s.manifest.Epochs, func(entry rostersync.ManifestEntry) bool {
			return entry.Epoch <= e.header.Epoch && entry.CertificateRank > e.header.certificateRank
		}) {
			return false
		}
		known = s.manifest.Generation
	}
	step := (generation - known) &^ wire.UnconfirmedGenerationMask
	return step == 0 || step <= maxOrdinaryStep && interval <= n.confirmedThrough+2
}
