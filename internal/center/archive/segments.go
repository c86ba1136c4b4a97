package archive

// The archive fetches each segment as soon as it is proposed, and the center commits none before that.
//
// Invariant: a file is deleted only if no kept snapshot lists it, the center does not, and the segments of the latest
// snapshot have its outcomes or the retention has deleted those.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"

	"fogsum.example/fogsum/internal/center/backup"
	"fogsum.example/fogsum/internal/center/segment"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

const (
	// strictSnapshotCount is the number of snapshots that the archive discards for a segment that the center has
	// lost. It then takes one all the same, because that loss must not end the archiving of all else.
	strictSnapshotCount = 3
	// repairPeriod is the time between two attempts to fetch the missing segments, and scrubPeriod the
	// pause between two passes over the files.
	repairPeriod = time.Minute
	scrubPeriod  = 24 * time.Hour
	// uploadTimeout lets 2 GB pass at 5 Mbit/s.
	uploadTimeout = time.Hour
)

var errLostSegments = errors.New("the center has lost segments")

// segmentRequest is a center node's request for segments that no peer has.
type segmentRequest struct {
	address string
	digests [][]byte
}

// listKeptSegments returns the segments of the kept snapshots, and the manifest of the latest. If one of those is
// unreadable, it returns the others' and an error. It must not be called concurrently with addSnapshot.
func (s *store) listKeptSegments() (digests []segment.Digest, latest backup.Manifest, err error) {
	var paths []string
	s.mutex.Lock()
	for _, g := range s.catalog.Generations {
		for _, index := range g.SnapshotIndexes {
			paths = append(paths, g.GetSnapshotPath(index))
		}
	}
	s.mutex.Unlock()
	manifests := make(map[string]manifest, len(paths))
	for _, path := range slices.Backward(paths) {
		m, isKnown := s.manifests[path]
		if !isKnown {
			_, m.Manifest, m.err = backup.ReadManifest(path)
		}
		manifests[path], digests, err = m, append(digests, m.Digests...), errors.Join(err, m.err)
	}
	if s.manifests = manifests; len(paths) > 0 {
		latest = manifests[paths[len(paths)-1]].Manifest
	}
	return digests, latest, err
}

type manifest struct {
	backup.Manifest
	err error
}

// fetchSegments stores those of digests that the archive lacks, or has found damaged. Its error wraps
// errLostSegments only if the center lacks each of the remaining ones.
func (f *follower) fetchSegments(ctx context.Context, digests []segment.Digest) error {
	state, _ := f.store.getState()
	source, configured := f.getAddresses()
	var sources, mergeSources []segment.Source
	for _, address := range listUnique([]string{source}, state.Members, configured) {
		conn, err := f.dialNode(address)
		if err != nil {
			return err
		}
		sources = append(sources, segment.NewRemoteSource(ctx, conn.ClientConn))
		mergeSources = append(mergeSources, segment.NewMergeSource(ctx, conn.ClientConn))
	}
	failures := map[segment.Digest]bool{}
	var lossErr, otherErr error
	for _, digest := range digests {
		if ctx.Err() != nil {
			return ctx.Err()
		} else if failures[digest] || f.store.segments.HasIntact(digest) {
			continue
		}
		err := f.store.segments.FetchOrMerge(digest, sources, mergeSources, segment.Unpaced)
		if errors.Is(err, segment.ErrLost) {
			failures[digest], lossErr = true, cmp.Or(lossErr, err)
		} else if err != nil {
			failures[digest], otherErr = true, cmp.Or(otherErr, err)
		}
	}
	if otherErr != nil {
		return fmt.Errorf("the archive lacks %d segments; the first: %w", len(failures), otherErr)
	} else if lossErr != nil {
		return fmt.Errorf("%w: %d; the first: %w", errLostSegments, len(failures), lossErr)
	}
	return nil
}

// repairSchedule makes a repair due at each revision of the segments, and then after repairPeriod, or with an
// exponential backoff while the center may wait for a segment.
type repairSchedule struct {
	revision  uint64
	delay     time.Duration
	retryTime time.Time
}

func (s *repairSchedule) isDue(revision uint64) bool {
	return revision != s.revision || !time.Now().Before(s.retryTime)
}

func (s *repairSchedule) recordAttempt(revision uint64, hasProposal bool) {
	if revision != s.revision || s.delay == 0 {
		s.delay = retryDelay
	}
	s.revision, s.delay = revision, min(2*s.delay, repairPeriod)
	if s.retryTime = time.Now().Add(s.delay); hasProposal {
		s.retryTime, s.delay = time.Now().Add(repairPeriod), 0
	}
}

// listCenterSegments returns the digests of the source node's segments. proposed has at most one.
func (f *follower) listCenterSegments(ctx context.Context) (committed, proposed []segment.Digest, err error) {
	source, _ := f.getAddresses()
	if f.segmentRevision.Load() == 0 { // The center has never proposed a segment, and may be of an earlier release.
		return nil, nil, nil
	}
	var response *rpc.ListSegmentsResponse
	if err := f.callNode(ctx, source, func(ctx context.Context, conn *grpc.ClientConn) (err error) {
		response, err = rpcgrpc.NewArchiveClient(conn).ListSegments(ctx, &rpc.ListSegmentsRequest{})
		return err
	}); err != nil {
		return nil, nil, err
	}
	for _, encoded := range slices.Backward(response.Committed) {
		digest, err := segment.ParseDigest(encoded)
		if err != nil {
			return nil, nil, err
		}
		committed = append(committed, digest)
	}
	if digest, err := segment.ParseDigest(response.Proposed); err == nil {
		proposed = append(proposed, digest)
	}
	return committed, proposed, nil
}

// repairSegments fetches the segments of the center and of the kept snapshots that are missing or damaged. After a
// new snapshot it also deletes the redundant ones. It returns false if the center may still wait for a segment.
func (f *follower) repairSegments(ctx context.Context, hasNewSnapshot bool) (hasProposal bool) {
	committed, proposed, centerErr := f.listCenterSegments(ctx)
	proposalErr := f.fetchSegments(ctx, proposed)
	if centerErr == nil && proposalErr == nil && len(proposed) > 0 {
		f.proposedSegment.Store(&proposed[0])
		f.signalProgress()
	}
	kept, latest, listErr := f.store.listKeptSegments()
	kept = slices.Concat(committed, kept)
	err := errors.Join(centerErr, proposalErr, f.fetchSegments(ctx, kept))
	if centerErr == nil {
		f.missingSegmentCount.Store(uint32(len(slices.DeleteFunc(slices.Clone(committed), f.store.segments.HasIntact))))
	}
	if hasNewSnapshot && centerErr == nil && listErr == nil {
		unlistedCount, deleteErr := latest.DeleteRedundant(f.store.segments, append(kept, proposed...))
		if err = errors.Join(err, deleteErr); unlistedCount > 0 {
			f.Logger.Warn("keeping segments whose records the latest snapshot lacks", "segment_count", unlistedCount)
		}
	}
	if err != nil && ctx.Err() == nil {
		f.Logger.Error("cannot complete the archive's segments", "error", err)
	}
	return centerErr == nil && proposalErr == nil
}

func (f *follower) scrubSegments(ctx context.Context) error {
	for isRunning := true; isRunning; isRunning = sleep(ctx, scrubPeriod) {
		f.store.segments.Scrub(ctx, func() {}, func(err error) {
			f.Logger.Error("the scrub has found a damaged segment", "error", err)
			f.hasNewDamage.Store(true)
		})
	}
	return nil
}

// uploadSegments answers segmentRequests until ctx is done.
func (f *follower) uploadSegments(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case request := <-f.segmentRequests:
			for _, encoded := range request.digests {
				if digest, err := segment.ParseDigest(encoded); err != nil || !f.store.segments.HasIntact(digest) {
					continue
				} else if err := f.uploadSegment(ctx, request.address, digest); err != nil {
					f.Logger.Warn("cannot return a segment", "center", request.address, "error", err)
					sleep(ctx, requestTimeout)
				}
			}
		}
	}
}

func (f *follower) uploadSegment(ctx context.Context, address string, digest segment.Digest) error {
	conn, err := f.dialNode(address)
	if err != nil {
		return err
	} else if err := f.store.segments.Verify(digest, segment.NewPace(ctx, func() error { return nil })); err != nil {
		f.hasNewDamage.Store(true)
		return err
	}
	file, err := f.store.segments.OpenFile(digest)
	if err != nil {
		return err
	}
	defer file.Close()
	ctx, cancel := context.WithTimeout(ctx, uploadTimeout)
	defer cancel()
	return rpcgrpc.UploadSegment(ctx, rpcgrpc.NewSegmentsClient(conn.ClientConn), digest[:], file)
}
