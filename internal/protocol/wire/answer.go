package wire

import (
	"encoding/binary"
	"errors"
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
	flagFetched
	flagNoSupply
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
	// TakesFetches means that the meter is a head that answers a Fetch. It is encoded as a Parent of TypeFetch, which a
	// fog node without that type ignores.
	TakesFetches bool
	// HeldCount is the number of reports that a head holds. Relayed has those from index Cursor on.
	HeldCount, Cursor uint16
	Relayed           Bundle
	// Fetched is nil unless a head answers a Fetch.
	Fetched *Fetched
	// NoSupply is present unless its Count is 0. Interval is then its end, and every other field is zero.
	NoSupply NoSupply
	// Reports are the meter's own, each at most 255 intervals before Interval.
	Reports []Report
}

// ListEntries returns what the answer carries for other meters, in either kind of bundle.
func (a *Answer) ListEntries() []Entry {
	if a.Fetched != nil {
		return a.Fetched.Entries
	}
	return a.Relayed.ListEntries()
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
	parent := a.Parent
	if a.TakesFetches {
		parent = Header{Type: TypeFetch}
	}
	flags := selectFlag(flagRetry, a.RetryDelay != 0) | selectFlag(flagAwaitsRoster, a.AwaitsRoster) |
		selectFlag(flagTime, !a.Time.IsZero()) | selectFlag(flagPrevious, a.Previous != 0) |
		selectFlag(flagParent, parent.Type != 0) | selectFlag(flagHeld, a.HeldCount != 0) |
		selectFlag(flagFetched, a.Fetched != nil) | selectFlag(flagNoSupply, a.NoSupply.Count != 0)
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
		dst = AppendHeader(dst, parent)
	}
	if flags&flagHeld != 0 {
		dst = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(dst, a.HeldCount), a.Cursor)
		dst = append(append(dst, byte(a.Relayed.Count())), a.Relayed...)
	}
	if flags&flagFetched != 0 {
		dst = a.Fetched.append(dst)
	}
	if flags&flagNoSupply != 0 {
		dst = a.NoSupply.append(dst)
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
	flags, r := body[answerPrefixSize-1], fieldReader{rest: body[answerPrefixSize:]}
	if flags&flagNoSupply != 0 {
		if err := parseNoSupply(&a, flags, r.rest); err != nil {
			return Answer{}, err
		}
		return a, nil
	}
	a.AwaitsRoster = flags&flagAwaitsRoster != 0
	if flags&flagRetry != 0 {
		a.RetryDelay = binary.BigEndian.Uint16(r.take(2))
	}
	if flags&flagTime != 0 {
		a.Time = time.UnixMilli(int64(binary.BigEndian.Uint64(r.take(8))))
	}
	if flags&flagPrevious != 0 {
		a.Previous = binary.BigEndian.Uint32(r.take(intervalSize))
	}
	if flags&flagParent != 0 {
		a.Parent, _, _ = ParseHeader(r.take(HeaderSize)) // a wrong hint is none
		if a.Parent.Type == TypeFetch {
			a.Parent, a.TakesFetches = Header{}, true
		}
	}
	if flags&flagHeld != 0 {
		prefix := r.take(heldPrefixSize)
		a.HeldCount, a.Cursor = binary.BigEndian.Uint16(prefix), binary.BigEndian.Uint16(prefix[2:])
		a.Relayed = r.take(int(prefix[4]) * RelayedReportSize)
	}
	if flags&flagFetched != 0 {
		if a.Fetched, err = parseFetched(&r); err != nil {
			return Answer{}, err
		}
	}
	for len(r.rest) > 0 {
		entry := r.take(1 + payloadSize)
		a.Reports = append(a.Reports, Report{Interval: a.Interval - uint32(entry[0]), Payload: entry[1:]})
	}
	if r.isTruncated {
		return Answer{}, errTruncatedAnswer
	}
	return a, nil
}
