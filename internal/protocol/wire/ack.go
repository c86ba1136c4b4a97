package wire

import (
	"encoding/binary"
	"fmt"
)

const ackSize = intervalSize + 2

// Status is a fog node's answer to a Report or to Offsets.
type Status uint8

// The statuses of an Ack.
const (
	// StatusAcked promises that the reading is in its interval's total, or that
	// the total is never published.
	StatusAcked Status = 1
	// StatusTooLate means that the included set was fixed without the report.
	StatusTooLate Status = 2
	// StatusNeedOffsets asks for the meter's Offsets, and then the report again.
	StatusNeedOffsets Status = 3
	// StatusWrongEpoch means that the header's epoch is not in force for the
	// interval, or that the slot is not enrolled for it.
	StatusWrongEpoch Status = 4
	// StatusDeferred promises nothing: the meter retries at its maximum backoff.
	StatusDeferred Status = 5
	// StatusOffsetsStored answers Offsets. The Ack's Interval is 0.
	StatusOffsetsStored Status = 6
)

var statusNames = [...]string{
	StatusAcked: "acked", StatusTooLate: "too_late", StatusNeedOffsets: "need_offsets",
	StatusWrongEpoch: "wrong_epoch", StatusDeferred: "deferred", StatusOffsetsStored: "offsets_stored",
}

func (s Status) isValid() bool { return s != 0 && int(s) < len(statusNames) }

func (s Status) String() string {
	if !s.isValid() {
		return fmt.Sprintf("status_%d", uint8(s))
	}
	return statusNames[s]
}

// Ack answers a Report or Offsets. Its encoding is
// Interval || Leader<<4|Status || Generation.
type Ack struct {
	Interval uint32
	Status   Status
	// Leader is the index in the route of the view's leader, at most 15.
	Leader uint8
	// Generation is the latest roster version plus the route version, modulo
	// 256. A meter that computes another value synchronizes its roster.
	Generation uint8
}

// Append appends the encoded body to dst.
func (a Ack) Append(dst []byte) []byte {
	return append(binary.BigEndian.AppendUint32(dst, a.Interval), a.Leader<<4|byte(a.Status), a.Generation)
}

// ParseAck decodes a body of TypeAck.
func ParseAck(body []byte) (Ack, error) {
	if err := checkExactSize(TypeAck, body, ackSize); err != nil {
		return Ack{}, err
	}
	ack := Ack{
		Interval: binary.BigEndian.Uint32(body), Status: Status(body[4] & 0x0f), Leader: body[4] >> 4,
		Generation: body[5],
	}
	if !ack.Status.isValid() {
		return Ack{}, fmt.Errorf("ack status %d is unknown", ack.Status)
	}
	return ack, nil
}
