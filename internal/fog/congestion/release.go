package congestion

// The window of a multi-hop mesh holds one or two requests, and its timeout is over ten round trips. Requests to dark
// meters would leave the link idle for most of a storm. See journal/bugs/collection/dark-meters-block-small-window.md.

import "time"

// retainedFraction is the part of its cost that an overdue request keeps, for the retransmissions of its last hop.
const retainedFraction = 0.5

// getReleaseDelay returns the age from which a request has more probably met a dark meter than a queue.
func (w *Window[Owner]) getReleaseDelay() time.Duration {
	const retransmissionBases = 7 // The last hop repeats the frame for about that many base round trips of airtime.
	return max(w.getTarget(w.timing), 2*w.Smoothed, retransmissionBases*w.Base)
}

// releaseOverdue frees part of the cost of the single requests that are older than getReleaseDelay. A link
// that has never queued has DiscountUrgent instead.
func (w *Window[Owner]) releaseOverdue(now time.Duration) {
	w.releaseIndex = max(w.releaseIndex, w.openIndex)
	for ; w.Rate.IsLimit() && w.releaseIndex < len(w.requests); w.releaseIndex++ {
		request := &w.requests[w.releaseIndex]
		if request.isAnswered || request.isBundle || request.isEcho {
			continue
		}
		if now < request.SentAt+w.getReleaseDelay() {
			return
		}
		w.inFlight -= request.cost * (1 - retainedFraction)
		request.cost *= retainedFraction
	}
}
