package meterinput

import (
	"context"
	"errors"
	"io"
	"time"
)

// followPeriod is the time between two reads of an input that has ended.
const followPeriod = 200 * time.Millisecond

var errInputEnded = errors.New("standard input has ended, so the meter has no further readings unless that is a " +
	"named pipe and its source restarts; otherwise restart both")

// followedInput is an input that can continue after its end, as a named pipe does when its writer restarts.
type followedInput struct {
	ctx       context.Context //nolint:containedctx // Read has no parameter for it.
	input     io.Reader
	handleEnd func()
	hasEnded  bool
}

// Read returns errInputEnded once at each end of the input, and then blocks until there is more.
func (f *followedInput) Read(buffer []byte) (int, error) {
	for ; f.ctx.Err() == nil; time.Sleep(followPeriod) {
		size, err := f.input.Read(buffer)
		if !errors.Is(err, io.EOF) {
			f.hasEnded = false
			return size, err
		} else if size > 0 {
			f.hasEnded = false
			return size, nil
		} else if !f.hasEnded {
			f.hasEnded = true
			f.handleEnd()
			return 0, errInputEnded
		}
	}
	return 0, f.ctx.Err()
}
