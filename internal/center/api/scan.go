package api

// Every selected interval has a row, from the neighborhood's first interval on.
// The Store is read one tile at a time into a dense array, whose empty cells are
// the pending totals. So memory is constant, the order of rows does not depend on
// the Store's keys, and no iterator stays open while a client reads slowly.

import (
	"encoding/hex"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/protocol/outcome"
)

// tileCells bounds a tile, unless one interval has more neighborhoods.
const tileCells = 20000

// visitor receives a row, which it must not retain.
type visitor func(*Neighborhood, *outcome.Outcome) error

// scanByInterval visits the selected rows by interval, then by neighborhood.
func (s *server) scanByInterval(c *call, selected selection, visit visitor) error {
	width := len(selected.neighborhoods)
	if width == 0 || selected.from >= selected.to {
		return nil
	}
	numbers := make([]uint32, width)
	for index, neighborhood := range selected.neighborhoods {
		numbers[index] = neighborhood.Number
	}
	// Tiles are aligned to a power of two, as are the ledger's groups of keys.
	height := uint32(1) << (bits.Len(uint(max(1, tileCells/width))) - 1)
	tile := make([]outcome.Outcome, width*int(min(height, selected.to-selected.from)))
	for from := selected.from; from < selected.to; {
		to := min(from-from%height+height, selected.to)
		if err := c.lease.acquireWorker(c.ctx); err != nil {
			return err
		}
		if err := s.loadTile(tile, numbers, from, to); err != nil {
			return err
		}
		for cellIndex := range width * int(to-from) {
			neighborhood, interval := &selected.neighborhoods[cellIndex%width], from+uint32(cellIndex/width)
			if interval < neighborhood.FirstInterval ||
				interval == selected.from && neighborhood.Number < selected.firstNeighborhood {
				continue
			}
			cell := &tile[cellIndex]
			if cell.Status == outcome.Pending {
				cell.Neighborhood, cell.Interval = neighborhood.Number, interval
				cell.Reason, cell.EnrolledCount = s.Store.DescribePending(neighborhood.Number, interval)
			}
			if err := visit(neighborhood, cell); err != nil {
				return err
			}
		}
		from = to
	}
	return nil
}

func (s *server) loadTile(tile []outcome.Outcome, numbers []uint32, from, to uint32) error {
	clear(tile)
	return s.Store.ScanOutcomes(numbers, from, to, func(stored *outcome.Outcome) {
		if column, isSelected := slices.BinarySearch(numbers, stored.Neighborhood); isSelected {
			tile[int(stored.Interval-from)*len(numbers)+column] = *stored
		}
	})
}

// scanByNeighborhood visits the selected rows by neighborhood, then by interval.
func (s *server) scanByNeighborhood(c *call, selected selection, visit visitor) error {
	for single := range slices.Chunk(selected.neighborhoods, 1) {
		if err := s.scanByInterval(c, selection{
			neighborhoods: single, from: selected.from, to: selected.to,
		}, visit); err != nil {
			return err
		}
	}
	return nil
}

// newTotalVisitor returns a visitor that passes each row's public form to emit.
func (s *server) newTotalVisitor(c *call, emit func(*client.Total) error) visitor {
	var (
		total         client.Total
		totalWh       int64
		reportedCount int
	)
	return func(neighborhood *Neighborhood, row *outcome.Outcome) (err error) {
		total = client.Total{
			Neighborhood: neighborhood.ID, Feeder: neighborhood.Feeder,
			Interval: row.Interval, Start: s.timing.StartTime(row.Interval), End: s.timing.CloseTime(row.Interval),
			Status: row.Status.String(), Reason: row.Reason.String(),
			IncludedCount: int(row.IncludedCount()), EnrolledCount: int(row.EnrolledCount),
		}
		if row.Status != outcome.Pending {
			reportedCount, total.ReportedCount = int(row.ReportedCount), &reportedCount
			total.SettledAt = time.UnixMilli(row.SettledUnixMs).UTC()
			total.Signature = hex.EncodeToString(row.Signature[:])
		}
		if row.Status == outcome.Published {
			totalWh, total.TotalWh = row.TotalWh, &totalWh
			total.IncludedHash = hex.EncodeToString(row.IncludedHash[:])
		}
		if row.Status == outcome.Published && c.withIncluded {
			if total.Included, err = s.Store.ListIncluded(row.Neighborhood, row.Interval); err != nil {
				return fmt.Errorf("list included meters of neighborhood %q, interval %d: %w",
					neighborhood.ID, row.Interval, err)
			}
			salt := s.Signer.DeriveSalt(row.Neighborhood, row.Interval)
			total.IncludedSalt = hex.EncodeToString(salt[:])
		}
		return emit(&total)
	}
}
