// Package placement chooses the fog nodes that replicate each neighborhood.
//
// In order of priority, it spreads a group over failure domains, evens out the
// meters per node, and gives groups with the same fixed replicas the same
// backups, so that a node has few peers. See journal/placement.md.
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

// Group is the replica group of a neighborhood.
type Group struct {
	MeterCount int
	// Replicas is in order of preference for leadership.
	Replicas []uint32
	// ReplicaCount is the length to which Complete extends Replicas.
	ReplicaCount int
}

// copyset is a set of groups that are placed together.
type copyset struct {
	Group
	groups []*Group
}

// Complete appends replicas to each group that has too few, and moves none.
// groups must list the complete groups too, because they count as load.
func Complete(nodes []Node, groups []*Group) error {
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
	for _, set := range mergeIncompleteGroups(groups) {
		for len(set.Replicas) < set.ReplicaCount {
			domainCounts := map[string]int{}
			for _, replica := range set.Replicas {
				domainCounts[nodes[indexByNumber[replica]].FailureDomain]++
			}
			index := chooseNode(nodes, loads, set.Replicas, domainCounts)
			if index < 0 {
				return fmt.Errorf("a neighborhood needs %d replicas, but only %d fog nodes are available",
					set.ReplicaCount, len(set.Replicas))
			}
			set.Replicas = append(set.Replicas, nodes[index].Number)
			loads[index] += set.MeterCount
		}
		for _, group := range set.groups {
			group.Replicas = slices.Clone(set.Replicas)
		}
	}
	return nil
}

// mergeIncompleteGroups returns the copysets in descending order of size.
func mergeIncompleteGroups(groups []*Group) []*copyset {
	var sets []*copyset
	setByKey := map[string]*copyset{}
	for _, group := range groups {
		if len(group.Replicas) >= group.ReplicaCount {
			continue
		}
		key := fmt.Sprint(group.ReplicaCount, group.Replicas)
		set := setByKey[key]
		if set == nil {
			set = &copyset{Group: Group{Replicas: slices.Clone(group.Replicas), ReplicaCount: group.ReplicaCount}}
			setByKey[key], sets = set, append(sets, set)
		}
		set.MeterCount += group.MeterCount
		set.groups = append(set.groups, group)
	}
	slices.SortStableFunc(sets, func(a, b *copyset) int { return b.MeterCount - a.MeterCount })
	return sets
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
