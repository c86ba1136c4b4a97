//go:build linux

package operationstest

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestHistoryOfThePreviousReleaseIsSealedUnderKills(test *testing.T) {
	programDirectory := buildProgram(test, "default")
	previousDirectory := buildPreviousRelease(test, "20d2da5b") // The last release without segments.
	t := newTrialWithProgram(test, programDirectory)
	t.timeout = 15 * time.Minute
	script := strings.Replace(t.insertCommands("testdata/history.sh", "history.md"), "10y", "10y --yes", 1)
	t.Log(t.runScript(fmt.Sprintf("previous=%q\n%s", previousDirectory, script)))
}
