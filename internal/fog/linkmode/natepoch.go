package linkmode

// What NAT remembers of each meter of an epoch, and the waits that follow from it.

import (
	"time"

	"fogsum.example/fogsum/internal/fog/wakeup"
	"fogsum.example/fogsum/internal/protocol/roster"
)

// Replicas is what the replicas of an epoch's neighborhood have told the leader.
type Replicas interface {
	// MayBePaused reports whether the meter in slot may send nothing until its reading of interval.
	MayBePaused(slot int, interval uint32) bool
	// MayLackReceiptedReports reports whether an earlier leader may have stored reports of interval on replicas that
	// this one has never reached.
	MayLackReceiptedReports(interval uint32) bool
	// HasFencedMajority reports whether a majority of the replicas has ever answered this leader.
	HasFencedMajority() bool
	// GetUnknownSince returns the interval from which meters may know no reachable replica, or 0.
	// hasLostOlder means that they may have reached an older one until then.
	GetUnknownSince() (since uint32, hasLostOlder bool)
}

// Epoch is the state of a Mode for one epoch of a neighborhood.
type Epoch struct {
	replicas  Replicas
	createdAt time.Duration
	// unpausedAt holds, by slot, the time of the last manifest, unless one has been withheld since.
	unpausedAt map[int]time.Duration
	// newestIntervals holds, by slot, the newest interval of which a report has arrived.
	newestIntervals map[int]uint32
	// returnedAt is the last time at which a report ended the absence of its meter.
	returnedAt time.Duration
}

// NewEpoch returns the state of an epoch that the leader serves from now on.
func (p *Policy) NewEpoch(replicas Replicas) *Epoch {
	return &Epoch{
		replicas: replicas, createdAt: p.mesh.GetTime(), unpausedAt: map[int]time.Duration{},
		newestIntervals: map[int]uint32{}, returnedAt: wakeup.MinTime,
	}
}

// RecordReport implements Mode. A report that is older than another from slot shows no return.
func (n NAT) RecordReport(t Total, slot int) {
	e, interval := t.GetEpoch(), t.GetInterval()
	n.recordArrival(t)
	if newest := e.newestIntervals[slot]; interval > newest {
		if e.newestIntervals[slot] = interval; t.IsOverdue() || interval > newest+1 {
			e.returnedAt = n.p.mesh.GetTime()
		}
	}
}

// getReturnTime returns the time at which the meters returned with which t meets its floor. A backlog beyond the fog's
// memory is fetched in parts, and from its own floor each part would wait again for the meters that have not returned.
func (n NAT) getReturnTime(t Total) time.Duration {
	if n.p.mesh.IsBacklog(t.GetInterval()) && t.MeetsFloor() {
		return min(t.GetFloorTime(), t.GetEpoch().returnedAt)
	}
	return t.GetFloorTime()
}

// RecordManifest implements Mode.
func (n NAT) RecordManifest(e *Epoch, slot int, isWithheld bool) {
	if delete(e.unpausedAt, slot); !isWithheld {
		e.unpausedAt[slot] = n.p.mesh.GetTime()
	}
}

// GetPauseEnd implements Mode. A meter that got no manifest, for lack of the center, makes no attempt until its next
// reading. No request reaches it either, so without this wait t would leave it out.
func (n NAT) GetPauseEnd(t Total) time.Duration {
	end, e, mesh, timing := n.getMinorityWaitEnd(t), t.GetEpoch(), n.p.mesh, n.p.timing
	for interval := n.p.getClosedInterval() + 2; ; interval-- {
		readingEnd := mesh.GetCloseTime(interval) + n.p.GetSpreadEnd() + timing.Cutoff
		if readingEnd <= mesh.GetTime() {
			return end
		}
		if interval == t.GetInterval() && !t.IsLate() { // This pause ends in time, and need not make t late.
			readingEnd = min(readingEnd, t.GetLastSealTime())
		}
		for slot := range t.IterateAwaited {
			if !e.replicas.MayBePaused(slot, interval) {
				continue
			}
			unpausedAt, found := e.unpausedAt[slot]
			if !found || unpausedAt < mesh.GetCloseTime(interval-1) {
				return max(end, readingEnd)
			}
			end = max(end, min(readingEnd, unpausedAt+n.p.GetRetryTime()))
		}
	}
}

// getMinorityWaitEnd returns the time by which every live missing meter has sent to this leader, or a past time once a
// majority of the replicas has answered it. Until then the previous leader may still give receipts, which end the
// meters' retries. That one lacks the center, so its meters ask the others for a manifest within contactPeriod.
func (n NAT) getMinorityWaitEnd(t Total) time.Duration {
	end, e := wakeup.MinTime, t.GetEpoch()
	if e.replicas.HasFencedMajority() {
		return end
	} else if !e.replicas.MayLackReceiptedReports(t.GetInterval()) {
		return n.getRecentMeterWaitEnd(t)
	}
	mesh, timing := n.p.mesh, n.p.timing
	contactPeriod := (roster.MinLead + 1) * timing.Interval
	// Meters ask after a close, so the period starts at the deadline of the last interval that the center can have
	// confirmed to the previous leader. That allows a quarter of an interval for a lagging center node.
	startAt := max(e.createdAt, mesh.GetCloseTime(mesh.GetIntervalAt(e.createdAt-timing.Interval/4))+timing.Deadline)
	for _, lastReceivedAt := range t.IterateAwaited {
		end = max(end, max(lastReceivedAt, startAt)+contactPeriod)
	}
	// A faulty meter could send for ever without a report.
	return min(end, max(t.GetCloseTime(), e.createdAt)+2*contactPeriod)
}

// getRecentMeterWaitEnd returns the end of the next burst if a missing meter has sent since the previous close, or a
// past time. Most retries of that meter go to replicas that cannot forward them to this leader.
func (n NAT) getRecentMeterWaitEnd(t Total) time.Duration {
	for _, lastReceivedAt := range t.IterateAwaited {
		if lastReceivedAt >= n.p.mesh.GetCloseTime(t.GetInterval()-1) {
			return n.p.mesh.GetCloseTime(t.GetInterval()+1) + n.p.getAttemptsEnd()
		}
	}
	return wakeup.MinTime
}
