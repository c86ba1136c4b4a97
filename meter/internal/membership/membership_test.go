package membership_test

import (
	"fmt"
	"testing"

	"fogsum.example/fogsum/meter/internal/membership"
	"fogsum.example/fogsum/meter/internal/metertest"
	"fogsum.example/fogsum/meter/internal/state"
)

const first = metertest.First

func TestRouteAndTopologySelectTheLinkMode(t *testing.T) {
	for options, expected := range map[metertest.Options]membership.LinkMode{
		{}: membership.Direct, {HasTopology: true}: membership.Relayed,
		{HasNAT: true}: membership.NAT, {HasNAT: true, HasTopology: true}: membership.NAT,
	} {
		metertest.CheckEqual(t, fmt.Sprintf("mode of %+v", options), expected,
			metertest.NewUnenrolled(options).Directory.GetMode())
	}
}

func TestLaterEpochEndsTheEarlierOne(t *testing.T) {
	f := metertest.New(metertest.Options{})
	f.AddEpoch(first + 3)
	f.Rosters.ExpediteAll()
	f.RunFor(2 * f.Deployment.Timing.Interval)
	f.Restart()
	var numbers []uint16
	for interval := uint32(first + 2); interval <= first+3; interval++ {
		numbers = append(numbers, f.Directory.FindEpoch(interval).Header.Epoch)
	}
	metertest.CheckEqual(t, "epochs", []uint16{1, 2}, numbers)
	metertest.CheckEqual(t, "end of the first epoch", first+3, f.GetEpoch().GetEnd())
	if f.Directory.FindEpoch(first-1) != nil || !f.Directory.IsBeforeEnrollment(first-1) {
		t.Error("an epoch covers the interval before the enrollment")
	}
}

func TestPreferredReplicaGetsOneAttemptOfEachCycle(t *testing.T) {
	n := metertest.NewUnenrolled(metertest.Options{}).GetNeighborhood()
	n.SetLeader(1)
	n.SetPreferred(3)
	metertest.CheckEqual(t, "preferred replica", 0, n.GetPreferred())
	n.PreferStatedLeader()
	var replicas []int
	for attempt := range 9 {
		replicas = append(replicas, n.SelectReplica(attempt))
	}
	metertest.CheckEqual(t, "replicas", []int{1, 2, 0, 2, 0, 2, 0, 2, 1}, replicas)
}

func TestTableKeepsARemovedNeighborhoodUntilPrune(t *testing.T) {
	f := metertest.NewUnenrolled(metertest.Options{})
	var table membership.Table[int]
	n := f.GetNeighborhood()
	*table.Get(n) = 5
	table.Prune()
	f.Directory.RemoveNeighborhood(n)
	metertest.CheckEqual(t, "value after the removal", 5, *table.Get(n))
	table.Prune()
	metertest.CheckEqual(t, "value after Prune", 0, *table.Get(n))
}

func TestWallClockMakesNoIntervalPass(t *testing.T) {
	f := metertest.New(metertest.Options{})
	f.Now.Wall = f.Now.Wall.AddDate(1, 0, 0)
	f.Directory.AdvanceEpochTimers(f.Now, f.GetEpoch().Header)
	metertest.CheckEqual(t, "HasPassed", []bool{true, false},
		[]bool{f.Directory.HasPassed(first), f.Directory.HasPassed(first + 1)})
	metertest.CheckEqual(t, "erasure horizon", first+336-672, f.Directory.GetErasureHorizon(f.GetEpoch()))
}

func TestInvariantsDetectALostSecret(t *testing.T) {
	f := metertest.New(metertest.Options{})
	metertest.Must(0, f.Storage.Commit(state.KindMeterSecret.MakeDeletion(f.GetEpoch().GetID())))
	metertest.CheckError(t, f.Directory.CheckInvariants(), "meter secret")
}
