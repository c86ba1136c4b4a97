package meter_test

import (
	"errors"
	"testing"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/verify/knownbug"
)

// The clock is wrong only while the meter is dark. See journal/bug-fast-clock-reading-published.md.
func TestReadingUnderAWrongClockIsNotReportedAfterAnOutage(t *testing.T) {
	const measured = firstInterval + 1
	n := newNetwork(t)
	g := n.startGroup(scheme.ElGamal, 1)
	d := n.devices[0]
	d.isDark, d.skew = true, n.timing.Interval
	n.runUntil(measured, 0)
	d.checkError(d.recordReading(d.makeReading(measured + 1)))
	n.runUntil(measured+1, 0)
	d.isDark, d.skew = false, 0
	d.startMeter()
	n.runFor(n.timing.Interval)
	knownbug.Expect(t, "mislabelled-reading", "for the next one", func() error {
		if g.reports[messageID{d, measured + 1}] != nil {
			return errors.New("the energy of one interval is reported for the next one")
		}
		return nil
	})
}
