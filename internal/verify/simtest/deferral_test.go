package simtest

import "testing"

// 400 meters offer 13 reports per second in the burst, and the mesh carries about 8 without pacing. A meter
// whose report is dropped is cut off if its parent goes dark later.
func TestBurstDoesNotCollapseAMeasuredMesh(t *testing.T) {
	t.Parallel()
	const seedCount, meterCount = 6, 400
	c := radioCase{plan: newMultihopPlan(150, meterCount), faults: []radioFault{disconnectMetersAfterReport}}
	passedCount, droppedCount := 0, 0
	for index := range uint64(seedCount) {
		m, _ := c.measureSeed(*firstSeed + index)
		passedCount, droppedCount = passedCount+c.countPassed(m.current), droppedCount+m.collection.hops.RetryDropCount
	}
	if limit := seedCount * meterCount / 8; droppedCount > limit || passedCount < seedCount-2 {
		t.Errorf("%d datagrams are dropped and %d totals pass, expected at most %d and at least %d",
			droppedCount, passedCount, limit, seedCount-2)
	}
}

// No request reaches a fifth of the meters, so the deferred ones among them must retry by themselves.
func TestDeferredMetersWithHiddenAddressesRetry(t *testing.T) {
	t.Parallel()
	const seedCount, meterCount = 8, 400
	c := radioCase{plan: newMultihopPlan(150, meterCount, hideAddresses), faults: []radioFault{changeAddresses}}
	passedCount := 0
	for index := range uint64(seedCount) {
		m, _ := c.measureSeed(*firstSeed + index)
		passedCount += c.countPassed(m.current)
	}
	if passedCount < seedCount/2 {
		t.Errorf("%d of %d totals pass, expected at least half", passedCount, seedCount)
	}
}
