package segment

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// paceBytes is the work between two calls of the function that NewPace takes.
	paceBytes = 1 << 20
	// scrubBytesPerSecond reads 1.4 TB a day, with under a tenth of a core.
	scrubBytesPerSecond = 16 << 20
)

// PaceFunc is told of each byteCount bytes that a long operation has processed. It may block, and its error ends the
// operation.
type PaceFunc func(byteCount int) error

// Unpaced is the PaceFunc that never blocks.
func Unpaced(int) error { return nil }

// NewPace returns a PaceFunc for one goroutine, which calls wait after each MiB, and fails once ctx is done.
func NewPace(ctx context.Context, wait func() error) PaceFunc {
	pendingBytes := 0
	return func(byteCount int) error {
		if pendingBytes += byteCount; pendingBytes < paceBytes {
			return nil
		}
		pendingBytes = 0
		return errors.Join(wait(), ctx.Err())
	}
}

// Scrub verifies the files of s slowly, and passes each new damage to report. It begins at a random file, so that
// restarts starve none. yield is called often, and may block.
func (s *Store) Scrub(ctx context.Context, yield func(), report func(error)) {
	digests, err := s.ListDigests()
	if err != nil {
		report(err)
	}
	pace := NewPace(ctx, func() error {
		time.Sleep(time.Second * paceBytes / scrubBytesPerSecond)
		yield()
		return nil
	})
	first := rand.IntN(len(digests) + 1)
	for _, digest := range slices.Concat(digests[first:], digests[:first]) {
		wasDamaged := s.IsDamaged(digest)
		if err := s.Verify(digest, pace); ctx.Err() != nil {
			return
		} else if err != nil && !wasDamaged && !errors.Is(err, ErrMissing) {
			report(err)
		}
	}
}
