package archive

// The archive is no member of the Raft cluster. It pulls committed entries from any node, so it
// neither counts toward a quorum nor holds back the compaction of a node's log.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"fogsum.example/fogsum/internal/center/segment"
	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/platform/host"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/platform/transport"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

const (
	// DefaultSnapshotCount lets a restore go back by two days, or past a damaged snapshot.
	DefaultSnapshotCount = 3
	// A snapshot is due at this age, or after this size of commands, which bounds the replay of a restore.
	maxSnapshotAge = 24 * time.Hour
	maxReplayBytes = 1 << 30

	// ReportInterval is the longest time between two reports to a center node.
	ReportInterval = 250 * time.Millisecond
	// minReportInterval bounds the rate of reports during a burst of entries.
	minReportInterval = 20 * time.Millisecond
	// requestTimeout ends a call to a silent node. A ReadLog gets that much again while bytes arrive.
	requestTimeout     = 3 * time.Second
	retryDelay         = 100 * time.Millisecond
	failureLogInterval = time.Minute
)

// Config holds the parameters of Run.
type Config struct {
	Directory string
	// LoadOperator is called again whenever no known address responds, because a restore rewrites that file.
	LoadOperator func() (*config.Operator, error)
	// SnapshotCount is the number of snapshots to keep, and at least 1.
	SnapshotCount int
	Host          host.Host
	Logger        *slog.Logger
}

type connection struct {
	*grpc.ClientConn
	traffic *transport.Traffic
}

type follower struct {
	Config
	store  *store
	tls    pki.Files
	timing deployment.Timing
	// progressSignal has an element if the restorable index may have risen since the last report.
	progressSignal chan struct{}
	// segmentRequests is unbuffered, because a node repeats its request in each response.
	segmentRequests chan segmentRequest
	// segmentRevision is from the latest ReadLogResponse, and proposedSegment the last proposal that was stored.
	segmentRevision atomic.Uint64
	proposedSegment atomic.Pointer[segment.Digest]
	// hasNewDamage is set if a segment has failed a read since the last repair began.
	hasNewDamage atomic.Bool
	// missingSegmentCount is the number of the center's segments that the last repair has left missing or damaged.
	missingSegmentCount atomic.Uint32

	mutex       sync.Mutex
	connections map[string]connection
	// source is the address that last supplied entries, or empty. configured is from the operator's file.
	source     string
	configured []string
}

// Run keeps the archive current until ctx is done, and then returns nil, or until it fails to write its log or loses a
// file.
func Run(ctx context.Context, c Config) error {
	operator, err := c.LoadOperator()
	if err != nil {
		return err
	}
	f := &follower{
		Config: c, tls: operator.TLS, timing: operator.Deployment.Timing,
		configured: operator.Centers, progressSignal: make(chan struct{}, 1), connections: map[string]connection{},
		segmentRequests: make(chan segmentRequest),
	}
	if f.store, err = openStore(c.Directory, operator.Deployment.ID, c.Logger); err != nil {
		return err
	}
	c.Logger.Info("archive started", "directory", c.Directory)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return f.copyLog(ctx) })
	group.Go(func() error { return f.takeSnapshots(ctx) })
	group.Go(func() error { return f.reportProgress(ctx) })
	group.Go(func() error { return f.scrubSegments(ctx) })
	group.Go(func() error { return f.uploadSegments(ctx) })
	err = group.Wait()
	for _, conn := range f.connections {
		_ = conn.Close()
	}
	return errors.Join(err, f.store.close())
}

func (f *follower) dialNode(address string) (conn connection, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if conn = f.connections[address]; conn.ClientConn == nil {
		conn.ClientConn, conn.traffic, err = transport.DialObservedBackhaul(f.Host, f.tls, address,
			pki.Identity{Role: pki.RoleCenter, Node: pki.AnyNode}, nil)
		if err == nil {
			f.connections[address] = conn
		}
	}
	return conn, err
}

// callNode cancels call once no bytes have arrived from address for requestTimeout. A large
// response on a slow link therefore completes, and a paused node delays the archive only briefly.
func (f *follower) callNode(
	ctx context.Context, address string, call func(context.Context, *grpc.ClientConn) error,
) error {
	// minProgressBytes exceeds the responses to the reports of that time.
	const minProgressBytes = 16 << 10
	conn, err := f.dialNode(address)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for requiredSize := int64(0); conn.traffic.GetReadSize() >= requiredSize; {
			if requiredSize = conn.traffic.GetReadSize() + minProgressBytes; !sleep(ctx, requestTimeout) {
				return
			}
		}
	}()
	return call(ctx, conn.ClientConn)
}

// sleep returns false if ctx is done first.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

func (f *follower) getAddresses() (source string, configured []string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.source, f.configured
}

// reloadAddresses keeps the previous addresses if the operator's file is unreadable, as during a copy.
func (f *follower) reloadAddresses() {
	if operator, err := f.LoadOperator(); err == nil {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.configured = operator.Centers
	}
}

func (f *follower) signalProgress() {
	select {
	case f.progressSignal <- struct{}{}:
	default:
	}
}

func listUnique(lists ...[]string) (addresses []string) {
	for _, address := range slices.Concat(lists...) {
		if address != "" && !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

func (f *follower) copyLog(ctx context.Context) error {
	failureLog := rate.Sometimes{Interval: failureLogInterval}
	for ctx.Err() == nil {
		state, _ := f.store.getState()
		source, configured := f.getAddresses()
		// A standby address is last, so that a drill there does not supersede a center that responds.
		response, causes := f.fetchBatch(ctx, listUnique([]string{source}, state.Members, configured, state.Standby))
		if response == nil {
			if ctx.Err() == nil {
				failureLog.Do(func() { f.Logger.Warn("cannot read the center's log", "error", causes) })
			}
			f.reloadAddresses()
			sleep(ctx, retryDelay)
			continue
		}
		f.segmentRevision.Store(response.SegmentRevision)
		if err := f.store.followCenter(response); err != nil {
			return err
		} else if response.Batch == nil {
			continue
		} else if err := f.store.appendBatch(response.Batch); err != nil {
			return fmt.Errorf("write the log: %w", err)
		}
		if len(response.Batch.Commands) > 0 {
			f.signalProgress()
		}
	}
	return nil
}

// fetchBatch returns the response of the first node that continues the log, or is of a later center. Only if there is
// none does it return one with a gap, because a node that has just installed a snapshot lacks what its peers have.
func (f *follower) fetchBatch(ctx context.Context, addresses []string) (result *rpc.ReadLogResponse, causes error) {
	state, t := f.store.getState()
	request := &rpc.ReadLogRequest{
		AfterIndex: t.lastIndex, CommandChecksum: t.lastChecksum, BootstrapId: state.BootstrapID,
	}
	if t.generation != nil {
		request.Cluster = t.generation.Cluster
	}
	source := ""
	for _, address := range addresses {
		if result != nil && !slices.Contains(state.Members, address) {
			break
		}
		var response *rpc.ReadLogResponse
		err := f.callNode(ctx, address, func(ctx context.Context, conn *grpc.ClientConn) (err error) {
			response, err = rpcgrpc.NewArchiveClient(conn).ReadLog(ctx, request)
			return err
		})
		if err == nil {
			err = f.store.checkCenter(response)
		}
		if err != nil {
			causes = errors.Join(causes, fmt.Errorf("%s: %w", address, err))
			continue
		}
		result, source = response, address
		if response.Batch == nil || t.lastIndex == 0 || response.Batch.FirstIndex == t.lastIndex+1 {
			break
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.source = source
	return result, causes
}

// isSnapshotDue defers a routine snapshot to the second half of an interval, when the center has published its totals.
func (f *follower) isSnapshotDue(t tail, now time.Time) bool {
	isIdle := now.Sub(f.timing.StartTime(f.timing.IntervalAt(now))) >= f.timing.Interval/2
	return t.lastIndex > 0 && (t.getRestorableIndex() == 0 ||
		isIdle && (t.logBytes >= maxReplayBytes || now.Sub(t.snapshotTime).Abs() >= maxSnapshotAge))
}

// takeSnapshots runs beside copyLog, because the center may compact its log within the time of a download.
func (f *follower) takeSnapshots(ctx context.Context) error {
	var repairs repairSchedule
	discardedCount := 0
	fetchSegments := func(digests []segment.Digest) error {
		err := f.fetchSegments(ctx, digests)
		if discardedCount++; discardedCount > strictSnapshotCount && errors.Is(err, errLostSegments) {
			return nil // repairSegments logs that, and tries again.
		}
		return err
	}
	for delay := retryDelay; sleep(ctx, delay); {
		source, _ := f.getAddresses()
		if source == "" {
			continue
		}
		// This precedes a due snapshot, so that failing snapshots do not stall the center's sealing.
		_, t := f.store.getState()
		if revision := f.segmentRevision.Load(); t.snapshotIndex > 0 &&
			(f.hasNewDamage.Swap(false) || repairs.isDue(revision)) {
			repairs.recordAttempt(revision, f.repairSegments(ctx, false))
		}
		if !f.isSnapshotDue(t, time.Now()) {
			delay = retryDelay
			continue
		}
		index, err := f.store.addSnapshot(func(output io.Writer) error {
			return f.callNode(ctx, source, func(ctx context.Context, conn *grpc.ClientConn) error {
				return rpcgrpc.DownloadBackup(ctx, rpcgrpc.NewAdminClient(conn), output)
			})
		}, fetchSegments, f.SnapshotCount)
		if err == nil {
			delay, discardedCount = retryDelay, 0
			f.Logger.Info("stored a snapshot", "index", index)
			f.signalProgress()
			f.repairSegments(ctx, true)
		} else if delay = min(2*delay, time.Minute); ctx.Err() == nil {
			f.Logger.Warn("cannot store a snapshot", "center", source, "error", err)
		}
	}
	return nil
}

// reportProgress tells every center node, because each confirms the changes that it has proposed.
func (f *follower) reportProgress(ctx context.Context) error {
	var reports singleflight.Group
	for sleep(ctx, minReportInterval) {
		select {
		case <-f.progressSignal:
		case <-time.After(ReportInterval - minReportInterval):
		}
		state, t := f.store.getState()
		if t.generation == nil {
			continue
		} else if err := f.store.checkFiles(); err != nil {
			return err
		}
		progress := &rpc.ArchiveProgress{
			Cluster: t.generation.Cluster, History: state.History, MissingSegmentCount: f.missingSegmentCount.Load(),
		}
		// Without a source, the center may have another log under the same indexes, as after a second bootstrap.
		source, configured := f.getAddresses()
		if source != "" && t.getRestorableIndex() > 0 {
			progress.Index, progress.SnapshotUnixMs = t.getRestorableIndex(), t.snapshotTime.UnixMilli()
		}
		if digest := f.proposedSegment.Load(); digest != nil && f.store.segments.HasIntact(*digest) {
			progress.ProposedSegment = digest[:]
		}
		for _, address := range listUnique([]string{source}, state.Members, configured, state.FormerMembers) {
			reports.DoChan(address, func() (any, error) {
				return nil, f.callNode(ctx, address, func(ctx context.Context, conn *grpc.ClientConn) error {
					response, err := rpcgrpc.NewArchiveClient(conn).ReportProgress(ctx, progress)
					if digests := response.GetRequestedSegments(); len(digests) > 0 {
						select {
						case f.segmentRequests <- segmentRequest{address, digests}:
						default:
						}
					}
					return err
				})
			})
		}
	}
	return nil
}
