package congestion

import (
	"testing"
	"time"
)

func TestOverdueRequestsFreeASmallWindowBeforeTheirTimeout(t *testing.T) {
	for _, test := range []struct {
		name                    string
		cost                    float64
		isLimit, expectsRelease bool
	}{
		{"single reports", 1, true, true}, {"bundles", 2, true, false}, {"echoes", 0, true, false},
		{"a link that has never queued", 1, false, false},
	} {
		w := newWindow(2, 40*time.Millisecond)
		w.Rate.WasCongested, w.Deviation = test.isLimit, time.Second
		w.SendRequest(0, 1, test.cost, 0)
		w.SendRequest(0, 2, test.cost, 0)
		expireRequests(w, 100*time.Millisecond)
		wasOpen, wakeAt := w.IsOpen(100*time.Millisecond), w.GetWakeTime(100*time.Millisecond)
		expireRequests(w, wakeAt)
		if isReleased := wakeAt < w.GetTimeout()/2; wasOpen || !w.IsOpen(wakeAt) || isReleased != test.expectsRelease {
			t.Errorf("%s: the window opens at %s with a timeout of %s, expected a release: %t",
				test.name, wakeAt, w.GetTimeout(), test.expectsRelease)
		}
	}
}
