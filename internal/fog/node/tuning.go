package node

import "time"

// Nothing in this file affects safety, and nodes need not agree on it.

const (
	// Past Config.MaxReportSize, meters keep their reports until they are requested. A
	// neighborhood with fewer than shortBacklogCount intervals may use its second half.
	defaultMaxReportSize, shortBacklogCount = 256 << 20, 8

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
)
