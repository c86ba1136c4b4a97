//go:build linux

package operationstest

import "testing"

func TestCenterGrowthColdStartAndRestoreUnderTheContinuousExport(test *testing.T) {
	t := newTrial(test)
	t.Log(t.runScript(string(t.readFile("testdata/center.sh"))))
}
