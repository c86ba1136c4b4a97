package dispatch

import (
	"errors"
	"time"

	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter/internal/link"
	"fogsum.example/fogsum/meter/internal/membership"
	"fogsum.example/fogsum/meter/internal/outbox"
	"fogsum.example/fogsum/meter/internal/step"
)

var errWrongEpoch = errors.New("fog node holds another roster for the interval")

var finalEvents = map[wire.Status]step.EventKind{
	wire.StatusIncluded: step.EventAcked, wire.StatusExcluded: step.EventTooLate,
	wire.StatusWithheld: step.EventWithheld,
}

func (d *Dispatcher) handleAck(now step.Time, e *membership.Epoch, from source, ack wire.Ack, out *step.Output) error {
	if ack.Status == wire.StatusStatementStored { // Such an ack confirms nothing else.
		return d.Supply.HandleAck(ack.Interval)
	}
	n := e.Neighborhood
	// Ack.Leader is an index into the sender's route, which is the meter's only if the generations are equal.
	// The offsets are stored during a sync, which has fetched the route but sets n.Generation only at its end.
	hasRoute := ack.Generation == n.Generation || ack.Status == wire.StatusOffsetsStored
	if n.SetLeader(from.replica); int(ack.Leader) < len(n.Route.Replicas) && hasRoute {
		n.SetLeader(int(ack.Leader))
	}
	report := d.Outbox.FindEncrypted(e, ack.Interval)
	if ack.Status == wire.StatusPremature { // Such an ack confirms nothing else.
		if report == nil {
			return nil
		}
		return d.Outbox.ReturnToGate(report, out)
	}
	// Any other ack is a duplicate or a replay, whose schedule and generation may be outdated.
	isAwaited := d.Transmitter.AwaitsAck(n) || from.isForwarded && ack.PollDelay > 0
	isCurrent := report != nil || ack.Interval+1 >= d.GetOpenInterval(now) && isAwaited
	if err := d.observeLink(now, e, from, ack, isCurrent, out); err != nil {
		return err
	}
	if ack.Status == wire.StatusOffsetsStored {
		return d.Transmitter.HandleOffsetsStored(e)
	}
	if isCurrent {
		d.Rosters.GetSyncer(n).ObserveAck(now, ack, report != nil)
	}
	if err := d.settleIncluded(now, e, ack, out); err != nil {
		return err
	}
	if report = d.Outbox.FindEncrypted(e, ack.Interval); report != nil { // A removal has moved it.
		if ack.Status == wire.StatusExcluded {
			d.Anchors.HandleLateReport(n, from.replica, ack.Interval, out)
		}
		return d.applyStatus(now, report, ack, out)
	} else if ack.Status.IsFinal() {
		return d.settleReports(e, ack, out)
	}
	return nil
}

// observeLink applies what ack says of the meter's address, its schedule and its next poll.
func (d *Dispatcher) observeLink(
	now step.Time, e *membership.Epoch, from source, ack wire.Ack, isCurrent bool, out *step.Output,
) error {
	n, tick := e.Neighborhood, d.Link.GetTiming().Tick()
	if isCurrent {
		if err := d.Transmitter.ObserveAckAddress(n, ack, from.isForwarded); err != nil {
			return err
		}
	}
	endsUpload := ack.Status == wire.StatusOffsetsStored && e.HasUnsentOffsets
	if (isCurrent || endsUpload) && n == d.Directory.FindCurrent() {
		if err := d.Link.SetSchedule(link.Schedule{
			RoundTime: time.Duration(max(ack.RoundTime, 1)) * tick, SendDelay: time.Duration(ack.SendDelay) * tick,
			IsOverloaded: ack.IsOverloaded,
		}); err != nil {
			return err
		}
	}
	if isCurrent {
		d.Transmitter.SchedulePoll(now, e, from.replica, ack, tick, out)
	}
	return nil
}

// applyStatus handles the status in the ack of a pending report.
func (d *Dispatcher) applyStatus(now step.Time, report *outbox.Report, ack wire.Ack, out *step.Output) (err error) {
	e := report.GetEpoch()
	switch n := e.Neighborhood; {
	case ack.Status.IsFinal():
		if d.Transmitter.HandleFinalAck(now); ack.Generation == n.Generation {
			d.Directory.StoreConfirmation(n, ack.Interval)
		}
		err = d.settleReports(e, ack, out)
	case ack.Status == wire.StatusWrongEpoch:
		d.Rosters.GetSyncer(n).HandleWrongEpoch()
		err = d.Outbox.Settle(report, step.EventDropped, errWrongEpoch, out)
	case ack.Status == wire.StatusNeedOffsets:
		d.Transmitter.HandleNeedOffsets(now, report)
		return nil
	default:
		if ack.Status == wire.StatusReceipt {
			out.AddEvent(step.EventReceipted, ack.Interval, nil)
		}
		d.Transmitter.AwaitOutcome(now, e, ack)
	}
	d.Transmitter.PostponeRetriesForAck(now, ack.Status.IsFinal())
	return err
}

// settleIncluded applies ack.IncludedCount, which replaces the polls for those outcomes on an overloaded link.
func (d *Dispatcher) settleIncluded(now step.Time, e *membership.Epoch, ack wire.Ack, out *step.Output) error {
	if ack.IncludedCount == 0 {
		return nil
	}
	d.Transmitter.HandleFinalAck(now)
	return d.settleReports(e, wire.Ack{
		Interval: ack.Interval - uint32(ack.EarlierCount) - 1, Status: wire.StatusIncluded,
		EarlierCount: uint16(ack.IncludedCount) - 1,
	}, out)
}

// settleReports applies a final ack to each report of e that it covers.
func (d *Dispatcher) settleReports(e *membership.Epoch, ack wire.Ack, out *step.Output) error {
	for report := range d.Outbox.IterateNewestFirst {
		if report.GetEpoch() != e || ack.Interval-report.Interval > uint32(ack.EarlierCount) {
			continue
		}
		if ack.Status == wire.StatusIncluded { // The fog includes no report without its offsets.
			if err := d.Transmitter.HandleOffsetsStored(e); err != nil {
				return err
			}
		}
		if err := d.Outbox.Settle(report, finalEvents[ack.Status], nil, out); err != nil {
			return err
		}
	}
	return nil
}
