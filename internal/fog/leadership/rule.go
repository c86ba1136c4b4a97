// Package leadership decides which replica leads a mesh. It affects availability only: the center orders the requests,
// and any leader is safe. It does no I/O, and its times are monotonic.
//
// There is one rule: a follower asks to lead if its Fitness exceeds the leader's. The rest of the package gathers the
// two values, from heartbeats and through the center. models/leadership checks that the takeovers end in every
// partition.
package leadership

import (
	"cmp"
	"time"

	"fogsum.example/fogsum/internal/fog/wakeup"
)

// maxBackoffShift bounds the doubling of a hold time.
const maxBackoffShift = 6

// Fitness is how well a replica can serve its mesh. An earlier field outweighs all later ones.
type Fitness struct {
	// IsAvailable means that the replica runs, and gets the center's responses.
	IsAvailable bool
	// MissingCount is the number of meters that it would lack in the totals that it could not publish.
	MissingCount int
	// HasMajority means that it reaches enough replicas to give receipts.
	HasMajority bool
	// IsPreferred holds for the leader, so that equals do not take turns. While the mesh is idle, it holds for a
	// primary that has caught up instead, which keeps the load spread as the operator placed it.
	IsPreferred bool
}

// Exceeds reports whether f is the better of the two.
func (f Fitness) Exceeds(other Fitness) bool {
	return cmp.Or(
		compareBools(f.IsAvailable, other.IsAvailable), cmp.Compare(other.MissingCount, f.MissingCount),
		compareBools(f.HasMajority, other.HasMajority), compareBools(f.IsPreferred, other.IsPreferred),
	) > 0
}

func compareBools(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}

// EstimateMissingCount returns Fitness.MissingCount for a follower without a route to the leader, which lacks
// leaderCount meters. sideCount is the number that the last leader on the follower's side of the partition lacked, less
// those that the follower has heard since. hearsMissing means that it hears meters that the leader lacks.
//
// Without sideCount, two sides that each hear half of the meters would take turns. Without hearsMissing, a follower
// would take over for meters that are dark. A side that has lacked meters stays the worse one while the leader's are
// dark too, or it would have the mesh when they return.
func EstimateMissingCount(leaderCount, sideCount int, hearsMissing bool) int {
	if hearsMissing {
		return sideCount
	}
	return sideCount + leaderCount
}

// Observation is what a follower knows of its mesh.
type Observation struct {
	Self, Leader Fitness
	// IsLeaderLost means that a majority cannot reach the leader, and IsLeaderSilent that it has missed a report.
	IsLeaderLost, IsLeaderSilent bool
	// Rank is the number of followers that should get to ask first.
	Rank int
}

// Config holds the delays of an Elector.
type Config struct {
	// RankDelay is the time that a follower of a lower rank needs to take over.
	RankDelay time.Duration
	// HoldTime is the least time for which a follower must be the better one, while the leader may be working.
	HoldTime time.Duration
	// DetectionTime is the longest time that a follower needs to detect the failure of another.
	DetectionTime time.Duration
}

// urgency says how soon a follower that is the better one asks.
type urgency uint8

const (
	urgencyNone urgency = iota
	// urgencyFailover asks at once.
	urgencyFailover
	// urgencySilence follows the timeout of a report, which has let any majority go first. It waits only after a quick
	// replacement.
	urgencySilence
	// urgencyImprovement lets a majority go first, and outlasts an observation that is about to change.
	urgencyImprovement
	// urgencyMajority also waits for Config.DetectionTime. The leader may only have been the first to detect the
	// failure of the replicas that are this follower's majority.
	urgencyMajority
)

func (o Observation) getUrgency() urgency {
	switch {
	case !o.Self.Exceeds(o.Leader):
		return urgencyNone
	case o.Self.HasMajority && (!o.Leader.IsAvailable || o.IsLeaderLost):
		return urgencyFailover
	case o.IsLeaderSilent:
		return urgencySilence
	case o.Self.HasMajority && !o.Leader.HasMajority:
		return urgencyMajority
	}
	return urgencyImprovement
}

// Elector times one replica's request to lead. The zero Elector has no reason for one.
type Elector struct {
	urgency urgency
	since   time.Duration
	// replacedCount is the number of recent times that another replica replaced this one.
	replacedCount int
}

// Observe returns the time at which to ask for leadership, if observation still holds then.
// It is in the far future if there is no reason to.
func (e *Elector) Observe(now time.Duration, config Config, observation Observation) time.Duration {
	if current := observation.getUrgency(); current != e.urgency {
		e.urgency, e.since = current, now
	}
	at := e.since + time.Duration(observation.Rank)*config.RankDelay
	holdTime := config.HoldTime << min(e.replacedCount, maxBackoffShift)
	switch e.urgency {
	case urgencyNone:
		return wakeup.Never
	case urgencyFailover:
		return at
	case urgencySilence:
		return at + holdTime - config.HoldTime
	case urgencyMajority:
		return at + holdTime + config.DetectionTime
	default:
		return at + holdTime
	}
}

// HandleNewLeader discards the evidence against the previous leader.
func (e *Elector) HandleNewLeader() { e.urgency = urgencyNone }

// HandleReplacement records that another replica has taken over from this one. The cause
// may be invisible here, so each time soon after the last doubles HoldTime.
func (e *Elector) HandleReplacement(hasLedLong bool) {
	if e.replacedCount++; hasLedLong {
		e.replacedCount = 0
	}
}
