package roster

// CountRequiredAnswers returns the number of holders, of holderCount, whose answers a total needs. It exceeds threshold
// if there is a spare holder, so that no single holder can shift a total.
func CountRequiredAnswers(threshold, holderCount int) int {
	return min(max(holderCount, threshold), threshold+1)
}
