// Package wire encodes the UDP datagrams between meters and fog nodes.
//
// Every routed datagram, in both directions, is header || body || tag. The tag covers
// header and body under the link key of the meter and the fog node. Each Type
// travels in one direction only, so a reflected datagram is never accepted.
// Integers are big-endian. Parsed byte slices alias their input.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"fogsum.example/fogsum/internal/crypto/keys"
)

const (
	// Version is the protocol version, in the high four bits of byte 0.
	Version = 3
	// HeaderSize is the length in bytes of an encoded Header.
	HeaderSize = 9
	// Overhead is the length in bytes of a datagram with an empty body.
	Overhead = HeaderSize + keys.TagSize
	// MaxDatagramSize is the largest UDP payload within the IPv6 minimum MTU.
	MaxDatagramSize = 1232
	// MaxBodySize is the length in bytes of the largest body.
	MaxBodySize = MaxDatagramSize - Overhead
)

const linkKeyLabel = "fogsum/v1/link"

// Errors of Split and ParseHeader. They are preallocated, because they are
// returned for unauthenticated traffic.
var (
	ErrSize    = fmt.Errorf("datagram length is not between %d and %d bytes", Overhead, MaxDatagramSize)
	ErrVersion = fmt.Errorf("datagram version is not %d", Version)
	ErrType    = errors.New("datagram type is unknown")
)

// Type identifies the body of a datagram, in the low four bits of byte 0.
type Type uint8

// The datagram types.
const (
	TypeReport        Type = 1  // meter to fog node: Report
	TypeAck           Type = 2  // fog node to meter: Ack
	TypeOffsets       Type = 3  // meter to fog node: Offsets
	TypeShareRequest  Type = 4  // fog node to meter: ShareRequest
	TypeShareResponse Type = 5  // meter to fog node: ShareResponse
	TypePoll          Type = 6  // meter to fog node: Poll
	TypeHandoff       Type = 7  // meter to its parent: Handoff
	TypeHandoffAck    Type = 8  // meter to its child: Handoff without reports
	TypeSyncRequest   Type = 9  // meter to fog node: see package rostersync
	TypeSyncReply     Type = 10 // fog node to meter: see package rostersync
	TypeReportRequest Type = 11 // fog node to meter: ReportRequest
	TypeAnswer        Type = 12 // meter to fog node: Answer
	TypeFetch         Type = 13 // fog node to head: Fetch

	TypeDiagnosisRequest  Type = 14 // fog node to meter
	TypeDiagnosisResponse Type = 15 // meter to fog node
)

var typeNames = [...]string{
	TypeReport: "report", TypeAck: "ack", TypeOffsets: "offsets",
	TypeShareRequest: "share_request", TypeShareResponse: "share_response",
	TypePoll: "poll", TypeHandoff: "handoff", TypeHandoffAck: "handoff_ack",
	TypeSyncRequest: "sync_request", TypeSyncReply: "sync_reply",
	TypeReportRequest: "report_request", TypeAnswer: "answer", TypeFetch: "fetch",
	TypeDiagnosisRequest: "diagnosis_request", TypeDiagnosisResponse: "diagnosis_response",
}

func (t Type) isValid() bool { return int(t) < len(typeNames) && typeNames[t] != "" }

// IsFromMeter reports whether datagrams of this type travel from a meter to a fog node.
func (t Type) IsFromMeter() bool {
	switch t {
	case TypeReport, TypeOffsets, TypeShareResponse, TypePoll, TypeSyncRequest, TypeAnswer, TypeDiagnosisResponse:
		return true
	default:
		return false
	}
}

func (t Type) String() string {
	if !t.isValid() {
		return fmt.Sprintf("type_%d", uint8(t))
	}
	return typeNames[t]
}

// Header names the meter that sends or receives a datagram. A datagram about an
// interval carries the epoch in force for that interval.
type Header struct {
	Type         Type
	Neighborhood uint32
	Epoch, Slot  uint16
}

// DeriveLinkKey returns the key that authenticates datagrams between a meter
// and a fog node, from the secret that their X25519 keys share.
func DeriveLinkKey(secret keys.Secret, deploymentID []byte, meter, fog keys.Public) keys.Symmetric {
	return secret.DeriveKey(linkKeyLabel, slices.Concat(deploymentID, meter[:], fog[:]))
}

// AppendHeader appends the encoding of h to dst.
func AppendHeader(dst []byte, h Header) []byte {
	dst = append(dst, Version<<4|byte(h.Type))
	dst = binary.BigEndian.AppendUint32(dst, h.Neighborhood)
	dst = binary.BigEndian.AppendUint16(dst, h.Epoch)
	return binary.BigEndian.AppendUint16(dst, h.Slot)
}

// AppendTag completes a datagram. untagged is exactly its header and body.
func AppendTag(untagged []byte, key *keys.Symmetric) []byte {
	tag := key.ComputeTag(untagged)
	return append(untagged, tag[:]...)
}

// ParseHeader splits a datagram without its tag into header and body.
func ParseHeader(untagged []byte) (header Header, body []byte, err error) {
	if len(untagged) < HeaderSize || len(untagged) > HeaderSize+MaxBodySize {
		return Header{}, nil, ErrSize
	}
	if untagged[0]>>4 != Version {
		return Header{}, nil, ErrVersion
	}
	header = Header{
		Type:         Type(untagged[0] & 0x0f),
		Neighborhood: binary.BigEndian.Uint32(untagged[1:]),
		Epoch:        binary.BigEndian.Uint16(untagged[5:]),
		Slot:         binary.BigEndian.Uint16(untagged[7:]),
	}
	if !header.Type.isValid() {
		return Header{}, nil, ErrType
	}
	return header, slices.Clip(untagged[HeaderSize:]), nil
}

// Split returns the header and body of a datagram. It does not authenticate
// them: the header selects the key for Verify.
func Split(datagram []byte) (header Header, body []byte, err error) {
	return ParseHeader(StripTag(datagram))
}

// StripTag returns datagram without its last keys.TagSize bytes.
func StripTag(datagram []byte) []byte {
	return slices.Clip(datagram[:max(0, len(datagram)-keys.TagSize)])
}

// Verify reports whether the tag of datagram is valid under key.
func Verify(datagram []byte, key *keys.Symmetric) bool {
	untagged := StripTag(datagram)
	return len(datagram) >= Overhead && key.VerifyTag(untagged, keys.Tag(datagram[len(untagged):]))
}
