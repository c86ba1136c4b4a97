package memnode

import (
	"encoding/binary"
	"fmt"
	"hash/crc64"
	"math/rand/v2"
	"slices"

	"fogsum.example/fogsum/internal/center/consensus"
	"fogsum.example/fogsum/internal/center/consensus/core"
)

var (
	digestKey = []byte("digest")
	crcTable  = crc64.MakeTable(crc64.ECMA)
)

// cluster is a seeded simulation in which one round is one tick.
type cluster struct {
	random *rand.Rand
	config core.Config
	// nodes[i] is nil while node i is down.
	nodes    []*Node
	disks    []*Disk
	inflight []core.Message
	// isBlocked may be nil. A blocked message is lost.
	isBlocked func(core.Message) bool
	// Each message and each fsync is postponed with delayProbability at each chance.
	lossProbability, delayProbability float64
	// stalled is a node whose fsyncs do not complete, or nil.
	stalled *Node
	// syncTicks is the duration of an fsync of each slow node, and syncElapsed the part of it that has passed.
	syncTicks, syncElapsed map[*Node]int

	// digests maps the index of a command to the digest after the next command.
	digests                      map[uint64]uint64
	acknowledgedIndex            uint64
	proposalCount, snapshotCount int
	// traceDigest covers every message sent.
	traceDigest uint64
	// violation is the first broken property.
	violation error
}

// digestMachine stores the last index and a digest of all commands, and checks
// that every node computes the same digest at the same index.
type digestMachine struct{ cluster *cluster }

func (m digestMachine) Apply(tx consensus.Transaction, index uint64, command []byte) (any, error) {
	previousIndex, digest := readDigest(tx)
	digest = crc64.Update(digest+index, crcTable, command)
	if expected, found := m.cluster.digests[previousIndex]; found && expected != digest {
		m.cluster.recordError(fmt.Errorf("two histories were committed up to index %d", index))
	}
	m.cluster.digests[previousIndex] = digest
	return index, tx.Set(digestKey, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, index), digest))
}

func (digestMachine) PrepareCommit(uint64) func()   { return func() {} }
func (digestMachine) Reload(consensus.Reader) error { return nil }

func readDigest(r consensus.Reader) (index, digest uint64) {
	value, found, _ := r.Get(digestKey)
	if !found {
		return 0, 0
	}
	return binary.BigEndian.Uint64(value), binary.BigEndian.Uint64(value[8:])
}

// newCluster starts memberCount founders and spareCount nodes with empty disks.
func newCluster(seed uint64, memberCount, spareCount int) *cluster {
	c := &cluster{
		random:    rand.New(rand.NewPCG(seed, 0)),
		config:    core.Config{RetainedLogBytes: 2048},
		nodes:     make([]*Node, memberCount+spareCount),
		digests:   map[uint64]uint64{},
		syncTicks: map[*Node]int{}, syncElapsed: map[*Node]int{},
	}
	for i := range c.nodes {
		c.config.Peers, c.disks = append(c.config.Peers, uint32(i)), append(c.disks, NewDisk())
	}
	for i := range c.nodes {
		if i < memberCount {
			c.disks[i] = Bootstrap(c.config.Peers[:memberCount])
		}
		c.restartNode(i, c.disks[i])
	}
	return c
}

func (c *cluster) recordError(err error) {
	if c.violation == nil {
		c.violation = err
	}
}

func (c *cluster) restartNode(i int, disk *Disk) {
	c.config.Node, c.config.Seed = uint32(i), c.random.Uint64()
	node, err := Open(c.config, disk, digestMachine{c})
	c.nodes[i], c.disks[i] = node, disk
	c.recordError(err)
}

// killNode stops a node, and closes its connections.
func (c *cluster) killNode(i int) {
	c.nodes[i] = nil
	for _, n := range c.listRunning() {
		n.ReportDisconnect(uint32(i))
	}
}

func (c *cluster) listRunning() []*Node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *Node) bool { return n == nil })
}

func (c *cluster) flushNode(n *Node) {
	messages, err := n.Flush()
	c.recordError(err)
	for _, m := range messages {
		c.traceDigest = c.traceDigest*31 + uint64(m.To) + m.Raft.GetTerm() + m.Raft.GetIndex() + m.Poll.GetNonce()
		if m.NeedsSnapshot() {
			c.snapshotCount++
		}
	}
	c.inflight = append(c.inflight, messages...)
}

// runTick ticks every node, and then gives messages and fsyncs several chances.
func (c *cluster) runTick() {
	running := c.listRunning()
	for _, n := range running {
		if n.Tick(); n.NeedsSync() {
			c.syncElapsed[n]++
		}
	}
	for range 8 {
		for _, n := range running {
			isDue := n != c.stalled && c.syncElapsed[n] >= c.syncTicks[n]
			if c.flushNode(n); n.NeedsSync() && isDue && c.random.Float64() >= c.delayProbability {
				c.syncElapsed[n] = 0
				c.recordError(n.Sync())
				c.flushNode(n)
			}
		}
		messages := c.inflight
		c.inflight = nil
		for _, m := range messages {
			switch {
			case c.random.Float64() < c.delayProbability:
				c.inflight = append(c.inflight, m)
			case c.nodes[m.To] == nil || c.isBlocked != nil && c.isBlocked(m) || c.random.Float64() < c.lossProbability:
			default:
				c.nodes[m.To].Step(m)
			}
		}
	}
}

// runUntil returns the ticks until condition holds, or -1 after maxTicks.
func (c *cluster) runUntil(maxTicks int, condition func() bool) int {
	for tick := range maxTicks {
		if condition() {
			return tick
		}
		c.runTick()
	}
	return -1
}

func (c *cluster) runTicks(count int) { c.runUntil(count, func() bool { return false }) }

// findLeader returns the leader with the highest term, or -1.
func (c *cluster) findLeader() int {
	leader := -1
	for i, n := range c.nodes {
		if n != nil && n.GetStatus().IsLeader && (leader < 0 || n.GetStatus().Term > c.nodes[leader].GetStatus().Term) {
			leader = i
		}
	}
	return leader
}

// proposeCommand ignores a refusal, which acknowledgedIndex reveals.
func (c *cluster) proposeCommand(n *Node) {
	c.proposalCount++
	previous := c.acknowledgedIndex
	_ = n.Propose(fmt.Append(nil, c.proposalCount), func(result any, err error) {
		if err != nil {
			return
		}
		if result.(uint64) <= previous {
			c.recordError(fmt.Errorf("a command got index %d after index %d was acknowledged", result, previous))
		}
		c.acknowledgedIndex = max(c.acknowledgedIndex, result.(uint64))
	})
}

// startRead checks that a successful read sees every acknowledged command.
func (c *cluster) startRead(n *Node, onSuccess func()) {
	expected := c.acknowledgedIndex
	n.ReadBarrier(func(err error) {
		if err != nil {
			return
		}
		if index, _ := readDigest(n.Reader()); index < expected {
			c.recordError(fmt.Errorf("a read saw index %d after index %d was acknowledged", index, expected))
		}
		onSuccess()
	})
}

// checkLiveness requires a new command to commit, and every member to read it.
func (c *cluster) checkLiveness() {
	const maxTicks = 400
	previous := c.acknowledgedIndex
	hasRead := map[uint32]bool{}
	if c.runUntil(maxTicks, func() bool {
		leader := c.findLeader()
		if leader < 0 {
			return false
		}
		if c.acknowledgedIndex == previous {
			c.proposeCommand(c.nodes[leader])
			return false
		}
		isLive := true
		for _, member := range c.nodes[leader].GetMembership().Members {
			if n := c.nodes[member.Node]; n != nil {
				c.startRead(n, func() { hasRead[member.Node] = true })
				isLive = isLive && hasRead[member.Node] && member.Voter && !n.GetStatus().Gated
			}
		}
		return isLive
	}) < 0 {
		err := fmt.Errorf("no progress within %d ticks", maxTicks)
		for _, n := range c.listRunning() {
			err = fmt.Errorf("%w\n%+v %v", err, n.GetStatus(), n.GetMembership())
		}
		c.recordError(err)
	}
}
