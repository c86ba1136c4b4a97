package enrollmentpb

// Only a move ties one neighborhood's change to another's. So a proposal of any size can be planned, reviewed and
// applied in batches that fit in memory, as long as no batch boundary separates the sides of a move.

import "slices"

// MaxBatchSize is about the number of stored bytes that a planner or an authority loads at once. A test lowers it.
var MaxBatchSize = 16 << 20

// GroupLinked partitions the indexes below count into the groups that links connect. Each group is ascending, and so
// are their first indexes.
func GroupLinked(count int, links [][2]int) (groups [][]int) {
	parents := make([]int, count)
	for index := range parents {
		parents[index] = index
	}
	findRoot := func(index int) int {
		for ; parents[index] != index; index = parents[index] {
			parents[index] = parents[parents[index]]
		}
		return index
	}
	for _, link := range links {
		a, b := findRoot(link[0]), findRoot(link[1])
		parents[max(a, b)] = min(a, b)
	}
	groups = make([][]int, count)
	for index := range count {
		root := findRoot(index)
		groups[root] = append(groups[root], index)
	}
	return slices.DeleteFunc(groups, func(group []int) bool { return group == nil })
}

// PackGroups joins consecutive groups into ascending batches of up to maxSize. A larger group is a batch of its own.
func PackGroups(groups [][]int, maxSize int, getSize func(index int) int) (batches [][]int) {
	batchSize := 0
	for _, group := range groups {
		size := 0
		for _, index := range group {
			size += getSize(index)
		}
		if batchSize += size; batchSize > maxSize || batches == nil {
			batches, batchSize = append(batches, nil), size
		}
		batches[len(batches)-1] = append(batches[len(batches)-1], group...)
	}
	for _, batch := range batches {
		slices.Sort(batch)
	}
	return batches
}
