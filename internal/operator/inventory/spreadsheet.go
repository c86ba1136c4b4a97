package inventory

// A spreadsheet converts any cell that looks like a number or a date, and saves the
// converted value. These checks find the IDs that it has altered.

import (
	"cmp"
	"fmt"
	"iter"
	"regexp"
	"strconv"
	"strings"
	"time"
)

const (
	// spreadsheetDigitCount is the precision of a number in a spreadsheet.
	spreadsheetDigitCount = 15
	spreadsheetRemedy     = "format the column as text and export it again"
)

var (
	// alteredPattern matches scientific notation, a formula's error and a column that is too narrow.
	alteredPattern = regexp.MustCompile(
		`^(\d([.,]\d+)?[Ee]\+\d{1,3}|\d[.,]\d+[Ee]-\d{2,3}|#(N/A|NAME\?|(REF|VALUE|NUM|DIV/0)!|#+))$`)
	placeholderPattern = regexp.MustCompile(`^(NA|Null|(?i:none|nil|n/a|undefined|\(blank\))|[-?.]+)$`)
	decimalPattern     = regexp.MustCompile(`^[+-]?\d+([.,]\d+)?([Ee]\d{1,2})?$`)
	groupedPattern     = regexp.MustCompile(`^\d{1,3}([,.' ]\d{3})+$`)

	// A spreadsheet reads the first layouts as a day and a month, and writes the second.
	typedDateLayouts = []string{"1-2", "2-1", "1/2", "2/1", "2.1", "Jan2", "2Jan", "Jan 2", "Jan-2"}
	savedDateLayouts = []string{
		"2-Jan", "2. Jan", "Jan-02", "1/2/2006", "2/1/2006", "01/02/06", "02.01.2006", time.DateOnly,
	}
)

func checkUnaltered(column, id string) error {
	if strings.ContainsAny(id, "Ee#") && alteredPattern.MatchString(id) {
		return fmt.Errorf("%s is %q, a value that a spreadsheet has rounded or replaced; %s",
			column, id, spreadsheetRemedy)
	}
	return nil
}

// CheckNewID fails if id, which would become permanent, is a word that some programs write for an empty cell. An ID
// that exists stays valid.
func CheckNewID(column, id string) error {
	if placeholderPattern.MatchString(id) {
		return fmt.Errorf("%s is %q, which stands for an empty cell; export the missing value as empty, or choose "+
			"another ID", column, id)
	}
	return nil
}

// checkPrecision fails if the long meter numbers all end in zeros from their 16th digit on.
func (f *ChangeFile) checkPrecision() error {
	const minZeroCount = 6 // Intact numbers have this many with a probability of 1e-6.
	var first Change
	truncatedCount, zeroCount := 0, 0
	for index := range f.count {
		id := f.getMeter(index)
		if len(id) <= spreadsheetDigitCount || strings.Trim(id, "0123456789") != "" {
			continue
		}
		if id[0] == '0' || strings.Trim(id[spreadsheetDigitCount:], "0") != "" {
			return nil
		}
		if truncatedCount, zeroCount = truncatedCount+1, zeroCount+len(id)-spreadsheetDigitCount; truncatedCount == 1 {
			first = f.Get(index)
		}
	}
	if truncatedCount < 2 || zeroCount < minZeroCount {
		return nil
	}
	return fmt.Errorf("%s row %d: meter is %q, and a spreadsheet has rounded all %d long numbers to %d digits; %s",
		f.Path, first.RowNumber, first.Meter, truncatedCount, spreadsheetDigitCount, spreadsheetRemedy)
}

// AlteredIDs maps what a spreadsheet makes of each existing ID to that ID.
type AlteredIDs map[string]string

// NewAlteredIDs indexes existingIDs.
func NewAlteredIDs(existingIDs iter.Seq[string]) AlteredIDs {
	altered := AlteredIDs{}
	for id := range existingIDs {
		if decimalPattern.MatchString(id) {
			value, _ := strconv.ParseFloat(strings.Replace(id, ",", ".", 1), 64) // The pattern matches only numbers.
			altered[strconv.FormatFloat(value, 'f', -1, 64)] = id
		}
		if len(id) <= len("Jan-02") {
			altered[formatDayAndMonth(id, typedDateLayouts)] = id
		}
	}
	delete(altered, "")
	return altered
}

// ListAlteredForms returns the keys under which an AlteredIDs may have the original of unknownID.
func ListAlteredForms(unknownID string) []string {
	forms := []string{
		strings.Replace(unknownID, ",", ".", 1), strings.TrimSuffix(unknownID, ".0"),
		formatDayAndMonth(unknownID, savedDateLayouts),
	}
	if groupedPattern.MatchString(unknownID) {
		forms = append(forms, strings.NewReplacer(",", "", ".", "", "'", "", " ", "").Replace(unknownID))
	}
	return forms
}

// CheckID fails if unknownID, which is no existing ID, can be an altered one.
func (a AlteredIDs) CheckID(column, unknownID string) error {
	original := ""
	for _, form := range ListAlteredForms(unknownID) {
		original = cmp.Or(original, a[form])
	}
	if original == "" {
		return nil
	}
	return fmt.Errorf("%s %q does not exist, but is what a spreadsheet makes of %q; %s",
		column, unknownID, original, spreadsheetRemedy)
}

// formatDayAndMonth returns the same text for either order of the two, or "" if no layout fits.
func formatDayAndMonth(text string, layouts []string) string {
	for _, layout := range layouts {
		if date, err := time.Parse(layout, text); err == nil {
			return fmt.Sprint("date ", min(date.Day(), int(date.Month())), max(date.Day(), int(date.Month())))
		}
	}
	return ""
}
