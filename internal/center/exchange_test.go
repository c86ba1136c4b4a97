package center

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestPollIsAnsweredWhileEntriesAreAppliedAndNotOtherwise(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stalledBarrier := func(ctx context.Context) error {
			<-ctx.Done()
			return ctx.Err()
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		superseded := make(chan struct{})
		time.AfterFunc(time.Millisecond, func() { close(superseded) })
		if err := awaitProgress(ctx, stalledBarrier, superseded); err != nil {
			t.Errorf("a node that applies entries gives the error %v, expected none", err)
		}
		if err := awaitProgress(ctx, stalledBarrier, nil); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("a stalled node gives the error %v, expected a timeout", err)
		}
	})
}

func TestPollWaitsForItsOwnEntryOnlyWhileNoOtherHasOpenedTheInterval(t *testing.T) {
	for expected, openAt := range map[any]time.Duration{nil: time.Second, "applied": time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			const commitTime = 3 * time.Second
			start := time.Now()
			applied, err := commitUnlessRedundant(func() (any, error) {
				time.Sleep(commitTime)
				return "applied", nil
			}, func() (bool, <-chan struct{}) {
				changed := make(chan struct{})
				time.AfterFunc(100*time.Millisecond, func() { close(changed) })
				return time.Since(start) >= openAt, changed
			})
			if elapsed := time.Since(start); applied != expected || err != nil || elapsed != min(openAt, commitTime) {
				t.Errorf("got %v, %v after %s, expected %v after %s",
					applied, err, elapsed, expected, min(openAt, commitTime))
			}
			time.Sleep(commitTime)
		})
	}
}
