package enrollment

import (
	"fmt"
	"strings"
	"testing"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/operator/inventory"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// The first plan defers most rows, and must still give the result of PlanChanges.
func TestFirstPlanEqualsThatOfAChange(t *testing.T) {
	fleet := &Fleet{Deployment: &deployment.Deployment{Timing: deployment.DefaultTiming()}}
	for node := range uint32(3) {
		name := fmt.Sprint("s", node)
		fleet.Topology.FogNodes = append(fleet.Topology.FogNodes,
			&rpc.FogNodeStatus{Node: &rpc.FogNode{Node: node, Name: name, FailureDomain: name}})
	}
	add := func(id string, key byte, neighborhood string) inventory.Change {
		return inventory.Change{
			RowNumber: int(key), Action: inventory.ActionAdd, Meter: id, Key: keys.Public{key},
			Site: inventory.Site{Neighborhood: neighborhood, Feeder: "f", Substation: "s0"},
		}
	}
	for expected, last := range map[string]inventory.Change{
		`"z"`:                              add("z", 100, "n1"),
		`meter "m1" is also in row`:        add("m1", 100, "n0"),
		`has the public_key of meter "m1"`: add("z", 2, "n0"),
		"differs from \"n0\" only":         add("z", 100, "N0"),
		`leaving_ids:"m1"`:                 {Action: inventory.ActionRetire, Meter: "m1"},
	} {
		file := &inventory.ChangeFile{}
		for index := range 20 {
			file.Append(add(fmt.Sprint("m", index), byte(1+index), fmt.Sprint("n", index%2)))
		}
		file.Append(last)
		describe := func(plan *Plan, err error) string {
			if err != nil {
				return err.Error()
			}
			return fmt.Sprint(plan.Proposal.Rosters, plan.Placement, plan.Warnings)
		}
		options := Options{ReplicaCount: 3}
		first, change := describe(planFirstRosters(fleet, file, options)), describe(PlanChanges(fleet, file, options))
		if first != change || !strings.Contains(first, expected) {
			t.Errorf("the first plan is\n%s\nand that of a change\n%s\nexpected both with %q", first, change, expected)
		}
	}
}
