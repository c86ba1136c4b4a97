package roster

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/partition"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// buildLabelledSpec gives the first sizes[0] slots phase A, and so on.
func buildLabelledSpec(sizes ...int) Spec {
	labels := Labels{Kind: partition.Phase, ByID: map[string]string{}}
	for index, size := range sizes {
		for range size {
			labels.ByID[fmt.Sprint("m", len(labels.ByID))] = string(rune('A' + index))
		}
	}
	spec := buildSpec(len(labels.ByID))
	spec.Labels = labels
	return spec
}

func signLabelled(t *testing.T, spec Spec) *Roster {
	r, err := New(spec, rand.NewChaCha8([32]byte{}))
	requireNoError(t, err)
	requireNoError(t, r.Sign(testDeployment, authority))
	return r
}

func TestLabelsSurviveEncodingAndAreSigned(t *testing.T) {
	r := signLabelled(t, buildLabelledSpec(100, 110, 120))
	encoded := schemetest.Must(r.MarshalBinary())
	parsed, err := Parse(encoded)
	requireNoError(t, err)
	requireNoError(t, parsed.Verify(testDeployment))
	if !reflect.DeepEqual(parsed, r) || r.Format != ExtendedFormat || r.Threshold != 47 || r.GetLabel(100) != "B" {
		t.Errorf("parsed header %+v with %s, expected %+v with %s",
			parsed.Header, parsed.Partition, r.Header, r.Partition)
	}
	for name, alter := range map[string]func(*Roster){
		"index": func(r *Roster) { r.LabelIndexes[329] = 0 },
		"name":  func(r *Roster) { r.Partition.Labels[2] = "D" },
		"kind":  func(r *Roster) { r.Partition.Kind = partition.TariffClass },
	} {
		altered := schemetest.Must(Parse(encoded))
		if alter(altered); altered.Verify(testDeployment) == nil {
			t.Errorf("a roster with another label %s was accepted", name)
		}
	}
	for _, length := range []int{fixedFieldsSize, fixedFieldsSize + 1, len(encoded) - 9, len(encoded) - 1} {
		if _, err := Parse(encoded[:length]); err == nil {
			t.Errorf("the first %d of %d bytes were accepted", length, len(encoded))
		}
	}
	encoded[fixedFieldsSize+1] = 2
	_, err = Parse(encoded)
	expectError(t, err, "option flags")
}

func TestEachLabelNeedsAQuarterAndAHundred(t *testing.T) {
	for expected, sizes := range map[string][]int{
		`"A" has 99 established meters of 299, expected at least 100`:  {99, 200},
		`"B" has 125 established meters of 501, expected at least 126`: {188, 125, 188},
		"expected at least 2": {300},
		"expected at most 3":  {100, 100, 100, 100},
	} {
		_, err := New(buildLabelledSpec(sizes...), rand.NewChaCha8([32]byte{}))
		expectError(t, err, expected)
	}
}

func TestAmendmentKeepsLabelsAndSizes(t *testing.T) {
	r, joiner := signLabelled(t, buildLabelledSpec(101, 110)), buildMembers("new", 1)
	labels := Labels{Kind: partition.Phase, ByID: map[string]string{"new0": "A"}}
	next, err := r.Amend(Amendment{Interval: 200, Add: joiner, Remove: []string{"m0"}, Labels: labels})
	requireNoError(t, err)
	if next.GetLabel(211) != "A" || len(r.LabelIndexes) != 211 {
		t.Errorf("the joining meter has label %q, expected A", next.GetLabel(211))
	}
	_, err = next.Amend(Amendment{Interval: 300, Remove: []string{"m1"}})
	expectError(t, err, "has 99 established meters")
	_, err = r.Amend(Amendment{Interval: 200, Add: joiner})
	expectError(t, err, "expected one of phase A, B")

	previousPeers := schemetest.Must(r.ParsePeers(r.EncodePeers()))
	requireNoError(t, previousPeers.CheckSuccessor(schemetest.Must(next.ParsePeers(next.EncodePeers()))))
	next.LabelIndexes[200] = 0
	requireNoError(t, next.finalize())
	expectError(t, CheckSuccessor(r, next, 200), "a label changed")
	nextPeers := schemetest.Must(next.ParsePeers(next.EncodePeers()))
	expectError(t, previousPeers.CheckSuccessor(nextPeers), "a label changed")
}

func TestResponseSetsFollowTheFloorOfEachLabel(t *testing.T) {
	for _, c := range []struct {
		limits                       Limits
		removedCount                 int
		missingCount, expectedLength int
	}{
		{missingCount: 11, expectedLength: 2},
		{missingCount: 12, expectedLength: 1},
		{removedCount: 1, missingCount: 11, expectedLength: 2},
		{removedCount: 1, missingCount: 12, expectedLength: 1},
		{limits: Limits{5, 50}, missingCount: 5, expectedLength: 2},
		{limits: Limits{5, 50}, missingCount: 6, expectedLength: 1},
		{limits: Limits{111, 100}, expectedLength: 1},
	} {
		spec := buildLabelledSpec(110, 150)
		spec.Limits = c.limits
		r := signLabelled(t, spec)
		if c.removedCount > 0 {
			r = schemetest.Must(r.Amend(Amendment{Interval: 200, Remove: []string{"m0"}}))
		}
		included := slotset.NewFull(260).Subtract(slotset.NewFull(c.missingCount))
		sets := schemetest.Must(r.ParsePeers(r.EncodePeers())).ListResponseSets(&r.Header, 200, included)
		if len(sets) != c.expectedLength || r.CountResponseValues(200, included) != c.expectedLength ||
			!reflect.DeepEqual(slotset.Unite(sets...), included) {
			t.Errorf("%+v: there are %d sets", c, len(sets))
		}
	}
}

// These are the two inequalities of the proof in journal/threshold.md.
func TestConstantsMeetTheProof(t *testing.T) {
	const colluderCount = 21
	if 5*(partition.Threshold-colluderCount) <= 3*(partition.CommitteeSize-colluderCount) {
		t.Errorf("threshold %d allows three classes", partition.Threshold)
	}
	for slotCount := 200; slotCount <= MaxSlotCount; slotCount++ {
		missingCount := slotCount - DefaultLimits().CountRequired(slotCount)
		if count := partition.CountRequiredMembers(slotCount) - missingCount - slotCount/10; count < 20 {
			t.Fatalf("%d slots allow a sum of %d honest homes, expected at least 20", slotCount, count)
		}
	}
}
