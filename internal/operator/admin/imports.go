package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/api/export"
	"fogsum.example/fogsum/internal/center/site"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

// maxListedFailureCount bounds the failures that the error of an import names.
const maxListedFailureCount = 10

// ImportResult is the result of ImportOutcomes.
type ImportResult struct {
	// NewCount is the number of outcomes that the center lacked.
	NewCount int
	// Warnings names the neighborhoods whose site may have been changed after the backup.
	Warnings []string
}

// exportRow is a row of an export, as a line of JSON.
type exportRow struct {
	location string
	line     []byte
}

// outcomeImport is the execution of one ImportOutcomes call.
type outcomeImport struct {
	// sendRows imports all of request, or returns the center's reason to refuse it.
	sendRows  func(request *rpc.ImportOutcomesRequest) (newCount int, refusal string, err error)
	isKnownID map[string]bool
	// lastRows has the latest row of each neighborhood.
	lastRows               map[string]*client.Total
	newCount, failureCount int
	failures               []error
}

// ImportOutcomes sends the final rows of the exports at paths to the center, which verifies
// each signature. It imports every valid row, and the error names the others. The result is
// valid also with an error.
func (c *Client) ImportOutcomes(ctx context.Context, paths []string) (result ImportResult, err error) {
	topology, err := c.FetchTopology(ctx)
	if err != nil {
		return result, err
	}
	i := &outcomeImport{isKnownID: map[string]bool{}, lastRows: map[string]*client.Total{}}
	for _, status := range topology.Neighborhoods {
		i.isKnownID[status.Neighborhood.Id] = true
	}
	i.sendRows = func(request *rpc.ImportOutcomesRequest) (newCount int, refusal string, err error) {
		response, err := callUnary(ctx, c, func(
			node rpcgrpc.AdminClient, ctx context.Context, request *rpc.ImportOutcomesRequest, _ ...grpc.CallOption,
		) (*rpc.ImportOutcomesResponse, error) {
			response, err := node.ImportOutcomes(ctx, request)
			if status.Code(err) == codes.InvalidArgument {
				refusal, err = status.Convert(err).Message(), nil
			}
			return response, err
		}, request)
		return int(response.GetNewOutcomeCount()), refusal, err
	}
	importErr := i.importFiles(paths)
	if result.NewCount = i.newCount; i.newCount > 0 || importErr == nil { // Fog nodes may have returned every row.
		result.Warnings, err = c.compareSites(ctx, i.lastRows)
	}
	return result, errors.Join(importErr, err)
}

func (i *outcomeImport) importFiles(paths []string) (err error) {
	for _, path := range paths {
		if err = i.importFile(path); err != nil {
			break
		}
	}
	if i.failureCount > 0 {
		err = errors.Join(fmt.Errorf("skipped %d rows or files:\n%w", i.failureCount, errors.Join(i.failures...)), err)
	}
	return err
}

func (i *outcomeImport) addFailure(err error) {
	if i.failureCount++; i.failureCount <= maxListedFailureCount {
		i.failures = append(i.failures, err)
	}
}

// importFile returns an error only if the center is unavailable.
func (i *outcomeImport) importFile(path string) (err error) {
	format := "jsonl"
	switch inferred := export.InferFormatName(path); inferred {
	case "csv":
		i.addFailure(fmt.Errorf("%s: CSV lacks the included meters, expected a JSON Lines or Parquet export", path))
		return nil
	case "parquet":
		format = inferred
	}
	var rows []exportRow
	var size int
	readErr := export.ReadTotals(path, format, func(rowNumber int, total *client.Total) error {
		if total.Status == client.StatusPending || total.IsProvisional() {
			return nil
		}
		location := fmt.Sprintf("%s: row %d", path, rowNumber)
		line, encodeErr := json.Marshal(total)
		if failure := cmp.Or(encodeErr, i.checkRow(total)); failure != nil {
			i.addFailure(fmt.Errorf("%s: %w", location, failure))
			return nil
		}
		if last := i.lastRows[total.Neighborhood]; last == nil || last.Interval < total.Interval {
			i.lastRows[total.Neighborhood] = total
		}
		if rows, size = append(rows, exportRow{location, line}), size+len(line); size >= partSize {
			rows, size, err = nil, 0, i.importRows(rows)
		}
		return err
	})
	if err != nil {
		return err
	}
	if readErr != nil {
		i.addFailure(readErr)
	}
	return i.importRows(rows)
}

// checkRow finds the defects that many rows share, each of which would cost requests in importRows.
func (i *outcomeImport) checkRow(total *client.Total) error {
	switch {
	case !i.isKnownID[total.Neighborhood]:
		return fmt.Errorf("neighborhood %q does not exist", total.Neighborhood)
	case len(total.Included) != total.IncludedCount:
		return fmt.Errorf("included has %d meters, expected %d: export the outcomes with their included lists",
			len(total.Included), total.IncludedCount)
	}
	return nil
}

// importRows finds the rows that the center refuses by bisection, because a request is atomic.
func (i *outcomeImport) importRows(rows []exportRow) error {
	if len(rows) == 0 {
		return nil
	}
	request := &rpc.ImportOutcomesRequest{}
	for _, row := range rows {
		request.Outcomes = append(request.Outcomes, row.line)
	}
	newCount, refusal, err := i.sendRows(request)
	switch i.newCount += newCount; {
	case err != nil:
		return fmt.Errorf("%s: nothing from here on was imported: %w", rows[0].location, err)
	case refusal == "":
		return nil
	case len(rows) == 1:
		i.addFailure(fmt.Errorf("%s: %s", rows[0].location, strings.TrimPrefix(refusal, "outcomes[0]: ")))
		return nil
	}
	if err := i.importRows(rows[:len(rows)/2]); err != nil {
		return err
	}
	return i.importRows(rows[len(rows)/2:])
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
			// An import can extend the exported substation to the present, but moves no neighborhood.
			{"mesh", row.Substation, topology.findMesh(status.Neighborhood.Mesh).GetMesh().GetName()},
		} {
			if field.exported != "" && field.exported != field.current &&
				(field.name != "mesh" || row.Substation == current.Substation) {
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
