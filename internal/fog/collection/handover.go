package collection

// A leader's heartbeats carry what it has learned, so that its successor neither measures the link
// again nor repeats the requests to unresponsive meters.

import (
	"net/netip"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/fog/link"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
)

const headEntrySize = 3

// AddStatus fills the fields of status that belong to the collection.
func (m *Mesh) AddStatus(status *rpc.LeaderStatus) {
	for _, c := range m.collectors {
		state := c.EncodeState()
		state.Prefix, _ = c.Prefix.MarshalBinary() // It never fails.
		status.Collectors = append(status.Collectors, state)
	}
	status.Overload = m.policy.EncodeOverload()
	for _, e := range m.epochs {
		e.addHeads(status)
		for _, t := range e.Totals {
			if t.IsOverdue() {
				break
			}
			t.addAbsence(status)
		}
	}
	if stated, found := m.Clock.GetTime(m.now); found && m.isCollecting() {
		status.MeterTimeUnixMs = stated.UnixMilli()
	}
}

func (e *Epoch) addHeads(status *rpc.LeaderStatus) {
	heads := &rpc.Heads{Neighborhood: e.Neighborhood, Epoch: uint32(e.Number), Interval: e.mesh.closedInterval}
	for _, h := range e.mesh.tree.heads {
		if h.meter.Epoch != e || !h.isActive() {
			continue
		}
		slot, heldCount := uint32(h.meter.Slot), h.GetHeldCount()
		if h.CountFetched() == 0 {
			heldCount = max(heldCount, h.previousCount, 1)
		}
		heads.Entries = append(heads.Entries, slot, uint32(h.CountFetched()), uint32(heldCount))
		if h.TakesFetches {
			heads.FetchSlots = append(heads.FetchSlots, slot)
		}
		if h.expectsPolls {
			heads.PolledSlots = append(heads.PolledSlots, slot)
		}
		if h.awaitsSecondFetch() {
			heads.PendingSlots = append(heads.PendingSlots, slot)
		}
	}
	if heads.Entries != nil {
		status.Heads = append(status.Heads, heads)
	}
}

func (t *TotalLink) addAbsence(status *rpc.LeaderStatus) {
	if !t.MeetsFloor() || t.IsFrozen() {
		return
	}
	var slots slotset.Set
	for meter := range t.iterateMissing {
		if t.isAbsent(meter, t.GetCloseTime()) {
			slots.Add(int(meter.Slot))
		}
	}
	status.Absences = append(status.Absences, &rpc.Absence{
		Neighborhood: t.epoch.Neighborhood, Epoch: uint32(t.epoch.Number), Interval: t.Interval, Slots: slots,
		IsLastRound: t.getFinalRoundTime() != never && !t.epoch.mesh.IsLinkDown(),
		ArrivalMs:   uint32(max(t.GetDelayedReportTime()-t.GetCloseTime(), 0).Milliseconds()),
	})
}

// Inherit continues from the last status of the previous leader, which arrived at receivedAt and may
// be nil. Call it after the first SetTime, and InheritTotals once the totals are known.
func (m *Mesh) Inherit(status *rpc.LeaderStatus, receivedAt time.Duration) {
	for _, state := range status.GetCollectors() {
		var prefix netip.Prefix
		// A prefix that is valid in the wrong mode is from before a change of the NAT setting.
		isValidPrefix := prefix.UnmarshalBinary(state.Prefix) == nil && prefix.IsValid() != m.policy.NeedsBinding()
		if isValidPrefix && m.Scheduler.IsValidState(state) {
			m.addCollector(prefix, state)
		}
	}
	if m.policy.InheritOverload(status.GetOverload()); status != nil {
		m.downSince = receivedAt
	}
	// The stated time is a sample only if it agrees with m.origin. A delayed status states an earlier time, so it
	// cannot confirm a clock that is ahead, which would cause an early seal.
	if stated := time.UnixMilli(status.GetMeterTimeUnixMs()); stated.Sub(m.origin.Add(receivedAt)).Abs() <=
		m.Timing.RadioTimeout() {
		m.Clock.AddSample(link.Meter{}, receivedAt, stated)
	}
}

// InheritTotals is the part of Inherit that needs the epochs and their totals.
func (m *Mesh) InheritTotals(status *rpc.LeaderStatus, receivedAt time.Duration) {
	for _, e := range m.epochs {
		for _, heads := range status.GetHeads() {
			if heads.Neighborhood == e.Neighborhood && heads.Epoch == uint32(e.Number) {
				e.inheritHeads(heads)
			}
		}
		for _, absence := range status.GetAbsences() {
			t := e.FindTotal(absence.Interval)
			if t != nil && absence.Neighborhood == e.Neighborhood && absence.Epoch == uint32(e.Number) {
				t.inheritAbsence(absence, receivedAt)
			}
		}
	}
}

func (e *Epoch) inheritHeads(heads *rpc.Heads) {
	m := e.mesh
	for entry := range slices.Chunk(heads.Entries, headEntrySize) {
		meter := e.GetMeter(int(entry[0]))
		if meter == nil || len(entry) < headEntrySize {
			continue
		}
		h := meter.ensureHead()
		h.previousCount = int(min(entry[2], wire.MaxEntryCount))
		h.expectsPolls = slices.Contains(heads.PolledSlots, entry[0])
		if heads.Interval == h.interval && entry[1] > 0 { // Without a cursor the count may be a guess.
			h.state, h.hasAnswered = headActive, true
			h.Inherit(entry[1], entry[2])
		}
		if slices.Contains(heads.FetchSlots, entry[0]) {
			h.StartFetches()
		}
		// A missing own report shows that the previous leader has not replicated what it fetched.
		needsRequest := h.HasEntries() || slices.Contains(heads.PendingSlots, entry[0]) ||
			!meter.hasAlternateParents() && meter.lacksEntry(wire.TypeReport)
		// Such heads are many, and send a notice if they get more. Their names can wait until the link is idle.
		if h.hasAnswered && !h.expectsPolls && !needsRequest && meter.IsReachable() {
			h.drainedAt = m.now
			h.scheduleNext()
		}
	}
	m.tree.isKnown = len(m.tree.heads) > 0
	m.scheduleHeads()
}

func (t *TotalLink) inheritAbsence(absence *rpc.Absence, receivedAt time.Duration) {
	t.InheritDelayedReportTime(t.GetCloseTime() + time.Duration(absence.ArrivalMs)*time.Millisecond)
	if m := t.epoch.mesh; m.upSince-m.downSince >= 2*m.Timing.RadioTimeout() {
		return // An absent meter may have returned while no leader received.
	}
	if absence.IsLastRound {
		t.InheritFinalRound(receivedAt)
	}
	for slot := range slotset.Set(absence.Slots).All() {
		if meter := t.epoch.GetMeter(slot); meter != nil {
			meter.liveness.InheritUnresponsive(receivedAt)
		}
	}
}
