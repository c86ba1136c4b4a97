package rostersync

import (
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
)

const timeSize = 8

// IsTimeRequest reports whether body asks for SectionTime.
func IsTimeRequest(body []byte) bool {
	return len(body) == RequestSize && Section(body[keys.Size]) == SectionTime
}

// IsTimeReply reports whether the reply body has SectionTime.
func IsTimeReply(body []byte) bool { return len(body) > 0 && Section(body[0]) == SectionTime }

// Times is the content of SectionTime.
type Times struct {
	Center time.Time
	// Meters is the median of the meters' clocks, or zero if the fog node has no recent sample.
	Meters time.Time
}

// MakeTimeReply returns the reply body to a request for SectionTime.
func MakeTimeReply(requestBody []byte, times Times) []byte {
	section := binary.BigEndian.AppendUint64(nil, uint64(times.Center.UnixMilli()))
	if !times.Meters.IsZero() {
		section = binary.BigEndian.AppendUint64(section, uint64(times.Meters.UnixMilli()))
	}
	return makeReply(parseChunkAddress(requestBody[keys.Size:]), section)
}

// SetCenterTime overwrites Times.Center in the reply body. It leaves a reply without that time unchanged.
func SetCenterTime(body []byte, center time.Time) {
	if IsTimeReply(body) && len(body) >= replyPrefixSize+timeSize {
		binary.BigEndian.PutUint64(body[replyPrefixSize:], uint64(center.UnixMilli()))
	}
}

// ParseTime decodes SectionTime.
func ParseTime(section []byte) (Times, error) {
	if len(section) != timeSize && len(section) != 2*timeSize {
		return Times{}, fmt.Errorf("time section has %d bytes, expected %d or %d", len(section), timeSize, 2*timeSize)
	}
	times := Times{Center: time.UnixMilli(int64(binary.BigEndian.Uint64(section)))}
	if len(section) > timeSize {
		times.Meters = time.UnixMilli(int64(binary.BigEndian.Uint64(section[timeSize:])))
	}
	return times, nil
}

// AppendClockNotice appends the request body by which a meter states that its clock is clockError ahead of the
// center's. The offset field has the error in seconds, limited to the range of an int32.
func AppendClockNotice(dst []byte, meter keys.Public, clockError time.Duration) []byte {
	seconds := min(max(int64(clockError.Round(time.Second)/time.Second), math.MinInt32), math.MaxInt32)
	return chunkAddress{section: SectionClockNotice, offset: uint32(seconds)}.append(append(dst, meter[:]...))
}

// ParseClockNotice is the inverse of AppendClockNotice.
func ParseClockNotice(body []byte) (clockError time.Duration, isNotice bool) {
	if len(body) != RequestSize || Section(body[keys.Size]) != SectionClockNotice {
		return 0, false
	}
	return time.Duration(int32(parseChunkAddress(body[keys.Size:]).offset)) * time.Second, true
}
