package fleet

import (
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"

	"golang.org/x/net/ipv4"
	"golang.org/x/time/rate"

	"fogsum.example/fogsum/internal/wire"
)

// FloodNode sends junk to the meter address of one of the simulation's fog nodes
// until ctx is done. A quarter is random bytes of any length. The rest has the
// header of one of the node's meters, so that rejecting it takes a tag check.
func (f *Fleet) FloodNode(ctx context.Context, node int, address netip.AddrPort, datagramsPerSecond int) error {
	socket, err := openSocket(f.ListenAddress)
	if err != nil {
		return err
	}
	defer socket.Close()
	var served []int
	neighborhoods := f.Scenario.ListNeighborhoods()
	for _, n := range neighborhoods {
		if slices.Contains(n.Fog, node) {
			served = append(served, n.Number)
		}
	}
	source := rand.NewChaCha8([32]byte{byte(node), byte(f.Scenario.Seed)})
	random := rand.New(source)
	messages := make([]ipv4.Message, min(batchSize, datagramsPerSecond))
	limiter := rate.NewLimiter(rate.Limit(datagramsPerSecond), max(len(messages), datagramsPerSecond/50))
	for limiter.WaitN(ctx, len(messages)) == nil {
		for index := range messages {
			var junk []byte
			length := random.IntN(wire.MaxDatagramSize + 200)
			if len(served) > 0 && random.IntN(4) > 0 {
				n := neighborhoods[served[random.IntN(len(served))]]
				junk = wire.AppendHeader(nil, wire.Header{
					Type: wire.Type(1 + random.IntN(int(wire.TypeSyncReply))), Neighborhood: uint32(n.Number),
					Epoch: 1, Slot: uint16(random.IntN(n.MeterCount)),
				})
				length /= 8
			}
			body := make([]byte, length)
			_, _ = source.Read(body) // never fails
			messages[index] = ipv4.Message{Buffers: [][]byte{append(junk, body...)}, Addr: net.UDPAddrFromAddrPort(address)}
		}
		sendBatch(socket, messages)
	}
	return nil
}
