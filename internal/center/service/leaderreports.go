package service

import (
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/admission"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

const (
	// maxLeaderReportSize bounds the memory that a faulty leader can take. A larger report is kept without shortfalls.
	maxLeaderReportSize = 64 << 10
	// slowExchangeTime is half of the default time after which a fog node counts the center as unreachable.
	slowExchangeTime = 750 * time.Millisecond
	// slowPeriod is the time for which one slow exchange makes a center node slow.
	slowPeriod = 3 * time.Second
)

// LeaderReports passes the latest report of each leader to the replicas that cannot reach it. A leader reports only
// while a replica is unreachable. Each center node keeps the reports in memory, and polls the others for those that it
// lacks. It is safe for concurrent use.
type LeaderReports struct {
	service *Service

	mutex sync.Mutex
	// revision counts the stored reports.
	revision uint64
	byMesh   map[uint32]storedLeaderReport
	// slowAt is the center's time at the end of the last exchange that took slowExchangeTime.
	slowAt time.Time
}

type storedLeaderReport struct {
	*rpc.LeaderReport
	revision uint64
}

// HandleExchange stores the reports in the request of the fog node node, and adds the evidence that it asks for to
// response. That has its time, and has taken duration.
func (r *LeaderReports) HandleExchange(
	node uint32, request *rpc.ExchangeRequest, response *rpc.ExchangeResponse, duration time.Duration,
) {
	// A config or a bulk request may take long on a center that answers all else at once.
	isSlow := duration >= slowExchangeTime && classifyRequest(request) != admission.Config &&
		!request.IsBulk() && !response.IsDeferred
	if !isSlow && len(request.LeaderReports) == 0 && len(request.WatchedMeshes) == 0 {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	state, now := r.service.ledger.GetState(), time.UnixMilli(response.NowUnixMs)
	if isSlow {
		r.slowAt = now
	}
	for _, report := range request.LeaderReports {
		mesh := state.GetMesh(report.Mesh)
		if members := mesh.GetMembers(); len(members) > 0 && members[0].Node == node && report.Fence == mesh.Fence {
			r.storeReport(state, report)
		}
	}
	for _, number := range slices.Compact(slices.Sorted(slices.Values(request.WatchedMeshes))) {
		if mesh := state.GetMesh(number); slices.Contains(mesh.GetDefinition().GetReplicas(), node) {
			response.LeaderEvidence = append(response.LeaderEvidence, &rpc.LeaderEvidence{
				Mesh: number, Report: r.byMesh[number].LeaderReport, IsCenterSlow: now.Sub(r.slowAt).Abs() < slowPeriod,
				IsConclusive: state.HasVersion(clusterversion.V5) || r.service.listLiveMembers(state, number) == nil,
			})
		}
	}
}

// List returns the reports that were stored after a revision that it has returned before, and the current revision.
func (r *LeaderReports) List(after uint64) (reports []*rpc.LeaderReport, revision uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if after == r.revision {
		return nil, r.revision
	} else if after > r.revision {
		after = 0 // This node has restarted.
	}
	for _, stored := range r.byMesh {
		if stored.revision > after {
			reports = append(reports, stored.LeaderReport)
		}
	}
	return reports, r.revision
}

// Merge stores the result of List of another center node.
func (r *LeaderReports) Merge(reports []*rpc.LeaderReport) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	state := r.service.ledger.GetState()
	for _, report := range reports {
		r.storeReport(state, report)
	}
}

// storeReport keeps the later of two reports. The fence may be ahead of state, if another center node has checked it.
func (r *LeaderReports) storeReport(state *ledger.State, report *rpc.LeaderReport) {
	stored := r.byMesh[report.Mesh]
	if report.Fence < state.GetMesh(report.Mesh).GetFence() ||
		report.Fence == stored.GetFence() && report.SentMs <= stored.GetSentMs() {
		return
	}
	if proto.Size(report) > maxLeaderReportSize {
		report = &rpc.LeaderReport{Mesh: report.Mesh, Fence: report.Fence, SentMs: report.SentMs}
	}
	if r.byMesh == nil {
		r.byMesh = map[uint32]storedLeaderReport{}
	}
	r.revision++
	r.byMesh[report.Mesh] = storedLeaderReport{report, r.revision}
}
