package archive

// The format of a log file:
//
//	file  = (frame marker)*
//	frame = length:uint32 checksum:uint32 rpc.LogBatch
//
// The checksum is the CRC-32C of the length and the batch. The marker is written after the frame's fsync. So an
// invalid frame that a marker follows is damaged, and any other was interrupted by a crash and never reported.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"iter"
	"os"
	"path/filepath"
	"slices"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/platform/atomicfile"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

const (
	frameHeaderBytes = 8
	syncMarker       = "\x00fogsum synced\n"
)

// ErrIncompleteLog means that the archive has entries beyond a damaged or missing one.
var ErrIncompleteLog = errors.New("the archive's log is incomplete")

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// ComputeChecksum returns the value of ReadLogRequest.command_checksum for command.
func ComputeChecksum(command []byte) uint32 { return crc32.Checksum(command, castagnoliTable) }

func computeFrameChecksum(length, payload []byte) uint32 {
	return crc32.Update(ComputeChecksum(length), castagnoliTable, payload)
}

// Entry is a committed log entry. Command is empty if it has none for the ledger.
type Entry struct {
	Index   uint64
	Command []byte
}

type logWriter struct {
	file *os.File
	size int
}

func createLogFile(path string) (*logWriter, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return nil, err
	}
	if err := atomicfile.SyncDirectory(filepath.Dir(path)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &logWriter{file: file}, nil
}

// appendBatch returns once batch is durable. After an error, w must not be used.
func (w *logWriter) appendBatch(batch *rpc.LogBatch) error {
	frame, err := proto.MarshalOptions{}.MarshalAppend(make([]byte, frameHeaderBytes), batch)
	if err != nil {
		return err
	}
	binary.BigEndian.PutUint32(frame, uint32(len(frame)-frameHeaderBytes))
	binary.BigEndian.PutUint32(frame[4:], computeFrameChecksum(frame[:4], frame[frameHeaderBytes:]))
	if _, err := w.file.Write(frame); err != nil {
		return err
	} else if err := w.file.Sync(); err != nil {
		return err
	}
	w.size += len(frame) + len(syncMarker)
	_, err = w.file.WriteString(syncMarker)
	return err
}

// readLogFile returns the valid batches at the start of a file, also with an error.
func readLogFile(path string) (batches []*rpc.LogBatch, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	for offset := 0; offset < len(content); {
		batch, size := parseFrame(content[offset:])
		if batch == nil {
			if bytes.Contains(content[offset:], []byte(syncMarker)) {
				err = fmt.Errorf("%s is damaged at offset %d", path, offset)
			}
			break
		}
		batches, offset = append(batches, batch), offset+size+len(syncMarker)
	}
	return batches, err
}

// parseFrame returns nil unless data starts with a valid frame.
func parseFrame(data []byte) (batch *rpc.LogBatch, size int) {
	if len(data) < frameHeaderBytes || int64(binary.BigEndian.Uint32(data)) > int64(len(data)-frameHeaderBytes) {
		return nil, 0
	}
	size, batch = frameHeaderBytes+int(binary.BigEndian.Uint32(data)), &rpc.LogBatch{}
	payload := data[frameHeaderBytes:size]
	if computeFrameChecksum(data[:4], payload) != binary.BigEndian.Uint32(data[4:]) ||
		proto.Unmarshal(payload, batch) != nil {
		return nil, 0
	}
	return batch, size
}

// ReadLog yields the consecutive entries that follow afterIndex. It ends with an error that wraps
// ErrIncompleteLog if g has, or may have had, a later entry than the last one.
func (g *Generation) ReadLog(afterIndex uint64) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		nextIndex := afterIndex + 1
		position, _ := slices.BinarySearch(g.logIndexes, nextIndex+1)
		// damage stays set until a later file, which the archive has written to repair it, supplies an entry.
		var damage error
		for _, firstIndex := range g.logIndexes[max(position-1, 0):] {
			if firstIndex > nextIndex {
				damage = errors.Join(damage, fmt.Errorf("the next log file starts at entry %d", firstIndex))
				break
			}
			batches, err := readLogFile(g.getFilePath(firstIndex, logExtension))
			for _, batch := range batches {
				for offset, command := range batch.Commands {
					if batch.FirstIndex+uint64(offset) != nextIndex {
						continue
					} else if !yield(Entry{nextIndex, command}, nil) {
						return
					}
					nextIndex, damage = nextIndex+1, nil
				}
			}
			damage = errors.Join(damage, err)
		}
		if count := len(g.SnapshotIndexes); damage == nil && count > 0 && g.SnapshotIndexes[count-1] >= nextIndex {
			damage = fmt.Errorf("the next snapshot is at entry %d", g.SnapshotIndexes[count-1])
		}
		if damage != nil {
			yield(Entry{}, fmt.Errorf("%w after entry %d: %w", ErrIncompleteLog, nextIndex-1, damage))
		}
	}
}
