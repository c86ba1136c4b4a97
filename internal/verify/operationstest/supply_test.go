//go:build linux

package operationstest

import "testing"

func TestSupplyOutageManual(test *testing.T) {
	t := newTrial(test)
	t.Log(t.runScript(t.extractCommands("trial.md") + t.insertCommands("testdata/supply.sh", "supply-outages.md")))
}
