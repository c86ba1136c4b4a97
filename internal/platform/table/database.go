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
	clientLinePattern = regexp.MustCompile(
		`^([-+][-+ ]*[-+]|\(\d+ \pL[^,;|\t]*\)|\d+ (?i:row|record)(s|\(s\))?([ .][^,;|\t]*)?)$`)
	// summaryPattern matches a line such as "Total: 220" or "Completion time: 2027-01-10T10:00:00".
	summaryPattern = regexp.MustCompile(`^\pL[\pL ]*: +\d[^,;|\t]*$`)
)

// isClientLine reports whether r, which has a field, is a rule or a footer that a database client has printed.
func (r Row) isClientLine() bool {
	if len(r.fields) == 1 && len(r.source.header.fields) > 1 && summaryPattern.MatchString(r.fields[0]) {
		return true
	}
	return (len(r.fields) == 1 || strings.HasPrefix(r.fields[0], "-")) &&
		clientLinePattern.MatchString(strings.Join(r.fields, ""))
}

// clearMissingValues empties the missing values in fields, and removes those at the end.
func clearMissingValues(fields []string) []string {
	for index, field := range fields {
		if len(field) <= len("(null)") && slices.Contains(nullSpellings, field) {
			fields[index] = ""
		}
	}
	return trimFields(fields)
}
