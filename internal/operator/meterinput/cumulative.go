package meterinput

import (
	"errors"
	"slices"

	"fogsum.example/fogsum/internal/operator/energy"
)

var errCumulative = errors.New("the values are large and have only risen, in small steps, as a cumulative " +
	"register does; pass --register for one")

// channelTrend summarizes the values of one channel so far.
type channelTrend struct {
	lastWh, maxStepWh float64
	hasDecreased      bool
}

// cumulativeDetector recognizes registers in a source that should give readings.
type cumulativeDetector struct{ trends []channelTrend }

func (d *cumulativeDetector) addSample(channels []energy.Channel) {
	for index, channel := range channels {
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
