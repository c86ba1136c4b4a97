// Package inventory reads a utility's CSV files of substations, meters and
// meter changes. It checks each row by itself; package enrollment checks the
// rows against the current rosters.
package inventory

import (
	"errors"
	"fmt"

	"fogsum.example/fogsum/internal/platform/table"
)

// maxReportedErrors bounds the output for a file in which every row is wrong.
const maxReportedErrors = 20

// ErrorList collects the errors of rows or rosters, so that a user can correct
// several at once. The zero value is empty.
type ErrorList struct {
	reported     []error
	omittedCount int
}

// Add records err unless it is nil.
func (e *ErrorList) Add(err error) {
	switch {
	case err == nil:
	case len(e.reported) < maxReportedErrors:
		e.reported = append(e.reported, err)
	default:
		e.omittedCount++
	}
}

// Join returns the recorded errors as one, or nil if there are none.
func (e *ErrorList) Join() error {
	err := errors.Join(e.reported...)
	if e.omittedCount > 0 {
		return fmt.Errorf("%w\nand %d more errors", err, e.omittedCount)
	}
	return err
}

// readRows calls visit for every row, and collects its errors with their rows.
func readRows(path string, format table.Format, visit func(table.Row) error) error {
	var rowErrors ErrorList
	rowCount := 0
	err := format.ReadFile(path, func(row table.Row) error {
		rowCount++
		if err := visit(row); err != nil {
			rowErrors.Add(row.Errorf("%w", err))
		}
		return nil
	})
	if err == nil && rowCount == 0 {
		err = fmt.Errorf("%s has no rows below its header", path)
	}
	return errors.Join(rowErrors.Join(), err)
}
