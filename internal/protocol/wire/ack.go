package wire

import (
	"encoding/binary"
	"fmt"

	"fogsum.example/fogsum/internal/protocol/slotset"
)

// AckSize is the length in bytes of an Ack.
const AckSize = intervalSize + 10

const sendDelayOffset = AckSize - 3

// MaxIncludedCount is the highest Ack.IncludedCount.
const MaxIncludedCount = 7

// Ack.Leader, Ack.IncludedCount and Ack.IsOverloaded share one byte.
const leaderMask, includedCountShift, flagOverloaded = 0x0f, 4, 0x80

// UnconfirmedGenerationMask is XORed into the generation by a fog node whose rosters may be outdated
// for the intervals that the generation would confirm.
const UnconfirmedGenerationMask = 0x80

// ResetGenerationStep is the amount by which the generation advances when a roster revokes an epoch, whose number it
// may reuse. Any other roster or route advances it by 1.
const ResetGenerationStep = 32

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
	// StatusPending promises nothing. The interval has no outcome, and the fog asks for what it lacks.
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
	// StatusPremature means that the interval is in the future, by the center's clock and by the other meters'.
	StatusPremature Status = 9
	// StatusStatementStored answers an Answer with NoSupply, and repeats its Interval. It says nothing of any report.
	StatusStatementStored Status = 10
)

var statusNames = [...]string{
	StatusIncluded: "included", StatusExcluded: "excluded", StatusWithheld: "withheld", StatusPending: "pending",
	StatusReceipt: "receipt", StatusOffsetsStored: "offsets_stored", StatusNeedOffsets: "need_offsets",
	StatusWrongEpoch: "wrong_epoch", StatusPremature: "premature", StatusStatementStored: "statement_stored",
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

// IsFinal reports whether s comes from an outcome.
func (s Status) IsFinal() bool { return s >= StatusIncluded && s <= StatusWithheld }

// Ack tells a meter what has become of its Report or Offsets, and when to send next.
type Ack struct {
	Interval uint32
	Status   Status
	// EarlierCount is the number of intervals just before Interval that have the same final
	// Status or, if Status is not final, that have no outcome either.
	EarlierCount uint16
	// Generation is the latest roster version plus the route version, modulo
	// 256. A meter that computes another value synchronizes its roster.
	Generation uint8
	// Leader is the index in the route of the replica to which the meter sends first.
	Leader uint8
	// IsOverloaded means that the first attempts behind a NAT take 1.5 RoundTime, and cannot meet the deadline. It and
	// IncludedCount are set only for a meter with CapabilityOverload.
	IsOverloaded bool
	// IncludedCount is the number of intervals, just before those of Interval and EarlierCount, that have
	// StatusIncluded.
	IncludedCount uint8
	// The remaining fields are in units of Timing.Tick. RoundTime is the time that the collector
	// needs for one report of each meter. Backoffs grow with it.
	RoundTime uint16
	// SendDelay is the time after a close at which the meter sends its report unasked.
	SendDelay uint16
	// PollDelay is the time after which the meter sends a Poll, or 0 for never.
	PollDelay uint8
}

// Append appends the encoded body to dst.
func (a Ack) Append(dst []byte) []byte {
	dst = append(binary.BigEndian.AppendUint32(dst, a.Interval), byte(a.Status))
	leader := a.Leader | a.IncludedCount<<includedCountShift | selectFlag(flagOverloaded, a.IsOverloaded)
	dst = append(binary.BigEndian.AppendUint16(dst, a.EarlierCount), a.Generation, leader)
	dst = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(dst, a.RoundTime), a.SendDelay)
	return append(dst, a.PollDelay)
}

// ParseAck decodes a body of TypeAck.
func ParseAck(body []byte) (Ack, error) {
	if err := checkExactSize(TypeAck, body, AckSize); err != nil {
		return Ack{}, err
	}
	ack := Ack{
		Interval: binary.BigEndian.Uint32(body), Status: Status(body[4]),
		EarlierCount: binary.BigEndian.Uint16(body[5:]), Generation: body[7], Leader: body[8] & leaderMask,
		IsOverloaded: body[8]&flagOverloaded != 0, IncludedCount: body[8] >> includedCountShift & MaxIncludedCount,
		RoundTime: binary.BigEndian.Uint16(body[9:]), SendDelay: binary.BigEndian.Uint16(body[sendDelayOffset:]),
		PollDelay: body[13],
	}
	if !ack.Status.isValid() {
		return Ack{}, fmt.Errorf("ack status %d is unknown", ack.Status)
	}
	return ack, nil
}
