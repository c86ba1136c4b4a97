package consensus

// The format of snapshots and backups:
//
//	stream = magic version frame(checkpoint) frame(records)* frame()
//	frame  = length:uint32 checksum:uint32 payload
//	record = keyLength:uvarint key valueLength:uvarint value
//
// Keys ascend. A checksum is the CRC-32C of all lengths and payloads so far, so
// a lost, repeated or reordered frame is detected too. The empty frame ends the stream.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

const (
	streamMagic      = "fogsum center state\n"
	streamVersion    = 1
	frameHeaderBytes = 8
	targetFrameBytes = 256 << 10
	maxFrameBytes    = 64 << 20
)

// ErrInvalidBackup means that a backup or snapshot is damaged, incomplete or of
// an unknown version.
var ErrInvalidBackup = errors.New("invalid center backup")

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

func updateChecksum(checksum uint32, length, payload []byte) uint32 {
	return crc32.Update(crc32.Update(checksum, castagnoliTable, length), castagnoliTable, payload)
}

type frameWriter struct {
	destination io.Writer
	// frame is space for a header, followed by the payload so far.
	frame    []byte
	checksum uint32
}

func (w *frameWriter) flushFrame() error {
	payload := w.frame[frameHeaderBytes:]
	if len(payload) > maxFrameBytes {
		return fmt.Errorf("a record exceeds the limit of %d bytes", maxFrameBytes)
	}
	binary.BigEndian.PutUint32(w.frame, uint32(len(payload)))
	w.checksum = updateChecksum(w.checksum, w.frame[:4], payload)
	binary.BigEndian.PutUint32(w.frame[4:], w.checksum)
	_, err := w.destination.Write(w.frame)
	w.frame = w.frame[:frameHeaderBytes]
	return err
}

// writeStream writes a point-in-time copy of the state machine. It uses one
// iterator, because a pebble.Snapshot loses the keys that an ingestion excises.
func (r reader) writeStream(destination io.Writer) error {
	if _, found, err := r.Get(appliedKey); err != nil {
		return err
	} else if !found {
		return fmt.Errorf("%s holds no center state", r.database.directory)
	}
	_, err := destination.Write(append([]byte(streamMagic), streamVersion))
	if err != nil {
		return err
	}
	w := frameWriter{destination: destination, frame: make([]byte, frameHeaderBytes)}
	scanErr := r.scanRange(appliedKey, stateUpperBound, func(key, value []byte) bool {
		if key[0] < keyvalue.MinKeyPrefix {
			w.frame = append(w.frame, value...)
			err = w.flushFrame()
		} else if w.frame = protowire.AppendBytes(protowire.AppendBytes(w.frame, key),
			value); len(w.frame) >= targetFrameBytes {
			err = w.flushFrame()
		}
		return err == nil
	})
	if err = errors.Join(err, scanErr); err == nil && len(w.frame) > frameHeaderBytes {
		err = w.flushFrame()
	}
	if err != nil {
		return err
	}
	return w.flushFrame()
}

type frameReader struct {
	source   io.Reader
	buffer   []byte
	offset   int64
	checksum uint32
}

// readBytes returns a slice that is valid until the next call.
func (r *frameReader) readBytes(size int) ([]byte, error) {
	r.buffer = slices.Grow(r.buffer[:0], size)[:size]
	n, err := io.ReadFull(r.source, r.buffer)
	r.offset += int64(n)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = fmt.Errorf("%w: truncated after %d bytes", ErrInvalidBackup, r.offset)
	}
	return r.buffer, err
}

func (r *frameReader) readFrame() ([]byte, error) {
	offset := r.offset
	data, err := r.readBytes(frameHeaderBytes)
	if err != nil {
		return nil, err
	}
	header := [frameHeaderBytes]byte(data)
	size := binary.BigEndian.Uint32(header[:])
	if size > maxFrameBytes {
		return nil, fmt.Errorf("%w: the frame at offset %d has %d bytes, above the limit of %d",
			ErrInvalidBackup, offset, size, maxFrameBytes)
	}
	payload, err := r.readBytes(int(size))
	if err != nil {
		return nil, err
	}
	if r.checksum = updateChecksum(r.checksum, header[:4], payload); r.checksum != binary.BigEndian.Uint32(header[4:]) {
		return nil, fmt.Errorf("%w: checksum mismatch in the frame at offset %d", ErrInvalidBackup, offset)
	}
	return payload, nil
}

func (r *frameReader) readCheckpoint() (*rpc.RaftCheckpoint, error) {
	header, err := r.readBytes(len(streamMagic) + 1)
	if err != nil {
		return nil, err
	}
	if !bytes.HasPrefix(header, []byte(streamMagic)) {
		return nil, fmt.Errorf("%w: it does not start with %q", ErrInvalidBackup, streamMagic)
	}
	if version := header[len(streamMagic)]; version != streamVersion {
		return nil, fmt.Errorf("%w: format version %d, expected %d", ErrInvalidBackup, version, streamVersion)
	}
	payload, err := r.readFrame()
	if err != nil {
		return nil, err
	}
	checkpoint := &rpc.RaftCheckpoint{}
	if proto.Unmarshal(payload, checkpoint) != nil || checkpoint.Index == 0 || checkpoint.Membership == nil {
		return nil, fmt.Errorf("%w: malformed checkpoint", ErrInvalidBackup)
	}
	return checkpoint, nil
}

// readStream passes each record to add. The records are a complete state
// machine only if the error is nil.
func readStream(source io.Reader, add func(key, value []byte) error) (*rpc.RaftCheckpoint, error) {
	r := frameReader{source: source}
	checkpoint, err := r.readCheckpoint()
	if err != nil {
		return nil, err
	}
	var previousKey []byte
	for {
		payload, err := r.readFrame()
		if err != nil {
			return nil, err
		}
		if len(payload) == 0 {
			return checkpoint, r.checkEnd()
		}
		for len(payload) > 0 {
			key, keySize := protowire.ConsumeBytes(payload)
			value, valueSize := protowire.ConsumeBytes(payload[max(keySize, 0):])
			if keySize < 0 || valueSize < 0 || keyvalue.ValidateKey(key) != nil ||
				bytes.Compare(key, previousKey) <= 0 {
				return nil, fmt.Errorf("%w: malformed record at offset %d",
					ErrInvalidBackup, r.offset-int64(len(payload)))
			}
			if err := add(key, value); err != nil {
				return nil, err
			}
			previousKey, payload = append(previousKey[:0], key...), payload[keySize+valueSize:]
		}
	}
}

func (r *frameReader) checkEnd() error {
	_, err := io.ReadFull(r.source, make([]byte, 1))
	if errors.Is(err, io.EOF) {
		return nil
	} else if err != nil {
		return err
	}
	return fmt.Errorf("%w: data follows the end at offset %d", ErrInvalidBackup, r.offset)
}
