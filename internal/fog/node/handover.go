package node

// A leader's heartbeats carry what its successor needs to seal without a radio round trip.

import (
	"time"

	"fogsum.example/fogsum/internal/fog/collection"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

func (l *leader) addAbsences(status *rpc.LeaderStatus) {
	for _, t := range l.totals[:l.currentCount] {
		if t.recovery != nil {
			continue
		}
		if absence := t.GetAbsence(l.getConditions(t)); len(absence.Slots) > 0 {
			status.Absences = append(status.Absences, &rpc.Absence{
				Neighborhood: t.group.neighborhood, Interval: t.interval, Epoch: uint32(t.epoch.roster.Epoch),
				Slots: absence.Slots, Confirmed: absence.IsConfirmed,
			})
		}
	}
	if stated, found := l.meterClock.GetTime(l.node.now); found && len(status.Absences) > 0 {
		status.MeterTimeUnixMs = stated.UnixMilli()
	}
}

func (l *leader) inheritAbsence(t *total) {
	for _, absence := range l.mesh.leaderStatus.GetAbsences() {
		if t.getID() == (totalID{absence.Neighborhood, absence.Interval}) &&
			absence.Epoch == uint32(t.epoch.roster.Epoch) {
			t.InheritAbsence(collection.Absence{Slots: absence.Slots, IsConfirmed: absence.Confirmed})
		}
	}
}

// inheritMeterTime takes the meters' time only if it confirms the center's. A delayed
// envelope states an earlier time, so it cannot confirm a clock that is ahead.
func (l *leader) inheritMeterTime() {
	stated, at := time.UnixMilli(l.mesh.leaderStatus.GetMeterTimeUnixMs()), l.mesh.leaderStatusAt
	if stated.Sub(l.node.clock.origin.Add(at)).Abs() <= l.timing.RadioTimeout() {
		l.meterClock.AddSample(at, stated)
	}
}
