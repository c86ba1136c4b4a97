package rpc

import (
	"slices"
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
)

// MaxSuspension bounds RepairSuspension.DurationMs.
const MaxSuspension = 10 * 366 * 24 * time.Hour

// GetCutoff returns CutoffMs as a duration.
func (m *Mesh) GetCutoff() time.Duration { return time.Duration(m.GetCutoffMs()) * time.Millisecond }

// GetDeadline returns DeadlineMs as a duration.
func (m *Mesh) GetDeadline() time.Duration {
	return time.Duration(m.GetDeadlineMs()) * time.Millisecond
}

// ApplyTiming returns timing with the mesh's cutoff and deadline.
func (m *Mesh) ApplyTiming(timing deployment.Timing) deployment.Timing {
	return roster.Link{Cutoff: m.GetCutoff(), Deadline: m.GetDeadline()}.ApplyTiming(timing)
}

// ListHomeReplicas returns the replicas that the operator has chosen.
func (m *Mesh) ListHomeReplicas() []uint32 {
	if len(m.HomeReplicas) > 0 {
		return m.HomeReplicas
	}
	return m.Replicas
}

// SubtractNodes returns the elements of nodes that others lacks, in their order.
func SubtractNodes(nodes, others []uint32) []uint32 {
	return slices.DeleteFunc(slices.Clone(nodes), func(node uint32) bool { return slices.Contains(others, node) })
}

// IsReplicaKnown reports whether meters that have reported the intervals below passedBefore know, at interval, a
// replica that joined their route in the interval since, or with 0 in the first route.
func IsReplicaKnown(since, passedBefore, interval uint32) bool {
	// Meters learn a route only while they reach the fog.
	return since == 0 || since+deployment.RouteDelayIntervals <= min(interval, passedBefore+1)
}
