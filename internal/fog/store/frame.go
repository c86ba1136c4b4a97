package store

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
)

// A frame is a payload length, the payload's CRC-32C, the CRC-32C of those 8
// bytes, and the payload. The header's own checksum lets a reader find the next
// frame after a damaged one.
const (
	frameHeaderSize = 12
	sectorSize      = 512
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func appendFrame(dst, payload []byte) []byte {
	start := len(dst)
	dst = binary.BigEndian.AppendUint32(dst, uint32(len(payload)))
	dst = binary.BigEndian.AppendUint32(dst, crc32.Checksum(payload, castagnoli))
	dst = binary.BigEndian.AppendUint32(dst, crc32.Checksum(dst[start:], castagnoli))
	return append(dst, payload...)
}

// parseFrameHeader returns the payload length of the frame at the start of data.
func parseFrameHeader(data []byte) (payloadSize int64, valid bool) {
	if len(data) < frameHeaderSize || crc32.Checksum(data[:8], castagnoli) != binary.BigEndian.Uint32(data[8:]) {
		return 0, false
	}
	return int64(binary.BigEndian.Uint32(data)), true
}

// parseFrame returns the payload of the frame at the start of data.
func parseFrame(data []byte) (payload []byte, valid bool) {
	payloadSize, valid := parseFrameHeader(data)
	if !valid || payloadSize > int64(len(data)-frameHeaderSize) {
		return nil, false
	}
	payload = data[frameHeaderSize:][:payloadSize]
	return payload, crc32.Checksum(payload, castagnoli) == binary.BigEndian.Uint32(data[4:])
}

// splitFrames returns the payload of every valid frame of file. It reports
// damage unless the only invalid bytes are a last frame that a crash interrupted.
// Only the last frame can be interrupted, because each append is synced before
// the next begins.
func splitFrames(file []byte) (payloads [][]byte, damaged bool) {
	validEnd := 0
	for offset := 0; offset < len(file); {
		payload, valid := parseFrame(file[offset:])
		if !valid {
			offset += measureInvalidFrame(file[offset:])
			continue
		}
		damaged = damaged || offset != validEnd
		payloads = append(payloads, payload)
		offset += frameHeaderSize + len(payload)
		validEnd = offset
	}
	return payloads, damaged || !isInterruptedWrite(file, validEnd)
}

// measureInvalidFrame returns the number of bytes to skip at the start of data. A
// payload of known length is never searched for frames: meters choose its bytes.
func measureInvalidFrame(data []byte) int {
	payloadSize, valid := parseFrameHeader(data)
	if !valid {
		return 1
	}
	return int(min(frameHeaderSize+payloadSize, int64(len(data))))
}

// isInterruptedWrite reports whether a crash explains the invalid frame at
// offset: the file ends within it, or one of its sectors was never written.
func isInterruptedWrite(file []byte, offset int) bool {
	payloadSize, hasValidHeader := parseFrameHeader(file[offset:])
	if payloadSize > int64(len(file)-offset-frameHeaderSize) {
		return true
	}
	end := offset + frameHeaderSize + int(payloadSize)
	if hasValidHeader {
		// A sector may hold only the header's leading zeros, which are correct.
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
