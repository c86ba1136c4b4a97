package meterinput

import (
	"errors"
	"slices"
)

var errCumulative = errors.New("the values are large and have only risen, in small steps, as a cumulative " +
	"register does; pass --register for one")

// channelTrend summarizes the values of one channel so far.
type channelTrend struct {
	lastWh, maxStepWh float64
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
		trend.hasDecreased = trend.hasDecreased || channel.Wh < trend.lastWh
		trend.lastWh, trend.maxStepWh = channel.Wh, max(trend.maxStepWh, channel.Wh-trend.lastWh)
	}
}

// isCumulative reports whether a channel has risen past what a home can use in an interval, and never fallen.
func (d *cumulativeDetector) isCumulative() bool {
	return slices.ContainsFunc(d.trends, func(trend channelTrend) bool {
		return !trend.hasDecreased && trend.maxStepWh > 0 &&
			trend.lastWh > max(maxUnconfirmedWh, maxJumpFactor*trend.maxStepWh)
	})
}
