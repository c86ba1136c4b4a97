package quarantine

// The tests of a whole neighborhood take minutes on a slow link. Such a diagnosis is deferred: its requests and polls
// leave the link to the collection of each interval, and use the time in between.
// See journal/bugs/meter/faulty-meter-collapses-nat-mesh.md.

import (
	"math"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/fog/collection"
	"fogsum.example/fogsum/internal/fog/served"
	"fogsum.example/fogsum/internal/fog/total"
	"fogsum.example/fogsum/internal/protocol/deployment"
)

const (
	// testCost is the airtime of a meter's two exchanges in a pass, in requested reports.
	testCost = 4
	// pollHeadroom is the ratio of a link's rate to that of the subjects' polls, and to that of the holders' polls.
	pollHeadroom = 4
	// maxPromptSubjects is the number of subjects that may keep their bindings open during a collection.
	maxPromptSubjects = 8
	// maxPollTicks is the longest delay that an ack can state.
	maxPollTicks = math.MaxUint8
)

// estimateExchangeTime returns the airtime of one requested report on the link of c, or 0 if that link has room.
func (q *Set) estimateExchangeTime(c *collection.Collector) time.Duration {
	switch {
	case c.MeterCount == 0:
	case q.mesh.HasNAT(): // Unlike the rate, the round time is cautious until a collection has measured it.
		if roundTime := c.GetRoundTime(); roundTime > q.mesh.Timing.Burst()/2 {
			return roundTime / time.Duration(c.MeterCount)
		}
	case c.HasQueued() && c.GetRate() > 0:
		return time.Duration(float64(time.Second) / c.GetRate())
	}
	return 0
}

// updateAirtime sets exchangeTime and isDeferred of d.
func (q *Set) updateAirtime(d *epochDiagnosis) {
	var rate float64
	for _, c := range q.mesh.Collection.ListCollectors() {
		if !d.epoch.IsIn(c) {
			continue
		} else if exchangeTime := q.estimateExchangeTime(c); exchangeTime > 0 {
			rate += 1 / exchangeTime.Seconds()
		}
	}
	if d.exchangeTime = 0; rate > 0 {
		d.exchangeTime = time.Duration(float64(time.Second) / rate)
	}
	d.subjectCount = d.CountScheduled()
	meterCount := max(d.subjectCount, d.GetPassSize())
	if meterCount > 0 && q.mesh.HasNAT() { // Even one test makes all holders poll and answer.
		meterCount += len(d.epoch.Latest.Roster.Committee)
	}
	if d.isDeferred = testCost*time.Duration(meterCount)*d.exchangeTime > q.mesh.Timing.Burst(); d.isDeferred {
		// Neither the end of a pause nor a missed poll comes with a datagram.
		q.mesh.Timer.WakeBy(q.mesh.Timer.Now + q.mesh.Timing.RadioTimeout())
	}
}

// findIdlePeriod returns the first Timing.IdlePeriod that ends after the time at.
func (q *Set) findIdlePeriod(at time.Duration) (startAt, endAt time.Duration) {
	start, end := q.mesh.Timing.IdlePeriod()
	closeAt := q.mesh.Collection.GetCloseTime(q.mesh.OpenInterval - 1)
	for closeAt+end <= at {
		closeAt += q.mesh.Timing.Interval
	}
	return closeAt + start, closeAt + end
}

// isLinkReserved reports whether a current total needs the link to meet its deadline, or is about to.
func (q *Set) isLinkReserved() bool {
	now := q.mesh.Timer.Now
	startAt, _ := q.findIdlePeriod(now)
	needsLink := func(t *total.Total) bool {
		_, reason := t.GetState()
		return reason != total.ReasonTests && reason != total.ReasonDiagnosis
	}
	return startAt > q.mesh.Collection.GetCloseTime(q.mesh.OpenInterval) ||
		now < startAt && slices.ContainsFunc(q.mesh.Totals.GetCurrent(), needsLink)
}

// GetPollDelay returns the time after which m, which is behind a NAT, should poll for a test, or 0.
func (q *Set) GetPollDelay(m served.Meter) time.Duration {
	d, timing := q.findDiagnosis(m.Neighborhood, m.Epoch), q.mesh.Timing
	if d == nil || !d.NeedsPolls(m.Slot) {
		return 0
	} else if !d.isDeferred || d.subjectCount <= maxPromptSubjects && d.HasScheduledTest(m.Slot) {
		return timing.KeepalivePeriod()
	}
	isNeededHolder := d.NeedsHolders() && slices.Contains(m.Epoch.Roster.Committee, m.Slot)
	period := max(pollHeadroom*time.Duration(q.countPollers(isNeededHolder))*d.exchangeTime, timing.KeepalivePeriod())
	if !isNeededHolder && d.HasOpened(m.Slot) { // It is asked again only if it fails.
		period *= 2
	}
	// The position of m spreads the polls of meters whose acks have come together.
	position := deployment.GetRankPosition(deployment.GetSlotRank(m.Neighborhood.Number, uint16(m.Slot)))
	now, maxDelay := q.mesh.Timer.Now, maxPollTicks*timing.Tick()
	pollAt := now + time.Duration(float64(min(period, maxDelay*4/5))*(3+2*position)/4)
	startAt, endAt := q.findIdlePeriod(pollAt)
	// After the deadline, the meters' polls for their outcomes take the link.
	if startAt += min(timing.SpreadLimit(), (endAt-startAt)/2); pollAt < startAt {
		pollAt = startAt + time.Duration(position*float64(min(period, endAt-startAt)))
	}
	if pollAt-now > maxDelay {
		return 0 // The ack of its next report or of its poll for the outcome sets a delay.
	}
	return pollAt - now
}

// countPollers returns the number of holders, or else of subjects, that poll for the deferred diagnoses.
func (q *Set) countPollers(isHolder bool) (count int) {
	for _, d := range q.diagnoses {
		if holderCount := len(d.epoch.Latest.Roster.Committee); d.isDeferred && !isHolder {
			count += max(d.subjectCount, holderCount)
		} else if d.isDeferred && d.NeedsHolders() {
			count += holderCount
		}
	}
	return count
}

// isPollExpected reports whether the meter in slot, which may have no binding in a NAT, will poll for its test.
func (d *epochDiagnosis) isPollExpected(slot int) bool {
	mesh, state := d.epoch.Mesh, d.epoch.GetMember(slot).GetState()
	return d.isDeferred && mesh.HasNAT() && state != nil && !state.IsReachable() &&
		state.HasSentSince(mesh.Timer.Now-maxPollTicks*mesh.Timing.Tick()-mesh.Timing.MaxBackoff())
}
