package service

import (
	"context"
	"errors"
	"fmt"
	"time"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// salvageBatchCount bounds the outcomes that SalvageOutcomes holds in memory.
const salvageBatchCount = 4096

// Restore calls ledger.Restore, and makes its result the committed state.
func (s *Service) Restore(tx keyvalue.Transaction, restoration ledger.Restoration) (*ledger.Result, error) {
	result, err := s.ledger.Restore(tx, restoration)
	if err != nil {
		return nil, err
	}
	s.ledger.Committed(0)
	return result, nil
}

// AddRestoredChange verifies the rosters of change, calls ledger.AddRestoredChange, and commits its result.
func (s *Service) AddRestoredChange(
	tx keyvalue.Transaction, change *rpc.ApplyRequest, now time.Time,
) (*ledger.Result, error) {
	if err := s.verifyRosters(change.Rosters); err != nil {
		return nil, err
	}
	defer s.ledger.Committed(0)
	return s.ledger.AddRestoredChange(tx, change, now)
}

// SalvageOutcomes follows the Restore of the state before. It imports the outcomes that only later has, whose
// records are in laterReader, with the checks of a fog node's copy. Their sites apply to no later interval.
func (s *Service) SalvageOutcomes(
	tx keyvalue.Transaction, before *ledger.State, later *Service, laterReader keyvalue.Reader,
) (result CopyImportResult, err error) {
	restored, state := s.ledger.GetState(), later.ledger.GetState()
	var outcomes []VerifiedOutcome
	flushOutcomes := func() error {
		count, err := s.ImportOutcomes(context.Background(), newRestoreProposer(s.ledger, tx), tx, outcomes)
		result.NewCount, outcomes = result.NewCount+count, nil
		return err
	}
	for number, group := range state.Groups() {
		first := group.FirstInterval
		if earlier := before.GetGroup(number); earlier != nil {
			first = max(first, earlier.FindFirstImportable())
		}
		for interval := first; group.HasIntervals() && interval <= state.Metadata.LatestInterval; interval++ {
			if exists, err := ledger.HasOutcome(tx, number, interval); err != nil {
				return result, err
			} else if exists {
				continue
			}
			item, err := readImportedOutcome(laterReader, state, group, interval)
			var verified VerifiedOutcome
			if errors.Is(err, errNoOutcome) {
				continue
			} else if err == nil {
				verified, err = later.verifyCopy(laterReader, group, item)
			} else if !errors.Is(err, ledger.ErrSegmentUnavailable) && !errors.Is(err, ledger.ErrDeleted) {
				return result, err
			}
			if err != nil {
				result.Failures = append(result.Failures,
					fmt.Errorf("neighborhood %q, interval %d: %w", group.Id, interval, err))
			} else if outcomes = append(outcomes, verified); len(outcomes) == salvageBatchCount {
				if err := flushOutcomes(); err != nil {
					return result, err
				}
			}
		}
	}
	if err := flushOutcomes(); err != nil {
		return result, err
	}
	defer s.ledger.Committed(0)
	return result, s.ledger.RevertSites(tx, restored)
}

// VerifiedOutcome is an outcome whose signature and included list the caller has
// verified. Outcome.Neighborhood is ignored.
type VerifiedOutcome struct {
	NeighborhoodID string
	Outcome        outcome.Outcome
	IncludedIDs    []string
	// MissingIDs, which is unsigned, lists the enrolled meters that did not report.
	MissingIDs []string
	// Name, Feeder and Substation are those of the outcome's interval, or empty.
	Name, Feeder, Substation string
	// Diagnosis is as in ledgerpb.ImportedOutcome.
	Diagnosis *rpc.Diagnosis
}

// ImportOutcomes atomically stores the outcomes that the ledger lacks, and returns
// their number.
func (s *Service) ImportOutcomes(
	ctx context.Context, propose ProposeFunc, reader keyvalue.Reader, outcomes []VerifiedOutcome,
) (int, error) {
	groups := indexGroups(s.ledger.GetState())
	request := &ledgerpb.ImportOutcomes{Outcomes: make([]*ledgerpb.ImportedOutcome, len(outcomes))}
	err := s.runEach(len(outcomes), func(index int) error {
		group, err := groups.findGroup(outcomes[index].NeighborhoodID)
		if err == nil {
			request.Outcomes[index], err = convertVerified(reader, group, &outcomes[index])
		}
		return err
	})
	if err != nil {
		return 0, err
	}
	result, err := propose(ctx, &ledgerpb.Command{Kind: &ledgerpb.Command_ImportOutcomes{ImportOutcomes: request}})
	if err != nil {
		return 0, err
	}
	return result.Count, nil
}

func convertVerified(
	reader keyvalue.Reader, group *ledger.Group, verified *VerifiedOutcome,
) (*ledgerpb.ImportedOutcome, error) {
	record := ledger.Record{Outcome: verified.Outcome, IncludedIDs: verified.IncludedIDs}
	if len(record.IncludedIDs) != int(record.IncludedCount()) {
		return nil, ledger.Rejectf("neighborhood %q, interval %d: included has %d meters, expected %d",
			group.Id, record.Interval, len(record.IncludedIDs), record.IncludedCount())
	}
	r, err := group.ReadRosterInForce(reader, record.Interval)
	if err != nil {
		return nil, err
	}
	if r != nil && record.Status == outcome.Published {
		var slots slotset.Set
		unmatched := record.IncludedIDs
		for slot := range r.Enrolled(record.Interval).All() {
			if len(unmatched) > 0 && r.Members[slot].ID == unmatched[0] {
				slots.Add(slot)
				unmatched = unmatched[1:]
			}
		}
		if len(unmatched) == 0 {
			record.Epoch, record.RosterVersion = uint32(r.Epoch), uint32(r.Version)
			record.Slots, record.IsFrozen, record.IncludedIDs = slots, true, nil
		}
	}
	if r != nil && record.Status != outcome.Published {
		restoreReportedSlots(&record, r, verified.MissingIDs)
	}
	return &ledgerpb.ImportedOutcome{
		Neighborhood: group.Number, Interval: record.Interval, Record: record.Encode(),
		Name: verified.Name, Feeder: verified.Feeder, Substation: verified.Substation, Diagnosis: verified.Diagnosis,
	}, nil
}

// restoreReportedSlots gives a withheld record the slots of r that are not in missingIDs,
// if they match its signed counts.
func restoreReportedSlots(record *ledger.Record, r *roster.Roster, missingIDs []string) {
	isMissing := make(map[string]bool, len(missingIDs))
	for _, id := range missingIDs {
		isMissing[id] = true
	}
	var slots slotset.Set
	enrolled := r.Enrolled(record.Interval)
	for slot := range enrolled.All() {
		if !isMissing[r.Members[slot].ID] {
			slots.Add(slot)
		}
	}
	if slots.Count() == int(record.ReportedCount) && enrolled.Count() == int(record.EnrolledCount) {
		record.Epoch, record.RosterVersion, record.Slots = uint32(r.Epoch), uint32(r.Version), slots
	}
}
