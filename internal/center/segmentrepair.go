package center

// A node fetches each segment that it lacks, or has found damaged, from a peer. It asks the archive for
// those that no peer has supplied. Until then, it refuses the queries that need them.

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/center/segment"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/platform/transport"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

const (
	repairPeriod = time.Second
	// maxRepairDelay bounds the backoff for a segment that no peer has supplied. An attempt may copy a damaged file.
	maxRepairDelay = time.Minute
	// maxRequestedSegments bounds a response to the archive.
	maxRequestedSegments = 16
)

// repairState is safe for concurrent use.
type repairState struct {
	mutex sync.Mutex
	// missing is from the latest inventory, and unavailable has those of them that no peer has supplied.
	missing     []segment.Digest
	unavailable map[segment.Digest]repairAttempt
}

type repairAttempt struct {
	retryTime time.Time
	delay     time.Duration
}

func (r *repairState) isUnavailable(digest segment.Digest) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	_, hasFailed := r.unavailable[digest]
	return hasFailed
}

func (r *repairState) recordFailure(digest segment.Digest) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delay := min(max(2*r.unavailable[digest].delay, repairPeriod), maxRepairDelay)
	r.unavailable[digest] = repairAttempt{time.Now().Add(delay), delay}
}

// listDue returns the missing segments that are not waiting for a retry.
func (r *repairState) listDue() []segment.Digest {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(r.missing), func(digest segment.Digest) bool {
		return time.Now().Before(r.unavailable[digest].retryTime)
	})
}

// setMissing returns the number of unavailable segments.
func (r *repairState) setMissing(missing []segment.Digest) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	kept := make(map[segment.Digest]repairAttempt)
	for _, digest := range missing {
		if attempt, hasFailed := r.unavailable[digest]; hasFailed {
			kept[digest] = attempt
		}
	}
	r.missing, r.unavailable = missing, kept
	return len(kept)
}

// listRequested returns an arbitrary part, so that segments which the archive lacks too hide no others.
func (r *repairState) listRequested() (digests [][]byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for digest := range r.unavailable {
		if digests = append(digests, digest[:]); len(digests) == maxRequestedSegments {
			break
		}
	}
	return digests
}

// watchStorage measures the node's disk and files until ctx is done, also during a long transfer.
func (s *segmentService) watchStorage(ctx context.Context) error {
	warningLog := rate.Sometimes{Interval: time.Hour}
	return runPeriodically(ctx, repairPeriod, func(context.Context) {
		isCurrent := s.checkCurrent() == nil
		inventory, err := s.keeper.ReadInventory()
		if err != nil {
			return // The database has failed, which stops the node.
		}
		usage, _ := s.host.FS.GetDiskUsage(s.config.DataDirectory) // Where that is unsupported, both sizes stay zero.
		storage := &rpc.StorageStatus{
			Node: s.config.Node, IsCurrent: isCurrent, FreeBytes: usage.AvailBytes, TotalBytes: usage.TotalBytes,
			SegmentCount:        uint32(len(inventory.Intact) + len(inventory.Missing)),
			MissingSegmentCount: uint32(len(inventory.Missing)), SegmentBytes: inventory.IntactBytes,
			UnavailableSegmentCount: uint32(s.repair.setMissing(inventory.Missing)),
			UnlistedSegmentCount:    s.unlistedCount.Load(),
		}
		if s.service.RecordStorage(storage, s.now()); s.service.IsDiskLow(storage) {
			warningLog.Do(func() {
				s.logger.Warn("the disk has little free space", "free_bytes", storage.FreeBytes,
					"total_bytes", storage.TotalBytes)
			})
		}
	})
}

// repairSegments runs until ctx is done.
func (s *segmentService) repairSegments(ctx context.Context) error {
	failureLog := rate.Sometimes{Interval: time.Minute}
	return runPeriodically(ctx, repairPeriod/4, func(ctx context.Context) {
		if s.checkCurrent() != nil {
			return
		} else if err := s.fetchSegments(ctx, s.repair.listDue()); err != nil && ctx.Err() == nil {
			failureLog.Do(func() { s.logger.Error("cannot fetch a segment", "error", err) })
		}
	})
}

// fetchSegments returns the last failure.
func (s *segmentService) fetchSegments(ctx context.Context, missing []segment.Digest) (lastErr error) {
	missing = slices.DeleteFunc(missing, s.segments.HasIntact)
	if len(missing) == 0 {
		return nil
	}
	var peers, mergeSources []segment.Source
	for _, member := range s.raft.Status().Members {
		if member.Node != s.config.Node && member.Connected {
			identity := pki.Identity{Role: pki.RoleCenter, Node: member.Node}
			connection, err := transport.Dial(s.host, s.config.TLS, member.Address, identity)
			if err != nil {
				return err
			}
			defer connection.Close()
			peers = slices.Insert(peers, rand.IntN(len(peers)+1), segment.NewRemoteSource(ctx, connection))
			mergeSources = append(mergeSources, segment.NewMergeSource(ctx, connection))
		}
	}
	fetchedCount := 0
	for _, digest := range missing {
		if ctx.Err() != nil {
			return nil
		} else if err := s.segments.FetchOrMerge(digest, peers, mergeSources, s.newWritePace(ctx)); err != nil {
			s.repair.recordFailure(digest)
			lastErr = err
		} else {
			fetchedCount++
		}
	}
	if fetchedCount > 0 {
		s.logger.Info("fetched segments", "segment_count", fetchedCount)
	}
	return lastErr
}

// checkSegments fails unless the node can read the intervals from <= t < to. It tries a damaged file once no
// better one is to be had, because the damage may lie elsewhere.
func (s *segmentService) checkSegments(from, to uint32, withRosters bool) (isDamaged bool, err error) {
	segments, err := ledger.ListNeededSegments(s.raft.Reader(), from, to, withRosters)
	for _, listed := range segments {
		digest := segment.Digest(listed.Digest)
		if s.segments.IsDamaged(digest) && s.repair.isUnavailable(digest) {
			isDamaged = true
		} else if !s.segments.HasIntact(digest) {
			timing := s.config.Deployment.Timing
			first, end := max(listed.From, listed.RostersFrom), max(listed.To, listed.RostersTo)
			return false, fmt.Errorf("%w: it lacks segment %s, from %s to %s", ledger.ErrSegmentUnavailable, digest,
				timing.StartTime(first).Format(time.RFC3339), timing.StartTime(end).Format(time.RFC3339))
		}
	}
	return isDamaged, err
}

// segmentServer serves peers, archives and backups.
type segmentServer struct {
	rpcgrpc.UnimplementedSegmentsServer
	*segmentService
}

func (s *segmentServer) ReadSegment(
	request *rpc.ReadSegmentRequest, stream grpc.ServerStreamingServer[rpc.SegmentChunk],
) error {
	if _, err := transport.RequireRole(stream.Context(), pki.RoleCenter); err != nil {
		if _, err := transport.RequireRole(stream.Context(), pki.RoleOperator); err != nil {
			return err
		}
	}
	digest, err := segment.ParseDigest(request.Digest)
	if err != nil {
		return status.Error(codes.InvalidArgument, err.Error())
	} else if !s.segments.HasIntact(digest) && (!request.AcceptsDamage || !s.segments.IsDamaged(digest)) {
		return status.Errorf(codes.NotFound, "center-%d has no intact copy of segment %s", s.config.Node, digest)
	}
	file, err := s.segments.OpenFile(digest)
	if err != nil {
		return s.convertError(err)
	}
	defer file.Close()
	return rpcgrpc.SendChunks(stream.Send, file)
}

func (s *segmentServer) WriteSegment(
	stream grpc.ClientStreamingServer[rpc.SegmentChunk, rpc.WriteSegmentResponse],
) error {
	if _, err := transport.RequireRole(stream.Context(), pki.RoleOperator); err != nil {
		return err
	}
	header, err := stream.Recv()
	if err != nil {
		return err
	}
	digest, err := segment.ParseDigest(header.Digest)
	if err != nil {
		return status.Error(codes.InvalidArgument, err.Error())
	} else if s.segments.HasIntact(digest) {
		return stream.SendAndClose(&rpc.WriteSegmentResponse{})
	} else if !s.repair.isUnavailable(digest) {
		return status.Errorf(codes.FailedPrecondition, "center-%d does not need segment %s", s.config.Node, digest)
	}
	if err := s.segments.Receive(digest, func(output io.Writer) error {
		return rpcgrpc.ReceiveChunks(stream.Recv, output)
	}, s.newWritePace(stream.Context())); err != nil {
		return s.convertError(err)
	}
	s.logger.Info("received a segment from the archive", "digest", digest.String())
	return stream.SendAndClose(&rpc.WriteSegmentResponse{})
}
