//go:build linux

package operationstest

import (
	"bytes"
	"encoding/json"
	"math"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/api/apitest"
)

// feederEpilogue follows docs/feeders.md. A restored copy of a backup must have the same ratings.
const feederEpilogue = `
range=(--from "$(date -u -d '-10 minutes' +%FT%TZ)" --to "$(date -u -d '-12 seconds' +%FT%TZ)")
fogsum feeder load "${range[@]}" --json > load.json
fogsum totals "${range[@]}" --neighborhood elm --output elm.jsonl
fogsum neighborhood update oak --feeder feeder-1 --from 2041-01-01
fogsum feeder rename feeder-2 feeder-1 || true
printf '%s\n' 'Feeder;Rating (MW);Valid from' 'FEEDER-3;1,5;24.12.2020' 'feeder-9;1;' > mistaken.csv
fogsum feeder rate mistaken.csv </dev/null || true
fogsum dashboard >dashboard.log 2>&1 &
until grep -q http dashboard.log; do sleep 0.2; done
CLUSTER_URL=$(grep -o 'http://[^ ]*' dashboard.log) node "$BROWSER_SCRIPT"

# A former name splits no roll-up, whether it comes with a move, a withdrawal or a roster that was planned earlier.
fogsum-trial keygen fir-{1..10} > fir-keys.csv
fogsum authority register authority fir-keys.csv --manufacturer trial
printf '%s\n' action,meter,neighborhood,feeder,substation add,fir-{1..10},fir,feeder-3,east > fir.csv
fogsum roster change fir.csv --keys fir-keys.csv --from 18s --output fir.proposal --yes
fogsum neighborhood update ash --feeder feeder-2 --from 2042-01-01
fogsum neighborhood update oak --feeder feeder-3 --from 2043-01-01
fogsum feeder rename feeder-3 East
fogsum neighborhood update elm --feeder feeder-3
sign_and_apply fir.proposal --except size:fir
fogsum neighborhood withdraw ash --field feeder --from 2042-01-01
until fogsum totals --neighborhood fir | grep fir; do sleep 1; done
fogsum totals "${range[@]:0:2}" --group-by feeder --output feeders.jsonl
for name in elm oak ash yew fir; do fogsum neighborhood show $name; done

fogsum feeder list > before.txt
fogsum backup create center.backup
fogsum-trial stop
rm -r deployment/center-?/data
fogsum center restore center.backup --config deployment/center-0/config.yaml --stopped-at "$(date -u +%FT%TZ)"
fogsum-trial start center-{0..2}
fogsum feeder list | diff before.txt -
`

func TestFeederManual(test *testing.T) {
	variables, t := formatBrowserVariables(test, "feeders.js"), newTrial(test)
	output := t.runScript(variables + t.extractGridSetup() + t.extractCommands("feeders.md") + feederEpilogue)
	t.Log(output)
	for _, expected := range []string{
		`feeder-3 +- +15000 +true +-\nfeeder-3 +2040-10-31T23:00:00Z +18000 +false`,
		`feeder-1 +overloaded +[\d.]+ +[\d.]+ +2000 `,
		`feeder feeder-1.*1 of its 1 totals had a net load of [\d.]+ kW\. Its rating is 2000 kW`,
		`(?s)AVERAGE_KW +PEAK_KW +PEAK_START +PEAK_COVERAGE% +LOAD.* incomplete `,
		`Elm Street +- +2000 +true +feeder-1\n`,
		`2041-01-01\S+ +feeder +Elm Street\n`,
		`2043-01-01\S+ +feeder +East\n`,
		`\nfir +East `,
		`feeder "Elm Street" has or had the name "feeder-1"`,
		`(?s)no neighborhood has been on.*"feeder-9".*replaces or deletes.*"feeder-3".*not confirmed`,
	} {
		if !regexp.MustCompile(expected).MatchString(output) {
			t.Errorf("the output has no match for %q", expected)
		}
	}
	isCounted := map[int64]bool{}
	for line := range bytes.Lines(t.readFile(filepath.Join(t.directory, "feeders.jsonl"))) {
		var rollup client.Rollup
		apitest.RequireNoError(test, json.Unmarshal(line, &rollup))
		if rollup.Feeder != "feeder-3" && rollup.Feeder != "East" {
			continue
		} else if isCounted[rollup.Start.Unix()] {
			t.Errorf("the feeder has two roll-ups at %v, expected one", rollup.Start)
		}
		isCounted[rollup.Start.Unix()] = true
	}
	var loads []client.FeederLoad
	apitest.RequireNoError(test, json.Unmarshal(t.readFile(filepath.Join(t.directory, "load.json")), &loads))
	var peakKW float64
	var peakStart time.Time
	for _, total := range t.readExport("elm.jsonl") {
		if total.TotalWh != nil && 0.6*float64(*total.TotalWh) > peakKW {
			peakKW, peakStart = 0.6*float64(*total.TotalWh), total.Start
		}
	}
	if len(loads) != 3 || math.Abs(*loads[0].LoadKW-peakKW) > 0.001 || !loads[0].Start.Equal(peakStart) {
		t.Errorf("the loads are %+v, expected three, the first with %v kW at %v", loads, peakKW, peakStart)
	}
}
