package admin

import (
	"strings"
	"testing"

	"fogsum.example/fogsum/internal/operator/provision"
)

// A restore has undone two replacements, and the deployment directory has only the second successor.
func TestConflictWithASuccessorNamesAWorkingRemedy(t *testing.T) {
	existing := []provision.FogNode{{Node: 4, Name: "east", RPCAddress: "192.0.2.24:7400"}}
	nodes := []provision.FogNode{{Name: "east", RPCAddress: "192.0.2.23:7400"}}
	_, err := numberFogNodes(nodes, existing, 5)
	for _, expected := range []string{existing[0].RPCAddress, "pass its addresses"} {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected one with %q", err, expected)
		}
	}
	nodes[0].RPCAddress = existing[0].RPCAddress
	if missing, err := numberFogNodes(nodes, existing, 5); err != nil || len(missing) > 0 || nodes[0].Node != 4 {
		t.Errorf("the node has number %d with error %v, and %v are new, expected number 4", nodes[0].Node, err, missing)
	}
}
