package center

import (
	"context"
	"crypto/subtle"
	"errors"
	"fmt"
	"sync/atomic"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/api"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/center/segment/summary"
	"fogsum.example/fogsum/internal/center/service"
	"fogsum.example/fogsum/internal/center/site"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/partition"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// apiStore implements api.Store.
type apiStore struct {
	*node
	history   *segmentService
	auditor   *auditor
	directory atomic.Pointer[directory]
}

// directory caches the result of ListNeighborhoods.
type directory struct {
	revision      uint64
	neighborhoods []api.Neighborhood
}

func (s *apiStore) Barrier(ctx context.Context) error {
	if err := s.checkNotSuperseded(); err != nil {
		return err
	}
	return s.raft.ReadBarrier(ctx)
}

func (s *apiStore) IsClockSynchronized() bool { return s.clock.IsSynchronized() }

func (s *apiStore) YieldToPublication(ctx context.Context) { s.queryGate.waitUntilOpen(ctx) }

func (s *apiStore) ListNeighborhoods() []api.Neighborhood {
	state := s.getState()
	if cached := s.directory.Load(); cached != nil && cached.revision == state.Metadata.DirectoryRevision {
		return cached.neighborhoods
	}
	current := &directory{revision: state.Metadata.DirectoryRevision}
	for number, group := range state.Groups() {
		var closures []api.Closure
		for _, closure := range group.Closures {
			closures = append(closures, api.Closure{From: closure.From, Until: closure.Until})
		}
		current.neighborhoods = append(current.neighborhoods, api.Neighborhood{
			Number: number, ID: group.Id, FirstInterval: group.FirstInterval,
			ClosingInterval: group.GetClosingInterval(), Closures: closures,
			Sites:    site.BuildHistory(state.ListSiteChanges(group)),
			Replicas: group.Replicas,
		})
	}
	s.directory.Store(current)
	return current.neighborhoods
}

func (s *apiStore) ListFeatures() (features []string) {
	var hasSubtotals, hasReactive bool
	for _, group := range s.getState().Groups() {
		for _, summary := range group.Rosters {
			hasSubtotals = hasSubtotals || summary.Partition.Kind != partition.None
			hasReactive = hasReactive || summary.HasReactive
		}
	}
	if hasSubtotals {
		features = append(features, client.FeatureSubtotals)
	}
	if hasReactive {
		features = append(features, client.FeatureReactive)
	}
	return features
}

func (s *apiStore) ScanOutcomes(neighborhoods []uint32, from, to uint32, visit func(*outcome.Outcome)) error {
	return convertHistoryError(ledger.ScanOutcomes(s.getReader(), neighborhoods, from, to, visit))
}

func convertHistoryError(err error) error {
	if errors.Is(err, ledger.ErrSegmentUnavailable) {
		return fmt.Errorf("%w: %w", err, api.ErrHistoryUnavailable)
	}
	return err
}

func (s *apiStore) CheckHistory(from, to uint32, withLists bool) (isDamaged bool, err error) {
	isDamaged, err = s.history.checkSegments(from, to, withLists)
	return isDamaged, convertHistoryError(err)
}

func (s *apiStore) ListSummaries(from, to uint32) ([]summary.Part, error) {
	parts, err := ledger.ListSummaries(s.getReader(), from, to)
	if len(parts) > 0 {
		from = parts[len(parts)-1].Cells.To
	}
	return append(parts, s.history.recent.ListParts(from, to)...), err
}

func (s *apiStore) DescribePending(neighborhood, interval uint32) (outcome.Reason, uint32, error) {
	reason, enrolledCount, err := s.service.DescribePending(s.getReader(), neighborhood, interval, s.now())
	return reason, enrolledCount, convertHistoryError(err)
}

func (s *apiStore) ReadProvisional(neighborhood, interval uint32) (*outcome.Outcome, error) {
	record, err := s.service.ReadProvisional(s.getReader(), neighborhood, interval, s.now())
	if record == nil {
		return nil, convertHistoryError(err)
	}
	return &record.Outcome, nil
}

func (s *apiStore) ListIncluded(neighborhood, interval uint32) ([]string, error) {
	meterIDs, err := s.service.ListIncluded(s.getReader(), neighborhood, interval)
	return meterIDs, convertHistoryError(err)
}

func (s *apiStore) ListMissing(neighborhood, interval uint32) ([]string, error) {
	meterIDs, err := s.service.ListMissing(s.getReader(), neighborhood, interval, s.now())
	return meterIDs, convertHistoryError(err)
}

func (s *apiStore) FindHeldRange() (from, to uint32) { return s.getState().FindHeldRange() }

func (s *apiStore) GetFeedHead() api.FeedHead {
	state := s.getState()
	segments := state.Metadata.Segments
	return api.FeedHead{
		History: state.Metadata.History, Sequence: state.CountOutcomes(), LatestInterval: state.Metadata.LatestInterval,
		Retention: api.Retention{
			OutcomesFrom: segments.GetOutcomesDeletedBefore(), MeterListsFrom: segments.GetMeterListsDeletedBefore(),
			FeedAfter: segments.GetFeedDeletedUntil(), ExpiresCursors: state.HasVersion(clusterversion.V6),
		},
	}
}

func (s *apiStore) ReadFeed(after uint64, limit int) ([]outcome.Outcome, error) {
	outcomes, err := ledger.ReadFeed(s.getReader(), after, limit)
	return outcomes, convertHistoryError(err)
}

func (s *apiStore) WaitForFeed(ctx context.Context, after uint64) error {
	for {
		state, superseded := s.service.Ledger().WatchState()
		if state.CountOutcomes() > after {
			return nil
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-superseded:
		}
	}
}

func (s *apiStore) FindToken(hash []byte) *rpc.Token {
	for _, token := range s.getState().Tokens {
		if subtle.ConstantTimeCompare(token.Hash, hash) == 1 {
			return token
		}
	}
	return nil
}

func (s *apiStore) ListFogNodes() []*rpc.FogNodeStatus { return s.service.ListFogNodes() }

func (s *apiStore) CountOverdue(neighborhood uint32) (count, oldestInterval uint32) {
	state := s.getState()
	group := state.GetGroup(neighborhood)
	timing := state.ApplyMeshTiming(group, s.config.Deployment.Timing)
	return group.CountOverdue(timing.IntervalAt(s.now().Add(-timing.Deadline)))
}

func (s *apiStore) CountProvisional(neighborhood uint32) (count, oldestInterval uint32) {
	intervals := s.getState().GetGroup(neighborhood).ListProvisional(s.config.Deployment.Timing.IntervalAt(s.now()))
	if len(intervals) == 0 {
		return 0, 0
	}
	return uint32(len(intervals)), intervals[0]
}

func (s *apiStore) GetStatus(findingLimit uint32) (*rpc.GetStatusResponse, error) {
	return s.status.getStatus(context.Background(), findingLimit)
}

func (*apiStore) GetRemedy(reason outcome.Reason) string { return service.GetRemedy(reason) }
