package client

import (
	"io"
	"testing"
	"testing/synctest"
	"time"
)

func TestAttemptThatFailsLateIsRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		attemptCount := 0
		if _, err := retry(t.Context(), retryTimeout, func() (int, error) {
			if attemptCount++; attemptCount > 1 {
				return 0, nil
			}
			time.Sleep(2 * retryTimeout)
			return 0, io.ErrUnexpectedEOF
		}); err != nil {
			t.Errorf("error is %v after %d attempts", err, attemptCount)
		}
	})
}
