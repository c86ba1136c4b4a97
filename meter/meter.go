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
	"errors"
	"fmt"
	"io"
	"net/netip"
	"time"

	"fogsum.example/fogsum/internal/platform/simhook"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/deploymentfile"
	"fogsum.example/fogsum/meter/internal/gate"
	"fogsum.example/fogsum/meter/internal/machine"
	"fogsum.example/fogsum/meter/internal/step"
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

// MulticastTopology is a Topology whose stack also carries link-local multicast: it sends a Datagram for ff02::1, or
// for 255.255.255.255, to all neighbors, and gives theirs to Meter.ReceiveFrom. The meter then replaces a silent parent
// within seconds, where the stack's own repair can take most of a minute. The fog relies on that.
type MulticastTopology interface {
	Topology
	// GetLinkLocalAddress returns the address and fogsum port by which the neighbors know this meter, or the zero value
	// while it has none. Multicast datagrams get its family, zone and port.
	GetLinkLocalAddress() netip.AddrPort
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
	// MaxReadingWh bounds the magnitude of Wh and Varh, so that a cumulative register or
	// a wrong unit cannot enter a total. Zero selects DefaultMaxReadingWh.
	MaxReadingWh int64
	// MeasuresReactive states to the center that the readings have Varh. The planner gives a neighborhood
	// reactive energy only if its meters state that.
	MeasuresReactive bool
	// Timeline is the timer on which readings are stamped. Firmware must give one that runs without power.
	Timeline Timeline
	// Topology is optional. With it, the meter relays its neighbors' reports. It should be a MulticastTopology.
	Topology Topology

	// Cache is optional, and useful only to a process that runs many meters.
	Cache *Cache
	// Hook is for this module's simulators. Leave it unset.
	Hook simhook.Hook
}

// Meter is one meter and share holder. It is not safe for concurrent use.
type Meter struct{ machine *machine.Machine }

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
	started, err := machine.New(machine.Config{
		Deployment: config.Deployment, Route: config.Route, Storage: config.Storage,
		Random: selectRandom(config.Random), ReportSpread: config.ReportSpread,
		MaxReadingWh: cmp.Or(config.MaxReadingWh, DefaultMaxReadingWh), MeasuresReactive: config.MeasuresReactive,
		Timeline: gate.Timeline(config.Timeline), Topology: config.Topology, Cache: config.Cache, Hook: config.Hook,
	})
	if err != nil {
		return nil, err
	}
	return &Meter{started}, nil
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
	return m.machine.NextWakeup()
}

// Tick performs the work that is due. Extra calls are harmless, and one should
// follow a step of the wall clock.
func (m *Meter) Tick(now Time, out *Output) error {
	return m.machine.Tick(step.Time(now), (*step.Output)(out))
}

// IsSetUp reports whether key setup is complete for every roster that the meter
// knows of: it is enrolled, a fog node has stored its share offsets, and, as a
// holder, it has derived its pads. The first key setup also gets the center's time.
func (m *Meter) IsSetUp() bool {
	return m.machine.IsSetUp()
}

// Receive processes a datagram from any source, and does not retain it. A
// malformed or forged datagram is dropped, and is not an error. A replayed request
// gets the same report or share response as before.
func (m *Meter) Receive(now Time, datagram []byte, out *Output) error {
	return m.machine.Receive(step.Time(now), datagram, (*step.Output)(out))
}

// ReceiveFrom is Receive for a meter with a Topology, which answers its neighbors at source.
func (m *Meter) ReceiveFrom(now Time, source netip.AddrPort, datagram []byte, out *Output) error {
	return m.machine.ReceiveFrom(step.Time(now), source, datagram, (*step.Output)(out))
}

// DroppedCount returns the number of datagrams that failed authentication.
func (m *Meter) DroppedCount() uint64 {
	return m.machine.DroppedCount()
}

// SetLocalAddress is Tick, and tells the meter from which IP address and UDP port it sends. Call it
// before the first Tick, and whenever either changes.
func (m *Meter) SetLocalAddress(now Time, address netip.AddrPort, out *Output) error {
	return m.machine.SetLocalAddress(step.Time(now), address, (*step.Output)(out))
}

// UpdateRoute installs a signed route that arrived outside the meter link, for
// example from a head-end system. It ignores one that is not newer than the
// stored route. Call Tick next.
func (m *Meter) UpdateRoute(route []byte) error {
	return m.machine.UpdateRoute(route)
}

// CheckInvariants returns an error if the meter's memory contradicts itself or its storage, which only a bug can
// cause. Tests call it between other calls. It returns nil once the meter has stopped.
func (m *Meter) CheckInvariants() error {
	return m.machine.CheckInvariants()
}
