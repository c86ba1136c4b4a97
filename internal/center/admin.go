package center

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/api"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/platform/host"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/platform/telemetry"
	"fogsum.example/fogsum/internal/platform/transport"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

const (
	// maxChangeSize bounds one atomic change: about twice the fleet's rosters.
	maxChangeSize = 512 << 20
	// streamChunkSize is the size in bytes at which a streamed response is split.
	streamChunkSize = 1 << 20
)

// adminServer serves operators.
type adminServer struct {
	rpcgrpc.UnimplementedAdminServer
	*node
	host      host.Host
	startTime time.Time
}

// serveOperator checks the caller's role, brings the local ledger up to date and
// calls handle. It returns a gRPC status.
func (s *adminServer) serveOperator(ctx context.Context, handle func() error) error {
	operator, err := transport.RequireRole(ctx, pki.RoleOperator)
	if err != nil {
		return err
	}
	if err := s.checkCurrent(); err != nil {
		return s.convertError(err)
	}
	if err := s.raft.ReadBarrier(ctx); err != nil {
		return s.convertError(err)
	}
	if err := s.checkOperator(operator); err != nil {
		return err
	}
	return s.convertError(handle())
}

func (s *adminServer) GetRevision(ctx context.Context, _ *rpc.GetRevisionRequest) (*rpc.GetRevisionResponse, error) {
	response := &rpc.GetRevisionResponse{}
	return response, s.serveOperator(ctx, func() error {
		response.ChangeCount, response.MembershipIndex = s.getState().Metadata.ChangeCount, s.raft.GetMembershipIndex()
		response.ClusterVersion = uint32(s.getState().GetVersion())
		response.RemovedOperators = s.getState().Metadata.RemovedOperators
		return nil
	})
}

func (s *adminServer) ApplyStream(stream grpc.ClientStreamingServer[rpc.ApplyRequest, rpc.ApplyResponse]) error {
	return s.serveOperator(stream.Context(), func() error {
		change := &rpc.ApplyRequest{}
		for size := 0; ; {
			part, err := stream.Recv()
			if errors.Is(err, io.EOF) {
				break
			}
			if err != nil {
				return err
			}
			if size += proto.Size(part); size > maxChangeSize {
				return ledger.Rejectf("change exceeds %d bytes: split it by neighborhood", maxChangeSize)
			}
			proto.Merge(change, part)
		}
		if err := s.applyChange(stream.Context(), change); err != nil {
			return err
		}
		return stream.SendAndClose(&rpc.ApplyResponse{})
	})
}

func (s *adminServer) applyChange(ctx context.Context, change *rpc.ApplyRequest) error {
	for _, token := range change.Tokens {
		if err := api.ValidateScopes(token.Scopes); err != nil {
			return ledger.Rejectf("token %q: %v", token.Name, err)
		}
	}
	if err := s.service.CheckIssueTimes(change.Rosters, s.now()); err != nil {
		return err
	}
	if change.HasArchive != nil || change.Standby != nil {
		if err := s.getState().RequireVersion(clusterversion.V5, "a setting for restores"); err != nil {
			return err
		}
	}
	if change.HistoryPolicy != nil {
		if err := s.getState().RequireVersion(clusterversion.V5, "a retention"); err != nil {
			return err
		}
	}
	for _, address := range change.Standby.GetAddresses() {
		if _, _, err := config.SplitAddress(address); err != nil {
			return ledger.Rejectf("standby: %v", err)
		}
	}
	if err := s.selectNewRemovals(change); err != nil {
		return err
	}
	// This first wait keeps an archive that is down from leaving the change applied and unconfirmed. An operator's
	// access must end even so.
	if len(change.RemovedOperators) == 0 {
		if err := s.awaitArchive(ctx); err != nil {
			return err
		}
	}
	if proto.Equal(change, &rpc.ApplyRequest{ExpectedChangeCount: change.ExpectedChangeCount}) {
		return nil // The caller has found its change already applied, and needs only that wait.
	}
	logger := s.logger.With("fog_node_count", len(change.FogNodes), "neighborhood_count", len(change.Neighborhoods),
		"mesh_count", len(change.Meshes), "removed_fog_nodes", change.RemovedFogNodes,
		"token_count", len(change.Tokens), "revoked_token_names", change.RevokedTokenNames)
	if err := s.service.UnsealRosters(ctx, s.proposeCommand, s.getReader(), change.Rosters); err != nil {
		return err
	}
	uploadID := uint64(s.now().Add(rand.N(time.Hour)).UnixNano())
	rosterCount, err := s.commitChange(ctx, change, uploadID)
	if err != nil {
		return err
	}
	logger.Info("applied an operator's change", "new_roster_count", rosterCount)
	return s.awaitArchive(ctx)
}

func (s *adminServer) ListFogNodes(
	ctx context.Context, request *rpc.ListFogNodesRequest,
) (*rpc.ListFogNodesResponse, error) {
	response := &rpc.ListFogNodesResponse{}
	return response, s.serveOperator(ctx, func() error {
		response.Nodes, response.NextPage = cutPage(s.service.ListFogNodes(), request.Page,
			func(_ int, status *rpc.FogNodeStatus) uint32 { return status.Node.Node })
		return nil
	})
}

func (s *adminServer) ListNeighborhoods(
	ctx context.Context, request *rpc.ListNeighborhoodsRequest,
) (*rpc.ListNeighborhoodsResponse, error) {
	response := &rpc.ListNeighborhoodsResponse{}
	return response, s.serveOperator(ctx, func() error {
		response.Neighborhoods, response.NextPage = cutPage(s.service.ListNeighborhoods(s.now()), request.Page,
			func(_ int, status *rpc.NeighborhoodStatus) uint32 { return status.Neighborhood.Number })
		if request.OmitsRoutes {
			return nil
		}
		return s.service.AddRoutes(response.Neighborhoods)
	})
}

func (s *adminServer) ListRosters(
	request *rpc.ListRostersRequest, stream grpc.ServerStreamingServer[rpc.ListRostersResponse],
) error {
	return s.serveOperator(stream.Context(), func() error {
		rosters, err := s.service.ListRosters(request.NeighborhoodIds)
		for err == nil && len(rosters) > 0 {
			response := &rpc.ListRostersResponse{}
			for size := 0; size < streamChunkSize && len(rosters) > 0; rosters = rosters[1:] {
				if request.Selection != rpc.RosterSelection_ROSTER_SELECTION_ALL && len(rosters) > 1 &&
					rosters[1].Neighborhood == rosters[0].Neighborhood {
					continue
				}
				encoded, err := s.encodeRoster(rosters[0], request.Selection)
				if err != nil {
					return err
				}
				response.Rosters, size = append(response.Rosters, encoded), size+len(encoded)
			}
			err = stream.Send(response)
		}
		return err
	})
}

func (s *adminServer) encodeRoster(summary *ledger.RosterSummary, selection rpc.RosterSelection) ([]byte, error) {
	if selection == rpc.RosterSelection_ROSTER_SELECTION_LATEST_HEADER {
		return summary.MarshalBinary()
	}
	r, err := summary.Read(s.raft.Reader())
	if err != nil {
		return nil, err
	}
	return r.MarshalBinary()
}

func (s *adminServer) ListEpochKeys(
	request *rpc.ListEpochKeysRequest, stream grpc.ServerStreamingServer[rpc.ListEpochKeysResponse],
) error {
	return s.serveOperator(stream.Context(), func() error {
		for _, neighborhood := range request.Neighborhoods {
			list, err := s.service.ListEpochKeys(s.getReader(), neighborhood)
			if err == nil {
				err = stream.Send(&rpc.ListEpochKeysResponse{Keys: list})
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

func (s *adminServer) ListTokens(ctx context.Context, _ *rpc.ListTokensRequest) (*rpc.ListTokensResponse, error) {
	response := &rpc.ListTokensResponse{}
	return response, s.serveOperator(ctx, func() error {
		response.Tokens = s.getState().Tokens
		return nil
	})
}

func (s *adminServer) AddCenterNode(
	ctx context.Context, request *rpc.AddCenterNodeRequest,
) (*rpc.AddCenterNodeResponse, error) {
	return &rpc.AddCenterNodeResponse{}, s.serveOperator(ctx, func() error {
		if _, _, err := config.SplitAddress(request.RpcAddress); err != nil {
			return ledger.Rejectf("rpc_address: %v", err)
		} else if err := s.awaitArchive(ctx); err != nil { // The call's audit record precedes this.
			return err
		}
		return s.raft.AddMember(ctx, request.Node, request.RpcAddress, request.ExpectedMembershipIndex)
	})
}

func (s *adminServer) RemoveCenterNode(
	ctx context.Context, request *rpc.RemoveCenterNodeRequest,
) (*rpc.RemoveCenterNodeResponse, error) {
	return &rpc.RemoveCenterNodeResponse{}, s.serveOperator(ctx, func() error {
		if err := s.awaitArchive(ctx); err != nil {
			return err
		}
		return s.raft.RemoveMember(ctx, request.Node, request.ExpectedMembershipIndex)
	})
}

func (s *adminServer) GetStatus(ctx context.Context, request *rpc.GetStatusRequest) (*rpc.GetStatusResponse, error) {
	if _, err := transport.RequireRole(ctx, pki.RoleOperator); err != nil {
		return nil, err
	}
	raftStatus := s.raft.Status()
	response, err := s.status.getStatus(ctx, request.FindingLimit)
	if err != nil {
		return nil, s.convertError(err)
	}
	response.Findings = slices.DeleteFunc(response.Findings, func(finding *rpc.Finding) bool {
		return request.FindingKind != "" && finding.Kind != request.FindingKind
	})
	response.Findings, response.NextFindingPage = cutPage(response.Findings, request.FindingPage,
		func(index int, _ *rpc.Finding) uint32 { return uint32(index) })
	response.Node, response.Ready = s.config.Node, s.isReady(raftStatus)
	response.Term, response.AppliedIndex = raftStatus.Term, raftStatus.Applied
	if raftStatus.Applied > 0 {
		response.Cluster = raftStatus.Cluster
	}
	response.UptimeMs = new(time.Since(s.startTime).Milliseconds())
	response.Version, response.LatestClusterVersion = telemetry.GetVersion(), uint32(clusterversion.Latest)
	var archiveLag time.Duration
	response.ArchivedIndex, archiveLag = s.archive.getStatus()
	response.ArchiveLagMs, response.SupersedingHistory = archiveLag.Milliseconds(), s.findSupersedingHistory()
	if raftStatus.HasLeader {
		response.Leader = &raftStatus.Leader
	}
	for _, member := range raftStatus.Members {
		response.CenterNodes = append(response.CenterNodes, &rpc.CenterNode{
			Node: member.Node, RpcAddress: member.Address, Voter: member.Voter, Connected: member.Connected,
		})
	}
	return response, nil
}

func (s *adminServer) Explain(
	ctx context.Context, request *rpc.ExplainRequest,
) (response *rpc.ExplainResponse, err error) {
	err = s.serveOperator(ctx, func() (err error) {
		response, err = s.service.Explain(s.getReader(), request.NeighborhoodId, request.Interval, s.now())
		return err
	})
	return response, err
}
