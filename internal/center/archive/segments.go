package archive

// The archive has the segments that its snapshots list. A segment that is committed after a snapshot needs no
// file, because that snapshot and the log have its records, and a restore builds it again.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/center/backup"
	"fogsum.example/fogsum/internal/center/segment"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

const (
	// strictSnapshotCount is the number of snapshots that the archive discards for lack of a segment. It then takes
	// one all the same, because a segment that the center has lost must not end the archiving of all else.
	strictSnapshotCount = 3
	// repairPeriod is the time between two attempts to fetch the missing segments, and scrubPeriod the
	// pause between two passes over the files.
	repairPeriod = time.Minute
	scrubPeriod  = 24 * time.Hour
	// uploadTimeout lets 2 GB pass at 5 Mbit/s.
	uploadTimeout = time.Hour
)

var errMissingSegments = errors.New("the archive lacks segments")

// segmentRequest is a center node's request for segments that no peer has.
type segmentRequest struct {
	address string
	digests [][]byte
}

// listKeptSegments returns the segments of the kept snapshots. If one of those is unreadable, it returns the others'
// and an error. It must not be called concurrently with addSnapshot.
func (s *store) listKeptSegments() (digests []segment.Digest, err error) {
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
			_, m.digests, m.err = backup.ReadManifest(path)
		}
		manifests[path], digests, err = m, append(digests, m.digests...), errors.Join(err, m.err)
	}
	s.manifests = manifests
	return digests, err
}

type manifest struct {
	digests []segment.Digest
	err     error
}

// fetchSegments stores those of digests that the archive lacks, or has found damaged.
func (f *follower) fetchSegments(ctx context.Context, digests []segment.Digest) error {
	state, _ := f.store.getState()
	source, configured := f.getAddresses()
	var sources []segment.Source
	for _, address := range listUnique([]string{source}, state.Members, configured) {
		conn, err := f.dialNode(address)
		if err != nil {
			return err
		}
		sources = append(sources, segment.NewRemoteSource(ctx, conn.ClientConn))
	}
	failures := map[segment.Digest]bool{}
	var firstErr error
	for _, digest := range digests {
		if ctx.Err() != nil {
			return ctx.Err()
		} else if failures[digest] || f.store.segments.HasIntact(digest) {
			continue
		}
		if err := f.store.segments.Fetch(digest, sources, segment.Unpaced); err != nil {
			failures[digest], firstErr = true, cmp.Or(firstErr, err)
		}
	}
	if firstErr != nil {
		return fmt.Errorf("%w: %d; the first: %w", errMissingSegments, len(failures), firstErr)
	}
	return nil
}

// repairSegments fetches the segments of the kept snapshots that are missing or damaged. After a
// new snapshot it also deletes the others.
func (f *follower) repairSegments(ctx context.Context, hasNewSnapshot bool) {
	digests, listErr := f.store.listKeptSegments()
	err := f.fetchSegments(ctx, digests)
	if hasNewSnapshot && listErr == nil {
		err = errors.Join(err, f.store.segments.DeleteExcept(digests))
	}
	if err != nil && ctx.Err() == nil {
		f.Logger.Error("cannot complete the archive's segments", "error", err)
	}
}

func (f *follower) scrubSegments(ctx context.Context) error {
	for isRunning := true; isRunning; isRunning = sleep(ctx, scrubPeriod) {
		f.store.segments.Scrub(ctx, func() {},
			func(err error) { f.Logger.Error("the scrub has found a damaged segment", "error", err) })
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
