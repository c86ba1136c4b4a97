package simtest

import (
	"io"
	"reflect"
	"testing"
)

func TestSeedReplaysExactly(t *testing.T) {
	digests := map[uint64]bool{}
	const replayedSeedCount = 16
	for seed := range uint64(replayedSeedCount) {
		expected := Run(DrawPlan(seed), nil)
		if traced := Run(DrawPlan(seed), io.Discard); !reflect.DeepEqual(traced, expected) {
			t.Errorf("seed %d: the traced replay gave %+v, expected %+v", seed, traced, expected)
		}
		digests[expected.Digest] = true
	}
	if len(digests) != replayedSeedCount {
		t.Errorf("%d seeds gave %d distinct digests", replayedSeedCount, len(digests))
	}
}
