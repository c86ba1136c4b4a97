package wire

import (
	"encoding/binary"
	"fmt"
)

const (
	intervalSize = 4
	sequenceSize = 4
)

// Report carries a meter's masked, encrypted reading for one interval.
type Report struct {
	Interval uint32
	Payload  []byte
}

// Append appends the encoded body to dst.
func (r Report) Append(dst []byte) []byte {
	return append(binary.BigEndian.AppendUint32(dst, r.Interval), r.Payload...)
}

// GetReportSize returns the length of a datagram with a Report.
func GetReportSize(payloadSize int) int { return Overhead + intervalSize + payloadSize }

// ParseReport decodes a body of TypeReport. The scheme fixes the payload length.
func ParseReport(body []byte) (Report, error) {
	if err := checkMinimumSize(TypeReport, body, intervalSize+1); err != nil {
		return Report{}, err
	}
	return Report{Interval: binary.BigEndian.Uint32(body), Payload: body[intervalSize:]}, nil
}

// ContextPrefixSize is the length in bytes of Offsets.ContextPrefix.
const ContextPrefixSize = 8

// Offsets carries a meter's public share offsets for one epoch.
type Offsets struct {
	Payload []byte
	// ContextPrefix is the start of the epoch's context. It tells the epoch from a revoked one with its number.
	ContextPrefix [ContextPrefixSize]byte
}

// Append appends the encoded body to dst.
func (o Offsets) Append(dst []byte) []byte {
	return append(append(dst, o.Payload...), o.ContextPrefix[:]...)
}

// ParseOffsets decodes a body of TypeOffsets. The scheme fixes the payload length.
func ParseOffsets(body []byte) (Offsets, error) {
	if err := checkMinimumSize(TypeOffsets, body, 1+ContextPrefixSize); err != nil {
		return Offsets{}, err
	}
	size := len(body) - ContextPrefixSize
	return Offsets{Payload: body[:size], ContextPrefix: [ContextPrefixSize]byte(body[size:])}, nil
}

// ShareResponse is a holder's answer to a ShareRequest.
type ShareResponse struct {
	Sequence, Interval uint32
	Value              []byte
}

// Append appends the encoded body to dst.
func (r ShareResponse) Append(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint32(dst, r.Sequence)
	return append(binary.BigEndian.AppendUint32(dst, r.Interval), r.Value...)
}

// GetShareResponseSize returns the length of a datagram with a ShareResponse.
func GetShareResponseSize(valueSize int) int { return sequenceSize + GetReportSize(valueSize) }

// ParseShareResponse decodes a body of TypeShareResponse. The scheme fixes the
// value length.
func ParseShareResponse(body []byte) (ShareResponse, error) {
	if err := checkMinimumSize(TypeShareResponse, body, sequenceSize+intervalSize+1); err != nil {
		return ShareResponse{}, err
	}
	return ShareResponse{
		Sequence: binary.BigEndian.Uint32(body), Interval: binary.BigEndian.Uint32(body[sequenceSize:]),
		Value: body[sequenceSize+intervalSize:],
	}, nil
}

// Poll asks for an Ack of Interval, and shows the fog node where to reach the meter.
type Poll struct {
	Interval uint32
}

// IsKeepalive reports whether the poll only opens a NAT's binding, and gets no Ack.
func (p Poll) IsKeepalive() bool { return p.Interval == 0 }

// Append appends the encoded body to dst.
func (p Poll) Append(dst []byte) []byte { return binary.BigEndian.AppendUint32(dst, p.Interval) }

// ParsePoll decodes a body of TypePoll.
func ParsePoll(body []byte) (Poll, error) {
	if err := checkExactSize(TypePoll, body, intervalSize); err != nil {
		return Poll{}, err
	}
	return Poll{Interval: binary.BigEndian.Uint32(body)}, nil
}

func checkExactSize(bodyType Type, body []byte, expectedSize int) error {
	if len(body) != expectedSize {
		return fmt.Errorf("%s body has %d bytes, expected %d", bodyType, len(body), expectedSize)
	}
	return nil
}

func checkMinimumSize(bodyType Type, body []byte, minimumSize int) error {
	if len(body) < minimumSize {
		return fmt.Errorf("%s body has %d bytes, expected at least %d", bodyType, len(body), minimumSize)
	}
	return nil
}
