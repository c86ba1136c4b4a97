//go:build linux

package operationstest

import "testing"

// TestMistakesAndOutages covers the paths that the manual describes in prose.
func TestMistakesAndOutages(test *testing.T) {
	t := newTrial(test)
	t.Log(t.runScript(string(t.readFile("testdata/mistakes.sh"))))
}
