package collection

// A meter behind a NAT, or at an address that the fog does not know, cannot be asked. It comes by itself, so
// a total waits for its retries, and a holder is told when to come back. See journal/meters-behind-a-nat.md.

import (
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
)

// retries is what the meters that have come by themselves show of those that have yet to.
type retries struct {
	// period is the longest delay between two attempts that a meter has stated in this interval.
	period time.Duration
	// mover got a new address at movedAt, and another meter at earlierMovedAt.
	mover                   *Meter
	movedAt, earlierMovedAt time.Duration
}

func newRetries() retries { return retries{movedAt: longAgo, earlierMovedAt: longAgo} }

func (r *retries) addMove(meter *Meter) {
	if meter != r.mover {
		r.earlierMovedAt = r.movedAt
	}
	r.mover, r.movedAt = meter, meter.Epoch.mesh.now
}

// getRetryTime returns the time in which a meter that needs a reply makes three attempts.
func (m *Mesh) getRetryTime() time.Duration {
	backoff := max(m.Timing.RadioTimeout(), m.GetTimeout())
	for _, c := range m.collectors {
		backoff = max(backoff, c.GetRoundTime()/deployment.TimeoutsPerRound)
	}
	return 4 * backoff
}

// awaitsRetries reports whether a live meter may be silent because no request reaches it. Without a NAT that
// takes a renumbering, of which one meter's new address is no evidence.
func (t *Total) awaitsRetries() bool {
	m := t.epoch.mesh
	return m.HasNAT || m.retries.earlierMovedAt >= t.GetCloseTime()+m.Timing.Cutoff
}

// getRetryEnd returns the time by which a live meter that cannot be asked has retried by itself.
func (t *Total) getRetryEnd() time.Duration {
	m := t.epoch.mesh
	burstEnd := m.getSpreadEnd() + m.getRetryTime()
	if !t.isLate() {
		// A meter's backoff has grown with the part of the outage in which it still had attempts to make.
		retryEnd := t.GetCloseTime() + burstEnd
		overlap := min(retryEnd, m.upSince) - m.downSince
		return max(retryEnd, m.upSince+min(overlap, max(m.getRetryTime(), m.retries.period))*3/2)
	}
	since := max(min(t.floorMetAt, m.now), m.upSince)
	if !t.awaitsRetries() {
		return since + m.Timing.Cutoff
	}
	// Each meter that has returned gets about two attempts, and sends at the latest with its next reading.
	period := max(m.retries.period, m.Timing.MaxBackoff())
	closeAt := m.GetCloseTime(m.Timing.IntervalAt(m.origin.Add(since - burstEnd)))
	return min(max(since+period*4/3, t.arrivedAt+period/2), max(closeAt+burstEnd, since+m.Timing.Cutoff))
}

// needsHolders reports whether a recovery may begin soon.
func (t *Total) needsHolders() bool {
	m, previous := t.epoch.mesh, t.epoch.FindTotal(t.Interval-1)
	isWithheldAgain := t.countedCount >= 0 && !t.MeetsFloor() && previous != nil && previous.state == Suspended
	switch {
	case !m.IsOverdue(t.Interval) && !isWithheldAgain || m.now < t.epoch.resumedUntil+m.Timing.Cutoff:
		return true
	case !t.MeetsFloor() && t.state != Frozen:
		return false
	}
	return !m.IsOverdue(m.closedInterval) || !m.IsBacklog(t.Interval) && t.state == Frozen ||
		t.MeetsFloor() && m.now < t.getRetryEnd()+m.Timing.Cutoff
}

// estimateSealTime returns a time before which the total is unlikely to need its holders.
func (t *Total) estimateSealTime(c *Collector) time.Duration {
	m := t.epoch.mesh
	closeAt := m.GetCloseTime(m.closedInterval)
	switch limit := t.GetCloseTime() + m.Timing.RetryLimit(); {
	case t.state >= Sealed || !c.window.Rate.IsCongested && !c.monitor.IsSilent():
		return m.now
	case m.now < limit || !t.isLate():
		missingCount := 0
		for _, e := range m.epochs {
			if other := e.FindTotal(t.Interval); other != nil && other.state == Collecting {
				missingCount += other.CountMissing()
			}
		}
		return min(m.now+time.Duration(float64(missingCount)/max(c.GetRate(), 1)*float64(time.Second)), limit)
	case !t.MeetsFloor():
		return 2*m.now - closeAt
	}
	return max(t.getRetryEnd(), t.arrivedAt+m.retries.period)
}

// GetHolderDelay returns the time after which a holder behind a NAT should poll, or 0 if no total needs it. On a
// congested link it stays away until the seal, because the holders' keepalives can take all of the airtime.
func (meter *Meter) GetHolderDelay() time.Duration {
	m, neededAt := meter.Epoch.mesh, never
	for _, t := range meter.Epoch.Totals {
		if meter.collector != nil && neededAt > m.now && t.needsHolders() {
			neededAt = min(neededAt, t.estimateSealTime(meter.collector))
		}
	}
	if neededAt == never {
		return 0
	}
	// The slot varies it, so that the holders do not all return at once.
	const stepCount = 16
	keepalive := m.Timing.KeepalivePeriod()
	return max(neededAt-m.now-keepalive/2*time.Duration(meter.Slot%stepCount)/stepCount, keepalive)
}
