package outcome

// ComputeCoveragePercent returns includedCount as a percentage of expectedCount. It
// rounds down to two decimals, so that 100 means that no reading is missing.
func ComputeCoveragePercent(includedCount, expectedCount int64) float64 {
	return float64(10_000*includedCount/max(expectedCount, 1)) / 100
}
