package node_test

import (
	"bytes"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/fog/centerclient"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// The config comes from a center node of an earlier release and has no list. Its version never changes.
func TestReplicaServesTheCentersCurrentRendezvousNodes(t *testing.T) {
	h := newHarness(t, meterCount, nil, func(h *harness) { h.replicaCount = 1 })
	for _, section := range [][]byte{[]byte("first list"), []byte("second list")} {
		h.queueExchange = func(exchange centerclient.Exchange) {
			if len(exchange.Request.RendezvousMeshes) == 0 {
				h.answerExchange(h.Node, exchange)
				return
			}
			h.HandleExchange(exchange.ID, &rpc.ExchangeResponse{
				NowUnixMs: h.getWallTime().UnixMilli(), RendezvousLists: []*rpc.RendezvousList{{Nodes: section}},
			})
		}
		h.advanceTime(h.timing.Interval / 4)
		download := rostersync.NewDownload(rostersync.SectionRendezvous, 1, nil)
		h.respond = func(header wire.Header, body []byte) {
			if h.answerDatagram(header, body); header.Type == wire.TypeSyncReply {
				_, _ = download.HandleReply(body)
			}
		}
		request := download.AppendRequest(nil, h.members[0].Key)
		h.HandleDatagram(meterAddress, h.buildDatagram(wire.TypeSyncRequest, 0, request))
		h.advanceTime(time.Minute)
		if !download.IsComplete() || !bytes.Equal(download.GetResult(), section) {
			t.Fatalf("the meter has not received %q", section)
		}
	}
}
