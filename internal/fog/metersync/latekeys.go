package metersync

import (
	"fmt"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/fog/link"
	"fogsum.example/fogsum/internal/fog/served"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// lateKeyNotices lets the late keys of meters that return together share a notice, because each notice causes a sync
// of every holder.
type lateKeyNotices struct {
	// announced holds the meters whose late key has been announced.
	announced []link.Meter
	// epochs holds those whose holders get a notice at dueAt.
	epochs []*served.Epoch
	dueAt  time.Duration
}

// announceLateKeys lets the holders of the epoch of m fetch its late key while the radio is idle. A
// holder that misses the notice fetches it during the next recovery, which delays that total.
func (q *Queue) announceLateKeys(m served.Meter) {
	r, announced := m.Epoch.Roster, q.lateKeys.announced
	if r.Members[m.Slot].HasEpochKey() || !r.CanReport(m.Slot) || slices.Contains(announced, m.GetID()) {
		return
	}
	q.lateKeys.announced = append(announced, m.GetID())
	q.lateKeys.epochs = append(q.lateKeys.epochs, m.Served)
}

// Advance queues the notices that are due.
func (q *Queue) Advance() {
	for _, s := range q.mesh.Epochs {
		q.AnnounceReset(s)
	}
	if len(q.lateKeys.epochs) == 0 || q.mesh.Timer.WaitUntil(q.lateKeys.dueAt) {
		return
	}
	for _, s := range q.mesh.Epochs {
		if slices.Contains(q.lateKeys.epochs, s) {
			q.queueLateKeyNotices(s)
		}
	}
	q.lateKeys.epochs, q.lateKeys.dueAt = nil, q.mesh.Timer.Now+q.mesh.Timing.MaxBackoff()
}

func (q *Queue) queueLateKeyNotices(s *served.Epoch) {
	for _, slot := range s.Committee {
		holder := s.GetMember(slot)
		state := holder.GetState()
		if !state.IsReachable() {
			continue
		}
		state.GetCollector().Setup.Add(fmt.Sprint(holder.GetID()), func() {
			if current := s.Neighborhood.Config.FindEpoch(s.Number); current != nil {
				notice := rostersync.MakeLateKeyNotice(current.Roster)
				q.router.Send(holder, wire.TypeSyncReply, notice)
				state.AddNotice(wire.Overhead + len(notice))
			}
		})
	}
}
