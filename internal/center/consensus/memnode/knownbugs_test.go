package memnode

import (
	"errors"
	"testing"

	"fogsum.example/fogsum/internal/verify/knownbug"
)

// See journal/bugs/center/odd-cluster-cold-start.md.
func TestOddClusterStartsWithOneVoterAbsent(t *testing.T) {
	for _, size := range []int{3, 5} {
		knownbug.Expect(t, "K15", "no leader", func() error {
			c, order := startCluster(t, 1, size)
			c.requireCommit(t, order[0])
			c.cutPower(order[1:]...)
			if c.exerciseNodes(order[1:]...); c.findLeader() < 0 {
				return errors.New("no leader after a cold start with one voter absent")
			}
			return nil
		})
	}
}

// See journal/bugs/restore/old-majority-returns.md.
func TestMajorityThatARestoreLeftOutElectsNoLeader(t *testing.T) {
	knownbug.Expect(t, "old-majority-returns", "superseded cluster has a leader", func() error {
		c, _ := startCluster(t, 1, 4)
		c.disks[0] = newRestoredDisk(1)
		c.cutPower(1, 2, 3)
		if c.exerciseNodes(1, 2, 3); c.findLeader() > 0 {
			return errors.New("the superseded cluster has a leader, so it answers queries")
		}
		return nil
	})
}
