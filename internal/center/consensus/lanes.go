package consensus

// One connection carries at most its window in each round trip: 2 MiB by gRPC, and about 4 MB by Linux's defaults
// for TCP. On a long link, a snapshot's chunks therefore take turns on several connections, its lanes.
// Lane 0 is the InstallSnapshot stream. See journal/center-at-scale.md.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fogsum.example/fogsum/internal/center/consensus/core"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

const (
	// roundTripPerLane gives the lanes 200 MB/s together, which is about what a receiver writes.
	roundTripPerLane = 10 * time.Millisecond
	maxLaneCount     = 16
	// minBytesPerLane repays the four round trips that opening one takes.
	minBytesPerLane = 8 << 20
)

type (
	laneSender   = rpcgrpc.Raft_InstallSnapshotClient
	laneReceiver = rpcgrpc.Raft_InstallSnapshotServer
)

// laneWriter sends each chunk on the lane after that of the previous one.
type laneWriter struct {
	lanes      []laneSender
	chunkCount int
}

// transferSnapshot sends what write writes, about size bytes, and then the result of getMessage. dial opens
// a further connection to the peer at connection.
func transferSnapshot(
	ctx context.Context, connection *grpc.ClientConn, dial func() (*grpc.ClientConn, error), size uint64,
	write func(io.Writer) error, getMessage func() (*rpc.RaftMessage, error),
) error {
	group, ctx := errgroup.WithContext(ctx)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	transfer := rand.Uint64()
	lanes, err := openLanes(ctx, connection, dial, transfer, int(min(size/minBytesPerLane, maxLaneCount)))
	if err != nil {
		return err
	}
	w := &laneWriter{lanes: lanes}
	group.Go(func() error { return lanes[0].RecvMsg(&rpc.RaftReceipt{}) })
	group.Go(func() error {
		err := w.sendChunk(&rpc.RaftSnapshotChunk{Transfer: transfer, LaneCount: uint32(len(lanes))})
		if err == nil {
			err = write(w)
		}
		last := &rpc.RaftSnapshotChunk{}
		if err == nil {
			last.Message, err = getMessage()
		}
		if err == nil {
			err = w.sendChunk(last)
		}
		if err == nil || errors.Is(err, io.EOF) { // After io.EOF, the receive reports the cause.
			return lanes[0].CloseSend()
		}
		return err
	})
	return group.Wait()
}

// openLanes returns one to maxCount lanes that last as long as ctx. A peer of an earlier release gets one.
func openLanes(
	ctx context.Context, connection *grpc.ClientConn, dial func() (*grpc.ClientConn, error),
	transfer uint64, maxCount int,
) ([]laneSender, error) {
	laneCount, start := 1, time.Now()
	if _, err := openLane(ctx, connection, transfer, 0); err == nil { // The receiver ignores this one.
		laneCount = max(min(1+int(time.Since(start)/roundTripPerLane), maxCount), 1)
	} else if status.Code(err) != codes.Unimplemented {
		return nil, err
	}
	lanes := make([]laneSender, laneCount)
	var group errgroup.Group
	group.Go(func() (err error) {
		lanes[0], err = rpcgrpc.NewRaftClient(connection).InstallSnapshot(ctx)
		return err
	})
	for index := 1; index < laneCount; index++ {
		group.Go(func() error {
			laneConnection, err := dial()
			if err != nil {
				return err
			}
			context.AfterFunc(ctx, func() { _ = laneConnection.Close() }) // Only a second Close fails.
			lanes[index], err = openLane(ctx, laneConnection, transfer, index)
			return err
		})
	}
	return lanes, group.Wait()
}

// openLane returns once the peer has registered the lane.
func openLane(ctx context.Context, connection *grpc.ClientConn, transfer uint64, index int) (laneSender, error) {
	lane, err := rpcgrpc.NewRaftClient(connection).CarrySnapshot(ctx)
	if err != nil {
		return nil, err
	}
	_ = lane.Send(&rpc.RaftSnapshotChunk{Transfer: transfer, Lane: uint32(index)}) // The receive reports a failure.
	if header, _ := lane.Header(); header == nil {
		return nil, cmp.Or(lane.RecvMsg(&rpc.RaftReceipt{}), errStreamEnded)
	}
	return lane, nil
}

func (w *laneWriter) sendChunk(chunk *rpc.RaftSnapshotChunk) error {
	index := w.chunkCount % len(w.lanes)
	w.chunkCount++
	err := w.lanes[index].Send(chunk)
	if err != nil && index > 0 {
		return fmt.Errorf("lane %d has ended", index) // The receiver may not notice that for minutes.
	}
	return err
}

func (w *laneWriter) Write(data []byte) (int, error) {
	for chunk := range slices.Chunk(data, core.MaxMessageBytes) {
		if err := w.sendChunk(&rpc.RaftSnapshotChunk{Data: bytes.Clone(chunk)}); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

type laneID struct {
	peer, index uint32
	transfer    uint64
}

// laneRegistry maps the laneID of each open CarrySnapshot stream to its laneReceiver.
type laneRegistry struct{ lanes sync.Map }

// serveLane keeps stream registered until its sender ends it.
func (r *laneRegistry) serveLane(peer uint32, stream laneReceiver) error {
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	id := laneID{peer, first.Lane, first.Transfer}
	r.lanes.Store(id, stream)
	defer r.lanes.Delete(id)
	if err := stream.SendHeader(nil); err != nil {
		return err
	}
	<-stream.Context().Done()
	return errStreamEnded
}

// laneReader reads the chunks of one transfer in order.
type laneReader struct {
	registry   *laneRegistry
	peer       uint32
	lanes      []laneReceiver
	chunkCount int
	unread     []byte
	// message is that of the last chunk.
	message *rpc.RaftMessage
}

func (r *laneRegistry) newReader(peer uint32, stream laneReceiver) *laneReader {
	return &laneReader{registry: r, peer: peer, lanes: []laneReceiver{stream}}
}

func (r *laneReader) Read(buffer []byte) (int, error) {
	for len(r.unread) == 0 {
		if r.message != nil {
			return 0, io.EOF
		}
		chunk, err := r.lanes[r.chunkCount%len(r.lanes)].Recv()
		if err != nil {
			return 0, err
		}
		for index := uint32(1); r.chunkCount == 0 && index < chunk.LaneCount; index++ {
			lane, found := r.registry.lanes.Load(laneID{r.peer, index, chunk.Transfer})
			if !found {
				return 0, status.Errorf(codes.Unavailable, "lane %d of the snapshot has ended", index)
			}
			r.lanes = append(r.lanes, lane.(laneReceiver))
		}
		r.chunkCount++
		r.unread, r.message = chunk.Data, chunk.Message
	}
	size := copy(buffer, r.unread)
	r.unread = r.unread[size:]
	return size, nil
}
