package collection

// The inputs of the mesh's linkmode.Policy, and the rules that it decides alone.

import (
	"time"

	"fogsum.example/fogsum/internal/fog/linkmode"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// meshView implements linkmode.Mesh, whose methods would otherwise be part of the interface of Mesh.
type meshView struct{ *Mesh }

// GetIntervalAt implements linkmode.Mesh.
func (v meshView) GetIntervalAt(at time.Duration) uint32 {
	return v.Timing.IntervalAt(v.origin.Add(at))
}

// GetLastOutage implements linkmode.Mesh.
func (v meshView) GetLastOutage() (startAt, endAt time.Duration) { return v.downSince, v.upSince }

// CountHolders implements linkmode.Mesh.
func (v meshView) CountHolders() (count int) {
	for _, e := range v.epochs {
		if e.isInForce {
			count += len(e.Committee)
		}
	}
	return count
}

// CountCollectors implements linkmode.Mesh.
func (v meshView) CountCollectors() int { return len(v.collectors) }

// GetLoad implements linkmode.Mesh.
func (v meshView) GetLoad(index int) linkmode.Load { return v.collectors[index].getLoad() }

func (c *Collector) getLoad() linkmode.Load {
	meterCount := c.MeterCount
	if c.mesh.policy.NeedsBinding() && !c.HasCollected() { // A key setup precedes both its epoch and most addresses.
		meterCount = 0
		for _, e := range c.mesh.epochs {
			meterCount += len(e.meters)
		}
	}
	return linkmode.Load{
		MeterCount: meterCount, Rate: c.GetRate(), PreviousRate: c.GetPreviousRate(), HasQueued: c.HasQueued(),
		HasCollected: c.HasCollected(), HasQueuedInInterval: c.HasQueuedInInterval(), RoundTrip: c.GetRoundTrip(),
	}
}

// GetInterval implements linkmode.Total.
func (t *TotalLink) GetInterval() uint32 { return t.Interval }

// GetEpoch implements linkmode.Total.
func (t *TotalLink) GetEpoch() *linkmode.Epoch { return t.epoch.modeState }

// IterateAwaited implements linkmode.Total.
func (t *TotalLink) IterateAwaited(yield func(slot int, lastReceivedAt time.Duration) bool) {
	for meter := range t.iterateMissing {
		if !t.hasNoReading(meter) && !yield(int(meter.Slot), meter.liveness.GetLastReceiveTime()) {
			return
		}
	}
}

// GetRoundTime returns the time that the link needs for one report of each meter.
func (c *Collector) GetRoundTime() time.Duration { return c.mesh.policy.GetRoundTime(c.getLoad()) }

// GetSchedule returns the fields of an ack that tell the meter when to send. roundTime also sets the meter's timeouts,
// so it is at least what makes those as long as the leader's.
func (meter *Meter) GetSchedule() (roundTime, sendDelay time.Duration) {
	c := meter.collector
	if c == nil {
		return 0, 0
	}
	rank, minRoundTime := meter.rank, deployment.TimeoutsPerRound*c.GetTimeout()
	if c.mesh.policy.NeedsBinding() {
		// meter.rank is 0 until its epoch is in force, and a longer minRoundTime would mean that the link is full.
		rank = deployment.GetSlotRank(meter.Epoch.Neighborhood, meter.Slot)
		minRoundTime = min(minRoundTime, c.mesh.Timing.Burst())
	}
	return max(c.GetRoundTime(), minRoundTime), c.mesh.policy.GetSendDelay(c.getLoad(), meter.describeSender(rank))
}

func (meter *Meter) describeSender(rank uint32) linkmode.Sender {
	e := meter.Epoch
	retries := e.mesh.Timing.IsMultihop() && !e.mesh.policy.NeedsBinding() &&
		e.source.GetCapabilities(int(meter.Slot)).Has(wire.CapabilityBase)
	return linkmode.Sender{Rank: rank, RetriesDeferred: retries}
}

// IsLinkFull is linkmode.Mode.IsFull for the meter's collector.
func (meter *Meter) IsLinkFull() bool {
	return meter.collector != nil && meter.Epoch.mesh.policy.IsFull(meter.collector.getLoad())
}

// GetBacklogStartTime returns the time from which backlog totals may request reports and shares. The limit of half an
// interval keeps a mesh that is always collecting from starving them.
func (m *Mesh) GetBacklogStartTime() time.Duration {
	if !m.policy.DefersBacklog() || !m.isCollecting() {
		return minTime
	}
	delay := min(max(m.Timing.RetryLimit(), m.policy.GetSpreadEnd()), m.Timing.Interval/2)
	return m.GetCloseTime(m.closedInterval) + max(delay, m.policy.GetOverloadEnd())
}

// HandleManifestRequest records whether the reply to the meter is a manifest, which ends its pause.
func (meter *Meter) HandleManifestRequest(isWithheld bool) {
	meter.Epoch.mesh.policy.RecordManifest(meter.Epoch.modeState, int(meter.Slot), isWithheld)
}

// getCarriedWindow returns half of what a full cell behind a NAT has held in this interval, or 0 on any other link. No
// request has proven that cell's window, and its shares would otherwise start with a tenth of the rate.
func (c *Collector) getCarriedWindow() float64 {
	if m := c.mesh; !m.policy.NeedsBinding() || m.Timing.IsMultihop() || !c.defersHolders() {
		return 0
	}
	return c.GetPeakRate() * c.GetRoundTrip().Seconds() / 2
}

// isSingleHop reports whether a request reaches a live meter without a route or a NAT binding.
func (m *Mesh) isSingleHop() bool {
	return !m.policy.NeedsBinding() && !m.Timing.IsMultihop() && !m.HasHeads()
}
