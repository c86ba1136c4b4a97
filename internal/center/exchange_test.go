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
