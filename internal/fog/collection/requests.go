package collection

import (
	"iter"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/protocol/slotset"
)

const (
	// ControlCount is the number of live meters that are asked along with each Batch.
	ControlCount = 2
	// Every unicastPeriod-th request to a meter is unicast, in case its multicast is broken. So is every
	// second one after maxSilentMulticasts, because unicast ones can take controls from other neighborhoods.
	unicastPeriod       = 6
	maxSilentMulticasts = 3
	// maxArrivalGap is half of the delay that one failed replica may add to a total.
	maxArrivalGap = 1500 * time.Millisecond
	// priorControlCount is the weight of the link's usual loss against that of one batch's controls.
	priorControlCount = 2
	// darkFraction is the prior probability that a meter is dark, for overbooking.
	darkFraction = 0.05
	// Below smallMeterCount, one or two false absences are over 0.5% of a neighborhood. A congested
	// mesh causes them most often, and there they are made smallEvidenceFactor times as unlikely.
	smallMeterCount     = 400
	smallEvidenceFactor = 100
	// minYieldWeight is the size of a batch whose yield is a usable estimate.
	minYieldWeight = 100
)

// Request is a meter that should be asked for its report.
type Request struct {
	Slot int
	// Weight is the part of a report's airtime to book. It is low for a meter that is probably dark.
	Weight float64
	// NeedsUnicast means that the meter has ignored too many multicast requests.
	NeedsUnicast bool
	// NeedsMulticast means that it has ignored a unicast request, so that its address may be stale.
	NeedsMulticast bool
}

// Batch is the requests that were sent together, by one replica and in one delivery mode.
type Batch struct {
	Slots slotset.Set
	// Controls holds one flag for each control meter, which is set once that has answered.
	Controls []*bool
	// The answers are booked from Start to End. Each counts as missing Timeout later.
	Start, End, Timeout time.Duration
	IsMulticast         bool

	controlSlots              []int
	askedCount, answeredCount int
	weight                    float64
	lastSlot                  int
}

// Add adds a result of IterateDue to the batch.
func (b *Batch) Add(request Request) {
	b.Slots.Add(request.Slot)
	b.lastSlot = request.Slot
	b.weight += request.Weight
}

func (b *Batch) hasAnswer() bool {
	return b.answeredCount > 0 || slices.ContainsFunc(b.Controls, func(isAnswered *bool) bool { return *isAnswered })
}

// getExpiry ends a long multicast batch early while under an eighth of its meters answer. The request
// was then probably lost, and all its airtime would be idle.
func (b *Batch) getExpiry() time.Duration {
	if b.answeredCount == b.askedCount {
		return b.Start
	} else if !b.IsMulticast || b.End-b.Start < 3*b.Timeout/2 {
		return b.End + b.Timeout
	}
	spacing := (b.End - b.Start) / time.Duration(b.askedCount)
	return min(b.End, b.Start+b.Timeout/2+8*time.Duration(b.answeredCount)*spacing) + b.Timeout
}

// getFirstRequestTime returns the time from which meters are asked. Unless they wait for
// that, or have been sending to another leader, they send by themselves until the burst ends
// or reports stop arriving.
func (c *Collection) getFirstRequestTime(conditions *Conditions) time.Duration {
	if conditions.IsScheduled || conditions.LeaderSince > conditions.CloseAt {
		return conditions.CloseAt
	}
	return min(conditions.getBurstEnd(), max(conditions.CloseAt, c.receivedAt)+maxArrivalGap)
}

// getConfirmationTime returns the time from which a meter must ignore one more request to be
// left out: that of the last request that expires by the cutoff, or of the last report.
// For as long as requests yield reports, some of the silent meters are evidently alive.
func (c *Collection) getConfirmationTime(conditions *Conditions) time.Duration {
	return max(conditions.getLastRequestTime(), c.reportedAt)
}

// ExpectsReadings reports whether a meter that lacks its reading should say so. Before that,
// its silence means nothing, and it is not asked twice.
func (c *Collection) ExpectsReadings(conditions *Conditions) bool {
	return conditions.Now >= conditions.getBurstEnd() || conditions.IsScheduled && c.MeetsFloor()
}

// IsNearlyComplete reports whether the burst has just ended with so few reports missing that all may
// have been lost. The total then waits for them alone, and not for the cutoff.
func (c *Collection) IsNearlyComplete(conditions *Conditions) bool {
	const maxMissingFraction = 0.05
	sinceBurst := conditions.Now - conditions.getBurstEnd()
	return !conditions.IsScheduled && sinceBurst >= 0 && sinceBurst < 4*conditions.Timing.RadioTimeout()/3 &&
		float64(c.CountMissing()) <= maxMissingFraction*float64(c.enrolledCount)
}

// getDueTime returns the time of the next request to m, or never.
func (c *Collection) getDueTime(conditions *Conditions, m *meter) time.Duration {
	confirmAt := c.getConfirmationTime(conditions)
	switch {
	case m.isAwaited:
		return never
	case m.askedAt == -never && m.refusal == 0:
		return c.getFirstRequestTime(conditions)
	case len(c.batches) > 0 && c.batches[len(c.batches)-1].IsMulticast:
		return never // one multicast request then serves the retries of all batches
	case !c.ExpectsReadings(conditions) && m.askedAt >= conditions.GatewaySince:
		return conditions.getBurstEnd()
	case conditions.IsLossless && m.checkedAt >= max(conditions.getBurstEnd(), c.reportedAt) && m.checkedAt < confirmAt:
		return confirmAt // the confirmation then also serves as the second request
	case !m.isAbsent() || c.needsUnicastCheck(m):
		return conditions.Now
	case m.refusal == RefusalNoReading && c.IsNearlyComplete(conditions):
		// Its clock may be late, and the report that it then sends by itself may be lost.
		return m.askedAt + conditions.Timing.RadioTimeout()/3
	case m.checkedAt < confirmAt:
		return confirmAt
	case !c.MeetsFloor() || conditions.IsOverdue():
		// The times are rounded, so that one request serves many meters.
		period := 2 * conditions.Timing.RadioTimeout()
		return conditions.CloseAt + (max(m.askedAt, m.checkedAt) - conditions.CloseAt).Truncate(period) + period
	}
	return never
}

// needsUnicastCheck reports whether m would count toward withholding on multicast requests alone.
// A meter with an old route cannot verify those.
func (c *Collection) needsUnicastCheck(m *meter) bool {
	return m.isAbsent() && m.refusal == 0 && !m.hasIgnoredUnicast && !c.MeetsFloor() &&
		c.getReach(int(m.slot)) == ReachRequest
}

// IterateDue yields the meters to ask now, in rotation. Call Advance first.
func (c *Collection) IterateDue(conditions *Conditions) iter.Seq[Request] {
	return func(yield func(Request) bool) {
		first, _ := c.searchMissing(c.nextSlot)
		for offset := range c.missing {
			m := &c.missing[(first+offset)%len(c.missing)]
			if c.getDueTime(conditions, m) > conditions.Now {
				continue
			}
			request := Request{
				Slot: int(m.slot), Weight: float64(m.weight), NeedsMulticast: m.wasUnicast && m.refusal == 0,
			}
			switch c.getReach(request.Slot) {
			case ReachRequest:
				request.NeedsUnicast = (m.attemptCount+1)%unicastPeriod == 0 ||
					c.needsUnicastCheck(m) ||
					c.silentMulticastCount >= maxSilentMulticasts && !m.wasUnicast
			case ReachMulticast:
				// A few meters that were never heard are worth a multicast request only if the total is at stake.
				request.NeedsMulticast = conditions.IsOverdue() || !c.MeetsFloor()
			default:
				continue
			}
			if !yield(request) {
				return
			}
		}
	}
}

// AddMulticastControls adds meters that have reported to batch, and returns their slots.
func (c *Collection) AddMulticastControls(batch *Batch) []int {
	if c.reportedCount >= ControlCount {
		batch.controlSlots = slices.Clone(c.lastReporters[:])
		for range batch.controlSlots {
			batch.Controls = append(batch.Controls, new(bool))
		}
	}
	return batch.controlSlots
}

// AddBatch records that batch has been sent. Its slots come from IterateDue.
func (c *Collection) AddBatch(batch *Batch) {
	batch.askedCount = batch.Slots.Count()
	sendAt, spacing := batch.Start, (batch.End-batch.Start)/time.Duration(batch.askedCount)
	for slot := range batch.Slots.All() {
		m := c.findMissing(slot)
		m.isAwaited, m.askedAt, m.attemptCount = true, sendAt, m.attemptCount+1
		m.wasUnicast = !batch.IsMulticast
		sendAt += spacing
	}
	c.batches, c.nextSlot = append(c.batches, batch), batch.lastSlot+1
}

// SetTimeout replaces the Timeout of the batches in flight. A new leader sends its first
// requests before it has measured the round trip.
func (c *Collection) SetTimeout(timeout time.Duration) {
	for _, batch := range c.batches {
		batch.Timeout = timeout
	}
}

// HasRequestsInFlight reports whether some Batch has not expired.
func (c *Collection) HasRequestsInFlight() bool { return len(c.batches) > 0 }

func (c *Collection) answerRequest(now time.Duration, m *meter) Answer {
	c.silentCount = 0
	if !m.isAwaited {
		return Answer{}
	}
	m.isAwaited = false
	for _, batch := range c.batches {
		if batch.Slots.Contains(int(m.slot)) {
			batch.Slots.Remove(int(m.slot))
			batch.answeredCount++
		}
	}
	if m.attemptCount > 1 {
		return Answer{IsAwaited: true}
	}
	return Answer{IsAwaited: true, Delay: max(now-m.askedAt, 0)}
}

func (c *Collection) answerControl(slot int) (isAwaited bool) {
	for _, batch := range c.batches {
		if index := slices.Index(batch.controlSlots, slot); index >= 0 && !*batch.Controls[index] {
			*batch.Controls[index] = true
			return true
		}
	}
	return false
}

// Feedback is what the expired batches show of the channel.
type Feedback struct {
	// Unused is booked airtime in which no answer will come.
	Unused time.Duration
	// Yield is the fraction of a large batch that answered, or 0 if none has expired.
	Yield float64
}

// Advance expires the batches that are due. loss is the link's usual loss of a round trip.
func (c *Collection) Advance(conditions *Conditions, loss float64) (feedback Feedback) {
	if conditions.Now < c.getFirstRequestTime(conditions) && c.missing == nil {
		return feedback
	}
	c.listMissing()
	c.batches = slices.DeleteFunc(c.batches, func(batch *Batch) bool {
		if conditions.Now < batch.getExpiry() {
			return false
		}
		feedback.Unused += max(batch.End-conditions.Now, 0)
		if batch.answeredCount == 0 {
			c.silentCount++
		} else if batch.weight >= minYieldWeight {
			feedback.Yield = float64(batch.answeredCount) / batch.weight
		}
		if batch.IsMulticast && batch.Start >= conditions.getBurstEnd() {
			if c.silentMulticastCount++; batch.hasAnswer() {
				c.silentMulticastCount = 0
			}
		}
		c.expireBatch(conditions, batch, loss)
		return true
	})
	return feedback
}

func (c *Collection) expireBatch(conditions *Conditions, batch *Batch, loss float64) {
	// The meters that answered are controls too, though the dark ones inflate their loss.
	yield := float64(batch.answeredCount) / float64(batch.askedCount)
	batchLoss := 1 - yield
	if len(batch.Controls) > 0 {
		lostCount := 0
		for index, isAnswered := range batch.Controls {
			if *isAnswered {
				continue
			}
			if lostCount++; batch.IsMulticast {
				c.replaceControl(batch.controlSlots[index])
			}
		}
		if lostCount < len(batch.Controls) {
			batchLoss = min(batchLoss,
				(float64(lostCount)+priorControlCount*loss)/float64(len(batch.Controls)+priorControlCount))
		}
	}
	for slot := range batch.Slots.All() {
		m := c.findMissing(slot)
		switch {
		case m == nil: // another replica has supplied the report
			continue
		case conditions.Now < batch.End+batch.Timeout:
			m.askedAt = -never
		case !batch.IsMulticast && conditions.DistrustsUnicast && c.silentMulticastCount < maxSilentMulticasts:
			// The address may be stale, so only the multicast request that follows counts.
		case batch.IsMulticast && m.refusal == RefusalNoRoster:
			m.countIgnoredRequest(1, yield) // it may not know its slot
		case batchLoss < 1:
			if m.refusal == 0 && c.inherited.Slots.Contains(slot) {
				m.falseAbsence = min(m.falseAbsence, maxFalseAbsence)
			}
			if conditions.IsScheduled && c.enrolledCount < smallMeterCount && m.falseAbsence == 1 {
				m.falseAbsence = smallEvidenceFactor
			}
			m.countIgnoredRequest(max(batchLoss, loss), yield)
			if m.refusal == RefusalNoRoster && m.falseAbsence < maxFalseAbsence {
				m.refusal = 0
			}
		}
		m.isAwaited, m.hasIgnoredUnicast = false, m.hasIgnoredUnicast || !batch.IsMulticast && batchLoss < 1
	}
}

// countIgnoredRequest updates m after a batch of which the fraction yield has answered.
func (m *meter) countIgnoredRequest(loss, yield float64) {
	wasAbsent := m.isAbsent()
	m.falseAbsence *= loss
	m.checkedAt = m.askedAt
	// The meters that remain answer no more often than this batch did, unless they are returning.
	weight := min(m.falseAbsence/(m.falseAbsence*(1-darkFraction)+darkFraction), yield+darkFraction)
	if wasAbsent {
		weight = min(weight+4*yield, 1)
	}
	m.weight = float32(weight)
}

// replaceControl stops using slot as a control, because it may have gone dark.
func (c *Collection) replaceControl(slot int) {
	index := slices.Index(c.lastReporters[:], slot)
	for offset := 1; index >= 0 && offset < 8*len(c.reported); offset++ {
		other := (slot + offset) % (8 * len(c.reported))
		if c.reported.Contains(other) && !slices.Contains(c.lastReporters[:], other) {
			c.lastReporters[index] = other
			return
		}
	}
}

// IsUnlikely reports whether further requests will probably not lead to a total, so that
// they should wait for those of other neighborhoods.
func (c *Collection) IsUnlikely() bool {
	if c.MeetsFloor() {
		return false
	}
	return c.silentCount >= 3 || c.exceedsLimit(func(m *meter) bool { return m.isAbsent() })
}
