// Package tuning derives the periods and timeouts of a fog node from the deployment's timing. None of them
// affects safety, and nodes need not agree on them.
package tuning

import (
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
)

// Delays holds the values for a fast network. Their users add the measured round trips.
type Delays struct {
	// Heartbeat is the period of a collecting leader's envelopes and batches.
	Heartbeat          time.Duration
	HeartbeatTolerance time.Duration
	// IdlePeriod is the period of heartbeats and of polls of the center between collections.
	IdlePeriod time.Duration
	// StallTimeout is the time that a disk or the center may take to respond.
	StallTimeout time.Duration
	// MaxBusyTime bounds what a busy center node may add to StallTimeout.
	MaxBusyTime time.Duration
	CenterRetry time.Duration
	// WriteDelay is the time for which records may stay unwritten while no receipt waits for them.
	WriteDelay time.Duration
}

// GetFailureTimeout returns the silence after which a collecting leader counts as failed,
// on a fast network.
func GetFailureTimeout(timing deployment.Timing) time.Duration {
	return min(max(timing.Cutoff/5, 300*time.Millisecond), time.Second)
}

// NewDelays returns the delays for timing.
func NewDelays(timing deployment.Timing) Delays {
	failureTimeout := GetFailureTimeout(timing)
	heartbeat := min(failureTimeout*2/5, timing.Cutoff/50)
	return Delays{
		Heartbeat:          heartbeat,
		HeartbeatTolerance: failureTimeout - heartbeat,
		IdlePeriod:         max(failureTimeout, timing.Interval/30),
		StallTimeout:       3 * failureTimeout / 2,
		MaxBusyTime:        failureTimeout,
		CenterRetry:        failureTimeout / 16,
		WriteDelay:         8 * heartbeat,
	}
}
