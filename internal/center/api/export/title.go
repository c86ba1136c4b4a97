package export

import (
	"fmt"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/platform/table"
)

// maxTitleValues is the number of non-empty cells that a line above the header may have.
const maxTitleValues = 6

// checkTitle fails if a line that package table has skipped as a title could be a row of totals, or
// the header of one. Another reader would use its values, which no signature covers.
// prefix is the start of the file, at least up to firstRow.
func checkTitle(path string, prefix []byte, firstRow table.Row) error {
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), prefix)
	if err != nil {
		return err
	}
	lines := strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(text)), "\n")
	lines = lines[:min(len(lines), firstRow.Number-1)]
	var header []string
	for index, line := range slices.Backward(lines) {
		values := splitValues(line)
		if len(header) == 0 {
			header = values
		}
		if !slices.Equal(values, header) && (len(values) > maxTitleValues || slices.ContainsFunc(values,
			func(value string) bool { return value == "totalwh" || value == client.StatusPublished })) {
			return fmt.Errorf("%s row %d: data or another header lies above the header, where it cannot be "+
				"verified; put all rows under one header, and delete any title", path, index+1)
		}
	}
	return nil
}

// splitValues returns the normalized, non-empty cells of line under every separator, ignoring quotes.
func splitValues(line string) (values []string) {
	isSeparator := func(character rune) bool { return strings.ContainsRune(",;\t|", character) }
	for field := range strings.FieldsFuncSeq(line, isSeparator) {
		if value := table.NormalizeName(field); value != "" {
			values = append(values, value)
		}
	}
	return values
}
