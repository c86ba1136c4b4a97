package consensus

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/consensus/core"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/platform/transport"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

const (
	sendQueueLength    = 4096
	reopenDelay        = 20 * time.Millisecond
	snapshotRetryDelay = 500 * time.Millisecond
)

// sender keeps two Deliver streams open to one peer: one for log entries, and one
// for all other messages, so that a large entry does not delay a heartbeat.
type sender struct {
	node                *Node
	peer                uint32
	address, ownAddress string
	connection          *grpc.ClientConn
	entries, control    chan core.Message
	running             context.Context
	stop                context.CancelFunc
	failureLog          rate.Sometimes
	// snapshotRequest is the latest MsgSnap while a transfer is in progress.
	snapshotRequest atomic.Pointer[core.Message]
}

func dialPeer(config Config, peer uint32, address string) (*grpc.ClientConn, error) {
	return transport.Dial(config.Host, config.TLS, address, pki.Identity{Role: pki.RoleCenter, Node: peer})
}

func newSender(n *Node, peer uint32, address, ownAddress string) (*sender, error) {
	connection, err := dialPeer(n.config, peer, address)
	if err != nil {
		return nil, err
	}
	s := &sender{
		node: n, peer: peer, address: address, ownAddress: ownAddress,
		connection: connection, failureLog: rate.Sometimes{Interval: time.Minute},
		entries: make(chan core.Message, sendQueueLength), control: make(chan core.Message, sendQueueLength),
	}
	s.running, s.stop = context.WithCancel(n.database.health)
	return s, nil
}

func (s *sender) enqueue(m core.Message) bool {
	messages := s.control
	if m.Raft.GetType() == raftpb.MsgApp || m.Raft.GetType() == raftpb.MsgProp {
		messages = s.entries
	}
	select {
	case messages <- m:
		return true
	default:
		return false
	}
}

func (s *sender) run() {
	var group sync.WaitGroup
	group.Go(func() { s.runQueue(s.entries) })
	s.runQueue(s.control)
	group.Wait()
	_ = s.connection.Close() // Only a second Close fails.
}

func (s *sender) runQueue(messages chan core.Message) {
	for {
		opened, err := s.runStream(messages)
		if s.running.Err() != nil {
			return
		}
		s.failureLog.Do(func() {
			s.node.logger.Warn("no connection to a center node", "peer", s.peer, "address", s.address, "error", err)
		})
		droppedCount := len(messages)
		for range droppedCount {
			<-messages
		}
		if opened || droppedCount > 0 {
			s.node.enqueueEvent(func() { s.node.loop.core.ReportUnreachable(s.peer) })
		}
		time.Sleep(reopenDelay)
	}
}

// runStream sends messages until the stream fails. gRPC refuses a new stream at
// once while its own reconnection is backing off.
func (s *sender) runStream(messages chan core.Message) (opened bool, err error) {
	ctx, cancel := context.WithCancelCause(s.running)
	defer cancel(nil)
	stream, err := rpcgrpc.NewRaftClient(s.connection).Deliver(ctx)
	if err != nil {
		return false, err
	}
	// Only a receive notices the failure of an idle stream.
	go func() { cancel(stream.RecvMsg(&rpc.RaftReceipt{})) }()
	batch := &rpc.RaftBatch{SenderAddress: s.ownAddress}
	for {
		// After io.EOF, the receive reports the cause.
		if err := stream.Send(batch); err != nil && !errors.Is(err, io.EOF) {
			return true, err
		}
		select {
		case <-ctx.Done():
			return true, context.Cause(ctx)
		case first := <-messages:
			if batch, err = encodeQueued(first, messages); err != nil {
				return true, err
			}
		}
	}
}

// encodeQueued encodes m and the messages behind it as one batch.
func encodeQueued(m core.Message, messages chan core.Message) (*rpc.RaftBatch, error) {
	batch := &rpc.RaftBatch{}
	for size := 0; ; m = <-messages {
		encoded, err := encodeMessage(m)
		if err != nil {
			return nil, err
		}
		batch.Messages = append(batch.Messages, encoded)
		if size += proto.Size(encoded); size >= core.MaxMessageBytes || len(messages) == 0 {
			return batch, nil
		}
	}
}

func encodeMessage(m core.Message) (encoded *rpc.RaftMessage, err error) {
	encoded = &rpc.RaftMessage{Cluster: m.Cluster, Poll: m.Poll, Reply: m.Reply}
	if m.Raft != nil {
		encoded.Raft, err = proto.Marshal(m.Raft)
	}
	return encoded, err
}

// startSnapshot lets a transfer in progress answer m. Each restart of any node
// starts a term, so a long transfer that ended with its term might never finish.
func (s *sender) startSnapshot(m core.Message) {
	if s.snapshotRequest.Swap(&m) != nil {
		return
	}
	s.node.peers.goroutines.Go(func() {
		err := s.sendSnapshot()
		if err != nil && s.running.Err() == nil {
			s.node.logger.Warn("cannot send a snapshot", "peer", s.peer, "error", err)
			time.Sleep(snapshotRetryDelay) // Each attempt reads the whole state machine.
		}
		s.node.enqueueEvent(func() {
			s.snapshotRequest.Store(nil)
			s.node.loop.core.ReportSnapshot(s.peer, err == nil)
		})
	})
}

func (s *sender) sendSnapshot() error {
	dial := func() (*grpc.ClientConn, error) { return dialPeer(s.node.config, s.peer, s.address) }
	size, err := s.node.database.estimateStateSize()
	if err != nil {
		return err
	}
	return transferSnapshot(s.running, s.connection, dial, size, s.node.database.newReader().writeStream,
		func() (*rpc.RaftMessage, error) { return encodeMessage(*s.snapshotRequest.Load()) })
}
