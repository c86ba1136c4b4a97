package node_test

import (
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/wire"
)

func TestReportIsPrematureOnlyIfTheOtherMetersAgree(t *testing.T) {
	const meterCount, offsetCount = 20, 8
	for _, isCenterBehind := range []bool{false, true} {
		h, isRefused := newHarness(t, meterCount, nil), false
		h.respond = func(header wire.Header, body []byte) {
			if ack, err := wire.ParseAck(body); header.Type == wire.TypeAck && err == nil {
				isRefused = isRefused || ack.Status == wire.StatusPremature && ack.Interval == interval+offsetCount
			} else if request, err := wire.ParseReportRequest(body); err == nil && request.IsEcho() {
				answer := wire.Answer{Sequence: request.Sequence, Time: h.getWallTime()}
				if isCenterBehind || slices.Contains([]uint16{0, 1}, header.Slot) {
					answer.Time = answer.Time.Add(offsetCount * h.timing.Interval)
				}
				h.HandleDatagram(meterAddress, h.buildDatagram(wire.TypeAnswer, int(header.Slot), answer.Append(nil)))
			}
		}
		h.HandleDatagram(meterAddress, h.buildReport(0, interval+offsetCount))
		if h.advanceTime(time.Minute); isRefused == isCenterBehind {
			t.Errorf("isCenterBehind is %t, and isRefused %t", isCenterBehind, isRefused)
		}
	}
}

func TestReportOfAnIntervalThatHasNotBegunIsRefused(t *testing.T) {
	h := newHarness(t, 20, nil)
	next := h.timing.IntervalAt(h.getWallTime()) + 1
	h.HandleDatagram(meterAddress, h.buildOffsets(0))
	size := h.GetStats().StoreSize
	if h.HandleDatagram(meterAddress, h.buildReport(0, next)); h.GetStats().StoreSize > size {
		t.Errorf("a report for interval %d is accepted before it begins", next)
	}
}

func TestReportIsStoredOnlyFromTheMiddleOfItsInterval(t *testing.T) {
	h := newHarness(t, 20, nil)
	next := h.timing.IntervalAt(h.getWallTime()) + 1
	h.HandleDatagram(meterAddress, h.buildOffsets(0))
	for _, offset := range []time.Duration{-time.Minute, time.Minute} {
		h.advanceTime(h.timing.StartTime(next).Add(h.timing.Interval/2 + offset).Sub(h.getWallTime()))
		size := h.GetStats().StoreSize
		h.HandleDatagram(meterAddress, h.buildReport(0, next))
		if isStored := h.GetStats().StoreSize > size; isStored != (offset > 0) {
			t.Errorf("%s from the middle of the interval, isStored is %t", offset, isStored)
		}
	}
}
