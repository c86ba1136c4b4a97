package fog

import (
	"fmt"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"fogsum.example/fogsum/internal/verify/knownbug"
)

func TestPoolLeavesABusyNodeWithinTwoSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		busy, idle := &scriptedCenter{requestDelay: 3 * time.Second, busyMs: math.MaxUint32}, &scriptedCenter{}
		pool := startCenterPool(t, busy, idle)
		pool.measureExchange(t, busy)
		busy.requestDelay, busy.pollDelay = time.Hour, time.Hour
		knownbug.Expect(t, "busy-center-node-is-left-late", "^failover took", func() error {
			if delay := pool.measureExchange(t, idle); delay > 2*time.Second {
				return fmt.Errorf("failover took %s, expected at most 2s", delay)
			}
			return nil
		})
	})
}
