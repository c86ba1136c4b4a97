package center

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"

	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/center/service"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/platform/transport"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

// supportTimeout bounds the wait for a member's answer. A new connection takes four round trips.
const supportTimeout = 3*time.Second + 4*transport.MaxRoundTrip

func (s *adminServer) FinalizeUpgrade(
	ctx context.Context, request *rpc.FinalizeUpgradeRequest,
) (*rpc.FinalizeUpgradeResponse, error) {
	return &rpc.FinalizeUpgradeResponse{}, s.serveOperator(ctx, func() error {
		if clusterversion.Version(request.ClusterVersion) != clusterversion.Latest {
			return ledger.Rejectf("the operator's program has cluster version %d, and center-%d has %d: use the "+
				"same release on both", request.ClusterVersion, s.config.Node, clusterversion.Latest)
		}
		if s.getState().HasVersion(clusterversion.Latest) {
			return s.awaitArchive(ctx)
		}
		if err := s.service.RaiseVersion(ctx, s.proposeCommand, s.fetchMemberSupport(ctx)); err != nil {
			return err
		}
		s.logger.Info("finalized the upgrade", "cluster_version", clusterversion.Latest)
		// An archive that has reported may be down now, and would be registered only by its next report.
		if archivedIndex, _ := s.archive.getStatus(); archivedIndex > 0 {
			if err := s.registerArchive(ctx); err != nil {
				return err
			}
		}
		return s.awaitArchive(ctx)
	})
}

// fetchMemberSupport asks every member now. An earlier answer may be from a process that has since been rolled back.
func (s *adminServer) fetchMemberSupport(ctx context.Context) []service.CenterSupport {
	ctx, cancel := context.WithTimeout(ctx, supportTimeout)
	defer cancel()
	members := s.raft.Status().Members
	answers := make([]service.CenterSupport, len(members))
	var group sync.WaitGroup
	for index, member := range members {
		answer := &answers[index]
		if answer.Node = member.Node; member.Node == s.config.Node {
			answer.Latest = clusterversion.Latest
			continue
		}
		group.Go(func() {
			identity := pki.Identity{Role: pki.RoleCenter, Node: member.Node}
			connection, err := transport.Dial(s.host, s.config.TLS, member.Address, identity)
			if err != nil {
				return
			}
			defer connection.Close()
			client := rpcgrpc.NewClockClient(connection)
			if response, err := client.ReadClocks(ctx, &rpc.ReadClocksRequest{}, grpc.WaitForReady(true)); err == nil {
				answer.Latest = clusterversion.Decode(response.LatestClusterVersion)
			}
		})
	}
	group.Wait()
	return answers
}

func (s *adminServer) ListCapabilities(
	ctx context.Context, request *rpc.ListCapabilitiesRequest,
) (*rpc.ListCapabilitiesResponse, error) {
	response := &rpc.ListCapabilitiesResponse{}
	return response, s.serveOperator(ctx, func() (err error) {
		response.Classes, err = s.service.ListCapabilities(s.getReader(), request.NeighborhoodId)
		return err
	})
}
