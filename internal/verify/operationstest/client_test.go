//go:build linux

package operationstest

import (
	"errors"
	"path/filepath"
	"strings"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/operator/provision"
)

func (t *trial) openDeployment() *provision.Directory {
	return schemetest.Must(provision.Open(filepath.Join(t.directory, "deployment")))
}

// runOperatorScript is runScript with the first operator's configuration.
func (t *trial) runOperatorScript(script string) string {
	t.Helper()
	return t.runScript("export FOGSUM_CONFIG=deployment/operator-0/config.yaml\n" + script)
}

// newAPIClient returns a client that verifies totals with the deployment file at path.
func (t *trial) newAPIClient(path string) *client.Client {
	directory := t.openDeployment()
	t.runOperatorScript("fogsum token create " + filepath.Base(path) + " --scopes totals,meters,health >token")
	config := client.Config{
		Token:      strings.TrimSpace(string(t.readFile(filepath.Join(t.directory, "token")))),
		CAFile:     directory.GetCAPath(),
		Deployment: schemetest.Must(client.LoadDeployment(filepath.Join(t.directory, path))),
	}
	for _, node := range directory.Centers {
		config.URLs = append(config.URLs, "https://"+node.APIAddress)
	}
	api := schemetest.Must(client.New(config))
	t.Cleanup(api.Close)
	return api
}

// checkClientVerification requires that the current deployment file verifies every total of a
// neighborhood from first to last, and that the one at previousPath does not.
func (t *trial) checkClientVerification(previousPath string, first, last client.Total) {
	countVerified := func(path string) (count uint32, err error) {
		query := client.Query{Neighborhoods: []string{first.Neighborhood}, From: first.Start, To: last.End}
		for _, err := range t.newAPIClient(path).ListTotals(t.Context(), query) {
			if err != nil {
				return count, err
			}
			count++
		}
		return count, nil
	}
	totalCount := last.Interval - first.Interval + 1
	if count, err := countVerified("deployment/deployment.yaml"); err != nil || count != totalCount {
		t.Errorf("the current file verified %d of %d totals, with error %v", count, totalCount, err)
	}
	if _, err := countVerified(previousPath); !errors.Is(err, client.ErrSignature) {
		t.Errorf("%s gave error %v, expected ErrSignature", previousPath, err)
	}
}
