package node

import (
	"fmt"
	"slices"

	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// uploadEpochKey passes the key in a sync request to the center, and its result to send.
// The meter repeats the request until then, so the fog stores nothing.
func (g *group) uploadEpochKey(u uplink, send func(wire.Header, []byte)) {
	key, body := u.epoch.roster.Members[u.slot].Key, slices.Clone(u.body)
	g.request(operationKey{kind: operationStoreEpochKey, subject: uint32(u.slot)}, func() *rpc.Operation {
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
	for _, slot := range r.Committee {
		holder := meter{m.group, m.epoch, slot}
		state := holder.getState()
		if !state.IsReachable() {
			continue
		}
		state.GetCollector().Setup.Add(fmt.Sprint(holder.getID()), func() {
			if current := m.group.config.findEpoch(r.Epoch); current != nil {
				notice := rostersync.MakeLateKeyNotice(current.roster)
				l.send(holder, wire.TypeSyncReply, notice)
				state.AddNotice(wire.Overhead + len(notice))
			}
		})
	}
}
