package simtest

// This file replaces the center's repair task, checks its moves, and injects the losses that cause them.

import (
	"math/rand/v2"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/center/repair"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

// lossIntervalCount is the Plan.IntervalCount that leaves room for a loss, its repair and the return.
const lossIntervalCount = 12

type requestPath struct{ fog, center uint32 }

type repairs struct {
	sim *simulation
	// requestTimes holds the time at which the last request has arrived, and resumeTimes that of the first one after
	// the last silence of an interval.
	requestTimes, resumeTimes map[requestPath]time.Duration
	moves                     []*ledgerpb.ReplicaMove
}

func newRepairs(s *simulation) repairs {
	return repairs{sim: s, requestTimes: map[requestPath]time.Duration{}, resumeTimes: map[requestPath]time.Duration{}}
}

// drawFogLoss has at least as many live fog nodes as lost ones, because the center would otherwise move nothing.
func (p *Plan) drawFogLoss(random *rand.Rand) {
	p.IntervalCount, p.LostFogCount = lossIntervalCount, drawElement(random, 1, 1, 2, 3)
	p.FogCount = max(p.FogCount, 2*p.LostFogCount)
}

// scheduleLoss stops the nodes in the first intervals. A minority may stay down for good. The others return, with or
// without their disks, early enough for the meters to find them before the deadline applies again.
func (r *repairs) scheduleLoss() {
	s := r.sim
	if s.LostFogCount == 0 {
		return
	}
	s.scheduleAt(s.Timing.Interval+drawDuration(s.random, 2*s.Timing.Interval), func() {
		s.counts["fault/fog_loss"]++
		replicas := slices.Clone(s.findMesh(0).Definition.Replicas)
		s.random.Shuffle(len(replicas), func(a, b int) { replicas[a], replicas[b] = replicas[b], replicas[a] })
		for _, node := range replicas[:s.LostFogCount] {
			f := s.fogs[node]
			if s.LostFogCount == 1 && len(s.Changes) == 0 && !s.HasUpgrade && drawChance(s.random, 40) {
				s.tracef("fault: %s is lost for good", f.name)
				f.isDecommissioned = true
				f.crashFor(never / 2)
			} else {
				duration := repair.GetFailureDelay(s.Timing) + drawDuration(s.random, 3*s.Timing.Interval)
				s.applyFault(drawElement(s.random, FogCrash, FogEmptyDisk, FogPause), &f.process, duration)
			}
		}
	})
}

// startController draws no random number, so that a run without a move has the trace of one without repairs.
func (r *repairs) startController(c *centerNode) {
	controller := repair.NewController(r.sim.Timing, c.clock)
	var runRound func()
	runRound = c.bindCallback(func() {
		r.sim.scheduleAfter(controller.GetPeriod(), runRound)
		if !c.isReady() {
			return
		}
		command := controller.RunRound(c.service.Ledger().GetState())
		if command != nil && c.raft.GetStatus().IsLeader {
			r.checkCommand(c, command.GetRepair())
			// The next round repeats a command that was refused.
			_ = c.raft.Propose(c.service.Ledger().EncodeCommand(command, c.clock.Now()), func(any, error) {})
			c.flushOutput()
		}
	})
	r.sim.scheduleAfter(controller.GetPeriod(), runRound)
}

func (r *repairs) observeRequest(c *centerNode, fog uint32) {
	path := requestPath{fog, c.number}
	if r.sim.now-r.requestTimes[path] > r.sim.Timing.Interval {
		r.resumeTimes[path] = r.sim.now
	}
	r.requestTimes[path] = r.sim.now
}

// checkCommand requires that proposer has not heard a replaced node for the failure delay. Nor has any other center
// node, unless a fault may have kept it from telling proposer, or the node has just returned.
func (r *repairs) checkCommand(proposer *centerNode, command *ledgerpb.Repair) {
	s := r.sim
	hasCenterFaults := s.HasUpgrade || s.RestoreCount > 0 || s.Backhaul != s.Backhaul.removeImpairments() ||
		slices.ContainsFunc(s.Faults, func(fault Fault) bool { return slices.Contains(centerFaults, fault) })
	for _, move := range command.Moves {
		home := move.Previous.ListHomeReplicas()
		isReturn := len(rpc.SubtractNodes(home, move.Replicas)) < len(rpc.SubtractNodes(home, move.Previous.Replicas))
		for _, node := range rpc.SubtractNodes(move.Previous.Replicas, move.Replicas) {
			if isReturn && !slices.Contains(home, node) {
				continue
			}
			for _, c := range s.centers {
				path := requestPath{node, c.number}
				heardAt, isHeard := r.requestTimes[path]
				isForwarded := !hasCenterFaults && s.now-r.resumeTimes[path] > 2*clockPollPeriod
				// A center node learns the time of another's request to within half of their round trip.
				if isHeard && (c == proposer || isForwarded) &&
					s.now-heardAt < repair.GetFailureDelay(s.Timing)-time.Second {
					s.failf(JustifiedMove, "%s replaces fog%d, whose request reached %s %s ago",
						proposer.name, node, c.name, s.now-heardAt)
				}
			}
		}
	}
}

// observeMoves also shows the moves to the operator, whose commands start from the center's definitions.
func (r *repairs) observeMoves(result *ledger.Result) {
	s := r.sim
	for _, move := range result.Moves {
		s.tracef("commit: in mesh %d, %s", move.Mesh, repair.DescribeMove(move))
		if r.moves = append(r.moves, move); move.IsReturn {
			s.counts["repair/returns"]++
		} else {
			s.counts["repair/replacements"]++
		}
		s.operator.meshes[move.Mesh-1].definition = result.State.GetMesh(move.Mesh).Definition
	}
}
