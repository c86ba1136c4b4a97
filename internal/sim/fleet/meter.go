package fleet

import (
	"fmt"
	"log/slog"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/sim/events"
	"fogsum.example/fogsum/internal/sim/scenario"
	"fogsum.example/fogsum/meter"
)

// simulatedMeter is the hardware around one meter.Meter: sensor, clock, flash
// memory and radio.
type simulatedMeter struct {
	id           string
	neighborhood *neighborhood
	shard        *shard
	collector    *collector
	// linkNumber is the meter's number on its collector's link, or -1 until a meter that joins later is switched on.
	linkNumber int32
	// drawIndex is the meter's coordinate in the scenario's draws.
	drawIndex int
	syncID    uint16
	keySetup  keySetupState
	isSetUp   bool
	// keySeed lets a faulty meter authenticate the datagrams that it damages.
	keySeed [keys.Size]byte
	route   []byte
	label   string
	// The meter takes readings for fromInterval <= t < untilInterval, or
	// without end if untilInterval is 0.
	fromInterval, untilInterval uint32
	// The readings before reactiveUntil have reactive energy.
	reactiveUntil uint32

	storage meter.MemoryStorage
	// machine is nil before the first boot.
	machine *meter.Meter
	// wakeup is the due time of the earliest scheduled Tick.
	wakeup      time.Duration
	silentUntil time.Duration
	faults      []*activeFault
	outages     scenario.SupplyOutages
	readings    []openReading
	// skippedContact is the datagram that stands for the contacts between key setup and the first close, or nil.
	skippedContact []byte
	// countedMessages is nil on a link without a limit.
	countedMessages []messageKey
}

type meterInput func(*meter.Meter, meter.Time, *meter.Output) error

func (m *simulatedMeter) bootMeter() {
	hook := m.neighborhood.hook
	hook.SyncSlot = m.syncID
	config := meter.Config{
		Deployment: m.shard.fleet.Deployment, Route: m.route, Storage: &m.storage,
		Cache: m.neighborhood.cache, Hook: hook, MaxReadingWh: m.shard.fleet.Scenario.GetMaxReadingWh(),
		MeasuresReactive: m.neighborhood.HasReactive,
		// The timer is the unskewed simulated time, so it also runs between two runs that share their state.
		Timeline: meter.Timeline{ID: 1, Offset: time.Duration(m.shard.fleet.convertToWall(0).UnixNano())},
	}
	if m.collector.CanRelay(int(m.linkNumber)) {
		config.Topology = m.collector.NewTopology(int(m.linkNumber))
	}
	machine, err := meter.New(config)
	if err != nil {
		m.shard.fleet.Fail(fmt.Errorf("boot meter %s: %w", m.id, err))
		return
	}
	m.machine = machine
	m.tickMachine()
}

func (m *simulatedMeter) tickMachine() { m.stepMachine((*meter.Meter).Tick) }

// stepMachine gives the state machine one input, and carries out its output.
func (m *simulatedMeter) stepMachine(input meterInput) {
	if m.machine == nil {
		return
	}
	s, f := m.shard, m.shard.fleet
	monotonic := s.readClock()
	now := meter.Time{Wall: f.convertToWall(monotonic + f.Scenario.DrawMeterSkew(m.drawIndex)), Monotonic: monotonic}
	s.output.Reset()
	if err := input(m.machine, now, &s.output); err != nil {
		f.Fail(fmt.Errorf("meter %s: %w", m.id, err))
	}
	if due, ok := m.machine.NextWakeup(); ok && due < m.wakeup {
		m.wakeup = due
		s.events.Push(due, func() {
			if m.wakeup == due {
				m.wakeup = events.Never
				m.tickMachine()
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

func (m *simulatedMeter) handleEvent(event meter.Event) {
	if event.Err != nil {
		slog.Debug("meter dropped a reading or refused a request", "meter", m.id, "interval", event.Interval, "error",
			event.Err)
	}
	switch event.Kind {
	case meter.EventAcked, meter.EventTooLate, meter.EventWithheld, meter.EventDropped:
		if index := m.findReading(event.Interval); index >= 0 {
			m.finishReading(index, event.Kind == meter.EventAcked)
		}
	case meter.EventReceipted:
		if index := m.findReading(event.Interval); index >= 0 && m.readings[index].receiptedMs == 0 {
			m.readings[index].receiptedMs = time.Now().UnixMilli()
		}
	case meter.EventSetUp:
		m.shard.finishSetup(m)
	default:
	}
}
