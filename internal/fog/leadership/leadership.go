// Package leadership decides when a replica asks the center to lead its mesh. It affects
// availability only: the center orders the requests, and any leader is safe. It does no
// I/O, and its times are monotonic.
package leadership

import (
	"time"

	"fogsum.example/fogsum/internal/fog/wakeup"
)

const (
	// maxBackoffShift bounds the doubling of a delay.
	maxBackoffShift = 6
)

// Leader is the state of the recorded leader, as a follower sees it.
type Leader uint8

// The states of a leader.
const (
	// LeaderWorking is reachable from this replica or from one that this replica reaches.
	LeaderWorking Leader = iota
	// LeaderIdle is working and has nothing to do.
	LeaderIdle
	// LeaderNone means that the center names none, or one that has restarted.
	LeaderNone
	// LeaderFailed is unreachable, or cannot reach the center.
	LeaderFailed
)

// Observation is what a follower knows of its mesh.
type Observation struct {
	Leader Leader
	// Rank is the number of preferred replicas that could lead.
	Rank int
	// HasMajority means that this replica reaches enough others to form a majority.
	HasMajority bool
	// HasOverdueTotal means that the center lacks an outcome whose deadline has passed.
	HasOverdueTotal bool
	// IsReadyPrimary means that this is the first replica, and that it has the leader's records.
	IsReadyPrimary bool
}

// Config holds the delays of an Elector.
type Config struct {
	// RankDelay is the time that a preferred replica needs to take over.
	RankDelay time.Duration
	// HoldTime is the least time before a takeover that may replace a working leader.
	HoldTime time.Duration
}

type reason uint8

const (
	reasonNone reason = iota
	reasonFailure
	// reasonOverdue lets a single surviving replica lead. It cannot tell that from being cut off
	// from a working majority, which would take the mesh back, so it waits for a late total.
	reasonOverdue
	// reasonFailback keeps the load spread as the operator placed it.
	reasonFailback
)

func (o Observation) getReason() reason {
	switch isReplaceable := o.Leader == LeaderNone || o.Leader == LeaderFailed; {
	case isReplaceable && o.HasMajority:
		return reasonFailure
	case isReplaceable && o.HasOverdueTotal:
		return reasonOverdue
	case o.Leader == LeaderIdle && o.IsReadyPrimary:
		return reasonFailback
	}
	return reasonNone
}

// Elector holds one replica's evidence against its leader. The zero Elector has none.
type Elector struct {
	reason reason
	since  time.Duration
	// replacedCount is the number of recent times that another replica replaced this one.
	replacedCount int
}

// Observe returns the time at which to ask for leadership, if observation still holds then.
// It is in the far future if there is no reason to.
func (e *Elector) Observe(now time.Duration, config Config, observation Observation) time.Duration {
	if current := observation.getReason(); current != e.reason {
		e.reason, e.since = current, now
	}
	switch e.reason {
	case reasonNone:
		return wakeup.Never
	case reasonFailure:
		return e.since + time.Duration(observation.Rank)*config.RankDelay
	default:
		return e.since + config.HoldTime<<min(e.replacedCount, maxBackoffShift)
	}
}

// HandleNewLeader discards the evidence against the previous leader.
func (e *Elector) HandleNewLeader() { e.reason = reasonNone }

// HandleReplacement records that another replica has taken over from this one. The cause
// may be invisible here, so each time soon after the last doubles HoldTime.
func (e *Elector) HandleReplacement(hasLedLong bool) {
	if e.replacedCount++; hasLedLong {
		e.replacedCount = 0
	}
}
