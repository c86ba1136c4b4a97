package rpc

import (
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
)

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
