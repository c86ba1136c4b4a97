package store

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	logName       = "records.log"
	temporaryName = "records.log.tmp"
	lockName      = "LOCK"
	// The first frame of a log is headerPrefix, the format version, the owner and the nonce.
	// It has no trailer, like every frame of format 1, so that a program that knows
	// only that format refuses a later log instead of rewriting it as damaged.
	headerPrefix  = "fogsum fog log, format "
	formatVersion = 4
	// From format 4 on, every other frame begins with its file's nonce, which tells it from a frame within a
	// meter's record. A nonce is noncePrefix, which is no neighborhood's number, and random bytes.
	nonceSeparator = ", nonce "
	noncePrefix    = "\xff\xff\xff\xff"
	nonceSize      = len(noncePrefix) + 8
)

// Log is the durable copy of a State. It is not safe for concurrent use.
type Log struct {
	fs                     vfs.FS
	directory              string
	owner                  string
	lock                   io.Closer
	file, syncedSizeFile   vfs.File
	size                   int64
	nonce, payload, buffer []byte
	damaged                bool
}

// Open locks directory and loads its log, or creates an empty one. owner
// identifies the node and deployment, and the log of another owner is refused.
// If the log is damaged, the State has the records that remain.
func Open(fileSystem vfs.FS, directory, owner string) (*Log, *State, error) {
	if err := fileSystem.MkdirAll(directory, 0o700); err != nil {
		return nil, nil, fmt.Errorf("create data directory: %w", err)
	}
	lock, err := fileSystem.Lock(fileSystem.PathJoin(directory, lockName))
	if err != nil {
		return nil, nil, fmt.Errorf("lock data directory %s, which another process may be using: %w", directory, err)
	}
	log := &Log{fs: fileSystem, directory: directory, owner: owner, lock: lock}
	state, err := log.load()
	if err == nil {
		log.syncedSizeFile, err = fileSystem.OpenReadWrite(fileSystem.PathJoin(directory, syncedSizeName),
			vfs.WriteCategoryUnspecified)
	}
	if err == nil {
		// After a crash or a failed fsync, what was read may exist in the page
		// cache alone. Rewriting it makes all of state durable.
		err = errors.Join(log.Apply(state.TakeSnapshot()), log.syncDirectory(fileSystem.PathDir(directory)))
	}
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("open log in %s: %w", directory, err), log.Close())
	}
	return log, state, nil
}

func (l *Log) formatHeader(version int) []byte {
	return fmt.Appendf(nil, "%s%d, %s", headerPrefix, version, l.owner)
}

// isOwnHeader reports whether header names this log's owner and a known format.
func (l *Log) isOwnHeader(header []byte) bool {
	for version := 1; version <= formatVersion; version++ {
		if bytes.Equal(header, l.formatHeader(version)) {
			return true
		}
	}
	return false
}

func (l *Log) load() (*State, error) {
	state := NewState()
	file, err := l.fs.Open(l.fs.PathJoin(l.directory, logName))
	if errors.Is(err, fs.ErrNotExist) {
		return state, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	var headerError error
	var nonce []byte
	isFirstFrame, hasInvalidFrame := true, false
	validEnd, isDamaged, err := readFrames(file, info.Size(), func(frame []byte) {
		if isFirstFrame && bytes.HasPrefix(frame, []byte(headerPrefix)) {
			header, suffix, _ := bytes.Cut(frame, []byte(nonceSeparator))
			if nonce = bytes.Clone(suffix); !l.isOwnHeader(header) {
				headerError = fmt.Errorf("header is %q, expected %q", header, l.formatHeader(formatVersion))
			}
		} else if headerError == nil {
			entries, isOwn := cutNonce(frame, nonce)
			hasInvalidFrame = !isOwn || state.replayFrame(entries) != nil || isFirstFrame || hasInvalidFrame
		}
		isFirstFrame = false
	})
	syncedSize, sizeError := l.readSyncedSize(nonce)
	l.damaged = isDamaged || hasInvalidFrame || isFirstFrame || validEnd < syncedSize
	return state, errors.Join(err, headerError, sizeError)
}

// cutNonce returns the rest of frame, and whether that begins with nonce. nonce is empty if the header is lost or
// has an earlier format.
func cutNonce(frame, nonce []byte) (entries []byte, isOwn bool) {
	if len(nonce) == 0 && len(frame) >= nonceSize && bytes.HasPrefix(frame, []byte(noncePrefix)) {
		return frame[nonceSize:], true
	}
	return bytes.CutPrefix(frame, nonce)
}

// WasDamaged reports whether Open found damage that a crash does not explain.
func (l *Log) WasDamaged() bool { return l.damaged }

// Apply returns nil once write is durable. After an error, write may or may not
// be durable, and the only valid call is Close.
func (l *Log) Apply(write *Write) error {
	if !write.Replace {
		return l.writeFrames(write.Frames)
	}
	temporaryPath := l.fs.PathJoin(l.directory, temporaryName)
	if err := closeFile(&l.file); err != nil {
		return err
	}
	file, err := l.fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	l.file, l.nonce = file, make([]byte, nonceSize)
	_, _ = rand.Read(l.nonce[copy(l.nonce, noncePrefix):]) // it never fails
	header := slices.Concat(l.formatHeader(formatVersion), []byte(nonceSeparator), l.nonce)
	l.size = 0
	if err := l.writeBytes(appendHeaderAndPayload(nil, header, 0)); err != nil {
		return err
	}
	if err := l.writeFrames(write.Frames); err != nil {
		return err
	}
	if err := l.fs.Rename(temporaryPath, l.fs.PathJoin(l.directory, logName)); err != nil {
		return err
	}
	return l.syncDirectory(l.directory)
}

func (l *Log) writeFrames(payloads iter.Seq[[]byte]) error {
	for payload := range payloads {
		l.payload = append(append(l.payload[:0], l.nonce...), payload...)
		l.buffer = appendFrame(l.buffer[:0], l.payload)
		if err := l.writeBytes(l.buffer); err != nil {
			return err
		}
	}
	if err := l.file.SyncData(); err != nil {
		return err
	}
	return l.writeSyncedSize()
}

func (l *Log) writeBytes(data []byte) error {
	writtenCount, err := l.file.Write(data)
	l.size += int64(writtenCount)
	return err
}

func (l *Log) syncDirectory(path string) error {
	directory, err := l.fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func closeFile(field *vfs.File) error {
	file := *field
	if *field = nil; file == nil {
		return nil
	}
	return file.Close()
}

// Close releases the directory.
func (l *Log) Close() error {
	return errors.Join(closeFile(&l.file), closeFile(&l.syncedSizeFile), l.lock.Close())
}
