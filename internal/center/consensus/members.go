package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/center/consensus/core"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// ErrInvalidChange means that a membership change was refused.
var ErrInvalidChange = core.ErrInvalidChange

var (
	errStaleChange       = errors.New("the members have changed since this change was submitted")
	errNotRemainingVoter = errors.New("only a remaining voter can check the links between the remaining voters")
)

// Status is a node's local view of the cluster.
type Status struct {
	core.Status
	Node uint32
	// Cluster identifies the history that the node follows, or is 0. Each restore starts one.
	Cluster uint64
	// Members ascend by node.
	Members []Member
}

// Member is one node of the cluster.
type Member struct {
	Node    uint32
	Address string
	// Voter is false until a new member has caught up.
	Voter bool
	// Connected reports whether the member is this node, or has a connection to it.
	Connected bool
}

// Status returns the node's current status without blocking.
func (n *Node) Status() Status {
	published := n.published.Load()
	status := Status{Status: published.status, Node: n.config.Node, Cluster: published.membership.GetCluster()}
	for _, m := range published.membership.GetMembers() {
		status.Members = append(status.Members, Member{
			m.Node, n.peers.resolveAddress(m.Node, published.membership), m.Voter, n.peers.isConnected(m.Node),
		})
	}
	return status
}

// GetLeaderlessTime returns the time for which the node has known no leader, to within a tick for each election.
func (n *Node) GetLeaderlessTime() time.Duration { return time.Duration(n.leaderlessTime.Load()) }

// GetMembershipIndex returns the log index of the latest membership that the node has applied.
func (n *Node) GetMembershipIndex() uint64 { return n.published.Load().membership.GetIndex() }

// AddMember adds node as a learner, unless it is a member at address. It refuses a member at another address, which
// its peers would no longer reach. The node may be started before or after, with an empty data directory. It becomes
// a voter by itself once it has caught up. Unless expectedIndex is 0, it changes only the membership with that index.
func (n *Node) AddMember(ctx context.Context, node uint32, address string, expectedIndex uint64) error {
	if _, _, err := net.SplitHostPort(address); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidChange, err)
	}
	return n.changeMembership(ctx, expectedIndex, func(current *rpc.RaftMembership) (*rpc.RaftMemberChange, error) {
		switch member := core.FindMember(current, node); {
		case member == nil:
			return &rpc.RaftMemberChange{Member: &rpc.RaftMember{Node: node, Address: address}}, nil
		case member.Address == address:
			return nil, nil
		default:
			return nil, fmt.Errorf("%w: node %d is a member at %s, expected an unused number for %s; use the latest "+
				"copy of the deployment directory", ErrInvalidChange, node, member.Address, address)
		}
	})
}

// RemoveMember removes node, if it is a member. It refuses if the remaining voters that answer a probe would not be a
// majority. A voter's removal is unavailable unless this node is one of them, because only then does the probe use
// their links. expectedIndex is as for AddMember.
func (n *Node) RemoveMember(ctx context.Context, node uint32, expectedIndex uint64) error {
	return n.changeMembership(ctx, expectedIndex, func(current *rpc.RaftMembership) (*rpc.RaftMemberChange, error) {
		if core.FindMember(current, node) == nil {
			return nil, nil
		}
		var voters []uint32
		for _, member := range current.Members {
			if member.Voter && member.Node != node {
				voters = append(voters, member.Node)
			}
		}
		connectedCount, err := n.probeVoters(ctx, voters)
		if err != nil {
			return nil, err
		}
		if connectedCount <= len(voters)/2 {
			return nil, fmt.Errorf("%w: without node %d, %d of %d voters are connected, which is not a majority",
				ErrInvalidChange, node, connectedCount, len(voters))
		}
		if core.FindMember(current, node).Voter && !slices.Contains(voters, n.config.Node) {
			return nil, errNotRemainingVoter
		}
		return &rpc.RaftMemberChange{Member: &rpc.RaftMember{Node: node}, Remove: true}, nil
	})
}

// probeVoters returns the number of voters that answer, once they are a majority or the attempts are used up.
func (n *Node) probeVoters(ctx context.Context, voters []uint32) (answerCount int, _ error) {
	const attemptCount = 30
	var firstID uint64 // It belongs to the event loop.
	for range attemptCount {
		r := newRequest(nil)
		n.enqueueEvent(func() {
			firstID = cmp.Or(firstID, n.loop.core.SendProbe())
			hasAnswered := func(node uint32) bool { return n.loop.core.HasAnsweredProbe(node, firstID) }
			r.resolve(len(voters)-len(slices.DeleteFunc(slices.Clone(voters), hasAnswered)), nil)
		})
		result, err := n.awaitRequest(ctx, r)
		if err != nil {
			return 0, err
		}
		if answerCount = result.(int); answerCount > len(voters)/2 {
			break
		}
		time.Sleep(core.TickInterval)
	}
	return answerCount, nil
}

// changePlanner returns the change to make, or nil if none is needed.
type changePlanner func(current *rpc.RaftMembership) (*rpc.RaftMemberChange, error)

// changeMembership retries, because a leader silently discards a change while
// another is in progress.
func (n *Node) changeMembership(ctx context.Context, expectedIndex uint64, plan changePlanner) error {
	const attemptCount, attemptTimeout = 5, 3 * time.Second
	for range attemptCount {
		attemptCtx, cancel := context.WithTimeout(ctx, attemptTimeout)
		err := n.attemptChange(attemptCtx, expectedIndex, plan)
		cancel()
		isRetryable := errors.Is(err, context.DeadlineExceeded) || errors.Is(err, core.ErrMembershipChanged) ||
			errors.Is(err, ErrOutcomeUnknown)
		if !isRetryable || ctx.Err() != nil {
			return err
		}
	}
	return ErrOutcomeUnknown
}

func (n *Node) attemptChange(ctx context.Context, expectedIndex uint64, plan changePlanner) error {
	if err := n.ReadBarrier(ctx); err != nil {
		return err
	}
	current := n.published.Load().membership
	change, err := plan(current)
	if change == nil {
		return err
	}
	if expectedIndex != 0 && expectedIndex != current.Index {
		return errStaleChange
	}
	change.BaseIndex = current.Index
	r := newRequest(nil)
	n.enqueueEvent(func() {
		id, err := n.loop.core.ProposeChange(change)
		n.loop.trackProposal(r, id, err)
	})
	_, err = n.awaitRequest(ctx, r)
	return err
}
