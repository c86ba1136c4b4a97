package memnode

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/center/consensus/core"
)

// requireProgress requires a new command to commit within maxTicks, and returns the time that it took.
func (c *cluster) requireProgress(t *testing.T, maxTicks int) time.Duration {
	t.Helper()
	previous := c.acknowledgedIndex
	tickCount := c.runUntil(maxTicks, func() bool {
		if leader := c.findLeader(); leader >= 0 {
			c.proposeCommand(c.nodes[leader])
		}
		return c.acknowledgedIndex > previous
	})
	if c.violation != nil {
		t.Fatal(c.violation)
	} else if tickCount < 0 {
		t.Fatalf("no command has committed within %d ticks", maxTicks)
	}
	return time.Duration(tickCount) * core.TickInterval
}

func TestBareQuorumWithSlowDisksElectsALeader(t *testing.T) {
	for _, size := range []int{3, 5, 6} {
		for _, syncTicks := range []int{26, 40, 90, 200} {
			t.Run(fmt.Sprintf("nodes=%d,ticks=%d", size, syncTicks), func(t *testing.T) {
				var longest time.Duration
				// The bits of slowSet select the slow ones of the survivors.
				survivorCount := size/2 + 1
				for slowSet := 1; slowSet < 1<<survivorCount; slowSet++ {
					c, order := startCluster(t, uint64(slowSet), size)
					for index, node := range order[size-survivorCount:] {
						c.syncTicks[c.nodes[node]] = syncTicks * (slowSet >> index & 1)
					}
					for _, node := range order[:size-survivorCount] {
						c.killNode(node)
					}
					longest = max(longest, c.requireProgress(t, 15*syncTicks))
				}
				t.Logf("the first commit took up to %s", longest)
			})
		}
	}
}

// Each round slows random disks, and kills or mutes a minority that includes the leader.
func TestRandomSlowDisksKillsAndOneWayCuts(t *testing.T) {
	const maxSyncTicks = 120
	for seed := range 4 * *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 1))
			size := 3 + random.IntN(4)
			c, _ := startCluster(t, seed, size)
			for range 3 {
				for _, n := range c.nodes {
					c.syncTicks[n] = random.IntN(2) * random.IntN(maxSyncTicks)
				}
				muted, deaf, leader := map[uint32]bool{}, map[uint32]bool{}, c.findLeader()
				c.isBlocked = func(m core.Message) bool { return muted[m.From] || deaf[m.To] }
				for offset := range (size - 1) / 2 {
					switch node := (leader + offset) % size; random.IntN(3) {
					case 0:
						c.killNode(node)
					case 1:
						muted[uint32(node)] = true
					default:
						deaf[uint32(node)] = true
					}
				}
				c.requireProgress(t, 15*maxSyncTicks)
				c.isBlocked = nil
				clear(c.syncTicks)
				c.restartStoppedNodes()
				c.requireLiveness(t)
			}
		})
	}
}

func TestLeaderWithHungDiskAndBrokenLinkResigns(t *testing.T) {
	const maxTicks = 160 // The disk timeout and an election.
	for _, size := range []int{3, 5} {
		c, order := startCluster(t, 1, size)
		isCut := func(from, to uint32) bool {
			return int(from) == order[0] && slices.Contains(order[1:1+size/2], int(to))
		}
		c.isBlocked = func(m core.Message) bool { return isCut(m.From, m.To) || isCut(m.To, m.From) }
		c.runTicks(maxTicks)
		if leader := c.findLeader(); leader != order[0] {
			t.Fatalf("the leader of %d nodes is %d after the cut, expected %d", size, leader, order[0])
		}
		c.stalled = c.nodes[order[0]]
		c.requireProgress(t, maxTicks)
	}
}
