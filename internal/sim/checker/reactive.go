package checker

// checkReactive checks one observation of a published total: it has totalVarh exactly if its readings have reactive
// energy, and that is the sum of all of them.
func (t *totalState) checkReactive(included []int32, totalVarh *int64) {
	var expectedVarh int64
	reactiveCount := 0
	for _, index := range included {
		if int(index) < len(t.readings) && t.readings[index].hasVarh {
			expectedVarh, reactiveCount = expectedVarh+int64(t.readings[index].varh), reactiveCount+1
		}
	}
	switch {
	case totalVarh == nil && reactiveCount == 0:
	case totalVarh == nil:
		t.addViolation(WrongTotal, "total_varh is missing, but the included readings sum to %d varh", expectedVarh)
	case reactiveCount < len(included):
		t.addViolation(WrongTotal, "total_varh is %d, but only %d of the %d included readings have reactive energy",
			*totalVarh, reactiveCount, len(included))
	case *totalVarh != expectedVarh:
		t.addViolation(WrongTotal, "total_varh is %d, but the included readings sum to %d", *totalVarh, expectedVarh)
	}
}
