//go:build linux

package operationstest

import (
	"path/filepath"
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/deploymentfile"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

// The meters and fog nodes run throughout, with the first deployment file.
func TestKeyRotation(test *testing.T) {
	t := newTrial(test)
	t.Log(t.runScript(t.extractCommands("authority.md") + string(t.readFile("testdata/two-schemes.sh")) + `
export_totals before.jsonl
cp deployment/deployment.yaml before.yaml
fogsum-trial keygen ash-1 >ash-keys.csv
fogsum authority register authority ash-keys.csv --manufacturer trial
printf '%s\n' meter,neighborhood,feeder,substation ash-1,ash,f,s2 >ash.csv
fogsum roster change ash.csv --keys ash-keys.csv --from 1h --queue other --yes --output ash.proposal
fogsum authority sign authority ash.proposal --output ash.signed --yes --except size:ash --reason trial
` + t.extractCommands("key-rotation.md") + `
fogsum roster apply ash.signed 2>&1 | grep 'revoked center keys of serial 0'
sleep 42
export_totals after.jsonl
fogsum verify --deployment deployment/deployment.yaml before.jsonl after.jsonl
if fogsum verify --deployment before.yaml after.jsonl; then exit 1; fi
`))
	totals, lastInterval := t.indexExport("after.jsonl")
	t.checkClientVerification("before.yaml", totals[totalKey{"oak", t.readEffectiveInterval("oak.proposal")}],
		totals[totalKey{"oak", lastInterval}])

	// Keys that no center node has can be neither used nor made the only valid ones.
	t.Log(t.runOperatorScript(`
cp deployment/deployment.yaml previous.yaml
fogsum center rotate-keys
cp previous.yaml deployment/operator-0/deployment.yaml # as after an interrupted rotation
fogsum center revoke-keys 2>&1 | grep 'still use previous keys'
cp deployment/deployment.yaml deployment/operator-0/
fogsum center revoke-keys 2>&1 | grep 'still use previous keys'
fogsum roster rotate --all --from 1h --output early.proposal
fogsum authority sign authority early.proposal --output early.signed --yes
fogsum-trial restart center-0
fogsum roster apply early.signed 2>&1 | grep 'center-[12] lacks the keys of serial 2'
fogsum roster reset --all --from 2h --output reset.proposal
fogsum authority review authority reset.proposal --details | grep -F '(reset)'
fogsum-trial stop
`))
	before := schemetest.Must(deploymentfile.Load(filepath.Join(t.directory, "before.yaml"))).GetCenterKeys()
	firstIntervals := map[string]uint32{
		"elm": t.readEffectiveInterval("deployment/initial.proposal"), "oak": t.readEffectiveInterval("oak.proposal"),
	}
	var schemes []scheme.ID
	signed := &enrollmentpb.SignedRosters{}
	schemetest.Must(enrollmentpb.ReadFile(filepath.Join(t.directory, "keys.signed"), signed))
	for _, entry := range signed.Rosters {
		r := schemetest.Must(roster.Parse(entry.Roster))
		schemes = append(schemes, r.Scheme)
		if r.Certificate.Serial != 3 || r.Center.Signing == before.Signing || r.Center.Agreement == before.Agreement ||
			r.Center.Paillier == before.Paillier {
			t.Errorf("%s has certificate %d and the center keys %x, expected new ones",
				r.NeighborhoodID, r.Certificate.Serial, r.Center)
		}
		if lastInterval <= r.FirstInterval {
			t.Errorf("the export ends at interval %d, expected it to pass the rotation at %d",
				lastInterval, r.FirstInterval)
		}
		for interval := firstIntervals[r.NeighborhoodID]; interval <= lastInterval; interval++ {
			key := totalKey{r.NeighborhoodID, interval}
			t.checkTotal(key, totals[key], listMeters(r.NeighborhoodID, 10))
		}
	}
	if expected := []scheme.ID{scheme.Paillier, scheme.ElGamal}; !slices.Equal(schemes, expected) {
		t.Errorf("the rotated schemes are %v, expected %v", schemes, expected)
	}
}
