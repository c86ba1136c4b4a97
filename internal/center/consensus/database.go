package consensus

// Invariant: after a write whose result is unknown, or any corruption, the
// database has failed. The node stops, and learns the result from its disk at
// the next start.

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	memTableBytes = 32 << 20
	// minFlushBytes is about a third of what one interval of the fleet writes.
	minFlushBytes = 4 << 20
	// Pebble deducts the current and one recycled memtable from the block cache.
	// The cache takes about twice its size in resident memory: see journal/bugs/export/exporting-node-memory.md.
	blockCacheBytes = 32<<20 + 2*memTableBytes
)

var (
	// ErrStopped means that the node is no longer running.
	ErrStopped = errors.New("the center node has stopped")
	// ErrCorrupt means that the data directory is damaged.
	ErrCorrupt = errors.New("the center's data directory is corrupt; start the node with an empty one, and it " +
		"copies its peers' state")
)

// database is the Pebble instance that holds the log and the state machine.
type database struct {
	pebble    *pebble.DB
	options   *pebble.Options
	fs        vfs.FS
	directory string
	logger    *slog.Logger
	// health ends when the database fails or is closed.
	health context.Context
	fail   context.CancelCauseFunc
	// users is read-locked during every use of pebble.
	users     sync.RWMutex
	closeOnce sync.Once
	// stuck is closed if a goroutine may never return from Pebble, which then cannot be closed.
	stuck     chan struct{}
	stuckOnce sync.Once
}

func openDatabase(config Config) (*database, error) { return openPebble(config, false) }

func openPebble(config Config, isReadOnly bool) (*database, error) {
	d := &database{
		fs: config.Host.FS, directory: config.Directory, logger: config.getLogger(), stuck: make(chan struct{}),
	}
	if isReadOnly {
		d.fs = readOnlyFS{d.fs}
	}
	d.health, d.fail = context.WithCancelCause(context.Background())
	d.options = &pebble.Options{
		FS:                          d.fs,
		ReadOnly:                    isReadOnly,
		FormatMajorVersion:          pebble.FormatValueSeparation,
		Logger:                      pebbleLogger{d},
		CacheSize:                   blockCacheBytes,
		MemTableSize:                memTableBytes,
		MemTableStopWritesThreshold: 4,
		EventListener: &pebble.EventListener{
			// Pebble would retry a failed flush forever, and stall all writes.
			BackgroundError: func(err error) { d.markFailed(classifyError(err)) },
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				d.fail(fmt.Errorf("%w: %w", ErrCorrupt, info.Details))
			},
		},
	}
	d.options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	d.options.EnsureDefaults()
	err := d.supervise(func() (err error) {
		d.pebble, err = pebble.Open(d.directory, d.options)
		return classifyError(err)
	})
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", d.directory, err)
	}
	if err = d.checkFormat(); err == nil && !isReadOnly {
		err = d.fs.RemoveAll(d.getStagingDirectory())
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open %s: %w", d.directory, err), d.close())
	}
	return d, nil
}

func classifyError(err error) error {
	if pebble.IsCorruptionError(err) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}

// runOperation runs operation unless the database has failed or is closed. Calls may nest.
func (d *database) runOperation(operation func() error) error {
	if d.health.Err() != nil || !d.users.TryRLock() {
		return ErrStopped
	}
	defer d.users.RUnlock()
	return classifyError(operation())
}

// mutate is use for a write. Any error fails the database.
func (d *database) mutate(operation func() error) error {
	err := d.supervise(func() error { return d.runOperation(operation) })
	if err != nil {
		d.fail(err)
	}
	return err
}

// flushMemTable starts a flush if at least minFlushBytes are unflushed.
func (d *database) flushMemTable() error {
	return d.mutate(func() (err error) {
		if d.pebble.Metrics().WAL.Size >= minFlushBytes {
			_, err = d.pebble.AsyncFlush()
		}
		return err
	})
}

// estimateStateSize returns the bytes that the state machine takes in tables.
func (d *database) estimateStateSize() (size uint64, err error) {
	err = d.runOperation(func() (err error) {
		size, err = d.pebble.EstimateDiskUsage(stateLowerBound, stateUpperBound)
		return err
	})
	return size, err
}

// supervise converts Pebble's reactions to a failed write into an error. It
// either panics with an error, or calls Fatalf, which must not return.
func (d *database) supervise(operation func() error) error {
	result := make(chan error, 1)
	go func() {
		defer func() {
			if value := recover(); value != nil {
				d.markFailed(toStorageError(value))
			}
		}()
		result <- operation()
	}()
	select {
	case err := <-result:
		return err
	case <-d.stuck:
		return context.Cause(d.health)
	}
}

// toStorageError returns the value of a panic, and resumes one that is a bug.
func toStorageError(value any) error {
	err, isError := value.(error)
	if _, isBug := value.(interface{ RuntimeError() }); isBug || !isError {
		panic(value)
	}
	return err
}

func (d *database) markFailed(err error) {
	d.fail(err)
	d.stuckOnce.Do(func() { close(d.stuck) })
}

func (d *database) close() (err error) {
	d.closeOnce.Do(func() {
		d.fail(ErrStopped)
		select {
		case <-d.stuck:
		default:
			err = d.supervise(func() error {
				d.users.Lock() // Never unlocked.
				return d.pebble.Close()
			})
		}
	})
	return err
}

type pebbleLogger struct{ database *database }

func (l pebbleLogger) Infof(format string, values ...any) {
	l.database.logger.Debug("Pebble", "detail", fmt.Sprintf(format, values...))
}

func (l pebbleLogger) Errorf(format string, values ...any) {
	l.database.logger.Error("Pebble", "detail", fmt.Sprintf(format, values...))
}

func (l pebbleLogger) Fatalf(format string, values ...any) {
	l.database.markFailed(fmt.Errorf(format, values...))
	select {}
}
