package transmit

import (
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter/internal/link"
	"fogsum.example/fogsum/meter/internal/membership"
	"fogsum.example/fogsum/meter/internal/outbox"
	"fogsum.example/fogsum/meter/internal/state"
	"fogsum.example/fogsum/meter/internal/step"
)

// SendOffsets transmits the share offsets of e, if they are unsent and due.
func (t *Transmitter) SendOffsets(now step.Time, e *membership.Epoch, out *step.Output) {
	if !e.HasUnsentOffsets {
		return
	}
	blocksReport := t.outbox.HasReport(func(report *outbox.Report) bool { return report.GetEpoch() == e })
	if !blocksReport && t.GetOpenInterval(now) >= e.GetEnd() {
		e.HasUnsentOffsets = false // A later need_offsets reply sets it again.
		return
	}
	if !t.link.ExpireOrArmSetup(now, &e.OffsetsTimer, blocksReport || t.directory.CountEnrolledEpochs() == 1) {
		return
	}
	payload := t.Store.Get(state.KindOffsets, e.GetID())
	offsets := wire.Offsets{Payload: payload, ContextPrefix: [wire.ContextPrefixSize]byte(e.Context[:])}
	untagged := offsets.Append(link.StartDatagram(e.MakeHeader(wire.TypeOffsets), len(payload)+wire.ContextPrefixSize))
	t.link.Send(e.Neighborhood, t.link.StartSetupAttempt(now, &e.OffsetsTimer, e.Neighborhood), untagged, out)
}

// HandleNeedOffsets follows the reply need_offsets to report.
func (t *Transmitter) HandleNeedOffsets(now step.Time, report *outbox.Report) {
	// Offsets that were sent along with this attempt may still be in flight.
	if e := report.GetEpoch(); !e.HasUnsentOffsets || e.OffsetsTimer.AttemptCount > step.FastAttemptCount {
		e.HasUnsentOffsets, e.OffsetsTimer = true, step.SetupTimer{}
	}
	// Until the offsets are stored, each retry of the report would only take their airtime.
	report.NeedsOffsets, t.retries.Due = true, now.Monotonic+t.link.GetTiming().MaxBackoff()
}

// HandleOffsetsStored ends the upload of the offsets of e, and makes the reports that waited for them due.
func (t *Transmitter) HandleOffsetsStored(e *membership.Epoch) error {
	if !e.HasUnsentOffsets {
		return nil
	}
	e.HasUnsentOffsets = false
	for report := range t.outbox.IterateOldestFirst {
		if report.GetEpoch() == e && report.NeedsOffsets {
			report.Apply(outbox.OffsetsStored)
			report.NeedsOffsets, report.Due = false, 0
			t.ResetRetries()
		}
	}
	return t.Store.Commit(state.KindOffsetsUnsent.MakeDeletion(e.GetID()))
}
