package center

// Invariant: once Recovery.HasArchive is set, an operator's change succeeds only if an archive has
// reported its entry, unless the operator skips that. No request of a fog node waits for an archive.

import (
	"context"
	"errors"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fogsum.example/fogsum/internal/center/archive"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/platform/transport"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

const (
	// logPollTimeout is the time for which ReadLog waits for an entry.
	logPollTimeout = time.Second
	// maxLogBatchBytes leaves room in a message for one more entry of any size.
	maxLogBatchBytes = 1 << 20
	// archiveTimeout is the wait of one attempt of a change. The operator's client repeats it on the next node.
	archiveTimeout = 3 * time.Second
)

// archiveTracker holds what archives have reported to this node since its start. It is safe for concurrent use.
type archiveTracker struct {
	mutex sync.Mutex
	// index and reportTime are those of the latest report, and reported is closed at the next one.
	index      uint64
	reportTime time.Time
	reported   chan struct{}
	// An archive has every entry that this node had applied at completeTime. sampleIndex, the
	// applied index at sampleTime, is the next one that moves completeTime.
	completeTime, sampleTime time.Time
	sampleIndex              uint64
	// proposedSegment is from the latest report that has one.
	proposedSegment []byte
	// missingSegmentCount is from the latest report that has any, at missingTime. Several archives may report.
	missingSegmentCount uint32
	missingTime         time.Time
}

func newArchiveTracker() *archiveTracker {
	return &archiveTracker{reported: make(chan struct{}), completeTime: time.Now(), sampleTime: time.Now()}
}

func (t *archiveTracker) recordReport(index, appliedIndex uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if now := time.Now(); index >= appliedIndex {
		t.completeTime, t.sampleTime, t.sampleIndex = now, now, appliedIndex
	} else if index >= t.sampleIndex {
		t.completeTime, t.sampleTime, t.sampleIndex = t.sampleTime, now, appliedIndex
	}
	close(t.reported)
	t.index, t.reportTime, t.reported = index, time.Now(), make(chan struct{})
}

func (t *archiveTracker) hasRecentReport() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return time.Since(t.reportTime) <= archiveTimeout
}

func (t *archiveTracker) recordSegments(progress *rpc.ArchiveProgress) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(progress.ProposedSegment) > 0 {
		t.proposedSegment = progress.ProposedSegment
	}
	if progress.MissingSegmentCount > 0 {
		t.missingSegmentCount, t.missingTime = progress.MissingSegmentCount, time.Now()
	}
}

// countMissingSegments returns the number of segments that a running archive lacks.
func (t *archiveTracker) countMissingSegments() uint32 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if time.Since(t.missingTime) > archiveTimeout {
		return 0
	}
	return t.missingSegmentCount
}

func (t *archiveTracker) getProposedSegment() []byte {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.proposedSegment
}

// awaitReport returns once a report that arrives after the call has index, and false if ctx is done first.
func (t *archiveTracker) awaitReport(ctx context.Context, index uint64) bool {
	for isFresh := false; ; isFresh = true {
		t.mutex.Lock()
		reportedIndex, reported := t.index, t.reported
		t.mutex.Unlock()
		if isFresh && reportedIndex >= index {
			return true
		}
		select {
		case <-reported:
		case <-ctx.Done():
			return false
		}
	}
}

func (t *archiveTracker) getStatus() (index uint64, lag time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.index, time.Since(t.completeTime)
}

// awaitArchive returns once a live archive has every entry that this node has applied, if the ledger requires that.
func (n *node) awaitArchive(ctx context.Context) error {
	if !n.getState().Metadata.Recovery.GetHasArchive() || rpcgrpc.IsArchiveSkipped(ctx) {
		return nil
	}
	applied, err := n.raft.ReadApplied()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, archiveTimeout)
	defer cancel()
	if !n.archive.awaitReport(ctx, applied.Index) {
		return status.Errorf(codes.Unavailable, "the archive has not confirmed log entry %d; start fogsum center "+
			"archive, or pass --without-archive for a change that a restore may undo", applied.Index)
	}
	return nil
}

// archiveServer serves archives.
type archiveServer struct {
	rpcgrpc.UnimplementedArchiveServer
	admin  *adminServer
	repair *repairState
	*node
}

func (s *archiveServer) ReadLog(ctx context.Context, request *rpc.ReadLogRequest) (*rpc.ReadLogResponse, error) {
	response := &rpc.ReadLogResponse{}
	return response, s.admin.serveOperator(ctx, func() (err error) {
		if err := s.checkNotDrill(); err != nil {
			return err
		}
		if s.getState().AwaitsBootstrapID() { // The archive stores that ID, and any command sets it.
			command := &ledgerpb.Command{Kind: &ledgerpb.Command_Audit{Audit: &ledgerpb.Audit{}}}
			if _, err := s.proposeCommand(ctx, command); err != nil {
				return err
			}
		}
		raftStatus, metadata := s.raft.Status(), s.getState().Metadata
		response.Cluster, response.History = raftStatus.Cluster, metadata.History
		response.BootstrapId = metadata.BootstrapId
		response.StandbyAddresses = metadata.Recovery.GetStandbyAddresses()
		for _, member := range raftStatus.Members {
			response.CenterAddresses = append(response.CenterAddresses, member.Address)
		}
		if request.Cluster == response.Cluster {
			response.Batch, err = s.readBatch(ctx, request)
		}
		response.SegmentRevision = s.getState().GetSegmentState().Revision
		return err
	})
}

func (s *archiveServer) ListSegments(
	ctx context.Context, _ *rpc.ListSegmentsRequest,
) (*rpc.ListSegmentsResponse, error) {
	response := &rpc.ListSegmentsResponse{}
	return response, s.admin.serveOperator(ctx, func() error {
		// A commit moves a segment in this order too.
		proposed, proposedErr := ledger.ReadProposedSegment(s.raft.Reader())
		segments, err := ledger.ListSegments(s.raft.Reader())
		for _, listed := range segments {
			response.Committed = append(response.Committed, listed.Digest)
		}
		response.Proposed = proposed.GetDigest()
		return errors.Join(proposedErr, err)
	})
}

// readBatch follows a read barrier, so the node has applied every entry that the archive can have.
func (s *archiveServer) readBatch(ctx context.Context, request *rpc.ReadLogRequest) (*rpc.LogBatch, error) {
	_, committed := s.service.Ledger().WatchState()
	applied, err := s.raft.ReadApplied()
	if err == nil && applied.Index == request.AfterIndex {
		select {
		case <-committed:
		case <-ctx.Done():
		case <-time.After(logPollTimeout):
		}
		applied, err = s.raft.ReadApplied()
	}
	if err != nil {
		return nil, err
	}
	last, err := s.raft.ReadCommands(request.AfterIndex, min(request.AfterIndex, applied.Index), 0)
	if err != nil {
		return nil, err
	}
	isOtherBootstrap := request.AfterIndex > 0 && request.BootstrapId != s.getState().Metadata.BootstrapId
	if isOtherBootstrap || request.AfterIndex > applied.Index || len(last) > 0 && request.CommandChecksum != nil &&
		archive.ComputeChecksum(last[0]) != *request.CommandChecksum {
		return nil, status.Errorf(codes.FailedPrecondition, "this center lacks entry %d of the archive, so it has "+
			"lost data or was bootstrapped again; restore it from the archive", request.AfterIndex)
	}
	batch := &rpc.LogBatch{FirstIndex: request.AfterIndex + 1}
	batch.Commands, err = s.raft.ReadCommands(batch.FirstIndex, applied.Index, maxLogBatchBytes)
	if len(batch.Commands) == 0 {
		batch.FirstIndex = applied.Index + 1
	}
	return batch, err
}

func (s *archiveServer) ReportProgress(
	ctx context.Context, progress *rpc.ArchiveProgress,
) (*rpc.ReportProgressResponse, error) {
	if _, err := transport.RequireRole(ctx, pki.RoleOperator); err != nil {
		return nil, err
	}
	raftStatus := s.raft.Status()
	switch state := s.getState(); {
	case raftStatus.Applied == 0 || s.checkNotDrill() != nil:
	case progress.Cluster != raftStatus.Cluster:
		if progress.History > state.Metadata.History {
			return &rpc.ReportProgressResponse{}, s.markSuperseded(progress.History)
		}
	case progress.Index > 0:
		s.archive.recordReport(progress.Index, raftStatus.Applied)
		s.archive.recordSegments(progress)
		s.metrics.lastSnapshotTime.Set(float64(progress.SnapshotUnixMs / 1000))
		if raftStatus.IsLeader && state.HasVersion(clusterversion.V5) && !state.Metadata.Recovery.GetHasArchive() {
			return &rpc.ReportProgressResponse{}, s.admin.serveOperator(ctx,
				func() error { return s.registerArchive(ctx) })
		}
	}
	return &rpc.ReportProgressResponse{RequestedSegments: s.repair.listRequested()}, nil
}

func (n *node) registerArchive(ctx context.Context) error {
	n.logger.Info("an archive has reported, so operators' changes now wait for it")
	_, err := n.commitChange(ctx, &rpc.ApplyRequest{HasArchive: new(true)}, 0)
	return err
}
