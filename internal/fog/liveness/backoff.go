package liveness

// Backoffs, in ticks of deployment.Timing.
const (
	minBackoffTicks = 2
	// MaxBackoffTicks bounds the backoff of an Unresponsive meter.
	MaxBackoffTicks = 16
	// ResumedBackoffTicks bounds that of any meter while others are returning.
	ResumedBackoffTicks = 8
	dormantBackoffTicks = 60
)

// Miss describes the circumstances of the last RecordMiss.
type Miss struct {
	// HasAnswered means that the meter has answered without a report. An immediate retry would get the same answer.
	HasAnswered bool
	// IsLinkLossy is the argument of GetState.
	IsLinkLossy bool
	// IsResumed means that other meters of the neighborhood have just returned, so that this one may have too.
	IsResumed bool
	// Slot varies the backoff of Dormant meters, so that the first of many that return together is noticed early.
	Slot uint16
}

// GetBackoffTicks returns the delay of the request that follows miss, or 0 for an immediate retry.
func (d *Detector) GetBackoffTicks(miss Miss) int {
	doublingCount := int(d.missCount) - int(getUnresponsiveThreshold(miss.IsLinkLossy))
	if miss.HasAnswered {
		doublingCount = int(d.missCount) - 1
	}
	switch {
	case doublingCount < 0:
		return 0
	case miss.IsResumed:
		return min(minBackoffTicks<<doublingCount, ResumedBackoffTicks)
	case d.missCount >= dormantThreshold:
		return dormantBackoffTicks/2 + int(miss.Slot)%(dormantBackoffTicks/2)
	}
	return min(minBackoffTicks<<doublingCount, MaxBackoffTicks)
}
