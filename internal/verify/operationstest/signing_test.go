//go:build linux

package operationstest

import (
	"strings"
	"testing"
)

// oak is too small for an amendment, so its meters use one epoch key in three epochs.
func TestSigningManual(test *testing.T) {
	t := newTrial(test)
	output := t.runScript(t.extractGridSetup() + t.extractCommands("signing.md") + `
printf '%s\n' action,meter retire,ash-1 >retire.csv
if fogsum roster change retire.csv --from 720h --output refused.proposal || [[ -e refused.proposal ]]; then exit 1; fi
fogsum roster change retire.csv --from 48h --output first.proposal
fogsum roster change retire.csv --from 47h --output second.proposal
fogsum authority sign deputy first.proposal --output first.signed --yes --except size:ash --reason trial
if fogsum authority sign deputy second.proposal --output second.signed --yes; then exit 1; fi
fogsum roster apply first.signed
fogsum roster apply first.signed
printf '%s\n' action,meter,replaces swap,elm-43,elm-10 >first.csv
printf '%s\n' action,meter,replaces swap,elm-44,elm-10 >second.csv
fogsum-trial keygen elm-{43,44} >keys.csv
fogsum roster change first.csv --keys keys.csv --from 48h --output first.proposal
if fogsum roster change second.csv --keys keys.csv --from 48h --output second.proposal; then exit 1; fi
fogsum roster withdraw elm
fogsum roster change second.csv --keys keys.csv --from 48h --output second.proposal
sleep 30
` + exportEpilogue)
	t.Log(output)
	for _, expected := range []string{
		"Rosters applied: 0, already present: 1", "only with the exception size:ash", "within the next 2 days",
		"-elm-7 -elm-8 +elm-41 +elm-42", "already removed by a waiting change", "run fogsum roster supersede",
		"to add: 0, to move: 0, to retire: 1", `row 62: meter "ash-99" is new, and has no public_key`,
		`last signed roster is superseded: 1 ("oak")`,
	} {
		if !strings.Contains(output, expected) {
			t.Errorf("the output lacks %q", expected)
		}
	}
	t.checkGridTotals(
		membershipChange{"week.proposal", map[string][]string{
			"elm": listMeters("elm", 42, 7, 8), "oak": listMeters("oak", 11),
		}},
		membershipChange{"today.proposal", map[string][]string{"elm": listMeters("elm", 42, 7, 8, 9)}},
		membershipChange{"supersede.proposal", map[string][]string{"oak": listMeters("oak", 12)}},
		membershipChange{"deputy.proposal", nil})
}
