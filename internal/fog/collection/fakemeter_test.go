package collection_test

import (
	"slices"
	"time"

	"fogsum.example/fogsum/internal/fog/collection"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// fakeMeter is what a script has said of a meter. The zero value is live, and has every report.
type fakeMeter struct {
	collector    uint8
	hasNoAddress bool
	// behavior is the last command of those that set how the meter answers.
	behavior string
	// dropCount is the number of further report requests that are lost.
	dropCount int
	// delayedRequest is the first request to a meter with the behavior late-answer, which it answers with the second.
	delayedRequest *wire.ReportRequest
	// held lists the slots whose reports the meter holds as a head. parent is the head that has its own.
	held   []int
	parent wire.Header
	// isElected means that it takes fetches and expects polls.
	isElected    bool
	capabilities wire.Capabilities
	// send is called at sendAt.
	send   func()
	sendAt time.Duration

	requestCount int
}

// locateSender returns the meter in slot, whose datagram shows its address.
func (h *harness) locateSender(slot int) *collection.Meter {
	h.meters[slot].hasNoAddress = false
	meter := h.epoch.GetMeter(slot)
	meter.Locate()
	return meter
}

func (h *harness) sendReport(slot int, interval uint32) {
	h.locateSender(slot).HandleDatagram(wire.RelayedReportSize, h.addReport(slot, interval, true))
}

// sendAnswer delivers answer, whose relayed reports are those of relayedSlots.
func (h *harness) sendAnswer(slot int, answer *wire.Answer, relayedSlots []int) {
	isFresh, meter := false, h.locateSender(slot)
	for _, report := range answer.Reports {
		isFresh = h.addReport(slot, report.Interval, false) || isFresh
	}
	for _, relayed := range relayedSlots {
		h.addReport(relayed, answer.Interval, false)
	}
	isFresh = meter.HandleAnswer(answer) || isFresh
	meter.HandleDatagram(wire.RelayedReportSize+len(answer.Relayed), isFresh)
}

func (h *harness) answerRequest(slot int, request wire.ReportRequest) {
	m, answer := &h.meters[slot], &wire.Answer{Sequence: request.Sequence, Interval: request.Interval}
	var relayedSlots []int
	switch {
	case h.isLinkDown || m.behavior == "dark":
		return
	case request.IsEcho():
		if m.behavior != "no-clock" {
			answer.Time = origin.Add(h.now - roundTrip/2)
		}
	case m.dropCount > 0:
		m.dropCount--
		return
	case m.behavior == "late-answer" && m.delayedRequest == nil:
		m.delayedRequest = &request
		return
	case m.behavior == "late-answer":
		m.behavior = "live"
		h.answerRequest(slot, *m.delayedRequest)
		relayedSlots = m.fillAnswer(answer, request)
	case m.behavior == "no-reading":
	case m.behavior == "no-roster":
		answer.AwaitsRoster = true
	case m.behavior == "wrong-type":
		meter := h.epoch.GetMeter(slot)
		meter.HandleDatagram(wire.RelayedReportSize, meter.FinishExchange(request.Sequence))
		return
	case m.behavior == "invent-bundles":
		answer.Cursor = request.Cursor
		fallthrough
	case m.behavior == "repeat-bundle":
		answer.HeldCount, answer.Relayed = 65535, make([]byte, wire.MaxBundleCount*wire.RelayedReportSize)
	case m.behavior == "invent-reports":
		answer.HeldCount, answer.Relayed = 65535, make([]byte, wire.RelayedReportSize)
	case m.behavior == "wrong-interval":
		answer.Interval++
	default:
		relayedSlots = m.fillAnswer(answer, request)
	}
	if len(relayedSlots) == 0 {
		h.sendAnswer(slot, answer, nil)
	}
	for bundle := range slices.Chunk(relayedSlots, wire.MaxBundleCount) {
		answer.Relayed = make([]byte, len(bundle)*wire.RelayedReportSize)
		if answer.Sequence != 0 || m.behavior != "lose-bundles" {
			h.sendAnswer(slot, answer, bundle)
		}
		answer = &wire.Answer{
			Interval: answer.Interval, HeldCount: answer.HeldCount, Cursor: answer.Cursor + wire.MaxBundleCount,
		}
	}
}

// answerFetch is answerRequest for an elected head.
func (h *harness) answerFetch(slot int, fetch *wire.Fetch) {
	m, answer := &h.meters[slot], &wire.Answer{Sequence: fetch.Sequence, Interval: fetch.Interval}
	if h.isLinkDown || m.behavior == "dark" {
		return
	} else if m.dropCount > 0 {
		m.dropCount--
		return
	}
	m.fillAnswer(answer, wire.ReportRequest{Interval: fetch.Interval, OwnCount: fetch.OwnCount})
	cursor := min(int(fetch.Cursor), len(m.held))
	bundleCount := min(max((len(m.held)-cursor+wire.MaxBundleCount-1)/wire.MaxBundleCount, 1), int(fetch.RelayedCount))
	for remaining := bundleCount - 1; remaining >= 0; remaining-- {
		answer.Fetched = &wire.Fetched{
			HeldCount: uint16(len(m.held)), Cursor: uint16(cursor), RemainingCount: uint8(remaining),
			ExpectsPolls: true,
		}
		if m.behavior == "invent-bundles" {
			answer.Fetched.HeldCount = 65535
		}
		var relayedSlots []int
		for end := min(cursor+wire.MaxBundleCount, len(m.held)); cursor < end; cursor++ {
			header := wire.Header{Type: wire.TypeReport, Slot: uint16(m.held[cursor])}
			e := wire.Entry{Datagram: wire.AppendHeader(nil, header)}
			if cursor >= int(fetch.NameEnd) {
				e.Datagram, relayedSlots = append(e.Datagram, 0), append(relayedSlots, m.held[cursor])
			}
			answer.Fetched.Entries = append(answer.Fetched.Entries, e)
		}
		h.sendAnswer(slot, answer, relayedSlots)
		answer = &wire.Answer{Interval: fetch.Interval}
	}
}

// fillAnswer is the answer of a correct meter.
func (m *fakeMeter) fillAnswer(answer *wire.Answer, request wire.ReportRequest) (relayedSlots []int) {
	hasReport := func(interval uint32) bool {
		if interval >= firstInterval {
			return m.behavior != "only-backlog"
		}
		return m.behavior != "no-backlog"
	}
	for age := range uint32(request.OwnCount) {
		if hasReport(request.Interval - age) {
			answer.Reports = append(answer.Reports, wire.Report{Interval: request.Interval - age})
		}
	}
	if previous := request.Interval - uint32(request.OwnCount); hasReport(previous) {
		answer.Previous = previous
	}
	if answer.Parent = m.parent; request.RelayedCount > 0 && len(m.held) > 0 {
		start := min(int(request.Cursor), len(m.held))
		relayedSlots = m.held[start:min(start+int(request.RelayedCount), len(m.held))]
		answer.HeldCount, answer.Cursor, answer.TakesFetches = uint16(len(m.held)), request.Cursor, m.isElected
	}
	return relayedSlots
}

// sendNotice is a head's unasked word that it holds heldCount reports.
func (h *harness) sendNotice(slot, heldCount int) {
	h.sendAnswer(slot, &wire.Answer{
		Interval: h.nextInterval - 1, HeldCount: uint16(heldCount), TakesFetches: h.meters[slot].isElected,
	}, nil)
}
