package center

import (
	"context"
	"crypto/subtle"
	"sync/atomic"

	"fogsum.example/fogsum/internal/center/api"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/center/service"
	"fogsum.example/fogsum/internal/center/site"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// apiStore implements api.Store.
type apiStore struct {
	*node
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

func (s *apiStore) ScanOutcomes(neighborhoods []uint32, from, to uint32, visit func(*outcome.Outcome)) error {
	return ledger.ScanOutcomes(s.raft.Reader(), neighborhoods, from, to, visit)
}

func (s *apiStore) DescribePending(neighborhood, interval uint32) (outcome.Reason, uint32, error) {
	return s.service.DescribePending(s.raft.Reader(), neighborhood, interval, s.now())
}

func (s *apiStore) ReadProvisional(neighborhood, interval uint32) (*outcome.Outcome, error) {
	record, err := s.service.ReadProvisional(s.raft.Reader(), neighborhood, interval, s.now())
	if record == nil {
		return nil, err
	}
	return &record.Outcome, nil
}

func (s *apiStore) ListIncluded(neighborhood, interval uint32) ([]string, error) {
	return s.service.ListIncluded(s.raft.Reader(), neighborhood, interval)
}

func (s *apiStore) ListMissing(neighborhood, interval uint32) ([]string, error) {
	return s.service.ListMissing(s.raft.Reader(), neighborhood, interval, s.now())
}

func (s *apiStore) FindHeldRange() (from, to uint32) { return s.getState().FindHeldRange() }

func (s *apiStore) GetFeedHead() api.FeedHead {
	state := s.getState()
	return api.FeedHead{
		History: state.Metadata.History, Sequence: state.CountOutcomes(), LatestInterval: state.Metadata.LatestInterval,
	}
}

func (s *apiStore) ReadFeed(after uint64, limit int) ([]outcome.Outcome, error) {
	return ledger.ReadFeed(s.raft.Reader(), after, limit)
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

func (s *apiStore) GetStatus(findingLimit uint32) (*rpc.GetStatusResponse, error) {
	return s.service.GetStatus(s.raft.Reader(), findingLimit, s.now())
}

func (*apiStore) GetRemedy(reason outcome.Reason) string { return service.GetRemedy(reason) }
