package meter

// The anchor is the center's time, from the time section of a fog node. Its download is apart from the roster sync,
// so that neither waits for the other.

import (
	"time"

	"fogsum.example/fogsum/internal/protocol/rostersync"
)

// An anchor is replaced at a random age of 1 to 2 times its coverage over refreshesPerCoverage:
// 12 to 24 hours by default.
const refreshesPerCoverage = 14

// recheckAgeDivisor spaces the downloads for a contradicted reading by that part of its age. A meter whose clock has
// been corrected would otherwise download an anchor in each interval of a week.
const recheckAgeDivisor = 8

// fetchState is the reason for which an anchor is being downloaded. It only rises until the anchor arrives.
type fetchState uint8

const (
	fetchIdle fetchState = iota
	// fetchRefresh replaces an old anchor, in an idle period of the link.
	fetchRefresh
	// fetchRecheck gets a missing anchor, or checks a contradicted reading again, in the next idle period.
	fetchRecheck
	// fetchForReading is for a reading for which a total waits.
	fetchForReading
	// fetchForSetup is the last part of the first key setup.
	fetchForSetup
)

// anchorFetch decides when to download an anchor, and matches the reply.
type anchorFetch struct {
	state fetchState
	timer setupTimer
	// download is nil before the first request. requestedAt is the time of the first request with its nonce.
	download    *rostersync.Download
	requestedAt time.Duration
	// repliedAt and replica are those of the last reply since the start. replica is its route index plus 1, or 0.
	repliedAt time.Duration
	replica   int
}

// selectState returns the state that gate needs at monotonic, and the time at which a higher one may be due.
func (f *anchorFetch) selectState(gate *labelGate, monotonic time.Duration) (_ fetchState, nextAt time.Duration) {
	now, interval := gate.timeline.makeStamp(monotonic).value, gate.timing.Interval
	if gate.isAwaitingAnchor() {
		return fetchForReading, never
	}
	nextAt = never
	if newest := gate.findNewestUnverified(); newest != nil || !gate.hasAnchor() {
		// The next reading of a wrong clock brings an anchor after one interval anyway.
		delay := interval * 9 / 8
		if newest != nil && gate.hasAnchor() {
			delay = max(delay, (gate.anchor.value-newest.closedAt.value)/recheckAgeDivisor)
		}
		if nextAt = f.repliedAt + delay; f.replica == 0 || monotonic >= nextAt {
			return fetchRecheck, never
		}
	}
	if gate.hasAnchor() && (now-gate.anchor.value).Abs() >= gate.getCoverage()/refreshesPerCoverage {
		return fetchRefresh, nextAt
	}
	return fetchIdle, nextAt
}

// appendRequest appends the body of a request. A nonce is repeated only while its reply would be accepted.
func (f *anchorFetch) appendRequest(
	dst []byte, key PublicKey, monotonic, maxRoundTrip time.Duration, nonce uint16,
) []byte {
	if f.download == nil || monotonic-f.requestedAt > maxRoundTrip/2 {
		f.download, f.requestedAt = rostersync.NewDownload(rostersync.SectionTime, nonce, nil), monotonic
	}
	f.download.HandleTimeout()
	return f.download.AppendRequest(dst, key)
}

// handleReply returns the times in body, and the midpoint of the exchange, and then ends the download.
// It ignores a reply that took over maxRoundTrip, whose time could be as old as a wrong clock's error.
func (f *anchorFetch) handleReply(
	body []byte, replica int, monotonic, maxRoundTrip time.Duration,
) (times rostersync.Times, midpoint time.Duration, ok bool) {
	if f.download == nil {
		return times, 0, false
	}
	if isNew, _ := f.download.HandleReply(body); !isNew { // A malformed reply is a lost one.
		return times, 0, false
	}
	times, err := rostersync.ParseTime(f.download.GetResult())
	midpoint = f.requestedAt + (monotonic-f.requestedAt)/2
	if err != nil || monotonic-f.requestedAt > maxRoundTrip {
		f.download = nil
		return times, 0, false
	}
	*f = anchorFetch{repliedAt: monotonic, replica: replica + 1}
	return times, midpoint, true
}
