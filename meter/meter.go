// Package meter is the smart meter's side of fogsum: it encrypts and reports
// readings, and, if the roster makes it a share holder, helps to unmask totals.
//
// Meter is a state machine. It takes readings, datagrams and time, and returns
// datagrams, events and its next wake-up time. It starts no goroutine, and its
// only I/O is its Storage. Client runs one on a UDP socket.
//
// Neither the servers nor the wall clock are trusted. A household's privacy
// rests on these rules, which the meter enforces by itself. The packages are under meter/internal.
//
//  1. It accepts only a roster signed under the root that it has pinned,
//     and never an older version of an epoch than one it has accepted, except
//     under a later certificate of the authority (package install).
//  2. It produces one report per interval, ever (packages history and outbox).
//  3. As a holder, it answers for one included set per interval, ever (package holder).
//  4. It answers only if that set meets the roster's limits (package holder).
//  5. It never evicts by the wall clock, and refuses intervals that are evicted
//     or far in the future (packages history and holder).
//  6. It reports only an interval that lasted about its full length on a
//     monotonic timer, with supply for at least half of it (package intake).
//  7. Its pads come from a key that serves one epoch, or several that begin
//     within days, and that it erases by its own timer (packages keyring and retention).
//  8. Its long-term key is lost with its state, and erased only by Retire (package device).
//
// It also encrypts a reading only once the center's time has confirmed its interval, so that a wrong
// clock puts no energy into another interval's total (package gate).
package meter

import (
	"cmp"
	cryptorand "crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"time"

	"fogsum.example/fogsum/internal/platform/simhook"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/deploymentfile"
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
	"fogsum.example/fogsum/meter/internal/retention"
	"fogsum.example/fogsum/meter/internal/rosterclient"
	"fogsum.example/fogsum/meter/internal/routes"
	"fogsum.example/fogsum/meter/internal/state"
	"fogsum.example/fogsum/meter/internal/step"
	"fogsum.example/fogsum/meter/internal/transmit"
	"fogsum.example/fogsum/meter/internal/verifier"
)

// Deployment holds the public constants of an installation: its ID, its trust
// anchors and its timing. LoadDeployment reads it from the deployment file.
type Deployment = deployment.Deployment

// Timing is a deployment's interval grid.
type Timing = deployment.Timing

// LoadDeployment reads and validates the deployment file at path.
func LoadDeployment(path string) (*Deployment, error) { return deploymentfile.Load(path) }

// Cache lets the meters of one neighborhood that run in one process verify and
// store each public object once. It holds no secret, a hit requires identical
// input bytes and the same *Deployment, and it is safe for concurrent use.
type Cache = verifier.Cache

// NewCache returns an empty cache.
func NewCache() *Cache { return &Cache{} }

// Topology is what a mesh network stack must offer for a meter to relay reports.
type Topology interface {
	// GetParent returns the link-local address and fogsum port of the next hop toward the
	// border router. It returns false if that is the border router, or if the meter has never had a parent. While the
	// stack has lost its parent, return the last one. Call Meter.Tick when the result changes.
	GetParent() (parent netip.AddrPort, ok bool)
}

// NeighborTable is a Topology whose stack also names other neighbors. The meter then replaces a silent parent within
// seconds, where the stack's own repair can take most of a minute.
type NeighborTable interface {
	Topology
	// GetLinkLocalAddress returns the address by which the neighbors know this meter.
	GetLinkLocalAddress() netip.Addr
	// ListNeighbors returns the link-local addresses, with the fogsum port, to which the stack can send. The best
	// candidates for a parent come first. The list may have dead neighbors, children, the parent and meters that do not
	// relay. It is called only while the meter looks for a parent.
	ListNeighbors() []netip.AddrPort
	// IsComplete reports whether ListNeighbors has the stack's whole table, and not only a secondary parent. The fog
	// then relies on the meter to find a path, and the children of the border router elect few heads. The result must
	// not change.
	IsComplete() bool
}

// Config configures a Meter.
type Config struct {
	Deployment *Deployment
	// Route is the signed route of the meter's neighborhood. Once the meter has
	// stored a route, it is optional, and is ignored if the meter has a newer
	// one or has moved to another neighborhood.
	Route []byte
	// Storage holds the key made by GenerateIdentity.
	Storage Storage
	// Random is the source for encryption and jitter. The default is
	// crypto/rand. A predictable source is for tests only.
	Random io.Reader
	// ReportSpread is the period after the close over which the meters of a mesh spread their
	// first attempts, until a fog node has assigned one. With 0, Record sends at once until then.
	ReportSpread time.Duration
	// MaxReadingWh bounds the magnitude of a reading, so that a cumulative register or
	// a wrong unit cannot enter a total. Zero selects DefaultMaxReadingWh.
	MaxReadingWh int64
	// Timeline is the timer on which readings are stamped. Firmware must give one that runs without power.
	Timeline Timeline
	// Topology is optional. With it, the meter relays its neighbors' reports. It should be a NeighborTable.
	Topology Topology

	// Cache is optional, and useful only to a process that runs many meters.
	Cache *Cache
	// Hook is for this module's simulators. Leave it unset.
	Hook simhook.Hook
}

// Meter is one meter and share holder. It is not safe for concurrent use.
type Meter struct {
	// Each component refers only to those above it.
	device      *device.Device
	directory   *membership.Directory
	history     *history.History
	gate        *gate.Gate
	outbox      *outbox.Outbox
	link        *link.Link
	transmitter *transmit.Transmitter
	holder      *holder.Holder
	keyring     *keyring.Keyring
	routes      *routes.Acceptor
	rosters     *rosterclient.Client
	anchors     *anchor.Fetcher
	eraser      *retention.Eraser
	intake      *intake.Intake
	dispatcher  *dispatch.Dispatcher
	monitor     *monitor.Monitor

	droppedCount uint64
	hasTicked    bool
}

// New starts a meter from the state in config.Storage. Call Tick next.
func New(config Config) (*Meter, error) {
	if config.MaxReadingWh < 0 || config.MaxReadingWh > MaxReadingWh {
		return nil, fmt.Errorf("MaxReadingWh is %d, expected 0 to %d", config.MaxReadingWh, MaxReadingWh)
	}
	if config.Deployment == nil || config.Storage == nil {
		return nil, errors.New("meter.Config needs Deployment and Storage")
	}
	if err := config.Deployment.Validate(); err != nil {
		return nil, fmt.Errorf("deployment: %w", err)
	}
	config.Random = selectRandom(config.Random)
	var seed [16]byte
	if _, err := io.ReadFull(config.Random, seed[:]); err != nil {
		return nil, fmt.Errorf("read jitter seed: %w", err)
	}
	if timeline := &config.Timeline; timeline.ID == 0 {
		timeline.ID, timeline.IsBridged = gate.HashName(string(seed[:])), true
	}
	m := assembleComponents(config)
	m.device.Timers.SeedJitter(binary.BigEndian.Uint64(seed[:]), binary.BigEndian.Uint64(seed[8:]))
	for _, load := range []func() error{
		m.device.Load, func() error { return m.link.Load(config.ReportSpread) }, m.directory.Load, m.rosters.Load,
		m.history.Load, func() error { return m.gate.Load(&m.device.Store, m.device.Uptime.CountIntervals()) },
		m.outbox.Load, m.holder.Load,
	} {
		if err := load(); err != nil {
			return nil, err
		}
	}
	if len(config.Route) > 0 {
		if err := m.routes.AcceptConfigured(config.Route); err != nil {
			return nil, fmt.Errorf("route: %w", err)
		}
	}
	if len(m.directory.Neighborhoods) == 0 {
		return nil, errors.New("meter has no stored route, so it needs its neighborhood's route")
	}
	m.rosters.SyncForEnrollment()
	m.anchors.JoinFirstSetup()
	return m, nil
}

// assembleComponents returns a meter that has loaded nothing.
func assembleComponents(config Config) *Meter {
	d := &device.Device{Deployment: config.Deployment, Random: config.Random, Store: state.NewStore(config.Storage)}
	var reportRelay *relay.Relay
	if config.Topology != nil {
		reportRelay = relay.New(config.Topology)
	}
	if reportRelay.HasAlternateParents() {
		d.HostCapabilities = wire.CapabilityAlternateParents
	}
	m := &Meter{device: d, history: history.New(d)}
	m.gate = gate.New(&d.Deployment.Timing, gate.Timeline(config.Timeline))
	m.directory = membership.New(d, verifier.Verifier{
		Deployment: d.Deployment, Cache: config.Cache, Accelerator: config.Hook.Accelerator,
	}, reportRelay != nil)
	m.outbox = outbox.New(m.directory, m.history, m.gate)
	m.link = link.New(m.directory, m.history, m.outbox, reportRelay)
	m.transmitter = transmit.New(m.directory, m.history, m.outbox, m.link, reportRelay)
	m.holder = holder.New(m.directory, m.history, m.outbox, m.link, m.transmitter)
	m.keyring, m.routes = keyring.New(m.directory), routes.New(m.directory)
	m.rosters = rosterclient.New(rosterclient.Components{
		Device: d, Directory: m.directory, Outbox: m.outbox, Link: m.link, Transmitter: m.transmitter, Holder: m.holder,
		Keyring: m.keyring, Installer: install.New(m.directory, m.keyring, m.outbox, m.holder), Routes: m.routes,
		Hook: config.Hook,
	})
	m.anchors, m.eraser = anchor.New(m.gate, m.rosters), retention.New(m.history, m.gate, m.rosters)
	m.intake = intake.New(intake.Components{
		Device: d, Directory: m.directory, History: m.history, Gate: m.gate, Outbox: m.outbox, Link: m.link,
		Transmitter: m.transmitter, Rosters: m.rosters, Anchors: m.anchors, Eraser: m.eraser,
	}, cmp.Or(config.MaxReadingWh, DefaultMaxReadingWh))
	m.dispatcher, m.monitor = dispatch.New(m.intake, m.holder), monitor.New(m.rosters)
	return m
}

func selectRandom(random io.Reader) io.Reader {
	if random == nil {
		return cryptorand.Reader
	}
	return random
}

// NextWakeup returns the monotonic time at which Tick must be called, or false
// if no timer is running. Every call to Record, Receive or Tick may change it.
func (m *Meter) NextWakeup() (monotonic time.Duration, ok bool) {
	wakeup := m.device.Timers.GetWakeup()
	return wakeup, m.device.Store.Err() == nil && wakeup != step.Never
}

// Tick performs the work that is due. Extra calls are harmless, and one should
// follow a step of the wall clock.
func (m *Meter) Tick(now Time, out *Output) error {
	if err := m.device.Store.Err(); err != nil {
		return err
	}
	stepTime := step.Time(now)
	if !m.hasTicked {
		m.hasTicked = true
		quietUntil := m.link.StartQuietPeriod(stepTime)
		m.transmitter.AnnounceUnknownAddress(stepTime)
		m.rosters.ScheduleStartSync(stepTime, quietUntil)
	}
	m.rosters.HandleClockStep(stepTime)
	if err := m.rosters.FinishDeferredDownloads(stepTime, (*step.Output)(out)); err != nil {
		return err
	}
	return m.performDueWork(stepTime, (*step.Output)(out))
}

// performDueWork ends every call that has changed the state. It runs the components in a fixed order, and each
// schedules its wake-up again.
func (m *Meter) performDueWork(now step.Time, out *step.Output) error {
	if err := m.device.Store.Err(); err != nil {
		return err
	}
	m.device.Timers.ClearWakeup()
	m.directory.ObserveTime(now)
	if err := m.eraser.EraseExpired(now, out); err != nil {
		return err
	}
	if err := m.intake.EncryptWaitingReadings(now, out); err != nil {
		return err
	}
	if err := m.rosters.CompleteRevocation(now); err != nil {
		return err
	}
	m.transmitter.SendAnnouncements(now, out)
	if !m.link.IsQuiet(now) {
		m.rosters.StartDueSyncs(now)
		for _, n := range m.directory.Neighborhoods {
			m.rosters.GetSyncer(n).SendRequests(now, out)
			for _, e := range n.Epochs {
				m.transmitter.SendOffsets(now, e, out)
			}
			m.transmitter.SendPolls(now, n, out)
		}
		m.anchors.SendRequest(now, out)
		m.transmitter.SendReports(now, out)
	}
	m.transmitter.SendRelayed(now, out)
	m.transmitter.ExpediteAnnouncements(now)
	m.monitor.Update(now, out)
	if !m.link.IsSetUp() && m.IsSetUp() {
		m.link.Apply(link.SetupCompleted)
		out.AddEvent(EventSetUp, 0, nil)
	}
	return nil
}

// IsSetUp reports whether key setup is complete for every roster that the meter
// knows of: it is enrolled, a fog node has stored its share offsets, and, as a
// holder, it has derived its pads. The first key setup also gets the center's time.
func (m *Meter) IsSetUp() bool {
	for e := range m.directory.IterateEpochs {
		if e.HasUnsentOffsets {
			return false
		}
	}
	return m.directory.CountEnrolledEpochs() > 0 && !m.rosters.HasOutstandingRoster() && !m.anchors.BlocksSetup()
}

// Receive processes a datagram from any source, and does not retain it. A
// malformed or forged datagram is dropped, and is not an error. A replayed request
// gets the same report or share response as before.
func (m *Meter) Receive(now Time, datagram []byte, out *Output) error {
	if err := m.device.Store.Err(); err != nil {
		return err
	}
	isAccepted, err := m.dispatcher.Receive(step.Time(now), datagram, (*step.Output)(out))
	if err != nil {
		return err
	}
	return m.finishReceipt(now, isAccepted, out)
}

// ReceiveFrom is Receive for a meter with a Topology, which answers its neighbors at source.
func (m *Meter) ReceiveFrom(now Time, source netip.AddrPort, datagram []byte, out *Output) error {
	if m.device.Store.Err() != nil || !wire.IsLinkLocal(datagram) {
		return m.Receive(now, datagram, out)
	}
	isAccepted, err := m.dispatcher.ReceiveLinkLocal(step.Time(now), source, datagram, (*step.Output)(out))
	if err != nil {
		return err
	}
	return m.finishReceipt(now, isAccepted, out)
}

func (m *Meter) finishReceipt(now Time, isAccepted bool, out *Output) error {
	if !isAccepted {
		m.droppedCount++
		return nil
	}
	return m.performDueWork(step.Time(now), (*step.Output)(out))
}

// DroppedCount returns the number of datagrams that failed authentication.
func (m *Meter) DroppedCount() uint64 { return m.droppedCount }

// SetLocalAddress is Tick, and tells the meter from which IP address and UDP port it sends. Call it
// before the first Tick, and whenever either changes.
func (m *Meter) SetLocalAddress(now Time, address netip.AddrPort, out *Output) error {
	if err := m.device.Store.Err(); err != nil {
		return err
	}
	if err := m.transmitter.SetLocalAddress(step.Time(now), address); err != nil {
		return err
	}
	return m.Tick(now, out)
}

// UpdateRoute installs a signed route that arrived outside the meter link, for
// example from a head-end system. It ignores one that is not newer than the
// stored route. Call Tick next.
func (m *Meter) UpdateRoute(route []byte) error {
	if err := m.device.Store.Err(); err != nil {
		return err
	}
	return m.routes.AcceptConfigured(route)
}

// CheckInvariants returns an error if the meter's memory contradicts itself or its storage, which only a bug can
// cause. Tests call it between other calls. It returns nil once the meter has stopped.
func (m *Meter) CheckInvariants() error {
	if m.device.Store.Err() != nil {
		return nil
	}
	return errors.Join(m.directory.CheckInvariants(), m.history.CheckInvariants(),
		m.gate.CheckInvariants(&m.device.Store), m.outbox.CheckInvariants(), m.transmitter.CheckInvariants(),
		m.holder.CheckInvariants(), m.keyring.CheckInvariants(), m.rosters.CheckInvariants())
}
