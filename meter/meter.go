// Package meter is the smart meter's side of fogsum: it encrypts and reports
// readings, and, if the roster makes it a share holder, helps to unmask totals.
//
// Meter is a state machine. It takes readings, datagrams and time, and returns
// datagrams, events and its next wake-up time. It starts no goroutine, and its
// only I/O is its Storage. Client runs one on a UDP socket.
//
// Neither the servers nor the wall clock are trusted. A household's privacy
// rests on these rules, which the meter enforces by itself:
//
//  1. It accepts only a roster signed under the root that it has pinned,
//     and never an older version of an epoch than one it has accepted, except
//     under a later certificate of the authority (install.go).
//  2. It produces one report per interval, ever (history.go, reporter.go).
//  3. As a holder, it answers for one included set per interval, ever (holder.go).
//  4. It answers only if that set meets the roster's limits (holder.go).
//  5. It never evicts by the wall clock, and refuses intervals that are evicted
//     or far in the future (eviction.go, holder.go).
//  6. It reports only an interval that lasted about its full length on a
//     monotonic timer, with supply for at least half of it (history.go).
//  7. Its pads come from a key that serves one epoch, or several that begin
//     within days, and that it erases by its own timer (epochkey.go, erasure.go).
//  8. Its long-term key is lost with its state, and erased only by Retire (identity.go).
//
// It also encrypts a reading only once the center's time has confirmed its interval, so that a wrong
// clock puts no energy into another interval's total (gate.go).
package meter

import (
	"cmp"
	cryptorand "crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/netip"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/platform/simhook"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter/internal/relay"
)

// Deployment holds the public constants of an installation: its ID, its trust
// anchors and its timing. LoadDeployment reads it from the deployment file.
type Deployment = deployment.Deployment

// Timing is a deployment's interval grid.
type Timing = deployment.Timing

// LoadDeployment reads and validates the deployment file at path.
func LoadDeployment(path string) (*Deployment, error) { return deployment.Load(path) }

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
	// Topology is optional. With it, the meter relays its neighbors' reports.
	Topology Topology

	// Cache is optional, and useful only to a process that runs many meters.
	Cache *Cache
	// Hook is for this module's simulators. Leave it unset.
	Hook simhook.Hook
}

// Meter is one meter and share holder. It is not safe for concurrent use.
type Meter struct {
	deployment   *Deployment
	storage      Storage
	random       io.Reader
	jitter       rand.PCG
	cache        *Cache
	maxReadingWh int64
	hook         simhook.Hook

	key       *keys.Private
	publicKey keys.Public
	// certificateSerial is that of the latest roster that enrolled the meter without an end.
	certificateSerial uint32
	uptime            uptime

	// neighborhoods has more than one element only around a move.
	neighborhoods []*neighborhood

	readingCount int
	evicted      []intervalRange // ascending
	pending      []pendingReport // ascending by interval
	// settled has the deletions of report records that are not committed yet. With defersSettlement, a Client
	// commits them once it has delivered their events, so that a crash loses none.
	settled          []Entry
	defersSettlement bool
	encryptionBatch  encryptionBatch

	// reportedInterval is that of the last reading, or the last closed one if that is later. It selects the link.
	reportedInterval uint32

	holder holderState
	link   linkState
	// relay is nil without a Topology.
	relay *relay.Relay
	// requestedInterval is that of the own report which the request being handled asks for, or 0.
	requestedInterval uint32
	// setupLossScore is that of startSetupAttempt.
	setupLossScore uint16
	// address is not valid before SetLocalAddress.
	address netip.AddrPort

	// clockOrigin is the wall time of monotonic time 0, as of the last Tick.
	clockOrigin time.Time
	gate        labelGate
	anchorFetch anchorFetch

	connection      connection
	statement       capabilityStatement
	droppedCount    uint64
	hasEmittedSetUp bool
	wakeup          time.Duration
	// stopErr is returned by every call once the meter has stopped.
	stopErr error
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
	m := &Meter{
		maxReadingWh: cmp.Or(config.MaxReadingWh, DefaultMaxReadingWh),
		deployment:   config.Deployment, storage: config.Storage, random: selectRandom(config.Random),
		cache: config.Cache, hook: config.Hook,
	}
	var seed [16]byte
	if _, err := io.ReadFull(m.random, seed[:]); err != nil {
		return nil, fmt.Errorf("read jitter seed: %w", err)
	}
	m.jitter.Seed(binary.BigEndian.Uint64(seed[:]), binary.BigEndian.Uint64(seed[8:]))
	m.gate = labelGate{timing: &m.deployment.Timing, timeline: config.Timeline}
	if timeline := &m.gate.timeline; timeline.ID == 0 {
		timeline.ID, timeline.IsBridged = hashName(string(seed[:])), true
	}
	m.link.sendDelay = m.drawJitter(config.ReportSpread)
	if config.Topology != nil {
		m.relay = relay.New(config.Topology)
	}
	for _, load := range []func() error{
		m.loadKey, m.upgradeState, m.checkDeployment, m.loadUptime, m.loadNeighborhoods, m.loadEpochs, m.loadHistory,
		func() error { return m.gate.loadRecords(m.storage) }, m.migrateClockSteps,
		m.loadPendingReports, m.loadAnswers, m.loadCapabilityStatement, m.loadSchedule,
	} {
		if err := load(); err != nil {
			return nil, err
		}
	}
	if len(config.Route) > 0 {
		if err := m.acceptBootstrapRoute(config.Route); err != nil {
			return nil, fmt.Errorf("route: %w", err)
		}
	}
	if len(m.neighborhoods) == 0 {
		return nil, errors.New("meter has no stored route, so it needs its neighborhood's route")
	}
	for _, n := range m.neighborhoods {
		if len(n.epochs) == 0 || !m.hasOpenEnrollment() {
			m.ensureSync(n)
		}
	}
	if m.countEnrolledEpochs() == 0 && !m.gate.hasAnchor() {
		m.anchorFetch.state = fetchForSetup
	}
	return m, nil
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
	return m.wakeup, m.stopErr == nil && m.wakeup != never
}

// Tick performs the work that is due. Extra calls are harmless, and one should
// follow a step of the wall clock.
func (m *Meter) Tick(now Time, out *Output) error {
	if m.stopErr != nil {
		return m.stopErr
	}
	if isFirstTick := m.clockOrigin.IsZero(); isFirstTick {
		m.scheduleSyncAfterStart(now)
	}
	m.handleClockStep(now)
	for _, n := range m.neighborhoods {
		if err := m.finishDownload(now, n, out); err != nil {
			return err
		}
	}
	return m.performDueWork(now, out)
}

func (m *Meter) performDueWork(now Time, out *Output) error {
	if m.stopErr != nil {
		return m.stopErr
	}
	openInterval := m.getOpenInterval(now)
	m.wakeup, m.reportedInterval = never, min(max(m.reportedInterval, openInterval-1), openInterval)
	if err := m.eraseExpired(now, out); err != nil {
		return err
	}
	if err := m.encryptWaitingReadings(now, out); err != nil {
		return err
	}
	if err := m.completeRevocation(now); err != nil {
		return err
	}
	for _, n := range m.neighborhoods {
		m.sendAnnouncement(now, n, out)
	}
	if !m.isQuiet(now) {
		m.syncForIgnoredReport(now)
		m.syncForCapabilities(now)
		for _, n := range m.neighborhoods {
			m.scheduleResetCheck(now, n)
			m.sendSyncRequests(now, n, out)
			for _, e := range n.epochs {
				m.sendOffsets(now, e, out)
			}
			m.sendPolls(now, n, out)
		}
		m.sendAnchorRequest(now, out)
		m.sendReports(now, out)
	}
	if m.relay != nil {
		m.relay.Send(relayHost{m, now, out})
	}
	for _, n := range m.neighborhoods {
		m.expediteAnnouncement(now, n.announcement)
	}
	m.reportConnection(now, out)

	if !m.hasEmittedSetUp && m.IsSetUp() {
		m.hasEmittedSetUp = true
		out.addEvent(EventSetUp, 0, nil)
	}
	return nil
}

// IsSetUp reports whether key setup is complete for every roster that the meter
// knows of: it is enrolled, a fog node has stored its share offsets, and, as a
// holder, it has derived its pads. The first key setup also gets the center's time.
func (m *Meter) IsSetUp() bool {
	for _, n := range m.neighborhoods {
		if n.sync != nil && n.sync.manifest != nil && len(n.sync.manifest.Epochs) > 0 {
			return false
		}
	}
	for e := range m.iterateEpochs {
		if e.offsetsUnsent {
			return false
		}
	}
	return m.countEnrolledEpochs() > 0 && m.anchorFetch.state != fetchForSetup
}

// Receive processes a datagram from any source, and does not retain it. A
// malformed or forged datagram is dropped, and is not an error. A replayed request
// gets the same report or share response as before.
func (m *Meter) Receive(now Time, datagram []byte, out *Output) error {
	if m.stopErr != nil {
		return m.stopErr
	}
	header, body, err := wire.Split(datagram)
	n := m.findNeighborhood(header.Neighborhood)
	if err == nil && n != nil {
		if replica, isAuthentic := m.authenticateDatagram(n, datagram); isAuthentic {
			if err := m.dispatchMessage(now, n, replica, header, body, out); err != nil {
				return err
			}
			return m.performDueWork(now, out)
		}
		if m.handleRouteNotice(n, header, body) {
			return m.performDueWork(now, out)
		}
	}
	m.droppedCount++
	return m.stopErr
}

// DroppedCount returns the number of datagrams that failed authentication.
func (m *Meter) DroppedCount() uint64 { return m.droppedCount }

func (m *Meter) dispatchMessage(
	now Time, n *neighborhood, replica int, header wire.Header, body []byte, out *Output,
) error {
	switch header.Type {
	case wire.TypeAck:
		e := n.findEpochByNumber(header.Epoch)
		if ack, err := wire.ParseAck(body); err == nil && e != nil && e.slot == int(header.Slot) {
			return m.handleAck(now, e, replica, ack, out)
		}
	case wire.TypeShareRequest:
		if request, err := wire.ParseShareRequest(body); err == nil {
			return m.handleShareRequest(now, n, shareRequest{request, header.Epoch, replica}, out)
		}
	case wire.TypeReportRequest:
		if request, err := wire.ParseReportRequest(body); err == nil {
			return m.handleReportRequest(now, n, replica, header, request, out)
		}
	case wire.TypeSyncReply:
		if rostersync.IsTimeReply(body) {
			return m.handleAnchorReply(now, n, replica, body, out)
		}
		return m.handleSyncReply(now, n, replica, header, body, out)
	case wire.TypeDiagnosisRequest:
		e := n.findEpochByNumber(header.Epoch)
		if request, err := wire.ParseDiagnosisRequest(body); err == nil && e != nil && e.slot == int(header.Slot) {
			m.handleDiagnosisRequest(e, replica, request, out)
		}
	default: // a meter's own datagram, reflected
	}
	return nil
}
