package fleet

import (
	"fmt"
	"log/slog"
	"net/netip"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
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
	// machine is nil before the first boot.
	machine *meter.Meter
	// wakeup is the due time of the earliest scheduled Tick.
	wakeup      time.Duration
	silentUntil time.Duration
	faults      []*activeFault
	readings    []openReading
	// bindingExpiries is nil without a NAT, and countedMessages without a bandwidth cap.
	bindingExpiries map[netip.AddrPort]time.Duration
	countedMessages map[messageKey]bool
}

func (m *simulatedMeter) bootMeter() {
	hook := m.neighborhood.hook
	hook.SyncSlot, hook.FirstInterval = m.syncID, m.shard.fleet.FirstInterval
	machine, err := meter.New(meter.Config{
		Deployment: m.shard.fleet.Deployment, Route: m.route, Storage: &m.storage,
		Cache: m.neighborhood.cache, Hook: hook, MaxReadingWh: m.shard.fleet.Scenario.GetMaxReadingWh(),
	})
	if err != nil {
		m.shard.fleet.Fail(fmt.Errorf("boot meter %s: %w", m.id, err))
		return
	}
	m.machine = machine
	m.stepMachine((*meter.Meter).Tick)
}

func (m *simulatedMeter) receiveDatagram(source netip.AddrPort, datagram []byte) {
	if m.isReachableFrom(source) {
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

func (m *simulatedMeter) sendDatagram(datagram meter.Datagram) {
	if index := m.findReading(datagram.Interval); datagram.IsReport && index >= 0 &&
		m.readings[index].firstSentMs == 0 {
		m.readings[index].firstSentMs = time.Now().UnixMilli()
	}
	s, sendTime := m.shard, m.shard.fleet.readClock()
	data, copyCount := m.applyTransmitFaults(datagram)
	deliver := func() {
		s.socket.Send(datagram.Address, data)
		m.refreshBinding(datagram.Address, sendTime)
		if datagram.IsReport && s.fleet.isNodeReachable(datagram.Node) {
			for _, fault := range m.faults {
				fault.awaitsDelivery = false
			}
		}
	}
	for range copyCount {
		m.transmitUnicast(&s.outbound, data, s.fleet.isNodeReachable(datagram.Node), deliver)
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
