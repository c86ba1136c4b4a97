package rpc

// The values of CollectorStatus.State.
const (
	CollectorOnTime   = "on_time"
	CollectorClose    = "close"
	CollectorWithheld = "withheld"
	CollectorLate     = "late"
)

// ComputeDeadlineRatio returns CompletionMs as a fraction of DeadlineMs.
func (c *CollectorStatus) ComputeDeadlineRatio() float64 {
	return float64(c.CompletionMs) / float64(c.DeadlineMs)
}
