package checker

import (
	"fogsum.example/fogsum/internal/sim/record"
	"fogsum.example/fogsum/internal/sim/scenario"
)

// The reasons for withholding that a fault can justify.
const (
	reasonDropout      = "dropout"
	reasonTooFewMeters = "too_few_meters"
	reasonExpired      = "expired"
	reasonUndecodable  = "undecodable"
)

// verdict is a result, judged with the faults of the run.
type verdict struct {
	*record.Result
	enrolledCount int
	closeMs       int64
	eligible      bool
	onTime        bool
	// faultedReplica is set if a replica had an outage between close and deadline.
	faultedReplica bool
	violation      *record.Violation
}

// evaluateFreshness checks one total against the freshness promise. A late
// eligible total always lowers on_time_fraction, and is also a violation if the
// center and the share holders were available.
func evaluateFreshness(
	r *run, history *faultHistory, neighborhood *record.Neighborhood, result *record.Result,
) verdict {
	topology := &r.topology
	closeMs := topology.IntervalCloseMs[result.Interval]
	window := period{closeMs, closeMs + topology.DeadlineMs}
	replicas := history.listReplicas(neighborhood, closeMs)
	observedMs := getTime(result.ObservedMs)
	readyInTime := getTime(result.ReadyMs) <= closeMs+(topology.CutoffMs+topology.DeadlineMs)/2
	v := verdict{
		Result: result, enrolledCount: neighborhood.MeterCount, closeMs: closeMs,
		eligible:       readyInTime && history.hasMajority(replicas, window),
		onTime:         result.Status == record.StatusPublished && observedMs <= window.endMs,
		faultedReplica: history.countNodes(replicas, func(o outage) bool { return o.overlaps(window) }) > 0,
	}
	// A total that becomes ready between the midpoint and the deadline may be
	// withheld, or published after the deadline.
	hasDeadline := readyInTime || getTime(result.ReadyMs) > window.endMs
	switch {
	case result.Status == record.StatusWithheld &&
		!isWithholdingJustified(r, history, neighborhood, result, readyInTime):
		v.violation = new(newViolation(result, WronglyWithheld,
			"withheld as %q although %d of %d readings were available",
			result.Reason, result.AvailableCount, neighborhood.MeterCount))
	case result.Status == record.StatusPublished && result.ReceiptedIncludedCount < result.ReceiptedCount &&
		history.areReceiptsDurable(replicas, period{closeMs, observedMs}) &&
		len(history.listMeterFaults(neighborhood, period{0, observedMs}, scenario.CorruptReports)) == 0:
		v.violation = new(newViolation(result, ReceiptedReadingMissing,
			"%d of the %d reports with a receipt by the cutoff are included",
			result.ReceiptedIncludedCount, result.ReceiptedCount))
	case observedMs <= window.endMs:
	case result.Status == record.StatusPending:
		finalWindow := period{max(closeMs, r.usage.EndMs-topology.DeadlineMs), never}
		if (hasDeadline && history.canPublish(neighborhood, window)) || history.canPublish(neighborhood, finalWindow) {
			v.violation = new(newViolation(result, NeverSettled,
				"no outcome by the end of the run, although replicas, center and holders were available"))
		}
	case hasDeadline && history.canPublish(neighborhood, window):
		v.violation = new(newViolation(result, LateOutcome, "%s %d ms after the close, expected at most %d ms",
			result.Status, observedMs-closeMs, topology.DeadlineMs))
	}
	return v
}

func isWithholdingJustified(
	r *run, history *faultHistory, neighborhood *record.Neighborhood, result *record.Result, readyInTime bool,
) bool {
	unsettled := period{r.topology.GetCloseMs(result.Interval), *result.ObservedMs}
	switch result.Reason {
	case reasonExpired:
		return true // checkOutcomeTime judges it
	case reasonUndecodable:
		return len(history.listMeterFaults(neighborhood, unsettled, scenario.CorruptReports)) > 0
	case reasonDropout, reasonTooFewMeters:
	default:
		return false
	}
	if !readyInTime {
		return true
	}
	// A meter that went dark before its report was delivered is a dropout, although its reading was available.
	darkCount := 0
	for _, fault := range history.listMeterFaults(neighborhood, unsettled, scenario.MetersDark, scenario.MetersReboot) {
		if fault.StartMs > unsettled.startMs {
			darkCount += fault.MeterCount
		}
	}
	return max(result.AckedCount, result.ReceiptedCount,
		result.AvailableCount-darkCount) < countRequired(neighborhood.MeterCount)
}
