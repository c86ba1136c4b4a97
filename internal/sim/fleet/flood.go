package fleet

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"

	"golang.org/x/time/rate"

	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/internal/sim/loopback"
)

// FloodNode sends junk to the meter address of one of the simulation's fog nodes
// until ctx is done. A quarter is random bytes of any length. The rest has the
// header of one of the node's meters, so that rejecting it takes a tag check.
func (f *Fleet) FloodNode(ctx context.Context, node int, address netip.AddrPort, datagramsPerSecond int) error {
	socket, err := loopback.ListenUnreservedUDP(f.ListenAddress)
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
	batchSize := min(64, datagramsPerSecond)
	limiter := rate.NewLimiter(rate.Limit(datagramsPerSecond), max(batchSize, datagramsPerSecond/50))
	for limiter.WaitN(ctx, batchSize) == nil {
		for range batchSize {
			var header []byte
			length := random.IntN(wire.MaxDatagramSize + 200)
			if len(served) > 0 && random.IntN(4) > 0 {
				n := neighborhoods[served[random.IntN(len(served))]]
				header = wire.AppendHeader(nil, wire.Header{
					Type: wire.Type(1 + random.IntN(int(wire.TypeSyncReply))), Neighborhood: uint32(n.Number),
					Epoch: 1, Slot: uint16(random.IntN(n.MeterCount)),
				})
				length /= 8
			}
			body := make([]byte, length)
			_, _ = source.Read(body) // never fails
			socket.Send(address, append(header, body...))
		}
		socket.Flush()
	}
	return nil
}
