package total

import (
	"slices"
	"time"

	"fogsum.example/fogsum/internal/fog/recovery"
	"fogsum.example/fogsum/internal/fog/wakeup"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// Prerequisites is what the total's neighborhood must have before the total may advance.
type Prerequisites struct {
	// MergeAt is the time until which the leader waits for other replicas' records. They may include receipted
	// reports, which a seal or a count must not omit.
	MergeAt time.Duration
	// HasCurrentConfig means that the total's roster is the center's latest.
	HasCurrentConfig bool
	// NeedsOtherDecryption, if not nil, reports whether another total may be about to reveal a faulty meter. A sealed
	// total waits for that, unless it would miss its deadline.
	NeedsOtherDecryption func() bool
}

// Action is an operation that the center should be sent. Advance repeats it until the caller has applied its result.
type Action uint8

// The actions.
const (
	ActionNone Action = iota
	// ActionCount sends Result.Counted. HandleCount follows, or HandleUntestedCount after Result.AwaitsTests.
	ActionCount
	// ActionFreeze proposes GetReported and GetAggregate. StartRecovery follows.
	ActionFreeze
	// ActionReadFrozenSet reads the set that the center has fixed. StartRecovery follows.
	ActionReadFrozenSet
	// ActionPublish submits Result.Attempt. Recovery.Reject or Recovery.HandlePublication follows.
	ActionPublish
)

// Result is the output of Advance.
type Result struct {
	Action  Action
	Counted slotset.Set
	// AwaitsTests means that the count withholds the total although it meets the floor.
	AwaitsTests bool
	Attempt     *recovery.Attempt
	// SealReason is one for which Reason.IsSeal holds if this call has sealed the total.
	SealReason Reason
	// WakeAt is the next time at which Advance has new work although no input has changed, or wakeup.Never.
	WakeAt time.Duration
	// Awaited holds the shared inputs whose change gives Advance new work.
	Awaited Input
}

// Advance makes the transitions that are due.
func (t *Total) Advance(p Prerequisites) (result Result) {
	t.timeline.countWait(t.reason, t.getTime())
	t.wakeAt = wakeup.Never
	t.waitUntil(t.getDeadline())
	switch {
	case t.state == Frozen:
		t.reason, result.Action = ReasonCenter, ActionReadFrozenSet
	case t.IsRecovering():
		t.recovery.ExpireRequests(t.getTime())
		result = t.advanceAttempt()
		t.waitUntil(t.recovery.GetWakeTime(t.getTime()))
	case t.waitUntil(p.MergeAt):
		t.reason = ReasonMerge
	default:
		result = t.advanceUnfrozen(p)
	}
	result.WakeAt, result.Awaited = t.wakeAt, t.listAwaitedInputs(result.Action)
	return result
}

// AdvanceAttempt is Advance for a recovering total whose timed-out share requests are not to be repeated yet.
func (t *Total) AdvanceAttempt() Result {
	t.timeline.countWait(t.reason, t.getTime())
	t.wakeAt = wakeup.Never
	result := t.advanceAttempt()
	result.WakeAt, result.Awaited = t.wakeAt, t.listAwaitedInputs(result.Action)
	return result
}

func (t *Total) advanceUnfrozen(p Prerequisites) (result Result) {
	if t.aggregate == nil && t.MeetsFloor() {
		t.recomputeAggregate()
	}
	var sealReason Reason
	if t.IsCollecting() {
		t.advanceCollection()
		sealReason = t.reason
	}
	// With an outdated roster or diagnosis, a count or a proposal may include a meter that the center excludes.
	isCurrent := p.HasCurrentConfig && t.Quarantine.IsCurrent(t)
	if t.IsSealed() {
		result = t.advanceProposal(isCurrent, p.NeedsOtherDecryption)
	} else if isCurrent && t.IsCollecting() && t.needsCount() {
		result = Result{Action: ActionCount, Counted: slices.Clone(t.reported)}
	}
	result.SealReason = sealReason
	return result
}

func (t *Total) advanceCollection() {
	if t.advanceRequests(); t.state == Receiving {
		t.reason = ReasonBurst
		return
	}
	if t.MeetsFloor() {
		t.waitUntil(t.getCountTime())
		t.advanceSeal()
		return
	}
	if t.reason = ReasonFloor; t.IsOverdue() && t.isCountCurrent() {
		t.applyEvent(eventWithheld)
	} else {
		t.waitUntil(t.getCountTime())
	}
}

// advanceRequests starts the requests at getRequestTime, and again at the deadline, because a meter may have taken its
// reading since it was asked.
func (t *Total) advanceRequests() {
	switch {
	case !t.IsOverdue() && t.getTime() >= t.getDeadline():
		t.timeliness = overdue
		t.Link.HandleDeadline()
	case t.state != Receiving:
		return
	case t.waitUntil(t.getRequestTime()):
		t.Link.RequestHeads()
		return
	}
	t.applyEvent(eventRequestsDue)
	t.Link.RequestMissing()
}

// advanceSeal carries out the decisions of DecideSeal.
func (t *Total) advanceSeal() {
	for {
		o := Observation{
			Now: t.getTime(), Timeout: t.Conditions.GetTimeout(), IdleAt: t.getIdleTime(),
			LastSealAt: t.GetLastSealTime(), IsComplete: t.CountMissing() == 0, IsLate: t.IsLate(),
			HasFinalRound: t.state == FinalRound, HasMeterTime: t.Conditions.HasMeterTime(), Evidence: t.Link,
		}
		decision := DecideSeal(o)
		switch t.reason = decision.Reason; decision.Verdict {
		case Postpone:
			t.timeliness = postponed
			t.CancelFinalRound()
		case StartFinalRound:
			t.startFinalRound(finalRound{startedAt: o.Now})
			t.Link.RequestFinalRound(o.IdleAt < o.LastSealAt) // A seal at o.LastSealAt needs no answer from the link.
		case Seal:
			t.timeline.sealReason, t.sealedAt = decision.Reason, o.Now
			t.applyEvent(eventSealDecided)
			return
		case Wait:
			t.waitUntil(decision.WakeAt)
			return
		}
	}
}

// advanceProposal decides whether a sealed total is proposed, and with which reports.
func (t *Total) advanceProposal(isCurrent bool, needsOtherDecryption func() bool) Result {
	var result Result
	switch d := t.Quarantine.FindSession(t); {
	case !isCurrent:
		t.reason = ReasonConfig
	case d != nil && t.awaitsTests(d):
		t.reason, result = ReasonTests, t.withholdForTests(d)
	case needsOtherDecryption != nil && needsOtherDecryption() &&
		(t.getTime() >= t.getDeadline() || t.waitUntil(t.GetLastSealTime())):
		t.reason = ReasonOtherTotal
		t.waitUntil(t.getTime() + t.Conditions.GetTimeout()) // No shared input shows that the other one has stalled.
	default:
		earlier, isDecided := t.selectEarlierSet()
		if !isDecided {
			t.reason = ReasonEarlierSet
			break
		}
		t.reason = ReasonCenter
		if t.applyEvent(eventProposalReady); earlier != nil {
			t.RemoveReports(t.reported.Subtract(earlier))
		} else if d != nil {
			t.removeSuspects(d)
		}
		if t.state == Freezing { // The removal may have cost the floor.
			result.Action = ActionFreeze
		}
		return result
	}
	t.applyEvent(eventProposalBlocked)
	return result
}

func (t *Total) advanceAttempt() Result {
	attempt := t.recovery.selectAttempt()
	if attempt != nil {
		t.reason = ReasonCenter
		t.applyEvent(eventAttemptReady)
		return Result{Action: ActionPublish, Attempt: attempt}
	}
	if t.reason = ReasonShares; t.recovery.HasFailed() {
		t.reason = ReasonDiagnosis
	}
	t.applyEvent(eventAttemptMissing)
	return Result{}
}
