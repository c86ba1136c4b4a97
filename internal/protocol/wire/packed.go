package wire

// A packed bundle is a list of whole datagrams of any type and size, each with its own tag. It omits the bytes that an
// entry shares with the one before it.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"fogsum.example/fogsum/internal/crypto/keys"
)

const (
	// MaxPackedSize is the length in bytes of the largest packed bundle. Longer frames are lost too often.
	MaxPackedSize = 720
	// MaxEntrySize is the length in bytes of the largest datagram in one. A bundle has room for two.
	MaxEntrySize = 350

	// The first byte of an entry has these flags, and the index of its epoch.
	flagLiteral, flagNoRoute, epochIndexMask = 0x80, 0x40, 0x3f
	// A header has its neighborhood and epoch from epochOffset on, and then its slot.
	epochOffset, slotOffset = 1, 7
)

var errTruncatedEntry = errors.New("packed bundle ends within an entry")

// Entry is one datagram in a packed bundle.
type Entry struct {
	// Datagram has at least HeaderSize bytes. With no more than that, it is a name: only the header of a datagram.
	Datagram []byte
	// HasNoRoute means that a relay on its path takes no Forward.
	HasNoRoute bool
}

// IsName reports whether the entry has only a header.
func (e Entry) IsName() bool { return len(e.Datagram) == HeaderSize }

// GetName returns the entry without its body and tag.
func (e Entry) GetName() Entry { return Entry{e.Datagram[:HeaderSize:HeaderSize], e.HasNoRoute} }

// GetHeader returns the zero value if the header is malformed.
func (e Entry) GetHeader() Header {
	header, _, _ := ParseHeader(e.Datagram[:HeaderSize])
	return header
}

// getVariableRanges returns the parts of a datagram, after its header, that differ between the meters of one total:
// one of its body, and its tag.
func getVariableRanges(datagram []byte) (body, tag []byte) {
	tagOffset := max(len(datagram)-keys.TagSize, HeaderSize)
	body, tag = datagram[HeaderSize:tagOffset], datagram[tagOffset:]
	start, end := 0, len(body)
	switch GetType(datagram) {
	case TypeReport:
		start = intervalSize
	case TypeShareResponse:
		start = sequenceSize + intervalSize
	case TypeShareRequest:
		start, end = authorizationOffset, authorizationOffset+keys.TagSize
	case TypeAck:
		start = sendDelayOffset
	default:
	}
	return body[min(start, len(body)):min(end, len(body))], tag
}

// packer encodes the entries of one bundle in order.
type packer struct {
	epochs   [][]byte
	previous []byte
}

// isDelta reports whether datagram differs from the previous one only in its name and its variable ranges.
func (p *packer) isDelta(datagram []byte) bool {
	if len(datagram) != len(p.previous) || datagram[0] != p.previous[0] {
		return false
	}
	var buffer [MaxEntrySize]byte
	patched := append(buffer[:0], p.previous...)
	patchedBody, patchedTag := getVariableRanges(patched)
	body, tag := getVariableRanges(datagram)
	copy(patchedBody, body)
	copy(patchedTag, tag)
	return bytes.Equal(patched[HeaderSize:], datagram[HeaderSize:])
}

func (p *packer) appendEntry(dst []byte, e Entry) []byte {
	epoch, isDelta := e.Datagram[epochOffset:slotOffset], p.isDelta(e.Datagram)
	flags := selectFlag(flagLiteral, !isDelta) | selectFlag(flagNoRoute, e.HasNoRoute)
	if index := slices.IndexFunc(p.epochs, func(other []byte) bool { return bytes.Equal(other, epoch) }); index >= 0 {
		dst = append(dst, flags|byte(index))
	} else if dst = append(append(dst, flags|byte(len(p.epochs))), epoch...); len(p.epochs) < epochIndexMask {
		p.epochs = append(p.epochs, epoch)
	}
	dst, p.previous = append(dst, e.Datagram[slotOffset:HeaderSize]...), e.Datagram
	if isDelta {
		body, tag := getVariableRanges(e.Datagram)
		return append(append(dst, body...), tag...)
	}
	dst = binary.BigEndian.AppendUint16(append(dst, e.Datagram[0]), uint16(len(e.Datagram)))
	return append(dst, e.Datagram[HeaderSize:]...)
}

// appendPacked appends the packed bundle of entries to dst.
func appendPacked(dst []byte, entries []Entry) []byte {
	var p packer
	for _, e := range entries {
		dst = p.appendEntry(dst, e)
	}
	return dst
}

// CountPackable returns how many of the first entries fit one packed bundle.
func CountPackable(entries []Entry) int {
	var p packer
	packed := make([]byte, 0, MaxPackedSize+2*MaxEntrySize)
	for index, e := range entries {
		if packed = p.appendEntry(packed, e); len(packed) > MaxPackedSize {
			return index
		}
	}
	return len(entries)
}

// parsePacked decodes a packed bundle. The entries do not alias it.
func parsePacked(packed []byte) (entries []Entry, err error) {
	if len(packed) > MaxPackedSize {
		return nil, fmt.Errorf("packed bundle has %d bytes, expected at most %d", len(packed), MaxPackedSize)
	}
	var epochs [][]byte
	var previous []byte
	r := fieldReader{rest: packed}
	for len(r.rest) > 0 {
		flags := r.take(1)[0]
		var epoch, datagram []byte
		switch index := int(flags & epochIndexMask); {
		case index < len(epochs):
			epoch = epochs[index]
		case index > len(epochs):
			return nil, fmt.Errorf("packed entry has epoch index %d, expected at most %d", index, len(epochs))
		default:
			if epoch = r.take(slotOffset - epochOffset); index < epochIndexMask {
				epochs = append(epochs, epoch)
			}
		}
		slot := r.take(HeaderSize - slotOffset)
		if flags&flagLiteral != 0 {
			firstByte, size := r.take(1)[0], int(binary.BigEndian.Uint16(r.take(2)))
			if size < HeaderSize || size > MaxEntrySize {
				return nil, fmt.Errorf("packed entry has %d bytes, expected %d to %d", size, HeaderSize, MaxEntrySize)
			}
			datagram = append(append(make([]byte, 0, size), firstByte), make([]byte, HeaderSize-1)...)
			datagram = append(datagram, r.take(size-HeaderSize)...)
		} else if datagram = bytes.Clone(previous); datagram != nil {
			body, tag := getVariableRanges(datagram)
			copy(body, r.take(len(body)))
			copy(tag, r.take(len(tag)))
		} else {
			return nil, errors.New("the first packed entry is not literal")
		}
		copy(datagram[epochOffset:], epoch)
		copy(datagram[slotOffset:], slot)
		entries, previous = append(entries, Entry{datagram, flags&flagNoRoute != 0}), datagram
	}
	if r.isTruncated {
		return nil, errTruncatedEntry
	}
	return entries, nil
}

// fieldReader splits a body into fields.
type fieldReader struct {
	rest        []byte
	isTruncated bool
}

// take returns the next size bytes, or zeros if there are too few.
func (r *fieldReader) take(size int) (field []byte) {
	if len(r.rest) < size {
		r.rest, r.isTruncated = nil, true
		return make([]byte, size)
	}
	field, r.rest = r.rest[:size:size], r.rest[size:]
	return field
}
