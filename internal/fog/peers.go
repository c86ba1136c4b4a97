package fog

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/fog/compression"
	"fogsum.example/fogsum/internal/fog/node"
	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/platform/transport"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

// Past either limit, envelopes to a peer are dropped. Its sessions then restart.
const (
	maxQueuedEnvelopes = 256
	maxQueuedBytes     = 64 << 20
)

// peerSender is the queue of envelopes to one fog node.
type peerSender struct {
	address     string
	centers     *centerList
	queue       chan replica.Envelope
	queuedBytes atomic.Int64
	// connected is false while there is no stream to the peer.
	connected atomic.Bool
	stop      context.CancelFunc
}

func (s *server) sendEnvelope(ctx context.Context, envelope replica.Envelope) {
	sender := s.senders[envelope.Node]
	if sender == nil || sender.address != envelope.Address {
		conn, err := transport.DialBackhaul(s.host, s.config.TLS, envelope.Address,
			pki.Identity{Role: pki.RoleFog, Node: envelope.Node})
		if err != nil {
			s.logger.Error("cannot dial peer", "peer", envelope.Node, "address", envelope.Address, "error", err)
			return
		}
		if sender != nil {
			sender.stop()
		}
		sender = &peerSender{
			address: envelope.Address, centers: s.centers.centerList,
			queue: make(chan replica.Envelope, maxQueuedEnvelopes),
		}
		ctx, sender.stop = context.WithCancel(ctx)
		s.senders[envelope.Node] = sender
		s.tasks.Go(func() { sender.run(ctx, conn) })
	}
	// Without a stream, only the newest heartbeat is worth delivering.
	for len(sender.queue) > 0 && !sender.connected.Load() {
		select {
		case stale := <-sender.queue:
			sender.queuedBytes.Add(-int64(proto.Size(stale.Message)))
		default:
		}
	}
	if len(sender.queue) < maxQueuedEnvelopes && sender.queuedBytes.Load() < maxQueuedBytes {
		sender.queuedBytes.Add(int64(proto.Size(envelope.Message)))
		sender.queue <- envelope
	}
}

// stopObsoleteSenders closes the connections to nodes that are no longer peers.
// gRPC would otherwise dial a removed node's address for as long as this one runs.
func (s *server) stopObsoleteSenders(machine *node.Node) {
	for peer, sender := range s.senders {
		if !machine.HasPeer(peer) {
			sender.stop()
			delete(s.senders, peer)
		}
	}
}

func (p *peerSender) run(ctx context.Context, conn *grpc.ClientConn) {
	defer func() { _ = conn.Close() }()
	for ctx.Err() == nil {
		p.runStream(ctx, rpcgrpc.NewFogClient(conn))
	}
}

// runStream waits for a connection, and sends envelopes until it breaks.
func (p *peerSender) runStream(ctx context.Context, client rpcgrpc.FogClient) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := client.Deliver(ctx, grpc.WaitForReady(true))
	p.connected.Store(err == nil)
	defer p.connected.Store(false)
	var sentMembers []string
	var encoder compression.Encoder
	for {
		select {
		case <-ctx.Done():
			return
		case queued := <-p.queue:
			envelope := queued.Message
			p.queuedBytes.Add(-int64(proto.Size(envelope)))
			if members := p.centers.getListedMembers(); !slices.Equal(members, sentMembers) {
				envelope.CenterAddresses, sentMembers = members, members
			}
			if err == nil && queued.MayCompress {
				envelope, err = encoder.Encode(envelope)
			}
			if err != nil || stream.Send(envelope) != nil {
				return
			}
		}
	}
}

// peerReceiver implements rpcgrpc.FogServer.
type peerReceiver struct {
	rpcgrpc.UnimplementedFogServer
	server *server
	// streams maps each node to its newest peerStream.
	streams sync.Map
}

// reportTraffic tells machine when each stream last carried anything.
func (r *peerReceiver) reportTraffic(machine *node.Node) {
	for sender, traffic := range r.streams.Range {
		machine.HandleTraffic(sender.(uint32), traffic.(*peerStream).GetIdleTime())
	}
}

// peerStream identifies one stream, of which a connection can have several.
type peerStream struct{ *transport.Traffic }

// Deliver passes one fog node's envelopes to the state machine.
func (r *peerReceiver) Deliver(stream grpc.ClientStreamingServer[rpc.Envelope, rpc.DeliverResponse]) error {
	sender, err := transport.RequireRole(stream.Context(), pki.RoleFog)
	if err != nil {
		return err
	}
	current := &peerStream{transport.GetTraffic(stream.Context())}
	r.streams.Store(sender, current)
	defer func() {
		if r.streams.CompareAndDelete(sender, current) {
			r.server.enqueueEvent(func(machine *node.Node) { machine.HandleDisconnect(sender) })
		}
	}()
	decoder := compression.Decoder{MaxSize: transport.MaxMessageSize}
	for {
		envelope, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return stream.SendAndClose(&rpc.DeliverResponse{})
		} else if err != nil {
			return err
		}
		if envelope, err = decoder.Decode(envelope); err != nil {
			r.server.logger.Error("cannot decode an envelope", "peer", sender, "error", err)
			return status.Error(codes.InvalidArgument, err.Error())
		}
		if len(envelope.CenterAddresses) > 0 {
			r.server.centers.setPeerMembers(sender, envelope.CenterAddresses)
		}
		if !r.server.enqueueEvent(func(machine *node.Node) { machine.HandleEnvelope(sender, envelope) }) {
			return status.Error(codes.Unavailable, "node is stopping")
		}
	}
}
