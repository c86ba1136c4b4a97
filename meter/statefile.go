package meter

// A state file is stateFileMagic, the size of a snapshot (4 bytes), the snapshot in
// the encoding of MemoryStorage, zeros up to a multiple of pageSize, and two copies of a log of
// logSectorCount sectors. Format 2 has one copy, and format 1 is the snapshot alone.
//
// A sector is the changes of whole commits, a checksum, sectorTerminator and zeros.
// Unused sectors have a checksum too. A commit is durable in the first copy before it is
// written to the second, so a torn write leaves one copy with every confirmed commit.
// No torn tail is discarded, which damage could imitate to undo a commit.

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
	"slices"

	"fogsum.example/fogsum/meter/internal/state"
)

const (
	stateFileMagic   = "fogsum meter state v3\n"
	stateFileMagicV2 = "fogsum meter state v2\n"
	snapshotOffset   = len(stateFileMagic) + 4
	pageSize         = 4096
	sectorSize       = 512
	logSectorCount   = 32
	logSize          = logSectorCount * sectorSize
	sectorTerminator = 0xff
	trailerSize      = crc32.Size + 1
	sectorCapacity   = sectorSize - trailerSize

	// A change is a key (8 bytes), a length or deletionLength (2 bytes), and a value.
	changePrefixSize = 10
	deletionLength   = math.MaxUint16
)

// logPosition is the end of the first copy of a state file's log. The zero value has no free space.
type logPosition struct {
	offset, limit int
	// checksum covers the snapshot and every change.
	checksum uint32
}

func appendTrailer(dst []byte, checksum uint32) []byte {
	return append(binary.BigEndian.AppendUint32(dst, checksum), sectorTerminator)
}

// encodeStateFile returns a state file with an empty log.
func encodeStateFile(content *MemoryStorage) ([]byte, logPosition) {
	snapshot := state.EncodeEntries(content)
	data := append(binary.BigEndian.AppendUint32([]byte(stateFileMagic), uint32(len(snapshot))), snapshot...)
	data = append(data, make([]byte, -len(data)&(pageSize-1))...)
	end := logPosition{len(data), len(data) + logSize, crc32.ChecksumIEEE(data)}
	emptySector := append(appendTrailer(nil, end.checksum), make([]byte, sectorCapacity)...)
	return append(data, bytes.Repeat(emptySector, 2*logSectorCount)...), end
}

// encodeCommit returns the bytes that add changes to the log, and their offset, and
// advances p. It returns nil if no sector has space for them.
func (p *logPosition) encodeCommit(changes []Entry) (data []byte, offset int) {
	for _, change := range changes {
		length := uint16(len(change.Value))
		if change.Value == nil {
			length = deletionLength
		}
		data = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(data, change.Key), length)
		data = append(data, change.Value...)
	}
	if offset = p.offset; offset%sectorSize+len(data) > sectorCapacity {
		offset += sectorSize - offset%sectorSize
	}
	if len(data) > sectorCapacity || offset >= p.limit {
		return nil, 0
	}
	p.offset, p.checksum = offset+len(data), crc32.Update(p.checksum, crc32.IEEETable, data)
	return appendTrailer(data, p.checksum), offset
}

// decodeStateFile replaces content. Its errors wrap ErrCorrupt.
func decodeStateFile(data []byte, content *MemoryStorage) error {
	logOffset := len(data) - logSize
	if bytes.HasPrefix(data, []byte(stateFileMagic)) {
		logOffset -= logSize
	} else if !bytes.HasPrefix(data, []byte(stateFileMagicV2)) {
		return content.UnmarshalBinary(data)
	}
	if logOffset <= 0 || logOffset%pageSize != 0 {
		return fmt.Errorf("%w: the file is truncated at %d bytes", ErrCorrupt, len(data))
	}
	snapshot := data[snapshotOffset:logOffset]
	snapshotSize := min(binary.BigEndian.Uint32(data[len(stateFileMagic):]), uint32(len(snapshot)))
	if err := content.UnmarshalBinary(snapshot[:snapshotSize]); err != nil {
		return err
	}
	first, last := data[logOffset:][:logSize], data[len(data)-logSize:]
	emptyChecksum := crc32.ChecksumIEEE(data[:logOffset])
	changes, usedSize, err := decodeLog(first, emptyChecksum)
	if err != nil {
		if changes, usedSize, err = decodeLog(last, emptyChecksum); err != nil {
			return err
		}
	}
	// A commit writes to the page of the last used sector or of the next one. Any other difference is damage.
	start, end := max(usedSize-sectorSize, 0)/pageSize*pageSize, min((usedSize/pageSize+1)*pageSize, logSize)
	if !bytes.Equal(first[:start], last[:start]) || !bytes.Equal(first[end:], last[end:]) {
		return fmt.Errorf("%w: the copies of the log differ outside the page of the last commit", ErrCorrupt)
	}
	return content.Commit(changes...)
}

// decodeLog returns the changes in one copy of the log, and the end of its last used sector.
func decodeLog(log []byte, emptyChecksum uint32) (changes []Entry, usedSize int, err error) {
	logChecksum := emptyChecksum
	for offset := 0; offset < len(log); offset += sectorSize {
		sector := bytes.TrimRight(log[offset:offset+sectorSize], "\x00")
		encoded, checksum := sector[:max(len(sector)-trailerSize, 0)], emptyChecksum
		if len(encoded) > 0 {
			logChecksum = crc32.Update(logChecksum, crc32.IEEETable, encoded)
			checksum, usedSize = logChecksum, offset+sectorSize
		}
		sectorChanges, isWellFormed := decodeChanges(encoded)
		if !isWellFormed || !bytes.HasSuffix(sector, appendTrailer(nil, checksum)) {
			return nil, 0, fmt.Errorf("%w: checksum mismatch in sector %d of the log", ErrCorrupt, offset/sectorSize)
		}
		changes = append(changes, sectorChanges...)
	}
	return changes, usedSize, nil
}

func decodeChanges(encoded []byte) (changes []Entry, isWellFormed bool) {
	for len(encoded) >= changePrefixSize {
		change, length := Entry{Key: binary.BigEndian.Uint64(encoded)}, int(binary.BigEndian.Uint16(encoded[8:]))
		if encoded = encoded[changePrefixSize:]; length != deletionLength {
			if length > len(encoded) {
				return nil, false
			}
			change.Value, encoded = slices.Clone(encoded[:length]), encoded[length:]
		}
		changes = append(changes, change)
	}
	return changes, len(encoded) == 0
}
