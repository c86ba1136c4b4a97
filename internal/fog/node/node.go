// Package node is the state machine of one fog node. It does no I/O: the caller sets
// the time, passes in what has arrived, calls Step, and carries out the Output. Equal
// inputs give equal outputs.
//
// For each of its meshes the node is either the leader or a follower. This package only connects the packages that
// hold the state and the rules, and runs them in order. docs/architecture.md lists them.
package node

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/fog/centerclient"
	"fogsum.example/fogsum/internal/fog/gateway"
	"fogsum.example/fogsum/internal/fog/metersync"
	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/fog/replication"
	"fogsum.example/fogsum/internal/fog/rostercache"
	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/fog/tuning"
	"fogsum.example/fogsum/internal/fog/wakeup"
	"fogsum.example/fogsum/internal/protocol/deployment"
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

// Output is the work that one Step produced. The caller owns all of it.
type Output struct {
	Datagrams []gateway.Datagram
	Envelopes []replica.Envelope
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
	host       *replica.Host
	assignment *replica.Assignment
	gateway    *gateway.Gateway
	unlisted   *metersync.UnlistedServer
	// meshes is in ascending order.
	meshes []*mesh
	stats  Stats
	// hasNewDatagrams means that one has arrived since the last Step.
	hasNewDatagrams bool
	// stepDueAt is the time at which the next Step would run on a node without any delay of its own.
	stepDueAt time.Duration
}

// New returns an unregistered node. All of state must be durable.
func New(config Config, state *store.State) *Node {
	host := &replica.Host{
		Node: config.Node, Deployment: config.Deployment,
		Keys:   rostercache.Keyring{Key: config.Key, DeploymentID: config.Deployment.ID},
		Delays: tuning.NewDelays(config.Deployment.Timing),
		Logger: cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		Timer:  &wakeup.Timer{}, Log: replication.NewLog(config.Node, state), FlushAt: wakeup.Never,
	}
	host.Center = centerclient.New(centerclient.Config{
		Node: config.Node, Version: config.Version, Delays: host.Delays, Timer: host.Timer, Logger: host.Logger,
	})
	n := &Node{Config: config, host: host, assignment: replica.NewAssignment(host)}
	n.gateway = gateway.New(host, n.assignment)
	n.unlisted = metersync.NewUnlistedServer(host, n.gateway)
	return n
}

// SetTime sets the time for the calls that follow. wall may step in either
// direction. monotonic is not negative and never decreases.
func (n *Node) SetTime(wall time.Time, monotonic time.Duration) {
	previous := *n.host.Timer
	n.stepDueAt = min(n.stepDueAt, monotonic)
	*n.host.Timer = wakeup.Timer{Now: monotonic, WakeAt: monotonic}
	if monotonic-previous.WakeAt > n.host.Delays.HeartbeatTolerance {
		// The process did not run, so the silence of its peers and of the center shows no failure.
		for _, p := range n.host.Peers.All {
			p.ExtendExpiry(monotonic - previous.Now)
		}
		n.host.Center.HandleResume()
	}
	n.host.Center.SetWallTime(wall, n.Deployment.Timing.RadioTimeout()/4)
}

// Step runs everything that is due, and returns the resulting work.
func (n *Node) Step() (output Output) {
	if n.host.Timer.Now-n.stepDueAt > n.Deployment.Timing.RadioTimeout() {
		n.recordDelay()
	}
	n.host.Timer.WakeAt = wakeup.Never
	n.host.Peers.Expire(n.host.Timer)
	for _, m := range n.meshes {
		m.advance()
	}
	isFlushDue := n.host.Timer.Now >= n.host.FlushAt
	if isFlushDue {
		n.flush()
	}
	output.Write = n.host.Log.TakeWrite(n.host.Timer.Now, n.isCollecting())
	output.Exchanges = n.host.Center.TakeExchanges()
	for _, exchange := range output.Exchanges {
		exchange.Request.HasStalledDisk = n.host.HasStalledDisk()
		for _, m := range n.meshes {
			m.completeRequest(exchange.Request)
		}
	}
	output.Envelopes = n.assignment.TakeEnvelopes(isFlushDue, n.addLeaderStatus)
	n.host.Timer.WakeBy(n.host.FlushAt)
	if n.host.FlushAt == wakeup.Never { // Otherwise the write shares the wake-up of a flush.
		n.host.Timer.WakeBy(n.host.Log.GetWriteTime())
	}
	// Key agreements pause while reports arrive.
	if n.host.HasUnderivedLinkKeys && !n.canDatagramsWait() && n.assignment.DeriveLinkKeys() {
		n.host.Timer.WakeBy(n.host.Timer.Now)
	}
	output.DatagramsCanWait = n.scheduleRead()
	output.Datagrams = n.gateway.TakeDatagrams()
	output.WakeAt, n.stepDueAt = n.host.Timer.WakeAt, max(n.host.Timer.WakeAt, n.host.Timer.Now)
	return output
}

func (n *Node) flush() {
	n.host.Log.Flush()
	n.host.FlushAt = wakeup.Never
	if n.isCollecting() {
		n.host.ScheduleFlush(n.host.Delays.Heartbeat)
	}
	n.host.ScheduleWrite(n.hasLeader((*leader).awaitsDisks))
	for _, m := range n.meshes {
		if m.leader != nil {
			m.leader.acks.HandleFlush()
		}
	}
}

// HandleSynced records that the last Write is durable.
func (n *Node) HandleSynced() { n.host.Log.HandleSynced() }

// hasLeader reports whether isCounted holds for some mesh that this node leads.
func (n *Node) hasLeader(isCounted func(*leader) bool) bool {
	for _, m := range n.meshes {
		if m.leader != nil && isCounted(m.leader) {
			return true
		}
	}
	return false
}

func (n *Node) isCollecting() bool { return slices.ContainsFunc(n.meshes, (*mesh).isCollecting) }

// CheckInvariants returns an error if the state after a Step is inconsistent. Tests call it after every Step.
func (n *Node) CheckInvariants() error {
	for _, m := range n.meshes {
		if l := m.leader; l != nil {
			if err := l.mesh.Totals.CheckInvariants(l.mesh.IterateTotals); err != nil {
				return err
			}
		}
	}
	return nil
}

// CheckMeterInvariants is CheckInvariants for the state of each meter and its requests. It visits every meter.
func (n *Node) CheckMeterInvariants() error {
	for _, m := range n.meshes {
		if m.leader == nil {
			continue
		}
		if err := m.leader.mesh.Collection.CheckInvariants(); err != nil {
			return err
		}
	}
	return nil
}
