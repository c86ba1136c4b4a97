//go:build linux

package operationstest

import "testing"

func TestDashboardAgreesWithTheTotals(test *testing.T) {
	variables, t := formatBrowserVariables(test, "collectors.js"), newTrial(test)
	t.Log(t.runScript(variables + t.extractGridSetup() + `
fogsum dashboard >dashboard.log 2>&1 &
until grep -q http dashboard.log; do sleep 0.2; done
CLUSTER_URL=$(grep -o 'http://[^ ]*' dashboard.log) node "$BROWSER_SCRIPT"
`))
}
