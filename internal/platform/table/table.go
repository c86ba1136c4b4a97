// Package table reads the CSV files that users supply, as spreadsheets save
// them: with any common separator, title rows above the header, columns in any
// order and letter case, and empty rows. It never guesses: an ambiguous number
// or date is an error that names the row, the column and the value.
package table

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// sampleSize is the length of the prefix in which the header is searched,
	// and from which each column's decimal mark and date order are inferred.
	sampleSize = 1 << 20
	// MaxRowSize bounds the length in bytes of a row.
	MaxRowSize = 64 << 10
)

// Column describes a column. Headers match Name and Aliases regardless of
// letter case, spaces and punctuation.
type Column struct {
	Name    string
	Aliases []string
	// Synonyms are tried in order, and only if no header matches Name or Aliases.
	Synonyms []string
	// Pattern, if not nil, matches any number of further headers, in lower case and
	// without spaces or punctuation. See Row.ListMatches.
	Pattern  *regexp.Regexp
	Optional bool
}

// Row is one non-empty row below the header. It is valid only during the call
// that receives it. Its methods identify a column by its Column.Name.
type Row struct {
	// Number counts the file's lines from 1, as a spreadsheet numbers its rows.
	Number int
	// MayBeTruncated means that the file ends without a line break, in or before a value of a known column.
	MayBeTruncated bool
	fields         []string
	fieldCount     int // It includes the empty fields at the end.
	source         *source
}

// Clone returns a row that stays valid after the visit of r.
func (r Row) Clone() Row {
	r.fields = slices.Clone(r.fields)
	return r
}

// source holds what the rows of one file share.
type source struct {
	// knownHeaders is the result of listKnownHeaders.
	knownHeaders map[string]bool
	name         string
	header       header
	columns      []Column
	sample       []byte
	// hasStrictQuotes is Format.HasStrictQuotes.
	hasStrictQuotes bool
	// decimalMarks and dateOrders cache the conventions inferred for each column.
	decimalMarks map[string]rune
	dateOrders   map[string]dateOrder
}

// Read is ReadFile for an open file, which errors call name. It reads ahead by
// up to 1 MiB, so it does not suit an interactive stream.
func (f Format) Read(name string, input io.Reader, visit func(Row) error) error {
	decoded := transform.NewReader(input, unicode.BOMOverride(encoding.UTF8Validator))
	text := bufio.NewReaderSize(&lineBreakReader{reader: decoded}, sampleSize)
	sample, err := text.Peek(sampleSize)
	if err != nil && !errors.Is(err, io.EOF) {
		return describeReadError(name, 1+bytes.Count(sample, []byte("\n")), err)
	}
	file := &source{
		name: name, columns: f.Columns, sample: bytes.Clone(sample), hasStrictQuotes: f.HasStrictQuotes,
		decimalMarks: map[string]rune{}, dateOrders: map[string]dateOrder{},
	}
	if err == nil {
		file.sample = file.sample[:bytes.LastIndexByte(file.sample, '\n')+1] // Omit the partial row.
	}
	if file.header, err = file.findHeader(); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	file.knownHeaders = listKnownHeaders(f.Columns)
	unknownIndexes := f.listUnknownIndexes(file.header)
	return file.readRows(text, f, func(row Row) error {
		if err := f.checkUnknownFields(row, unknownIndexes); err != nil {
			return err
		}
		return visit(row)
	})
}

// inferConvention returns the only nonzero result of classify over the sampled
// values of column, or zero if they give none or several. It fills cache.
func inferConvention[T comparable](s *source, cache map[string]T, column string, classify func(string) T) T {
	convention, isCached := cache[column]
	if isCached {
		return convention
	}
	var unknown T
	found := map[T]bool{}
	// The caller's own pass reports a malformed row when it gets there.
	_ = s.readRows(bytes.NewReader(s.sample), Format{HandleLongRow: func(error) {}}, func(row Row) error {
		if class := classify(row.Text(column)); class != unknown {
			found[class], convention = true, class
		}
		return nil
	})
	if len(found) > 1 {
		convention = unknown
	}
	cache[column] = convention
	return convention
}

// Has reports whether the file has column.
func (r Row) Has(column string) bool {
	_, ok := r.source.header.indexes[column]
	return ok
}

// ListMatches returns the headers that match the Pattern of column, from left to
// right. The other methods accept each of them as a column.
func (r Row) ListMatches(column string) []string { return r.source.header.matches[column] }

// GetHeader returns the file's own spelling of column, which it must have.
func (r Row) GetHeader(column string) string {
	return r.source.header.fields[r.source.header.indexes[column]]
}

// Text returns the value of column without surrounding space, or "" if the file
// or the row lacks it.
func (r Row) Text(column string) string {
	if index, ok := r.source.header.indexes[column]; ok && index < len(r.fields) {
		return r.fields[index]
	}
	return ""
}

// Errorf returns an error that starts with the file name and the row number.
func (r Row) Errorf(format string, arguments ...any) error {
	return fmt.Errorf("%s row %d: %w", r.source.name, r.Number, fmt.Errorf(format, arguments...))
}

func (s *source) newCSVReader(text io.Reader, separator rune) *csv.Reader {
	reader := csv.NewReader(text)
	reader.Comma, reader.FieldsPerRecord, reader.ReuseRecord = separator, -1, true
	reader.TrimLeadingSpace = separator != '\t' && !s.hasStrictQuotes
	return reader
}

// trimFields removes surrounding space from each field, and trailing empty fields.
func trimFields(fields []string) []string {
	count := 0
	for index := range fields {
		if fields[index] = strings.TrimSpace(fields[index]); fields[index] != "" {
			count = index + 1
		}
	}
	return fields[:count]
}

func describeReadError(name string, rowNumber int, err error) error {
	if parseError, ok := errors.AsType[*csv.ParseError](err); ok {
		rowNumber, err = parseError.StartLine, parseError.Err
	} else if errors.Is(err, encoding.ErrInvalidUTF8) {
		err = errors.New(`the text is not UTF-8; save the file as "CSV UTF-8"`)
	}
	return fmt.Errorf("%s row %d: %w", name, rowNumber, err)
}
