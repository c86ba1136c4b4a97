package node

import (
	"time"

	"fogsum.example/fogsum/internal/fog/gateway"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// forwardClockNotice passes the sync request u to the center if it is a clock notice, which gets no reply.
func forwardClockNotice(u gateway.Uplink, add func(*rpc.ClockNotice)) (isNotice bool) {
	clockError, isNotice := rostersync.ParseClockNotice(u.Body)
	if id := u.GetID(); isNotice {
		add(&rpc.ClockNotice{
			Neighborhood: id.Neighborhood, Epoch: uint32(id.Epoch), Slot: uint32(id.Slot),
			ErrorS: int32(clockError / time.Second),
		})
	}
	return isNotice
}
