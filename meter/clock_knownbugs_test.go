package meter_test

import (
	"errors"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/verify/knownbug"
	"fogsum.example/fogsum/meter"
)

// The host has no battery, so its clock is a day behind at the second boot, until it is corrected.
func TestTrueReadingOutlastsASecondDarkBootWithAWrongClock(t *testing.T) {
	knownbug.Expect(t, "wrong-second-boot", "is lost", func() error {
		n, g, d := startSingleMeter(t)
		d.isDark, d.timeline = true, &meter.Timeline{ID: 2, IsBridged: true}
		d.startMeter()
		label := d.recordAtNextClose()
		d.skew, d.timeline = -day, &meter.Timeline{ID: 3, IsBridged: true}
		d.restartAfter(time.Hour)
		d.skew, d.isDark = 0, false
		if n.runFor(6 * time.Hour); g.reports[messageID{d, label}] == nil {
			return errors.New("the reading is lost")
		}
		return nil
	})
}

// The meter and the center are both an hour behind when the meter fetches its anchor. Then the center is corrected.
func TestAnchorOfASharedClockErrorEndsWithTheCentersCorrection(t *testing.T) {
	knownbug.Expect(t, "shared-error-outlives-correction", "wrong label", func() error {
		n := newNetwork(t)
		g, d := n.addGroup(scheme.ElGamal, n.addDevices(1)), n.devices[0]
		n.runFor(2 * time.Hour)
		d.skew, g.skew = -time.Hour, -time.Hour
		d.startMeter()
		n.runFor(n.timing.Interval)
		g.skew = 0
		if label := d.recordIntervals(3); g.reports[messageID{d, label}] != nil {
			return errors.New("a reading was reported under a wrong label")
		}
		return nil
	})
}
