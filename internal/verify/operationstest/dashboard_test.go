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

// To keep the screenshots, set FOGSUM_SCREENSHOT_DIRECTORY to an absolute path.
func TestDashboardAndMetersExplainAnOutage(test *testing.T) {
	directory, err := filepath.Abs(repositoryRoot + "/internal/center/api/dashboard")
	apitest.RequireNoError(test, err)
	apitest.RequireProgram(test, directory+"/node_modules/.bin/playwright-core")
	variables := fmt.Sprintf("export CHROMIUM=%q BROWSER_SCRIPT=%q SCREENSHOT_DIRECTORY=%q\n",
		apitest.RequireProgram(test, "chromium"), directory+"/testdata/outage.js",
		cmp.Or(os.Getenv("FOGSUM_SCREENSHOT_DIRECTORY"), test.TempDir()))
	t := newTrial(test)
	t.Log(t.runScript(variables + t.extractGridSetup() + string(t.readFile("testdata/outage.sh"))))
}
