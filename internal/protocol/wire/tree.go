package wire

// The datagrams that carry packed bundles along the relay tree. Those between neighbors have the version treeVersion,
// no header and no tag. A relay sends them only to a neighbor that has shown that it takes them.

import (
	"encoding/binary"
	"fmt"
	"math"
)

const (
	treeVersion = 4
	// MaxPathLength bounds the hops from a relay to its head.
	MaxPathLength = 24
	// MaxEntryCount is the largest number of entries that a relay holds in one interval.
	MaxEntryCount = 1024
	// MaxFetchedBundles is the largest number of bundles that a head sends for one Fetch, in consecutive Answers.
	MaxFetchedBundles = 4
	// MaxRelayedPollCount is the largest number of intervals in a poll that travels in a bundle.
	MaxRelayedPollCount = 4
	// MaxSampleExponent bounds ParentQuery.SampleExponent.
	MaxSampleExponent = 7

	// offerFlag is set in Header.Slot of a Handoff whose sender takes a PathAck.
	offerFlag = 1 << 15
	// fullFlag is PathAck.IsFull, pollsFlag Fetched.ExpectsPolls, and electedFlag ParentQuery.IsForElected.
	fullFlag, pollsFlag, electedFlag = 0x80, 0x80, 0x80
)

// GetType returns the type of a datagram of any version, which is not empty.
func GetType(datagram []byte) Type { return Type(datagram[0] & 0x0f) }

// IsTreeDatagram reports whether datagram is a PackedHandoff, a PathAck, a Forward, a ParentQuery or an
// Advertisement. GetType tells which.
func IsTreeDatagram(datagram []byte) bool { return len(datagram) > 0 && datagram[0]>>4 == treeVersion }

// AddOffer returns the header of a Handoff that a parent may answer with a PathAck.
func (h Header) AddOffer() Header {
	h.Slot |= offerFlag
	return h
}

// HasOffer reports whether h is a result of AddOffer.
func (h Header) HasOffer() bool { return h.Slot&offerFlag != 0 }

// PackedHandoff passes entries to a meter's parent.
type PackedHandoff struct {
	Interval uint32
	// End is the sender's index after the last of Entries.
	End     uint16
	Entries []Entry
}

// Encode returns the whole datagram.
func (h PackedHandoff) Encode() []byte {
	datagram := binary.BigEndian.AppendUint32([]byte{treeVersion<<4 | byte(TypeHandoff)}, h.Interval)
	return appendPacked(binary.BigEndian.AppendUint16(datagram, h.End), h.Entries)
}

// ParsePackedHandoff decodes a tree datagram of TypeHandoff.
func ParsePackedHandoff(datagram []byte) (h PackedHandoff, err error) {
	const prefixSize = 1 + handoffPrefixSize
	if err := checkMinimumSize(TypeHandoff, datagram, prefixSize); err != nil {
		return h, err
	}
	h.Interval, h.End = binary.BigEndian.Uint32(datagram[1:]), binary.BigEndian.Uint16(datagram[1+intervalSize:])
	if h.Entries, err = parsePacked(datagram[prefixSize:]); err == nil && len(h.Entries) > int(h.End) {
		err = fmt.Errorf("handoff has %d entries, expected at most its end, %d", len(h.Entries), h.End)
	}
	return h, err
}

// PathState says where a relay's path of parents ends.
type PathState uint8

// The states.
const (
	// PathUnknown ends at a parent that has not sent a PathAck, or has just missed one.
	PathUnknown PathState = iota
	// PathRooted ends at a child of the border router.
	PathRooted
	// PathStranded ends at a meter that has found no parent.
	PathStranded
)

// PathAck answers a PackedHandoff or an offer. A relay also sends it to its children when its path changes.
type PathAck struct {
	Interval uint32
	// End is the child's index after the last entry that the sender holds without a gap.
	End   uint16
	State PathState
	// IsFull means that the sender has no room for another bundle. The child then sends only empty handoffs.
	IsFull bool
	// Head names the highest ancestor that the sender knows of, or the sender. Its Type is TypeHandoffAck.
	Head Header
	// Path has the IDs of the sender's ancestors, from its parent on.
	Path []uint16
}

// Encode returns the whole datagram.
func (a PathAck) Encode() []byte {
	datagram := binary.BigEndian.AppendUint32([]byte{treeVersion<<4 | byte(TypeHandoffAck)}, a.Interval)
	datagram = append(binary.BigEndian.AppendUint16(datagram, a.End), byte(a.State)|selectFlag(fullFlag, a.IsFull))
	datagram = AppendHeader(datagram, a.Head)
	for _, id := range a.Path {
		datagram = binary.BigEndian.AppendUint16(datagram, id)
	}
	return datagram
}

// ParsePathAck decodes a tree datagram of TypeHandoffAck.
func ParsePathAck(datagram []byte) (a PathAck, err error) {
	r := fieldReader{rest: datagram[1:]}
	a.Interval, a.End = binary.BigEndian.Uint32(r.take(intervalSize)), binary.BigEndian.Uint16(r.take(2))
	flags := r.take(1)[0]
	a.State, a.IsFull = PathState(flags&^fullFlag), flags&fullFlag != 0
	a.Head, _, err = ParseHeader(r.take(HeaderSize))
	for len(r.rest) > 0 {
		a.Path = append(a.Path, binary.BigEndian.Uint16(r.take(2)))
	}
	if err != nil || r.isTruncated || a.State > PathStranded || len(a.Path) > MaxPathLength {
		return PathAck{}, fmt.Errorf("path ack of %d bytes with the flags %#x is malformed", len(datagram), flags)
	}
	return a, nil
}

// ParentQuery is multicast by a meter that needs a parent. A neighbor that matches it answers with a PathAck.
type ParentQuery struct {
	Interval uint32
	// MaxPathLength bounds the length of PathAck.Path.
	MaxPathLength uint8
	// A matching neighbor answers with the probability 2^-SampleExponent. That is at most MaxSampleExponent.
	SampleExponent uint8
	// IsForElected means that only elected heads match.
	IsForElected bool
	// AvoidedID is that of a failed parent, or else the sender's own. No path with it matches.
	AvoidedID uint16
}

// Encode returns the whole datagram.
func (q ParentQuery) Encode() []byte {
	datagram := binary.BigEndian.AppendUint32([]byte{treeVersion<<4 | byte(TypeReportRequest)}, q.Interval)
	datagram = append(datagram, q.MaxPathLength, q.SampleExponent|selectFlag(electedFlag, q.IsForElected))
	return binary.BigEndian.AppendUint16(datagram, q.AvoidedID)
}

// ParseParentQuery decodes a tree datagram of TypeReportRequest.
func ParseParentQuery(datagram []byte) (ParentQuery, error) {
	const size = 1 + intervalSize + 4
	if len(datagram) != size || datagram[6]&^electedFlag > MaxSampleExponent {
		return ParentQuery{}, fmt.Errorf("parent query of %d bytes is malformed", len(datagram))
	}
	return ParentQuery{
		Interval: binary.BigEndian.Uint32(datagram[1:]), MaxPathLength: datagram[5],
		SampleExponent: datagram[6] &^ electedFlag, IsForElected: datagram[6]&electedFlag != 0,
		AvoidedID: binary.BigEndian.Uint16(datagram[7:]),
	}, nil
}

// Advertisement is multicast by an elected head, once in each interval.
type Advertisement struct{ Interval uint32 }

// Encode returns the whole datagram.
func (a Advertisement) Encode() []byte {
	return binary.BigEndian.AppendUint32([]byte{treeVersion<<4 | byte(TypeAnswer)}, a.Interval)
}

// ParseAdvertisement decodes a tree datagram of TypeAnswer.
func ParseAdvertisement(datagram []byte) (Advertisement, error) {
	if len(datagram) != 1+intervalSize {
		return Advertisement{}, fmt.Errorf("advertisement has %d bytes, expected %d", len(datagram), 1+intervalSize)
	}
	return Advertisement{Interval: binary.BigEndian.Uint32(datagram[1:])}, nil
}

// Forward passes the fog's datagrams to a child, for that child and the meters below it.
type Forward struct {
	// HopLimit is the number of further hops that the entries may take.
	HopLimit uint8
	Entries  []Entry
}

// Encode returns the whole datagram.
func (f Forward) Encode() []byte {
	return appendPacked([]byte{treeVersion<<4 | byte(TypeFetch), f.HopLimit}, f.Entries)
}

// ParseForward decodes a tree datagram of TypeFetch.
func ParseForward(datagram []byte) (Forward, error) {
	if err := checkMinimumSize(TypeFetch, datagram, 2); err != nil {
		return Forward{}, err
	}
	entries, err := parsePacked(datagram[2:])
	return Forward{HopLimit: min(datagram[1], MaxPathLength), Entries: entries}, err
}

// Fetch is a ReportRequest to a head that has set Answer.TakesFetches. Its RelayedCount is a number of packed bundles.
type Fetch struct {
	ReportRequest
	// NameEnd asks for only the names of the entries before that index.
	NameEnd uint16
	// PollDelay is the time after which the fog will probably ask a head with ExpectsPolls again, in ticks.
	PollDelay uint8
	// Entries are for the head and the meters below it.
	Entries []Entry
}

// Append appends the encoded body to dst.
func (f Fetch) Append(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint16(f.ReportRequest.Append(dst), f.NameEnd)
	return appendPacked(append(dst, f.PollDelay), f.Entries)
}

// ParseFetch decodes a body of TypeFetch.
func ParseFetch(body []byte) (f Fetch, err error) {
	if err := checkMinimumSize(TypeFetch, body, ReportRequestSize+3); err != nil {
		return f, err
	}
	f.ReportRequest, _ = ParseReportRequest(body[:ReportRequestSize]) // Its size is exact.
	f.NameEnd, f.PollDelay = binary.BigEndian.Uint16(body[ReportRequestSize:]), body[ReportRequestSize+2]
	f.Entries, err = parsePacked(body[ReportRequestSize+3:])
	return f, err
}

// Fetched is the part of an Answer that a head adds for a Fetch.
type Fetched struct {
	// HeldCount is the number of entries that the head holds. Entries has those from index Cursor on.
	HeldCount, Cursor uint16
	// RemainingCount is the number of further Answers to the same Fetch.
	RemainingCount uint8
	// ExpectsPolls means that the head has alternate parents, so that its mesh has few heads. It relies on polls, where
	// any other head sends notices.
	ExpectsPolls bool
	Entries      []Entry
}

func (f *Fetched) append(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(dst, f.HeldCount), f.Cursor)
	dst = append(dst, f.RemainingCount|selectFlag(pollsFlag, f.ExpectsPolls), 0, 0)
	start := len(dst)
	dst = appendPacked(dst, f.Entries)
	binary.BigEndian.PutUint16(dst[start-2:], uint16(min(len(dst)-start, math.MaxUint16)))
	return dst
}

func parseFetched(r *fieldReader) (f *Fetched, err error) {
	prefix := r.take(7)
	f = &Fetched{
		HeldCount: binary.BigEndian.Uint16(prefix), Cursor: binary.BigEndian.Uint16(prefix[2:]),
		RemainingCount: prefix[4] &^ pollsFlag, ExpectsPolls: prefix[4]&pollsFlag != 0,
	}
	f.Entries, err = parsePacked(r.take(min(int(binary.BigEndian.Uint16(prefix[5:])), len(r.rest)+1)))
	return f, err
}

// AppendRelayedPoll appends the body of a poll in a bundle. It asks for the final ack of each of intervals.
func AppendRelayedPoll(dst []byte, intervals []uint32) []byte {
	for _, interval := range intervals {
		dst = Poll{Interval: interval}.Append(dst)
	}
	return dst
}

// ParseRelayedPoll is the inverse of AppendRelayedPoll.
func ParseRelayedPoll(body []byte) (intervals []uint32, err error) {
	if len(body)%intervalSize != 0 || len(body) > MaxRelayedPollCount*intervalSize {
		return nil, fmt.Errorf("relayed poll has %d bytes, expected up to %d intervals", len(body), MaxRelayedPollCount)
	}
	for ; len(body) > 0; body = body[intervalSize:] {
		intervals = append(intervals, binary.BigEndian.Uint32(body))
	}
	return intervals, nil
}
