package centerclient

import (
	"slices"
	"time"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

// maxBulkDelay bounds the effect of one response.
const maxBulkDelay = 10 * time.Second

// bulkLane holds the operations for which rpc.Operation.IsBulk holds. They have one exchange in flight, at the pace
// that the center sets, and no other operation waits behind them. See journal/center-overload.md.
type bulkLane struct {
	queue []queuedOperation
	// No exchange that has room for more operations starts before pacedUntil, and none at all before deferredUntil.
	pacedUntil, deferredUntil time.Duration
}

func (l *bulkLane) getSendTime() time.Duration {
	if len(l.queue) >= maxOperationsPerExchange {
		return l.deferredUntil
	}
	return l.pacedUntil
}

// handleResponse queues the operations of a deferred exchange again, and waits at least retryDelay in that case.
func (l *bulkLane) handleResponse(
	response *rpc.ExchangeResponse, operations []queuedOperation, now, retryDelay time.Duration,
) {
	l.pacedUntil = now + min(time.Duration(response.BulkDelayMs)*time.Millisecond, maxBulkDelay)
	if response.IsDeferred {
		l.pacedUntil += retryDelay
		l.queue, l.deferredUntil = slices.Concat(operations, l.queue), l.pacedUntil
	}
}
