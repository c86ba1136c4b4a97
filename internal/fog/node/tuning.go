package node

import (
	"math"
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
)

// Nothing in this file affects safety, and nodes need not agree on it.

const never = time.Duration(math.MaxInt64)

const (
	// Past Config.MaxReportSize, meters keep their reports until they are requested. A
	// neighborhood with fewer than shortBacklogCount intervals may use its second half.
	defaultMaxReportSize, shortBacklogCount = 256 << 20, 8

	maxExchangesInFlight     = 4
	maxOperationsPerExchange = 256
	maxConfigsPerExchange    = 6

	// maxBacklogTotals is the number of overdue totals of a neighborhood that are frozen and recovered at once.
	maxBacklogTotals = 32
	// maxMeshBacklogTotals bounds their sum over a mesh, because current totals share the queue to the center with
	// them. Each neighborhood still gets one.
	maxMeshBacklogTotals = 4 * maxBacklogTotals
	// Each total beyond maxStepTotals adds scanDelayPerTotal to the time between two scans of its list. That is
	// over ten times the cost of its visit.
	maxStepTotals, scanDelayPerTotal = 256, 30 * time.Microsecond
	// outcomeCacheIntervals is the time for which an outcome is kept for acks.
	outcomeCacheIntervals = 4

	// unbatchedReportCount is the number of last reports of an interval that are
	// handled as they arrive, so that batching does not delay the seal.
	unbatchedReportCount = 8
	// linkKeyBatchSize is the number of key agreements between two Steps.
	linkKeyBatchSize = 64
)

// tuning holds the times for a fast network. Measured round trips are added to them.
type tuning struct {
	// heartbeat is the period of a collecting leader's envelopes and batches.
	heartbeat          time.Duration
	heartbeatTolerance time.Duration
	// idlePeriod is the period of heartbeats and of polls of the center between collections.
	idlePeriod time.Duration
	// stallTimeout is the time that a disk or the center may take to respond.
	stallTimeout time.Duration
	centerRetry  time.Duration
	// writeDelay is the time for which records may stay unwritten while no receipt waits for them.
	writeDelay time.Duration
}

// GetFailureTimeout returns the silence after which a collecting leader counts as failed,
// on a fast network.
func GetFailureTimeout(timing deployment.Timing) time.Duration {
	return min(max(timing.Cutoff/5, 300*time.Millisecond), time.Second)
}

func newTuning(timing deployment.Timing) tuning {
	failureTimeout := GetFailureTimeout(timing)
	heartbeat := min(failureTimeout*2/5, timing.Cutoff/50)
	return tuning{
		heartbeat:          heartbeat,
		heartbeatTolerance: failureTimeout - heartbeat,
		idlePeriod:         max(failureTimeout, timing.Interval/30),
		stallTimeout:       3 * failureTimeout / 2,
		centerRetry:        failureTimeout / 16,
		writeDelay:         8 * heartbeat,
	}
}
