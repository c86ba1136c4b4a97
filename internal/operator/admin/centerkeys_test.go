package admin

import (
	"testing"

	"fogsum.example/fogsum/internal/protocol/roster"
)

func TestNeighborhoodEndsWithItsClosure(t *testing.T) {
	closure := &roster.Roster{Header: roster.Header{FirstInterval: 100, ExpiryInterval: 4000}}
	if before, after := hasEnded(closure, 99), hasEnded(closure, 100); before || !after {
		t.Errorf("the results before and at the closure are %t and %t, expected false and true", before, after)
	}
}
