package linkmode

import (
	"fmt"

	"fogsum.example/fogsum/internal/protocol/wire"
)

// maxUnproductiveCount bounds the timeouts, and the answers that only claim more entries, less the answers that
// have brought a new one.
const maxUnproductiveCount = 10

// Head is the progress of fetching, from one meter, the entries of one interval that it holds for the meters below it.
// All that the meter says is a hint, so a lying meter gets few requests. The zero value has fetched nothing.
type Head struct {
	// TakesFetches means that the meter gets a wire.Fetch, and otherwise a wire.ReportRequest.
	TakesFetches bool
	// nameEnd is the index before which the leader probably has the entries, but lacks their routes.
	nameEnd uint16
	// cursor is the number of entries fetched, of heldCount. noticedCount is the highest count in a notice.
	cursor, heldCount, noticedCount uint16
	// remainingCount is the number of bundles that may still follow the last answer.
	remainingCount int
	// isInterrupted means that the rest of an answer has not arrived. Requests are then for single bundles.
	isInterrupted     bool
	unproductiveCount int
	// hasPlaceholder means that some entry before the cursor did not fit a wire.Bundle.
	hasPlaceholder bool
}

// GetCursor returns the number of entries that have been fetched.
func (h *Head) GetCursor() uint16 { return h.cursor }

// GetHeldCount returns the number of entries that the meter holds, by its last answer.
func (h *Head) GetHeldCount() int { return int(h.heldCount) }

// GetNoticedCount returns the highest count in a notice.
func (h *Head) GetNoticedCount() int { return int(h.noticedCount) }

// GetNameEnd returns that of a wire.Fetch.
func (h *Head) GetNameEnd() uint16 { return h.nameEnd }

// NeedsNames reports whether the next answer begins with names.
func (h *Head) NeedsNames() bool { return h.cursor < h.nameEnd }

// EndNames follows the name of an entry that the leader lacks.
func (h *Head) EndNames() { h.nameEnd = 0 }

// CountFetched returns the number of entries that the leader probably has.
func (h *Head) CountFetched() int { return int(max(h.cursor, h.nameEnd)) }

// HasEntries reports whether the meter has stated entries that are yet to be fetched.
func (h *Head) HasEntries() bool { return h.CountFetched() < int(h.heldCount) }

// IsProductive reports whether the head may precede other requests and take the whole window. Without that limit, one
// that lies about its count would stop all other requests.
func (h *Head) IsProductive() bool { return h.unproductiveCount < maxUnproductiveCount }

// StartRequest returns the number of bundles to request. isLarge means that several are expected.
func (h *Head) StartRequest(isLarge bool) (bundleCount int) {
	if h.isInterrupted = h.remainingCount > 0; !isLarge || h.isInterrupted {
		h.remainingCount = 0
	} else {
		h.remainingCount = wire.MaxFetchedBundles - 1
	}
	return h.remainingCount + 1
}

// CountTimeout follows the timeout of a request that has taken the whole window.
func (h *Head) CountTimeout() { h.unproductiveCount++ }

// Bundle describes the part of one answer that carries entries.
type Bundle struct {
	// HeldCount and Cursor are the meter's. Count is the number of entries that need no further request.
	HeldCount, Cursor, Count uint16
	// IsLast means that no further bundle of the same answer follows.
	IsLast bool
	// IsRequested is true for the first bundle of an answer, and HasNewEntry if the leader lacked one of its entries.
	IsRequested, HasNewEntry bool
	// HasPlaceholder means that one of its entries did not fit a wire.Bundle.
	HasPlaceholder bool
}

// HandleBundle reports whether bundle belongs to the answer to a request, and whether more of that is in flight.
func (h *Head) HandleBundle(bundle Bundle) (isAccepted, isContinuing bool) {
	if !bundle.IsRequested && (h.remainingCount == 0 || bundle.Count == 0 || bundle.Cursor != h.cursor) {
		return false, false
	}
	limit := uint16(wire.MaxHeldCount)
	if h.TakesFetches {
		limit = wire.MaxEntryCount
	}
	if !bundle.IsRequested {
		h.remainingCount--
	}
	h.hasPlaceholder = h.hasPlaceholder || bundle.HasPlaceholder
	// A late answer and that to its retry state the same cursor. Adding both counts would skip entries.
	heldCount := min(bundle.HeldCount, limit)
	h.heldCount = max(h.heldCount, heldCount)
	h.cursor = max(h.cursor, min(min(bundle.Cursor, limit)+bundle.Count, heldCount))
	if bundle.IsLast || h.cursor == h.heldCount {
		h.remainingCount = 0
	}
	if h.cursor == h.heldCount { // A head that has restarted may have fewer names.
		h.nameEnd = 0
	}
	if bundle.HasNewEntry {
		h.unproductiveCount = max(h.unproductiveCount-1, 0)
	} else if bundle.IsRequested && h.cursor < h.heldCount {
		h.unproductiveCount++
	}
	return true, h.remainingCount > 0
}

// HandleNotice reports whether heldCount is news. Any other notice may be a replay.
func (h *Head) HandleNotice(heldCount uint16) (isNew bool) {
	heldCount = min(heldCount, wire.MaxEntryCount)
	if isNew = heldCount > max(h.noticedCount, h.cursor, h.nameEnd); isNew {
		h.noticedCount = heldCount
	}
	return isNew
}

// StartFetches follows the first sign that the meter takes fetches. The leader has no route for the entries before the
// cursor, and may lack those that the previous leader had not replicated. So it starts again, with their names, or with
// the whole entries if one did not fit a wire.Bundle.
func (h *Head) StartFetches() {
	if !h.hasPlaceholder {
		h.nameEnd = h.cursor
	}
	h.TakesFetches, h.cursor = true, 0
}

// Inherit continues from the previous leader's cursor.
func (h *Head) Inherit(cursor, heldCount uint32) {
	h.heldCount = uint16(min(heldCount, wire.MaxEntryCount))
	h.cursor = uint16(min(cursor, uint32(h.heldCount)))
}

// CheckInvariants returns an error if a lying meter has raised a count beyond its bound.
func (h *Head) CheckInvariants() error {
	if h.cursor > h.heldCount || h.heldCount > wire.MaxEntryCount {
		return fmt.Errorf("head %+v has a cursor above its count, or a count above %d", *h, wire.MaxEntryCount)
	}
	return nil
}
