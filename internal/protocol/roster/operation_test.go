package roster

import (
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/crypto/keys"
)

func TestOperationStatesAResult(t *testing.T) {
	slots := []Member{
		{ID: "stays", Key: keys.Public{1}, From: 1}, {ID: "leaves", Key: keys.Public{2}, From: 1},
		{ID: "rekeyed", Key: keys.Public{3}, From: 1}, {ID: "left", Key: keys.Public{4}, From: 1, Until: 3},
		{ID: "scheduled", Key: keys.Public{5}, From: 1, Until: 9},
	}
	operation := Operation{
		Join:  []Member{slots[0], {ID: "rekeyed", Key: keys.Public{6}}, {ID: "new", Key: keys.Public{7}}},
		Leave: []string{"stays", "leaves", "left", "scheduled", "absent"},
	}
	expected := append(slices.Clone(slots),
		Member{ID: "rekeyed", Key: keys.Public{6}, From: 5}, Member{ID: "new", Key: keys.Public{7}, From: 5})
	expected[1].Until, expected[2].Until, expected[4].Until = 5, 5, 5
	actual := operation.Apply(slots, 5)
	if !slices.Equal(actual, expected) || slots[1].Until != 0 {
		t.Errorf("the slots are %v, expected %v and an unchanged argument", actual, expected)
	}
	if again := operation.Apply(actual, 7); !slices.Equal(again, expected) {
		t.Errorf("a second application gives %v, expected no change", again)
	}
}
