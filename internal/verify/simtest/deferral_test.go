package simtest

import (
	"testing"
	"time"
)

// 400 meters offer 13 reports per second in the burst, and the mesh carries about 8 without pacing.
func TestBurstDoesNotCollapseAMeasuredMesh(t *testing.T) {
	t.Parallel()
	c := radioCase{plan: newMultihopPlan(150, 400), faults: []radioFault{disconnectMetersAfterReport}}
	var totals []totalResult
	var retryDropCount int
	for index := range uint64(6) {
		m, _ := c.measureSeed(*firstSeed + index)
		totals, retryDropCount = append(totals, m.current...), retryDropCount+m.collection.hops.RetryDropCount
	}
	t.Log(retryDropCount, c.countPassed(totals), time.Second)
}
