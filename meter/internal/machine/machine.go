// Package machine constructs the components of a meter, and runs them in order. It is the whole state machine:
// package meter adds only the public types, the socket and the files.
package machine

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"time"

	"fogsum.example/fogsum/internal/platform/simhook"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter/internal/anchor"
	"fogsum.example/fogsum/meter/internal/device"
	"fogsum.example/fogsum/meter/internal/dispatch"
	"fogsum.example/fogsum/meter/internal/gate"
	"fogsum.example/fogsum/meter/internal/history"
	"fogsum.example/fogsum/meter/internal/holder"
	"fogsum.example/fogsum/meter/internal/install"
	"fogsum.example/fogsum/meter/internal/intake"
	"fogsum.example/fogsum/meter/internal/keyring"
	"fogsum.example/fogsum/meter/internal/link"
	"fogsum.example/fogsum/meter/internal/membership"
	"fogsum.example/fogsum/meter/internal/monitor"
	"fogsum.example/fogsum/meter/internal/outbox"
	"fogsum.example/fogsum/meter/internal/relay"
	"fogsum.example/fogsum/meter/internal/rendezvous"
	"fogsum.example/fogsum/meter/internal/retention"
	"fogsum.example/fogsum/meter/internal/rosterclient"
	"fogsum.example/fogsum/meter/internal/routes"
	"fogsum.example/fogsum/meter/internal/state"
	"fogsum.example/fogsum/meter/internal/step"
	"fogsum.example/fogsum/meter/internal/supply"
	"fogsum.example/fogsum/meter/internal/transmit"
	"fogsum.example/fogsum/meter/internal/verifier"
)

// Config is meter.Config after its validation, without a zero that selects a default.
type Config struct {
	Deployment       *deployment.Deployment
	Route            []byte
	Storage          state.Storage
	Random           io.Reader
	ReportSpread     time.Duration
	MaxReadingWh     int64
	MeasuresReactive bool
	Timeline         gate.Timeline
	Topology         relay.Topology
	Cache            *verifier.Cache
	Hook             simhook.Hook
}

// Machine is one meter.
type Machine struct {
	// Each component refers only to those above it.
	Device      *device.Device
	Directory   *membership.Directory
	History     *history.History
	Gate        *gate.Gate
	Outbox      *outbox.Outbox
	Link        *link.Link
	Transmitter *transmit.Transmitter
	Holder      *holder.Holder
	Keyring     *keyring.Keyring
	Routes      *routes.Acceptor
	Rosters     *rosterclient.Client
	Anchors     *anchor.Fetcher
	Rendezvous  *rendezvous.Client
	Eraser      *retention.Eraser
	Supply      *supply.Sender
	Intake      *intake.Intake
	Dispatcher  *dispatch.Dispatcher
	Monitor     *monitor.Monitor

	droppedCount uint64
	hasTicked    bool
}

// New loads a meter from config.Storage.
func New(config Config) (*Machine, error) {
	var seed [16]byte
	if _, err := io.ReadFull(config.Random, seed[:]); err != nil {
		return nil, fmt.Errorf("read jitter seed: %w", err)
	}
	if timeline := &config.Timeline; timeline.ID == 0 {
		timeline.ID, timeline.IsBridged = gate.HashName(string(seed[:])), true
	}
	m := assembleComponents(config)
	m.Device.Timers.SeedJitter(binary.BigEndian.Uint64(seed[:]), binary.BigEndian.Uint64(seed[8:]))
	for _, load := range []func() error{
		m.Device.Load, func() error { return m.Link.Load(config.ReportSpread) }, m.Directory.Load, m.Rosters.Load,
		m.History.Load, func() error { return m.Gate.Load(&m.Device.Store, m.Device.Uptime.CountIntervals()) },
		m.Outbox.Load, m.Holder.Load, m.Supply.Load,
	} {
		if err := load(); err != nil {
			return nil, err
		}
	}
	if len(config.Route) > 0 {
		if err := m.Routes.AcceptConfigured(config.Route); err != nil {
			return nil, fmt.Errorf("route: %w", err)
		}
	}
	if len(m.Directory.Neighborhoods) == 0 {
		return nil, errors.New("meter has no stored route, so it needs its neighborhood's route")
	}
	m.Rosters.SyncForEnrollment()
	m.Anchors.JoinFirstSetup()
	return m, nil
}

// assembleComponents returns a meter that has loaded nothing.
func assembleComponents(config Config) *Machine {
	d := &device.Device{Deployment: config.Deployment, Random: config.Random, Store: state.NewStore(config.Storage)}
	var reportRelay *relay.Relay
	if config.Topology != nil {
		reportRelay = relay.New(config.Topology)
	}
	if reportRelay.HasAlternateParents() {
		d.HostCapabilities = wire.CapabilityAlternateParents
	}
	if config.MeasuresReactive {
		d.HostCapabilities |= wire.CapabilityReactive
	}
	m := &Machine{Device: d, History: history.New(d)}
	m.Gate = gate.New(&d.Deployment.Timing, config.Timeline)
	m.Directory = membership.New(d, verifier.Verifier{
		Deployment: d.Deployment, Cache: config.Cache, Accelerator: config.Hook.Accelerator,
	}, reportRelay != nil)
	m.Outbox = outbox.New(m.Directory, m.History, m.Gate)
	m.Link = link.New(m.Directory, m.History, m.Outbox, reportRelay)
	m.Transmitter = transmit.New(m.Directory, m.History, m.Outbox, m.Link, reportRelay)
	m.Holder = holder.New(m.Directory, m.History, m.Gate, m.Outbox, m.Link, m.Transmitter)
	m.Keyring, m.Routes = keyring.New(m.Directory), routes.New(m.Directory)
	m.Rosters = rosterclient.New(rosterclient.Components{
		Device: d, Directory: m.Directory, Outbox: m.Outbox, Link: m.Link, Transmitter: m.Transmitter, Holder: m.Holder,
		Keyring: m.Keyring, Installer: install.New(m.Directory, m.Keyring, m.Outbox, m.Holder), Routes: m.Routes,
		Gate: m.Gate, Hook: config.Hook,
	})
	m.Anchors, m.Eraser = anchor.New(m.Gate, m.Rosters), retention.New(m.History, m.Gate, m.Rosters)
	m.Supply = supply.New(m.Directory, m.History, m.Gate, m.Link)
	m.Intake = intake.New(intake.Components{
		Device: d, Directory: m.Directory, History: m.History, Gate: m.Gate, Outbox: m.Outbox, Link: m.Link,
		Transmitter: m.Transmitter, Rosters: m.Rosters, Anchors: m.Anchors, Eraser: m.Eraser, Supply: m.Supply,
	}, config.MaxReadingWh)
	m.Rendezvous = rendezvous.New(m.Rosters)
	m.Dispatcher, m.Monitor = dispatch.New(m.Intake, m.Holder, m.Rendezvous), monitor.New(m.Rosters)
	return m
}

// NextWakeup is Meter.NextWakeup.
func (m *Machine) NextWakeup() (monotonic time.Duration, ok bool) {
	wakeup := m.Device.Timers.GetWakeup()
	return wakeup, m.Device.Store.Err() == nil && wakeup != step.Never
}

// Tick is Meter.Tick.
func (m *Machine) Tick(now step.Time, out *step.Output) error {
	if err := m.Device.Store.Err(); err != nil {
		return err
	}
	if !m.hasTicked {
		m.hasTicked = true
		quietUntil := m.Link.StartQuietPeriod(now)
		m.Transmitter.AnnounceUnknownAddress(now)
		m.Rosters.ScheduleStartSync(now, quietUntil)
	}
	m.Rosters.HandleClockStep(now)
	if err := m.Rosters.FinishDeferredDownloads(now, out); err != nil {
		return err
	}
	return m.performDueWork(now, out)
}

// performDueWork ends every call that has changed the state. It runs the components in a fixed order, and each
// schedules its wake-up again.
func (m *Machine) performDueWork(now step.Time, out *step.Output) error {
	if err := m.Device.Store.Err(); err != nil {
		return err
	}
	m.Device.Timers.ClearWakeup()
	m.Directory.ObserveTime(now)
	if err := m.Eraser.EraseExpired(now, out); err != nil {
		return err
	}
	m.Rosters.LimitConfirmations()
	if err := m.Intake.EncryptWaitingReadings(now, out); err != nil {
		return err
	}
	if err := m.Rosters.CompleteRevocation(now); err != nil {
		return err
	}
	m.Transmitter.SendAnnouncements(now, out)
	if !m.Link.IsQuiet(now) {
		m.Rosters.StartDueSyncs(now)
		for _, n := range m.Directory.Neighborhoods {
			m.Rosters.GetSyncer(n).SendRequests(now, out)
			for _, e := range n.Epochs {
				m.Transmitter.SendOffsets(now, e, out)
			}
			m.Transmitter.SendPolls(now, n, out)
		}
		m.Anchors.SendRequest(now, out)
		m.Transmitter.SendReports(now, out)
		if err := m.Rendezvous.SendRequests(now, out); err != nil {
			return err
		}
		if err := m.Supply.SendStatement(now, out); err != nil {
			return err
		}
	}
	m.Transmitter.SendRelayed(now, out)
	m.Transmitter.ExpediteAnnouncements(now)
	m.Monitor.Update(now, out)
	if !m.Link.IsSetUp() && m.IsSetUp() {
		m.Link.Apply(link.SetupCompleted)
		out.AddEvent(step.EventSetUp, 0, nil)
	}
	return nil
}

// IsSetUp is Meter.IsSetUp.
func (m *Machine) IsSetUp() bool {
	for e := range m.Directory.IterateEpochs {
		if e.HasUnsentOffsets {
			return false
		}
	}
	return m.Directory.CountEnrolledEpochs() > 0 && !m.Rosters.HasOutstandingRoster() && !m.Anchors.BlocksSetup()
}

// Record is Meter.Record.
func (m *Machine) Record(now step.Time, reading intake.Reading, out *step.Output) error {
	if err := m.Device.Store.Err(); err != nil {
		return err
	}
	isNew, err := m.Intake.Record(now, reading, out)
	isAccepted := isNew && err == nil
	if reading.Outage > 0 && (isAccepted || errors.Is(err, intake.ErrNoSupply)) {
		err = cmp.Or(m.Supply.RecordOutage(reading.Interval), err)
	}
	if !isAccepted || err != nil {
		return err
	}
	return m.performDueWork(now, out)
}

// RecordOutage is Meter.RecordOutage.
func (m *Machine) RecordOutage(now step.Time, interval uint32, out *step.Output) error {
	if err := m.Device.Store.Err(); err != nil {
		return err
	}
	if err := m.Supply.RecordOutage(interval); err != nil {
		return err
	}
	return m.performDueWork(now, out)
}

// ObserveSourceClock is Meter.ObserveSourceClock. The clock with clockID showed instant at the monotonic time readAt.
func (m *Machine) ObserveSourceClock(
	now step.Time, clockID string, instant time.Time, readAt time.Duration, out *step.Output,
) error {
	if err := m.Device.Store.Err(); err != nil || !m.Gate.HasSourceClock() {
		return err
	}
	if err := m.Intake.SampleSourceClock(readAt, instant, gate.HashName(clockID)); err != nil {
		return err
	}
	return m.performDueWork(now, out)
}

// Receive is Meter.Receive.
func (m *Machine) Receive(now step.Time, datagram []byte, out *step.Output) error {
	if err := m.Device.Store.Err(); err != nil {
		return err
	}
	isAccepted, err := m.Dispatcher.Receive(now, datagram, out)
	if err != nil {
		return err
	}
	return m.finishReceipt(now, isAccepted, out)
}

// ReceiveFrom is Meter.ReceiveFrom.
func (m *Machine) ReceiveFrom(now step.Time, source netip.AddrPort, datagram []byte, out *step.Output) error {
	if m.Device.Store.Err() != nil || !wire.IsLinkLocal(datagram) {
		return m.Receive(now, datagram, out)
	}
	isAccepted, err := m.Dispatcher.ReceiveLinkLocal(now, source, datagram, out)
	if err != nil {
		return err
	}
	return m.finishReceipt(now, isAccepted, out)
}

func (m *Machine) finishReceipt(now step.Time, isAccepted bool, out *step.Output) error {
	if !isAccepted {
		m.droppedCount++
		return nil
	}
	return m.performDueWork(now, out)
}

// DroppedCount is Meter.DroppedCount.
func (m *Machine) DroppedCount() uint64 { return m.droppedCount }

// SetLocalAddress is Meter.SetLocalAddress.
func (m *Machine) SetLocalAddress(now step.Time, address netip.AddrPort, out *step.Output) error {
	if err := m.Device.Store.Err(); err != nil {
		return err
	}
	if err := m.Transmitter.SetLocalAddress(now, address); err != nil {
		return err
	}
	return m.Tick(now, out)
}

// UpdateRoute is Meter.UpdateRoute.
func (m *Machine) UpdateRoute(route []byte) error {
	if err := m.Device.Store.Err(); err != nil {
		return err
	}
	return m.Routes.AcceptConfigured(route)
}

// CheckInvariants is Meter.CheckInvariants.
func (m *Machine) CheckInvariants() error {
	if m.Device.Store.Err() != nil {
		return nil
	}
	return errors.Join(m.Directory.CheckInvariants(), m.History.CheckInvariants(),
		m.Gate.CheckInvariants(&m.Device.Store), m.Outbox.CheckInvariants(), m.Transmitter.CheckInvariants(),
		m.Holder.CheckInvariants(), m.Keyring.CheckInvariants(), m.Rosters.CheckInvariants())
}

// Stop drops all state from memory, the keys included, and makes every later call return err.
func (m *Machine) Stop(err error) {
	*m = *assembleComponents(Config{Deployment: m.Device.Deployment, Storage: m.Device.Store.GetStorage()})
	m.Device.Store.Stop(err)
}
