package collection

// On a link without spare capacity, only as many meters send within the burst as it carries. The others are deferred:
// they are asked first after the burst, and send unasked only if no request has come. See
// journal/bug-burst-collapses-mesh.md.

import "time"

const (
	// unaskedFraction is the part of its rate of requested reports that a multi-hop mesh carries without pacing.
	unaskedFraction = 0.6
	// maxRoundBursts bounds the round time, in bursts. A slower link asks too few meters before their deferral ends.
	maxRoundBursts = 4.0 / 3
	// A dead parent is replaced only after a send, which a longer deferral would leave too little time for.
	minDeferralTicks, maxDeferralTicks = 5, 11
)

// countDeferred returns the number of deferred meters on a link with rate. They have the lowest ranks.
func (c *Collector) countDeferred(rate float64) int {
	m := c.mesh
	burstCapacity := rate * m.Timing.Burst().Seconds()
	if !c.HasQueued() || m.HasNAT || len(m.heads) > 0 ||
		float64(c.MeterCount) > maxRoundBursts*burstCapacity {
		return 0
	}
	return max(c.MeterCount-int(unaskedFraction*burstCapacity), 0)
}

// computeDeferral returns the time after the burst at which the meter sends on a link with rate, or 0 if it sends
// within the burst.
func (meter *Meter) computeDeferral(rate float64) time.Duration {
	deferredCount := meter.collector.countDeferred(rate)
	if int(meter.rank) >= deferredCount {
		return 0
	}
	tickCount := minDeferralTicks + (maxDeferralTicks-minDeferralTicks)*int(meter.rank)/deferredCount
	return time.Duration(tickCount) * meter.Epoch.mesh.Timing.Tick()
}

// getDeferral estimates the deferral that the ack of the previous interval has assigned.
func (meter *Meter) getDeferral() time.Duration {
	if meter.collector == nil {
		return 0
	}
	return meter.computeDeferral(meter.collector.GetPreviousRate())
}
