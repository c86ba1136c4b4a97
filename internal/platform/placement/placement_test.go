package placement

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// newFleet returns a mesh for each node, with
// log-normal sizes, so that a few nodes are far busier than the rest.
func newFleet(nodeCount, domainCount, replicaCount int) (nodes []Node, groups []*Group) {
	random := rand.New(rand.NewPCG(1, 2))
	for number := range nodeCount {
		nodes = append(nodes, Node{Number: uint32(number), FailureDomain: fmt.Sprint(number * domainCount / nodeCount)})
	}
	for primary := range uint32(nodeCount) {
		groups = append(groups, &Group{
			MeterCount: int(1760 * math.Exp(random.NormFloat64()/2)), ReplicaCount: replicaCount,
			Replicas: []uint32{primary},
		})
	}
	return nodes, groups
}

func computeLoads(nodeCount int, groups []*Group) (maxLoad, meanLoad int) {
	loads, sum := make([]int, nodeCount), 0
	for _, group := range groups {
		for _, replica := range group.Replicas {
			loads[replica] += group.MeterCount
			sum += group.MeterCount
		}
	}
	return slices.Max(loads), sum / nodeCount
}

func TestCompleteSpreadsAndBalances(t *testing.T) {
	for _, test := range []struct{ domainCount, replicaCount int }{{3, 3}, {3, 5}, {12, 3}, {12, 5}} {
		nodes, groups := newFleet(300, test.domainCount, test.replicaCount)
		_, original := newFleet(300, test.domainCount, test.replicaCount)
		if err := AddMissingReplicas(nodes, groups); err != nil {
			t.Fatal(err)
		}
		for index, group := range groups {
			var domains []string
			for _, replica := range slices.Compact(slices.Sorted(slices.Values(group.Replicas))) {
				domains = append(domains, nodes[replica].FailureDomain)
			}
			_, isExposed := FindMajorityDomain(domains)
			if isExposed || len(domains) != test.replicaCount || group.Replicas[0] != original[index].Replicas[0] {
				t.Fatalf("%+v: group %d has replicas %v in domains %v", test, index, group.Replicas, domains)
			}
		}
		maxPrimaryLoad, _ := computeLoads(len(nodes), original)
		if maxLoad, meanLoad := computeLoads(len(nodes), groups); maxLoad > max(maxPrimaryLoad, meanLoad*11/10) {
			t.Errorf("%+v: the highest load is %d, with a mean of %d and a highest primary load of %d",
				test, maxLoad, meanLoad, maxPrimaryLoad)
		}
	}
}

func TestCompleteSkipsExcludedNodes(t *testing.T) {
	nodes := []Node{{0, "a", false}, {1, "b", true}, {2, "a", false}, {3, "c", false}}
	group := &Group{MeterCount: 1, Replicas: []uint32{0}, ReplicaCount: 3}
	if err := AddMissingReplicas(nodes, []*Group{group}); err != nil ||
		!slices.Equal(group.Replicas, []uint32{0, 3, 2}) {
		t.Errorf("replicas are %v with error %v, expected [0 3 2]", group.Replicas, err)
	}
	group.ReplicaCount = 5
	if AddMissingReplicas(nodes, []*Group{group}) == nil {
		t.Error("five replicas were placed on three available nodes")
	}
	if domain, found := FindMajorityDomain([]string{"a", "c", "a"}); !found || domain != "a" {
		t.Errorf("the majority domain is %q, expected a", domain)
	}
}
