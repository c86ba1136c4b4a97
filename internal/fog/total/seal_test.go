package total_test

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/fog/total"
	"fogsum.example/fogsum/internal/fog/wakeup"
)

// evidence has the answers of a total.Evidence. The zero value is a working link with a meter that may be alive.
type evidence struct {
	lacksHolders, isOverloaded, hasJustResumed, awaitsLeader, awaitsLink, areSilent bool
	pauseEnd, retryEnd, burstEnd                                                    time.Duration
}

func (e evidence) HasEnoughHolders() bool        { return !e.lacksHolders }
func (e evidence) GetPauseEnd() time.Duration    { return e.pauseEnd }
func (e evidence) IsOverloaded() bool            { return e.isOverloaded }
func (e evidence) HasJustResumed() bool          { return e.hasJustResumed }
func (e evidence) AwaitsLeader() bool            { return e.awaitsLeader }
func (e evidence) AwaitsLink(time.Duration) bool { return e.awaitsLink }
func (e evidence) AreMissingSilent() bool        { return e.areSilent }
func (e evidence) GetRetryEnd() time.Duration    { return e.retryEnd }
func (e evidence) GetBurstEnd() time.Duration    { return e.burstEnd }

func TestDecideSeal(t *testing.T) {
	const second, timeout = time.Second, 4 * time.Second
	const idleAt, lastSealAt = 70 * second, 100 * second
	wait := func(reason total.Reason, wakeAt time.Duration) total.Decision {
		return total.Decision{Verdict: total.Wait, Reason: reason, WakeAt: wakeAt}
	}
	decide := func(verdict total.Verdict, reason total.Reason) total.Decision {
		return total.Decision{Verdict: verdict, Reason: reason, WakeAt: wakeup.Never}
	}
	complete := func(o *total.Observation) { o.IsComplete = true }
	late := func(o *total.Observation) { o.IsLate = true }
	lateAndComplete := func(o *total.Observation) { o.IsLate, o.IsComplete = true, true }
	noRound := func(o *total.Observation) { o.HasFinalRound = false }
	noMeterTime := func(o *total.Observation) { o.HasMeterTime = false }
	for _, c := range []struct {
		name     string
		now      time.Duration
		change   func(*total.Observation)
		evidence evidence
		expected total.Decision
	}{
		{"complete before the cutoff", second, complete, evidence{}, decide(total.Seal, total.ReasonComplete)},
		{"complete without holders", second, complete, evidence{lacksHolders: true},
			decide(total.Seal, total.ReasonComplete)},
		{"late without holders", lastSealAt, lateAndComplete, evidence{lacksHolders: true},
			wait(total.ReasonHolders, wakeup.Never)},
		{"paused meters outlast the last seal time", lastSealAt, nil, evidence{pauseEnd: 400 * second},
			wait(total.ReasonPausedMeters, 400*second)},
		{"before the final round", 64 * second, noRound, evidence{}, wait(total.ReasonDelayedReports, 65*second)},
		{"final round is due", 65 * second, noRound, evidence{}, decide(total.StartFinalRound, total.ReasonTimeouts)},
		{"no seal without a final round", lastSealAt, noRound, evidence{areSilent: true},
			decide(total.StartFinalRound, total.ReasonTimeouts)},
		{"silent before the idle time", 69 * second, nil, evidence{areSilent: true},
			wait(total.ReasonDelayedReports, idleAt)},
		{"silent", idleAt, nil, evidence{areSilent: true}, decide(total.Seal, total.ReasonSilent)},
		{"no meter time", lastSealAt, noMeterTime, evidence{areSilent: true},
			wait(total.ReasonMeterTime, wakeup.Never)},
		{"a meter may be alive", idleAt, nil, evidence{}, wait(total.ReasonTimeouts, lastSealAt)},
		{"retries", idleAt, nil, evidence{retryEnd: 80 * second}, wait(total.ReasonRetries, 80*second)},
		{"a later burst", idleAt, nil, evidence{burstEnd: 400 * second}, wait(total.ReasonRetries, lastSealAt)},
		{"last seal time", lastSealAt, nil, evidence{}, decide(total.Seal, total.ReasonLastSealTime)},
		{"link is down", lastSealAt, nil, evidence{awaitsLink: true}, wait(total.ReasonLink, lastSealAt+timeout)},
		{"overload", lastSealAt, nil, evidence{isOverloaded: true}, decide(total.Postpone, total.ReasonLink)},
		{"end of an outage", lastSealAt, nil, evidence{hasJustResumed: true}, decide(total.Postpone, total.ReasonLink)},
		{"silence under a leader that was behind", idleAt, nil, evidence{awaitsLeader: true, areSilent: true},
			wait(total.ReasonLeaderDelay, idleAt+timeout)},
		{"last seal time of a leader that was behind", lastSealAt, nil, evidence{awaitsLeader: true},
			decide(total.Postpone, total.ReasonLeaderDelay)},
		{"late under a leader that was behind", lastSealAt, late, evidence{awaitsLeader: true},
			wait(total.ReasonLeaderDelay, lastSealAt+timeout)},
		{"a late total is not postponed", lastSealAt, late, evidence{isOverloaded: true},
			decide(total.Seal, total.ReasonLastSealTime)},
	} {
		o := total.Observation{
			Now: c.now, Timeout: timeout, IdleAt: idleAt, LastSealAt: lastSealAt,
			HasFinalRound: true, HasMeterTime: true,
			Evidence: c.evidence,
		}
		if c.change != nil {
			c.change(&o)
		}
		if actual := total.DecideSeal(o); actual != c.expected {
			t.Errorf("%s: the decision is %+v, expected %+v", c.name, actual, c.expected)
		}
	}
}

func TestEveryStateAndReasonHasADistinctLabel(t *testing.T) {
	states, reasons := map[string]bool{"": true}, map[string]bool{"": true}
	for state := range total.StateCount {
		states[state.String()] = true
	}
	for reason := range total.ReasonCount {
		reasons[reason.String()] = true
	}
	if len(states)-1 != int(total.StateCount) || len(reasons)-1 != int(total.ReasonCount) {
		t.Errorf("the labels are %v and %v, expected %d and %d", states, reasons, total.StateCount, total.ReasonCount)
	}
}
