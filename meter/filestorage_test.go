package meter

import (
	"bytes"
	"io/fs"
	"maps"
	"math"
	"slices"
	"syscall"
	"testing"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/meter/internal/state"
)

// failureMode is what remains of a write or a rename that returns an error.
type failureMode int

const (
	failureLost failureMode = iota
	// failureCached is visible until the power fails, and its pages are clean.
	failureCached
	failurePersisted
)

// faultyDirectory is a stateDirectory with a page cache, in which one operation fails.
type faultyDirectory struct {
	cached, durable map[string]*faultyFile
	mode            failureMode
	// remainingCount is the number of operations that precede the failing one.
	remainingCount int
}

type faultyFile struct {
	directory       *faultyDirectory
	cached, durable []byte
}

func (d *faultyDirectory) applyOperation(updateCache, updateMedium func()) error {
	d.remainingCount--
	isFailing := d.remainingCount == -1
	if !isFailing || d.mode != failureLost {
		updateCache()
	}
	if !isFailing || d.mode == failurePersisted {
		updateMedium()
	}
	if isFailing {
		return syscall.EIO
	}
	return nil
}

func (d *faultyDirectory) cutPower() {
	d.cached = maps.Clone(d.durable)
	for _, file := range d.cached {
		file.cached = slices.Clone(file.durable)
	}
}

func (d *faultyDirectory) readFile(name string) ([]byte, error) {
	if d.cached[name] == nil {
		return nil, fs.ErrNotExist
	}
	return slices.Clone(d.cached[name].cached), nil
}

func (d *faultyDirectory) createFile(name string) (durableFile, error) {
	d.cached[name] = &faultyFile{directory: d}
	return d.cached[name], nil
}

func (d *faultyDirectory) renameFile(oldName, newName string) error {
	return d.applyOperation(func() {
		d.cached[newName] = d.cached[oldName]
		delete(d.cached, oldName)
	}, func() { d.durable = maps.Clone(d.cached) })
}

func (*faultyDirectory) Close() error { return nil }

func (f *faultyFile) WriteAt(data []byte, offset int64) (int, error) {
	writeTo := func(content *[]byte) func() {
		return func() {
			*content = append(*content, make([]byte, max(0, int(offset)+len(data)-len(*content)))...)
			copy((*content)[offset:], data)
		}
	}
	return len(data), f.directory.applyOperation(writeTo(&f.cached), writeTo(&f.durable))
}

func (*faultyFile) Close() error { return nil }

// A meter sends what it finds in a reopened storage, so a power failure must not undo that.
func TestReopenedStorageIsDurableAfterAFailedSync(t *testing.T) {
	// The commits fill the log, and the last one exceeds a sector.
	valueSizes := append(slices.Repeat([]int{300}, logSectorCount+2), 20, 20, 600)
	for _, mode := range []failureMode{failureLost, failureCached, failurePersisted} {
		for failingIndex := range 2 * len(valueSizes) { // A commit writes twice, or writes and renames.
			for _, reopenFailureIndex := range []int{-1, 0, 1} {
				d := &faultyDirectory{map[string]*faultyFile{}, map[string]*faultyFile{}, mode, failingIndex}
				storage, confirmedCount := &FileStorage{directory: d}, 0
				for key, size := range valueSizes {
					if storage.Commit(Entry{Key: uint64(key), Value: make([]byte, size)}) == nil {
						confirmedCount++
					}
				}
				if confirmedCount == len(valueSizes) {
					t.Fatalf("operation %d did not fail a commit", failingIndex)
				}
				d.remainingCount = reopenFailureIndex
				if storage = (&FileStorage{directory: d}); storage.loadFile() != nil {
					storage = &FileStorage{directory: d}
					schemetest.Must(0, storage.loadFile())
				}
				d.cutPower()
				d.remainingCount = -1
				rebooted := &FileStorage{directory: d}
				err := rebooted.loadFile()
				if err != nil || len(rebooted.content.List(0, math.MaxUint64)) < confirmedCount ||
					!bytes.Equal(state.EncodeEntries(&rebooted.content), state.EncodeEntries(&storage.content)) {
					t.Fatalf("mode %d, operation %d: %d commits confirmed, %d read, and %d durable with error %v", mode,
						failingIndex, confirmedCount, len(storage.content.List(0, math.MaxUint64)),
						len(rebooted.content.List(0, math.MaxUint64)), err)
				}
			}
		}
	}
}
