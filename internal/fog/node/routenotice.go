package node

// A meter that was dark while all of its replicas were replaced can neither reach this node nor authenticate its
// requests. It can verify the signed route. See journal/bug-k3-dark-meter-stays-missing.md.

import (
	"fmt"

	"fogsum.example/fogsum/internal/fog/collection"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// queueRouteNotice sends the route to a meter that may lack it, once per interval and when the link is idle.
func (s *servedEpoch) queueRouteNotice(state *collection.Meter) {
	l := s.leader
	if !state.HasNeverAnswered() || l.collection.HasNAT || s.noticeIntervals[state.Slot] == l.openInterval {
		return
	}
	notice := s.group.config.syncServer.MakeRouteNotice()
	if notice == nil {
		return
	}
	s.noticeIntervals[state.Slot] = l.openInterval
	state.GetCollector().Setup.Add(fmt.Sprint("route", state.GetID()), func() {
		l.send(s.getMeter(int(state.Slot)), wire.TypeSyncReply, notice)
		state.AddOneWay(wire.Overhead + len(notice))
	})
}
