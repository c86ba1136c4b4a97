package meterinput

import (
	"errors"
	"slices"
)

var errCumulative = errors.New("the values are large and have only risen, in small steps, as a cumulative " +
	"register does; pass --register for one")

// The few lines since a start are weaker evidence than a whole file: a factory's load may rise for a while.
const minLineRiseCount, minLineStepRatio = 2, 50

// channelTrend summarizes the values of one channel so far.
type channelTrend struct {
	lastWh, maxStepWh float64
	riseCount         int
	hasDecreased      bool
}

// cumulativeDetector recognizes registers in a source that should give readings.
type cumulativeDetector struct {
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
		if channel.Wh > trend.lastWh {
			trend.riseCount++
		}
		trend.hasDecreased = trend.hasDecreased || channel.Wh < trend.lastWh
		trend.lastWh, trend.maxStepWh = channel.Wh, max(trend.maxStepWh, channel.Wh-trend.lastWh)
	}
}

// isCumulative reports whether a channel has risen past what a home can use in an interval, and never fallen.
// Its value must exceed minStepRatio times its largest step.
func (d *cumulativeDetector) isCumulative(minRiseCount int, minStepRatio float64) bool {
	return slices.ContainsFunc(d.trends, func(trend channelTrend) bool {
		return !trend.hasDecreased && trend.riseCount >= minRiseCount &&
			trend.lastWh > max(maxUnconfirmedWh, minStepRatio*trend.maxStepWh)
	})
}
