package state

// Energy has the values of one reading, as they are stored.
type Energy struct {
	Wh int32
	// Varh is 0 unless HasVarh.
	Varh    int32
	HasVarh bool
}

// ListValues returns the values of a report, indexed by scheme.Quantity. It omits a reactive value that e lacks, so
// that the scheme refuses the report, and zero never stands for it.
func (e Energy) ListValues(hasReactive bool) []int64 {
	if hasReactive && e.HasVarh {
		return []int64{int64(e.Wh), int64(e.Varh)}
	}
	return []int64{int64(e.Wh)}
}
