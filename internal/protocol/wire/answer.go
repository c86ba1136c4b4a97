package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"
)

// The flags of an Answer. Each but flagAwaitsRoster adds a field, in this order.
const (
	flagRetry = 1 << iota
	flagAwaitsRoster
	flagTime
	flagPrevious
	flagParent
	flagHeld
	knownFlags = flagHeld<<1 - 1
)

const (
	answerPrefixSize = sequenceSize + intervalSize + 1
	heldPrefixSize   = 5
)

var errTruncatedAnswer = errors.New("answer body is shorter than its flags require")

// Answer carries a meter's reports, and those that it holds as a head. It answers a
// ReportRequest, or is sent unasked with Sequence 0.
type Answer struct {
	Sequence, Interval uint32
	// RetryDelay, unless 0, means that the meter sends again until it has an Ack. It is the time in which
	// it makes at least two more attempts, in units of Timing.Tick.
	RetryDelay uint16
	// AwaitsRoster means that the meter has a reading, of Interval or earlier, that it can
	// encrypt only after a sync.
	AwaitsRoster bool
	// Time is the meter's wall clock in whole milliseconds. It is set in answer to an echo.
	Time time.Time
	// Previous is the newest interval before the requested ones for which the meter has a
	// report, or 0.
	Previous uint32
	// Parent names the meter that has taken this one's reports, if its Type is not 0.
	Parent Header
	// HeldCount is the number of reports that a head holds. Relayed has those from index Cursor on.
	HeldCount, Cursor uint16
	Relayed           Bundle
	// Reports are the meter's own, each at most 255 intervals before Interval.
	Reports []Report
}

// GetMaxOwnCount returns the number of a meter's own reports that one Answer may carry.
func GetMaxOwnCount(payloadSize int) int {
	return max(MaxBundleCount*RelayedReportSize/(1+payloadSize), 1)
}

func selectFlag(flag byte, isSet bool) byte {
	if isSet {
		return flag
	}
	return 0
}

// Append appends the encoded body to dst.
func (a *Answer) Append(dst []byte) []byte {
	flags := selectFlag(flagRetry, a.RetryDelay != 0) | selectFlag(flagAwaitsRoster, a.AwaitsRoster) |
		selectFlag(flagTime, !a.Time.IsZero()) | selectFlag(flagPrevious, a.Previous != 0) |
		selectFlag(flagParent, a.Parent.Type != 0) | selectFlag(flagHeld, a.HeldCount != 0)
	dst = append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(dst, a.Sequence), a.Interval), flags)
	if flags&flagRetry != 0 {
		dst = binary.BigEndian.AppendUint16(dst, a.RetryDelay)
	}
	if flags&flagTime != 0 {
		dst = binary.BigEndian.AppendUint64(dst, uint64(a.Time.UnixMilli()))
	}
	if flags&flagPrevious != 0 {
		dst = binary.BigEndian.AppendUint32(dst, a.Previous)
	}
	if flags&flagParent != 0 {
		dst = AppendHeader(dst, a.Parent)
	}
	if flags&flagHeld != 0 {
		dst = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(dst, a.HeldCount), a.Cursor)
		dst = append(append(dst, byte(a.Relayed.Count())), a.Relayed...)
	}
	for _, report := range a.Reports {
		dst = append(append(dst, byte(a.Interval-report.Interval)), report.Payload...)
	}
	return dst
}

// ParseAnswer decodes a body of TypeAnswer whose own reports have payloadSize bytes.
func ParseAnswer(body []byte, payloadSize int) (a Answer, err error) {
	if err := checkMinimumSize(TypeAnswer, body, answerPrefixSize); err != nil {
		return Answer{}, err
	}
	a.Sequence, a.Interval = binary.BigEndian.Uint32(body), binary.BigEndian.Uint32(body[sequenceSize:])
	flags, rest := body[answerPrefixSize-1], body[answerPrefixSize:]
	if flags&^knownFlags != 0 {
		return Answer{}, fmt.Errorf("answer flags %#x are unknown", flags)
	}
	take := func(size int) (field []byte) {
		if len(rest) < size {
			rest, err = nil, errTruncatedAnswer
			return make([]byte, size)
		}
		field, rest = rest[:size:size], rest[size:]
		return field
	}
	a.AwaitsRoster = flags&flagAwaitsRoster != 0
	if flags&flagRetry != 0 {
		a.RetryDelay = binary.BigEndian.Uint16(take(2))
	}
	if flags&flagTime != 0 {
		a.Time = time.UnixMilli(int64(binary.BigEndian.Uint64(take(8))))
	}
	if flags&flagPrevious != 0 {
		a.Previous = binary.BigEndian.Uint32(take(intervalSize))
	}
	if flags&flagParent != 0 {
		a.Parent, _, _ = ParseHeader(take(HeaderSize)) // a wrong hint is none
	}
	if flags&flagHeld != 0 {
		prefix := take(heldPrefixSize)
		a.HeldCount, a.Cursor = binary.BigEndian.Uint16(prefix), binary.BigEndian.Uint16(prefix[2:])
		a.Relayed = take(int(prefix[4]) * RelayedReportSize)
	}
	for len(rest) > 0 {
		entry := take(1 + payloadSize)
		a.Reports = append(a.Reports, Report{Interval: a.Interval - uint32(entry[0]), Payload: entry[1:]})
	}
	if err != nil {
		return Answer{}, err
	}
	return a, nil
}
