package main

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"go.yaml.in/yaml/v3"

	"fogsum.example/fogsum/internal/center/api/apitest"
	"fogsum.example/fogsum/internal/protocol/outcome"
)

func TestTotalsAndVerifyCommands(t *testing.T) {
	firstInterval := apitest.Timing.IntervalAt(time.Date(2027, 1, 3, 22, 45, 0, 0, time.UTC))
	state := apitest.NewState(2, 2, firstInterval)
	state.Publish(0, firstInterval, 1000)
	state.Publish(0, firstInterval+1, -4321)
	state.Withhold(1, firstInterval+1, outcome.ReasonDropout)
	cluster := apitest.StartCluster(t, 1, state)
	t.Chdir(t.TempDir())
	t.Setenv(tokenVariable, "")
	deploymentText, err := yaml.Marshal(apitest.Signer.Deployment)
	apitest.RequireNoError(t, errors.Join(err,
		os.WriteFile("deployment.yaml", deploymentText, 0o600),
		os.WriteFile("token", []byte(apitest.Token+"\r\n"), 0o600)))

	// checkOutput expects a failure if expected starts with "Error".
	checkOutput := func(command *cobra.Command, arguments, expected string) {
		t.Helper()
		var output strings.Builder
		command.SetArgs(strings.Fields(arguments))
		command.SetOut(&output)
		command.SetErr(&output)
		err := command.ExecuteContext(t.Context())
		if (err != nil) != strings.HasPrefix(expected, "Error") || !strings.Contains(output.String(), expected) {
			t.Errorf("%s %s: output is %q, expected %q", command.Name(), arguments, output.String(), expected)
		}
	}
	connection := "--url " + cluster.Config.URLs[0] + " --ca " + cluster.Config.CAFile
	checkOutput(newTotalsCommand(), connection, "Error: no API token is given")
	checkOutput(newTotalsCommand(), connection+" --token-file token", "withheld   dropout")
	t.Setenv(tokenVariable, apitest.Token)
	checkOutput(newTotalsCommand(), connection+" --from 01/02/2027", "Error: --from")
	checkOutput(newTotalsCommand(), connection+" -o day.xlsx", "Error: --output is day.xlsx")
	checkOutput(newTotalsCommand(), connection+" --group-by fleet --period day", "(no_roster); and more\n")
	checkOutput(newTotalsCommand(), connection+" --group-by feeder --period day --time-zone Europe/Zurich --format csv",
		",f0,2027-01-04T00:00:00+01:00,2027-01-05T00:00:00+01:00,96,false,,-4321,192,1,1,190,19,20,")
	checkOutput(newTotalsCommand(), connection+" --from 2027-01-04 --time-zone Europe/Zurich --included -o day.parquet",
		"")

	// A failed export leaves the earlier file as it was.
	cluster.Stores[0].Update(func(s *apitest.State) { s.ScanError = errors.New("checksum mismatch") })
	checkOutput(newTotalsCommand(), connection+" -o day.parquet", "Error: export is incomplete")
	checkOutput(newVerifyCommand(), "day.parquet",
		"verified 1 published (1 with meter lists) and 1 withheld; 0 pending, 0 absent")
	checkOutput(newVerifyCommand(), "token --format parquet", "Error: token: not a Parquet export")
}
