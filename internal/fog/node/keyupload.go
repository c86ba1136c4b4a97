package node

import (
	"fmt"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// announceLateKeys lets the holders of m's epoch fetch new late keys while the radio is idle. A
// holder that misses the notice fetches them during the next recovery, which delays that total.
func (l *leader) announceLateKeys(m replica.Meter) {
	r, announced := m.Epoch.Roster, l.setup.announcedSlots
	if r.Members[m.Slot].HasEpochKey() || !r.CanReport(m.Slot) || slices.Contains(announced, m.GetID()) {
		return
	}
	l.setup.announcedSlots = append(announced, m.GetID())
	l.notices.epochs = append(l.notices.epochs, getServed(m.Epoch))
}

// lateKeyNotices lets the keys of meters that return together share a notice, because each causes a sync
// of every holder.
type lateKeyNotices struct {
	epochs []*servedEpoch
	dueAt  time.Duration
}

func (l *leader) advanceNotices() {
	for _, s := range l.epochs {
		s.announceReset()
	}
	if len(l.notices.epochs) == 0 {
		return
	} else if l.mesh.Timer.Now < l.notices.dueAt {
		l.mesh.Timer.WakeBy(l.notices.dueAt)
		return
	}
	for _, s := range l.epochs {
		if slices.Contains(l.notices.epochs, s) {
			l.queueNotices(s)
		}
	}
	l.notices = lateKeyNotices{dueAt: l.mesh.Timer.Now + l.timing.MaxBackoff()}
}

func (l *leader) queueNotices(s *servedEpoch) {
	for _, slot := range s.Committee {
		holder := s.getMeter(slot)
		state := getState(holder)
		if !state.IsReachable() {
			continue
		}
		state.GetCollector().Setup.Add(fmt.Sprint(holder.GetID()), func() {
			if current := s.group.Config.FindEpoch(s.Number); current != nil {
				notice := rostersync.MakeLateKeyNotice(current.Roster)
				l.send(holder, wire.TypeSyncReply, notice)
				state.AddNotice(wire.Overhead + len(notice))
			}
		})
	}
}
