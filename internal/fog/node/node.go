// Package node is the state machine of one fog node. It does no I/O: the caller sets
// the time, passes in what has arrived, calls Step, and carries out the Output. Equal
// inputs give equal outputs.
//
// For each of its meshes the node authenticates meter datagrams, and is either the leader
// or a follower. This package encodes messages and connects the packages that hold the
// rules: collection, recovery, diagnosis, replication, peer and leadership.
package node

import (
	"log/slog"
	"net/netip"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/fog/centerclient"
	"fogsum.example/fogsum/internal/fog/peer"
	"fogsum.example/fogsum/internal/fog/replication"
	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/fog/tuning"
	"fogsum.example/fogsum/internal/fog/wakeup"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// Config identifies a fog node.
type Config struct {
	Node       uint32
	Deployment *deployment.Deployment
	Key        *keys.Private
	// Version is the software version that the node reports to the center.
	Version string
	Logger  *slog.Logger
	// MaxReportSize bounds the bytes of unsettled reports in memory. Zero selects 256 MiB.
	MaxReportSize int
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

// Output is the work that one Step produced. The caller owns all of it.
type Output struct {
	Datagrams []Datagram
	Envelopes []Envelope
	Exchanges []centerclient.Exchange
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
	delays tuning.Delays
	log    *replication.Log
	center *centerclient.Client
	output Output
	stats  Stats
	timer  wakeup.Timer

	// redirectDueAt limits the rate of redirectMeter.
	redirectDueAt time.Duration
	// provisionalIncarnation is 0 until getPeerIncarnation has needed it.
	provisionalIncarnation uint64
	// meshes and peers are in ascending order.
	meshes []*mesh
	peers  []*peer.Peer
	groups map[uint32]*group
	// relayGroups holds the neighborhoods that only a leader has announced. They have no records and no config, and
	// the mesh of each only names that leader.
	relayGroups map[uint32]*group
	// formerNeighborhoods holds those of which this node is a former replica.
	formerNeighborhoods map[uint32]*rpc.FormerNeighborhood
	certificateKeys     [][]byte
	// unassignedSenders holds the peers whose messages this node has dropped for lack of
	// an assignment.
	unassignedSenders map[uint32]bool
	// unassignedAt is the time of the last envelope or Sync from a node that is no replica here, or 0.
	unassignedAt time.Duration
	// announced is the part of a heartbeat whose change is sent at once.
	announced health

	// flushAt is the end of the open batch of records. At a fog node's usual load a wake-up
	// costs far more than a report, so it reads, replicates and sends heartbeats in one.
	flushAt time.Duration
	// relaysUntil is the time until which a leader awaits answers to datagrams relayed here.
	relaysUntil time.Duration
	// hasNewDatagrams means that one has arrived since the last Step.
	hasNewDatagrams bool
	// hasUnderivedLinkKeys means that some link key may not have been derived yet.
	hasUnderivedLinkKeys bool
	// datagramBuffer is the unused end of the array behind output.Datagrams.
	datagramBuffer []byte
}

// New returns an unregistered node. All of state must be durable.
func New(config Config, state *store.State) *Node {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	n := &Node{
		Config: config, delays: tuning.NewDelays(config.Deployment.Timing),
		log: replication.NewLog(config.Node, state), flushAt: wakeup.Never,
		unassignedSenders: map[uint32]bool{}, relayGroups: map[uint32]*group{},
	}
	n.center = centerclient.New(centerclient.Config{
		Node: config.Node, Version: config.Version, Delays: n.delays, Timer: &n.timer, Logger: config.Logger,
	})
	n.loadCertificateKeys()
	return n
}

// SetTime sets the time for the calls that follow. wall may step in either
// direction. monotonic is not negative and never decreases.
func (n *Node) SetTime(wall time.Time, monotonic time.Duration) {
	previous := n.timer
	n.timer = wakeup.Timer{Now: monotonic, WakeAt: monotonic}
	if monotonic-previous.WakeAt > n.delays.HeartbeatTolerance {
		// The process did not run, so the silence of its peers and of the center shows no failure.
		for _, p := range n.peers {
			p.ExtendExpiry(monotonic - previous.Now)
		}
		n.center.HandleResume()
	}
	n.center.SetWallTime(wall, n.Deployment.Timing.RadioTimeout()/4)
}

// Step runs everything that is due, and returns the resulting work.
func (n *Node) Step() Output {
	n.timer.WakeAt = wakeup.Never
	n.expirePeers()
	for _, m := range n.meshes {
		m.advance()
	}
	isFlushDue := n.timer.Now >= n.flushAt
	if isFlushDue {
		n.flush()
	}
	if write := n.log.TakeWrite(n.timer.Now, n.isCollecting()); write != nil {
		n.output.Write = write
	}
	n.output.Exchanges = n.center.TakeExchanges()
	n.emitEnvelopes(isFlushDue)
	if n.timer.WakeBy(n.flushAt); n.flushAt == wakeup.Never { // Otherwise the write shares the wake-up of a flush.
		n.timer.WakeBy(n.log.GetWriteTime())
	}
	if n.deriveLinkKeys() {
		n.timer.WakeBy(n.timer.Now)
	}
	n.output.DatagramsCanWait = n.scheduleRead()
	output := n.output
	n.output, output.WakeAt = Output{}, n.timer.WakeAt
	return output
}

// scheduleFlush ends the open batch within delay.
func (n *Node) scheduleFlush(delay time.Duration) {
	n.flushAt = min(n.flushAt, n.timer.Now+min(delay, n.center.AlignDelay(n.delays.Heartbeat)))
}

func (n *Node) flush() {
	n.log.Flush()
	n.flushAt = wakeup.Never
	if n.isCollecting() {
		n.scheduleFlush(n.delays.Heartbeat)
	}
	n.scheduleWrite(n.hasLeader((*leader).awaitsDisks))
	for _, m := range n.meshes {
		if m.leader != nil {
			m.leader.expediteReceipts()
		}
	}
}

// scheduleWrite lets changes accumulate unless something waits for them. No total does.
func (n *Node) scheduleWrite(isAwaited bool) {
	if isAwaited {
		n.log.ScheduleWrite(n.timer.Now)
	}
	n.log.ScheduleWrite(n.timer.Now + n.delays.WriteDelay)
}

// HandleSynced records that the last Write is durable.
func (n *Node) HandleSynced() { n.log.HandleSynced() }

// hasLeader reports whether isCounted holds for some mesh that this node leads.
func (n *Node) hasLeader(isCounted func(*leader) bool) bool {
	for _, m := range n.meshes {
		if m.leader != nil && isCounted(m.leader) {
			return true
		}
	}
	return false
}

func (n *Node) isCollecting() bool { return n.hasLeader((*leader).isCollecting) }
