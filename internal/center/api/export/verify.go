package export

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/protocol/deployment"
)

const (
	// maxListedFailures bounds Report.Failures.
	maxListedFailures = 20
	// verifyBatchRows is the number of signatures that are checked in parallel.
	verifyBatchRows = 1024
)

// Report is the result of verifying an export.
type Report struct {
	// These counts cover the valid rows. Provisional and pending rows have no signature.
	PublishedCount, WithheldCount, ProvisionalCount, PendingCount int
	// IncludedListCount is the number of published rows with a verified meter list.
	IncludedListCount int
	// SubtotalsCount is the number of published rows with verified subtotals, whether released or withheld.
	SubtotalsCount int
	// ReactiveCount is the number of published rows with verified reactive energy.
	ReactiveCount int
	// AbsentCount is the number of rows that the file lacks between each neighborhood's
	// first row and its closure or the file's last interval. Absences says where.
	AbsentCount int64
	Absences    []Absence
	// InvalidCount is the number of forged, altered or repeated rows, and Failures
	// describes the first few.
	InvalidCount int
	Failures     []error
}

// VerifyFile checks each row of an export of totals against the signing key of d,
// without the network. It returns an error if the file cannot be read, a row is
// invalid, or no row is signed.
func VerifyFile(ctx context.Context, d *deployment.Deployment, path, formatName string) (Report, error) {
	v := verifier{deployment: d, index: rowIndex{rows: rowSet{}, ranges: map[string]rowRange{}}}
	err := ReadTotals(path, formatName, func(rowNumber int, total *client.Total) error {
		if v.batch = append(v.batch, checkedRow{number: rowNumber, total: total}); len(v.batch) == verifyBatchRows {
			v.verifyBatch()
		}
		return ctx.Err()
	})
	v.verifyBatch()
	v.Absences = v.index.listAbsences()
	for _, absence := range v.Absences {
		v.AbsentCount += absence.RowCount
	}
	if err == nil && v.InvalidCount > 0 {
		rowCount := v.InvalidCount + v.PublishedCount + v.WithheldCount + v.ProvisionalCount + v.PendingCount
		err = fmt.Errorf("%s: %d of %d rows failed verification:\n%w",
			path, v.InvalidCount, rowCount, errors.Join(v.Failures...))
	} else if err == nil && v.PublishedCount+v.WithheldCount == 0 {
		err = fmt.Errorf("%s: no row is final, so there is no signature to verify", path)
	}
	return v.Report, err
}

type verifier struct {
	Report
	deployment *deployment.Deployment
	batch      []checkedRow
	index      rowIndex
}

type checkedRow struct {
	number int
	total  *client.Total
	err    error
}

func (v *verifier) verifyBatch() {
	var workers sync.WaitGroup
	workerCount := runtime.GOMAXPROCS(0)
	for worker := range workerCount {
		workers.Go(func() {
			for index := worker; index < len(v.batch); index += workerCount {
				v.batch[index].err = client.VerifyCompleteTotal(v.deployment, v.batch[index].total)
			}
		})
	}
	workers.Wait()
	for _, row := range v.batch {
		if row.err == nil {
			row.err = v.countRow(row.total)
		}
		if row.err == nil {
			continue
		}
		if v.InvalidCount++; v.InvalidCount <= maxListedFailures {
			v.Failures = append(v.Failures, fmt.Errorf("row %d (neighborhood %.100q): %w",
				row.number, row.total.Neighborhood, explainFailure(v.deployment, *row.total, row.err)))
		}
	}
	v.batch = v.batch[:0]
}

func (v *verifier) countRow(total *client.Total) error {
	if !v.index.addRow(total) {
		return fmt.Errorf("interval %d occurs in an earlier row too", total.Interval)
	}
	switch {
	case total.Status == client.StatusPublished:
		v.PublishedCount++
	case total.IsProvisional():
		v.ProvisionalCount++
	case total.Status == client.StatusWithheld:
		v.WithheldCount++
	default:
		v.PendingCount++
	}
	if len(total.Subtotals) > 0 {
		v.SubtotalsCount++
	}
	if total.TotalVarh != nil {
		v.ReactiveCount++
	}
	if len(total.Included) > 0 {
		v.IncludedListCount++
	}
	return nil
}
