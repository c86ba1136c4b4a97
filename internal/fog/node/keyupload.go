package node

import (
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
