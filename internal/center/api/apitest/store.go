// Package apitest serves the API from memory, for tests of the API and its clients.
package apitest

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"fogsum.example/fogsum/internal/center/api"
	"fogsum.example/fogsum/internal/center/segment/summary"
	"fogsum.example/fogsum/internal/center/service"
	"fogsum.example/fogsum/internal/center/site"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// State is the content of a Store.
type State struct {
	Now           time.Time
	Neighborhoods []api.Neighborhood
	Feeders       site.Feeders
	Features      []string
	FogNodes      []*rpc.FogNodeStatus
	Findings      []*rpc.Finding
	Tokens        []*rpc.Token
	// Outcomes are in commit order.
	Outcomes []outcome.Outcome
	History  uint64
	// HeldFrom and HeldBefore are the result of FindHeldRange.
	HeldFrom, HeldBefore uint32
	// Provisional totals ascend. Publish and Withhold remove that of their interval.
	Provisional []outcome.Outcome
	// EnrolledCount and PendingReason describe every closed, pending interval.
	EnrolledCount uint32
	PendingReason outcome.Reason

	// OverdueIntervals lists, by neighborhood, the overdue intervals in ascending order.
	OverdueIntervals map[uint32][]uint32

	Collectors []*rpc.CollectorStatus
	// Meters maps meter IDs to the results of FindMeter.
	Meters map[string]*rpc.FindMeterResponse
	// Timings and LimitChanges replace the defaults, by neighborhood.
	Timings      map[uint32]deployment.Timing
	LimitChanges map[uint32][]roster.DatedLimits

	// HadQuorum makes the clock count as synchronized despite HasNoQuorum.
	HadQuorum bool
	// HasNoQuorum makes Barrier fail.
	HasNoQuorum bool
	// CatchUp, if not nil, is applied by the next Barrier that succeeds.
	CatchUp func(*State)
	// UnloadedOutcomes follow Outcomes in ReadFeed and ScanOutcomes only, as while a snapshot is loaded.
	UnloadedOutcomes []outcome.Outcome
	// Summaries ascend. HistoryError makes CheckHistory fail.
	Summaries    []summary.Part
	HistoryError error
	Retention    api.Retention
	// ScanError makes ScanOutcomes fail.
	ScanError error
	// Reads has the argument of each call of RecordRead, which fails with AuditError.
	Reads      []*rpc.AuditRecord
	AuditError error
	// OnYield, if not nil, is called by YieldToPublication.
	OnYield func()
	// OnReadFeed, if not nil, gets the number of outcomes that ReadFeed returns.
	OnReadFeed func(count int)
}

// Store implements api.Store.
type Store struct {
	mutex sync.Mutex
	state State
}

// Update changes the state. It may append to the slices or replace them.
func (s *Store) Update(change func(*State)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change(&s.state)
}

// GetState returns a shallow copy of the state.
func (s *Store) GetState() (state State) {
	s.Update(func(current *State) { state = *current })
	return state
}

// Barrier implements api.Store.
func (s *Store) Barrier(context.Context) (err error) {
	s.Update(func(state *State) {
		if state.HasNoQuorum {
			err = errors.New("no leader")
		} else if state.CatchUp != nil {
			state.CatchUp(state)
			state.CatchUp = nil
		}
	})
	return err
}

// RecordRead implements api.Store.
func (s *Store) RecordRead(_ context.Context, record *rpc.AuditRecord) (err error) {
	s.Update(func(state *State) { state.Reads, err = append(slices.Clip(state.Reads), record), state.AuditError })
	return err
}

// IsClockSynchronized implements api.Store.
func (s *Store) IsClockSynchronized() bool {
	return s.GetState().HadQuorum || !s.GetState().HasNoQuorum
}

// YieldToPublication implements api.Store.
func (s *Store) YieldToPublication(context.Context) {
	if onYield := s.GetState().OnYield; onYield != nil {
		onYield()
	}
}

// ListNeighborhoods implements api.Store.
func (s *Store) ListNeighborhoods() []api.Neighborhood { return s.GetState().Neighborhoods }

// ListFogNodes implements api.Store.
func (s *Store) ListFogNodes() []*rpc.FogNodeStatus { return s.GetState().FogNodes }

// ScanOutcomes implements api.Store. It visits the newest outcomes first, because
// the API must not depend on the order.
func (s *Store) ScanOutcomes(neighborhoods []uint32, from, to uint32, visit func(*outcome.Outcome)) error {
	state := s.GetState()
	state.Outcomes = append(slices.Clip(state.Outcomes), state.UnloadedOutcomes...)
	for index, stored := range slices.Backward(state.Outcomes) {
		if from > stored.Interval || stored.Interval >= to {
			continue
		}
		if _, isSelected := slices.BinarySearch(neighborhoods, stored.Neighborhood); isSelected {
			visit(&state.Outcomes[index])
		}
	}
	return state.ScanError
}

// CheckHistory implements api.Store.
func (s *Store) CheckHistory(_, _ uint32, _ bool) (bool, error) {
	return false, s.GetState().HistoryError
}

// ListSummaries implements api.Store.
func (s *Store) ListSummaries(from, to uint32) ([]summary.Part, error) {
	return slices.DeleteFunc(slices.Clone(s.GetState().Summaries), func(part summary.Part) bool {
		return max(from, part.Cells.From) >= min(to, part.Cells.To)
	}), nil
}

// DescribePending implements api.Store.
func (s *Store) DescribePending(neighborhood, interval uint32) (outcome.Reason, uint32, error) {
	state := s.GetState()
	if state.findProvisional(neighborhood, interval) != nil {
		return outcome.ReasonBelowFloor, state.EnrolledCount, nil
	}
	if interval >= Timing.IntervalAt(state.Now) {
		return outcome.ReasonOpen, state.EnrolledCount, nil
	}
	return state.PendingReason, state.EnrolledCount, nil
}

// ReadProvisional implements api.Store.
func (s *Store) ReadProvisional(neighborhood, interval uint32) (*outcome.Outcome, error) {
	state := s.GetState()
	return state.findProvisional(neighborhood, interval), nil
}

func (s *State) findProvisional(neighborhood, interval uint32) *outcome.Outcome {
	for index, provisional := range s.Provisional {
		if provisional.Neighborhood == neighborhood && provisional.Interval == interval {
			return &s.Provisional[index]
		}
	}
	return nil
}

// ListIncluded implements api.Store.
func (s *Store) ListIncluded(neighborhood, interval uint32) (meterIDs []string, err error) {
	err = s.ScanOutcomes([]uint32{neighborhood}, interval, interval+1, func(o *outcome.Outcome) {
		meterIDs = ListMeterIDs(o)
	})
	return meterIDs, err
}

// ListMissing implements api.Store.
func (s *Store) ListMissing(neighborhood, interval uint32) (meterIDs []string, err error) {
	state := s.GetState()
	if o := state.findProvisional(neighborhood, interval); o != nil {
		meterIDs = formatMeterIDs(neighborhood, o.ReportedCount, o.EnrolledCount)
	}
	err = s.ScanOutcomes([]uint32{neighborhood}, interval, interval+1, func(o *outcome.Outcome) {
		meterIDs = formatMeterIDs(neighborhood, o.ReportedCount, o.EnrolledCount)
	})
	return meterIDs, err
}

// CountOverdue implements api.Store.
func (s *Store) CountOverdue(neighborhood uint32) (count, oldestInterval uint32) {
	intervals := s.GetState().OverdueIntervals[neighborhood]
	if len(intervals) == 0 {
		return 0, 0
	}
	return uint32(len(intervals)), intervals[0]
}

// CountProvisional implements api.Store.
func (s *Store) CountProvisional(neighborhood uint32) (count, oldestInterval uint32) {
	for _, provisional := range slices.Backward(s.GetState().Provisional) {
		if provisional.Neighborhood == neighborhood {
			count, oldestInterval = count+1, provisional.Interval
		}
	}
	return count, oldestInterval
}

// GetFeeders implements api.Store.
func (s *Store) GetFeeders() site.Feeders { return s.GetState().Feeders }

// ListFeatures implements api.Store.
func (s *Store) ListFeatures() []string { return slices.Clone(s.GetState().Features) }

// GetStatus implements api.Store.
func (s *Store) GetStatus(uint32) (*rpc.GetStatusResponse, error) {
	status := &rpc.GetStatusResponse{Findings: s.GetState().Findings, FindingCounts: map[string]uint32{}}
	for _, finding := range status.Findings {
		status.FindingCounts[finding.Kind]++
	}
	return status, nil
}

// GetRemedy implements api.Store.
func (*Store) GetRemedy(reason outcome.Reason) string { return service.GetRemedy(reason) }

// FindHeldRange implements api.Store.
func (s *Store) FindHeldRange() (from, to uint32) {
	state := s.GetState()
	return state.HeldFrom, state.HeldBefore
}

// GetFeedHead implements api.Store.
func (s *Store) GetFeedHead() api.FeedHead {
	state := s.GetState()
	head := api.FeedHead{History: state.History, Sequence: uint64(len(state.Outcomes)), Retention: state.Retention}
	for index := range state.Outcomes {
		head.LatestInterval = max(head.LatestInterval, state.Outcomes[index].Interval)
	}
	return head
}

// ReadFeed implements api.Store.
func (s *Store) ReadFeed(after uint64, limit int) ([]outcome.Outcome, error) {
	state := s.GetState()
	remaining := append(slices.Clip(state.Outcomes), state.UnloadedOutcomes...)[after:]
	remaining = slices.Clone(remaining[:min(limit, len(remaining))])
	for index := range remaining {
		if remaining[index].Interval < state.Retention.OutcomesFrom {
			remaining[index] = outcome.Outcome{}
		}
	}
	if state.OnReadFeed != nil {
		state.OnReadFeed(len(remaining))
	}
	return remaining, nil
}

// WaitForFeed implements api.Store.
func (s *Store) WaitForFeed(ctx context.Context, after uint64) error {
	for ctx.Err() == nil && uint64(len(s.GetState().Outcomes)) <= after {
		time.Sleep(time.Millisecond)
	}
	return ctx.Err()
}

// FindToken implements api.Store.
func (s *Store) FindToken(hash []byte) *rpc.Token {
	for _, token := range s.GetState().Tokens {
		if bytes.Equal(token.Hash, hash) {
			return token
		}
	}
	return nil
}
