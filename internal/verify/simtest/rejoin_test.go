package simtest

import (
	"bytes"
	"fmt"
	"regexp"
	"testing"
	"time"
)

// checkNoticeDelivery requires that the link's queue drops at most a quarter of the late key notices in trace.
func checkNoticeDelivery(t *testing.T, trace []byte) {
	const noticePattern = `\{sync_reply [^}]*\} 11\n`
	sentCount := len(regexp.MustCompile(noticePattern).FindAll(trace, -1))
	droppedCount := len(regexp.MustCompile(noticePattern+`.*the full queue`).FindAll(trace, -1))
	if sentCount == 0 || 4*droppedCount > sentCount {
		t.Errorf("%d of %d notices are dropped, expected at most a quarter", droppedCount, sentCount)
	}
}

// Meters that are dark from their installation until after a rotation have slots without
// a key. They all return in the idle time of one interval, on a narrow mesh. About one seed in six is up to 10 s late.
func TestDarkMetersRejoinWithoutDelayingATotal(t *testing.T) {
	expectLateSeeds(t, "rejoining-meters-delay-total", 12, 4, runRejoin)
}

// runRejoin returns an error if a total takes over 1.5 cutoffs, and fails t for anything else.
func runRejoin(t *testing.T, seeded Plan) (lateErr error) {
	const meterCount, darkCount, returnInterval = 500, 40, firstInterval + 5
	plan := newMeshPlan(60, useRealIntervals(7))
	plan.Seed, plan.MeterCounts = plan.Seed+seeded.Seed, []int{meterCount}
	plan.HasScriptedOutage, plan.SkipsReceiptChecks = true, true
	s := newTestSimulation(plan)
	returnTime := s.getCloseTime(returnInterval) - s.Timing.Interval/2
	s.scheduleAt(time.Millisecond, func() {
		for _, m := range s.meters[:darkCount] {
			m.darkUntil = returnTime
		}
	})
	s.scheduleAt(s.getCloseTime(firstInterval)+s.Timing.Interval/2, func() {
		request := s.buildChange(RotateEpoch)
		s.submitChange(request, func(rejection error) {
			requireNoError(rejection)
			s.recordChange(request)
		})
	})
	var trace bytes.Buffer
	s.scheduleAt(returnTime, func() { s.output = &trace })
	s.scheduleAt(s.getCloseTime(returnInterval), func() { s.output = nil })
	requireNoViolation(t, s)
	checkNoticeDelivery(t, trace.Bytes())
	if r := s.operator.neighborhoods[0].roster; r.FirstInterval >= returnInterval || r.CanReport(0) {
		t.Fatalf("epoch %d is not in force with a slot without a key before the meters return", r.Epoch)
	}
	maxDelay, maxExcess := s.Timing.Cutoff*3/2, 10*time.Second
	// A dark meter retries so rarely that a few are not ready at the first close.
	for offset, minCount := range []int{meterCount - darkCount, meterCount - darkCount/4, meterCount} {
		total := s.history.totals[totalID{0, returnInterval - 1 + uint32(offset)}]
		delay := total.settledAt - s.getCloseTime(total.interval)
		t.Logf("%s: %d meters after %s", total, len(total.meters), delay)
		if len(total.meters) < minCount || delay > maxDelay+maxExcess {
			t.Errorf("expected %s within %s, with at least %d meters", total, maxDelay+maxExcess, minCount)
		} else if delay > maxDelay {
			lateErr = fmt.Errorf("%s took %s, expected at most %s", total, delay, maxDelay)
		}
	}
	return lateErr
}
