package center

// The I/O shell around package repair.

import (
	"context"

	"fogsum.example/fogsum/internal/center/repair"
)

// repairReplicas runs the rounds of controller until ctx is done. The next round repeats a command that was lost.
func (n *node) repairReplicas(ctx context.Context, controller *repair.Controller) error {
	return runPeriodically(ctx, controller.GetPeriod(), func(ctx context.Context) {
		if n.checkCurrent() != nil {
			return
		}
		command := controller.RunRound(n.getState())
		if command == nil || !n.raft.Status().IsLeader {
			return
		}
		ctx, cancel := context.WithTimeout(ctx, proposalTimeout)
		defer cancel()
		result, err := n.proposeCommand(ctx, command)
		if err != nil {
			n.logger.Warn("cannot move replicas", "error", err)
			return
		}
		for _, move := range result.Moves {
			n.logger.Info("moved replicas", "mesh", result.State.GetMesh(move.Mesh).Definition.Name,
				"move", repair.DescribeMove(move))
		}
	})
}
