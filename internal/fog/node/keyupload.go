package node

import (
	"fmt"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/fog/centerclient"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// uploadEpochKey passes the key in a sync request to the center, and its result to send.
// The meter repeats the request until then, so the fog stores nothing.
func (g *group) uploadEpochKey(u uplink, send func(wire.Header, []byte)) {
	key, body := u.epoch.roster.Members[u.slot].Key, slices.Clone(u.body)
	g.request(centerclient.Key{Kind: centerclient.StoreEpochKey, Subject: uint32(u.slot)}, func() *rpc.Operation {
		upload := &rpc.StoreEpochKey{MeterKey: key[:], SignedKey: rostersync.GetUploadedKey(body)}
		return &rpc.Operation{Kind: &rpc.Operation_StoreEpochKey{StoreEpochKey: upload}}
	}, func(result *rpc.Result) {
		u.header.Type = wire.TypeSyncReply
		send(u.header, g.config.syncServer.RespondToUpload(key, body, result.Code == rpc.Code_CODE_OK))
	})
}

// announceLateKeys lets the holders of m's epoch fetch new late keys while the radio is idle. A
// holder that misses the notice fetches them during the next recovery, which delays that total.
func (l *leader) announceLateKeys(m meter) {
	r, announced := m.epoch.roster, l.setup.announcedSlots
	if r.Members[m.slot].HasEpochKey() || !r.CanReport(m.slot) || slices.Contains(announced, m.getID()) {
		return
	}
	l.setup.announcedSlots = append(announced, m.getID())
	l.notices.epochs = append(l.notices.epochs, m.epoch.served)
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
	} else if l.node.timer.Now < l.notices.dueAt {
		l.node.timer.WakeBy(l.notices.dueAt)
		return
	}
	for _, s := range l.epochs {
		if slices.Contains(l.notices.epochs, s) {
			l.queueNotices(s)
		}
	}
	l.notices = lateKeyNotices{dueAt: l.node.timer.Now + l.timing.MaxBackoff()}
}

func (l *leader) queueNotices(s *servedEpoch) {
	for _, slot := range s.Committee {
		holder := s.getMeter(slot)
		state := holder.getState()
		if !state.IsReachable() {
			continue
		}
		state.GetCollector().Setup.Add(fmt.Sprint(holder.getID()), func() {
			if current := s.group.config.findEpoch(s.Number); current != nil {
				notice := rostersync.MakeLateKeyNotice(current.roster)
				l.send(holder, wire.TypeSyncReply, notice)
				state.AddNotice(wire.Overhead + len(notice))
			}
		})
	}
}
