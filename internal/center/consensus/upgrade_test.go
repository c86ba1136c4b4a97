package consensus

import (
	"errors"
	"testing"
)

// upgradedMachine is a later release of keyValueMachine, which can apply none of its commands.
type upgradedMachine struct{ *keyValueMachine }

var errOutdated = errors.New("the command is outdated")

func (upgradedMachine) Apply(Transaction, uint64, []byte) (any, error) { return nil, errOutdated }

func (upgradedMachine) IsOutdated(command []byte) bool { return len(command) > 0 }

func TestNodeThatLagsAtAnUpgradeGetsASnapshot(t *testing.T) {
	c := startCluster(t, 3)
	leader, followers := c.waitForLeader()
	c.writeKeys(leader, 0, 2)
	c.requireKeys(2)
	c.stopNodes(followers[0])
	c.writeKeys(leader, 2, 4)
	c.requireKeys(4)
	c.stopNodes(c.nodes...)
	for _, n := range c.nodes {
		n.isUpgraded = true
	}
	c.startNodes(c.nodes...)
	c.waitForLeader()
	c.requireKeys(4)
}
