package node

// A route notice makes a meter sync that would otherwise do so too late, or never.
// Behind a NAT it can only be a reply.

import (
	"fmt"
	"time"

	"fogsum.example/fogsum/internal/fog/collection"
	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// notifySilentMeter sends one notice per interval to a meter that may have been dark while all of its replicas were
// replaced. It can then verify the signed route, but no request. See journal/bug-k3-dark-meter-stays-missing.md.
func (s *servedEpoch) notifySilentMeter(state *collection.Meter) {
	if state.HasNeverAnswered() && s.noticeIntervals[state.Slot] != s.leader.openInterval {
		s.noticeIntervals[state.Slot] = s.leader.openInterval
		s.queueRouteNotice(state)
	}
}

// announceReset keeps the meters from encrypting their next reading under an epoch that has just been revoked.
// Until the next close it repeats the notice to those that have not synced, each time after half of the time left.
func (s *servedEpoch) announceReset() {
	l, resetAt := s.leader, s.group.Config.ResetAt
	if resetAt == 0 || l.mesh.Timer.Now >= resetAt+l.timing.Interval || !s.IsInForce(l.openInterval) {
		return
	}
	closeAt := l.collection.GetCloseTime(l.timing.IntervalAt(l.origin.Add(resetAt)))
	getDueTime := func() time.Duration {
		return s.announcedResetAt + max((closeAt-s.announcedResetAt)/2, l.timing.RadioTimeout())
	}
	if resetAt > s.announcedResetAt || getDueTime() <= l.mesh.Timer.Now && l.mesh.Timer.Now < closeAt {
		s.announcedResetAt = l.mesh.Timer.Now
		for slot := range s.epoch.Roster.Members {
			if !l.hasSyncedSince(s.getMeter(slot), resetAt) {
				s.queueRouteNotice(s.GetMeter(slot))
			}
		}
	}
	if dueAt := getDueTime(); l.mesh.Timer.Now < dueAt && dueAt < closeAt {
		l.mesh.Timer.WakeBy(dueAt)
	}
}

// hasSyncedSince reports whether m has had a sync reply after since, in this interval.
func (l *leader) hasSyncedSince(m replica.Meter, since time.Duration) bool {
	for alias := range m.IterateAliases {
		if l.setup.servedAt[alias.GetID()] > since {
			return true
		}
	}
	return false
}

func (s *servedEpoch) queueRouteNotice(state *collection.Meter) {
	notice := s.group.Config.SyncServer.MakeRouteNotice()
	if notice == nil || s.leader.collection.HasNAT || !state.IsReachable() {
		return
	}
	if state.GetCollector().IsSilent() { // Its queues wait for an answer, which may need this notice.
		s.leader.send(s.getMeter(int(state.Slot)), wire.TypeSyncReply, notice)
		return
	}
	state.GetCollector().Setup.Add(fmt.Sprint("route", state.GetID()), func() {
		s.leader.send(s.getMeter(int(state.Slot)), wire.TypeSyncReply, notice)
		state.AddOneWay(wire.Overhead + len(notice))
	})
}
