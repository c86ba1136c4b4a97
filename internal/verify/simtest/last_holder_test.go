package simtest

import (
	"testing"
	"time"
)

// The tests of a suspect hold the seal until its last moment. Only 44 holders answer, and the first four
// responses of one of them are lost.
func TestLossesOfTheLastNeededHolderMissNoDeadline(t *testing.T) {
	runFaultScript(t, 100, func(f *faultScript) {
		const spareCount, maxLostCount = 20, 4
		lostCount := 0
		f.discardResponses(f.holders[:spareCount], func(offset uint32) bool { return offset == 1 })
		f.discardResponses(f.holders[spareCount:spareCount+1], func(offset uint32) bool {
			if offset != 1 || lostCount == maxLostCount {
				return false
			}
			lostCount++
			return true
		})
		f.delayTests(f.nonHolders[1:2])
		f.runUntil(f.getCloseTime(firstInterval+1) + f.Timing.Deadline)
		if isPublished := f.isPublished(totalID{0, firstInterval + 1}); !isPublished || lostCount != maxLostCount {
			f.t.Errorf("isPublished is %t after %d losses, expected true after %d",
				isPublished, lostCount, maxLostCount)
		}
	}, func(p *Plan) { p.Radio = newUniformLink(800*time.Millisecond, 200*time.Millisecond, 0) })
}
