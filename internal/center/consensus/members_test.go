package consensus

import (
	"context"
	"errors"
	"slices"
	"testing"
)

func listVoters(n *testNode) (voters []uint32) {
	for _, member := range n.Status().Members {
		if member.Voter {
			voters = append(voters, member.Node)
		}
	}
	return voters
}

// The founders' configurations never list the new nodes.
func TestReplaceEveryMember(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	for i := range uint32(3) {
		retired, contact, added := c.nodes[i], c.nodes[i+1], c.addNode()
		c.writeKeys(contact, 50*int(i), 50*int(i+1))
		if i == 0 {
			c.startNodes(added) // Before it is a member.
		}
		c.retryWhileUnavailable(func(ctx context.Context) error { return contact.AddMember(ctx, i+3, c.peers[i+3], 0) })
		if i > 0 {
			c.startNodes(added)
		}
		waitUntil(t, "the learner is promoted", func() bool { return len(listVoters(contact)) == 4 })
		c.retryWhileUnavailable(func(ctx context.Context) error { return contact.RemoveMember(ctx, i, 0) })
		c.stopNodes(retired)
	}
	c.requireKeys(150)
	c.crashNodes(c.nodes[3:]...)
	c.startNodes(c.nodes[3:]...)
	c.requireKeys(150)
	if voters := listVoters(c.nodes[5]); !slices.Equal(voters, []uint32{3, 4, 5}) {
		t.Errorf("the voters are %v, expected [3 4 5]", voters)
	}
}

func TestUnsafeMembershipChangesAreRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	leader, followers := c.waitForLeader()
	dead, alive := followers[0].config.Node, followers[1].config.Node
	c.stopNodes(followers[0])
	waitUntil(t, "the stopped node is disconnected", func() bool { return !leader.Status().Members[dead].Connected })
	requireRefusal := func(description string, err error) {
		t.Helper()
		if !errors.Is(err, ErrInvalidChange) {
			t.Errorf("%s returned %v, expected ErrInvalidChange", description, err)
		}
	}
	requireRefusal("an address without a port", leader.AddMember(t.Context(), 7, "127.0.0.1", 0))
	requireRefusal("a member's number at another address", leader.AddMember(t.Context(), alive, "127.0.0.1:1", 0))
	requireRefusal("removal of a node that the quorum needs", leader.RemoveMember(t.Context(), alive, 0))
	for _, node := range []uint32{dead, dead, alive} {
		requireNoError(t, leader.RemoveMember(t.Context(), node, 0))
	}
	requireRefusal("removal of the last voter", leader.RemoveMember(t.Context(), leader.config.Node, 0))
	c.writeKeys(leader, 0, 1)
}

// The muted node's stream to the leader stays open, as an established connection does behind a new firewall rule.
func TestNodeWithoutOutgoingLinksIsNotReadyAndCountsTowardNoQuorum(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	leader, followers := c.waitForLeader()
	muted, healthy := followers[0], followers[1]
	waitUntil(t, "the node has caught up", func() bool { return muted.Status().CaughtUp })
	defer leader.peers.addInbound(muted.config.Node, c.peers[muted.config.Node])()
	muted.enqueueEvent(func() {
		for _, s := range muted.peers.senders {
			s.stop()
		}
	})
	waitUntil(t, "the idle node is not ready", func() bool { return !muted.Status().CaughtUp })
	if err := leader.RemoveMember(t.Context(), healthy.config.Node, 0); !errors.Is(err, ErrInvalidChange) {
		t.Errorf("the removal of the healthy follower returned %v, expected ErrInvalidChange", err)
	}
}

// A node's own probe does not show whether the other voters reach each other.
func TestVoterLeavesItsRemovalToARemainingVoter(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	leader, followers := c.waitForLeader()
	node := leader.config.Node
	c.retryWhileUnavailable(func(ctx context.Context) error {
		err := leader.RemoveMember(ctx, node, 0)
		if err == nil {
			t.Fatal("the leader has removed itself, expected errNotRemainingVoter")
		} else if errors.Is(err, errNotRemainingVoter) && IsUnavailable(err) {
			return nil
		}
		return err
	})
	c.retryWhileUnavailable(func(ctx context.Context) error { return followers[0].RemoveMember(ctx, node, 0) })
	waitUntil(t, "two voters remain", func() bool { return len(listVoters(followers[0])) == 2 })
}
