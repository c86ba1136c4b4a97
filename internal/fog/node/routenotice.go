package node

// A route notice makes a meter sync that would otherwise do so too late, or never. It needs a link without a NAT.

import (
	"fmt"

	"fogsum.example/fogsum/internal/fog/collection"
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
func (s *servedEpoch) announceReset() {
	l, resetAt := s.leader, s.group.config.resetAt
	if resetAt > s.announcedResetAt && l.node.now < resetAt+l.timing.Interval && s.IsInForce(l.openInterval) {
		s.announcedResetAt = resetAt
		for slot := range s.epoch.roster.Members {
			s.queueRouteNotice(s.GetMeter(slot))
		}
	}
}

func (s *servedEpoch) queueRouteNotice(state *collection.Meter) {
	notice := s.group.config.syncServer.MakeRouteNotice()
	if notice == nil || s.leader.collection.HasNAT || !state.IsReachable() {
		return
	}
	state.GetCollector().Setup.Add(fmt.Sprint("route", state.GetID()), func() {
		s.leader.send(s.getMeter(int(state.Slot)), wire.TypeSyncReply, notice)
		state.AddOneWay(wire.Overhead + len(notice))
	})
}
