package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

// SegmentImporter follows a Restore. It imports the outcomes of segments that the restored ledger does not list, with
// the checks of a fog node's copy.
type SegmentImporter struct {
	Service     *Service
	Transaction keyvalue.Transaction

	NewCount, InvalidCount int
	// MovedCount is the number of outcomes that were skipped, because their feeder or substation is unknown.
	MovedCount int
	// FirstFailure is the error of the first invalid outcome.
	FirstFailure error
}

// ImportFile imports the valid outcomes of file that the ledger lacks, also those before a failed read.
func (i *SegmentImporter) ImportFile(file keyvalue.Reader) error {
	var items []*ledgerpb.ImportedOutcome
	state := i.Service.ledger.GetState()
	err := state.ScanSegmentOutcomes(file, func(item *ledgerpb.ImportedOutcome, isMoved bool) error {
		if exists, err := ledger.HasOutcome(i.Transaction, item.Neighborhood, item.Interval); exists || err != nil {
			return err
		} else if isMoved {
			i.MovedCount++
			return nil
		} else if items = append(items, item); len(items) < salvageBatchCount {
			return nil
		}
		defer func() { items = nil }()
		return i.importBatch(items)
	})
	if batchErr := i.importBatch(items); batchErr != nil {
		return batchErr
	}
	return err
}

func (i *SegmentImporter) importBatch(items []*ledgerpb.ImportedOutcome) error {
	var outcomes []VerifiedOutcome
	for _, item := range items {
		if verified, err := i.verifyOutcome(item); err == nil {
			outcomes = append(outcomes, verified)
		} else {
			i.InvalidCount++
			i.FirstFailure = cmp.Or(i.FirstFailure,
				fmt.Errorf("neighborhood %d, interval %d: %w", item.Neighborhood, item.Interval, err))
		}
	}
	if len(outcomes) == 0 {
		return nil
	}
	count, err := i.Service.ImportOutcomes(context.Background(), newRestoreProposer(i.Service.ledger, i.Transaction),
		i.Transaction, outcomes)
	i.NewCount += count
	return err
}

func (i *SegmentImporter) verifyOutcome(item *ledgerpb.ImportedOutcome) (VerifiedOutcome, error) {
	group := i.Service.ledger.GetState().GetGroup(item.Neighborhood)
	if group == nil || len(group.Rosters) == 0 || item.Interval < group.FirstInterval {
		return VerifiedOutcome{}, errors.New("the ledger has no roster for it")
	}
	return i.Service.verifyCopy(i.Transaction, group, item)
}

// newRestoreProposer returns the ProposeFunc for the imports of a restore.
func newRestoreProposer(restored *ledger.Ledger, tx keyvalue.Transaction) ProposeFunc {
	return func(_ context.Context, command *ledgerpb.Command) (*ledger.Result, error) {
		defer restored.Committed(0)
		return restored.ImportRestored(tx, command.GetImportOutcomes())
	}
}
