package centerclient

import (
	"slices"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

// maxClockNoticeCount bounds the notices that wait while the center is unreachable.
const maxClockNoticeCount = 1024

// AddClockNotice sends notice with the next exchange, in place of an earlier one of its meter.
// It is lost if that exchange fails, and the meter then sends another after its next reading.
func (c *Client) AddClockNotice(notice *rpc.ClockNotice) {
	c.clockNotices = slices.DeleteFunc(c.clockNotices, func(other *rpc.ClockNotice) bool {
		return other.Neighborhood == notice.Neighborhood && other.Slot == notice.Slot
	})
	if len(c.clockNotices) < maxClockNoticeCount {
		c.clockNotices = append(c.clockNotices, notice)
	}
}
