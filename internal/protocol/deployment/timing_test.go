package deployment

import (
	"testing"
	"time"
)

func TestRetentionLastsSevenDaysInProduction(t *testing.T) {
	for _, test := range []struct {
		interval                    time.Duration
		retainedCount, erasureCount uint32
	}{
		{6 * time.Second, 672, 672},
		{5*time.Minute - time.Second, 672, 672},
		{5 * time.Minute, 2016, 2016},
		{10 * time.Minute, 1008, 1008},
		{11 * time.Minute, 917, 916},
		{15 * time.Minute, DefaultRetainedIntervals, DefaultRetainedIntervals},
		{time.Hour, 672, 168},
	} {
		timing := Timing{Interval: test.interval}
		if retained, erasure := timing.CountRetainedIntervals(), timing.CountErasureIntervals(); retained !=
			test.retainedCount || erasure != test.erasureCount {
			t.Errorf("interval %s: %d are retained and erased after %d, expected %d and %d",
				test.interval, retained, erasure, test.retainedCount, test.erasureCount)
		}
	}
}
