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

// runBrowserTrial runs the set-up of docs/grid.md, and then a shell script that starts a browser
// script. To keep the screenshots, set FOGSUM_SCREENSHOT_DIRECTORY to an absolute path.
func runBrowserTrial(test *testing.T, shellScript, browserScript string) {
	directory, err := filepath.Abs(repositoryRoot + "/internal/center/api/dashboard")
	apitest.RequireNoError(test, err)
	apitest.RequireProgram(test, directory+"/node_modules/.bin/playwright-core")
	variables := fmt.Sprintf("export CHROMIUM=%q BROWSER_SCRIPT=%q SCREENSHOT_DIRECTORY=%q\n",
		apitest.RequireProgram(test, "chromium"), directory+"/testdata/"+browserScript,
		cmp.Or(os.Getenv("FOGSUM_SCREENSHOT_DIRECTORY"), test.TempDir()))
	t := newTrial(test)
	t.Log(t.runScript(variables + t.extractGridSetup() + string(t.readFile("testdata/"+shellScript))))
}
