package roster

// DatedLimits are the limits of a neighborhood from FirstInterval until they next change.
type DatedLimits struct {
	FirstInterval uint32
	Limits
}
