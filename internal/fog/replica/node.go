// Package replica is the state machine of one fog node. It does no I/O: the
// caller sets the time, passes in what has arrived, calls Step, and carries out
// the Output. Equal inputs give equal outputs.
//
// For each of its neighborhoods the node is a gateway, which authenticates meter
// datagrams, and either the leader of the current view or a follower. The leader
// replicates reports, acks them, freezes the included set and recovers the masks.
package replica

import (
	"log/slog"
	"net/netip"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// Config identifies a fog node.
type Config struct {
	Node       uint32
	Deployment *deployment.Deployment
	Key        *keys.Private
	Logger     *slog.Logger
}

// Datagram is a message to a meter.
type Datagram struct {
	Address netip.AddrPort
	Data    []byte
}

// Envelope is a message to another fog node. It may be lost.
type Envelope struct {
	Node    uint32
	Address string
	Message *rpc.Envelope
}

// Exchange is a request to the center. Exactly one HandleExchange must follow.
type Exchange struct {
	ID      uint64
	Request *rpc.ExchangeRequest
}

// Output is the work that one Step produced. The caller owns all of it.
type Output struct {
	Datagrams []Datagram
	Envelopes []Envelope
	Exchanges []Exchange
	// Write, if not nil, must be followed by HandleSynced once it is durable. No
	// other Write is issued until then.
	Write *store.Write
	// WakeAt is the monotonic time of the next Step, if nothing arrives sooner.
	WakeAt time.Duration
	// DatagramsCanWait means that datagrams may be left in the socket until WakeAt,
	// to be handled as one batch.
	DatagramsCanWait bool
}

// Node is the state of one fog node. It is not safe for concurrent use.
type Node struct {
	Config
	timing deployment.Timing
	tuning tuning
	state  *store.State
	output Output
	stats  Stats

	wall time.Time
	now  time.Duration
	// openInterval is the interval that contains wall.
	openInterval uint32
	lastTick     time.Duration
	tickAt       time.Duration

	// incarnation is 0 until the center has registered the node.
	incarnation       uint64
	assignmentVersion uint64
	// groups and peers are in ascending order.
	groups       []*group
	groupsByID   map[uint32]*group
	peers        []*peer
	dirtyGroups  []*group
	unflushed    []*group
	awaitingDisk []*group

	batching       batching
	center         centerClient
	disk           disk
	link           linkMonitor
	health         health
	recoveryPacing recoveryPacing
	// linkKeysPending means that some link key may not have been derived yet.
	linkKeysPending bool
	// activity is recomputed by every tick.
	activity activity
	// datagramBuffer is the unused end of the array behind output.Datagrams.
	datagramBuffer []byte
}

// activity summarizes the groups' pending work.
type activity struct {
	// busy means that a failure now would delay a total.
	busy bool
	// belowFloor means that a closed interval has too few reports to publish.
	belowFloor bool
	// awaitsDatagram means that the next datagram may complete a total.
	awaitsDatagram bool
	// owesCurrentTotal means that this node leads an unsettled interval before its deadline.
	owesCurrentTotal bool
}

// New returns an unregistered node. All of state must be durable.
func New(config Config, state *store.State) *Node {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	timing := config.Deployment.Timing
	t := newTuning(timing)
	return &Node{
		Config: config, timing: timing, tuning: t, state: state, batching: batching{flushAt: never},
		disk: disk{
			snapshotSize: state.Size(),
			wait:         waitTimer{slowThreshold: t.failureTimeout / 2, slowPeriod: t.progressTimeout / 2},
		},
		center: centerClient{wait: waitTimer{slowThreshold: t.failureTimeout, slowPeriod: t.progressTimeout}},
	}
}

// SetTime sets the time for the calls that follow. wall may step in either
// direction. monotonic is not negative and never decreases.
func (n *Node) SetTime(wall time.Time, monotonic time.Duration) {
	if monotonic-n.output.WakeAt > n.tuning.failureTimeout/2 {
		n.discountSuspension(monotonic - n.now)
	}
	n.wall, n.now = wall, monotonic
	n.output.WakeAt = monotonic
	if interval := n.timing.IntervalAt(wall); interval != n.openInterval {
		n.openInterval = interval
		n.scheduleTick(monotonic)
	}
}

// discountSuspension ignores a period in which the process did not run: it
// served no meter then, and the silence of its peers means nothing.
func (n *Node) discountSuspension(duration time.Duration) {
	n.lastTick += duration
	n.disk.wait.startedAt += duration
	n.center.wait.startedAt += duration
	for _, p := range n.peers {
		p.expiresAt += duration
	}
}

// Step runs everything that is due, and returns the resulting work.
func (n *Node) Step() Output {
	// A tick that is nearly due shares the wake-up of a flush.
	if n.now >= n.tickAt || n.isFlushDue() && n.now-n.lastTick > n.tuning.heartbeat/2 {
		n.tick()
	}
	for _, g := range n.dirtyGroups {
		g.dirty = false
		g.advance(0)
	}
	n.dirtyGroups = n.dirtyGroups[:0]
	if n.isFlushDue() {
		n.flush()
	}
	n.emitWrite()
	wakeAt := min(n.emitExchanges(), n.emitEnvelopes(), n.tickAt, n.batching.flushAt)
	if n.deriveLinkKeys() {
		wakeAt = n.now
	}
	output := n.output
	output.WakeAt = wakeAt
	output.DatagramsCanWait = n.canDatagramsWait()
	n.output = Output{WakeAt: wakeAt}
	return output
}

func (n *Node) tick() {
	elapsed := n.now - n.lastTick
	n.lastTick, n.tickAt = n.now, never
	n.updatePeers()
	untilClose := n.timing.CloseTime(n.openInterval).Sub(n.wall)
	n.activity = activity{busy: untilClose <= n.tuning.idleHeartbeat+n.tuning.failureTimeout}
	for _, g := range n.groups {
		g.advance(elapsed)
	}
	n.monitorLink(elapsed)
	if wait := n.center.wait; wait.isRunning {
		n.isDue(wait.startedAt + n.tuning.stallTimeout) // a takeover waits for this announcement
	}
	if n.activity.busy {
		n.scheduleTick(n.now + n.tuning.heartbeat)
	} else {
		n.scheduleTick(n.now + n.tuning.idleTick)
	}
}

func (n *Node) scheduleTick(at time.Duration) { n.tickAt = min(n.tickAt, at) }

// isDue reports whether at has passed, and otherwise schedules a tick for it.
func (n *Node) isDue(at time.Duration) bool {
	if n.now < at {
		n.scheduleTick(at)
	}
	return n.now >= at
}
