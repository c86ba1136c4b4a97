package memnode

import (
	"fmt"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"fogsum.example/fogsum/internal/center/consensus/core"
)

// startCluster returns a live cluster, and its nodes with the leader first.
func startCluster(t *testing.T, seed uint64, size int) (*cluster, []int) {
	t.Helper()
	c := newCluster(seed, size, 0)
	c.requireLiveness(t)
	order := make([]int, size)
	for i := range order {
		order[i] = (c.findLeader() + i) % size
	}
	return c, order
}

func (c *cluster) requireLiveness(t *testing.T) {
	t.Helper()
	if c.checkLiveness(); c.violation != nil {
		t.Fatal(c.violation)
	}
}

// isolateNodes blocks messages between side and the other nodes.
func (c *cluster) isolateNodes(side ...int) {
	c.isBlocked = func(m core.Message) bool {
		return slices.Contains(side, int(m.From)) != slices.Contains(side, int(m.To))
	}
}

// exerciseNodes reads and writes through nodes for several election timeouts.
func (c *cluster) exerciseNodes(nodes ...int) {
	for range 200 {
		for _, i := range nodes {
			c.startRead(c.nodes[i], func() {})
			c.proposeCommand(c.nodes[i])
		}
		c.runTick()
	}
}

// runScenario requires that scenario loses no entry, and that the cluster recovers.
func runScenario(t *testing.T, size int, scenario func(c *cluster, order []int)) {
	t.Helper()
	c, order := startCluster(t, 1, size)
	scenario(c, order)
	c.isBlocked = nil
	c.requireLiveness(t)
}

func TestRollbackOfBareMajorityMember(t *testing.T) {
	for _, size := range []int{3, 4, 5, 6} {
		for rollbackCount := 1; rollbackCount <= (size-1)/2; rollbackCount++ {
			for _, isEmpty := range []bool{false, true} {
				t.Run(fmt.Sprintf("nodes=%d,rollbacks=%d,empty=%t", size, rollbackCount, isEmpty), func(t *testing.T) {
					runScenario(t, size, func(c *cluster, order []int) {
						rollBackAfterCommit(c, order, rollbackCount, isEmpty)
					})
				})
			}
		}
	}
}

// rollBackAfterCommit commits on a bare majority, rolls back part of it, and
// isolates the rest of it.
func rollBackAfterCommit(c *cluster, order []int, rollbackCount int, isEmpty bool) {
	majority := order[:len(order)/2+1]
	holderCount := len(majority) - rollbackCount
	disks := map[int]*Disk{}
	for _, i := range majority[holderCount:] {
		if disks[i] = c.disks[i].Clone(); isEmpty {
			disks[i] = NewDisk()
		}
	}
	c.isolateNodes(majority...)
	c.proposeCommand(c.nodes[order[0]])
	c.runTicks(2)
	c.isolateNodes(majority[:holderCount]...)
	for _, i := range majority[holderCount:] {
		c.restartNode(i, disks[i])
	}
	c.exerciseNodes(order[holderCount:]...)
}

// A leader holds an acknowledgment whose sender has lost its disk and polled the
// other three nodes. Only the fence stops the leader from completing its quorum.
func TestAcknowledgmentOutlivesItsDisk(t *testing.T) {
	runScenario(t, 5, func(c *cluster, order []int) {
		leader, restarted, third := order[0], order[1], order[2]
		oldDisk := c.disks[restarted].Clone()
		c.isolateNodes(leader, restarted)
		c.proposeCommand(c.nodes[leader])
		c.runTicks(1)
		c.isBlocked = func(m core.Message) bool { return m.Raft != nil || int(m.To) == leader }
		c.restartNode(restarted, oldDisk)
		c.runTicks(2)
		c.isBlocked = func(m core.Message) bool {
			return int(m.From+m.To) != leader+third || int(m.To) != leader && int(m.To) != third
		}
		c.runTicks(4)
		c.isolateNodes(leader, third)
		c.exerciseNodes(restarted, order[3], order[4])
	})
}

// The floor is an uncommitted entry, whose only copy is then lost.
func TestUnreachableFloorIsLowered(t *testing.T) {
	c, order := startCluster(t, 1, 3)
	c.isBlocked = func(m core.Message) bool { return m.Raft != nil }
	c.proposeCommand(c.nodes[order[0]])
	c.runTicks(1)
	for _, i := range order[1:] {
		c.restartNode(i, c.disks[i])
	}
	c.runTicks(10)
	if !c.nodes[order[1]].GetStatus().Gated {
		t.Fatal("the gate opened behind the floor")
	}
	c.restartNode(order[0], NewDisk())
	c.inflight, c.isBlocked = nil, nil
	c.requireLiveness(t)
}

func TestFiveNodesSurviveRestartWhileOneIsDown(t *testing.T) {
	c, order := startCluster(t, 1, 5)
	c.killNode(order[1])
	c.restartNode(order[0], NewDisk())
	c.requireLiveness(t)
}

func TestFalseDisconnectCausesNoElection(t *testing.T) {
	c, order := startCluster(t, 1, 3)
	term := c.nodes[order[0]].GetStatus().Term
	c.isBlocked = func(m core.Message) bool { return int(m.From) == order[0] && int(m.To) == order[1] }
	c.nodes[order[1]].ReportDisconnect(uint32(order[0]))
	c.runTicks(200)
	c.isBlocked = nil
	c.requireLiveness(t)
	if status := c.nodes[order[0]].GetStatus(); !status.IsLeader || status.Term != term {
		t.Errorf("the leader of term %d now has status %+v", term, status)
	}
}

func TestLeaderWithStalledDiskResigns(t *testing.T) {
	c, order := startCluster(t, 1, 3)
	c.stalled = c.nodes[order[0]]
	c.exerciseNodes(order...)
	if status := c.stalled.GetStatus(); status.IsLeader || status.CaughtUp || c.findLeader() < 0 {
		t.Errorf("the stalled node has status %+v, and the leader is %d", status, c.findLeader())
	}
	c.stalled = nil
	c.requireLiveness(t)
}

func TestReconnectedNodeIsNotCaughtUpWithoutEntries(t *testing.T) {
	c, order := startCluster(t, 1, 3)
	c.isolateNodes(order[1])
	c.exerciseNodes(order[0])
	c.isBlocked = func(m core.Message) bool { return m.NeedsSnapshot() || m.Raft.GetType() == raftpb.MsgApp }
	c.runTicks(20)
	if status := c.nodes[order[1]].GetStatus(); !status.HasLeader || status.CaughtUp {
		t.Errorf("status is %+v, expected a leader and CaughtUp false", status)
	}
	c.isBlocked = nil
	c.requireLiveness(t)
}

func TestLargeEntryIsNotRepeatedAsProbe(t *testing.T) {
	c, order := startCluster(t, 1, 3)
	copyCount := 0
	c.isBlocked = func(m core.Message) bool {
		isAppend := int(m.To) == order[1] && m.Raft.GetType() == raftpb.MsgApp
		if isAppend && len(m.Raft.GetEntries()) > 0 {
			copyCount++
		}
		return isAppend
	}
	c.nodes[order[0]].core.ReportUnreachable(uint32(order[1]))
	if err := c.nodes[order[0]].Propose(make([]byte, 1<<20), func(any, error) {}); err != nil {
		t.Fatal(err)
	}
	if c.runTicks(40); copyCount > 1 {
		t.Errorf("the leader sent %d copies of the entry to a follower that acknowledged none", copyCount)
	}
	c.isBlocked = nil
	c.requireLiveness(t)
}

// The control stream can overtake the entries stream, so a follower may get an entry of a term after its vote in a
// later one. See journal/bugs/center/reelected-leader-sends-snapshot.md.
func TestReelectedLeaderSendsNoSnapshotToCurrentFollower(t *testing.T) {
	c, order := startCluster(t, 1, 3)
	leader, follower := c.nodes[order[0]], uint32(order[1])
	term := leader.GetStatus().Term
	var delayed []core.Message
	c.isBlocked = func(m core.Message) bool {
		isAppend := m.To == follower && m.Raft.GetType() == raftpb.MsgApp
		if isAppend {
			delayed = append(delayed, m)
		}
		return isAppend
	}
	c.proposeCommand(leader)
	c.runTick()
	c.restartNode(order[2], c.disks[order[2]])
	if c.runUntil(100, func() bool { return leader.GetStatus().IsLeader && leader.GetStatus().Term > term }) < 0 {
		t.Fatal("the leader was not elected again")
	}
	if len(delayed) == 0 || delayed[0].Raft.GetTerm() != term {
		t.Fatalf("no entry of term %d was delayed", term)
	}
	c.inflight, c.isBlocked, c.snapshotCount = append(delayed, c.inflight...), nil, 0
	if c.requireLiveness(t); c.snapshotCount > 0 {
		t.Errorf("the leader sent %d snapshots, expected none", c.snapshotCount)
	}
}

// The limits are in simulated ticks, so they do not depend on the machine.
func TestUnavailabilityIsShort(t *testing.T) {
	for _, fault := range []struct {
		name                  string
		inject                func(c *cluster, order []int)
		medianTicks, maxTicks int
	}{
		{"killed leader", func(c *cluster, order []int) { c.killNode(order[0]) }, 3, 4},
		{"silent leader", func(c *cluster, order []int) { c.nodes[order[0]] = nil }, 22, 30},
		{"restarted follower", func(c *cluster, order []int) {
			c.restartNode(order[1], c.disks[order[1]])
			c.runTick()
		}, 3, 6},
	} {
		for _, size := range []int{3, 5} {
			var durations []int
			for seed := range uint64(100) {
				c, order := startCluster(t, seed, size)
				fault.inject(c, order)
				previous := c.acknowledgedIndex
				durations = append(durations, c.runUntil(200, func() bool {
					c.proposeCommand(c.nodes[order[2]])
					return c.acknowledgedIndex > previous
				}))
			}
			slices.Sort(durations)
			t.Logf("%s of %d: median %d ticks, maximum %d", fault.name, size, durations[50], durations[99])
			if durations[0] < 0 || durations[50] > fault.medianTicks || durations[99] > fault.maxTicks {
				t.Errorf("%s of %d: expected a median of at most %d ticks and a maximum of %d",
					fault.name, size, fault.medianTicks, fault.maxTicks)
			}
		}
	}
}

// A node votes, loses its disk, and polls three nodes that never heard of that
// vote. It must not help to elect a second leader in the same term.
func TestVoteOutlivesItsDisk(t *testing.T) {
	for _, failedElectionTicks := range []int{0, 150} {
		c, order := startCluster(t, 1, 5)
		first, voter, third, others := order[0], order[1], order[2], order[3:]
		isPreVote := func(m core.Message) bool {
			return m.Raft.GetType() == raftpb.MsgPreVote && int(m.From) == first ||
				m.Raft.GetType() == raftpb.MsgPreVoteResp
		}
		c.isBlocked = func(m core.Message) bool { return !isPreVote(m) }
		c.runTicks(failedElectionTicks)
		var delayed []core.Message
		c.isBlocked = func(m core.Message) bool {
			isVote := m.Raft.GetType() == raftpb.MsgVote
			if isVote && int(m.To) == third {
				delayed = append(delayed, m)
			}
			return !isPreVote(m) && m.Raft.GetType() != raftpb.MsgVoteResp && (!isVote || int(m.To) != voter)
		}
		if c.runUntil(200, func() bool { return len(delayed) > 0 }) < 0 {
			t.Fatal("the first node never requested a vote")
		}
		// The first candidate and the third node are paused, except for polls.
		candidate, paused := c.nodes[first], c.nodes[third]
		c.nodes[first], c.isBlocked = nil, func(m core.Message) bool { return m.Raft != nil }
		c.restartNode(voter, NewDisk())
		c.runTicks(4)
		c.nodes[third], c.isBlocked = nil, nil
		c.exerciseNodes(others...)

		c.nodes[first], c.nodes[third], c.inflight = candidate, paused, delayed
		c.isolateNodes(first, third)
		c.runTicks(2)
		if status := candidate.GetStatus(); status.Term >= c.nodes[others[0]].GetStatus().Term {
			t.Errorf("the restarted node elected a leader in term %d, after it had voted in term %d",
				c.nodes[others[0]].GetStatus().Term, status.Term)
		}
		c.isBlocked = nil
		c.requireLiveness(t)
	}
}

func TestEmptyNodeThatHeardAnOldClusterJoinsTheRestoredOne(t *testing.T) {
	c := newCluster(1, 3, 0)
	restored := NewDisk()
	restored.resetLog(core.NewInitialCheckpoint(2, 100, map[uint32]string{0: "", 1: "", 2: ""}))
	c.killNode(0)
	c.restartNode(1, NewDisk())
	c.runTicks(20) // Only node 2, of the old cluster, answers node 1.
	c.restartNode(0, restored)
	if c.runTicks(100); c.findLeader() >= 0 {
		t.Fatal("a leader was elected with a node of another cluster")
	}
	c.restartNode(2, NewDisk())
	c.requireLiveness(t)
}

func TestNodeThatCannotSendIsNotCaughtUp(t *testing.T) {
	c, order := startCluster(t, 1, 3)
	muted := c.nodes[order[1]]
	c.isBlocked = func(m core.Message) bool { return int(m.From) == order[1] }
	c.startRead(muted, func() {})
	c.runTicks(80)
	if status := muted.GetStatus(); !status.HasLeader || status.CaughtUp {
		t.Errorf("status is %+v, expected a leader and CaughtUp false", status)
	}
	c.isBlocked = nil
	if c.runUntil(20, func() bool { return muted.GetStatus().CaughtUp }) < 0 {
		t.Errorf("status is %+v after the link's repair, expected CaughtUp", muted.GetStatus())
	}
}
