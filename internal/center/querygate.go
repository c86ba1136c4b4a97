package center

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// Beyond this token bucket of started or finished operations, a node is in a burst.
	// Totals that complete before the cutoff stay within it.
	baselineOperationsPerSecond = 400
	operationBucketSize         = 100

	// Queries pause in steps. The budget of steps bounds one pause to under 3 s, and
	// all pauses under sustained load to a quarter of the time.
	pauseStep           = 100 * time.Millisecond
	maxPauseSteps       = 20
	pauseStepsPerSecond = 2.5

	// A burst ends after burstGap within the token bucket. It pauses one background pass for maxBackgroundPause in all.
	burstGap           = time.Second
	maxBackgroundPause = 30 * time.Second
)

// queryGate pauses API queries during a burst of fog node operations, which needs
// every processor. See journal/api-queries.md.
type queryGate struct {
	mutex                  sync.Mutex
	operations, pauseSteps *rate.Limiter
	pausedUntil, burstEnd  time.Time
}

func newQueryGate() *queryGate {
	return &queryGate{
		operations: rate.NewLimiter(baselineOperationsPerSecond, operationBucketSize),
		pauseSteps: rate.NewLimiter(pauseStepsPerSecond, maxPauseSteps),
	}
}

func (g *queryGate) recordOperations(count int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	now := time.Now()
	remaining := max(g.pausedUntil.Sub(now), 0)
	if g.operations.AllowN(now, count) {
		return
	}
	if g.burstEnd = now.Add(burstGap); remaining < pauseStep/2 && g.pauseSteps.AllowN(now, 1) {
		g.pausedUntil = now.Add(remaining + pauseStep)
	}
}

func (g *queryGate) waitUntilOpen(ctx context.Context) {
	for {
		g.mutex.Lock()
		remaining := time.Until(g.pausedUntil)
		g.mutex.Unlock()
		if remaining <= 0 || ctx.Err() != nil {
			return
		}
		time.Sleep(remaining)
	}
}

// newBackgroundPause returns a function that waits for the end of a burst. No client awaits the caller, whose
// garbage could otherwise triple the collections in a burst.
func (g *queryGate) newBackgroundPause(ctx context.Context) func() {
	budget := maxBackgroundPause
	return func() {
		for ; budget > 0 && ctx.Err() == nil && g.isInBurst(); budget -= pauseStep {
			time.Sleep(pauseStep)
		}
	}
}

func (g *queryGate) isInBurst() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return time.Now().Before(g.burstEnd)
}
