package store

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"io"
	"slices"
)

// A frame is a payload length, the payload's CRC-32C, the CRC-32C of those 8
// bytes, the payload, and a trailer if the length has trailerFlag. The header's own
// checksum lets a reader find the next frame after a damaged one.
//
// The flag and the trailer keep a frame's first and last bytes nonzero even with a
// flipped bit, so a sector that holds only a few of its bytes never looks unwritten.
const (
	frameHeaderSize = 12
	trailerFlag     = 0xc000_0000
	trailer         = "\xff"
	sectorSize      = 512
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func appendFrame(dst, payload []byte) []byte {
	return append(appendHeaderAndPayload(dst, payload, trailerFlag), trailer...)
}

func appendHeaderAndPayload(dst, payload []byte, flags uint32) []byte {
	start := len(dst)
	dst = binary.BigEndian.AppendUint32(dst, flags|uint32(len(payload)))
	dst = binary.BigEndian.AppendUint32(dst, crc32.Checksum(payload, castagnoli))
	dst = binary.BigEndian.AppendUint32(dst, crc32.Checksum(dst[start:], castagnoli))
	return append(dst, payload...)
}

// parseFrameHeader returns the size of the frame at the start of data, or
// frameHeaderSize if its header is invalid.
func parseFrameHeader(data []byte) (frameSize int64, valid bool) {
	if len(data) < frameHeaderSize || crc32.Checksum(data[:8], castagnoli) != binary.BigEndian.Uint32(data[8:]) {
		return frameHeaderSize, false
	}
	length := binary.BigEndian.Uint32(data)
	if frameSize = frameHeaderSize + int64(length&^trailerFlag); length&trailerFlag != 0 {
		frameSize += int64(len(trailer))
	}
	return frameSize, true
}

// parseFrame returns the payload and size of the frame at the start of data.
func parseFrame(data []byte) (payload []byte, size int, valid bool) {
	frameSize, valid := parseFrameHeader(data)
	if !valid || frameSize > int64(len(data)) {
		return nil, 0, false
	}
	if payload = data[frameHeaderSize:frameSize]; binary.BigEndian.Uint32(data)&trailerFlag != 0 {
		payload, valid = bytes.CutSuffix(payload, []byte(trailer))
	}
	return payload, int(frameSize), valid && crc32.Checksum(payload, castagnoli) == binary.BigEndian.Uint32(data[4:])
}

// readFrames is splitFrames for a file of size bytes, of which it keeps one frame in memory for as long
// as they are valid. A payload is valid only during the call of visit.
// validEnd is the offset of the first invalid byte.
func readFrames(file io.ReaderAt, size int64, visit func(payload []byte)) (validEnd int64, damaged bool, err error) {
	reader, offset := bufio.NewReader(io.NewSectionReader(file, 0, size)), int64(0)
	for frame := []byte(nil); ; offset += int64(len(frame)) {
		header, _ := reader.Peek(frameHeaderSize) // The read of the tail reports an error.
		frameSize, valid := parseFrameHeader(header)
		if !valid || frameSize > size-offset {
			break
		}
		frame = slices.Grow(frame[:0], int(frameSize))[:frameSize]
		if _, err := io.ReadFull(reader, frame); err != nil {
			return 0, false, err
		}
		payload, _, valid := parseFrame(frame)
		if !valid {
			break
		}
		visit(payload)
	}
	start := offset % sectorSize
	tail := make([]byte, size-offset+start)
	if _, err := io.ReadFull(io.NewSectionReader(file, offset-start, size), tail); err != nil {
		return 0, false, err
	}
	payloads, damaged := splitFrames(tail, int(start))
	for _, payload := range payloads {
		visit(payload)
	}
	return offset, damaged, nil
}

// splitFrames returns the payload of every valid frame of file from offset start on. It reports
// damage unless the only invalid bytes are a last frame that a crash interrupted.
// Only the last frame can be interrupted, because each append is synced before
// the next begins.
func splitFrames(file []byte, start int) (payloads [][]byte, damaged bool) {
	validEnd := start
	for offset := start; offset < len(file); {
		payload, frameSize, valid := parseFrame(file[offset:])
		if !valid {
			offset += measureInvalidFrame(file[offset:], offset == validEnd)
			continue
		}
		damaged = damaged || offset != validEnd
		payloads = append(payloads, payload)
		offset += frameSize
		validEnd = offset
	}
	return payloads, damaged || !isInterruptedWrite(file, validEnd)
}

// measureInvalidFrame returns the number of bytes to skip at the start of data. A
// payload of known length is never searched for frames: meters choose its bytes.
// If isFrameStart, the header's checksum corrects one flipped bit.
func measureInvalidFrame(data []byte, isFrameStart bool) int {
	frameSize, valid := parseFrameHeader(data)
	for bit := 0; !valid && isFrameStart && len(data) >= frameHeaderSize && bit < 8*frameHeaderSize; bit++ {
		header := [frameHeaderSize]byte(data)
		header[bit/8] ^= 1 << (bit % 8)
		frameSize, valid = parseFrameHeader(header[:])
	}
	if !valid {
		return 1
	}
	return int(min(frameSize, int64(len(data))))
}

// isInterruptedWrite reports whether a crash explains the invalid frame at
// offset: the file ends within it, or one of its sectors was never written.
func isInterruptedWrite(file []byte, offset int) bool {
	frameSize, hasValidHeader := parseFrameHeader(file[offset:])
	if frameSize > int64(len(file)-offset) {
		return true
	}
	end := offset + int(frameSize)
	if hasValidHeader {
		// In format 1, a sector may hold only the header's leading zeros, which are correct.
		offset = max(offset, (offset+frameHeaderSize)/sectorSize*sectorSize)
	}
	for offset < end {
		sectorEnd := min(len(file), (offset/sectorSize+1)*sectorSize)
		if len(bytes.TrimLeft(file[offset:sectorEnd], "\x00")) == 0 {
			return true
		}
		offset = sectorEnd
	}
	return false
}
