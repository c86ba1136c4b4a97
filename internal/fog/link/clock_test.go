package link_test

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/fog/link"
)

const day = 24 * time.Hour

var origin = time.Unix(1_800_000_000, 0)

func TestMostMetersLimitTheTime(t *testing.T) {
	var clock link.MeterClock
	for slot, offset := range []time.Duration{-day, 0, day, -day, day} {
		clock.AddSample(link.Meter{Slot: uint16(slot)}, time.Minute, origin.Add(time.Minute+offset))
	}
	for offset, expected := range map[time.Duration]time.Duration{day: 0, time.Second: time.Second, -day: -day} {
		if actual := clock.LimitOrigin(origin.Add(offset), 3*time.Second).Sub(origin); actual != expected {
			t.Errorf("a center that is off by %s gives a time that is off by %s, expected %s", offset, actual, expected)
		}
	}
}

func TestRepeatedSamplesOfOneMeterCountOnce(t *testing.T) {
	var clock link.MeterClock
	clock.AddSample(link.Meter{Slot: 1}, 0, origin)
	clock.AddSample(link.Meter{Slot: 2}, 0, origin)
	for range 2 * link.ClockSampleCount {
		clock.AddSample(link.Meter{Slot: 3}, 0, origin.Add(-day))
	}
	if stated, _ := clock.GetTime(time.Hour); !stated.Equal(origin.Add(time.Hour)) {
		t.Errorf("the meters' time is %s, expected %s", stated, origin.Add(time.Hour))
	}
}

func TestNewSamplesReplaceTheOldest(t *testing.T) {
	var clock link.MeterClock
	for slot := range 20 + link.ClockSampleCount/2 + 1 {
		clock.AddSample(link.Meter{Slot: uint16(slot)}, 0, origin.Add(time.Duration(slot/20)*day))
	}
	if !clock.IsAheadOf(origin, day-1) || clock.IsAheadOf(origin, day) {
		stated, _ := clock.GetTime(0)
		t.Errorf("the meters are %s ahead, expected %s", stated.Sub(origin), day)
	}
}
