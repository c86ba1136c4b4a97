//go:build linux

package operationstest

import "testing"

func TestAuditLog(test *testing.T) {
	t := newTrial(test)
	t.Log(t.runScript(t.extractCommands("trial.md") + t.insertCommands("testdata/audit.sh", "audit.md")))
}
