package memnode

import (
	"flag"
	"fmt"
	"testing"

	"fogsum.example/fogsum/internal/center/consensus/core"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

var seedCount = flag.Uint64("seeds", 25, "random schedules for each configuration")

// faultSchedule injects random faults, within the gate's assumption that only a
// minority of disks is rolled back at a time.
type faultSchedule struct {
	*cluster
	oldDisks      []*Disk
	rolledBack    map[int]bool
	maxRolledBack int
	// held are messages that a partition delays instead of losing.
	held           []core.Message
	changesMembers bool
}

func runSchedule(seed uint64, memberCount, spareCount int) *cluster {
	s := faultSchedule{
		cluster:    newCluster(seed, memberCount, spareCount),
		rolledBack: map[int]bool{}, maxRolledBack: (memberCount - 1) / 2, changesMembers: spareCount > 0,
	}
	for _, disk := range s.disks {
		s.oldDisks = append(s.oldDisks, disk.Clone())
	}
	s.lossProbability, s.delayProbability = 0.1*s.random.Float64(), 0.8*s.random.Float64()
	faultGap := 1 + s.random.IntN(12)
	for range 1000 {
		i := s.random.IntN(len(s.nodes))
		if n := s.nodes[i]; n != nil {
			s.proposeCommand(n)
			s.startRead(n, func() {})
			if !n.GetStatus().Gated {
				delete(s.rolledBack, i)
			}
		} else if s.random.IntN(3) == 0 {
			s.restartNode(i, s.chooseDisk(i))
		}
		if s.random.IntN(faultGap) == 0 {
			s.injectFault(s.random.IntN(len(s.nodes)))
		}
		s.runTick()
	}
	s.healPartition()
	s.lossProbability = 0
	for i, n := range s.nodes {
		if n == nil {
			s.restartNode(i, s.disks[i])
		}
	}
	s.checkLiveness()
	return s.cluster
}

func (s *faultSchedule) chooseDisk(i int) *Disk {
	if !s.rolledBack[i] && len(s.rolledBack) >= s.maxRolledBack || s.random.IntN(3) == 0 {
		return s.disks[i]
	}
	s.rolledBack[i] = true
	if s.random.IntN(2) == 0 {
		return NewDisk()
	}
	return s.oldDisks[i].Clone()
}

func (s *faultSchedule) healPartition() {
	s.isBlocked, s.inflight, s.held = nil, append(s.inflight, s.held...), nil
}

func (s *faultSchedule) injectFault(i int) {
	switch s.random.IntN(9) {
	case 0:
		s.nodes[i] = nil
	case 1:
		s.killNode(i)
	case 2:
		s.oldDisks[i] = s.disks[i].Clone()
	case 3:
		blockedLinks, holds := s.random.Uint64()&s.random.Uint64(), s.random.IntN(2) == 0
		s.isBlocked = func(m core.Message) bool {
			isBlocked := blockedLinks>>(8*m.From+m.To)&1 != 0
			if isBlocked && holds {
				s.held = append(s.held, m)
			}
			return isBlocked
		}
	case 4:
		leader := s.findLeader()
		s.isBlocked = func(m core.Message) bool {
			return (int(m.From) == leader || int(m.From) == i) != (int(m.To) == leader || int(m.To) == i)
		}
	case 5:
		if s.changesMembers && s.nodes[i] != nil {
			s.changeMember(s.nodes[i])
		}
	default:
		s.healPartition()
	}
}

// changeMember adds or removes a random node, and keeps enough voters for maxRolledBack.
func (s *faultSchedule) changeMember(proposer *Node) {
	membership, node := proposer.GetMembership(), uint32(s.random.IntN(len(s.nodes)))
	otherVoterCount := 0
	for _, member := range membership.GetMembers() {
		if member.Voter && member.Node != node {
			otherVoterCount++
		}
	}
	if otherVoterCount > 2*s.maxRolledBack {
		_ = proposer.ProposeChange(&rpc.RaftMemberChange{
			BaseIndex: membership.Index, Member: &rpc.RaftMember{Node: node},
			Remove: core.FindMember(membership, node) != nil,
		})
	}
}

func TestRandomFaults(t *testing.T) {
	for _, size := range []struct{ memberCount, spareCount int }{
		{1, 0}, {2, 0}, {3, 0}, {4, 0}, {5, 0}, {6, 0}, {3, 3}, {5, 2},
	} {
		t.Run(fmt.Sprintf("members=%d,spares=%d", size.memberCount, size.spareCount), func(t *testing.T) {
			t.Parallel()
			commandCount, snapshotCount := 0, 0
			for seed := range *seedCount {
				c := runSchedule(seed, size.memberCount, size.spareCount)
				if c.violation != nil {
					t.Errorf("seed %d: %v", seed, c.violation)
				}
				commandCount, snapshotCount = commandCount+len(c.digests), snapshotCount+c.snapshotCount
			}
			t.Logf("%d commands committed, %d snapshots sent", commandCount, snapshotCount)
			if commandCount < 50*int(*seedCount) || size.memberCount >= 3 && snapshotCount == 0 {
				t.Error("the schedules exercise too little")
			}
		})
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	for seed := range uint64(5) {
		first, second, other := runSchedule(seed, 3, 3), runSchedule(seed, 3, 3), runSchedule(seed+100, 3, 3)
		if first.traceDigest != second.traceDigest || first.traceDigest == other.traceDigest {
			t.Errorf("seed %d has traces %x and %x; another seed has %x",
				seed, first.traceDigest, second.traceDigest, other.traceDigest)
		}
	}
}
