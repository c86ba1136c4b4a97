package meter

import "errors"

// Errors with which Meter.Record refuses a reading. The meter is unchanged.
var (
	// ErrOutOfRange means that the reading's magnitude exceeds Config.MaxReadingWh.
	ErrOutOfRange = errors.New("reading is out of range")
	// ErrConflict means that another value was recorded for the interval.
	ErrConflict = errors.New("reading conflicts with an earlier one")
	// ErrDuration means that the interval did not last about its full length on
	// the monotonic timer.
	ErrDuration = errors.New("reading does not cover one interval")
	// ErrNoSupply means that the home had no supply for over half of the interval.
	ErrNoSupply = errors.New("reading covers an outage")
	// ErrFuture means that the interval closes far in the future: by Reading.ClosedAt, or without that by Time.Wall.
	ErrFuture = errors.New("interval is in the future")
	// ErrEvicted means that the interval has been erased from the history, so
	// the meter can no longer tell whether it has been used, or that it closed over 7 days ago.
	ErrEvicted = errors.New("interval is older than the retained history")
)

// Errors that concern the meter's state.
var (
	// ErrNoKey means that the storage has no private key: GenerateIdentity has not
	// been called, or the meter has retired.
	ErrNoKey = errors.New("meter has no private key")
	// ErrWrongRoot means that the deployment's root is not the one that the meter
	// pinned in GenerateIdentity.
	ErrWrongRoot = errors.New("wrong trust root")
	// ErrStorage means that a commit failed and its result is unknown. The
	// meter has stopped: reopen the storage and call New.
	ErrStorage = errors.New("storage commit failed")
	// ErrCorrupt means that the stored state is damaged. The device must
	// generate a new key and enroll as a new meter.
	ErrCorrupt = errors.New("meter state is corrupt")
)
