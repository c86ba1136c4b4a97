package center

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"

	"fogsum.example/fogsum/internal/center/clock"
	"fogsum.example/fogsum/internal/platform/host"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/platform/transport"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

// clockPollPeriod bounds the time in which a corrected clock takes effect.
const clockPollPeriod = time.Second

// clockServer serves the other center nodes.
type clockServer struct {
	rpcgrpc.UnimplementedClockServer
	*node
}

func (s *clockServer) ReadClocks(
	ctx context.Context, request *rpc.ReadClocksRequest,
) (*rpc.ReadClocksResponse, error) {
	if _, err := transport.RequireRole(ctx, pki.RoleCenter); err != nil {
		return nil, err
	}
	response := s.clock.ReadClocks()
	response.LatestClusterVersion, response.HasKeys = uint32(clusterversion.Latest), s.keys.hasKeys.Load()
	response.ServiceState = &rpc.ServiceState{
		MayServe:  s.getState().CountFogNodes() > 0 && s.checkNotDrill() == nil && s.checkNotSuperseded() == nil,
		HasLeader: s.raft.Status().HasLeader, History: s.getState().Metadata.History,
	}
	response.Storage = s.service.GetStorage(s.config.Node)
	response.Measurements, response.MeasurementRevision = s.service.ListMeasurements(request.MeasurementRevision)
	response.ClockNotices, response.ClockNoticeRevision = s.service.ListClockNotices(request.ClockNoticeRevision)
	response.LeaderReports, response.LeaderReportRevision = s.service.LeaderReports.List(request.LeaderReportRevision)
	if s.raft.Status().IsLeader {
		response.RepairDelays = s.service.GetRepairs().DescribeDelays(s.getState())
	}
	return response, nil
}

func newClock(h host.Host) *clock.Clock {
	start := time.Now()
	return clock.New(h.Now, func() time.Duration { return time.Since(start) })
}

// clockPeer is another center node.
type clockPeer struct {
	node    uint32
	address string
}

// updateClockPeers gives the current membership to the clock, and returns the peers.
func (n *node) updateClockPeers() map[clockPeer]bool {
	members, peers := n.raft.Status().Members, make(map[clockPeer]bool)
	var voters, learners []uint32
	for _, member := range members {
		if member.Node == n.config.Node {
			continue
		}
		peers[clockPeer{member.Node, member.Address}] = true
		if member.Voter {
			voters = append(voters, member.Node)
		} else {
			learners = append(learners, member.Node)
		}
	}
	// A node with an empty disk knows no members yet, and is no majority by itself.
	if len(members) > 0 {
		n.clock.SetPeers(voters, learners...)
	}
	return peers
}

// pollClocks runs pollClock for each other member until ctx is done.
func (n *node) pollClocks(ctx context.Context, h host.Host) error {
	var pollers sync.WaitGroup
	defer pollers.Wait()
	cancels := make(map[clockPeer]context.CancelFunc)
	updatePollers := func(ctx context.Context) {
		peers := n.updateClockPeers()
		for peer, cancel := range cancels {
			if !peers[peer] {
				cancel()
				delete(cancels, peer)
			}
		}
		for peer := range peers {
			if cancels[peer] == nil {
				peerCtx, cancel := context.WithCancel(ctx)
				cancels[peer] = cancel
				pollers.Go(func() { n.pollClock(peerCtx, h, peer) })
			}
		}
	}
	updatePollers(ctx)
	return runPeriodically(ctx, clockPollPeriod, updatePollers)
}

func (n *node) pollClock(ctx context.Context, h host.Host, peer clockPeer) {
	identity := pki.Identity{Role: pki.RoleCenter, Node: peer.node}
	connection, err := transport.Dial(h, n.config.TLS, peer.address, identity)
	if err != nil {
		n.logger.Error("cannot read the clock of a center node", "peer", identity, "error", err)
		return
	}
	defer connection.Close()
	client, request := rpcgrpc.NewClockClient(connection), &rpc.ReadClocksRequest{}
	readClocks := func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, clock.MaxSkew)
		defer cancel()
		start := time.Now()
		response, err := client.ReadClocks(ctx, request, grpc.WaitForReady(true))
		if err != nil {
			return
		}
		n.startGate.peerHistories.Store(peer.node, peerHistory{response.ServiceState.GetHistory(), start})
		n.keys.recordPeer(peer.node, client, response.HasKeys)
		n.clock.RecordPeerResponse(peer.node, response, time.Since(start))
		n.service.MergeMeasurements(response.Measurements)
		n.service.MergeClockNotices(response.ClockNotices)
		n.service.LeaderReports.Merge(response.LeaderReports)
		if response.RepairDelays != nil {
			n.service.GetRepairs().RecordLeaderDelays(response.RepairDelays)
		}
		n.service.RecordStorage(response.Storage, n.now())
		request = &rpc.ReadClocksRequest{
			MeasurementRevision: response.MeasurementRevision, ClockNoticeRevision: response.ClockNoticeRevision,
			LeaderReportRevision: response.LeaderReportRevision,
		}
		n.updateClockPeers()
	}
	readClocks(ctx)
	_ = runPeriodically(ctx, clockPollPeriod, readClocks)
}
