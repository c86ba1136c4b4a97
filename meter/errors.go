package meter

import (
	"fogsum.example/fogsum/meter/internal/device"
	"fogsum.example/fogsum/meter/internal/history"
	"fogsum.example/fogsum/meter/internal/intake"
	"fogsum.example/fogsum/meter/internal/state"
)

// Errors with which Meter.Record refuses a reading. The meter is unchanged.
var (
	// ErrOutOfRange means that the magnitude of Wh or Varh exceeds Config.MaxReadingWh.
	ErrOutOfRange = intake.ErrOutOfRange
	// ErrConflict means that another value was recorded for the interval.
	ErrConflict = intake.ErrConflict
	// ErrDuration means that the interval did not last about its full length on
	// the monotonic timer.
	ErrDuration = intake.ErrDuration
	// ErrNoSupply means that the home had no supply for over half of the interval.
	ErrNoSupply = intake.ErrNoSupply
	// ErrFuture means that the interval closes far in the future: by Reading.ClosedAt, or without that by Time.Wall.
	ErrFuture = device.ErrFuture
	// ErrEvicted means that the interval has been erased from the history, so
	// the meter can no longer tell whether it has been used, or that it closed over 7 days ago.
	ErrEvicted = history.ErrEvicted
)

// ErrNoReactive is the Err of the EventDropped for a reading without Varh, in a neighborhood with reactive energy.
// The meter counts as missing in that total.
var ErrNoReactive = intake.ErrNoReactive

// Errors that concern the meter's state.
var (
	// ErrNoKey means that the storage has no private key: GenerateIdentity has not
	// been called, or the meter has retired.
	ErrNoKey = device.ErrNoKey
	// ErrWrongRoot means that the deployment's root is not the one that the meter
	// pinned in GenerateIdentity.
	ErrWrongRoot = device.ErrWrongRoot
	// ErrStorage means that a commit failed and its result is unknown. The
	// meter has stopped: reopen the storage and call New.
	ErrStorage = state.ErrStorage
	// ErrCorrupt means that the stored state is damaged. The device must
	// generate a new key and enroll as a new meter.
	ErrCorrupt = state.ErrCorrupt
)
