package config_test

import (
	"os"
	"strings"
	"testing"

	"fogsum.example/fogsum/internal/operator/provision"
	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/trust"
)

func createDirectory(t *testing.T) *provision.Directory {
	t.Helper()
	d, err := provision.Create(t.TempDir(), provision.Spec{
		Timing: deployment.DefaultTiming(), Root: trust.NewSingleKeyRoot(trust.PublicKey{}),
		Centers: []provision.CenterNode{{APIAddress: "127.0.0.1:1"}}, Fogs: []provision.FogNode{{}},
	})
	if err != nil {
		t.Fatal(err)
	}
	return d
}

// Each case edits a sample file of deploy/config, so the samples stay valid too.
func TestLoadNamesTheInvalidKey(t *testing.T) {
	d, other := createDirectory(t), createDirectory(t)
	loaders := map[string]struct {
		path string
		load func(string) error
	}{
		"fog":    {d.GetFogConfigPath(0), func(path string) error { _, err := config.LoadFog(path); return err }},
		"center": {d.GetCenterConfigPath(0), func(path string) error { _, err := config.LoadCenter(path); return err }},
		"operator": {d.GetOperatorConfigPath(), func(path string) error {
			_, err := config.LoadOperator(path)
			return err
		}},
	}
	for _, test := range []struct{ sample, old, replacement, expectedError string }{
		{"fog", "", "", ""},
		{"center", "", "", ""},
		{"operator", "", "", ""},
		{"fog", "meter_listen:", "meter_port:", "unknown key meter_port"},
		{"fog", "format_version: 1", "format_version: 2", "format_version is 2, expected 1"},
		{"fog", "node: 0", "node: 1", "tls.certificate belongs to fog-0, expected fog-1"},
		{"fog", "data_directory: data", "", "data_directory is missing"},
		{"fog", "192.0.2.1:7401", "7401", `metrics_listen: "7401" is not of the form HOST:PORT`},
		{"fog", "secrets.pem", "key.pem", "has no PEM block"},
		{"fog", "key: key.pem", "key: ../center-0/key.pem", "private key does not match"},
		{"center", "  0: ", "  7: ", "peers has no entry for this node"},
		{"center", "secrets.pem", other.Path + "/center-secrets.pem", "do not belong to deployment"},
		{"operator", "deployment.yaml", "absent.yaml", "deployment: open"},
		{"operator", "#", strings.Repeat("#", 5<<20), "exceeds the limit"},
	} {
		loader := loaders[test.sample]
		sample, err := os.ReadFile("../../../deploy/config/" + test.sample + ".yaml")
		if err == nil {
			err = os.WriteFile(loader.path, []byte(strings.Replace(string(sample), test.old, test.replacement, 1)),
				0o600)
		}
		if err != nil {
			t.Fatal(err)
		}
		if err := loader.load(loader.path); (err == nil) != (test.expectedError == "") ||
			err != nil && !strings.Contains(err.Error(), test.expectedError) {
			t.Errorf("%s with %.40q gives error %v, expected %q",
				test.sample, test.replacement, err, test.expectedError)
		}
	}
}
