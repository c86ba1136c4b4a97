package anchor_test

import (
	"fmt"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter/internal/metertest"
	"fogsum.example/fogsum/meter/internal/step"
)

// request returns the body of the request that is due, or nil.
func request(f *metertest.Fixture) []byte {
	var out step.Output
	if f.Anchors.SendRequest(f.Now, &out); len(out.Datagrams) == 0 {
		return nil
	}
	_, body, _ := wire.Split(out.Datagrams[0].Data)
	return body
}

func reply(f *metertest.Fixture, request []byte, centerTime time.Time) {
	body := rostersync.MakeTimeReply(request, rostersync.Times{Center: centerTime})
	metertest.Must(0, f.Anchors.HandleReply(f.Now, f.GetNeighborhood(), 0, body, &f.Out))
}

// holdReading records a reading on the ninth day, which the anchor of the key setup does not cover.
func holdReading() *metertest.Fixture {
	f := metertest.New(metertest.Options{})
	f.AdvanceToClose(metertest.First+800, 0)
	metertest.Must(f.Intake.Record(f.Now, f.MakeReading(metertest.First+800), &f.Out))
	return f
}

func TestSlowReplyIsIgnored(t *testing.T) {
	for delay, isAccepted := range map[time.Duration]bool{3 * time.Minute: true, 4 * time.Minute: false} {
		f := holdReading()
		body, centerTime := request(f), f.Now.Wall
		f.Advance(delay)
		reply(f, body, centerTime)
		metertest.CheckEqual(t, fmt.Sprint("acceptance after ", delay), isAccepted, !f.Gate.IsAwaitingAnchor())
	}
}

func TestContradictedReadingCausesOneEventAndOneNotice(t *testing.T) {
	f := holdReading()
	body := request(f)
	for range 2 {
		reply(f, body, f.Now.Wall.Add(time.Hour))
	}
	metertest.CheckError(t, f.Out.Events[0].Err, "1h0m0s behind")
	metertest.CheckEqual(t, "events", []step.EventKind{step.EventHeld}, f.TakeEvents())
	metertest.CheckEqual(t, "datagrams", []wire.Type{wire.TypeSyncRequest}, f.TakeTypes())
}

func TestAnchorIsRefreshedAfter12To24Hours(t *testing.T) {
	f := metertest.New(metertest.Options{})
	for f.Now.Monotonic < 48*time.Hour && request(f) == nil {
		f.Advance(time.Minute)
	}
	if age := f.Now.Monotonic; age < 12*time.Hour || age > 24*time.Hour+f.Deployment.Timing.Interval {
		t.Errorf("the first request came after %s, expected 12 to 24 hours", age)
	}
}
