// Package committee compares committee sizes by risk and by measured cost. Run
// its benchmark, and see journal/threshold.md.
package committee

import "math/big"

// ComputeTailProbability returns the probability that a uniformly drawn committee
// contains at least minimumCount of markedCount marked meters among meterCount.
func ComputeTailProbability(meterCount, markedCount, committeeSize, minimumCount int) float64 {
	countSubsets := func(setSize, subsetSize int) *big.Int {
		return new(big.Int).Binomial(int64(setSize), int64(subsetSize))
	}
	caseCount := new(big.Int)
	for count := minimumCount; count <= committeeSize; count++ {
		cases := countSubsets(markedCount, count)
		caseCount.Add(caseCount, cases.Mul(cases, countSubsets(meterCount-markedCount, committeeSize-count)))
	}
	probability, _ := new(big.Rat).SetFrac(caseCount, countSubsets(meterCount, committeeSize)).Float64()
	return probability
}
