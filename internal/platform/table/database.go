package table

import (
	"regexp"
	"slices"
	"strings"
)

var (
	// nullSpellings are those of MySQL, PostgreSQL, Oracle, SQL Server, their graphical clients, and pandas.
	nullSpellings = []string{"NULL", "null", `\N`, "(null)", "(NULL)", "<null>", "<NULL>", "[NULL]", "[null]", "NaN",
		"nan", "<NA>"}
	// clientLinePattern matches the joined fields of a rule, or of a row count such as "(12 rows affected)".
	clientLinePattern = regexp.MustCompile(`^(-[-+ ]*-|\(\d+ rows?( affected)?\)|\d+ rows? selected\.?)$`)
)

// removeDatabaseMarkup empties the missing values in fields, and returns none for a line that is no row.
func removeDatabaseMarkup(fields []string) []string {
	if (len(fields) == 1 || strings.HasPrefix(fields[0], "-")) &&
		clientLinePattern.MatchString(strings.Join(fields, "")) {
		return nil
	}
	for index, field := range fields {
		if len(field) <= len("(null)") && slices.Contains(nullSpellings, field) {
			fields[index] = ""
		}
	}
	return trimFields(fields)
}
