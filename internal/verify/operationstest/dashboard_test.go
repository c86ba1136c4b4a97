//go:build linux

package operationstest

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"fogsum.example/fogsum/internal/center/api/apitest"
)

func TestDashboardAndMetersExplainAnOutage(test *testing.T) {
	runBrowserTrial(test, "outage.sh", "outage.js")
}

func TestDashboardFollowsEachNeighborhoodAndMeter(test *testing.T) {
	runBrowserTrial(test, "dashboard.sh", "cluster.js")
}

func TestDashboardShowsAnOverloadedAndAnUnreachableMesh(test *testing.T) {
	variables, t := formatBrowserVariables(test, "overload.js"), newTrial(test)
	t.Log(t.runScript(variables + string(t.readFile("testdata/overloaded-mesh.sh"))))
}

// runBrowserTrial runs the set-up of docs/grid.md, and then a shell script that starts a browser script.
func runBrowserTrial(test *testing.T, shellScript, browserScript string) {
	variables, t := formatBrowserVariables(test, browserScript), newTrial(test)
	t.Log(t.runScript(variables + t.extractGridSetup() + string(t.readFile("testdata/"+shellScript))))
}

// formatBrowserVariables returns the command that exports the environment of a browser script. To keep
// the screenshots, set FOGSUM_SCREENSHOT_DIRECTORY to an absolute path.
func formatBrowserVariables(test *testing.T, browserScript string) string {
	directory, err := filepath.Abs(repositoryRoot + "/internal/center/api/dashboard")
	apitest.RequireNoError(test, err)
	apitest.RequireProgram(test, directory+"/node_modules/.bin/playwright-core")
	return fmt.Sprintf("export CHROMIUM=%q BROWSER_SCRIPT=%q SCREENSHOT_DIRECTORY=%q\n",
		apitest.RequireProgram(test, "chromium"), directory+"/testdata/"+browserScript,
		cmp.Or(os.Getenv("FOGSUM_SCREENSHOT_DIRECTORY"), test.TempDir()))
}
