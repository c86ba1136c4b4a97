package fleet

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/sim/record"
	"fogsum.example/fogsum/meter"
)

// simulatedMeter is the hardware around one meter.Meter: sensor, clock, flash
// memory and radio.
type simulatedMeter struct {
	id           string
	neighborhood *neighborhood
	shard        *shard
	// drawIndex is the meter's coordinate in the scenario's draws.
	drawIndex int
	syncID    uint16
	keySetup  keySetupState
	isSetUp   bool
	// keySeed lets a faulty meter authenticate the datagrams that it damages.
	keySeed [keys.Size]byte
	route   []byte
	// The meter takes readings for fromInterval <= t < untilInterval, or
	// without end if untilInterval is 0.
	fromInterval, untilInterval uint32

	storage meter.MemoryStorage
	// machine is nil before the first boot and after retirement.
	machine *meter.Meter
	// wakeup is the due time of the earliest scheduled Tick.
	wakeup      time.Duration
	silentUntil time.Duration
	faults      []*activeFault
	readings    []openReading
}

// openReading is a reading that is not in the record yet.
type openReading struct {
	interval uint32
	wh       int64
	// firstSentMs is 0 until the first transmission.
	firstSentMs int64
}

func (m *simulatedMeter) bootMeter() {
	hook := m.neighborhood.hook
	hook.SyncSlot = m.syncID
	machine, err := meter.New(meter.Config{
		Deployment: m.shard.fleet.Deployment, Route: m.route, Storage: &m.storage,
		Cache: m.neighborhood.cache, Hook: hook,
	})
	if err != nil {
		m.shard.fleet.Fail(fmt.Errorf("boot meter %s: %w", m.id, err))
		return
	}
	m.machine = machine
	m.stepMachine((*meter.Meter).Tick)
}

func (m *simulatedMeter) takeReading(scenarioInterval int, closeTime time.Duration) {
	f := m.shard.fleet
	interval, timing := f.FirstInterval+uint32(scenarioInterval), f.Deployment.Timing
	if interval < m.fromInterval || (m.untilInterval != 0 && interval >= m.untilInterval) {
		return
	}
	localCloseTime := closeTime - f.Scenario.DrawMeterSkew(m.drawIndex)
	wh, ok := f.Scenario.DrawReading(m.drawIndex, scenarioInterval)
	if !ok {
		m.silentUntil = localCloseTime + timing.Interval
		return
	}
	m.readings = append(m.readings, openReading{interval: interval, wh: wh})
	arrival := localCloseTime + f.Scenario.DrawArrival(m.drawIndex, scenarioInterval)
	m.shard.events.pushEvent(arrival, func() {
		m.shard.usage.SimulatorLagMaxMs = max(m.shard.usage.SimulatorLagMaxMs, (f.readClock() - arrival).Milliseconds())
		m.stepMachine(func(machine *meter.Meter, now meter.Time, output *meter.Output) error {
			return machine.Record(now, meter.Reading{Interval: interval, Wh: wh, Duration: timing.Interval}, output)
		})
	})
}

func (m *simulatedMeter) receiveDatagram(datagram []byte) {
	if !m.isDark() {
		m.stepMachine(func(machine *meter.Meter, now meter.Time, output *meter.Output) error {
			return machine.Receive(now, datagram, output)
		})
	}
}

// stepMachine gives the state machine one input, and carries out its output.
func (m *simulatedMeter) stepMachine(input func(*meter.Meter, meter.Time, *meter.Output) error) {
	if m.machine == nil {
		return
	}
	s, f := m.shard, m.shard.fleet
	monotonic := f.readClock()
	now := meter.Time{Wall: f.convertToWall(monotonic + f.Scenario.DrawMeterSkew(m.drawIndex)), Monotonic: monotonic}
	s.output.Reset()
	if err := input(m.machine, now, &s.output); err != nil {
		f.Fail(fmt.Errorf("meter %s: %w", m.id, err))
	}
	if due, ok := m.machine.NextWakeup(); ok && due < m.wakeup {
		m.wakeup = due
		s.events.pushEvent(due, func() {
			if m.wakeup == due {
				m.wakeup = never
				m.stepMachine((*meter.Meter).Tick)
			}
		})
	}
	for _, event := range s.output.Events {
		m.handleEvent(event)
	}
	if len(s.output.Datagrams) > 0 && !m.isDark() {
		for _, datagram := range s.output.Datagrams {
			m.sendDatagram(datagram)
		}
	}
}

func (m *simulatedMeter) findReading(interval uint32) int {
	return slices.IndexFunc(m.readings, func(r openReading) bool { return r.interval == interval })
}

func (m *simulatedMeter) sendDatagram(datagram meter.Datagram) {
	if index := m.findReading(datagram.Interval); datagram.IsReport && index >= 0 &&
		m.readings[index].firstSentMs == 0 {
		m.readings[index].firstSentMs = time.Now().UnixMilli()
	}
	s := m.shard
	data, copyCount := m.applyTransmitFaults(datagram)
	deliver := func() {
		s.socket.Send(datagram.Address, data)
	}
	for range copyCount {
		s.transmitDatagram(&s.outbound, m.neighborhood.mesh, data, deliver)
	}
}

func (m *simulatedMeter) handleEvent(event meter.Event) {
	if event.Err != nil {
		slog.Debug("meter dropped a reading or refused a request", "meter", m.id, "interval", event.Interval, "error",
			event.Err)
	}
	switch event.Kind {
	case meter.EventAcked, meter.EventTooLate, meter.EventDropped:
		if index := m.findReading(event.Interval); index >= 0 {
			m.finishReading(index, event.Kind == meter.EventAcked)
		}
	case meter.EventSetUp:
		m.shard.finishSetup(m)
	case meter.EventRetired:
		m.machine = nil
	default:
	}
}

// finishReading moves m.readings[index] to the record.
func (m *simulatedMeter) finishReading(index int, isAcked bool) {
	f, reading := m.shard.fleet, m.readings[index]
	m.readings = slices.Delete(m.readings, index, index+1)
	line := record.Reading{
		Neighborhood: m.neighborhood.ID, Meter: m.id, Interval: int(reading.interval - f.FirstInterval), Wh: reading.wh,
	}
	if reading.firstSentMs != 0 {
		line.FirstSentMs = &reading.firstSentMs
	}
	if isAcked {
		line.AckedMs = new(time.Now().UnixMilli())
		f.ackedCount.Add(1)
		for _, fault := range m.faults {
			fault.awaitsAck = false
		}
	}
	m.shard.recordReading(line)
}
