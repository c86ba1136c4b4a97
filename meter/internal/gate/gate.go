// Package gate holds each reading until its label is verified. The label is the interval number, which comes from a
// clock that may be wrong. It is verified once the center's time, measured on the timeline of the reading's stamp,
// agrees with it. Without that, a wrong clock would put energy into the total of another interval.
// See journal/meter-clocks.md.
//
// Invariants:
//   - The gate changes no label. Only age, the bound on the count, and a later reading with the same label remove
//     a reading that has not passed.
//   - It holds at most one record per label, and no transition depends on the energy. Otherwise the operator could
//     give two readings one label, and learn from the presence of a report whether they are equal.
//   - A held reading has not used its interval. A returned report has, and only its bytes pass again.
package gate

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/meter/internal/device"
	"fogsum.example/fogsum/meter/internal/history"
	"fogsum.example/fogsum/meter/internal/state"
)

// LabelState is what the anchors have shown about a label. Each anchor that covers the stamp sets it anew, until it
// is LabelVerified.
type LabelState uint8

const (
	// LabelUnanchored means that no anchor has covered the stamp.
	LabelUnanchored LabelState = iota
	// LabelDisputed means that the center's time disagrees, and the median of the meters' clocks agrees.
	LabelDisputed
	// LabelContradicted means that no witness has agreed. All of them may be wrong.
	LabelContradicted
	// LabelVerified is final. The reading stays held only while its interval is far beyond every roster.
	LabelVerified
)

// IsContradicted reports whether the center's time has disagreed with the label.
func (s LabelState) IsContradicted() bool { return s == LabelDisputed || s == LabelContradicted }

// canBridge is false if the clock was probably wrong: its correction during a downtime would then verify the label.
func (s LabelState) canBridge() bool { return s == LabelUnanchored || s == LabelDisputed }

// These are the IDs of KindClockSample.
const (
	anchorRecordID = iota
	bridgeRecordID
)

// HeldReading is a KindHeld record.
type HeldReading struct {
	Interval uint32
	state.Energy
	closedAt stamp
	State    LabelState
	// uptime is that of the meter, in intervals, when the gate took the reading.
	uptime uint32
	// Report is the KindReport record that a premature ack has returned, or empty.
	Report []byte
}

// A KindHeld record has the stamp, the Wh, the uptime and the state. Then follows either the Report, or any varh.
// A returned report needs no values, because the history has them.
const (
	heldPrefixSize = stampSize + 9
	varhSize       = 4
)

func (h *HeldReading) makeRecord() state.Entry {
	value := binary.BigEndian.AppendUint32(h.closedAt.appendTo(nil), uint32(h.Wh))
	value = append(binary.BigEndian.AppendUint32(value, h.uptime), byte(h.State))
	if h.HasVarh {
		value = binary.BigEndian.AppendUint32(value, uint32(h.Varh))
	}
	return state.Entry{Key: state.KindHeld.MakeKey(uint64(h.Interval)), Value: append(value, h.Report...)}
}

// MakeStampRecord returns the record that keeps the stamp of h while its report is pending.
func (h *HeldReading) MakeStampRecord() state.Entry {
	return state.Entry{Key: state.KindStamp.MakeKey(uint64(h.Interval)), Value: h.closedAt.appendTo(nil)}
}

func parseHeldReading(id uint64, value []byte) (HeldReading, error) {
	restSize := len(value) - heldPrefixSize
	isSizeValid := restSize == 0 || restSize == varhSize || restSize > state.ReportPrefixSize
	if id != uint64(uint32(id)) || !isSizeValid || LabelState(value[heldPrefixSize-1]) > LabelVerified {
		return HeldReading{}, state.KindHeld.DescribeCorruption(id, errors.New("malformed held reading"))
	}
	h := HeldReading{
		Interval: uint32(id), closedAt: parseStamp(value),
		Energy: state.Energy{Wh: int32(binary.BigEndian.Uint32(value[stampSize:]))},
		uptime: binary.BigEndian.Uint32(value[stampSize+4:]), State: LabelState(value[heldPrefixSize-1]),
	}
	if rest := value[heldPrefixSize:]; restSize == varhSize {
		h.Varh, h.HasVarh = int32(binary.BigEndian.Uint32(rest)), true
	} else {
		h.Report = rest
	}
	return h, nil
}

// IsReturnedReport reports whether h has been encrypted, so that only h.Report may pass again.
func (h *HeldReading) IsReturnedReport() bool { return len(h.Report) > 0 }

// Gate owns the held readings and the anchor. A method that changes them returns the records to commit.
type Gate struct {
	timing   *deployment.Timing
	timeline Timeline
	// anchor is the center's time in the latest reply on this timeline.
	anchor clockSample
	// metersLead is the time by which the meters' median was ahead of the anchor, or 0 if that is unknown.
	// It verifies no label.
	metersLead time.Duration
	// bridge is the stored sample of the source's clock, and source the latest one since the start.
	bridge, source clockSample
	held           []HeldReading // ascending by interval
	// awaitedFrom is the lowest label that has been held since the anchor arrived, or 0.
	awaitedFrom uint32
}

// New returns an empty gate. The ID of timeline must not be 0.
func New(timing *deployment.Timing, timeline Timeline) *Gate {
	return &Gate{timing: timing, timeline: timeline}
}

// Load reads the stored records, and converts those of earlier firmware. uptime is in intervals.
func (g *Gate) Load(store *state.Store, uptime int64) error {
	if err := g.loadRecords(store); err != nil {
		return err
	}
	return g.migrateClockSteps(store, uptime)
}

// CountHeld returns the number of held readings and returned reports.
func (g *Gate) CountHeld() int { return len(g.held) }

// HasSourceClock is that of the Timeline.
func (g *Gate) HasSourceClock() bool { return g.timeline.HasSourceClock }

// EstimateCenterTime returns the center's time at monotonic. The gate must have an anchor.
func (g *Gate) EstimateCenterTime(monotonic time.Duration) time.Time {
	return g.anchor.estimateTime(g.timeline.makeStamp(monotonic).value)
}

// GetAnchorAge returns the time from the anchor to monotonic.
func (g *Gate) GetAnchorAge(monotonic time.Duration) time.Duration {
	return g.timeline.makeStamp(monotonic).value - g.anchor.value
}

// GetAgeAtAnchor returns the time from the close of h to the anchor.
func (g *Gate) GetAgeAtAnchor(h *HeldReading) time.Duration { return g.anchor.value - h.closedAt.value }

// CheckReading returns a new reading that closed at the monotonic time closedAt, with its state under the anchor.
func (g *Gate) CheckReading(interval uint32, energy state.Energy, closedAt time.Duration, uptime int64) HeldReading {
	h := HeldReading{
		Interval: interval, Energy: energy, closedAt: g.timeline.makeStamp(closedAt), uptime: uint32(uptime),
	}
	h.State = g.checkLabel(&h)
	return h
}

// DescribeClockError returns the reason in the EventHeld of h.
func (g *Gate) DescribeClockError(h *HeldReading) error {
	clockError, _ := g.MeasureError(h)
	direction := "ahead of"
	if clockError < 0 {
		direction = "behind"
	}
	return fmt.Errorf("the clock that numbered the reading is %s %s the center's",
		clockError.Abs().Round(time.Second), direction)
}

// AwaitsAnchorFor reports whether a reading of interval or earlier waits for the next anchor.
func (g *Gate) AwaitsAnchorFor(interval uint32) bool {
	return g.IsAwaitingAnchor() && g.awaitedFrom <= interval
}

// CheckInvariants compares the held readings with their records.
func (g *Gate) CheckInvariants(store *state.Store) error {
	ids := store.ListIDs(state.KindHeld)
	if len(ids) != len(g.held) || len(ids) == 0 && g.IsAwaitingAnchor() {
		return fmt.Errorf("gate has %d readings, %d records and awaitedFrom %d", len(g.held), len(ids), g.awaitedFrom)
	}
	for index, id := range ids {
		stored, err := parseHeldReading(id, store.Get(state.KindHeld, id))
		if h := &g.held[index]; err != nil || stored.Interval != h.Interval || stored.State != h.State ||
			stored.closedAt != h.closedAt {
			return fmt.Errorf("held reading %d differs from record %d", h.Interval, id)
		}
	}
	return nil
}

func (g *Gate) loadRecords(store *state.Store) error {
	anchor, err := loadClockSample(store, anchorRecordID)
	if err != nil {
		return err
	} else if anchor.timeline == g.timeline.ID {
		g.anchor = anchor
	}
	for _, id := range store.ListIDs(state.KindHeld) {
		h, err := parseHeldReading(id, store.Get(state.KindHeld, id))
		if err != nil {
			return err
		}
		g.held = append(g.held, h)
		g.awaitAnchor(&h)
	}
	g.bridge, err = loadClockSample(store, bridgeRecordID)
	return err
}

// GetTolerance returns the clock error from which most of a reading belongs to another interval.
func (g *Gate) GetTolerance() time.Duration {
	return max(g.timing.Interval/2, device.MinFutureTolerance)
}

// HasAnchor reports whether the gate has the center's time on its timeline.
func (g *Gate) HasAnchor() bool { return g.anchor.timeline != 0 }

// GetCoverage returns the time before and after an anchor in which it can check a label: 7 days by default, and at
// least the retention period. A timer that drifts by 100 ppm uses up 13% of the tolerance in that time,
// and 40% with 5-minute intervals.
func (g *Gate) GetCoverage() time.Duration {
	return 2 * time.Duration(g.timing.CountRetainedIntervals()) * g.GetTolerance()
}

// MeasureError returns the time by which the clock that has labelled h was ahead of the anchor.
func (g *Gate) MeasureError(h *HeldReading) (clockError time.Duration, isCovered bool) {
	if !g.HasAnchor() || h.closedAt.timeline != g.anchor.timeline ||
		(h.closedAt.value-g.anchor.value).Abs() > g.GetCoverage() {
		return 0, false
	}
	return g.timing.CloseTime(h.Interval).Sub(g.anchor.estimateTime(h.closedAt.value)), true
}

// MeasureReportError is MeasureError for a report, whose KindStamp record has the value stampRecord.
func (g *Gate) MeasureReportError(interval uint32, stampRecord []byte) (clockError time.Duration, isCovered bool) {
	return g.MeasureError(&HeldReading{Interval: interval, closedAt: parseStamp(stampRecord)})
}

// checkLabel returns the state of h under the anchor. It is the only rule that verifies a label.
func (g *Gate) checkLabel(h *HeldReading) LabelState {
	switch clockError, isCovered := g.MeasureError(h); {
	case h.State == LabelVerified || !isCovered:
		return h.State
	case clockError.Abs() <= g.GetTolerance():
		return LabelVerified
	case (clockError - g.metersLead).Abs() <= g.GetTolerance():
		return LabelDisputed
	default:
		return LabelContradicted
	}
}

// canVerify reports whether a new anchor could verify h.
func (g *Gate) canVerify(h *HeldReading) bool {
	return h.State != LabelVerified && h.closedAt.timeline == g.timeline.ID
}

func (g *Gate) awaitAnchor(h *HeldReading) {
	if g.canVerify(h) && !h.IsReturnedReport() {
		g.awaitedFrom = min(cmp.Or(g.awaitedFrom, h.Interval), h.Interval)
	}
}

// IsAwaitingAnchor reports whether a reading is held that no later anchor has checked. A total waits for such a
// reading, because the stored anchor may be the wrong one. It does not wait for a meter whose clock is wrong.
func (g *Gate) IsAwaitingAnchor() bool { return g.awaitedFrom != 0 }

// FindNewestUnverified returns the reading with the latest stamp that a new anchor could verify, or nil.
func (g *Gate) FindNewestUnverified() (newest *HeldReading) {
	for index := range g.held {
		if h := &g.held[index]; g.canVerify(h) && (newest == nil || h.closedAt.value > newest.closedAt.value) {
			newest = h
		}
	}
	return newest
}

func (g *Gate) findIndex(interval uint32) (index int, found bool) {
	return slices.BinarySearchFunc(g.held, interval, func(h HeldReading, interval uint32) int {
		return cmp.Compare(h.Interval, interval)
	})
}

// FindReading returns the held reading with the label interval, or nil.
func (g *Gate) FindReading(interval uint32) *HeldReading {
	if index, found := g.findIndex(interval); found {
		return &g.held[index]
	}
	return nil
}

// CoversSameTime reports whether two readings closed at about the same time, so that one repeats the other.
func (g *Gate) CoversSameTime(a, b *HeldReading) bool {
	return a.closedAt.timeline == b.closedAt.timeline &&
		(a.closedAt.value-b.closedAt.value).Abs() < g.timing.Interval/2
}

// HoldReading adds h, whose label the gate must not hold yet.
func (g *Gate) HoldReading(h HeldReading) []state.Entry {
	index, _ := g.findIndex(h.Interval)
	g.held = slices.Insert(g.held, index, h)
	g.awaitAnchor(&h)
	return g.appendBridgeRecord([]state.Entry{h.makeRecord()})
}

// RemoveReadings removes and returns the readings that match. Their records are purged, because they are unencrypted.
func (g *Gate) RemoveReadings(matches func(*HeldReading) bool) (removed []HeldReading, changes []state.Entry) {
	keptCount := 0
	for index := range g.held {
		if h := &g.held[index]; matches(h) {
			removed = append(removed, *h)
			changes = append(changes, state.Entry{Key: state.KindHeld.MakeKey(uint64(h.Interval)), Purge: true})
		} else {
			g.held[keptCount] = *h
			keptCount++
		}
	}
	if g.held = slices.Delete(g.held, keptCount, len(g.held)); keptCount == 0 {
		g.held, g.awaitedFrom = nil, 0
	}
	return removed, changes
}

// SelectExpired returns a predicate for the readings that are due for erasure at uptime, or nil if none is.
// As in the history, they go one page at a time, because each purge rewrites the storage.
func (g *Gate) SelectExpired(uptime int64) func(*HeldReading) bool {
	limit := uptime - int64(g.timing.CountErasureIntervals())
	isPageExpired := func(h HeldReading) bool { return int64(h.uptime)+history.ReadingsPerPage <= limit }
	if !slices.ContainsFunc(g.held, isPageExpired) {
		return nil
	}
	return func(h *HeldReading) bool { return int64(h.uptime) <= limit }
}

// FindFirstToEvict returns the label of the oldest unverified reading, or else that of the oldest one.
func (g *Gate) FindFirstToEvict() uint32 {
	return slices.MinFunc(g.held, func(a, b HeldReading) int {
		return cmp.Or(cmp.Compare(a.State/LabelVerified, b.State/LabelVerified), cmp.Compare(a.uptime, b.uptime))
	}).Interval
}

// PrefersStoredAnchor reports whether the meters' median contradicts the center's time in times and agrees with the
// stored anchor, while no reading needs another. A wrong center would otherwise take each meter that refreshes its
// anchor out of the totals.
func (g *Gate) PrefersStoredAnchor(monotonic time.Duration, times rostersync.Times) bool {
	at := g.timeline.makeStamp(monotonic)
	if !g.HasAnchor() || times.Meters.IsZero() || g.FindNewestUnverified() != nil {
		return false
	}
	return times.Meters.Sub(times.Center).Abs() > g.GetTolerance() &&
		times.Meters.Sub(g.anchor.estimateTime(at.value)).Abs() <= g.GetTolerance()
}

// SetAnchor checks each label against times. It returns the readings that are contradicted for the first time.
func (g *Gate) SetAnchor(
	monotonic time.Duration, times rostersync.Times,
) (contradicted []HeldReading, changes []state.Entry) {
	at := g.timeline.makeStamp(monotonic)
	g.anchor, g.awaitedFrom = clockSample{stamp: at, instant: times.Center}, 0
	g.metersLead = cmp.Or(times.Meters, times.Center).Sub(times.Center)
	changes = []state.Entry{g.anchor.makeRecord(anchorRecordID)}
	for index := range g.held {
		h := &g.held[index]
		if next := g.checkLabel(h); next != h.State {
			if h.State == LabelUnanchored && next.IsContradicted() {
				contradicted = append(contradicted, *h)
			}
			h.State = next
			changes = append(changes, h.makeRecord())
		}
	}
	return contradicted, g.appendBridgeRecord(changes)
}

// ReturnReport holds a KindReport record that a premature ack has refused, with the value of its KindStamp record.
// It discards the anchor, which has verified a label that the fog contradicts.
func (g *Gate) ReturnReport(interval uint32, report, stampRecord []byte, uptime int64) []state.Entry {
	changes := g.HoldReading(HeldReading{
		Interval: interval, closedAt: parseStamp(stampRecord), State: LabelContradicted, uptime: uint32(uptime),
		Report: report,
	})
	g.anchor = clockSample{}
	return append(changes, state.KindClockSample.MakeDeletion(anchorRecordID))
}

// ObserveSource takes a sample of the clock that numbers the readings, whose ID is clock. The first sample of a
// bridged timeline moves the readings of the previous timeline onto it, as far as their states allow.
func (g *Gate) ObserveSource(monotonic time.Duration, instant time.Time, clock uint64) (changes []state.Entry) {
	sample := clockSample{g.timeline.makeStamp(monotonic), instant, clock}
	if !g.timeline.IsBridged {
		return nil
	}
	g.source = sample
	previous := g.bridge
	if previous.timeline == 0 || previous.timeline == sample.timeline {
		return g.appendBridgeRecord(nil)
	}
	g.bridge, changes = clockSample{}, []state.Entry{{Key: state.KindClockSample.MakeKey(bridgeRecordID)}}
	if downtime := sample.instant.Sub(previous.instant); previous.clock == sample.clock && downtime >= 0 {
		for index := range g.held {
			if h := &g.held[index]; h.State.canBridge() && h.closedAt.timeline == previous.timeline {
				h.closedAt = stamp{sample.timeline, sample.value - downtime - (previous.value - h.closedAt.value)}
				h.State = g.checkLabel(h)
				g.awaitAnchor(h)
				changes = append(changes, h.makeRecord())
			}
		}
	}
	return g.appendBridgeRecord(changes)
}

// appendBridgeRecord stores the latest sample of the source's clock while a reading may need the bridge: with each
// other change, and after a step of that clock.
func (g *Gate) appendBridgeRecord(changes []state.Entry) []state.Entry {
	const stepsPerTolerance = 4
	step := g.source.instant.Sub(g.bridge.estimateTime(g.source.value))
	isCurrent := g.bridge.timeline == g.source.timeline && g.bridge.clock == g.source.clock &&
		step.Abs() <= g.GetTolerance()/stepsPerTolerance
	if g.source.timeline == 0 || isCurrent && len(changes) == 0 {
		return changes
	}
	if !slices.ContainsFunc(g.held, func(h HeldReading) bool { return h.State.canBridge() && g.canVerify(&h) }) {
		return changes
	}
	g.bridge = g.source
	return append(changes, g.bridge.makeRecord(bridgeRecordID))
}
