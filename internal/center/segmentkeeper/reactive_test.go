package segmentkeeper_test

import (
	"testing"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/outcome"
)

func TestSealingKeepsReactiveEnergy(t *testing.T) {
	const intervalCount = 40
	f := newFixture(1)
	for index := range uint32(intervalCount * neighborhoodCount) {
		o := centertest.DrawOutcome(f.random, index%neighborhoodCount, first+index/neighborhoodCount)
		if o.Status == outcome.Published {
			o.Reactive = outcome.Reactive{IsPresent: true, TotalVarh: -o.TotalWh, Signature: o.Signature}
		}
		f.feed = append(f.feed, o)
	}
	f.Now = f.Deployment.Timing.CloseTime(first + intervalCount)
	schemetest.Must(0, f.commitCommand(centertest.BuildImport(f.feed...)))
	if f.runKeepers(voters...); len(f.listSegments()) == 0 {
		t.Fatal("no segment is sealed")
	}
	checkReads(t, f.getReader(0), f.feed, f.random)
}
