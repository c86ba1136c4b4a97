//go:build linux

package operationstest

import (
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/meter"
)

const quarantineRemedy = "Repair or swap the meters"

// restartWithFlippedKeyBit inverts one bit of the masking key of meter 3 of neighborhood.
func (t *trial) restartWithFlippedKeyBit(neighborhood string) {
	const firstSecretKey, lastSecretKey = 13 << 56, 14<<56 - 1 // kindMeterSecret of package meter
	name := neighborhood + "-3"
	t.runScript("fogsum-trial stop " + name)
	storage := schemetest.Must(meter.OpenFileStorage(filepath.Join(t.directory, "meters", name)))
	keys := storage.List(firstSecretKey, lastSecretKey)
	if len(keys) != 1 {
		t.Fatalf("meter %s has the secrets of %d epochs, expected 1", name, len(keys))
	}
	secret := slices.Clone(storage.Get(keys[0]))
	secret[16] ^= 1 // With paillier, the first 16 bytes are the scale, which the meter checks itself.
	schemetest.Must(0, storage.Commit(meter.Entry{Key: keys[0], Value: secret}))
	schemetest.Must(0, storage.Close())
	t.runScript(fmt.Sprintf("fogsum-trial meters routes/%s.route %s", neighborhood, name))
}

func TestFaultyMeterIsNamedWithItsRemedyUntilItIsRepaired(test *testing.T) {
	t := newTrial(test)
	t.runScript("fogsum authority init authority --trial\n" + string(t.readFile("testdata/two-schemes.sh")))
	api, neighborhoods := t.newAPIClient("deployment/deployment.yaml"), []string{"elm", "oak"}
	for _, id := range neighborhoods {
		t.waitForPublishedTotal(id, 10)
		t.restartWithFlippedKeyBit(id)
	}
	for _, id := range neighborhoods {
		t.runOperatorScript(fmt.Sprintf("until fogsum explain %s latest | grep Finding:; do sleep 1; done", id))
		t.waitForPublishedTotal(id, 9)
		t.checkQuarantineReports(api, id, id+"-3")
		t.restartWithFlippedKeyBit(id)
	}
	for _, id := range neighborhoods {
		t.waitForPublishedTotal(id, 10)
	}
	t.runOperatorScript("while fogsum status | grep Quarantined; do sleep 1; done; fogsum-trial stop")
}

func (t *trial) waitForPublishedTotal(neighborhood string, includedCount int) {
	t.runOperatorScript(fmt.Sprintf(`until fogsum explain %s latest --json >latest.json &&
  grep '"status": "published"' latest.json && grep '"reported_count": %d,' latest.json; do sleep 0.5; done`,
		neighborhood, includedCount))
}

func (t *trial) checkQuarantineReports(api *client.Client, neighborhood, meterID string) {
	expected := regexp.MustCompile(`Quarantined meters: 1 failed a test.*\n?.*` + meterID)
	for _, command := range []string{"fogsum status", "fogsum explain " + neighborhood + " latest"} {
		output := t.runOperatorScript(command)
		if !expected.MatchString(output) || !strings.Contains(output, quarantineRemedy) {
			t.Errorf("%s does not name %s with the remedy:\n%s", command, meterID, output)
		}
	}

	state := regexp.MustCompile(`State: +quarantined\nRemedy: +` + quarantineRemedy)
	if output := t.runOperatorScript("fogsum meter show " + meterID); !state.MatchString(output) {
		t.Errorf("meter show does not call %s quarantined:\n%s", meterID, output)
	}

	series := fmt.Sprintf("fogsum_center_quarantined_meter{neighborhood=%q} 1\n", neighborhood)
	if !strings.Contains(t.fetchText("http://"+t.openDeployment().Centers[0].MetricsAddress+"/metrics"), series) {
		t.Errorf("center-0 does not export %s", series)
	}

	// The dashboard renders this list.
	findings := schemetest.Must(api.ListFindings(t.Context()))
	if !slices.ContainsFunc(findings, func(f client.Finding) bool {
		return f.Kind == "quarantined_meters" && f.Subject == neighborhood &&
			slices.Equal(f.Meters, []string{meterID}) && strings.HasPrefix(f.Remedy, quarantineRemedy)
	}) {
		t.Errorf("findings are %+v, expected %s with the remedy", findings, meterID)
	}
}
