// Package liveness is the failure detector of one meter. It turns the results of a leader's requests into a State and
// a backoff. It does no I/O, and its times are monotonic.
//
// A timeout cannot tell a failed meter from one without a route, so a State is only an estimate. A wrong one leaves
// the meter out of a total or delays that total, and changes no sum.
package liveness

import (
	"fmt"
	"time"

	"fogsum.example/fogsum/internal/fog/wakeup"
)

// State classifies a meter by its consecutive misses. A miss is a report request that brought no report.
type State uint8

// The states, in the order in which misses reach them. A report returns a meter to Responsive.
const (
	// Responsive has had no miss since its last report.
	Responsive State = iota
	// Suspected gets its next request without a backoff, and totals wait for it.
	Suspected
	// Unresponsive may be left out of a total. Its backoff doubles with each miss.
	Unresponsive
	// Dormant has been unresponsive for about two minutes, and gets about one request per minute.
	Dormant
	// Offline has been unresponsive for about 15 minutes, and gets no request for an overdue total.
	Offline
)

func (s State) String() string {
	return [...]string{"responsive", "suspected", "unresponsive", "dormant", "offline"}[s]
}

// The miss counts at which the states begin.
const (
	unresponsiveThreshold = 4
	// With 14% loss in each direction, one live meter in 200 reaches unresponsiveThreshold.
	lossyUnresponsiveThreshold = 6
	dormantThreshold           = 11
	offlineThreshold           = 28
)

// Detector holds the evidence about one meter. Only its Record, Reset and Inherit methods change it.
type Detector struct {
	missCount uint8
	// timeoutCount is the number of consecutive requests of any kind without an answer. It wraps around, so that the
	// rotation of gateways that follows it never stops.
	timeoutCount uint8
	// hasReceivedSinceTimeout may be set by a replayed datagram, so it never resets missCount.
	hasReceivedSinceTimeout bool
	lastReceivedAt          time.Duration
	// lastResultAt is the time of the last answer to a report request, or of its timeout.
	lastResultAt time.Duration
	// unresponsiveAt is the time at which missCount last reached unresponsiveThreshold by a miss.
	unresponsiveAt time.Duration
	// keySetupSeenAt is the last time at which the meter had a reading, but no roster or no stored share offsets.
	keySetupSeenAt time.Duration
	// keySetupStepAt is the time of the last sync request, or of the last request for the share offsets.
	keySetupStepAt time.Duration
}

// NewDetector returns the detector of a meter that has had no request, and has sent nothing.
func NewDetector() Detector {
	return Detector{
		lastReceivedAt: wakeup.MinTime, lastResultAt: wakeup.MinTime, keySetupSeenAt: wakeup.MinTime,
		keySetupStepAt: wakeup.MinTime,
	}
}

// GetState returns the state. isLinkLossy keeps a meter Suspected for two more misses.
func (d *Detector) GetState(isLinkLossy bool) State {
	switch {
	case d.missCount >= offlineThreshold:
		return Offline
	case d.missCount >= dormantThreshold:
		return Dormant
	case d.missCount >= getUnresponsiveThreshold(isLinkLossy):
		return Unresponsive
	case d.missCount > 0:
		return Suspected
	}
	return Responsive
}

func getUnresponsiveThreshold(isLinkLossy bool) uint8 {
	if isLinkLossy {
		return lossyUnresponsiveThreshold
	}
	return unresponsiveThreshold
}

// IsNextMissDecisive reports whether one more miss makes the meter Unresponsive on a link that is not lossy.
func (d *Detector) IsNextMissDecisive() bool { return d.missCount == unresponsiveThreshold-1 }

// HasMissedAfterBackoff reports whether the meter has had a miss since it became Unresponsive. A report then shows
// that it has returned, and not only that several datagrams in a row were lost.
func (d *Detector) HasMissedAfterBackoff() bool { return d.missCount > unresponsiveThreshold }

// ShowsLossyLink reports whether an answer now would have come one timeout before the meter became Unresponsive.
func (d *Detector) ShowsLossyLink() bool { return d.timeoutCount == unresponsiveThreshold-1 }

// GetMissCount returns the number of consecutive misses, up to that of Offline.
func (d *Detector) GetMissCount() int { return int(d.missCount) }

// GetTimeoutCount returns the number of consecutive requests of any kind without an answer, modulo 256.
func (d *Detector) GetTimeoutCount() int { return int(d.timeoutCount) }

// HasRepeatedTimeouts reports whether the timeouts alone would make the meter Unresponsive. A relayed report resets
// only the misses.
func (d *Detector) HasRepeatedTimeouts() bool { return d.timeoutCount >= lossyUnresponsiveThreshold }

// HasReceivedSinceTimeout reports whether a datagram, which may be a replay, has arrived since the last timeout.
func (d *Detector) HasReceivedSinceTimeout() bool { return d.hasReceivedSinceTimeout }

// GetLastReceiveTime returns the time of the last datagram, or wakeup.MinTime.
func (d *Detector) GetLastReceiveTime() time.Duration { return d.lastReceivedAt }

// GetLastResultTime returns the time of the last answer to a report request or of its timeout, or wakeup.MinTime.
func (d *Detector) GetLastResultTime() time.Duration { return d.lastResultAt }

// GetKeySetupTime returns the last time at which the meter's report waited for its key setup, or wakeup.MinTime.
func (d *Detector) GetKeySetupTime() time.Duration { return d.keySetupSeenAt }

// GetKeySetupStepTime returns the last time at which the meter's key setup advanced, or wakeup.MinTime.
func (d *Detector) GetKeySetupStepTime() time.Duration { return d.keySetupStepAt }

// RecordSyncRequest follows a sync request, which may be a replay.
func (d *Detector) RecordSyncRequest(now time.Duration) { d.keySetupStepAt = now }

// RecordDatagram follows any authentic datagram, and reports whether it is the first since a timeout.
func (d *Detector) RecordDatagram(now time.Duration) (isFirstSinceTimeout bool) {
	isFirstSinceTimeout = !d.hasReceivedSinceTimeout
	d.lastReceivedAt, d.hasReceivedSinceTimeout = now, true
	return isFirstSinceTimeout
}

// RecordAnswer follows the first answer to a report request. RecordMiss or RecordSuccess must follow.
func (d *Detector) RecordAnswer() { d.hasReceivedSinceTimeout = true }

// RecordTimeout follows the timeout of a request of any kind. RecordMiss must follow for a report request.
func (d *Detector) RecordTimeout() {
	d.timeoutCount++
	d.hasReceivedSinceTimeout = false
}

// RecordMiss follows a report request that brought no report.
func (d *Detector) RecordMiss(now time.Duration) {
	d.missCount, d.lastResultAt = min(d.missCount+1, offlineThreshold), now
	if d.missCount == unresponsiveThreshold {
		d.unresponsiveAt = now
	}
}

// RecordSuccess follows an answer after which the next request needs no backoff. The meter becomes Responsive.
func (d *Detector) RecordSuccess(now time.Duration) { d.missCount, d.lastResultAt = 0, now }

// RecordMissingRoster follows an answer whose report waits for a roster. The meter sends that report unasked after
// its sync, which requests would only delay, so it gets the backoff of an Unresponsive one. RecordMiss must follow.
func (d *Detector) RecordMissingRoster(now time.Duration) {
	d.missCount, d.keySetupSeenAt = max(d.missCount, unresponsiveThreshold), now
}

// RecordMissingOffsets follows a request for the meter's share offsets, without which the fog discards its report.
// The raised missCount leaves time for the upload before the next report request. RecordMiss must follow.
func (d *Detector) RecordMissingOffsets(now time.Duration) {
	const minMissCount = 2
	d.hasReceivedSinceTimeout, d.missCount, d.keySetupSeenAt = true, max(d.missCount, minMissCount), now
	d.keySetupStepAt = now
}

// ResetMisses makes the meter Responsive. It follows a new report, or other evidence that the meter has one.
func (d *Detector) ResetMisses() { d.missCount = 0 }

// ResetTimeouts follows a datagram that cannot be a replay, or the end of an outage that explains the timeouts.
func (d *Detector) ResetTimeouts() { d.timeoutCount = 0 }

// Outage describes a failure of a meter's collector that has just ended.
type Outage struct {
	// StartAt is the time of the collector's last answer before it.
	StartAt time.Duration
	// IsLinkLossy is the argument of GetState. HasLinkQueued means that the link has been at its capacity.
	IsLinkLossy, HasLinkQueued bool
	// ConfirmedCount is the number of the meter's misses that are known to precede it.
	ConfirmedCount int
}

// ResetAfterOutage discards the misses that outage explains. A meter that was absent before it gets only one more
// request: requests to absent meters can block a multi-hop mesh for seconds, which would look like the next outage.
func (d *Detector) ResetAfterOutage(outage Outage) {
	switch state := d.GetState(outage.IsLinkLossy); {
	case state >= Dormant:
		d.missCount = min(d.missCount, offlineThreshold-1)
	case state == Unresponsive && d.unresponsiveAt < outage.StartAt && !outage.HasLinkQueued:
		d.missCount = unresponsiveThreshold - 1
	default:
		d.missCount = uint8(min(int(d.missCount), outage.ConfirmedCount, unresponsiveThreshold-1))
	}
}

// InheritUnresponsive adopts the previous leader's finding, as of foundAt, that the meter is Unresponsive.
func (d *Detector) InheritUnresponsive(foundAt time.Duration) {
	d.missCount, d.lastResultAt = unresponsiveThreshold, foundAt
}

// CheckInvariants returns an error if the fields contradict each other or the time now.
func (d *Detector) CheckInvariants(now time.Duration) error {
	var violated string
	switch {
	case d.missCount > offlineThreshold:
		violated = "missCount is at most offlineThreshold"
	case d.missCount > 0 && d.lastResultAt == wakeup.MinTime:
		violated = "a meter with a miss has lastResultAt"
	case max(d.lastReceivedAt, d.lastResultAt, d.unresponsiveAt, d.keySetupSeenAt, d.keySetupStepAt) > now:
		violated = "no recorded time is in the future"
	default:
		return nil
	}
	return fmt.Errorf("liveness detector %+v at %s violates: %s", *d, now, violated)
}
