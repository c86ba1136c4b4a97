package memnode

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"fogsum.example/fogsum/internal/center/consensus/core"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// cutPower stops every node, and starts only survivors again.
func (c *cluster) cutPower(survivors ...int) {
	clear(c.nodes)
	c.inflight, c.isBlocked = nil, nil
	for _, i := range survivors {
		c.restartNode(i, c.disks[i])
	}
}

// checkWorstColdStart commits on a bare majority, of which the leader stays absent
// and all others but one return with an old or empty disk. It returns the delay
// until the next commit.
func checkWorstColdStart(t *testing.T, c *cluster, order []int) time.Duration {
	t.Helper()
	majority, oldDisks := order[:len(order)/2+1], map[int]*Disk{}
	for _, i := range majority[2:] {
		if oldDisks[i] = c.disks[i].Clone(); c.random.IntN(2) == 0 {
			oldDisks[i] = NewDisk()
		}
	}
	c.isolateNodes(majority...)
	c.requireCommit(t, order[0])
	for i, disk := range oldDisks {
		c.disks[i] = disk
	}
	c.cutPower(order[1:]...)
	delay := c.requireCommit(t, order[1])
	c.requireLiveness(t)
	return delay
}

// requireCommit returns the time until a command of node is acknowledged.
func (c *cluster) requireCommit(t *testing.T, node int) time.Duration {
	t.Helper()
	const timeout = 10 * time.Second
	previous := c.acknowledgedIndex
	tickCount := c.runUntil(int(timeout/core.TickInterval), func() bool {
		if c.acknowledgedIndex == previous {
			c.proposeCommand(c.nodes[node])
		}
		return c.acknowledgedIndex > previous
	})
	if tickCount < 0 {
		t.Fatalf("no commit within %s; violation: %v", timeout, c.violation)
	}
	return time.Duration(tickCount) * core.TickInterval
}

func TestEvenClusterStartsWithOneVoterAbsent(t *testing.T) {
	for _, size := range []int{4, 6, 8} {
		t.Run(fmt.Sprintf("nodes=%d", size), func(t *testing.T) {
			var maxDelay time.Duration
			for seed := range uint64(50) {
				c, order := startCluster(t, seed, size)
				c.delayProbability = 0.5
				maxDelay = max(maxDelay, checkWorstColdStart(t, c, order))
			}
			t.Logf("the slowest first commit took %s", maxDelay)
		})
	}
}

// The survivors cannot tell the two cases apart, so no rule may start them: see journal/cold-start.md.
func TestColdStartOfAnOddClusterWaitsForEveryVoter(t *testing.T) {
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprintf("nodes=%d/only copy", size), func(t *testing.T) {
			c, order := startCluster(t, 1, size)
			holders, oldDisks := order[:size/2+1], map[int]*Disk{}
			for _, i := range holders[1:] {
				oldDisks[i] = c.disks[i].Clone()
			}
			c.isolateNodes(holders...)
			c.requireCommit(t, order[0])
			for i, disk := range oldDisks {
				c.disks[i] = disk
			}
			checkColdStartWaits(t, c, order[1:], order[0])
		})
		t.Run(fmt.Sprintf("nodes=%d/lost machine", size), func(t *testing.T) {
			c, order := startCluster(t, 1, size)
			c.requireCommit(t, order[0])
			c.disks[order[0]] = NewDisk()
			checkColdStartWaits(t, c, order[1:], order[0])
		})
	}
}

func TestColdStartWithTooManyEmptyDisksWaitsForAllVoters(t *testing.T) {
	c, order := startCluster(t, 1, 4)
	c.isolateNodes(order[:3]...)
	c.requireCommit(t, order[0])
	c.disks[order[1]], c.disks[order[2]] = NewDisk(), NewDisk()
	checkColdStartWaits(t, c, order[1:], order[0])
}

// checkColdStartWaits requires that survivors commit nothing until absent return.
func checkColdStartWaits(t *testing.T, c *cluster, survivors []int, absent ...int) {
	t.Helper()
	c.cutPower(survivors...)
	if c.exerciseNodes(survivors...); c.findLeader() >= 0 {
		t.Errorf("node %d leads while nodes %v hold the only copy of an entry", c.findLeader(), absent)
	}
	if c.violation == nil {
		for _, i := range absent {
			c.restartNode(i, c.disks[i])
		}
	}
	c.requireLiveness(t)
}

// startGrowth returns size voters with the leader first, followed by a learner that
// has caught up. The leader has appended the promotion, and sent it to nobody.
func startGrowth(t *testing.T, size int) (c *cluster, order []int, promotionIndex uint64) {
	t.Helper()
	c, order = startCluster(t, 1, size)
	c.nodes, c.disks = append(c.nodes, nil), append(c.disks, nil)
	c.restartNode(size, NewDisk())
	leader := c.nodes[order[0]]
	if err := leader.ProposeChange(&rpc.RaftMemberChange{
		BaseIndex: leader.GetMembership().Index, Member: &rpc.RaftMember{Node: uint32(size)},
	}); err != nil {
		t.Fatal(err)
	}
	c.runTicks(1)
	c.isBlocked = func(m core.Message) bool {
		for _, entry := range m.Raft.GetEntries() {
			if entry.GetType() == raftpb.EntryConfChange && entry.GetIndex() > leader.GetMembership().Index {
				promotionIndex = entry.GetIndex()
			}
		}
		return promotionIndex != 0
	}
	if c.runUntil(200, func() bool { return promotionIndex != 0 }) < 0 {
		t.Fatal("the learner was not promoted")
	}
	position := slices.Index(order, c.findLeader())
	order[0], order[position], c.isBlocked = order[position], order[0], nil
	return c, append(order, size), promotionIndex
}

func TestClusterOfFiveGrowsToSixAndStartsWithOneAbsent(t *testing.T) {
	for _, isIdle := range []bool{true, false} {
		c, order, _ := startGrowth(t, 5)
		if c.runTicks(20); isIdle {
			c.cutPower(order[1:]...)
			c.requireLiveness(t)
		} else {
			checkWorstColdStart(t, c, order)
		}
	}
}

// Three of five commit the promotion and a command together. The other three nodes
// learn only of the promotion.
func TestColdStartJustAfterGrowthWaitsForAllVoters(t *testing.T) {
	c, order, promotionIndex := startGrowth(t, 5)
	c.isolateNodes(order[:3]...)
	c.requireCommit(t, order[0])
	source, joined := c.disks[order[0]].state, c.disks[order[5]]
	promotion := source.Entries[promotionIndex-source.Compacted.Index-1]
	joined.writeLog(core.Write{
		HardState: &raftpb.HardState{Term: promotion.Term, Commit: promotion.Index},
		Entries:   []*raftpb.Entry{promotion},
	})
	c.disks[order[1]], c.disks[order[2]] = NewDisk(), NewDisk()
	checkColdStartWaits(t, c, order[1:], order[0])
}

// Three of four commit the promotion of a fifth node, and one of them does not learn
// of the commit. The other two then commit a command with the fifth.
func TestColdStartWithAPendingChangeWaitsForAllVoters(t *testing.T) {
	c, order, promotionIndex := startGrowth(t, 4)
	c.isBlocked = func(m core.Message) bool {
		return int(m.To) == order[3] || int(m.To) == order[2] && m.Raft.GetCommit() >= promotionIndex
	}
	c.runTicks(5)
	c.requireCommit(t, order[0])
	c.disks[order[1]] = NewDisk()
	checkColdStartWaits(t, c, order[1:4], order[0], order[4])
}

func TestMajorityOfEmptyDisksNeverResumesFromASurvivor(t *testing.T) {
	for _, size := range []int{3, 4, 5, 6} {
		c, order := startCluster(t, 1, size)
		c.requireCommit(t, order[0])
		c.runTicks(5)
		c.requireCommit(t, order[0])
		majority := order[:size/2+1]
		c.isolateNodes(majority...)
		c.requireCommit(t, order[0])
		for _, i := range majority {
			c.disks[i] = NewDisk()
		}
		c.cutPower(order...)
		if c.exerciseNodes(order...); c.findLeader() >= 0 || c.violation != nil {
			t.Errorf("%d nodes: node %d leads without a confirmed entry; violation: %v",
				size, c.findLeader(), c.violation)
		}
	}
}

func newRestoredDisk(size int) *Disk {
	disk, addresses := NewDisk(), map[uint32]string{}
	for node := range uint32(size) {
		addresses[node] = ""
	}
	disk.resetLog(core.NewInitialCheckpoint(2, 100, addresses))
	return disk
}

func TestRestoredClusterSurvivesAPowerCutBeforeItsFirstCommit(t *testing.T) {
	c := newCluster(1, 3, 0)
	c.disks = []*Disk{newRestoredDisk(3), NewDisk(), NewDisk()}
	c.cutPower(0, 1, 2)
	c.isBlocked = core.Message.NeedsSnapshot
	if c.runUntil(200, func() bool { return c.findLeader() >= 0 }) < 0 {
		t.Fatal("the restored node was not elected")
	}
	c.runTicks(5)
	c.cutPower(0, 1, 2)
	c.requireLiveness(t)
}

func TestEmptyNodesOfARestoreGiveTheOldClusterNoQuorum(t *testing.T) {
	for _, size := range []int{4, 6} {
		for seed := range uint64(10) {
			c, order := startCluster(t, seed, size)
			c.delayProbability, c.disks[order[0]] = 0.5, newRestoredDisk(size)
			for _, i := range order[1 : size/2] {
				c.disks[i] = NewDisk()
			}
			c.cutPower(order...)
			if c.exerciseNodes(order...); c.findLeader() >= 0 {
				t.Fatalf("%d nodes, seed %d: node %d leads the old cluster", size, seed, c.findLeader())
			}
			// The operator abandons the restore.
			c.restartNode(order[0], NewDisk())
			c.requireLiveness(t)
		}
	}
}

// startRestoredCluster restores the first of size nodes, and starts all but the last.
func startRestoredCluster(seed uint64, size int) (c *cluster, running []int) {
	c = newCluster(seed, size, 0)
	c.disks = []*Disk{newRestoredDisk(size)}
	for node := range size - 1 {
		c.disks, running = append(c.disks, NewDisk()), append(running, node)
	}
	c.cutPower(running...)
	return c, running
}

func TestRestoredClusterStartsWithOneVoterAbsent(t *testing.T) {
	for _, size := range []int{4, 6} {
		for seed := range uint64(50) {
			c, _ := startRestoredCluster(seed, size)
			c.delayProbability = 0.5
			c.requireCommit(t, 0)
			c.restartNode(size-1, NewDisk())
			c.requireLiveness(t)
		}
	}
}

func TestRestoredClusterCountsEmptyDisksAfterItsFirstCommit(t *testing.T) {
	c, running := startRestoredCluster(1, 4)
	c.requireCommit(t, 0)
	c.disks[1], c.disks[2] = NewDisk(), NewDisk()
	c.cutPower(running...)
	if c.exerciseNodes(running...); c.findLeader() >= 0 {
		t.Errorf("node %d leads with two empty disks and an absent voter", c.findLeader())
	}
}
