package events

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestLoopRunsEventsByTimeAndThenByInsertion(t *testing.T) {
	type entry struct {
		at    time.Duration
		index int
	}
	var loop Loop
	var expected, actual []entry
	random := rand.New(rand.NewPCG(1, 1))
	for index := range 1000 {
		at := time.Duration(random.IntN(100))
		expected = append(expected, entry{at, index})
		loop.ScheduleAt(at, func() { actual = append(actual, entry{loop.Now(), index}) })
	}
	slices.SortStableFunc(expected, func(a, b entry) int { return cmp.Compare(a.at, b.at) })
	if loop.RunUntil(49); actual[len(actual)-1].at != 49 || loop.GetNextDue() != 50 {
		t.Errorf("the last event is %v and the next is due at %d, expected 49 and 50",
			actual[len(actual)-1], loop.GetNextDue())
	}
	if loop.RunUntil(Never); !slices.Equal(actual, expected) {
		t.Errorf("the order is %v, expected %v", actual, expected)
	}
}
