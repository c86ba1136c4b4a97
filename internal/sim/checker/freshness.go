package checker

import (
	"cmp"
	"fmt"

	"fogsum.example/fogsum/internal/sim/record"
	"fogsum.example/fogsum/internal/sim/scenario"
)

// The reasons for withholding that a fault can justify.
const (
	reasonDropout      = "dropout"
	reasonTooFewMeters = "too_few_meters"
	reasonExpired      = "expired"
	reasonUndecodable  = "undecodable"
	reasonUntested     = "untested"
)

func isBelowFloorReason(reason string) bool {
	return reason == reasonDropout || reason == reasonTooFewMeters
}

// verdict is a result, judged with the faults of the run.
type verdict struct {
	*record.Result
	enrolledCount int
	closeMs       int64
	// isReadyInTime holds if the total was ready by the midpoint between cutoff and deadline.
	isReadyInTime bool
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
		Result: result, enrolledCount: neighborhood.MeterCount, closeMs: closeMs, isReadyInTime: readyInTime,
		eligible:       readyInTime && history.hasMajority(replicas, window),
		onTime:         result.Status == record.StatusPublished && observedMs <= window.endMs,
		faultedReplica: history.countNodes(replicas, func(o outage) bool { return o.overlaps(window) }) > 0,
	}
	v.violation = cmp.Or(checkFinalOutcome(history, neighborhood, v), checkEndState(r, history, neighborhood, v),
		checkDeadline(history, neighborhood, v, window), checkUntested(history, neighborhood, v))
	return v
}

// checkFinalOutcome requires a fault that explains a final withholding, or an excluded report with a receipt.
func checkFinalOutcome(history *faultHistory, neighborhood *record.Neighborhood, v verdict) *record.Violation {
	if v.ObservedMs == nil {
		return nil
	}
	unsettled := period{v.closeMs, *v.ObservedMs}
	hasCorruptReports := func(window period) bool {
		return len(history.listMeterFaults(neighborhood, window, scenario.CorruptReports)) > 0
	}
	switch {
	case v.Status == record.StatusPublished:
		if v.ReceiptedIncludedCount < v.ReceiptedCount && !hasCorruptReports(period{0, unsettled.endMs}) &&
			history.areReceiptsDurable(history.listReplicas(neighborhood, v.closeMs), unsettled) {
			return new(newViolation(v.Result, ReceiptedReadingMissing,
				"%d of the %d reports with a receipt by the cutoff are included",
				v.ReceiptedIncludedCount, v.ReceiptedCount))
		}
	case isBelowFloorReason(v.Reason) || v.Reason == reasonExpired:
		// checkOutcomeTime requires that it has expired.
	case v.Reason != reasonUndecodable || !hasCorruptReports(unsettled):
		return new(newViolation(v.Result, WronglyWithheld, "no fault explains the reason %q", v.Reason))
	}
	return nil
}

// checkUntested requires a fault that explains a wait for tests.
func checkUntested(history *faultHistory, neighborhood *record.Neighborhood, v verdict) *record.Violation {
	window := period{0, getTime(v.WithheldMs)}
	if v.IsUntested &&
		len(history.listMeterFaults(neighborhood, window, scenario.CorruptReports, scenario.WrongHolders)) == 0 {
		return new(newViolation(v.Result, WronglyWithheld, "no fault explains the reason %q", reasonUntested))
	}
	return nil
}

// checkEndState judges a total without a final outcome by the last deadline's length of the run.
func checkEndState(r *run, history *faultHistory, neighborhood *record.Neighborhood, v verdict) *record.Violation {
	window := period{max(v.closeMs, r.usage.EndMs-r.topology.DeadlineMs), never}
	switch {
	case v.ObservedMs != nil:
	case getTime(v.ReadyMs) <= window.startMs && canMeetFloor(history, neighborhood, v, window):
		if history.canPublish(neighborhood, window) {
			return new(newViolation(v.Result, LostTotal,
				"%s at the end of the run, although %d of %d readings, the servers and the holders were available",
				v.Status, v.AvailableCount, neighborhood.MeterCount))
		}
	case v.WithheldMs == nil && v.ReadyMs == nil && history.hasServers(neighborhood, window):
		return new(newViolation(v.Result, NeverSettled,
			"below the privacy floor and never withheld, although the replicas and the center were available"))
	}
	return nil
}

// checkDeadline requires a final outcome by the end of window if the total was ready in time,
// and otherwise accepts a provisional one too.
func checkDeadline(
	history *faultHistory, neighborhood *record.Neighborhood, v verdict, window period,
) *record.Violation {
	expected, firstReadMs := "published", getTime(v.ObservedMs)
	if !v.isReadyInTime || !canMeetFloor(history, neighborhood, v, window) {
		expected, firstReadMs = "published or withheld", min(firstReadMs, getTime(v.WithheldMs))
	}
	needsHolders := getTime(v.ReadyMs) <= window.endMs
	if firstReadMs <= window.endMs || !history.hasServers(neighborhood, window) ||
		needsHolders && !history.hasThreshold(neighborhood, window) {
		return nil
	}
	actual := "never"
	if firstReadMs != never {
		actual = fmt.Sprintf("%d ms after the close", firstReadMs-v.closeMs)
	}
	return new(newViolation(v.Result, LateOutcome, "%s %s, expected within %d ms",
		expected, actual, window.endMs-v.closeMs))
}

// canMeetFloor reports whether enough readings remain without those of meters that went dark after
// the close and were dark during window. Such a reading was available, and may never have been sent.
func canMeetFloor(history *faultHistory, neighborhood *record.Neighborhood, v verdict, window period) bool {
	darkCount := 0
	for _, fault := range history.listMeterFaults(neighborhood, window, scenario.DisconnectingActions...) {
		if fault.StartMs > v.closeMs {
			darkCount += fault.MeterCount
		}
	}
	return max(v.ReceiptedCount, v.AvailableCount-darkCount) >= CountRequired(neighborhood.MeterCount)
}
