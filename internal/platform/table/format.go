package table

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
)

// DescriptionPattern matches the headers that only describe a device or a site, as Format.Ignored does.
const DescriptionPattern = `(meter|device|substation|site|customer)?(name|label|address|street|housenumber|city|` +
	`town|(zip|post(al)?)(code)?|region|district|county|country|location|lat(itude)?|lon(gitude)?|lng|` +
	`manufacturer|vendor|make|model|firmware(version)?|phases?|voltage(kv)?|owner|contact|phone|email|ean)|` +
	`(customer|account|premise|transformer)(id|number|no)?|(note|comment|remark).*|` +
	`(batch|lot|pallet)(id|number|no)?|hardware(version|revision)?|(manufactur(e|ed|ing)|production)(date|year|at|on)?`

var (
	// AnyHeader is the Format.Ignored of a second pass over a file whose columns the first has checked.
	AnyHeader = regexp.MustCompile(``)
	// annotationPattern matches the headers of free text and of row numbers.
	annotationPattern = regexp.MustCompile(
		notePattern.String() + `|^(index(level0)?|row(number)?|unnamed0)$`)
	notePattern = regexp.MustCompile(`^((note|comment|remark)s?|description)$`)
)

// Format describes a file. An unknown column could change what a row means, so
// reading fails at the first value in such a column, with an error that names it.
type Format struct {
	Columns []Column
	// Ignored, if not nil, matches the unknown headers that are harmless, in lower case
	// and without spaces or punctuation. Notes and row numbers are always harmless.
	Ignored *regexp.Regexp
	// Explain, if not nil, returns the reason why an unknown header, in that form, is
	// refused, or "" for the general message.
	Explain func(header string) string
	// HandleLongRow, if not nil, receives the error for a row with more fields than
	// the header or with a stray quote, or for another header above it, and reading continues.
	HandleLongRow func(error)
	// HandleMalformedRow, if not nil, receives the error for a row with more fields than the header, or with any
	// misplaced quote, and reading continues. cells is nil if the row's extent or content is unknown.
	HandleMalformedRow func(err error, cells []string)
	// IsDatabaseExport reads a database's spellings of a missing value, such as NULL, as empty cells, and skips the
	// rule below the header and the count below the last row that its client prints.
	IsDatabaseExport bool
	// HasStrictQuotes refuses a space before an opening quote, after which other readers split the field.
	HasStrictQuotes bool
}

// IsAnnotation reports whether a column of this name holds free text or row numbers.
func IsAnnotation(name string) bool { return annotationPattern.MatchString(NormalizeName(name)) }

// ReadFile calls visit for each row of the file at path, until the first error.
func (f Format) ReadFile(path string, visit func(Row) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return f.Read(path, file, visit)
}

// listUnknownIndexes returns the indexes of the fields that f neither uses nor ignores.
func (f Format) listUnknownIndexes(h header) (indexes []int) {
	isUsed := map[int]bool{}
	for _, index := range h.indexes {
		isUsed[index] = true
	}
	for index, field := range h.fields {
		name := NormalizeName(field)
		isAnnotation := index == 0 && name == "" || IsAnnotation(name)
		if !isUsed[index] && !isAnnotation && (f.Ignored == nil || !f.Ignored.MatchString(name)) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// checkUnknownFields fails if row has a value at one of unknownIndexes.
func (f Format) checkUnknownFields(row Row, unknownIndexes []int) error {
	if !slices.ContainsFunc(unknownIndexes, func(index int) bool {
		return index < len(row.fields) && row.fields[index] != ""
	}) {
		return nil
	}
	var unknownNames, knownNames []string
	for _, index := range unknownIndexes {
		field := row.source.header.fields[index]
		if f.Explain != nil {
			if reason := f.Explain(NormalizeName(field)); reason != "" {
				return fmt.Errorf("%s: column %.60q: %s", row.source.name, field, reason)
			}
		}
		if field != "" {
			unknownNames = append(unknownNames, fmt.Sprintf("%.60q", field))
		} else {
			unknownNames = append(unknownNames, fmt.Sprintf("number %d (no header)", index+1))
		}
	}
	for _, column := range f.Columns {
		knownNames = append(knownNames, column.Name)
	}
	return fmt.Errorf("%s: unknown column %s, which could change what the rows mean; rename it to one of %s, "+
		"or delete it", row.source.name, strings.Join(unknownNames, ", "), strings.Join(knownNames, ", "))
}
