package wire

import (
	"encoding/binary"
	"fmt"

	"fogsum.example/fogsum/internal/protocol/slotset"
)

// AckSize is the length in bytes of an Ack without a set.
const AckSize = intervalSize + 2

// Status is what a fog node says of a Report or of Offsets.
type Status uint8

// The statuses of an Ack. The first three come from an outcome that the center has committed.
const (
	// StatusIncluded promises that the reading is in its interval's total, or that
	// the total is never published.
	StatusIncluded Status = 1
	// StatusExcluded means that the included set was fixed without the report.
	StatusExcluded Status = 2
	// StatusWithheld means that the interval has no total.
	StatusWithheld Status = 3
	// StatusPending promises nothing. The outcome is late, and the meter pauses its retries.
	StatusPending Status = 4
	// StatusReceipt is StatusPending, and means that a majority of the replicas has
	// fsynced the report.
	StatusReceipt Status = 5
	// StatusOffsetsStored answers Offsets. The Ack's Interval is 0.
	StatusOffsetsStored Status = 6
	// StatusNeedOffsets asks for the meter's Offsets, and then the report again.
	StatusNeedOffsets Status = 7
	// StatusWrongEpoch means that the header's epoch is not in force for the
	// interval, or that the slot is not enrolled for it.
	StatusWrongEpoch Status = 8
)

var statusNames = [...]string{
	StatusIncluded: "included", StatusExcluded: "excluded", StatusWithheld: "withheld", StatusPending: "pending",
	StatusReceipt: "receipt", StatusOffsetsStored: "offsets_stored", StatusNeedOffsets: "need_offsets",
	StatusWrongEpoch: "wrong_epoch",
}

func (s Status) isValid() bool { return s != 0 && int(s) < len(statusNames) }

func (s Status) String() string {
	if !s.isValid() {
		return fmt.Sprintf("status_%d", uint8(s))
	}
	return statusNames[s]
}

// ForSlot returns what the status of a whole total, with its included set, means for slot.
func (s Status) ForSlot(included slotset.Set, slot int) Status {
	if s == StatusIncluded && !included.Contains(slot) {
		return StatusExcluded
	}
	return s
}

// Ack tells a meter what has become of its Report or Offsets.
type Ack struct {
	Interval uint32
	Status   Status
	// Generation is the latest roster version plus the route version, modulo
	// 256. A meter that computes another value synchronizes its roster.
	Generation uint8
	// Included is present only in a multicast Ack with StatusIncluded.
	Included slotset.Set
}

// Append appends the encoded body to dst.
func (a Ack) Append(dst []byte) []byte {
	dst = append(binary.BigEndian.AppendUint32(dst, a.Interval), byte(a.Status), a.Generation)
	if len(a.Included) > 0 {
		dst = appendSlots(dst, a.Included)
	}
	return dst
}

// ParseAck decodes a body of TypeAck.
func ParseAck(body []byte) (ack Ack, err error) {
	if err := checkMinimumSize(TypeAck, body, AckSize); err != nil {
		return Ack{}, err
	}
	ack = Ack{Interval: binary.BigEndian.Uint32(body), Status: Status(body[4]), Generation: body[5]}
	if !ack.Status.isValid() {
		return Ack{}, fmt.Errorf("ack status %d is unknown", ack.Status)
	}
	if len(body) > AckSize {
		ack.Included, err = parseSlots(body[AckSize:])
	}
	return ack, err
}
