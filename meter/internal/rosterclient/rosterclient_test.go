package rosterclient_test

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/wire"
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
