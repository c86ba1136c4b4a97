package api

// Every selected interval has a row, from the neighborhood's first to its last, except within a Closure.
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
type visitor func(*span, *outcome.Outcome) error

// scanByInterval visits the selected rows by interval, then by neighborhood.
func (s *server) scanByInterval(c *call, selected selection, visit visitor) error {
	if len(selected.spans) == 0 || selected.from >= selected.to {
		return nil
	}
	// The tile has a column for each neighborhood, which its spans share.
	var numbers []uint32
	columns := make([]int, len(selected.spans))
	for index, selectedSpan := range selected.spans {
		if index == 0 || selected.spans[index-1].neighborhood != selectedSpan.neighborhood {
			numbers = append(numbers, selectedSpan.neighborhood.Number)
		}
		columns[index] = len(numbers) - 1
	}
	width := len(numbers)
	// Tiles are aligned to a power of two, as are the ledger's groups of keys.
	height := uint32(1) << (bits.Len(uint(max(1, tileCells/width))) - 1)
	tile := make([]outcome.Outcome, width*int(min(height, selected.to-selected.from)))
	for from := selected.from; from < selected.to; {
		to := min(from-from%height+height, selected.to)
		if err := c.lease.acquireWorker(c.ctx); err != nil {
			return err
		}
		// An outcome that is newer than the spans may belong to another site, so it is shown as pending.
		if err := s.loadTile(tile, numbers, from, max(from, min(to, selected.earliestChange))); err != nil {
			return err
		}
		for interval := from; interval < to; interval++ {
			err := s.visitInterval(c, &selected, interval, tile[int(interval-from)*width:], columns, visit)
			if err != nil {
				return err
			}
		}
		from = to
	}
	return nil
}

// visitInterval visits one interval of a tile. cells[columns[i]] belongs to span i.
func (s *server) visitInterval(
	c *call, selected *selection, interval uint32, cells []outcome.Outcome, columns []int, visit visitor,
) error {
	for index := range selected.spans {
		current, cell := &selected.spans[index], &cells[columns[index]]
		if interval < current.from || interval >= current.to ||
			interval == selected.from && current.neighborhood.Number < selected.firstNeighborhood {
			continue
		}
		if cell.Status == outcome.Pending {
			cell.Neighborhood, cell.Interval = current.neighborhood.Number, interval
			if err := s.describeUnsettled(c, cell); err != nil {
				return err
			}
		}
		if err := visit(current, cell); err != nil {
			return err
		}
	}
	return nil
}

// describeUnsettled completes the cell of an interval without an outcome. A client that does not
// ask for provisional totals expects every withheld one to be signed, so it sees them as pending.
func (s *server) describeUnsettled(c *call, cell *outcome.Outcome) (err error) {
	if c.withProvisional {
		provisional, err := s.Store.ReadProvisional(cell.Neighborhood, cell.Interval)
		if err != nil {
			return err
		}
		if provisional != nil {
			*cell = *provisional
			return nil
		}
	}
	cell.Reason, cell.EnrolledCount, err = s.Store.DescribePending(cell.Neighborhood, cell.Interval)
	return err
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
	for single := range slices.Chunk(selected.spans, 1) {
		part := selection{
			spans: single, from: max(selected.from, single[0].from), to: min(selected.to, single[0].to),
			earliestChange: selected.earliestChange,
		}
		if err := s.scanByInterval(c, part, visit); err != nil {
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
	return func(rowSpan *span, row *outcome.Outcome) error {
		total = client.Total{
			Neighborhood: rowSpan.neighborhood.ID,
			Name:         rowSpan.site.Name, Feeder: rowSpan.site.Feeder, Substation: rowSpan.site.Substation,
			Interval: row.Interval, Start: s.timing.StartTime(row.Interval), End: s.timing.CloseTime(row.Interval),
			Status: row.Status.String(), Reason: row.Reason.String(), Final: row.IsFinal(),
			Closing:       rowSpan.neighborhood.closesAt(row.Interval + 1),
			IncludedCount: int(row.IncludedCount()), EnrolledCount: int(row.EnrolledCount),
			NoSupplyCount: int(row.NoSupplyCount), SupplyOutage: row.IsSupplyOutage,
			CoveragePercent: outcome.ComputeCoveragePercent(int64(row.IncludedCount()), int64(row.EnrolledCount)),
		}
		if row.Status != outcome.Pending {
			reportedCount, total.ReportedCount = int(row.ReportedCount), &reportedCount
		}
		if total.Final {
			total.SettledAt = time.UnixMilli(row.SettledUnixMs).UTC()
			total.Signature = hex.EncodeToString(row.Signature[:])
		}
		if row.Status == outcome.Published {
			totalWh, total.TotalWh = row.TotalWh, &totalWh
			total.IncludedHash = hex.EncodeToString(row.IncludedHash[:])
		}
		if row.Subtotals.IsPresent() {
			addSubtotals(&total, &row.Subtotals)
		}
		if row.Reactive.IsPresent {
			addReactive(&total, row)
		}
		if row.Status != outcome.Pending && c.withIncluded && row.Interval >= c.listsFrom {
			if err := s.addMeterLists(&total, row); err != nil {
				return fmt.Errorf("list the meters of neighborhood %q, interval %d: %w",
					total.Neighborhood, row.Interval, err)
			}
		}
		return emit(&total)
	}
}

func (s *server) addMeterLists(total *client.Total, row *outcome.Outcome) (err error) {
	if row.Status == outcome.Published {
		if total.Included, err = s.Store.ListIncluded(row.Neighborhood, row.Interval); err != nil {
			return err
		}
		salt := s.Signer.FindSalt(row, total.Included)
		total.IncludedSalt = hex.EncodeToString(salt[:])
	}
	if row.ReportedCount < row.EnrolledCount {
		total.MissingMeters, err = s.Store.ListMissing(row.Neighborhood, row.Interval)
	}
	return err
}
