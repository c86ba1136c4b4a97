package repair

// A node counts as failed only if this center node has itself seen it silent for the whole failure delay, while it
// could have heard it. Whatever puts that in doubt restarts the observation. All times are monotonic, so no wall clock
// can shorten the delay.

import (
	"time"

	"fogsum.example/fogsum/internal/center/clock"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/deployment"
)

const (
	failureIntervalCount = 4
	// minFailureDelay is for the short intervals of a trial, in which a node needs no less time to restart.
	minFailureDelay = 30 * time.Second
)

// GetFailureDelay returns the time after which a silent node loses its replicas, and a live one gets them back.
func GetFailureDelay(timing deployment.Timing) time.Duration {
	return max(failureIntervalCount*timing.Interval, minFailureDelay)
}

// doubt is a reason to restart the observation, as a clause for the status.
type doubt string

const (
	noDoubt         doubt = ""
	doubtStart      doubt = "the center's leader has started, or has been paused or without a quorum"
	doubtRestore    doubt = "the center has been restored"
	doubtClockStep  doubt = "the center's time has stepped"
	doubtIsolation  doubt = "over half of the fog nodes have been silent, so the center may have been cut off"
	doubtOldVersion doubt = "the upgrade had not been finalized"
)

// nodeHistory is the observation of one fog node.
type nodeHistory struct {
	incarnation uint64
	isSilent    bool
	// since is the time of the last request of a silent node. Another has been live at this incarnation since then.
	since time.Duration
}

type observer struct {
	timing deployment.Timing
	clock  *clock.Clock

	nodes map[uint32]nodeHistory
	// observedAt is the time of the last round, and origin the center's time then, less observedAt.
	observedAt time.Duration
	origin     time.Time
	// lastDoubt has restarted the observation at startedAt.
	lastDoubt doubt
	startedAt time.Duration
}

// observeNodes is one round. The caller omits it while its node has no quorum, or is behind.
func (o *observer) observeNodes(state *ledger.State, now time.Time) {
	monotonic, timeout := o.clock.GetMonotonicTime(), clock.GetContactTimeout(o.timing.Interval)
	nodes, startedCount, silentCount := make(map[uint32]nodeHistory, len(o.nodes)), 0, 0
	for number, record := range state.FogNodes() {
		age, isHeard := o.clock.GetContactAge(number)
		current := nodeHistory{record.Incarnation, !isHeard || age > timeout, monotonic}
		switch previous, found := o.nodes[number]; {
		case found && previous.isSilent == current.isSilent && previous.incarnation == current.incarnation:
			current.since = previous.since
		case found && current.isSilent:
			current.since -= min(age, timeout)
		}
		// The silence of a node that has never registered says nothing about the center's links.
		if nodes[number] = current; record.RegisteredUnixMs == 0 {
			continue
		}
		if startedCount++; current.isSilent {
			silentCount++
		}
	}
	origin, current := now.Add(-monotonic), noDoubt
	switch {
	case o.nodes == nil || monotonic-o.observedAt > timeout:
		current = doubtStart
	case !state.HasVersion(clusterversion.V5):
		current = doubtOldVersion
	case state.GetRestorePhase(now) != ledger.PhaseServing || state.Metadata.Recovery.GetIsDrill():
		current = doubtRestore
	case origin.Sub(o.origin).Abs() > clock.MaxSkew:
		current = doubtClockStep
	case 2*silentCount > startedCount:
		current = doubtIsolation
	}
	if o.nodes, o.observedAt, o.origin = nodes, monotonic, origin; current != noDoubt {
		o.lastDoubt, o.startedAt = current, monotonic
	}
}

// findDoubt returns what keeps the observation from having lasted for the failure delay, or noDoubt.
func (o *observer) findDoubt() doubt {
	if o.observedAt-o.startedAt <= GetFailureDelay(o.timing) {
		return o.lastDoubt
	}
	return noDoubt
}

// getNodeState returns the state of a fog node at the last round.
func (o *observer) getNodeState(number uint32) NodeState {
	history := o.nodes[number]
	switch remaining := max(history.since, o.startedAt) + GetFailureDelay(o.timing) - o.observedAt; {
	case history.isSilent && remaining <= 0:
		return Failed
	case history.isSilent && remaining <= o.timing.Interval/8:
		return Failing
	case history.isSilent:
		return Silent
	case remaining <= 0:
		return Stable
	}
	return Live
}
