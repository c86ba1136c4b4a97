package rosterclient_test

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter/internal/link"
	"fogsum.example/fogsum/meter/internal/metertest"
)

const first = metertest.First

func TestGenerationDecidesBetweenConfirmationAndSync(t *testing.T) {
	for name, test := range map[string]struct {
		rise             uint8
		confirmedThrough uint32
		isRunning        bool
	}{
		"same":                       {0, first + 2, false},
		"replica without the center": {wire.UnconfirmedGenerationMask, first + 1, false},
		"ordinary change":            {1, first + 1, true},
		"reset":                      {wire.ResetGenerationStep, first - 1, true},
	} {
		f := metertest.New(metertest.Options{})
		f.AdvanceToClose(first, 0)
		n := f.GetNeighborhood()
		f.Rosters.GetSyncer(n).ObserveAck(f.Now, wire.Ack{Interval: first, Generation: n.Generation + test.rise}, false)
		metertest.CheckEqual(t, name+": ConfirmedThrough", test.confirmedThrough, n.ConfirmedThrough)
		metertest.CheckEqual(t, name+": IsRunning", test.isRunning, f.Rosters.GetSyncer(n).IsRunning())
	}
}

func TestReplayedAckConfirmsNoMoreThanAtItsTime(t *testing.T) {
	f := metertest.New(metertest.Options{})
	f.AdvanceToClose(first+50, 0)
	f.Rosters.GetSyncer(f.GetNeighborhood()).ObserveAck(f.Now, f.MakeAck(first+10, wire.StatusIncluded), false)
	metertest.CheckEqual(t, "ConfirmedThrough", first+12, f.GetNeighborhood().ConfirmedThrough)
}

func TestStoredGenerationEndsOnlyASessionThatConfirms(t *testing.T) {
	for _, knowsOfChange := range []bool{false, true} {
		f := metertest.New(metertest.Options{})
		syncer := f.Rosters.GetSyncer(f.GetNeighborhood())
		if syncer.Confirm(); knowsOfChange {
			syncer.Ensure()
		}
		syncer.ObserveAck(f.Now, f.MakeAck(first, wire.StatusIncluded), false)
		metertest.CheckEqual(t, "IsRunning", knowsOfChange, syncer.IsRunning())
	}
}

func TestClockStepBackLowersTheConfirmation(t *testing.T) {
	f := metertest.New(metertest.Options{})
	f.Now.Wall = f.Now.Wall.Add(-20 * time.Minute)
	f.Rosters.HandleClockStep(f.Now)
	metertest.CheckEqual(t, "ConfirmedThrough", first+1-2, f.GetNeighborhood().ConfirmedThrough)
}

func TestDeferredShareRequestIsAnsweredAfterItsRoster(t *testing.T) {
	f := metertest.New(metertest.Options{})
	f.AddEpoch(first + 100)
	syncer, request := f.Rosters.GetSyncer(f.GetNeighborhood()), f.MakeShareRequest(first, 20)
	request.EpochNumber, request.RosterVersion = 2, 2
	syncer.DeferShareRequest(request)
	f.RunFor(time.Second) // The request makes the sync urgent, whose key setup would otherwise be spread over 12 hours.
	metertest.CheckEqual(t, "epoch count", 2, len(f.GetNeighborhood().Epochs))
	metertest.CheckEqual(t, "IsRunning", false, syncer.IsRunning())
	metertest.CheckError(t, f.Out.Events[0].Err, "not a share holder of that epoch in that interval")
}

func TestKeyUploadIsRetriedDuringACollectionUnlessTheLinkBehindANATIsFull(t *testing.T) {
	for _, roundTime := range []time.Duration{time.Second, 40 * time.Second} {
		f := metertest.NewUnenrolled(metertest.Options{HasNAT: true})
		timing, retryCount := f.Deployment.Timing, 0
		f.AdvanceToClose(first, -5*time.Second)
		f.IsUploadLost = func() bool {
			if age := f.Now.Wall.Sub(timing.CloseTime(first)); age >= 0 && age < timing.Deadline {
				retryCount++
			}
			return true
		}
		f.RunFor(time.Second)
		metertest.Must(0, f.Link.SetSchedule(link.Schedule{RoundTime: roundTime, SendDelay: time.Second}))
		f.RunFor(timing.Deadline + 4*time.Second)
		syncer := f.Rosters.GetSyncer(f.GetNeighborhood())
		metertest.CheckEqual(t, "presence of retries", roundTime < timing.Burst(), retryCount > 0)
		metertest.CheckEqual(t, "IsRunning at the deadline", true, syncer.IsRunning())
		f.IsUploadLost = nil
		f.RunFor(timing.Interval - timing.Deadline)
		metertest.CheckEqual(t, "IsRunning at the next close", false, syncer.IsRunning())
	}
}
