package archive

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
)

func TestSnapshotIsDueWhenItBoundsOrEnablesARestore(t *testing.T) {
	f := &follower{timing: deployment.DefaultTiming()}
	busy := f.timing.StartTime(1000).Add(time.Minute)
	idle := busy.Add(10 * time.Minute)
	for _, test := range []struct {
		name                     string
		tail                     tail
		isDueIfBusy, isDueIfIdle bool
	}{
		{"no log yet", tail{}, false, false},
		{"no snapshot", tail{runStart: 5, lastIndex: 5}, true, true},
		{"gap", tail{runStart: 9, lastIndex: 9, snapshotIndex: 5, snapshotTime: busy}, true, true},
		{"recent", tail{lastIndex: 9, snapshotIndex: 5, snapshotTime: busy}, false, false},
		{"long log", tail{lastIndex: 9, snapshotIndex: 5, snapshotTime: busy, logBytes: maxReplayBytes}, false, true},
		{"old", tail{lastIndex: 9, snapshotIndex: 5, snapshotTime: busy.Add(-maxSnapshotAge)}, false, true},
		{"from the future", tail{lastIndex: 9, snapshotIndex: 5, snapshotTime: idle.Add(maxSnapshotAge)}, false, true},
	} {
		ifBusy, ifIdle := f.isSnapshotDue(test.tail, busy), f.isSnapshotDue(test.tail, idle)
		if ifBusy != test.isDueIfBusy ||
			ifIdle != test.isDueIfIdle {
			t.Errorf("%s: isSnapshotDue is %t after a close and %t later, expected %t and %t",
				test.name, ifBusy, ifIdle, test.isDueIfBusy, test.isDueIfIdle)
		}
	}
}
