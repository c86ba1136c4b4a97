package replica

import (
	"math"
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
)

// Nothing in this file affects safety, and nodes need not agree on it.

const never = time.Duration(math.MaxInt64)

const (
	// flushSize is the batch size in bytes that ends the linger early.
	flushSize            = 1 << 20
	initialBatchCapacity = 384
	// maxRecordsSize bounds the records of one message, and maxEnvelopeSize the
	// size at which an envelope takes no further message.
	maxRecordsSize  = 1 << 20
	maxEnvelopeSize = 1 << 20
	// maxReportSize bounds the memory for unsettled reports, past which meters
	// keep the reports of further intervals in their own backlog.
	maxReportSize = 256 << 20
	// minCompactionSize is the garbage that a log may hold regardless of its size.
	minCompactionSize = 256 << 10

	maxExchangesInFlight     = 4
	maxOperationsPerExchange = 256
	maxConfigsPerExchange    = 6

	// Per neighborhood: concurrent recoveries, and requests for old frozen sets.
	maxRecoveries     = 4
	maxFrozenLookups  = 16
	maxCachedOutcomes = 128

	// Per node: about 55,000 share requests a second.
	maxFirstRoundsPerPeriod = 16
	pacingPeriod            = 16 * time.Millisecond

	// unbatchedReportCount is the number of last reports of an interval that are
	// handled as they arrive, so that batching does not delay the seal.
	unbatchedReportCount = 8
	// linkKeyBatchSize is the number of key agreements between two Steps.
	linkKeyBatchSize = 64
	// escalatedProbeCount is the number of meters probed after an unanswered probe.
	escalatedProbeCount = 8
	// requiredServicePercent is the part of a collection window that must have
	// been served before a missing report counts as a dropout.
	requiredServicePercent = 70
)

type tuning struct {
	// failureTimeout is the silence after which a busy peer counts as failed.
	failureTimeout time.Duration
	// heartbeat is the period of ticks and envelopes while the node is busy.
	heartbeat     time.Duration
	idleHeartbeat time.Duration
	idleTick      time.Duration
	// stallTimeout is the time that a disk or the center may take to respond.
	stallTimeout time.Duration
	// progressTimeout is the time that a live leader may take over due work.
	progressTimeout time.Duration
	// linger is the time for which records are batched. It delays acks, and never
	// a total: a freeze does not wait for replication.
	linger      time.Duration
	centerPoll  time.Duration
	centerRetry time.Duration
}

// GetFailureTimeout returns the silence after which a node counts as failed.
func GetFailureTimeout(timing deployment.Timing) time.Duration {
	return min(max(timing.Cutoff/5, 300*time.Millisecond), time.Second)
}

func newTuning(timing deployment.Timing) tuning {
	failureTimeout := GetFailureTimeout(timing)
	heartbeat := min(failureTimeout/3, timing.Cutoff/20)
	return tuning{
		failureTimeout:  failureTimeout,
		heartbeat:       heartbeat,
		idleHeartbeat:   max(heartbeat, timing.Interval/90),
		idleTick:        max(heartbeat, timing.Interval/900),
		stallTimeout:    2 * failureTimeout,
		progressTimeout: max(timing.Cutoff/3, 3*failureTimeout),
		linger:          min(timing.Cutoff/180, heartbeat*3/4),
		centerPoll:      max(timing.Interval/30, heartbeat),
		centerRetry:     failureTimeout / 16,
	}
}

// computeBackoff returns base, doubled for each failure, up to limit.
func computeBackoff(base time.Duration, failureCount int, limit time.Duration) time.Duration {
	for ; failureCount > 0 && base < limit; failureCount-- {
		base *= 2
	}
	return min(base, limit)
}
