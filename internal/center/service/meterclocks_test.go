package service_test

import (
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

func TestStatusNamesMetersWithAWrongClock(t *testing.T) {
	receiver, peer := newServingCenter(30), newServingCenter(30)
	receiver.SetClock(100, 0)
	peer.SetClock(100, 0)
	record := func(node, neighborhood, epoch, slot uint32, errorS int32) {
		receiver.RecordClockNotices(node, []*rpc.ClockNotice{
			{Neighborhood: neighborhood, Epoch: epoch, Slot: slot, ErrorS: errorS},
		}, receiver.Now)
	}
	record(0, 0, 1, 7, 90_000)
	record(0, 0, 1, 7, 900)
	record(1, 0, 1, 3, -3600)
	record(99, 0, 1, 4, 1) // no replica
	record(0, 99, 1, 4, 1)
	record(0, 0, 99, 4, 1)
	record(0, 0, 1, 99, 1)
	notices, revision := receiver.ListClockNotices(0)
	peer.MergeClockNotices(notices)
	const expected = "meter_clock: Meters that missed a total in the last 4 intervals because of their clock: 2. " +
		"They are -3600 to +900 s off the center's time. [n0-m3 n0-m7]"
	checkFindings(t, receiver, expected)
	checkFindings(t, peer, expected)
	if rest, _ := receiver.ListClockNotices(revision); len(rest) > 0 {
		t.Errorf("%d notices are listed twice", len(rest))
	}
	status, err := peer.GetStatus(peer.Store, 10, peer.Now.Add(61*time.Minute))
	if err != nil || status.FindingCounts["meter_clock"] != 0 {
		t.Errorf("an hour later the counts are %v (error %v), expected no meter_clock", status.GetFindingCounts(), err)
	}
}

func TestClockNoticesOfAWholeFleetAreBoundedAndListedInBatches(t *testing.T) {
	c := newServingCenter(30)
	c.RecordClockNotices(0, slices.Repeat([]*rpc.ClockNotice{{Epoch: 1}}, 150_000), c.Now)
	totalCount := 0
	for notices, revision := c.ListClockNotices(0); len(notices) > 0; notices, revision = c.ListClockNotices(revision) {
		if totalCount += len(notices); len(notices) > 5000 {
			t.Fatalf("a batch has %d notices, expected at most 5000", len(notices))
		}
	}
	if totalCount != 100_000 {
		t.Errorf("%d notices are listed, expected 100000", totalCount)
	}
}
