// Package total owns one neighborhood's total of one interval, from its close until the center has settled it: the set
// of reports, their aggregate, the state, the seal policy and the recovery. It does no I/O, and its times are
// monotonic.
//
// The table in state.go has every transition. Total.Advance decides those that depend on time, with DecideSeal for the
// seal, and returns what to send to the center. Total.CheckInvariants states what holds between any two calls.
//
// No guess here is final. A wrong one leaves a meter out of a total, or delays the total.
package total

import (
	"time"

	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/fog/rostercache"
	"fogsum.example/fogsum/internal/fog/wakeup"
	"fogsum.example/fogsum/internal/protocol/deployment"
)

// minTime precedes every time, with room for arithmetic.
const minTime = -wakeup.Never / 4

// Config identifies a total, and connects it to the rest of its leader.
type Config struct {
	Neighborhood *replica.Neighborhood
	// Epoch is the latest version of the epoch of Interval. The caller may replace it by a later one if
	// Epoch.HasSameMeters holds.
	Epoch    *rostercache.Epoch
	Interval uint32

	Timing     deployment.Timing
	Conditions Conditions
	Link       Link
	Quarantine Quarantine
}

// Total is one neighborhood and interval without a final outcome, as one leader sees it.
type Total struct {
	Config
	reportSet
	reportStore
	deadlines

	// state is written only by applyEvent. reason says what the last Advance waited for.
	state      State
	reason     Reason
	count      count
	finalRound finalRound
	// sealedAt and frozenAt are the times at which this leader has sealed the total, and learned of its freeze.
	sealedAt, frozenAt time.Duration
	// hasNeededSuspects means that the floor has depended on reports whose tests outlasted GetLastSealTime.
	hasNeededSuspects bool
	isDelayAnnounced  bool
	// wakeAt collects the deadlines of one call of Advance.
	wakeAt   time.Duration
	schedule schedule
	timeline timeline
	// IsAdmitted means that the total, if it is sealed and backlog, has its turn at the center. The caller of Advance
	// sets it.
	IsAdmitted bool
	// RetriedInterval is the open interval in which it was last admitted although it was stalled.
	RetriedInterval uint32

	// aggregate is nil while the total is suspended, or is backlog and has yet to meet its floor.
	aggregate *aggregate
	// inquiry is nil unless the total is held, and has been ready for a proposal.
	inquiry *Inquiry
	// recovery is nil before the state Recovering.
	recovery *Recovery
}

// New returns a total without reports, in the state Receiving.
func New(config Config) *Total {
	r := config.Epoch.Roster
	enrolled := r.Enrolled(config.Interval)
	t := &Total{
		Config: config, reportSet: newReportSet(enrolled, r.Limits.CountRequired(enrolled.Count())),
		finalRound: noFinalRound, count: count{status: countNone},
	}
	t.timeline = timeline{openedAt: config.Conditions.GetTime(), countedUntil: config.Conditions.GetTime()}
	t.reportStore = reportStore{Config: &t.Config}
	t.deadlines = deadlines{Config: &t.Config, floorMetAt: wakeup.Never, delayedReportAt: minTime}
	if t.getTime() >= t.GetCloseTime()+t.Timing.Cutoff {
		t.count.status = countUnknown
	}
	if !t.isBacklog() {
		t.aggregate = t.newAggregate()
	}
	return t
}

// GetState returns the state, and what the last Advance waited for.
func (t *Total) GetState() (State, Reason) { return t.state, t.reason }

// GetRecovery returns nil until the frozen set is known.
func (t *Total) GetRecovery() *Recovery { return t.recovery }

// MarkDelayAnnounced reports whether this is its first call, which tells the meters that the outcome is late.
func (t *Total) MarkDelayAnnounced() (isFirst bool) {
	isFirst, t.isDelayAnnounced = !t.isDelayAnnounced, true
	return isFirst
}

// NeedsRestart reports whether the caller must replace the total by a new one. After the correction of a clock on which
// its deadline had passed, the meters' answers that they have no report are void. Volatile reports of a backlog total
// would exceed the memory limit, and are requested again.
func (t *Total) NeedsRestart() bool {
	hasClockSteppedBack := t.IsOverdue() && t.getTime() < t.getDeadline()-t.Timing.RadioTimeout()
	return !t.IsSealed() && (hasClockSteppedBack || t.IsVolatile() && t.isBacklog())
}

// waitUntil reports whether deadline is in the future, and then makes it a deadline of this Advance.
func (t *Total) waitUntil(deadline time.Duration) (isWaiting bool) {
	if isWaiting = t.getTime() < deadline; isWaiting {
		t.wakeAt = min(t.wakeAt, deadline)
	}
	return isWaiting
}
