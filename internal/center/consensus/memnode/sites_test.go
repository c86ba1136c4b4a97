package memnode

import (
	"slices"
	"testing"
)

// restartHolderWithOldDisk commits on the first bare majority of order, stops the nodes of order that are not in
// running, and restarts the majority's last node with its disk from before the commit.
func restartHolderWithOldDisk(t *testing.T, c *cluster, order, running []int) {
	t.Helper()
	majority := order[:len(order)/2+1]
	restarted := majority[len(majority)-1]
	c.requireCommit(t, order[0])
	c.runTicks(5)
	oldDisk := c.disks[restarted].Clone()
	c.isolateNodes(majority...)
	c.requireCommit(t, order[0])
	for _, i := range order {
		if !slices.Contains(running, i) {
			c.nodes[i] = nil
		}
	}
	c.inflight, c.isBlocked = nil, nil
	c.restartNode(restarted, oldDisk)
}

func (c *cluster) restartStoppedNodes() {
	for i, n := range c.nodes {
		if n == nil && c.violation == nil {
			c.restartNode(i, c.disks[i])
		}
	}
}

// Of six, a site with two holders of the last entry is lost, and a third holder is rolled back.
func TestVoterOfABareMajorityRestartsWithAnOldDisk(t *testing.T) {
	for _, size := range []int{4, 6, 8} {
		for seed := range uint64(50) {
			c, order := startCluster(t, seed, size)
			c.delayProbability = 0.5
			restartHolderWithOldDisk(t, c, order, order[size/2-1:])
			c.requireCommit(t, order[size-1])
			c.restartStoppedNodes()
			c.requireLiveness(t)
		}
	}
}

// The node completes a round with too few peers only under a mutation, and then elects one that lacks the entry.
func TestRestartWithFewerThanHalfOfTheVotersWaits(t *testing.T) {
	c, order := startCluster(t, 1, 6)
	oldDisk := c.disks[order[2]].Clone()
	restartHolderWithOldDisk(t, c, order, order[3:])
	c.restartNode(order[2], oldDisk)
	if c.exerciseNodes(order[2:]...); c.findLeader() >= 0 {
		t.Errorf("node %d leads while two stopped nodes hold the only copies of an entry", c.findLeader())
	}
	c.restartStoppedNodes()
	c.requireLiveness(t)
}

func TestLeaderRetainsTheLogForAStoppedNodeOnlyIfSnapshotsAreLarge(t *testing.T) {
	for stateBytes, needsSnapshot := range map[uint64]bool{0: true, 1 << 30: false} {
		c, order := startCluster(t, 1, 3)
		c.requireCommit(t, order[0])
		c.runTicks(5)
		for _, n := range c.nodes {
			n.core.SetStateSize(stateBytes)
		}
		c.killNode(order[0])
		for range 40 { // These take about three times RetainedLogBytes.
			c.requireCommit(t, order[1])
		}
		c.snapshotCount = 0
		c.restartNode(order[0], c.disks[order[0]])
		if c.requireLiveness(t); c.snapshotCount > 0 != needsSnapshot {
			t.Errorf("a state of %d bytes: %d snapshots, expected any: %t", stateBytes, c.snapshotCount, needsSnapshot)
		}
	}
}
