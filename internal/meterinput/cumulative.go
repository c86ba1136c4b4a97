package meterinput

import (
	"errors"
	"slices"
)

var errCumulative = errors.New("the values are large and have only risen, in small steps, as a cumulative " +
	"register does; pass --register for one")

// The few lines since a start are weaker evidence than a whole file: a factory's load may rise for a while.
const minLineRiseCount, minLineStepRatio = 2, 50

// risesPerFailedRead is the number of small rises that outweigh one decrease, which may be a failed read.
const risesPerFailedRead = 10

// channelTrend summarizes the values of one channel so far.
type channelTrend struct {
	lastWh, maxStepWh                        float64
	riseCount, smallRiseCount, decreaseCount int
}

// cumulativeDetector recognizes registers in a source that should give readings.
type cumulativeDetector struct {
	minRiseCount int
	// minStepRatio is how many times a register exceeds its increase.
	minStepRatio   float64
	trends         []channelTrend
	latestInterval uint32
}

// addSample ignores a sample that a source sends again or late.
func (d *cumulativeDetector) addSample(s sample) {
	if s.Interval <= d.latestInterval {
		return
	}
	d.latestInterval = s.Interval
	for index, channel := range s.channels {
		if index == len(d.trends) {
			d.trends = append(d.trends, channelTrend{lastWh: channel.Wh})
		}
		trend := &d.trends[index]
		stepWh := channel.Wh - trend.lastWh
		if stepWh < 0 {
			trend.decreaseCount++
		} else if stepWh > 0 {
			if trend.riseCount++; d.isSmallStep(stepWh, channel.Wh) {
				trend.smallRiseCount++
			}
		}
		trend.lastWh, trend.maxStepWh = channel.Wh, max(trend.maxStepWh, stepWh)
	}
}

// isSmallStep reports whether wh is more than a home can use in an interval, and many times stepWh.
func (d *cumulativeDetector) isSmallStep(stepWh, wh float64) bool {
	return wh > max(maxUnconfirmedWh, d.minStepRatio*stepWh)
}

// isCumulative reports whether a channel has risen in small steps, and has fallen never or rarely.
func (d *cumulativeDetector) isCumulative() bool {
	return slices.ContainsFunc(d.trends, func(trend channelTrend) bool {
		return trend.smallRiseCount >= risesPerFailedRead*max(1, trend.decreaseCount) ||
			trend.decreaseCount == 0 && trend.riseCount >= d.minRiseCount &&
				d.isSmallStep(trend.maxStepWh, trend.lastWh)
	})
}
