package outbox

import (
	"time"

	"fogsum.example/fogsum/meter/internal/membership"
)

// Stage is how far a report is known to have come. Only Report.Apply changes it. A report leaves the outbox from
// any stage, by Outbox.Settle or Outbox.ReturnToGate.
type Stage uint8

const (
	// AwaitingRoster means that the reading is not encrypted, because no confirmed epoch covers its interval.
	AwaitingRoster Stage = iota
	// Encrypted means that the payload is durable, and has not been sent since the start.
	Encrypted
	// Sent means that the report has left the meter, and may be lost.
	Sent
	// Known means that the fog has the report, or will ask for it. A poll then replaces a retry.
	Known
)

// Event is an input of Report.Apply.
type Event uint8

const (
	// encryption follows the commit of the payload.
	encryption Event = iota
	// Transmission follows a datagram or a handoff with the report.
	Transmission
	// Acknowledgment follows an ack without an outcome.
	Acknowledgment
	// OffsetsStored follows the ack of the share offsets, without which the fog has refused the report.
	OffsetsStored
)

// nextStages is indexed by the event, and then by the stage.
var nextStages = [...][Known + 1]Stage{
	encryption:     {AwaitingRoster: Encrypted, Encrypted: Encrypted, Sent: Sent, Known: Known},
	Transmission:   {Encrypted: Sent, Sent: Sent, Known: Known},
	Acknowledgment: {Encrypted: Known, Sent: Known, Known: Known},
	OffsetsStored:  {Encrypted: Encrypted, Sent: Sent, Known: Sent},
}

// Report is a reading that has passed the gate, and is neither acked nor given up.
type Report struct {
	Interval uint32
	stage    Stage
	// NeedsOffsets is true if the reply to the last attempt was need_offsets.
	NeedsOffsets bool
	// epoch is nil exactly in the stage AwaitingRoster.
	epoch *membership.Epoch
	// Due is the time from which package transmit sends the report unasked.
	Due time.Duration
}

// GetStage returns the stage of r.
func (r *Report) GetStage() Stage { return r.stage }

// GetEpoch returns the epoch under which r is encrypted, or nil.
func (r *Report) GetEpoch() *membership.Epoch { return r.epoch }

// Apply makes the transition for event.
func (r *Report) Apply(event Event) { r.stage = nextStages[event][r.stage] }

// NewReport returns a report whose record is committed. e is nil if that record has no payload.
func NewReport(interval uint32, e *membership.Epoch) Report {
	report := Report{Interval: interval}
	report.setEpoch(e)
	return report
}

func (r *Report) setEpoch(e *membership.Epoch) {
	if r.epoch = e; e != nil {
		r.Apply(encryption)
	}
}
