// Package placement chooses the fog nodes that replicate each mesh.
//
// In order of priority, it spreads a group over failure domains, and evens out the
// meters per node. See journal/placement.md.
package placement

import (
	"fmt"
	"math"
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
	fleet := NewFleet(nodes)
	for _, group := range groups {
		for _, replica := range group.Replicas {
			if fleet.nodes[replica] == nil {
				return fmt.Errorf("replica %d is not a fog node", replica)
			}
			fleet.AddLoad(replica, group.MeterCount)
		}
	}
	compareSizes := func(a, b *Group) int { return b.MeterCount - a.MeterCount }
	for _, group := range slices.SortedStableFunc(slices.Values(groups), compareSizes) {
		for len(group.Replicas) < group.ReplicaCount {
			node, found := fleet.ChooseNode(Request{Replicas: group.Replicas, MaxLoad: math.MaxInt})
			if !found {
				return fmt.Errorf("a mesh needs %d replicas, but only %d fog nodes are available",
					group.ReplicaCount, len(group.Replicas))
			}
			group.Replicas = append(group.Replicas, node)
			fleet.AddLoad(node, group.MeterCount)
		}
	}
	return nil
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
