package monitor_test

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter/internal/link"
	"fogsum.example/fogsum/meter/internal/metertest"
	"fogsum.example/fogsum/meter/internal/step"
)

func TestUnreachableIsReportedOncePerOutageAfterTheCutoff(t *testing.T) {
	f := metertest.New(metertest.Options{})
	n, header := f.GetNeighborhood(), f.GetEpoch().MakeHeader(wire.TypePoll)
	for range 2 {
		for !f.Link.HasTriedAllReplicas() {
			f.Link.Send(n, 0, link.StartDatagram(header, 0), &f.Out)
		}
		var counts []int
		for _, delay := range []time.Duration{0, f.Deployment.Timing.Cutoff - 1, 1, time.Minute} {
			f.Advance(delay)
			f.Monitor.Update(f.Now, &f.Out)
			counts = append(counts, len(f.Out.Events))
		}
		metertest.CheckEqual(t, "event counts", []int{0, 0, 1, 1}, counts)
		f.Link.Authenticate(n, f.Tag(header, nil))
		f.Monitor.Update(f.Now, &f.Out)
		metertest.CheckEqual(t, "events", []step.EventKind{step.EventUnreachable}, f.TakeEvents())
	}
}

func TestNotEnrolledWaitsOneDeadlineForARunningSync(t *testing.T) {
	f := metertest.New(metertest.Options{})
	f.AdvanceToClose(f.GetEpoch().Header.ExpiryInterval, 0)
	f.Rosters.ExpediteAll()
	f.Monitor.Update(f.Now, &f.Out)
	metertest.CheckEqual(t, "events during the sync", []step.EventKind{}, f.TakeEvents())
	f.Advance(f.Deployment.Timing.Deadline)
	f.Monitor.Update(f.Now, &f.Out)
	metertest.CheckEqual(t, "events", []step.EventKind{step.EventNotEnrolled}, f.TakeEvents())
}
