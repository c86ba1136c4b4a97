package export

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/parquet-go/parquet-go"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/platform/table"
	"fogsum.example/fogsum/internal/protocol/outcome"
)

// maxLineSize bounds a line of JSON, which may list 8,000 meter IDs.
const maxLineSize = 4 << 20

// totalVisitor receives a row and its number in the file. It may retain total.
type totalVisitor = func(rowNumber int, total *client.Total) error

// ReadTotals reads an export of totals in a format that holds signatures. An unknown column
// is an error, because it could change what a row means, and no signature covers it.
// A row without a value of final or coverage_percent gets the one that its other fields imply.
func ReadTotals(path, formatName string, visit totalVisitor) error {
	read := map[string]func(*os.File, totalVisitor) error{
		"csv": readCSV, "jsonl": readJSONLines, "parquet": readParquet,
	}[strings.ToLower(formatName)]
	if read == nil {
		return fmt.Errorf("%s: format is %q, expected csv, jsonl or parquet, which hold signatures", path, formatName)
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return read(file, visit)
}

// derivedFields has the values that the exports of earlier releases lack.
type derivedFields struct {
	Final           *bool    `parquet:"final"`
	CoveragePercent *float64 `parquet:"coverage_percent"`
}

// applyTo sets the fields of total, and derives those that are nil.
func (f derivedFields) applyTo(total *client.Total) {
	coverage := outcome.ComputeCoveragePercent(int64(total.IncludedCount), int64(total.EnrolledCount))
	total.Final = *cmp.Or(f.Final, new(total.Signature != ""))
	total.CoveragePercent = *cmp.Or(f.CoveragePercent, &coverage)
}

// unsignedColumns are not needed for verification, so a file may lack them.
var unsignedColumns = []string{
	"feeder", "settled_at", "name", "substation", "coverage_percent", "final", "closing", "no_supply_count",
	"supply_outage",
}

// listColumns are not in a CSV export. A conversion from another format has them, and they must be empty.
var listColumns = []string{"included", "included_salt", "missing_meters", "subtotals"}

// booleans has the words for true and false in PostgreSQL and the locales of spreadsheets.
var booleans = map[string]bool{
	"true": true, "t": true, "1": true, "wahr": true, "waar": true, "vrai": true, "vero": true, "verdadero": true,
	"false": false, "f": false, "0": false, "falsch": false, "onwaar": false, "faux": false, "falso": false, "": false,
}

func readCSV(file *os.File, visit totalVisitor) error {
	var columns []table.Column
	for _, column := range totalColumns {
		isOptional := slices.Contains(unsignedColumns, column.name) || isSubtotalColumn(column.name) ||
			isReactiveColumn(column.name)
		columns = append(columns, table.Column{Name: column.name, Optional: isOptional})
	}
	for _, name := range listColumns {
		columns = append(columns, table.Column{Name: name, Optional: true})
	}
	// The bytes up to the first row are copied, because file may be a pipe.
	var prefix bytes.Buffer
	input := &struct{ io.Reader }{io.TeeReader(file, &prefix)}
	isFirstRow := true
	return table.Format{Columns: columns, HasStrictQuotes: true}.Read(file.Name(), input, func(row table.Row) error {
		if isFirstRow {
			isFirstRow, input.Reader = false, file
			if err := checkTitle(file.Name(), prefix.Bytes(), row); err != nil {
				return err
			}
		}
		total, err := parseCSVRow(row)
		if err != nil {
			return err
		}
		return visit(row.Number, total)
	})
}

// parseCSVRow returns the fields that verification uses.
func parseCSVRow(row table.Row) (*client.Total, error) {
	var failures []error
	parseInteger := func(column string, minimum, maximum int64) int64 {
		value, err := row.ParseInteger(column, minimum, maximum)
		failures = append(failures, err)
		return value
	}
	parseTime := func(column string) time.Time {
		value, err := row.ParseTime(column, time.UTC)
		failures = append(failures, err)
		return value
	}
	parseBoolean := func(column string) bool {
		value, isKnown := booleans[strings.ToLower(row.Text(column))]
		if !isKnown {
			failures = append(failures, row.Errorf("%s is %.100q, expected true or false", column, row.Text(column)))
		}
		return value
	}
	total := &client.Total{
		Neighborhood:  removeTextMarker(row.Text("neighborhood")),
		Interval:      uint32(parseInteger("interval", 0, math.MaxUint32)),
		Start:         parseTime("interval_start"),
		End:           parseTime("interval_end"),
		Status:        row.Text("status"),
		Reason:        row.Text("reason"),
		IncludedCount: int(parseInteger("included_count", 0, math.MaxInt32)),
		EnrolledCount: int(parseInteger("enrolled_count", 0, math.MaxInt32)),
		IncludedHash:  row.Text("included_hash"),
		Signature:     row.Text("signature"),
		Closing:       parseBoolean("closing"),
	}
	if row.Text("total_wh") != "" {
		total.TotalWh = new(parseInteger("total_wh", -1<<53, 1<<53))
	}
	if row.Text("reported_count") != "" {
		total.ReportedCount = new(int(parseInteger("reported_count", 0, math.MaxInt32)))
	}
	for _, name := range listColumns {
		if text := row.Text(name); text != "" && text != "[]" {
			return nil, row.Errorf("%s has a value, but CSV has no lists: save the rows as Parquet or JSON Lines, "+
				"or start from a CSV export", name)
		}
	}
	parseCSVSubtotals(total, row, parseInteger)
	reactiveErr := parseCSVReactive(total, row, parseInteger)
	failures = append(failures, reactiveErr)
	var derived derivedFields
	if row.Text("final") != "" {
		derived.Final = new(parseBoolean("final"))
	}
	if text := strings.TrimRight(row.Text("coverage_percent"), "% "); text != "" {
		coverage, err := strconv.ParseFloat(strings.Replace(text, ",", ".", 1), 64)
		if derived.CoveragePercent = &coverage; err != nil {
			failures = append(failures, row.Errorf("coverage_percent is %.100q, expected a number", text))
		}
	}
	derived.applyTo(total)
	return total, errors.Join(failures...)
}

func newUnknownColumnError(name string) error {
	return fmt.Errorf("unknown column %.60q, which could change what the rows mean; delete it, or use the "+
		"release that wrote it", name)
}

func readJSONLines(file *os.File, visit totalVisitor) error {
	scanner := bufio.NewScanner(transform.NewReader(file, unicode.BOMOverride(transform.Nop)))
	scanner.Buffer(nil, maxLineSize)
	rowNumber := 1
	// A malformed line does not hide the later ones from visit.
	var firstRowErr error
	for ; scanner.Scan(); rowNumber++ {
		if len(bytes.TrimSpace(scanner.Bytes())) == 0 {
			continue
		}
		if total, err := parseJSONRow(scanner.Bytes()); err != nil {
			firstRowErr = cmp.Or(firstRowErr, fmt.Errorf("%s: row %d: %w", file.Name(), rowNumber, err))
		} else if err := visit(rowNumber, total); err != nil {
			return errors.Join(firstRowErr, err)
		}
	}
	if errors.Is(scanner.Err(), bufio.ErrTooLong) {
		return errors.Join(firstRowErr,
			fmt.Errorf("%s: row %d is longer than %d bytes", file.Name(), rowNumber, maxLineSize))
	}
	return errors.Join(firstRowErr, scanner.Err())
}

// parquetRow has every column that a Parquet file of totals may have.
type parquetRow struct {
	client.Total
	FlatSubtotals
}

func readParquet(file *os.File, visit totalVisitor) (err error) {
	defer func() {
		// Package parquet panics on an incompatible schema.
		if failure := recover(); failure != nil {
			err = fmt.Errorf("%s: not a Parquet export of totals: %v", file.Name(), failure)
		}
	}()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	opened, err := parquet.OpenFile(file, info.Size(), parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true))
	if err != nil {
		return fmt.Errorf("%s: not a Parquet export of totals: %w", file.Name(), err)
	}
	retyped, schema := findRetypedColumns(opened.Schema())
	if err := checkParquetColumns(opened, retyped); err != nil {
		return fmt.Errorf("%s: %w", file.Name(), err)
	}
	if opened.NumRows() == 0 {
		return nil // Package parquet cannot seek in an empty row group.
	}
	reader := parquet.NewReader(opened)
	defer reader.Close()
	// client.Total reads a null as false or 0.
	decodeTotal, decodeDerived := newRowDecoder[parquetRow](schema), newRowDecoder[derivedFields](schema)
	for rowNumber, rows := 1, make([]parquet.Row, 256); ; {
		count, readErr := reader.ReadRows(rows)
		for _, row := range rows[:count] {
			total, totalErr := decodeTotal(row)
			derived, derivedErr := decodeDerived(row)
			if err := cmp.Or(totalErr, derivedErr); err != nil {
				return fmt.Errorf("%s: row %d: %w", file.Name(), rowNumber, err)
			}
			fields := &jsonRow{
				Total: total.Total, FlatSubtotals: total.FlatSubtotals,
				Final: derived.Final, CoveragePercent: derived.CoveragePercent,
			}
			if err := retyped.decodeInto(fields, row); err != nil {
				return fmt.Errorf("%s: row %d: %w", file.Name(), rowNumber, err)
			}
			if err := visit(rowNumber, fields.buildTotal()); err != nil {
				return err
			}
			rowNumber++
		}
		if errors.Is(readErr, io.EOF) {
			return nil
		} else if readErr != nil {
			return fmt.Errorf("%s: row %d: %w", file.Name(), rowNumber, readErr)
		}
	}
}

// newRowDecoder returns a function that converts a row of source to a new Value, and leaves the row unchanged.
func newRowDecoder[Value any](source parquet.Node) func(parquet.Row) (*Value, error) {
	schema := parquet.SchemaOf(new(Value))
	conversion, schemaErr := parquet.Convert(schema, source)
	return func(row parquet.Row) (*Value, error) {
		if schemaErr != nil {
			return nil, schemaErr
		}
		value, rows := new(Value), []parquet.Row{row.Clone()}
		if _, err := conversion.Convert(rows); err != nil {
			return nil, err
		}
		return value, schema.Reconstruct(value, rows[0])
	}
}
