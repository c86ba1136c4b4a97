package meter_test

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/platform/simhook"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/trust"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter"
)

// firstInterval is the first interval of every test roster. Tests start at its
// beginning.
const firstInterval = 2_000_000

// hopDelay is the delay of a link-local datagram.
const hopDelay = 20 * time.Millisecond

const idle = time.Duration(1<<63 - 1)

// network runs real meters against stub replica groups in virtual time.
type network struct {
	t           testing.TB
	entropy     *rand.ChaCha8
	random      *rand.Rand
	deployment  *meter.Deployment
	timing      meter.Timing
	authority   trust.Signer
	signingKey  ed25519.PrivateKey
	centerKey   *keys.Private
	paillierKey []byte
	cache       *meter.Cache
	hook        simhook.Hook

	groups  map[uint32]*group
	devices []*device

	elapsed       time.Duration
	queue         []delivery // ascending by due
	loss          float64
	delay, jitter time.Duration
	// observe, if set, sees every datagram before the radio can lose it.
	observe func(d *device, header wire.Header, datagram []byte)
	// observeOutput, if set, sees every datagram of a meter, link-local ones included.
	observeOutput func(d *device, datagram meter.Datagram)
}

type delivery struct {
	due time.Duration
	run func()
}

// device is a meter with its storage and its history of events.
type device struct {
	// localAddress, if valid, is passed to SetLocalAddress at each start.
	localAddress netip.AddrPort
	*meter.Meter
	network               *network
	id                    string
	key                   meter.PublicKey
	secret, firstEpochKey *keys.Private
	// nextKey is the epoch key that the meter has handed out and no roster lists yet, or zero.
	nextKey keys.Public
	storage meter.Storage
	route   []byte
	// random, if set, replaces the network's entropy.
	random io.Reader
	// address is link-local. The device relays if topology is set.
	address  netip.AddrPort
	topology meter.Topology
	skew     time.Duration
	// timeline, if set, replaces the persistent timeline of the next start.
	timeline *meter.Timeline
	isDark   bool
	// measuresReactive gives the readings Varh.
	measuresReactive bool
	wakeup           time.Duration
	events           []meter.Event
	// handleError, if set, receives the errors that would otherwise fail the test.
	handleError func(error)
	// observeReceipt, if set, sees every datagram just before the meter does.
	observeReceipt func(wire.Header)
	// busyDuration is the real time that the state machine has spent on its inputs.
	busyDuration time.Duration
}

func requireValue[T any](value T, err error) T {
	requireNoError(err)
	return value
}

func requireNoError(err error) {
	if err != nil {
		panic(err)
	}
}

func newNetwork(t testing.TB) *network {
	n := &network{
		t: t, entropy: rand.NewChaCha8([32]byte{1}), random: rand.New(rand.NewPCG(1, 2)), cache: meter.NewCache(),
		timing: deployment.DefaultTiming(), groups: map[uint32]*group{}, delay: 200 * time.Millisecond,
		jitter: 800 * time.Millisecond,
	}
	root, authority := trust.SelfCertify(n.generateSigningKey())
	n.authority, n.signingKey = authority, n.generateSigningKey()
	n.centerKey = requireValue(keys.Generate(n.entropy))
	n.deployment = &meter.Deployment{
		FormatVersion: deployment.FormatVersion, ID: []byte("0123456789abcdef"), Timing: n.timing,
		Root: root, CenterSigningKey: []byte(n.signingKey[32:]),
		CenterAgreementKey: n.centerKey.Public(),
	}
	n.deployment.CenterPaillierKey, n.paillierKey = schemetest.PaillierKeys()
	return n
}

func (n *network) setTiming(timing meter.Timing) { n.timing, n.deployment.Timing = timing, timing }

func (n *network) generateSigningKey() ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(requireValue(keys.Generate(n.entropy)).Bytes())
}

func (n *network) getWallTime() time.Time { return n.timing.StartTime(firstInterval).Add(n.elapsed) }

// addDevices generates keys for count devices, which are not started.
func (n *network) addDevices(count int) []*device {
	for range count {
		d := &device{network: n, id: fmt.Sprint("m", len(n.devices)), storage: meter.NewMemoryStorage(), wakeup: idle}
		d.address = netip.MustParseAddrPort(fmt.Sprintf("[fe80::%x]:4000", len(n.devices)+1))
		entropy := *n.entropy
		d.secret = requireValue(keys.Generate(&entropy))
		d.firstEpochKey = requireValue(keys.Generate(&entropy))
		d.key = requireValue(meter.GenerateIdentity(d.storage, n.deployment.Root.ComputeID(), n.entropy)).Key
		d.nextKey = requireValue(meter.LoadEnrollmentRecord(d.storage)).EpochKey
		n.devices = append(n.devices, d)
	}
	return slices.Clone(n.devices[len(n.devices)-count:])
}

func listMembers(devices ...*device) (members []roster.Member) {
	for _, d := range devices {
		members = append(members, roster.Member{ID: d.id, Key: d.key, EpochKey: d.nextKey})
	}
	return members
}

func (n *network) scheduleCall(delay time.Duration, run func()) {
	due := n.elapsed + max(delay, 0)
	index, _ := slices.BinarySearchFunc(n.queue, due, func(queued delivery, due time.Duration) int {
		if queued.due <= due {
			return -1
		}
		return 1
	})
	n.queue = slices.Insert(n.queue, index, delivery{due, run})
}

func (n *network) runFor(duration time.Duration) {
	end := n.elapsed + max(duration, 0)
	for len(n.queue) > 0 && n.queue[0].due <= end {
		next := n.queue[0]
		n.queue, n.elapsed = n.queue[1:], next.due
		next.run()
	}
	n.elapsed = end
}

// runUntil runs until offset after the close of interval.
func (n *network) runUntil(interval uint32, offset time.Duration) {
	n.runFor(n.timing.CloseTime(interval).Add(offset).Sub(n.getWallTime()))
}

// runInterval has every started device record interval when its own clock shows
// the close, and runs until the cutoff.
func (n *network) runInterval(interval uint32) {
	for _, d := range n.devices {
		if d.Meter != nil {
			n.scheduleCall(n.timing.CloseTime(interval).Sub(d.getTime().Wall), func() {
				d.checkError(d.recordReading(d.makeReading(interval)))
			})
		}
	}
	for age := n.timing.Burst(); age < n.timing.Cutoff; age += n.timing.RadioTimeout() {
		n.runUntil(interval, age)
		for _, number := range slices.Sorted(maps.Keys(n.groups)) {
			if g := n.groups[number]; g.status == 0 {
				g.requestMissingReports(interval)
			}
		}
	}
	n.runUntil(interval, n.timing.Cutoff)
}

// transmitDatagram calls receive after the radio's delay, unless datagram is lost.
func (n *network) transmitDatagram(d *device, datagram []byte, receive func()) {
	header, _, err := wire.Split(datagram)
	requireNoError(err)
	if n.observe != nil {
		n.observe(d, header, datagram)
	}
	if !d.isDark && n.random.Float64() >= n.loss {
		n.scheduleCall(n.delay+time.Duration(n.random.Int64N(int64(n.jitter)+1)), receive)
	}
}

func (d *device) getTime() meter.Time {
	return meter.Time{Wall: d.network.getWallTime().Add(d.skew), Monotonic: d.network.elapsed}
}

func (d *device) getTimeline() meter.Timeline {
	if d.timeline != nil {
		return *d.timeline
	}
	return meter.Timeline{ID: 1}
}

func (d *device) restartAfter(downtime time.Duration) {
	d.wakeup = idle
	d.network.runFor(downtime)
	d.startMeter()
}

// startMeter boots or reboots the device.
func (d *device) startMeter() {
	n := d.network
	d.Meter = requireValue(meter.New(meter.Config{
		Deployment: n.deployment, Route: d.route, Storage: d.storage, Cache: n.cache, Hook: n.hook,
		Random: cmp.Or[io.Reader](d.random, n.entropy), Topology: d.topology, Timeline: d.getTimeline(),
		MeasuresReactive: d.measuresReactive,
	}))
	if d.localAddress.IsValid() {
		d.setAddress(d.localAddress)
	}
	d.checkError(d.callMeter(d.Tick))
}

func (d *device) checkError(err error) {
	if err != nil && d.handleError != nil {
		d.handleError(err)
	} else if err != nil {
		d.network.t.Fatalf("meter %s: %v", d.id, err)
	}
}

// callMeter runs one input of the state machine and carries out its output.
func (d *device) callMeter(input func(meter.Time, *meter.Output) error) error {
	n := d.network
	var out meter.Output
	start := time.Now()
	err := input(d.getTime(), &out)
	d.busyDuration += time.Since(start)
	if err := d.CheckInvariants(); err != nil {
		n.t.Fatalf("meter %s: %v", d.id, err)
	}
	d.events = append(d.events, out.Events...)
	for _, datagram := range out.Datagrams {
		d.sendDatagram(datagram)
	}
	wakeup, ok := d.NextWakeup()
	if !ok {
		d.wakeup = idle
	} else if wakeup != d.wakeup {
		if wakeup <= n.elapsed {
			n.t.Fatalf("meter %s asks for a wake-up at %s, which is not after %s", d.id, wakeup, n.elapsed)
		}
		d.wakeup = wakeup
		n.scheduleCall(wakeup-n.elapsed, func() {
			if d.wakeup == wakeup {
				d.checkError(d.callMeter(d.Tick))
			}
		})
	}
	return err
}

func (d *device) sendDatagram(datagram meter.Datagram) {
	n := d.network
	if n.observeOutput != nil {
		n.observeOutput(d, datagram)
	}
	if !datagram.IsLinkLocal {
		header, _, _ := wire.Split(datagram.Data)
		n.transmitDatagram(d, datagram.Data, func() { n.groups[header.Neighborhood].handleDatagram(d, datagram) })
		return
	}
	for _, neighbor := range n.devices {
		if neighbor.address == datagram.Address && !d.isDark && !neighbor.isDark {
			n.scheduleCall(hopDelay, func() { neighbor.receiveFrom(d.address, datagram.Data) })
		}
	}
}

// receiveFrom returns the datagrams that the meter sends at once.
func (d *device) receiveFrom(source netip.AddrPort, datagram []byte) (sent []meter.Datagram) {
	d.checkError(d.callMeter(func(now meter.Time, out *meter.Output) error {
		defer func() { sent = out.Datagrams }()
		return d.ReceiveFrom(now, source, datagram, out)
	}))
	return sent
}

func (d *device) receiveDatagram(datagram []byte) {
	if header, _, err := wire.Split(datagram); err == nil && d.observeReceipt != nil {
		d.observeReceipt(header)
	}
	d.checkError(d.callMeter(func(now meter.Time, out *meter.Output) error { return d.Receive(now, datagram, out) }))
}

// makeReading returns a reading that depends on the device and on interval.
func (d *device) makeReading(interval uint32) meter.Reading {
	reading := meter.Reading{
		Interval: interval, Wh: int64(d.key[0])*int64(interval%13) - 500, Duration: d.network.timing.Interval,
	}
	if d.measuresReactive {
		reading.Varh = new(-1 - int64(d.key[1]))
	}
	return reading
}

func (d *device) recordReading(reading meter.Reading) error {
	return d.callMeter(func(now meter.Time, out *meter.Output) error { return d.Record(now, reading, out) })
}

// listEvents returns the interval of each event of kind, in order of emission.
func (d *device) listEvents(kind meter.EventKind) (intervals []uint32) {
	for _, event := range d.events {
		if event.Kind == kind {
			intervals = append(intervals, event.Interval)
		}
	}
	return intervals
}
