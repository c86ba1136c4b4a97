package wire

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

const (
	// MaxGroupCount bounds the groups of one QueryShares.
	MaxGroupCount = 32
	// DiagnosisResponseOverhead is the length of a datagram with an empty DiagnosisResponse.
	DiagnosisResponseOverhead = Overhead + requestIDSize

	requestIDSize              = 8
	diagnosisRequestPrefixSize = 1 + requestIDSize + 8 + 4 + 2
)

// Query is what a DiagnosisRequest asks for.
type Query uint8

// The queries. QueryShares and QueryConfirmation go to a holder, and the others to any meter.
const (
	// QueryDiagnostic asks for the diagnostic at Interval and NonceHash, and for the commitment
	// of the range proof for the report of Interval. It must not reveal Nonce.
	QueryDiagnostic Query = iota + 1
	// QueryDiagnosticAndOffsets also asks for the meter's per-epoch share offsets.
	QueryDiagnosticAndOffsets
	// QueryPadDigests asks for the digests of the meter's pads at Interval and Nonce.
	QueryPadDigests
	// QueryShares asks for the response at Interval and Nonce for each of ListGroups.
	QueryShares
	// QueryConfirmation asks a holder that has answered for Interval and Slots to compute that
	// answer again, and to repeat it if it is the same. With empty Slots it asks for the set that the holder has
	// answered for. A holder with earlier firmware responds to that as if it had not answered.
	QueryConfirmation
	// QueryOpening asks for the opening of the range proof at Interval and Nonce.
	QueryOpening
)

// DiagnosisRequest asks a meter for a value that reveals no reading.
type DiagnosisRequest struct {
	Query Query
	// The response echoes ID, which names the question, and Sequence, which names this attempt.
	ID, Sequence uint32
	Nonce        uint64
	Interval     uint32
	GroupSize    int

	// A request ends with at most one of the following fields, which Query selects.
	NonceHash [sha256.Size]byte
	// Grant is the meter's sealed scale seed, in QueryPadDigests.
	Grant []byte
	// Slots is in the queries for a holder.
	Slots slotset.Set
}

// Append appends the encoded body to dst.
func (r DiagnosisRequest) Append(dst []byte) []byte {
	dst = appendRequestID(append(dst, byte(r.Query)), r.ID, r.Sequence)
	dst = binary.BigEndian.AppendUint64(dst, r.Nonce)
	dst = binary.BigEndian.AppendUint32(dst, r.Interval)
	dst = binary.BigEndian.AppendUint16(dst, uint16(r.GroupSize))
	if r.Query == QueryDiagnostic || r.Query == QueryDiagnosticAndOffsets {
		return append(dst, r.NonceHash[:]...)
	}
	return append(append(dst, r.Grant...), r.Slots...)
}

func appendRequestID(dst []byte, id, sequence uint32) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(dst, id), sequence)
}

// SetDiagnosisSequence sets the Sequence of an encoded DiagnosisRequest.
func SetDiagnosisSequence(body []byte, sequence uint32) {
	binary.BigEndian.PutUint32(body[5:], sequence)
}

// ParseDiagnosisRequest decodes a body of TypeDiagnosisRequest.
func ParseDiagnosisRequest(body []byte) (DiagnosisRequest, error) {
	if err := checkMinimumSize(TypeDiagnosisRequest, body, diagnosisRequestPrefixSize); err != nil {
		return DiagnosisRequest{}, err
	}
	r := DiagnosisRequest{
		Query: Query(body[0]), ID: binary.BigEndian.Uint32(body[1:]), Sequence: binary.BigEndian.Uint32(body[5:]),
		Nonce: binary.BigEndian.Uint64(body[9:]), Interval: binary.BigEndian.Uint32(body[17:]),
		GroupSize: int(binary.BigEndian.Uint16(body[21:])),
	}
	argument := body[diagnosisRequestPrefixSize:]
	expectedSize := len(argument)
	switch r.Query {
	case QueryDiagnostic, QueryDiagnosticAndOffsets:
		copy(r.NonceHash[:], argument)
		expectedSize = len(r.NonceHash)
	case QueryPadDigests:
		r.Grant = argument
	case QueryShares, QueryConfirmation:
		r.Slots = argument
	case QueryOpening:
		expectedSize = 0
	default:
		return DiagnosisRequest{}, fmt.Errorf("diagnosis query %d is unknown", r.Query)
	}
	if len(argument) != expectedSize {
		return DiagnosisRequest{}, fmt.Errorf("diagnosis query %d has an argument of %d bytes, expected %d",
			r.Query, len(argument), expectedSize)
	}
	if r.Query == QueryShares && (r.GroupSize == 0 || r.Slots.Count() > MaxGroupCount*r.GroupSize) {
		return DiagnosisRequest{},
			fmt.Errorf("diagnosis request has %d slots in groups of %d, expected at most %d groups",
				r.Slots.Count(), r.GroupSize, MaxGroupCount)
	}
	return r, nil
}

// GetChallenge returns the challenge of a query that has a Nonce.
func (r DiagnosisRequest) GetChallenge() scheme.Challenge {
	return scheme.Challenge{Interval: r.Interval, Nonce: r.Nonce}
}

// ListGroups splits Slots, in ascending order, into groups of GroupSize. The last may be smaller.
func (r DiagnosisRequest) ListGroups() (groups []slotset.Set) {
	for slots := range slices.Chunk(slices.Collect(r.Slots.All()), r.GroupSize) {
		groups = append(groups, slotset.New(slots...))
	}
	return groups
}

// DiagnosisResponse answers a DiagnosisRequest.
type DiagnosisResponse struct {
	ID, Sequence uint32
	// Payload is empty if the meter cannot answer.
	Payload []byte
}

// Append appends the encoded body to dst.
func (r DiagnosisResponse) Append(dst []byte) []byte {
	return append(appendRequestID(dst, r.ID, r.Sequence), r.Payload...)
}

// ParseDiagnosisResponse decodes a body of TypeDiagnosisResponse.
func ParseDiagnosisResponse(body []byte) (DiagnosisResponse, error) {
	if err := checkMinimumSize(TypeDiagnosisResponse, body, requestIDSize); err != nil {
		return DiagnosisResponse{}, err
	}
	return DiagnosisResponse{
		ID: binary.BigEndian.Uint32(body), Sequence: binary.BigEndian.Uint32(body[4:]), Payload: body[requestIDSize:],
	}, nil
}
