package wire

import (
	"encoding/binary"
	"fmt"
	"time"
)

const (
	intervalSize = 4
	nonceSize    = 8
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

// GetReportSize returns the length of a datagram with a Report or a ShareResponse.
func GetReportSize(payloadSize int) int { return Overhead + intervalSize + payloadSize }

// ParseReport decodes a body of TypeReport. The scheme fixes the payload length.
func ParseReport(body []byte) (Report, error) {
	if err := checkMinimumSize(TypeReport, body, intervalSize+1); err != nil {
		return Report{}, err
	}
	return Report{Interval: binary.BigEndian.Uint32(body), Payload: body[intervalSize:]}, nil
}

// Offsets carries a meter's public share offsets for one epoch.
type Offsets struct {
	Payload []byte
}

// Append appends the encoded body to dst.
func (o Offsets) Append(dst []byte) []byte { return append(dst, o.Payload...) }

// ParseOffsets decodes a body of TypeOffsets. The scheme fixes the payload length.
func ParseOffsets(body []byte) (Offsets, error) {
	return Offsets{Payload: body}, checkMinimumSize(TypeOffsets, body, 1)
}

// ShareResponse is a holder's answer to a ShareRequest.
type ShareResponse struct {
	Interval uint32
	Value    []byte
}

// Append appends the encoded body to dst.
func (r ShareResponse) Append(dst []byte) []byte {
	return append(binary.BigEndian.AppendUint32(dst, r.Interval), r.Value...)
}

// ParseShareResponse decodes a body of TypeShareResponse. The scheme fixes the
// value length.
func ParseShareResponse(body []byte) (ShareResponse, error) {
	if err := checkMinimumSize(TypeShareResponse, body, intervalSize+1); err != nil {
		return ShareResponse{}, err
	}
	return ShareResponse{Interval: binary.BigEndian.Uint32(body), Value: body[intervalSize:]}, nil
}

// Poll tells a fog node the address of a holder. The reply is a ShareRequest if a recovery
// needs one, or behind a NAT an Ack if Interval has its outcome.
type Poll struct {
	Interval uint32
}

// Append appends the encoded body to dst.
func (p Poll) Append(dst []byte) []byte { return binary.BigEndian.AppendUint32(dst, p.Interval) }

// ParsePoll decodes a body of TypePoll.
func ParsePoll(body []byte) (Poll, error) {
	if err := checkExactSize(TypePoll, body, intervalSize); err != nil {
		return Poll{}, err
	}
	return Poll{Interval: binary.BigEndian.Uint32(body)}, nil
}

// Probe tests a fog node's meter link. A meter answers it at once with a ProbeReply.
type Probe struct {
	Nonce uint64
}

// Append appends the encoded body to dst.
func (p Probe) Append(dst []byte) []byte { return binary.BigEndian.AppendUint64(dst, p.Nonce) }

// ParseProbe decodes a body of TypeProbe.
func ParseProbe(body []byte) (Probe, error) {
	if err := checkExactSize(TypeProbe, body, nonceSize); err != nil {
		return Probe{}, err
	}
	return Probe{Nonce: binary.BigEndian.Uint64(body)}, nil
}

// ProbeReplySize is the length in bytes of an encoded ProbeReply.
const ProbeReplySize = nonceSize + 8

// ProbeReply answers a Probe.
type ProbeReply struct {
	Nonce uint64
	// Time is the meter's wall clock, in whole milliseconds.
	Time time.Time
}

// Append appends the encoded body to dst.
func (r ProbeReply) Append(dst []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(dst, r.Nonce), uint64(r.Time.UnixMilli()))
}

// ParseProbeReply decodes a body of TypeProbeReply.
func ParseProbeReply(body []byte) (ProbeReply, error) {
	if err := checkExactSize(TypeProbeReply, body, ProbeReplySize); err != nil {
		return ProbeReply{}, err
	}
	unixMs := int64(binary.BigEndian.Uint64(body[nonceSize:]))
	return ProbeReply{Nonce: binary.BigEndian.Uint64(body), Time: time.UnixMilli(unixMs)}, nil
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
