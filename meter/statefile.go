package meter

// A state file is stateFileMagic, the size of a snapshot (4 bytes), the snapshot in
// the encoding of MemoryStorage, zeros up to a multiple of pageSize, and a log of
// logSectorCount sectors. Format 1 was the snapshot alone.
//
// A sector is the changes of whole commits, a checksum, sectorTerminator and zeros.
// Unused sectors have a checksum too, and a device writes a sector atomically. So
// there is no torn tail to discard, which damage could imitate to undo a commit.

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
	"slices"
)

const (
	stateFileMagic   = "fogsum meter state v2\n"
	snapshotOffset   = len(stateFileMagic) + 4
	pageSize         = 4096
	sectorSize       = 512
	logSectorCount   = 32
	sectorTerminator = 0xff
	trailerSize      = crc32.Size + 1
	sectorCapacity   = sectorSize - trailerSize

	// A change is a key (8 bytes), a length or deletionLength (2 bytes), and a value.
	changePrefixSize = 10
	deletionLength   = math.MaxUint16
)

// logPosition is the end of a state file's log. The zero value has no free space.
type logPosition struct {
	offset, fileSize int
	// checksum covers the snapshot and every change.
	checksum uint32
}

func appendTrailer(dst []byte, checksum uint32) []byte {
	return append(binary.BigEndian.AppendUint32(dst, checksum), sectorTerminator)
}

// encodeStateFile returns a state file with an empty log.
func encodeStateFile(content *MemoryStorage) ([]byte, logPosition) {
	snapshot := content.encodeEntries()
	data := append(binary.BigEndian.AppendUint32([]byte(stateFileMagic), uint32(len(snapshot))), snapshot...)
	data = append(data, make([]byte, -len(data)&(pageSize-1))...)
	end := logPosition{len(data), len(data) + logSectorCount*sectorSize, crc32.ChecksumIEEE(data)}
	emptySector := append(appendTrailer(nil, end.checksum), make([]byte, sectorCapacity)...)
	return append(data, bytes.Repeat(emptySector, logSectorCount)...), end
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
	if len(data) > sectorCapacity || offset >= p.fileSize {
		return nil, 0
	}
	p.offset, p.checksum = offset+len(data), crc32.Update(p.checksum, crc32.IEEETable, data)
	return appendTrailer(data, p.checksum), offset
}

// decodeStateFile replaces content. Its errors wrap ErrCorrupt.
func decodeStateFile(data []byte, content *MemoryStorage) error {
	if !bytes.HasPrefix(data, []byte(stateFileMagic)) {
		return content.UnmarshalBinary(data)
	}
	logOffset := len(data) - logSectorCount*sectorSize
	if logOffset <= 0 || logOffset%pageSize != 0 {
		return fmt.Errorf("%w: the file is truncated at %d bytes", ErrCorrupt, len(data))
	}
	snapshot := data[snapshotOffset:logOffset]
	snapshotSize := min(binary.BigEndian.Uint32(data[len(stateFileMagic):]), uint32(len(snapshot)))
	if err := content.UnmarshalBinary(snapshot[:snapshotSize]); err != nil {
		return err
	}
	emptyChecksum := crc32.ChecksumIEEE(data[:logOffset])
	logChecksum := emptyChecksum
	for offset := logOffset; offset < len(data); offset += sectorSize {
		sector := bytes.TrimRight(data[offset:offset+sectorSize], "\x00")
		encoded, checksum := sector[:max(len(sector)-trailerSize, 0)], emptyChecksum
		if len(encoded) > 0 {
			logChecksum = crc32.Update(logChecksum, crc32.IEEETable, encoded)
			checksum = logChecksum
		}
		changes, isWellFormed := decodeChanges(encoded)
		if !isWellFormed || !bytes.HasSuffix(sector, appendTrailer(nil, checksum)) {
			return fmt.Errorf("%w: checksum mismatch in the sector at offset %d", ErrCorrupt, offset)
		}
		content.applyChanges(changes)
	}
	return nil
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
