// Package fleet runs millions of real meter state machines in one process.
//
// Each meter has its own key and storage. Meters share only public
// precomputation, and the socket and event loop of their shard. All state of a
// meter belongs to its shard's goroutine; other goroutines post commands to it.
package fleet

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"maps"
	"math"
	"net/netip"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme/schemes"
	"fogsum.example/fogsum/internal/platform/simhook"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/internal/sim/accelerator"
	"fogsum.example/fogsum/internal/sim/events"
	"fogsum.example/fogsum/internal/sim/record"
	"fogsum.example/fogsum/internal/sim/scenario"
	"fogsum.example/fogsum/meter"
)

// maxMetersPerShard bounds the share requests that reach one socket at a
// cutoff to about 2,000, which fit its receive buffer.
const maxMetersPerShard = 16_000

// A large fleet's heap is nearly all long-lived, so the garbage collector's
// default headroom of 100% would double the memory per meter. A fleet with more
// shards than cores is short of CPU, and its temporary memory in key setup, which
// grows with the cores, is a smaller share. See journal/key-setup.md.
const largeFleetSize, largeFleetGCPercent, saturatedGCPercent = 50_000, 12, 40

// Config holds the parameters of New.
type Config struct {
	Scenario   *scenario.Scenario
	Deployment *deployment.Deployment
	// Neighborhoods is this host's share of the scenario's.
	Neighborhoods []scenario.Neighborhood
	// FirstInterval is the deployment's number of the scenario's interval 0.
	FirstInterval uint32
	// ClockOffset is the initial difference between simulated and real time.
	ClockOffset   time.Duration
	ListenAddress netip.Addr
	// Ports, unless nil, is the ListPorts of the fleet whose meters will be restored.
	Ports    []uint16
	Readings *record.Writer[record.Reading]
	// Fail receives an error of a meter or a socket, which invalidates the run.
	Fail func(error)
}

// Fleet is the meters of one host.
type Fleet struct {
	Config
	// computingShards has one element for each shard that is in a time slice.
	computingShards chan struct{}
	// timerResolution is a shard's shortest sleep. Events that fall within it share
	// one wake-up and one system call.
	timerResolution time.Duration
	// setupTurns has one element for each shard that is starting meters.
	setupTurns    chan struct{}
	neighborhoods map[uint32]*neighborhood
	shards        []*shard
	meterCount    int
	origin        time.Time
	// clockStep is the sum of all forward steps, in nanoseconds.
	clockStep atomic.Int64
	stop      context.CancelFunc
	running   sync.WaitGroup

	setUpCount, ackedCount atomic.Int64
	unreachableNodes       atomic.Pointer[map[uint32]bool]
}

type neighborhood struct {
	*scenario.Neighborhood
	// firstLocalMeter is the index of the first meter among those of this host.
	firstLocalMeter int
	cache           *meter.Cache
	hook            simhook.Hook
	// initialMeters has a meter, with its position, for each of the first roster's.
	initialMeters []*simulatedMeter
	// slots maps an epoch to its meters by slot, and epoch 0 to all meters by
	// sync ID. It is replaced and never modified.
	slots atomic.Pointer[map[uint16][]*simulatedMeter]
	// payloadSizes maps an epoch to the size of its ciphertexts.
	payloadSizes sync.Map

	mutex  sync.Mutex
	meters []*simulatedMeter
	// rosterSlots and committee are those of the latest roster, and current
	// lists its meters that are not leaving.
	rosterSlots, current []*simulatedMeter
	committee            []int
}

// getPayloadSize returns the size of a ciphertext in the epoch of header, or 0.
func (n *neighborhood) getPayloadSize(header wire.Header) int {
	stored, _ := n.payloadSizes.Load(header.Epoch)
	size, _ := stored.(int)
	return size
}

// New opens the sockets and starts the event loops of a fleet without meters.
func New(config Config) (*Fleet, error) {
	ctx, stop := context.WithCancel(context.Background())
	f := &Fleet{Config: config, neighborhoods: map[uint32]*neighborhood{}, origin: time.Now(), stop: stop}
	f.SetUnreachableNodes(nil)
	for index := range config.Neighborhoods {
		n := &neighborhood{Neighborhood: &config.Neighborhoods[index], cache: meter.NewCache()}
		n.hook = simhook.Hook{Accelerator: new(accelerator.Neighborhood), AcquireKeySetup: n.acquireKeySetup}
		n.slots.Store(&map[uint16][]*simulatedMeter{})
		f.neighborhoods[uint32(n.Number)] = n
		n.firstLocalMeter = f.meterCount
		f.meterCount += n.MeterCount
	}
	const minMetersPerShard = 100
	coreCount := runtime.GOMAXPROCS(0)
	shardCount := max(min(coreCount, f.meterCount/minMetersPerShard), f.meterCount/maxMetersPerShard+1)
	shardCount = cmp.Or(len(config.Ports), max(shardCount, f.countCollectors()))
	computingLimit, gcPercent := coreCount, largeFleetGCPercent
	if shardCount > coreCount {
		// Without an idle processor, an API client in this process would queue behind
		// every runnable shard, and read each total late.
		computingLimit, gcPercent = coreCount-coreCount/16, saturatedGCPercent
	}
	if f.meterCount >= largeFleetSize {
		debug.SetGCPercent(gcPercent)
	}
	f.computingShards, f.setupTurns = make(chan struct{}, computingLimit), make(chan struct{}, coreCount*6/5)
	f.timerResolution = time.Millisecond * time.Duration(max(shardCount/coreCount, 1))
	for range shardCount {
		s, err := newShard(f)
		if err != nil {
			for _, opened := range f.shards {
				_ = opened.socket.Close()
			}
			stop()
			return nil, err
		}
		f.shards = append(f.shards, s)
	}
	f.placeMeters()
	for _, s := range f.shards {
		f.running.Go(func() { s.runLoop(ctx) })
	}
	return f, nil
}

// AddMeters installs meters in a neighborhood. Each generates its own key, and
// stays switched off until a roster given to Enroll lists it.
func (f *Fleet) AddMeters(number int, ids []string) ([]roster.Member, error) {
	members := make([]roster.Member, len(ids))
	for index, id := range ids {
		m := f.addMeter(f.neighborhoods[uint32(number)], id)
		rand.Read(m.keySeed[:])
		random := io.MultiReader(bytes.NewReader(m.keySeed[:]), rand.Reader)
		record, err := meter.GenerateIdentity(&m.storage, f.Deployment.Root.ComputeID(), random)
		if err != nil {
			return nil, err
		}
		members[index] = roster.Member{ID: id, Key: record.Key, EpochKey: record.EpochKey}
	}
	return members, nil
}

func (f *Fleet) addMeter(n *neighborhood, id string) *simulatedMeter {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	// A meter that joins later has the collector of an initial one, and repeats its draws.
	index := len(n.meters) % n.MeterCount
	m := n.initialMeters[index]
	if len(n.meters) >= n.MeterCount {
		m = &simulatedMeter{shard: m.shard, collector: m.collector, linkNumber: -1}
	}
	m.id, m.neighborhood, m.syncID, m.wakeup = id, n, uint16(len(n.meters)), events.Never
	m.drawIndex = n.FirstMeter + index
	n.meters = append(n.meters, m)
	return m
}

// Enroll tells the simulator, not the meters, about a roster that the center has
// accepted. New members get route and begin their key setup over the network.
func (f *Fleet) Enroll(r *roster.Roster, route []byte) {
	n := f.neighborhoods[r.Neighborhood]
	epoch, err := schemes.NewEpoch(r.SchemeParams(f.Deployment))
	if err != nil {
		f.Fail(fmt.Errorf("roster of neighborhood %s: %w", n.ID, err))
		return
	}
	n.payloadSizes.Store(r.Epoch, epoch.Sizes().Report)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	metersByID := make(map[string]*simulatedMeter, len(n.meters))
	for _, m := range n.meters {
		metersByID[m.id] = m
	}
	members := make(map[*simulatedMeter]*roster.Member, len(r.Members))
	n.rosterSlots, n.current, n.committee = nil, nil, r.Committee
	for slot, member := range r.Members {
		m := metersByID[member.ID]
		members[m], n.rosterSlots = &r.Members[slot], append(n.rosterSlots, m)
		if member.Until == 0 {
			n.current = append(n.current, m)
		}
	}
	slots := maps.Clone(*n.slots.Load())
	slots[0], slots[r.Epoch] = n.meters, n.rosterSlots
	n.slots.Store(&slots)
	holders, labels := n.listHolders(), r.GetLabels()
	enqueueForMeters(n.rosterSlots, func(m *simulatedMeter) {
		m.untilInterval = members[m].Until
		if m.reactiveUntil = min(m.reactiveUntil, r.FirstInterval); r.HasReactive {
			m.reactiveUntil = math.MaxUint32
		}
		if m.route == nil {
			m.route, m.fromInterval, m.label = route, members[m].From, labels.ByID[m.id]
			m.shard.queueStart(m, slices.Contains(holders, m))
		}
	})
}

func (n *neighborhood) listHolders() []*simulatedMeter {
	holders := make([]*simulatedMeter, len(n.committee))
	for index, slot := range n.committee {
		holders[index] = n.rosterSlots[slot]
	}
	return holders
}

// enqueueForMeters runs action for each meter on its shard's goroutine.
func enqueueForMeters(meters []*simulatedMeter, action func(*simulatedMeter)) {
	byShard := map[*shard][]*simulatedMeter{}
	for _, m := range meters {
		byShard[m.shard] = append(byShard[m.shard], m)
	}
	for s, shardMeters := range byShard {
		s.enqueueCommand(func() {
			for _, m := range shardMeters {
				action(m)
			}
		})
	}
}

// CountSetUp returns the number of meters that have finished key setup.
func (f *Fleet) CountSetUp() int { return int(f.setUpCount.Load()) }

// CountMeters returns the initial number of meters.
func (f *Fleet) CountMeters() int { return f.meterCount }

// CountAcked returns the number of acked readings.
func (f *Fleet) CountAcked() int { return int(f.ackedCount.Load()) }

// readClock returns the simulated monotonic time.
func (f *Fleet) readClock() time.Duration {
	return time.Since(f.origin) + time.Duration(f.clockStep.Load())
}

// convertToWall returns the unskewed simulated wall time at a monotonic time.
func (f *Fleet) convertToWall(monotonic time.Duration) time.Time {
	return f.origin.Round(0).Add(f.ClockOffset + monotonic)
}

// getCloseTime returns the monotonic time at which a scenario's interval closes.
func (f *Fleet) getCloseTime(interval int) time.Duration {
	return f.Deployment.Timing.CloseTime(f.FirstInterval + uint32(interval)).Sub(f.convertToWall(0))
}

// StartReadings steps both clocks of every meter forward, so that simulated time
// is real time plus clockOffset, and has the meters take the scenario's readings.
func (f *Fleet) StartReadings(clockOffset time.Duration) {
	f.clockStep.Store(int64(clockOffset - f.ClockOffset))
	for _, s := range f.shards {
		s.enqueueCommand(s.startReadings)
	}
}

// MeasureUsage returns the simulator's lag and the traffic on the meter link so far. Call it before Close.
func (f *Fleet) MeasureUsage() (usage record.Usage) {
	f.visitShards(func(s *shard) { usage.Merge(s.usage) })
	_, usage.Airtime = f.MeasureAirtime()
	return usage
}

// MeasureAirtime returns the number of collectors, and their airtime since key setup.
func (f *Fleet) MeasureAirtime() (collectorCount int, airtime record.Airtime) {
	f.visitCollectors(func(c *collector) {
		collectorCount++
		airtime.Merge(c.airtime.buildRecord(c.GetStats()))
	})
	return collectorCount, airtime
}

// Close stops the meters, and records their unacked readings. It may be called more than once.
func (f *Fleet) Close() {
	f.stop()
	f.running.Wait()
}
