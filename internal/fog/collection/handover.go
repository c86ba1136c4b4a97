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
)

const headEntrySize = 3

// AddStatus fills the fields of status that belong to the collection.
func (m *Mesh) AddStatus(status *rpc.LeaderStatus) {
	for _, c := range m.collectors {
		state := c.EncodeState()
		state.Prefix, _ = c.Prefix.MarshalBinary() // It never fails.
		status.Collectors = append(status.Collectors, state)
	}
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
	var entries []uint32
	for _, meter := range e.mesh.heads {
		if cursor, heldCount, isKnown := meter.head.GetHandover(); meter.Epoch == e && isKnown {
			entries = append(entries, uint32(meter.Slot), cursor, heldCount)
		}
	}
	if entries != nil {
		status.Heads = append(status.Heads, &rpc.Heads{
			Neighborhood: e.Neighborhood, Epoch: uint32(e.Number), Interval: e.mesh.closedInterval, Entries: entries,
		})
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
	if status != nil {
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
	for entry := range slices.Chunk(heads.Entries, headEntrySize) {
		if meter := e.GetMeter(int(entry[0])); meter != nil && len(entry) == headEntrySize {
			meter.ensureHead().Inherit(heads.Interval, entry[1], entry[2])
		}
	}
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
