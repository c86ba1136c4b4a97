package total

import (
	"time"

	"fogsum.example/fogsum/internal/fog/wakeup"
)

// Observation is the input of DecideSeal. It describes a total that meets its floor and is requesting reports.
type Observation struct {
	Now time.Duration
	// Timeout is that of a request.
	Timeout time.Duration
	// IdleAt is the time at which delayed reports count as having stopped. It is not before the cutoff.
	IdleAt time.Duration
	// LastSealAt is the last time at which a seal meets the deadline or, if IsLate, the end of the wait for reports.
	LastSealAt time.Duration

	IsComplete    bool
	IsLate        bool
	HasFinalRound bool
	HasMeterTime  bool
	Evidence      Evidence
}

// Evidence is what the leader knows of the missing meters of one total. Most queries visit each of those meters, so
// DecideSeal makes only those that its decision needs.
type Evidence interface {
	// HasEnoughHolders reports whether a recovery would probably finish.
	HasEnoughHolders() bool
	// GetPauseEnd returns the time by which every missing meter has ended its pause, or a past time.
	GetPauseEnd() time.Duration
	// IsOverloaded reports whether a congested link is still delivering reports, or has had no room to request them.
	IsOverloaded() bool
	// HasJustResumed reports whether the meters have become reachable so recently that the requests to the missing ones
	// cannot have timed out.
	HasJustResumed() bool
	// AwaitsLeader reports whether the leader has been behind so recently that a live meter may be missing for that.
	AwaitsLeader() bool
	// AwaitsLink reports whether the link, and not a meter, is why reports are missing after lastSealAt.
	AwaitsLink(lastSealAt time.Duration) bool
	// AreMissingSilent reports whether the final round has found every missing meter silent while the link answered.
	AreMissingSilent() bool
	// GetRetryEnd returns the time by which a live meter that cannot be asked has retried by itself.
	GetRetryEnd() time.Duration
	// GetBurstEnd returns the time by which such meters have sent their newest reading, or a past time.
	GetBurstEnd() time.Duration
}

// Verdict is what DecideSeal wants done.
type Verdict uint8

// The verdicts. After Postpone and StartFinalRound, the caller decides again with a new Observation.
const (
	Wait Verdict = iota
	// Postpone gives up the deadline, and makes the total late.
	Postpone
	StartFinalRound
	Seal
)

// Decision is the result of DecideSeal.
type Decision struct {
	Verdict Verdict
	Reason  Reason
	// WakeAt is the time at which a Wait may end although the evidence has not changed, or wakeup.Never.
	WakeAt time.Duration
}

// DecideSeal is the seal policy. It has no state, and changes nothing. A total without a live meter is final, so
// where the evidence is incomplete the policy waits until o.LastSealAt.
func DecideSeal(o Observation) Decision {
	wait := func(reason Reason, wakeAt time.Duration) Decision { return Decision{Wait, reason, wakeAt} }
	decide := func(verdict Verdict, reason Reason) Decision { return Decision{verdict, reason, wakeup.Never} }

	// A frozen total can no longer be withheld, so without its holders it would be overdue instead.
	if o.IsLate && !o.Evidence.HasEnoughHolders() {
		return wait(ReasonHolders, wakeup.Never)
	}
	if o.IsComplete {
		return decide(Seal, ReasonComplete)
	}
	if pauseEnd := o.Evidence.GetPauseEnd(); o.Now < pauseEnd {
		return wait(ReasonPausedMeters, pauseEnd)
	}
	// Each of these seals would omit live meters. See seal-on-overloaded-link.md, seal-at-the-end-of-an-outage.md and
	// slow-fog-omits-live-meters.md in journal/bugs/collection.
	isLastSealDue := o.Now >= o.LastSealAt
	if isLastSealDue && !o.IsLate && (o.Evidence.IsOverloaded() || o.Evidence.HasJustResumed()) {
		return decide(Postpone, ReasonLink)
	} else if isLastSealDue && !o.IsLate && o.Evidence.AwaitsLeader() {
		return decide(Postpone, ReasonLeaderDelay)
	}

	sealAt := min(o.IdleAt, o.LastSealAt)
	roundAt := sealAt - o.Timeout*5/4 // The requests of the final round time out just before sealAt.
	switch {
	case !o.HasFinalRound && o.Now < roundAt:
		return wait(ReasonDelayedReports, roundAt)
	case !o.HasFinalRound:
		return decide(StartFinalRound, ReasonTimeouts)
	case o.Now < sealAt:
		return wait(ReasonDelayedReports, sealAt)
	case !o.HasMeterTime: // The cutoff may have passed only on wrong server clocks.
		return wait(ReasonMeterTime, wakeup.Never)
	case o.Evidence.AwaitsLeader():
		return wait(ReasonLeaderDelay, o.Now+o.Timeout)
	case isLastSealDue && !o.Evidence.AwaitsLink(o.LastSealAt):
		return decide(Seal, ReasonLastSealTime)
	case o.Evidence.AreMissingSilent():
		return decide(Seal, ReasonSilent)
	case isLastSealDue:
		return wait(ReasonLink, o.Now+o.Timeout)
	}

	if retryEnd := o.Evidence.GetRetryEnd(); o.Now < retryEnd {
		return wait(ReasonRetries, min(retryEnd, o.LastSealAt))
	}
	if burstEnd := o.Evidence.GetBurstEnd(); o.Now < burstEnd {
		return wait(ReasonRetries, min(burstEnd, o.LastSealAt))
	}
	return wait(ReasonTimeouts, o.LastSealAt)
}
