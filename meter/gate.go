package meter

// The label gate precedes the history. A reading's label is its interval number, which comes from a clock that may be
// wrong. The reading passes once the center's time, measured on the timeline of its stamp, agrees with that label.
// See journal/meter-clocks.md.
//
// Invariants:
//   - The gate changes no label. Only age, the bound on the count, and a later reading with the same label remove
//     a reading that has not passed.
//   - It holds at most one record per label, and no transition depends on the energy. Otherwise the operator could
//     give two readings one label, and learn from the presence of a report whether they are equal.
//   - A held reading has not used its interval. A returned report has, and only its bytes pass again.

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/rostersync"
)

// labelState is what the anchors have shown about a label. Each anchor that covers the stamp sets it anew, until it
// is labelVerified.
type labelState uint8

const (
	// labelUnanchored means that no anchor has covered the stamp.
	labelUnanchored labelState = iota
	// labelDisputed means that the center's time disagrees, and the median of the meters' clocks agrees.
	labelDisputed
	// labelContradicted means that no witness has agreed. All of them may be wrong.
	labelContradicted
	// labelVerified is final. The reading stays held only while its interval is far beyond every roster.
	labelVerified
)

func (s labelState) isContradicted() bool { return s == labelDisputed || s == labelContradicted }

// canBridge is false if the clock was probably wrong: its correction during a downtime would then verify the label.
func (s labelState) canBridge() bool { return s == labelUnanchored || s == labelDisputed }

// These are the IDs of kindClockSample.
const (
	anchorRecordID = iota
	bridgeRecordID
)

// heldReading is a kindHeld record.
type heldReading struct {
	interval uint32
	wh       int32
	closedAt stamp
	state    labelState
	// uptime is that of the meter, in intervals, when the gate took the reading.
	uptime uint32
	// report is the kindReport record that a premature ack has returned, or empty.
	report []byte
}

const heldPrefixSize = stampSize + 9

func (h *heldReading) makeRecord() Entry {
	value := binary.BigEndian.AppendUint32(h.closedAt.appendTo(nil), uint32(h.wh))
	value = append(binary.BigEndian.AppendUint32(value, h.uptime), byte(h.state))
	return Entry{Key: kindHeld.makeKey(uint64(h.interval)), Value: append(value, h.report...)}
}

func (h *heldReading) makeStampRecord() Entry {
	return Entry{Key: kindStamp.makeKey(uint64(h.interval)), Value: h.closedAt.appendTo(nil)}
}

func parseHeldReading(id uint64, value []byte) (heldReading, error) {
	reportSize := len(value) - heldPrefixSize
	if id != uint64(uint32(id)) || reportSize < 0 || reportSize > 0 && reportSize <= reportPrefixSize ||
		labelState(value[heldPrefixSize-1]) > labelVerified {
		return heldReading{}, describeCorruption(kindHeld, id, errors.New("malformed held reading"))
	}
	return heldReading{
		interval: uint32(id), closedAt: parseStamp(value), wh: int32(binary.BigEndian.Uint32(value[stampSize:])),
		uptime: binary.BigEndian.Uint32(value[stampSize+4:]), state: labelState(value[heldPrefixSize-1]),
		report: value[heldPrefixSize:],
	}, nil
}

func (h *heldReading) isReturnedReport() bool { return len(h.report) > 0 }

// labelGate owns the held readings and the anchor. A method that changes them returns the records to commit.
type labelGate struct {
	timing   *Timing
	timeline Timeline
	// anchor is the center's time in the latest reply on this timeline.
	anchor clockSample
	// metersLead is the time by which the meters' median was ahead of the anchor, or 0 if that is unknown.
	// It verifies no label.
	metersLead time.Duration
	// bridge is the stored sample of the source's clock, and source the latest one since the start.
	bridge, source clockSample
	held           []heldReading // ascending by interval
	// awaitedFrom is the lowest label that has been held since the anchor arrived, or 0.
	awaitedFrom uint32
}

func (g *labelGate) loadRecords(storage Storage) error {
	anchor, err := loadClockSample(storage, anchorRecordID)
	if err != nil {
		return err
	} else if anchor.timeline == g.timeline.ID {
		g.anchor = anchor
	}
	for _, id := range listIDs(storage, kindHeld) {
		h, err := parseHeldReading(id, storage.Get(kindHeld.makeKey(id)))
		if err != nil {
			return err
		}
		g.held = append(g.held, h)
		g.awaitAnchor(&h)
	}
	g.bridge, err = loadClockSample(storage, bridgeRecordID)
	return err
}

// getTolerance returns the clock error from which most of a reading belongs to another interval.
func (g *labelGate) getTolerance() time.Duration { return max(g.timing.Interval/2, minFutureTolerance) }

func (g *labelGate) hasAnchor() bool { return g.anchor.timeline != 0 }

// getCoverage returns the time before and after an anchor in which it can check a label: 7 days by default, and at
// least the retention period. A timer that drifts by 100 ppm uses up 13% of the tolerance in that time.
func (g *labelGate) getCoverage() time.Duration {
	return 2 * deployment.RetainedIntervals * g.getTolerance()
}

// measureError returns the time by which the clock that has labelled h was ahead of the anchor.
func (g *labelGate) measureError(h *heldReading) (clockError time.Duration, isCovered bool) {
	if !g.hasAnchor() || h.closedAt.timeline != g.anchor.timeline ||
		(h.closedAt.value-g.anchor.value).Abs() > g.getCoverage() {
		return 0, false
	}
	return g.timing.CloseTime(h.interval).Sub(g.anchor.estimateTime(h.closedAt.value)), true
}

// checkLabel returns the state of h under the anchor. It is the only rule that verifies a label.
func (g *labelGate) checkLabel(h *heldReading) labelState {
	switch clockError, isCovered := g.measureError(h); {
	case h.state == labelVerified || !isCovered:
		return h.state
	case clockError.Abs() <= g.getTolerance():
		return labelVerified
	case (clockError - g.metersLead).Abs() <= g.getTolerance():
		return labelDisputed
	default:
		return labelContradicted
	}
}

// canVerify reports whether a new anchor could verify h.
func (g *labelGate) canVerify(h *heldReading) bool {
	return h.state != labelVerified && h.closedAt.timeline == g.timeline.ID
}

func (g *labelGate) awaitAnchor(h *heldReading) {
	if g.canVerify(h) && !h.isReturnedReport() {
		g.awaitedFrom = min(cmp.Or(g.awaitedFrom, h.interval), h.interval)
	}
}

// isAwaitingAnchor reports whether a reading is held that no later anchor has checked. A total waits for such a
// reading, because the stored anchor may be the wrong one. It does not wait for a meter whose clock is wrong.
func (g *labelGate) isAwaitingAnchor() bool { return g.awaitedFrom != 0 }

// findNewestUnverified returns the reading with the latest stamp that a new anchor could verify, or nil.
func (g *labelGate) findNewestUnverified() (newest *heldReading) {
	for index := range g.held {
		if h := &g.held[index]; g.canVerify(h) && (newest == nil || h.closedAt.value > newest.closedAt.value) {
			newest = h
		}
	}
	return newest
}

func (g *labelGate) findIndex(interval uint32) (index int, found bool) {
	return slices.BinarySearchFunc(g.held, interval, func(h heldReading, interval uint32) int {
		return cmp.Compare(h.interval, interval)
	})
}

func (g *labelGate) findReading(interval uint32) *heldReading {
	if index, found := g.findIndex(interval); found {
		return &g.held[index]
	}
	return nil
}

// coversSameTime reports whether two readings closed at about the same time, so that one repeats the other.
func (g *labelGate) coversSameTime(a, b *heldReading) bool {
	return a.closedAt.timeline == b.closedAt.timeline &&
		(a.closedAt.value-b.closedAt.value).Abs() < g.timing.Interval/2
}

// holdReading adds h, whose label the gate must not hold yet.
func (g *labelGate) holdReading(h heldReading) []Entry {
	index, _ := g.findIndex(h.interval)
	g.held = slices.Insert(g.held, index, h)
	g.awaitAnchor(&h)
	return g.appendBridgeRecord([]Entry{h.makeRecord()})
}

// removeReadings removes and returns the readings that match. Their records are purged, because they are unencrypted.
func (g *labelGate) removeReadings(matches func(*heldReading) bool) (removed []heldReading, changes []Entry) {
	keptCount := 0
	for index := range g.held {
		if h := &g.held[index]; matches(h) {
			removed = append(removed, *h)
			changes = append(changes, Entry{Key: kindHeld.makeKey(uint64(h.interval)), Purge: true})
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

// selectExpired returns a predicate for the readings that are due for erasure at uptime, or nil if none is.
// As in the history, they go one page at a time, because each purge rewrites the storage.
func (g *labelGate) selectExpired(uptime int64) func(*heldReading) bool {
	limit := uptime - countRetainedIntervals(g.timing)
	if !slices.ContainsFunc(g.held, func(h heldReading) bool { return int64(h.uptime)+readingsPerPage <= limit }) {
		return nil
	}
	return func(h *heldReading) bool { return int64(h.uptime) <= limit }
}

// findFirstToEvict returns the label of the oldest unverified reading, or else that of the oldest one.
func (g *labelGate) findFirstToEvict() uint32 {
	return slices.MinFunc(g.held, func(a, b heldReading) int {
		return cmp.Or(cmp.Compare(a.state/labelVerified, b.state/labelVerified), cmp.Compare(a.uptime, b.uptime))
	}).interval
}

// prefersStoredAnchor reports whether the meters' median contradicts the center's time in times and agrees with the
// stored anchor, while no reading needs another. A wrong center would otherwise take each meter that refreshes its
// anchor out of the totals.
func (g *labelGate) prefersStoredAnchor(at stamp, times rostersync.Times) bool {
	if !g.hasAnchor() || times.Meters.IsZero() || g.findNewestUnverified() != nil {
		return false
	}
	return times.Meters.Sub(times.Center).Abs() > g.getTolerance() &&
		times.Meters.Sub(g.anchor.estimateTime(at.value)).Abs() <= g.getTolerance()
}

// setAnchor checks each label against times. It returns the readings that are contradicted for the first time.
func (g *labelGate) setAnchor(at stamp, times rostersync.Times) (contradicted []heldReading, changes []Entry) {
	g.anchor, g.awaitedFrom = clockSample{stamp: at, instant: times.Center}, 0
	g.metersLead = cmp.Or(times.Meters, times.Center).Sub(times.Center)
	changes = []Entry{g.anchor.makeRecord(anchorRecordID)}
	for index := range g.held {
		h := &g.held[index]
		if state := g.checkLabel(h); state != h.state {
			if h.state == labelUnanchored && state.isContradicted() {
				contradicted = append(contradicted, *h)
			}
			h.state = state
			changes = append(changes, h.makeRecord())
		}
	}
	return contradicted, g.appendBridgeRecord(changes)
}

func (g *labelGate) discardAnchor() Entry {
	g.anchor = clockSample{}
	return Entry{Key: kindClockSample.makeKey(anchorRecordID)}
}

// observeSource takes a sample of the clock that numbers the readings. The first one of a bridged timeline moves the
// readings of the previous timeline onto it, as far as their states allow.
func (g *labelGate) observeSource(sample clockSample) (changes []Entry) {
	if !g.timeline.IsBridged {
		return nil
	}
	g.source = sample
	previous := g.bridge
	if previous.timeline == 0 || previous.timeline == sample.timeline {
		return g.appendBridgeRecord(nil)
	}
	g.bridge, changes = clockSample{}, []Entry{{Key: kindClockSample.makeKey(bridgeRecordID)}}
	if downtime := sample.instant.Sub(previous.instant); previous.clock == sample.clock && downtime >= 0 {
		for index := range g.held {
			if h := &g.held[index]; h.state.canBridge() && h.closedAt.timeline == previous.timeline {
				h.closedAt = stamp{sample.timeline, sample.value - downtime - (previous.value - h.closedAt.value)}
				h.state = g.checkLabel(h)
				g.awaitAnchor(h)
				changes = append(changes, h.makeRecord())
			}
		}
	}
	return g.appendBridgeRecord(changes)
}

// appendBridgeRecord stores the latest sample of the source's clock while a reading may need the bridge: with each
// other change, and after a step of that clock.
func (g *labelGate) appendBridgeRecord(changes []Entry) []Entry {
	const stepsPerTolerance = 4
	step := g.source.instant.Sub(g.bridge.estimateTime(g.source.value))
	isCurrent := g.bridge.timeline == g.source.timeline && g.bridge.clock == g.source.clock &&
		step.Abs() <= g.getTolerance()/stepsPerTolerance
	if g.source.timeline == 0 || isCurrent && len(changes) == 0 {
		return changes
	}
	if !slices.ContainsFunc(g.held, func(h heldReading) bool { return h.state.canBridge() && g.canVerify(&h) }) {
		return changes
	}
	g.bridge = g.source
	return append(changes, g.bridge.makeRecord(bridgeRecordID))
}
