package memnode

import (
	"errors"
	"testing"

	"fogsum.example/fogsum/internal/verify/knownbug"
)

// See journal/bugs/center/odd-cluster-cold-start.md.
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
