// Package inventory reads a utility's CSV files of substations, meters and
// meter changes. It checks each row by itself; package enrollment checks the
// rows against the current rosters.
package inventory

import (
	"errors"
	"fmt"
	"runtime"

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
	return readParsedRows(path, format, func(table.Row) any { return nil },
		func(row table.Row, _ any) error { return visit(row) })
}

// readParsedRows is readRows with the result of parse, which runs in parallel, and ahead of visit.
func readParsedRows[Parsed any](
	path string, format table.Format, parse func(table.Row) Parsed, visit func(table.Row, Parsed) error,
) (err error) {
	const chunkRowCount = 1024
	type chunk struct {
		rows   []table.Row
		parsed chan []Parsed
	}
	chunks := make(chan chunk, runtime.GOMAXPROCS(0))
	sendChunk := func(rows []table.Row) {
		c := chunk{rows, make(chan []Parsed, 1)}
		go func() {
			parsed := make([]Parsed, len(rows))
			for index, row := range rows {
				parsed[index] = parse(row)
			}
			c.parsed <- parsed
		}()
		chunks <- c
	}
	go func() {
		defer close(chunks)
		var rows []table.Row
		err = format.ReadFile(path, func(row table.Row) error {
			if rows = append(rows, row.Clone()); len(rows) == chunkRowCount {
				sendChunk(rows)
				rows = make([]table.Row, 0, chunkRowCount)
			}
			return nil
		})
		sendChunk(rows)
	}()
	var rowErrors ErrorList
	rowCount := 0
	for c := range chunks {
		for index, parsed := range <-c.parsed {
			if err := visit(c.rows[index], parsed); err != nil {
				rowErrors.Add(c.rows[index].Errorf("%w", err))
			}
		}
		rowCount += len(c.rows)
	}
	if err == nil && rowCount == 0 {
		err = fmt.Errorf("%s has no rows below its header", path)
	}
	return errors.Join(rowErrors.Join(), err)
}
