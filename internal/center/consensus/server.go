package consensus

import (
	"context"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/consensus/core"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/platform/transport"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

var errStreamEnded = status.Error(codes.Unavailable, "the center node has stopped, or has replaced this stream")

// Register adds the Raft service to a server from transport.NewServer. Its
// streams end when Run returns.
func (n *Node) Register(server *grpc.Server) { rpcgrpc.RegisterRaftServer(server, raftServer{node: n}) }

type raftServer struct {
	rpcgrpc.UnimplementedRaftServer
	node *Node
}

// serveStream authenticates a center node, and runs receive until it returns or
// ctx ends. Only the return of a handler interrupts its pending receive.
func serveStream(ctx context.Context, stream grpc.ServerStream, receive func(peer uint32) error) error {
	peer, err := transport.RequireRole(stream.Context(), pki.RoleCenter)
	if err != nil {
		return err
	}
	result := make(chan error, 1)
	go func() { result <- receive(peer) }()
	select {
	case err := <-result:
		if err != nil {
			return err
		}
		return stream.SendMsg(&rpc.RaftReceipt{})
	case <-ctx.Done():
		return errStreamEnded
	}
}

func (s raftServer) Deliver(stream rpcgrpc.Raft_DeliverServer) error {
	return serveStream(s.node.database.health, stream, func(peer uint32) error {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		defer s.node.peers.addInbound(peer, batch.SenderAddress)()
		for ; err == nil; batch, err = stream.Recv() {
			if err := s.stepBatch(peer, batch); err != nil {
				return err
			}
		}
		return err
	})
}

func (s raftServer) stepBatch(peer uint32, batch *rpc.RaftBatch) (err error) {
	messages := make([]core.Message, len(batch.Messages))
	for i, encoded := range batch.Messages {
		if messages[i], err = s.decodeMessage(peer, encoded); err != nil {
			return err
		}
	}
	if !s.node.enqueueEvent(func() {
		for _, m := range messages {
			s.node.loop.core.Step(m)
		}
	}) {
		return errStreamEnded
	}
	return nil
}

func (s raftServer) decodeMessage(peer uint32, encoded *rpc.RaftMessage) (core.Message, error) {
	m := core.Message{
		From: peer, To: s.node.config.Node, Cluster: encoded.GetCluster(), Poll: encoded.GetPoll(),
		Reply: encoded.GetReply(),
	}
	if m.Poll == nil && m.Reply == nil {
		m.Raft = &raftpb.Message{}
		if err := proto.Unmarshal(encoded.GetRaft(), m.Raft); err != nil {
			return m, status.Errorf(codes.InvalidArgument, "field raft: %v", err)
		}
	}
	return m, nil
}

// InstallSnapshot ends any earlier transfer, whose sender is no longer the leader.
func (s raftServer) InstallSnapshot(stream rpcgrpc.Raft_InstallSnapshotServer) error {
	ctx, cancel := context.WithCancel(s.node.database.health)
	defer cancel()
	return serveStream(ctx, stream, func(peer uint32) error {
		if cancelPrevious := s.node.cancelSnapshot.Swap(&cancel); cancelPrevious != nil {
			(*cancelPrevious)()
		}
		source := s.node.lanes.newReader(peer, stream)
		tables, checkpoint, err := s.node.database.stageStream(source)
		if err != nil {
			s.node.logger.Warn("cannot receive a snapshot", "peer", peer, "error", err)
			return err
		}
		m, err := s.decodeMessage(peer, source.message)
		if err != nil {
			tables.discard()
			return err
		}
		m.Snapshot = &core.Snapshot{Checkpoint: checkpoint, Data: tables}
		if !s.node.enqueueEvent(func() { s.node.loop.stepSnapshot(m, tables) }) {
			return errStreamEnded
		}
		return nil
	})
}

func (s raftServer) CarrySnapshot(stream rpcgrpc.Raft_CarrySnapshotServer) error {
	return serveStream(s.node.database.health, stream, func(peer uint32) error {
		return s.node.lanes.serveLane(peer, stream)
	})
}
