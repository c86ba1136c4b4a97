//go:build linux

package operationstest

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const exportEpilogue = `
sleep 18
fogsum totals --from "$(date -u -d '-10 minutes' +%FT%TZ)" --to "$(date -u -d '-12 seconds' +%FT%TZ)" \
  --included --output final.jsonl
fogsum verify --deployment deployment/deployment.yaml final.jsonl
fogsum totals --group-by fleet --to "$(date -u -d '-12 seconds' +%FT%TZ)" --format jsonl
fogsum status
`

// membershipChange gives some neighborhoods their meters from a proposal's effective
// interval on. One without meters is closed.
type membershipChange struct {
	proposalName string
	meters       map[string][]string
}

// checkGridTotals requires an exact total for each interval of each open neighborhood of
// docs/grid.md, no other row, and a total with each meter after the last change.
func (t *trial) checkGridTotals(changes ...membershipChange) {
	totals, lastInterval := t.indexExport("final.jsonl")
	meters := map[string][]string{
		"elm": listMeters("elm", 40), "oak": listMeters("oak", 10),
		"ash": listMeters("ash", 10), "yew": listMeters("yew", 10),
	}
	slices.SortFunc(changes, func(a, b membershipChange) int {
		return cmp.Compare(t.readEffectiveInterval(a.proposalName), t.readEffectiveInterval(b.proposalName))
	})
	var included []string
	for interval := t.readEffectiveInterval("deployment/initial.proposal"); interval <= lastInterval; interval++ {
		for len(changes) > 0 && t.readEffectiveInterval(changes[0].proposalName) == interval {
			maps.Copy(meters, changes[0].meters)
			changes, included = changes[1:], nil
		}
		for neighborhood, enrolled := range meters {
			if key := (totalKey{neighborhood, interval}); enrolled != nil {
				t.checkTotal(key, totals[key], enrolled)
				included = append(included, totals[key].Included...)
				delete(totals, key)
			}
		}
	}
	if len(changes)+len(totals) > 0 {
		t.Errorf("changes %v did not take effect, and rows %v are unexpected", changes, totals)
	}
	for _, meter := range slices.Concat(slices.Collect(maps.Values(meters))...) {
		if !slices.Contains(included, meter) {
			t.Errorf("no total after the last change includes %s", meter)
		}
	}
}

func TestGridManual(test *testing.T) {
	t := newTrial(test)
	output := t.runScript(t.extractCommands("grid.md") + exportEpilogue + `
fogsum meter show ash-1
fogsum neighborhood rename oak 'elm park' || true
fogsum neighborhood update oak --feeder feeder-9 </dev/null || true
fogsum neighborhood update oak --feeder feeder-3 --from -1h || true
fogsum neighborhood withdraw oak --field feeder --from 2040-01-01 || true
fogsum totals --from "$(date -u -d '-10 minutes' +%FT%TZ)" --neighborhood oak --neighborhood 'Elm Park'
fogsum neighborhood update oak --substation south --from 2041-01-01
fogsum neighborhood list
fogsum neighborhood withdraw oak --field substation --from 2041-01-01
fogsum neighborhood list
`)
	t.Log(output)
	for _, expected := range []string{
		`"complete":true,.*"expected_count":2,`,
		`Neighborhoods: +2 with all replicas.*\nTotals: .* 0 withheld, 0 overdue, 0 withheld provisionally\n` +
			`Silent meters: +0\nCollectors: .*\n(\n|MESH .*\n|.* on_time\n)*no_archive \(1\)\n.*\n.*\n+Meter:`,
		`(?s)State: +reporting\nNeighborhood: +oak\n.*\nash +2\S+ +2\S+ +\w+\noak +2\S+ +- `,
		`"state": "retired"`,
		`feeder "feeder-9", so this creates it.*not confirmed`,
		`settled totals never change`,
		`(?s)2041-01-01\S+ +substation +south\n.*\noak +feeder-1[ \d]+fog-1 .*\noak +feeder-1[ \d]+fog-0 `,
		`2040-01-01\S+ +feeder +feeder-3\n`,
		`"oak" has no change of its feeder at 2040-01-01`,
		`"elm" has or had the name "Elm Park"`,
		`(?s)\nelm +feeder-1 [^\n]*published.*\noak +feeder-2 .*\nElm Park +feeder-1 .*\noak +feeder-1 `,
	} {
		if !regexp.MustCompile(expected).MatchString(output) {
			t.Errorf("the output has no match for %q", expected)
		}
	}
	t.checkGridTotals(
		membershipChange{"undo.proposal", map[string][]string{"elm": listMeters("elm", 40, 2)}},
		membershipChange{"merge.proposal", map[string][]string{
			"ash": nil, "oak": append(listMeters("oak", 10), listMeters("ash", 10)...),
		}},
		membershipChange{"close.proposal", map[string][]string{"yew": nil}})
}

// extractGridSetup returns the commands of docs/grid.md before its first change.
func (t *trial) extractGridSetup() string {
	setup, _, _ := strings.Cut(t.extractCommands("grid.md"), "fogsum neighborhood rename")
	return setup
}

func TestRenewalCanBeAmendedAndAMergeUndone(test *testing.T) {
	t := newTrial(test)
	t.Log(t.runScript(t.extractGridSetup() + string(t.readFile("testdata/scheduled-epochs.sh")) + exportEpilogue))
	t.checkGridTotals(
		membershipChange{"swap.proposal", map[string][]string{"elm": listMeters("elm", 41, 7)}},
		membershipChange{"second-merge.proposal", map[string][]string{
			"oak": nil, "yew": append(listMeters("oak", 10), listMeters("yew", 10)...),
		}},
		membershipChange{"undo.proposal", nil}, membershipChange{"merge.proposal", nil})
}
