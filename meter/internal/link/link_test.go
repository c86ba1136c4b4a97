package link_test

import (
	"math"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter/internal/link"
	"fogsum.example/fogsum/meter/internal/metertest"
	"fogsum.example/fogsum/meter/internal/step"
)

func TestOnlyAnAuthenticDatagramCountsAsAReply(t *testing.T) {
	f := metertest.New(metertest.Options{})
	n, header := f.GetNeighborhood(), f.GetEpoch().MakeHeader(wire.TypeAck)
	for f.Link.Apply(link.ReplyMissed); !f.Link.HasTriedAllReplicas(); {
		f.Link.Send(n, 0, link.StartDatagram(header, 0), &f.Out)
	}
	metertest.CheckEqual(t, "datagram count", 6, len(f.Out.Datagrams))
	for _, flippedBits := range []byte{1, 0} {
		datagram := f.Tag(header, nil)
		datagram[len(datagram)-1] ^= flippedBits
		_, isAuthentic := f.Link.Authenticate(n, datagram)
		metertest.CheckEqual(t, "status", []bool{flippedBits == 0, flippedBits == 0, flippedBits != 0},
			[]bool{isAuthentic, f.Link.IsAnswered(), f.Link.HasTriedAllReplicas()})
	}
}

func TestOnlyALargeChangeOfTheScheduleIsStored(t *testing.T) {
	f := metertest.New(metertest.Options{})
	stored := link.Schedule{RoundTime: time.Minute, SendDelay: time.Second}
	metertest.Must(0, f.Link.SetSchedule(stored))
	metertest.Must(0, f.Link.SetSchedule(link.Schedule{RoundTime: 70 * time.Second, SendDelay: 2 * time.Second}))
	f.Restart()
	metertest.CheckEqual(t, "schedule after a restart", stored, f.Link.GetSchedule())
}

func TestFallbackSpreadDependsOnTheModeAndTheCapacity(t *testing.T) {
	fast, full := link.Schedule{RoundTime: time.Second, SendDelay: time.Second}, link.Schedule{RoundTime: time.Minute}
	for name, test := range map[string]struct {
		options  metertest.Options
		schedule link.Schedule
		hasOne   bool
	}{
		"fast": {schedule: fast}, "full": {schedule: full, hasOne: true},
		"fast with relays":  {metertest.Options{HasTopology: true}, fast, true},
		"full behind a NAT": {metertest.Options{HasNAT: true}, full, false},
	} {
		f := metertest.New(test.options)
		metertest.Must(0, f.Link.SetSchedule(test.schedule))
		metertest.CheckEqual(t, name+": presence of a spread", test.hasOne, f.Link.GetFallbackSpread() > 0)
	}
}

func TestBackoffGrowsToAboutHalfAnInterval(t *testing.T) {
	f := metertest.New(metertest.Options{})
	timeout, limit := f.Link.GetRetryTimeout(), f.Deployment.Timing.Interval/2
	if first, last := f.Link.DrawBackoff(1), f.Link.DrawBackoff(math.MaxUint16); first < timeout ||
		first > 2*timeout || last < limit/2 || last > limit {
		t.Errorf("backoffs are %s and %s, expected about %s and %s", first, last, timeout, limit)
	}
}

func TestIdleTimerExpiresOnlyAfterTheDeadline(t *testing.T) {
	f := metertest.New(metertest.Options{})
	f.AdvanceToClose(metertest.First, time.Second)
	var due time.Duration
	if f.Link.ExpireOrArmIdle(f.Now, &due, 0) || due < f.Now.Monotonic+f.Deployment.Timing.Deadline-time.Second {
		t.Errorf("the timer is due %s after the close, expected a time after the deadline", due-f.Now.Monotonic)
	}
	f.Advance(due - f.Now.Monotonic)
	metertest.CheckEqual(t, "expiry", true, f.Link.ExpireOrArmIdle(f.Now, &due, 0))
}

func TestThirdAttemptIsCopiedUnlessTheLinkIsKnownToBeSlow(t *testing.T) {
	for roundTime, expected := range map[time.Duration]bool{0: true, time.Second: true, 2 * time.Minute: false} {
		f := metertest.New(metertest.Options{HasNAT: true})
		metertest.Must(0, f.Link.SetSchedule(link.Schedule{RoundTime: roundTime}))
		isCopied := f.Link.IsRetryCopied(step.RetryTimer{AttemptCount: step.FastAttemptCount})
		metertest.CheckEqual(t, "copy with the round time "+roundTime.String(), expected, isCopied)
	}
}
