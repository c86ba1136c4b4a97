package collection

import (
	"net/netip"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/fog/linkmode"
	"fogsum.example/fogsum/internal/fog/liveness"
	"fogsum.example/fogsum/internal/fog/scheduler"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// Source connects an Epoch to its roster, its records and the meter link.
type Source interface {
	linkmode.Replicas
	// IsInForce reports whether the epoch is the one of interval.
	IsInForce(interval uint32) bool
	// GetAddress returns the zero value if the meter's address is unknown.
	GetAddress(slot int) netip.AddrPort
	// GetCapabilities returns what the meter is known to support.
	GetCapabilities(slot int) wire.Capabilities
	// CanStore reports whether there is memory for the backlog reports of interval.
	CanStore(interval uint32) bool
	// GetForwardingDelay returns the time that a request and its answer spend between replicas.
	GetForwardingDelay(meter *Meter) time.Duration
	SendRequest(meter *Meter, request wire.ReportRequest)
	SendFetch(meter *Meter, fetch wire.Fetch)
	// IsDecided reports whether the total of interval is frozen or settled.
	IsDecided(interval uint32) bool
	// MakeAddressRequest returns an ack that makes the meter announce its address, or nil.
	MakeAddressRequest(meter *Meter, interval uint32) []byte
	// TakeAck is SendAck for an ack that a head is to pass on.
	TakeAck(meter *Meter) (_ ForwardedAck, isOwed bool)
	// SendAck sends the next ack that the meter is owed, if any.
	SendAck(meter *Meter)
	// SendStatus sends the meter an ack of interval, whether or not that has an outcome.
	SendStatus(meter *Meter, interval uint32)
}

// EpochConfig is the part of a roster that does not change within its epoch.
type EpochConfig struct {
	Neighborhood uint32
	Number       uint16
	// Committee lists the holders' slots.
	Committee []int
	Threshold int
	// ReportSize is that of a report's payload.
	ReportSize int
}

// Epoch is the meters of one epoch of a neighborhood, and their unsettled totals.
type Epoch struct {
	EpochConfig
	// Totals is in descending order of interval. The caller sets it.
	Totals []*TotalLink

	mesh      *Mesh
	source    Source
	meters    []*Meter
	isInForce bool
	modeState *linkmode.Epoch
	// collectors lists those of the meters.
	collectors []*Collector
	// resumedUntil is the time until which offline meters are asked for overdue reports, and backoffs are short.
	resumedUntil time.Duration
	// incompleteInterval is the last whose frozen set lacks a meter.
	incompleteInterval uint32
	// exchangeDueAt is that of GetExchangeTime.
	exchangeDueAt time.Duration
}

// NewEpoch returns an epoch without meters.
func (m *Mesh) NewEpoch(config EpochConfig, source Source) *Epoch {
	return &Epoch{
		EpochConfig: config, mesh: m, source: source, modeState: m.policy.NewEpoch(source), resumedUntil: minTime,
		exchangeDueAt: minTime,
	}
}

// Grow adds meters until there are slotCount.
func (e *Epoch) Grow(slotCount int) {
	added := make([]Meter, max(slotCount-len(e.meters), 0))
	for index := range added {
		added[index] = Meter{Epoch: e, Slot: uint16(len(e.meters)), liveness: liveness.NewDetector()}
		added[index].entry = scheduler.NewEntry(scheduledMeter{&added[index]})
		e.meters = append(e.meters, &added[index])
	}
}

// GetMeter returns the meter in slot, or nil.
func (e *Epoch) GetMeter(slot int) *Meter {
	if slot >= len(e.meters) {
		return nil
	}
	return e.meters[slot]
}

// FindTotal returns the total of interval, or nil.
func (e *Epoch) FindTotal(interval uint32) *TotalLink {
	index, found := slices.BinarySearchFunc(e.Totals, interval, func(t *TotalLink, interval uint32) int {
		return int(int64(interval) - int64(t.Interval))
	})
	if !found {
		return nil
	}
	return e.Totals[index]
}

// iterateByUrgency yields Totals with their indexes: the current ones, those that meters will soon
// evict, and the rest. A week's backlog can take hours on a slow link.
func (e *Epoch) iterateByUrgency(yield func(int, *TotalLink) bool) {
	const expiringPeriod = 4 * time.Hour
	expiringAge := e.mesh.Timing.CountRetainedIntervals() - e.mesh.Timing.CountIntervals(expiringPeriod)
	backlogStart, expiringStart := 0, len(e.Totals)
	for backlogStart < len(e.Totals) && !e.mesh.IsBacklog(e.Totals[backlogStart].Interval) {
		backlogStart++
	}
	for expiringStart > backlogStart && e.Totals[expiringStart-1].Interval+expiringAge <= e.mesh.closedInterval {
		expiringStart--
	}
	for _, bounds := range [][2]int{{0, backlogStart}, {expiringStart, len(e.Totals)}, {backlogStart, expiringStart}} {
		for index := bounds[0]; index < bounds[1]; index++ {
			if !yield(index, e.Totals[index]) {
				return
			}
		}
	}
}

func (e *Epoch) isResumed() bool { return e.mesh.now < e.resumedUntil }

// resume follows a report for which TotalLink.showsReturn holds. The other missing meters have probably returned too,
// and their backoff would delay the total by up to a minute.
func (e *Epoch) resume() {
	wasSuspended := !e.isResumed()
	e.mesh.policy.Retries.AddArrival(e.mesh.now)
	if e.resumedUntil = e.mesh.now + e.mesh.Timing.Cutoff; wasSuspended {
		e.resetMisses()
	}
}

// resetMisses makes every meter that has had a miss due, as if it had never had a request.
func (e *Epoch) resetMisses() {
	for _, meter := range e.meters {
		if meter.collector == nil {
			meter.liveness.ResetTimeouts()
		}
		if meter.getState() != liveness.Responsive || meter.isQueuedAs(scheduler.ClassProbes) {
			meter.liveness.ResetMisses()
			meter.schedule(e.mesh.now)
		}
	}
}

// resetAfterOutage makes the meters of c due whose misses or backoff the outage of c may have caused.
func (e *Epoch) resetAfterOutage(c *Collector) {
	for _, meter := range e.meters {
		if meter.collector != c {
			continue
		}
		// resetBurstMisses has made such a meter Responsive at the timeout of an echo, but its report may be lost.
		isPostponed := meter.GetTimeoutCount() > 0 && meter.isQueued() && meter.entry.GetDueTime() > e.mesh.now
		meter.liveness.ResetTimeouts()
		if meter.getState() != liveness.Responsive || meter.isQueuedAs(scheduler.ClassProbes) || isPostponed {
			outage := liveness.Outage{
				StartAt: c.answeredAt, IsLinkLossy: meter.isLinkLossy(), HasLinkQueued: c.HasQueued(),
			}
			if meter.head.isCurrent() { // Each of its polls has asked for its own report too.
				outage.ConfirmedCount = meter.head.confirmedCount
			}
			meter.liveness.ResetAfterOutage(outage)
			meter.schedule(e.mesh.now)
		}
	}
}

func (e *Epoch) clearNoReading(slot int) {
	for _, t := range e.Totals {
		if t.noReadingSlots.Contains(slot) {
			t.noReadingSlots.Remove(slot)
		}
	}
}

// Reschedule follows a change of what the Source can store or reach.
func (e *Epoch) Reschedule() {
	for _, meter := range e.meters {
		if !meter.isQueued() {
			meter.schedule(e.mesh.now)
		}
	}
}

// RecordCompletion notes that t has just been settled.
func (e *Epoch) RecordCompletion(t *TotalLink) {
	if t.Interval == e.mesh.closedInterval {
		for _, c := range e.collectors {
			c.Completion = e.mesh.now - e.mesh.GetCloseTime(t.Interval)
		}
		for c := range t.iterateReportCollectors {
			c.settledReportCount++
		}
	}
}

// IsIn reports whether the epoch has a meter behind c.
func (e *Epoch) IsIn(c *Collector) bool { return slices.Contains(e.collectors, c) }
