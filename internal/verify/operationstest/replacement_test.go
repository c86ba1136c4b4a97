//go:build linux

package operationstest

import "testing"

func TestTotalsAndTheExportSurviveTheReplacementOfEveryCenterNode(test *testing.T) {
	t := newTrial(test)
	t.Log(t.runScript(string(t.readFile("testdata/replacement.sh"))))
}

func TestFailedFogNodesAreReplacedWithoutAnOperator(test *testing.T) {
	t := newTrial(test)
	t.Log(t.runScript(string(t.readFile("testdata/repair.sh"))))
}
