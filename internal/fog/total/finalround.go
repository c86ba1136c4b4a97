package total

import (
	"time"

	"fogsum.example/fogsum/internal/fog/wakeup"
)

// finalRound is the last round of requests before a seal. Only timeouts since startedAt show that a meter is silent.
type finalRound struct {
	startedAt time.Duration
	// isInherited means that the previous leader began it, on a link that worked.
	isInherited bool
}

var noFinalRound = finalRound{startedAt: wakeup.Never}

// GetFinalRound returns the start of the final round, or wakeup.Never, and whether the previous leader began it.
func (t *Total) GetFinalRound() (startedAt time.Duration, isInherited bool) {
	return t.finalRound.startedAt, t.finalRound.isInherited
}

func (t *Total) startFinalRound(round finalRound) {
	t.finalRound = round
	t.applyEvent(eventFinalRoundStarted)
}

// CancelFinalRound discards the evidence of the final round, as after an outage of the link.
func (t *Total) CancelFinalRound() {
	t.finalRound = noFinalRound
	t.applyEvent(eventFinalRoundCancelled)
}

// InheritFinalRound continues the final round in the previous leader's status, which arrived at receivedAt.
func (t *Total) InheritFinalRound(receivedAt time.Duration) {
	t.startFinalRound(finalRound{startedAt: receivedAt, isInherited: true})
}

// InheritDelayedReportTime adopts the previous leader's GetDelayedReportTime. It also lowers floorMetAt, because
// loading that leader's reports after getWithholdTime must not make the total late.
func (t *Total) InheritDelayedReportTime(delayedReportAt time.Duration) {
	if t.delayedReportAt = delayedReportAt; t.MeetsFloor() {
		t.floorMetAt = min(t.floorMetAt, delayedReportAt)
	}
}

// recordDelayedReport moves getIdleTime, and cancels a final round that would then end too early. A late total stops
// doing that one cutoff after floorMetAt. Each total of a backlog would otherwise start a round for each report, and
// their echoes would fill the link.
func (t *Total) recordDelayedReport() {
	if t.finalRound == noFinalRound { // getIdleTime visits every missing meter, which is too slow for each report.
		t.delayedReportAt = t.getTime()
		return
	}
	idleAt := t.getIdleTime()
	needsRound := !t.MeetsFloor() || !t.IsLate() || idleAt < t.floorMetAt+t.Timing.Cutoff
	if t.delayedReportAt = t.getTime(); needsRound && t.getIdleTime() > idleAt {
		t.CancelFinalRound()
	}
}
