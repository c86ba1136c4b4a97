package memnode

import (
	"errors"
	"testing"

	"fogsum.example/fogsum/internal/verify/knownbug"
)

// See journal/bug-odd-cluster-cold-start.md.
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
