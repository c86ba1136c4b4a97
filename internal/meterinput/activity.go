package meterinput

// Only a rise proves that a suspect register works, and an idle one never rises. So a suspicion also ends after a day
// of equal samples, unless the register was in use: that one is stuck.

// minRiseCount is the number of rises that show a register to be in use.
const minRiseCount = 3

// registerActivity has two counts, each at most maxFaultyRunLength.
type registerActivity struct {
	// EqualCount is the number of samples that have repeated the register's value.
	EqualCount uint8
	// RiseCount is the number of rises since it was last idle for a day. The maximum means that it is in use.
	RiseCount uint8
}

// countSample follows the step from previousWh to r. If mayBeFaultyRun, a rise may lie within a run of bad samples.
func (r *register) countSample(previousWh int64, mayBeFaultyRun bool) {
	if r.EqualCount = min(r.EqualCount+1, maxFaultyRunLength); r.Wh != previousWh {
		r.EqualCount = 0
	}
	switch {
	case r.isSuspect():
	case r.EqualCount == maxFaultyRunLength:
		r.RiseCount = 0
	case r.IncreaseWh > 0:
		if r.RiseCount++; r.RiseCount > maxFaultyRunLength || r.RiseCount >= minRiseCount && !mayBeFaultyRun {
			r.RiseCount = maxFaultyRunLength
		}
	}
}

// isIdle reports whether r has kept its value for a day, and any rises before that can have been a spike.
func (r *register) isIdle() bool {
	isSmallDecrease := r.Wh < r.PeakWh && r.PeakWh-r.Wh <= maxUnconfirmedWh
	return r.EqualCount == maxFaultyRunLength && (r.RiseCount < maxFaultyRunLength || isSmallDecrease)
}
