package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/api/export"
	"fogsum.example/fogsum/internal/center/site"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

// ImportResult is the result of ImportOutcomes.
type ImportResult struct {
	// NewCount is the number of outcomes that the center lacked.
	NewCount int
	// Warnings names the neighborhoods whose site may have been changed after the backup.
	Warnings []string
}

// ImportOutcomes sends the final rows of the exports at paths to the center, which verifies
// each signature. The result is valid also with an error.
func (c *Client) ImportOutcomes(ctx context.Context, paths []string) (result ImportResult, err error) {
	lastRows := map[string]*client.Total{}
	for _, path := range paths {
		count, err := c.importFile(ctx, path, lastRows)
		if result.NewCount += count; err != nil {
			return result, err
		}
	}
	if result.NewCount > 0 {
		result.Warnings, err = c.compareSites(ctx, lastRows)
	}
	return result, err
}

// importFile imports the rows that precede any unreadable one, and keeps in lastRows the
// latest row of each neighborhood.
func (c *Client) importFile(
	ctx context.Context, path string, lastRows map[string]*client.Total,
) (newCount int, err error) {
	var lines [][]byte
	var size, firstRowNumber int
	sendLines := func() error {
		if len(lines) == 0 {
			return nil
		}
		request := &rpc.ImportOutcomesRequest{Outcomes: lines}
		lines, size = nil, 0
		response, err := callUnary(ctx, c, rpcgrpc.AdminClient.ImportOutcomes, request)
		if err != nil {
			return fmt.Errorf("%s: nothing from row %d on was imported: %w", path, firstRowNumber, err)
		}
		newCount += int(response.NewOutcomeCount)
		return nil
	}
	format := "jsonl"
	switch inferred := export.InferFormatName(path); inferred {
	case "csv":
		return 0, fmt.Errorf("%s: CSV lacks the included meters, expected a JSON Lines or Parquet export", path)
	case "parquet":
		format = inferred
	}
	readErr := export.ReadTotals(path, format, func(rowNumber int, total *client.Total) error {
		if last := lastRows[total.Neighborhood]; last == nil || last.Interval < total.Interval {
			lastRows[total.Neighborhood] = total
		}
		if len(lines) == 0 {
			firstRowNumber = rowNumber
		}
		line, err := json.Marshal(total)
		if lines, size = append(lines, line), size+len(line); err != nil || size < partSize {
			return err
		}
		return sendLines()
	})
	err = errors.Join(readErr, sendLines())
	return newCount, err
}

// compareSites returns a warning for each neighborhood whose current site is not that of its last row.
func (c *Client) compareSites(ctx context.Context, lastRows map[string]*client.Total) (warnings []string, err error) {
	topology, err := c.FetchTopology(ctx)
	for _, status := range topology.Neighborhoods {
		row := lastRows[status.Neighborhood.Id]
		if row == nil {
			continue
		}
		current := site.BuildHistory(status.SiteChanges).FindSite(c.getOpenInterval())
		for _, field := range []struct{ name, exported, current string }{
			{"name", row.Name, current.Name},
			{"feeder", row.Feeder, current.Feeder},
			{"substation", row.Substation, current.Substation},
		} {
			if field.exported != "" && field.exported != field.current {
				warnings = append(warnings, fmt.Sprintf("neighborhood %q has the %s %q, but %q at the end of the "+
					"export: if the restore undid that change, repeat it with fogsum neighborhood update",
					row.Neighborhood, field.name, field.current, field.exported))
			}
		}
	}
	return warnings, err
}

// DismissHolds ends the restore_hold finding of the named neighborhoods, or of all if there
// is no name. It signs nothing, and a later import still fills the held intervals.
func (c *Client) DismissHolds(ctx context.Context, names []string) error {
	topology, err := c.FetchTopology(ctx)
	if err != nil {
		return err
	}
	request := &rpc.ApplyRequest{}
	for _, name := range names {
		status, err := topology.FindNeighborhood(name)
		if err != nil {
			return err
		}
		request.DismissedHolds = append(request.DismissedHolds, status.Neighborhood.Number)
	}
	if len(names) == 0 {
		for _, status := range topology.Neighborhoods {
			request.DismissedHolds = append(request.DismissedHolds, status.Neighborhood.Number)
		}
	}
	return c.Apply(ctx, request)
}
