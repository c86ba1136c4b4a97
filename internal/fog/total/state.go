package total

import (
	"fmt"

	"fogsum.example/fogsum/internal/fog/wakeup"
)

// State is the stage of a total.
type State uint8

// The states, in the order of a total's life.
const (
	// Receiving takes the reports that meters send unasked, and asks only the heads.
	Receiving State = iota
	// Requesting also asks every missing meter.
	Requesting
	// FinalRound has asked every missing meter once more, so that a seal rests on recent timeouts.
	FinalRound
	// Suspended is overdue and below its floor, and the center has its count. It needs no Advance.
	Suspended
	// Sealed has stopped waiting for reports, but still takes them. It waits for the config and for suspects' tests.
	Sealed
	// Freezing proposes its set to the center. A repeated proposal may have more reports, and either may win.
	Freezing
	// Frozen has a set that the center has fixed, and that this leader has yet to read.
	Frozen
	// Recovering asks the holders for their shares.
	Recovering
	// Settling has a result for the center. The caller discards the total once the center has an outcome.
	Settling
	// StateCount is the number of states.
	StateCount
)

func (s State) String() string {
	return [StateCount]string{
		"receiving", "requesting", "final_round", "suspended", "sealed", "freezing", "frozen", "recovering", "settling",
	}[s]
}

// event is a cause of a transition. Each is raised in the one function that its comment names.
type event uint8

const (
	eventRequestsDue         event = iota // advanceRequests
	eventFinalRoundStarted                // startFinalRound
	eventFinalRoundCancelled              // CancelFinalRound
	eventSealDecided                      // advanceSeal
	eventWithheld                         // advanceCollection
	eventReportAdded                      // includeReport
	eventStatementAdded                   // HandleStatement
	eventFloorLost                        // excludeReports
	eventProposalReady                    // advanceProposal
	eventProposalBlocked                  // advanceProposal
	eventFreezeCommitted                  // HandleFreeze
	eventFrozenSetRead                    // StartRecovery
	eventAttemptReady                     // advanceAttempt
	eventAttemptMissing                   // advanceAttempt
)

// transitions holds the next state for each state and event. Any other event leaves the state as it is.
var transitions = [StateCount]map[event]State{
	Receiving: {eventRequestsDue: Requesting, eventFreezeCommitted: Frozen},
	Requesting: {
		eventFinalRoundStarted: FinalRound, eventSealDecided: Sealed, eventWithheld: Suspended,
		eventFreezeCommitted: Frozen,
	},
	FinalRound: {
		eventFinalRoundCancelled: Requesting, eventSealDecided: Sealed, eventWithheld: Suspended,
		eventFreezeCommitted: Frozen,
	},
	Suspended:  {eventReportAdded: Requesting, eventStatementAdded: Requesting, eventFreezeCommitted: Frozen},
	Sealed:     {eventProposalReady: Freezing, eventFloorLost: Requesting, eventFreezeCommitted: Frozen},
	Freezing:   {eventProposalBlocked: Sealed, eventFloorLost: Requesting, eventFreezeCommitted: Frozen},
	Frozen:     {eventFrozenSetRead: Recovering},
	Recovering: {eventAttemptReady: Settling},
	Settling:   {eventAttemptMissing: Recovering},
}

// applyEvent is the only function that changes t.state.
func (t *Total) applyEvent(e event) {
	next, found := transitions[t.state][e]
	if !found {
		return
	}
	t.markDue()
	t.timeline.enteredAt[next] = t.getTime()
	switch t.state = next; next {
	case Requesting:
		if t.finalRound != noFinalRound { // It was inherited, or preceded a seal or a suspension, and still counts.
			t.applyEvent(eventFinalRoundStarted)
		}
	case Suspended: // A week of suspended totals would otherwise keep as many aggregates.
		t.aggregate = nil
	case Frozen:
		t.frozenAt = t.getTime()
		t.Link.PrepareShares()
	default:
	}
}

// IsCollecting reports whether the total waits for reports, and is not suspended.
func (t *Total) IsCollecting() bool { return t.state <= FinalRound }

// IsRequesting reports whether the missing reports may be requested.
func (t *Total) IsRequesting() bool { return Requesting <= t.state && t.state < Frozen }

// IsSuspended reports whether the state is Suspended.
func (t *Total) IsSuspended() bool { return t.state == Suspended }

// IsSealed reports whether the state is Sealed or a later one.
func (t *Total) IsSealed() bool { return t.state >= Sealed }

// IsFrozen reports whether the center has fixed the included set.
func (t *Total) IsFrozen() bool { return t.state >= Frozen }

// IsRecovering reports whether the frozen set is known.
func (t *Total) IsRecovering() bool { return t.state >= Recovering }

// HandleFreeze records that the center has fixed the included set, for this leader or an earlier one.
func (t *Total) HandleFreeze() { t.applyEvent(eventFreezeCommitted) }

// CheckInvariants returns an error if the fields of the total contradict each other or its state.
func (t *Total) CheckInvariants() error {
	isProposable, isSuspendable := t.MeetsFloor() && t.aggregate != nil, !t.MeetsFloor() && t.aggregate == nil
	var violated string
	switch {
	case t.reported.Count() != t.reportedCount:
		violated = "reportedCount is the size of reported"
	case t.aggregate != nil && t.aggregate.reportCount != t.reportedCount:
		violated = "the aggregate has one report for each reported slot"
	case t.MeetsFloor() != (t.floorMetAt != wakeup.Never):
		violated = "floorMetAt is set exactly while the floor is met"
	case t.state == Requesting && t.finalRound != noFinalRound, t.state == FinalRound && t.finalRound == noFinalRound:
		violated = "a requesting total is in FinalRound exactly while it has a final round"
	case t.state == Receiving && t.timeliness != onTime:
		violated = "a postponed or overdue total has begun its requests"
	case t.state == Suspended && (!isSuspendable || !t.IsOverdue() || !t.HasCount()):
		violated = "a suspended total is overdue, below its floor and counted, and has no aggregate"
	case t.IsSealed() && !t.IsFrozen() && !isProposable:
		violated = "a sealed total meets its floor, and has an aggregate"
	case t.IsRecovering() != (t.recovery != nil):
		violated = "a total has a recovery exactly from Recovering on"
	default:
		return nil
	}
	return fmt.Errorf("total of neighborhood %d, interval %d, in state %s, violates: %s",
		t.Neighborhood.Number, t.Interval, t.state, violated)
}
