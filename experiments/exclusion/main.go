// Command exclusion measures the design that lost to the range proof: to find a meter with a
// reading out of range by leaving a different block of meters out of each total. It models only
// the sets, since a total decrypts exactly if it has no such meter. See journal/range-proof.md.
package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
)

const seedCount = 1000

func main() {
	fmt.Println("| Faulty | Missing | Totals lost before the next is published: median, worst | " +
		"Seeds with over 16 | Intervals until it is named: median, worst |")
	fmt.Println("| --- | --- | --- | --- | --- |")
	for _, c := range []conditions{
		{1, 0, false}, {1, 10, false}, {1, 25, true}, {1, 25, false}, {1, 40, true}, {1, 40, false}, {2, 0, false},
	} {
		var lostCounts, intervalCounts []int
		for seed := range uint64(seedCount) {
			lostCount, intervalCount := search(rand.New(rand.NewPCG(seed, 0)), c)
			lostCounts, intervalCounts = append(lostCounts, lostCount), append(intervalCounts, intervalCount)
		}
		slices.Sort(lostCounts)
		slices.Sort(intervalCounts)
		withinCount, _ := slices.BinarySearch(lostCounts, 17)
		fmt.Printf("| %d | %d, redrawn: %t | %d, %d | %d | %d, %d |\n", c.faultyCount, c.missingCount, c.isRedrawn,
			lostCounts[seedCount/2], lostCounts[seedCount-1], seedCount-withinCount,
			intervalCounts[seedCount/2], intervalCounts[seedCount-1])
	}
}
