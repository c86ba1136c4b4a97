package table

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"
)

// splitNumberPattern matches fields, joined by line breaks, of which two can be one number with a comma.
var splitNumberPattern = regexp.MustCompile(
	`(?m)^[+-]?((\d+|[1-9]\d{0,2}(\.\d{3})+)\n\d+|\d{1,3}\n\d{3}\.\d+)$`)

var errRowTooLong = fmt.Errorf("the row exceeds %d bytes, or a quote is not closed", MaxRowSize)

func (s *source) readRows(text io.Reader, f Format, visit func(Row) error) error {
	limiter, handleLongRow := &rowLimiter{reader: text}, f.HandleLongRow
	reader := s.newCSVReader(limiter, s.header.separator)
	var headerFieldCount int
	for row := (Row{source: s}); ; {
		limiter.remaining = MaxRowSize
		// An unbalanced quote is harmless in a title, but would merge data rows.
		reader.LazyQuotes = row.Number < s.header.rowNumber
		fields, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return nil
		} else if errors.Is(err, csv.ErrBareQuote) && handleLongRow != nil {
			handleLongRow(describeReadError(s.name, row.Number+1, err))
			continue
		} else if f.HandleMalformedRow != nil &&
			(errors.Is(err, csv.ErrBareQuote) || errors.Is(err, csv.ErrQuote) || errors.Is(err, errRowTooLong)) {
			f.HandleMalformedRow(describeReadError(s.name, row.Number+1, err), nil)
			continue
		} else if err != nil {
			return describeReadError(s.name, row.Number+1, err)
		}
		row.Number, _ = reader.FieldPos(0)
		if row.fields = trimFields(fields); slices.EqualFunc(row.fields, s.header.fields, strings.EqualFold) {
			headerFieldCount = len(fields)
			continue
		} else if row.isHeader() && row.Number < s.header.rowNumber && handleLongRow != nil {
			handleLongRow(row.Errorf("this header differs from the one in row %d, so the rows between them are "+
				"skipped; give all rows the same columns and units", s.header.rowNumber))
			continue
		} else if row.isHeader() {
			return row.Errorf("this header differs from the one in row %d; give all rows the same columns and "+
				"units, under one header", s.header.rowNumber)
		} else if row.Number <= s.header.rowNumber || len(row.fields) == 0 {
			continue
		}
		row.fieldCount = len(fields)
		row.MayBeTruncated = limiter.isUnterminated(reader.InputOffset()) && s.header.hasColumnFrom(len(fields)-1)
		if err := row.checkJoinedRows(); err != nil && f.HandleMalformedRow == nil {
			return err
		} else if err != nil {
			f.HandleMalformedRow(err, nil)
			continue
		}
		if f.IsDatabaseExport && row.isClientLine() {
			continue
		}
		// A surplus field that is empty is a trailing separator, unless a number's comma can have added it.
		if len(row.fields) > len(s.header.fields) || len(fields) > headerFieldCount && s.header.separator == ',' &&
			splitNumberPattern.MatchString(strings.Join(row.fields, "\n")) {
			err := row.Errorf("%d fields, but the header has %d; quote any value that contains %q",
				len(fields), len(s.header.fields), s.header.separator)
			switch {
			case f.HandleMalformedRow != nil:
				f.HandleMalformedRow(err, slices.Clone(row.fields))
			case handleLongRow != nil:
				handleLongRow(err)
			default:
				return err
			}
			continue
		}
		// This follows the check of len(row.fields), because a surplus NULL is no trailing separator.
		if f.IsDatabaseExport {
			if row.fields = clearMissingValues(row.fields); len(row.fields) == 0 {
				continue
			}
		}
		if err := visit(row); err != nil {
			return err
		}
	}
}

// checkJoinedRows fails if two stray quotes have made one cell of several rows. At least two lines of r then have
// a field for each known column. A comma in free text does not count, because a space follows it.
func (r Row) checkJoinedRows() error {
	cellIndex := slices.IndexFunc(r.fields, func(field string) bool { return strings.Contains(field, "\n") })
	if cellIndex < 0 {
		return nil
	}
	header, rowCount := r.source.header, 0
	separator := string(header.separator)
	hasSpaces := bytes.Contains(r.source.sample, []byte(header.fields[0]+separator+" "))
	countSeparators := func(text string) int {
		if hasSpaces {
			return strings.Count(text, separator)
		}
		return strings.Count(text, separator) - strings.Count(text, separator+" ")
	}
	// Quotes that leave no surplus field enclose a whole row's separators, which an address of two lines lacks.
	enclosedCount := countSeparators(strings.Join(r.fields[cellIndex:], "\n"))
	if len(r.fields) <= len(header.fields) && (enclosedCount < cellIndex || header.hasColumnFrom(enclosedCount+1)) {
		return nil
	}
	lines := strings.Split(strings.Join(r.fields, separator), "\n")
	for _, line := range lines {
		if separatorCount := countSeparators(line); separatorCount > 0 && !header.hasColumnFrom(separatorCount+1) {
			rowCount++
		}
	}
	if rowCount < 2 {
		return nil
	}
	return r.Errorf("a quote here and one in row %d join these rows into one; remove both, or quote their cells",
		r.Number+len(lines)-1)
}

// IgnoredCell is a cell of a column that the format ignores.
type IgnoredCell struct {
	// Header is the result of NormalizeName.
	Header, Text string
	IsNote       bool
	// IsOmitted means that the row ends before the cell's separator.
	IsOmitted bool
	// CanContinue means that the previous cell and this one can be one number with a comma.
	CanContinue bool
}

// FindIgnoredCell returns the ignored cell that follows column after a comma, or else the zero value.
func (r Row) FindIgnoredCell(column string) IgnoredCell {
	header := r.source.header
	index, isPresent := header.indexes[column]
	if !isPresent || header.separator != ',' || index+1 == len(header.fields) ||
		slices.Contains(slices.Collect(maps.Values(header.indexes)), index+1) {
		return IgnoredCell{}
	}
	name := NormalizeName(header.fields[index+1])
	cell := IgnoredCell{Header: name, IsNote: notePattern.MatchString(name), IsOmitted: r.fieldCount <= index+1}
	if index+1 < len(r.fields) {
		cell.Text = r.fields[index+1]
		cell.CanContinue = splitNumberPattern.MatchString(r.fields[index] + "\n" + cell.Text)
	}
	return cell
}

// isHeader reports whether r names every required column, and has no number or date.
func (r Row) isHeader() bool {
	if len(r.fields) < 2 || slices.ContainsFunc(r.fields, func(field string) bool {
		return field != "" && '0' <= field[0] && field[0] <= '9'
	}) {
		return false
	}
	// matchHeader takes over ten times as long as reading the row.
	if known := r.source.knownHeaders; known != nil && !slices.ContainsFunc(r.fields, func(field string) bool {
		return len(field) <= maxKnownHeaderLength && known[NormalizeName(field)]
	}) {
		return false
	}
	candidate, minMatchCount := matchHeader(r.fields, r.source.columns), 1
	if r.Number < r.source.header.rowNumber {
		minMatchCount = 2 // A title such as "Meter, A17" names one column.
	}
	return len(candidate.indexes) >= minMatchCount && candidate.listMissingColumns(r.source.columns) == nil
}

func (h header) hasColumnFrom(firstIndex int) bool {
	for _, index := range h.indexes {
		if index >= firstIndex {
			return true
		}
	}
	return false
}

// rowLimiter fails once remaining bytes have been read.
type rowLimiter struct {
	reader    io.Reader
	remaining int
	byteCount int64
	lastByte  byte
}

func (l *rowLimiter) Read(buffer []byte) (int, error) {
	if l.remaining <= 0 {
		return 0, errRowTooLong
	}
	count, err := l.reader.Read(buffer)
	if l.remaining -= count; count > 0 {
		l.byteCount, l.lastByte = l.byteCount+int64(count), buffer[count-1]
	}
	return count, err
}

// isUnterminated reports whether the row that ends at endOffset lacks a line break.
func (l *rowLimiter) isUnterminated(endOffset int64) bool {
	return endOffset == l.byteCount && l.lastByte != '\n'
}
