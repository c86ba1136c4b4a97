package table

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// maxHeaderRow is the last non-empty row that may be the header.
const maxHeaderRow = 50

// qualifiedUnitPattern matches the symbols that NormalizeName drops although they change a header's
// quantity: a price such as €/kWh, a percentage,
// or a dash that does not join two words, which is a sign.
var qualifiedUnitPattern = regexp.MustCompile(
	`[\p{Sc}%]|(^|[ (\[])[\p{Pd}−]\S|\S[\p{Pd}−][ )\]]|^[\p{Pd}−]|[\p{Pd}−][ )\]]*$`)

type header struct {
	separator rune
	rowNumber int
	fields    []string
	// indexes maps each Column.Name that is present, and each of matches, to the index of its field.
	indexes map[string]int
	// matches maps a Column.Name to the fields that match its Pattern.
	matches map[string][]string
	// duplicateError is set if two fields match one column.
	duplicateError error
}

// findHeader returns the first row of s.sample, under any separator, that matches
// the most columns.
func (s *source) findHeader() (header, error) {
	columns := s.columns
	var best header
	for _, separator := range ",;\t|" {
		reader := s.newCSVReader(bytes.NewReader(s.sample), separator)
		reader.LazyQuotes = true
		for range maxHeaderRow {
			fields, err := reader.Read()
			if err != nil {
				break
			}
			if candidate := matchHeader(trimFields(fields), columns); len(candidate.indexes) > len(best.indexes) {
				best, best.separator = candidate, separator
				best.rowNumber, _ = reader.FieldPos(0)
			}
		}
	}
	missing := best.listMissingColumns(columns)
	switch {
	case len(best.indexes) == 0:
		return header{}, fmt.Errorf("none of the first %d rows is a header with the columns %s",
			maxHeaderRow, strings.Join(missing, ", "))
	case len(missing) > 0:
		return header{}, fmt.Errorf("the header in row %d has no column %s",
			best.rowNumber, strings.Join(missing, ", "))
	}
	return best, best.duplicateError
}

func (h header) listMissingColumns(columns []Column) []string {
	var missing []string
	for _, column := range columns {
		if _, ok := h.indexes[column.Name]; !ok && !column.Optional {
			missing = append(missing, column.Name)
		}
	}
	return missing
}

func matchHeader(fields []string, columns []Column) header {
	result := header{fields: slices.Clone(fields), indexes: map[string]int{}, matches: map[string][]string{}}
	for index, field := range fields {
		normalized := NormalizeName(field)
		isMatch := func(name string) bool { return NormalizeName(name) == normalized }
		for _, column := range columns {
			name := column.Name
			switch {
			case isMatch(column.Name) || slices.ContainsFunc(column.Aliases, isMatch):
			case column.Pattern != nil && column.Pattern.MatchString(normalized) &&
				!qualifiedUnitPattern.MatchString(field):
				matches := append(result.matches[column.Name], field)
				name, result.matches[column.Name] = matches[slices.IndexFunc(matches, isMatch)], matches
			default:
				continue
			}
			if previous, ok := result.indexes[name]; ok {
				result.duplicateError = fmt.Errorf("the headers %q and %q both mean %s; remove or rename one",
					fields[previous], field, name)
			}
			result.indexes[name] = index
		}
	}
	for _, column := range columns {
		for _, synonym := range column.Synonyms {
			index := slices.IndexFunc(fields, func(field string) bool {
				return NormalizeName(field) == NormalizeName(synonym)
			})
			if _, isMatched := result.indexes[column.Name]; !isMatched && index >= 0 {
				result.indexes[column.Name] = index
			}
		}
	}
	return result
}

// NormalizeName returns a header in lower case, without spaces or punctuation.
func NormalizeName(name string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsLetter(character) || unicode.IsDigit(character) {
			return unicode.ToLower(character)
		}
		return -1
	}, name)
}

// maxKnownHeaderLength exceeds every name of a column with its punctuation, and is below the length of a key.
const maxKnownHeaderLength = 60

// listKnownHeaders returns each header that matches one of columns, as NormalizeName does, or nil if one has a Pattern.
func listKnownHeaders(columns []Column) map[string]bool {
	known := map[string]bool{}
	for _, column := range columns {
		if column.Pattern != nil {
			return nil
		}
		for _, name := range slices.Concat([]string{column.Name}, column.Aliases, column.Synonyms) {
			known[NormalizeName(name)] = true
		}
	}
	return known
}
