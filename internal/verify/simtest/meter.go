package simtest

import (
	"bytes"
	"cmp"
	"io"
	"net/netip"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/platform/simhook"
	"fogsum.example/fogsum/internal/sim/scenario"
	"fogsum.example/fogsum/meter"
)

// meterNode replaces meter.Client, and takes a reading in every interval.
type meterNode struct {
	process
	index int
	key   *keys.Private
	// These are set when the meter is installed. A reboot may change the port of address.
	collector  *collector
	linkNumber int
	address    netip.AddrPort
	config     meter.Config
	machine    *meter.Meter
	// readings is the meter's own record, by interval.
	readings map[uint32]*reading
	// responses holds the share response sent for each interval.
	responses map[uint32][]byte
	// deliveredChecksums identifies the datagrams that have arrived, in either direction.
	deliveredChecksums map[uint32]bool
	darkUntil          time.Duration
	// impairedUntil is the end of the last fault of the meter itself or its radio.
	impairedUntil time.Duration
	lastLossAt    time.Duration
	hasMoved      bool
	// firstFaultAt is the time at which a test first altered one of its datagrams or its stored secrets, or 0.
	firstFaultAt time.Duration
	// isSourceStalled means that the running meter gets no readings.
	isSourceStalled bool
	// lacksReactive means that its readings have no reactive energy, although the other meters' have.
	lacksReactive bool
	// hasLostSupply is true from the start of one of outages until the meter has recorded it.
	outages       scenario.SupplyOutages
	hasLostSupply bool
}

// reading is what became of one reading.
type reading struct {
	wh         int64
	varh       *int64
	recordedAt time.Duration
	// availableAt is the first time at which the meter had the reading and was not dark.
	availableAt time.Duration
	// arrivedAt is the first time at which a running fog node received the report, or 0.
	arrivedAt time.Duration
	// report is the untagged datagram, once it has been sent to neighborhood.
	report       []byte
	neighborhood uint32
	// holders had fsynced the report at receiptedAt, which is 0 without a receipt.
	holders      []*fogNode
	receiptedAt  time.Duration
	receiptFence uint64
	// isFinished means that the meter has stopped sending it.
	isFinished bool
	finishedAt time.Duration
}

// createMeter creates a meter with a new key. It does not run until installMeter.
func (s *simulation) createMeter() *meterNode {
	key, storage := requireValue(keys.Generate(s.entropy)), meter.NewMemoryStorage()
	requireValue(meter.GenerateIdentity(storage, s.deployment.Root.ComputeID(),
		io.MultiReader(bytes.NewReader(key.Bytes()), s.entropy)))
	return s.addMeter(key, storage)
}

func (s *simulation) addMeter(key *keys.Private, storage meter.Storage) *meterNode {
	index := len(s.meters)
	m := &meterNode{
		index: index, key: key,
		config:   meter.Config{Deployment: s.deployment, Storage: storage, Random: s.entropy},
		readings: map[uint32]*reading{}, responses: map[uint32][]byte{}, deliveredChecksums: map[uint32]bool{},
	}
	m.process = s.newProcess("meter", index, meterEndpoint, m)
	m.clockSkew += drawSignedDuration(s.random, s.MaxMeterClockSkew)
	s.meters = append(s.meters, m)
	s.history.metersByID[m.name] = m
	return m
}

func (m *meterNode) installMeter(n *neighborhood, route []byte) {
	if m.collector == nil {
		c := drawElement(m.sim.random, n.mesh.collectors...)
		c.assignAddress(m, c.AttachMeter(m))
	}
	m.config.Route, m.config.Cache = route, n.cache
	m.config.Hook = simhook.Hook{Accelerator: &n.accelerator}
	m.sim.scheduleAfter(drawDuration(m.sim.random, time.Second), m.startIfDue)
	m.scheduleReading(max(m.sim.getOpenInterval(), m.sim.getFirstRosterInterval()))
}

func (m *meterNode) isInstalled() bool { return m.config.Route != nil }

func (m *meterNode) startProgram() bool {
	m.config.Timeline = meter.Timeline{ID: 1, Offset: m.startedAt}
	m.config.MeasuresReactive = m.measuresReactive()
	m.machine = requireValue(meter.New(m.config))
	m.announceAddress()
	m.tickMachine()
	m.recordOutage()
	return true
}

// announceAddress tells the meter its address, as meter.Client does. It cannot see the one that a NAT gives it.
func (m *meterNode) announceAddress() {
	if m.machine != nil && m.sim.Mesh.NATTimeout == 0 && !m.sim.HidesAddresses {
		m.callMachine(func(now meter.Time, output *meter.Output) error {
			return m.machine.SetLocalAddress(now, m.address, output)
		})
	}
}

func (m *meterNode) stopProgram() {
	m.machine = nil
	if drawChance(m.sim.random, 50) && !m.sim.KeepsPorts {
		m.changePort()
	}
}

func (m *meterNode) markImpaired(until time.Duration) { m.impairedUntil = max(m.impairedUntil, until) }

func (m *meterNode) scheduleReading(interval uint32) {
	s := m.sim
	delay := drawDuration(s.random, cmp.Or(s.Burst, s.Timing.Cutoff*2/3))
	if drawChance(s.random, s.LateReadingPercent) {
		delay = s.Timing.Cutoff*19/20 + drawLogDuration(s.random, s.Timing.Cutoff/64, s.Timing.Cutoff*3/4)
	}
	s.scheduleAt(s.getCloseTime(interval)-m.clockSkew+delay, func() {
		if s.random.IntN(1000) >= s.DropoutPermille && m.isRunning && !m.isSourceStalled {
			m.recordReading(interval)
		}
		m.scheduleReading(interval + 1)
	})
}

func (m *meterNode) recordReading(interval uint32) {
	m.recordValue(interval, m.sim.random.Int64N(8001)-2000)
}

func (m *meterNode) recordValue(interval uint32, wh int64) {
	if m.lacksSupply(interval) {
		return
	}
	s, varh := m.sim, m.deriveVarh(wh)
	m.callMachine(func(now meter.Time, output *meter.Output) error {
		err := m.machine.Record(now, meter.Reading{
			Interval: interval, Wh: wh, Varh: varh, Duration: s.Timing.Interval,
			ClosedAt: s.getCloseTime(interval) - m.clockSkew - m.startedAt,
		}, output)
		m.readings[interval] = &reading{wh: wh, varh: varh, recordedAt: s.now, availableAt: max(s.now, m.darkUntil)}
		return err
	})
}

func (m *meterNode) tickMachine() { m.callMachine(m.machine.Tick) }

func (m *meterNode) callMachine(call func(meter.Time, *meter.Output) error) {
	var output meter.Output
	requireNoError(call(meter.Time{Wall: m.getWallTime(), Monotonic: m.getMonotonicTime()}, &output))
	requireNoError(m.machine.CheckInvariants())
	for _, datagram := range output.Datagrams {
		if datagram.IsLinkLocal {
			m.sendToNeighbor(datagram)
		} else {
			m.sendUplink(datagram)
		}
	}
	for _, event := range output.Events {
		m.sim.observeMeterEvent(m, event)
	}
	if wakeup, isSet := m.machine.NextWakeup(); isSet {
		m.setTimer(wakeup, m.tickMachine)
	}
}
