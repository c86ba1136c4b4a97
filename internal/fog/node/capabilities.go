package node

import (
	"fogsum.example/fogsum/internal/fog/centerclient"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// getCapabilities returns what the center is known to have for m. Another replica's StoreCapabilities
// shows only with the next config, or with the meter's next sync request.
func (m meter) getCapabilities() wire.Capabilities {
	if m.slot >= len(m.epoch.capabilities) {
		return 0
	}
	return wire.Capabilities(m.epoch.capabilities[m.slot])
}

// storeCapabilities passes the capabilities in a sync request to the center, if they are new. It returns send with
// the confirmation added. No reply waits for the center, because the meter syncs again until it has a confirmation.
func (g *group) storeCapabilities(u uplink, send func(wire.Header, []byte)) func(wire.Header, []byte) {
	stated, _ := u.header.GetCapabilities()
	key := u.epoch.roster.Members[u.slot].Key
	// A key upload that is still to come needs a log entry anyway, which the capabilities then share.
	awaitsUpload := func() bool {
		return rostersync.GetUploadedKey(u.body) == nil && g.config.syncServer.FindNextKeyEpoch(key) != 0
	}
	if stated != u.getCapabilities() && g.node.center.GetClusterVersion() >= clusterversion.V5 && !awaitsUpload() {
		operationKey := centerclient.Key{Kind: centerclient.StoreCapabilities, Subject: uint32(u.slot)}
		g.request(operationKey, func() *rpc.Operation {
			request := &rpc.StoreCapabilities{MeterKey: key[:], Capabilities: uint32(stated)}
			return &rpc.Operation{Kind: &rpc.Operation_StoreCapabilities{StoreCapabilities: request}}
		}, func(result *rpc.Result) {
			for _, e := range g.config.epochs {
				if slot := e.findSlot(key); slot >= 0 && result.Code == rpc.Code_CODE_OK {
					e.capabilities = append(e.capabilities, make([]uint32, max(slot+1-len(e.capabilities), 0))...)
					e.capabilities[slot] = uint32(stated)
				}
			}
		})
	}
	return func(header wire.Header, body []byte) {
		if e, slot := g.config.findMeter(key); e != nil && (meter{g, e, slot}).getCapabilities() == stated {
			header = header.ConfirmCapabilities()
		}
		send(header, body)
	}
}
