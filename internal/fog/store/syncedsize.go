package store

// A log whose end is zeroed or cut off has the same bytes as one whose last append a crash has interrupted. A second
// file tells them apart. It has one frame: the log's nonce, and its size at the last fsync.
//
// That file is written after the fsync, and is not synced itself. A crash may leave an old or invalid
// frame in it, but never a size that was not durable.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"slices"
)

const (
	syncedSizeName      = "records.size"
	syncedSizeFrameSize = frameHeaderSize + nonceSize + 8 + len(trailer)
)

func (l *Log) writeSyncedSize() error {
	payload := binary.BigEndian.AppendUint64(slices.Clip(l.nonce), uint64(l.size))
	_, err := l.syncedSizeFile.WriteAt(appendFrame(nil, payload), 0)
	return err
}

// readSyncedSize returns 0 if the size of the log with nonce is unknown.
func (l *Log) readSyncedSize(nonce []byte) (int64, error) {
	file, err := l.fs.Open(l.fs.PathJoin(l.directory, syncedSizeName))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer file.Close()
	frame, err := io.ReadAll(io.LimitReader(file, int64(syncedSizeFrameSize)))
	payload, size, isValid := parseFrame(frame)
	if !isValid || size != syncedSizeFrameSize || !bytes.Equal(payload[:nonceSize], nonce) {
		return 0, err
	}
	return int64(binary.BigEndian.Uint64(payload[nonceSize:])), err
}
