package rostersync

import (
	"encoding/binary"
	"fmt"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
)

const timeSize = 8

// IsTimeRequest reports whether body asks for SectionTime.
func IsTimeRequest(body []byte) bool {
	return len(body) == RequestSize && Section(body[keys.Size]) == SectionTime
}

// MakeTimeReply returns the reply body to a request for SectionTime.
func MakeTimeReply(requestBody []byte, now time.Time) []byte {
	section := binary.BigEndian.AppendUint64(nil, uint64(now.UnixMilli()))
	return makeReply(parseChunkAddress(requestBody[keys.Size:]), section)
}

// ParseTime decodes SectionTime.
func ParseTime(section []byte) (time.Time, error) {
	if len(section) != timeSize {
		return time.Time{}, fmt.Errorf("time section has %d bytes, expected %d", len(section), timeSize)
	}
	return time.UnixMilli(int64(binary.BigEndian.Uint64(section))), nil
}
