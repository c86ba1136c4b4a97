package meter_test

import (
	"fmt"
	"testing"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/internal/verify/knownbug"
)

// Under another generation, the epoch's number may be that of a reset.
// See journal/bug-rotation-stalls-congested-link.md.
func TestRequestUnderANewGenerationConfirmsNoEpochAfterAShortAbsence(t *testing.T) {
	const last = firstInterval + 4
	n := newNetwork(t)
	g := n.startGroup(scheme.ElGamal, 1)
	d := n.devices[0]
	d.isDark = true
	n.runIntervals(firstInterval, last)
	answer := g.requestAnswer(d, wire.ReportRequest{Interval: last - 1, OwnCount: 1, Generation: 1})
	knownbug.Expect(t, "forged-epoch-after-short-absence", "has 1 reports", func() error {
		if len(answer.Reports) != 0 {
			return fmt.Errorf("the answer has %d reports, expected none", len(answer.Reports))
		}
		return nil
	})
}
