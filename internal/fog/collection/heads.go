package collection

// A head is a meter that holds the reports of those below it, because its parent takes none. All
// that a meter says of them is a hint. Its count only rises and is bounded, so a liar gets few requests.

import (
	"slices"

	"fogsum.example/fogsum/internal/protocol/wire"
)

// headDelayTicks is the time after the close in which handoffs usually reach the heads.
const headDelayTicks = 5

// head is a meter's part in the relaying of one interval.
type head struct {
	interval uint32
	// cursor is the number of reports fetched, of heldCount.
	cursor, heldCount uint16
	// expectedCount is a guess until the meter has answered.
	expectedCount uint16
	// isNamed means that a child has caused a request.
	isNamed bool
}

func (meter *Meter) findHead() *head {
	if h := meter.head; h != nil && h.interval == meter.Epoch.mesh.closedInterval {
		return h
	}
	return nil
}

func (meter *Meter) ensureHead() *head {
	m := meter.Epoch.mesh
	if meter.head == nil {
		m.heads = append(m.heads, meter)
	}
	if meter.findHead() == nil {
		meter.head = &head{interval: m.closedInterval}
	}
	return meter.head
}

func (meter *Meter) getCursor() uint16 {
	if h := meter.findHead(); h != nil {
		return h.cursor
	}
	return 0
}

// countExpected returns the number of relayed reports that a request would probably bring.
func (meter *Meter) countExpected() int {
	h := meter.findHead()
	if h == nil || h.expectedCount == 0 || !meter.Epoch.mesh.isCollecting() {
		return 0
	}
	return min(int(h.expectedCount), wire.MaxBundleCount)
}

// isCollecting reports whether a total of the last interval can still use a relayed report.
func (m *Mesh) isCollecting() bool {
	return slices.ContainsFunc(m.epochs, func(e *Epoch) bool {
		return len(e.Totals) > 0 && e.Totals[0].Interval == m.closedInterval && e.Totals[0].state == Collecting
	})
}

// expectHeads assumes that the heads of the previous interval hold as much again.
func (m *Mesh) expectHeads() {
	m.heads = slices.DeleteFunc(m.heads, func(meter *Meter) bool {
		if heldCount := meter.head.heldCount; heldCount > 1 {
			meter.head = &head{interval: m.closedInterval, expectedCount: heldCount}
		} else {
			meter.head = nil
		}
		return meter.head == nil
	})
}

// scheduleHeads makes the heads due. It follows the opening of a total.
func (m *Mesh) scheduleHeads() {
	dueAt := max(m.now, m.GetCloseTime(m.closedInterval)+headDelayTicks*m.Timing.Tick())
	for _, meter := range m.heads {
		if meter.heap == nil {
			meter.schedule(dueAt)
		}
	}
}

// updateHead follows an answer, or a head's notice that it holds more.
func (meter *Meter) updateHead(answer *wire.Answer, isRequested bool) {
	m := meter.Epoch.mesh
	if answer.Interval != m.closedInterval {
		return
	}
	if parent := m.findMeter(answer.Parent); parent != nil && isRequested && len(answer.Reports) > 0 {
		parent.expectAsParent()
	}
	if answer.HeldCount == 0 && meter.findHead() == nil {
		return
	}
	h := meter.ensureHead()
	if isRequested && answer.Relayed.Count() == 0 {
		h.expectedCount = 0
		return
	}
	heldCount := min(answer.HeldCount, wire.MaxHeldCount)
	if isRequested {
		h.cursor = max(h.cursor, min(answer.Cursor, heldCount)) + uint16(answer.Relayed.Count())
	} else if heldCount <= h.heldCount {
		return
	}
	h.heldCount = max(h.heldCount, heldCount)
	if h.expectedCount = h.heldCount - min(h.cursor, h.heldCount); !isRequested {
		meter.missCount = 0
		meter.schedule(m.now)
	} else if answer.Relayed.Count() < wire.MaxBundleCount && h.cursor < heldCount {
		h.expectedCount = 0 // Only the last bundle of a correct head is short.
	}
}

// expectAsParent follows a child's word that the meter has its report, which has therefore not been
// fetched. The meter is a head, or leads to one.
func (meter *Meter) expectAsParent() {
	if h := meter.ensureHead(); h.expectedCount == 0 && !h.isNamed {
		h.expectedCount, h.isNamed, meter.missCount = 1, true, 0
		meter.schedule(meter.Epoch.mesh.now)
	}
}

// findMeter returns the meter that header names, or nil.
func (m *Mesh) findMeter(header wire.Header) *Meter {
	if header.Type != 0 {
		for _, e := range m.epochs {
			if e.Neighborhood == header.Neighborhood && e.Number == header.Epoch {
				return e.GetMeter(int(header.Slot))
			}
		}
	}
	return nil
}
