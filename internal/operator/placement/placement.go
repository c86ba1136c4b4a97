// Package placement chooses the fog nodes that replicate each mesh.
//
// In order of priority, it spreads a group over failure domains, and evens out the
// meters per node. See journal/placement.md.
package placement

import (
	"cmp"
	"fmt"
	"slices"
)

// Node is a fog node.
type Node struct {
	Number        uint32
	FailureDomain string
	// IsExcluded keeps the node from receiving further replicas.
	IsExcluded bool
}

// Group is the replica group of a mesh.
type Group struct {
	MeterCount int
	// Replicas is in order of preference for leadership.
	Replicas []uint32
	// ReplicaCount is the length to which Complete extends Replicas.
	ReplicaCount int
}

// AddMissingReplicas appends replicas to each group that has too few, and moves none.
// groups must list the complete groups too, because they count as load.
func AddMissingReplicas(nodes []Node, groups []*Group) error {
	indexByNumber := make(map[uint32]int, len(nodes))
	for index, node := range nodes {
		indexByNumber[node.Number] = index
	}
	loads := make([]int, len(nodes))
	for _, group := range groups {
		for _, replica := range group.Replicas {
			index, ok := indexByNumber[replica]
			if !ok {
				return fmt.Errorf("replica %d is not a fog node", replica)
			}
			loads[index] += group.MeterCount
		}
	}
	compareSizes := func(a, b *Group) int { return b.MeterCount - a.MeterCount }
	for _, group := range slices.SortedStableFunc(slices.Values(groups), compareSizes) {
		for len(group.Replicas) < group.ReplicaCount {
			domainCounts := map[string]int{}
			for _, replica := range group.Replicas {
				domainCounts[nodes[indexByNumber[replica]].FailureDomain]++
			}
			index := chooseNode(nodes, loads, group.Replicas, domainCounts)
			if index < 0 {
				return fmt.Errorf("a mesh needs %d replicas, but only %d fog nodes are available",
					group.ReplicaCount, len(group.Replicas))
			}
			group.Replicas = append(group.Replicas, nodes[index].Number)
			loads[index] += group.MeterCount
		}
	}
	return nil
}

// chooseNode returns the index of the least loaded node in the least used
// failure domain, or -1 if no node is available.
func chooseNode(nodes []Node, loads []int, replicas []uint32, domainCounts map[string]int) int {
	best, bestDomainCount := -1, 0
	for index, node := range nodes {
		if node.IsExcluded || slices.Contains(replicas, node.Number) {
			continue
		}
		domainCount := domainCounts[node.FailureDomain]
		if best < 0 || cmp.Or(domainCount-bestDomainCount, loads[index]-loads[best]) < 0 {
			best, bestDomainCount = index, domainCount
		}
	}
	return best
}

// FindMajorityDomain returns a failure domain whose loss leaves no majority of
// the replicas whose domains are given.
func FindMajorityDomain(replicaDomains []string) (domain string, found bool) {
	counts := map[string]int{}
	for _, domain := range replicaDomains {
		if counts[domain]++; 2*counts[domain] >= len(replicaDomains) {
			return domain, true
		}
	}
	return "", false
}
