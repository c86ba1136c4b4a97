package main

import (
	"math/rand/v2"
	"testing"
)

// Nobody deviates from the protocol here: the report is only delayed.
func TestLateReportRevealsItsReading(t *testing.T) {
	const lateSlot = 3
	readings := []int64{10, 20, 30, -1234, 50, 60, 70, 80, 90, 100}
	random := rand.NewChaCha8([32]byte{1})
	s := newSketch(random, readings, deriveMasks(random, len(readings)), len(readings))
	if convertToSigned(s.reports[lateSlot]) == readings[lateSlot] {
		t.Fatal("report is not masked")
	}
	total, learnedMasks := s.recoverTotal([]int{lateSlot})
	if total != 510 {
		t.Fatalf("total = %d, expected 510", total)
	}
	leaked := convertToSigned(field{}.Subtract(s.reports[lateSlot], learnedMasks[lateSlot]))
	if leaked != readings[lateSlot] {
		t.Errorf("late report minus its reconstructed mask = %d, expected the reading %d", leaked, readings[lateSlot])
	}
}
