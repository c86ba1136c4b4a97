package core

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

var (
	// ErrMembershipChanged means that another change was committed first.
	ErrMembershipChanged = errors.New("the center's membership changed concurrently")
	// ErrInvalidChange means that a membership change was refused.
	ErrInvalidChange = errors.New("invalid membership change")
)

// initialTerm is that of an initial checkpoint, and of no entry.
const initialTerm = 1

// NewInitialCheckpoint returns the checkpoint from which a new cluster starts.
// Every node in addresses is a voter, and index must be positive.
func NewInitialCheckpoint(cluster, index uint64, addresses map[uint32]string) *rpc.RaftCheckpoint {
	membership := &rpc.RaftMembership{Cluster: cluster, Index: index, Confirmed: true}
	for _, node := range slices.Sorted(maps.Keys(addresses)) {
		membership.Members = append(membership.Members, &rpc.RaftMember{
			Node: node, Address: addresses[node], Voter: true,
		})
	}
	return &rpc.RaftCheckpoint{Index: index, Term: initialTerm, Membership: membership}
}

// FindMember returns the member with the given node number, or nil.
func FindMember(membership *rpc.RaftMembership, node uint32) *rpc.RaftMember {
	for _, member := range membership.GetMembers() {
		if member.Node == node {
			return member
		}
	}
	return nil
}

// GetMembership returns the latest committed membership that the node knows, or
// nil. The result is immutable.
func (c *Core) GetMembership() *rpc.RaftMembership {
	if c.gate.membership.GetIndex() > c.membership.GetIndex() {
		return c.gate.membership
	}
	return c.membership
}

// ProposeChange submits a membership change, and returns its proposal ID. A new
// member should be a learner: the leader promotes it once it has caught up.
func (c *Core) ProposeChange(change *rpc.RaftMemberChange) (id uint64, err error) {
	payload, err := proto.Marshal(change)
	if err != nil {
		return 0, err
	}
	// applyChange derives the type and node from the context.
	data, err := proto.Marshal(&raftpb.ConfChange{Context: c.encodeEnvelope(c.lastProposal+1, payload)})
	if err != nil {
		return 0, err
	}
	return c.proposeEntries(&raftpb.Entry{Type: raftpb.EntryConfChange.Enum(), Data: data})
}

// applyChangeEntry executes a committed EntryConfChange.
func (c *Core) applyChangeEntry(entry *raftpb.Entry) (Command, error) {
	var wrapper raftpb.ConfChange
	if err := proto.Unmarshal(entry.GetData(), &wrapper); err != nil {
		return Command{}, err
	}
	id, payload, err := c.decodeEnvelope(wrapper.GetContext())
	if err != nil {
		return Command{}, err
	}
	var change rpc.RaftMemberChange
	if err := proto.Unmarshal(payload, &change); err != nil {
		return Command{}, err
	}
	return Command{Index: entry.GetIndex(), Proposal: id, Err: c.applyChange(entry.GetIndex(), &change)}, nil
}

func (c *Core) applyChange(index uint64, change *rpc.RaftMemberChange) error {
	if change.BaseIndex != c.membership.Index {
		return ErrMembershipChanged
	}
	node := change.Member.GetNode()
	members := slices.DeleteFunc(slices.Clone(c.membership.Members), func(m *rpc.RaftMember) bool {
		return m.Node == node
	})
	changeType := raftpb.ConfChangeRemoveNode
	if !change.Remove {
		members = append(members, change.Member)
		slices.SortFunc(members, func(a, b *rpc.RaftMember) int { return cmp.Compare(a.Node, b.Node) })
		changeType = raftpb.ConfChangeAddLearnerNode
		if change.Member.Voter {
			changeType = raftpb.ConfChangeAddNode
		}
	}
	if !slices.ContainsFunc(members, (*rpc.RaftMember).GetVoter) {
		return fmt.Errorf("%w: node %d is the last voter", ErrInvalidChange, node)
	}
	c.membership = &rpc.RaftMembership{
		Cluster: c.membership.Cluster, Index: index, Members: members,
		// A leader appends a change only after it has applied the previous one.
		Confirmed: FindMember(c.membership, node).GetVoter() == (changeType == raftpb.ConfChangeAddNode),
	}
	// Without a durable commit index, the change would be pending after a power cut.
	c.enqueueWrite(Write{HardState: c.hardState})
	c.raft.ApplyConfChange(&raftpb.ConfChange{Type: &changeType, NodeId: new(toRaftID(node))})
	c.logger.Info("the center's membership changed", "change", changeType, "member", node, "index", index)
	return nil
}

// tickMembership makes a voter of a learner that has every applied entry, or else
// confirms the voters with a change that keeps them.
func (c *Core) tickMembership() {
	const retryTicks = 10
	if c.promotionDelay > 0 {
		c.promotionDelay--
		return
	}
	if !c.isLeader() {
		return
	}
	var voter *rpc.RaftMember
	if !c.membership.Confirmed {
		voter = proto.CloneOf(FindMember(c.membership, c.node))
	}
	c.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if progress.IsLearner && progress.RecentActive && progress.State == tracker.StateReplicate &&
			progress.Match >= c.promotionIndex {
			voter = proto.CloneOf(FindMember(c.membership, toNode(id)))
		}
	})
	// The next check compares with this index, which a learner can reach under load.
	c.promotionDelay, c.promotionIndex = retryTicks, c.log.applied.GetIndex()
	if voter == nil {
		return
	}
	voter.Voter = true
	if _, err := c.ProposeChange(&rpc.RaftMemberChange{BaseIndex: c.membership.Index, Member: voter}); err != nil {
		c.logger.Debug("postponed a membership change", "member", voter.Node, "error", err)
	}
}

func toConfState(membership *rpc.RaftMembership) *raftpb.ConfState {
	state := &raftpb.ConfState{AutoLeave: new(false)}
	for _, member := range membership.GetMembers() {
		if member.Voter {
			state.Voters = append(state.Voters, toRaftID(member.Node))
		} else {
			state.Learners = append(state.Learners, toRaftID(member.Node))
		}
	}
	return state
}
