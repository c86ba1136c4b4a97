package collection

import (
	"testing"
	"time"
)

func TestDelayedReadsDoNotRaiseThePeakRate(t *testing.T) {
	const samplePeriod, reportTime, capacity = time.Second, 10 * time.Millisecond, 100
	var throughput Throughput
	for arrivalAt := reportTime; arrivalAt < 4*samplePeriod; arrivalAt += reportTime {
		readAt := arrivalAt
		if arrivalAt > 800*time.Millisecond { // The leader is delayed across the end of the first sample.
			readAt = max(arrivalAt, 1200*time.Millisecond)
		}
		throughput.addReport(readAt, samplePeriod)
	}
	if throughput.PeakRate > capacity || throughput.PeakRate < capacity-1 {
		t.Errorf("the peak rate is %v, expected the link's %d", throughput.PeakRate, capacity)
	}
}
