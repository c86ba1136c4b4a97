package linkmode

import (
	"fmt"

	"fogsum.example/fogsum/internal/protocol/wire"
)

// Head is the progress of fetching, from one meter, the reports of Interval that it holds for the meters below it.
// All that the meter says is a hint. heldCount only rises and is bounded, so a lying meter gets few requests.
type Head struct {
	Interval uint32
	// cursor is the number of reports fetched, of heldCount. Those before requestedEnd have been requested.
	cursor, requestedEnd, heldCount uint16
	// expectedCount is the number of reports left to fetch. It is a guess until hasAnswered.
	expectedCount uint16
	hasAnswered   bool
	// isInterrupted means that the rest of an answer has not arrived. Requests are then for single bundles.
	isInterrupted bool
	// unproductiveCount is the number of preferred requests, less the full bundles that brought a new report.
	unproductiveCount int
}

// GetSuccessor returns the Head of interval, which is expected to hold as many reports again, or nil if h held none.
func (h *Head) GetSuccessor(interval uint32) *Head {
	if h.heldCount == 0 {
		return nil
	}
	return &Head{Interval: interval, expectedCount: h.heldCount}
}

// HasReports reports whether a request would probably bring relayed reports.
func (h *Head) HasReports() bool { return h.expectedCount > 0 }

// HasAnswered reports whether the meter has stated how many reports of Interval it holds.
func (h *Head) HasAnswered() bool { return h.hasAnswered }

// IsProductive reports whether the head may precede other requests and take the whole window. Without that limit, one
// that lies about its count would stop all other requests.
func (h *Head) IsProductive() bool {
	const maxUnproductiveCount = 10
	return h.unproductiveCount < maxUnproductiveCount
}

// Expect makes HasReports true.
func (h *Head) Expect() { h.expectedCount = max(h.expectedCount, 1) }

// StartRequest returns the range of reports to request. isPreferred means that the request takes the whole window.
func (h *Head) StartRequest(isPreferred bool) (cursor uint16, count uint8) {
	if count = wire.MaxBundleCount; isPreferred && !h.isInterrupted {
		count = wire.MaxFetchCount
	}
	h.requestedEnd = h.cursor + uint16(count)
	return h.cursor, count
}

// CountPreferredRequest follows a request that takes the whole window.
func (h *Head) CountPreferredRequest() { h.unproductiveCount++ }

// HandleTimeout ends the fetch unless the timeout was probably a collision: the meter has answered, and is responsive.
func (h *Head) HandleTimeout(isUnresponsive bool) {
	if !h.hasAnswered || isUnresponsive {
		h.expectedCount = 0
	}
}

// Progress is the result of Head.HandleAnswer.
type Progress uint8

// The results.
const (
	// Unchanged is that of a datagram with nothing new, which may be a replay.
	Unchanged Progress = iota
	// Announced means that the head has said, unasked, that it holds more reports.
	Announced
	// Continuing means that further bundles of the same answer are in flight, and Fetched that none is.
	Continuing
	Fetched
)

// HandleAnswer follows the first answer to a request, if isRequested, or else a further bundle or a notice.
// hasNewReport means that the datagram has brought a report that the leader lacked.
func (h *Head) HandleAnswer(answer *wire.Answer, isRequested, hasNewReport bool) Progress {
	heldCount, count := min(answer.HeldCount, wire.MaxHeldCount), uint16(answer.Relayed.Count())
	isNextBundle := count > 0 && answer.Cursor == h.cursor && h.cursor < h.requestedEnd
	if !isRequested && !isNextBundle {
		if heldCount <= h.heldCount {
			return Unchanged
		}
		h.hasAnswered, h.heldCount, h.expectedCount = true, heldCount, heldCount-min(h.cursor, heldCount)
		return Announced
	}
	// A late answer and that to its retry state the same answer.Cursor. Adding both counts would skip reports.
	h.hasAnswered, h.cursor = true, max(h.cursor, min(answer.Cursor, heldCount)+count)
	if count == wire.MaxBundleCount && hasNewReport {
		h.unproductiveCount--
	}
	if count > 0 || heldCount == 1 { // An empty answer backs no count, unless the head holds only its own report.
		h.heldCount = max(h.heldCount, heldCount)
	}
	if h.expectedCount = h.heldCount - min(h.cursor, h.heldCount); count < wire.MaxBundleCount {
		h.expectedCount = 0 // Only the last bundle of a correct head is short.
	}
	isContinuing := h.expectedCount > 0 && h.cursor < h.requestedEnd
	if h.isInterrupted = isContinuing || h.isInterrupted && isRequested; isContinuing {
		return Continuing
	}
	return Fetched
}

// GetHandover returns the arguments of the next leader's Inherit. isKnown is false if there is nothing to hand over.
func (h *Head) GetHandover() (cursor, heldCount uint32, isKnown bool) {
	return uint32(h.cursor), uint32(max(h.heldCount, h.cursor+h.expectedCount)), h.heldCount+h.expectedCount > 0
}

// Inherit continues the previous leader's fetch of interval. Without a cursor, heldCount may be a guess, and with
// another interval it is one, so it then sets only expectedCount.
func (h *Head) Inherit(interval, cursor, heldCount uint32) {
	count := uint16(min(heldCount, wire.MaxHeldCount))
	if interval == h.Interval && cursor > 0 {
		h.cursor, h.heldCount = min(uint16(cursor), count), count
	}
	h.expectedCount = count - h.cursor
}

// CheckInvariants returns an error if a lying meter has raised a count beyond its bound.
func (h *Head) CheckInvariants() error {
	if h.heldCount > wire.MaxHeldCount || h.expectedCount > wire.MaxHeldCount {
		return fmt.Errorf("head %+v has a count above %d", *h, wire.MaxHeldCount)
	}
	return nil
}
