package rosterclient

// Every sync request states the firmware's capabilities, and the reply shows whether the center has them.
// While it does not, as after a firmware update or before the servers' upgrade, the meter starts extra syncs.

import (
	"encoding/binary"
	"time"

	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter/internal/device"
	"fogsum.example/fogsum/meter/internal/state"
	"fogsum.example/fogsum/meter/internal/step"
)

// firmwareCapabilities is what this package supports in any device.
const firmwareCapabilities = wire.CapabilityBase | wire.CapabilitySubtotals | wire.CapabilityOverload |
	wire.CapabilitySupplyStatements

func getCapabilities(dev *device.Device) wire.Capabilities {
	return firmwareCapabilities | dev.HostCapabilities
}

// The extra syncs of a mesh are spread over minStatementPeriod, and then over longer periods.
const (
	minStatementPeriod = 2 * time.Hour
	maxStatementPeriod = 24 * time.Hour
)

// capabilityStatement is the progress of the statement of capabilities.
type capabilityStatement struct {
	isStored bool
	// periodIntervals is the length of the period in which dueAt lies, or 0 while no extra sync is scheduled.
	periodIntervals uint32
	// dueAt is the monotonic time of the next extra sync.
	dueAt time.Duration
}

func (s *capabilityStatement) load(dev *device.Device) error {
	var stored uint32
	err := dev.Store.LoadIntegers(state.KindCapabilities, 0, &stored)
	s.isStored = stored == uint32(getCapabilities(dev))
	return err
}

// observeReply handles the header of a sync reply from a neighborhood that enrolls the meter.
func (s *capabilityStatement) observeReply(dev *device.Device, header wire.Header) error {
	stated, isStored := header.GetCapabilities()
	if stated != getCapabilities(dev) || isStored == s.isStored {
		return nil
	}
	if *s = (capabilityStatement{isStored: isStored}); isStored {
		return dev.Store.Commit(state.KindCapabilities.MakeIntegerRecord(0, uint32(getCapabilities(dev))))
	}
	return dev.Store.Commit(state.KindCapabilities.MakeDeletion(0))
}

// advance reports whether an extra sync is due. It needs no wake-up, because the next reading calls it again.
func (s *capabilityStatement) advance(now step.Time, dev *device.Device) (isSyncDue bool) {
	if s.isStored || now.Monotonic < s.dueAt {
		return false
	}
	timing := dev.Deployment.Timing
	// After a gap without calls, the syncs of a whole mesh would be due at once, so they are spread again.
	if now.Monotonic > s.dueAt+2*timing.Interval {
		s.periodIntervals /= 4
	} else {
		isSyncDue = s.periodIntervals > 0
	}
	minCount := timing.CountIntervals(minStatementPeriod)
	s.periodIntervals = min(max(4*s.periodIntervals, minCount), timing.CountIntervals(maxStatementPeriod))
	intervalCount := 1 + binary.BigEndian.Uint32(dev.PublicKey[:])%s.periodIntervals
	if s.periodIntervals > minCount {
		intervalCount += s.periodIntervals / 2 // A small key prefix must not keep the rate high.
	}
	s.dueAt = now.Monotonic + time.Duration(intervalCount)*timing.Interval
	return isSyncDue
}
