package meter

// Every sync request states the firmware's capabilities, and the reply shows whether the center has them.
// While it does not, as after a firmware update or before the servers' upgrade, the meter starts extra syncs.

import (
	"encoding/binary"
	"time"

	"fogsum.example/fogsum/internal/protocol/wire"
)

// capabilities is what this firmware supports.
const capabilities = wire.CapabilityBase | wire.CapabilitySubtotals

// The extra syncs of a mesh are spread over minStatementIntervals, and then over longer periods.
const (
	minStatementIntervals = 8
	maxStatementIntervals = 96
)

// capabilityStatement is the progress of the statement of capabilities.
type capabilityStatement struct {
	isStored bool
	// periodIntervals is the length of the period in which dueAt lies, or 0 while no extra sync is scheduled.
	periodIntervals uint8
	// dueAt is the monotonic time of the next extra sync.
	dueAt time.Duration
}

func (m *Meter) loadCapabilityStatement() error {
	var stored uint32
	err := loadIntegerRecord(m.storage, kindCapabilities, 0, &stored)
	m.statement.isStored = stored == uint32(capabilities)
	return err
}

// observeCapabilities handles the header of a reply to a sync request of n.
func (m *Meter) observeCapabilities(n *neighborhood, header wire.Header) error {
	stated, isStored := header.GetCapabilities()
	if stated != capabilities || isStored == m.statement.isStored || !n.hasOpenEnrollment() {
		return nil
	}
	m.statement = capabilityStatement{isStored: isStored}
	record := Entry{Key: kindCapabilities.makeKey(0)}
	if isStored {
		record = makeIntegerRecord(kindCapabilities, 0, uint32(capabilities))
	}
	return m.commitChanges(record)
}

// syncForCapabilities needs no timer of its own, because the next reading calls it again.
func (m *Meter) syncForCapabilities(now Time) {
	s := &m.statement
	if s.isStored || now.Monotonic < s.dueAt {
		return
	}
	for _, n := range m.neighborhoods {
		if s.periodIntervals > 0 && n.sync == nil && n.hasOpenEnrollment() {
			m.restartSync(n)
		}
	}
	s.periodIntervals = uint8(min(max(4*int(s.periodIntervals), minStatementIntervals), maxStatementIntervals))
	intervalCount := 1 + binary.BigEndian.Uint32(m.publicKey[:])%uint32(s.periodIntervals)
	if s.periodIntervals > minStatementIntervals {
		intervalCount += uint32(s.periodIntervals) / 2 // A small key prefix must not keep the rate high.
	}
	s.dueAt = now.Monotonic + time.Duration(intervalCount)*m.deployment.Timing.Interval
}
