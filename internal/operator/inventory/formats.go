package inventory

// The columns of each file. Any other column is refused, unless it only describes a
// device or a site, because a status or a date could change what its row asks for.

import (
	"regexp"
	"slices"
	"strings"

	"fogsum.example/fogsum/internal/platform/table"
)

var (
	meterColumn = table.Column{
		Name: "meter", Aliases: []string{"meter_id", "new_meter"},
		Synonyms: append(listSynonyms("meter"), "meter_serial", "meter_serial_number", "serial_number", "serial_no",
			"serial", "device_id"),
	}
	actionColumn = table.Column{Name: "action", Optional: true}
	keyColumn    = table.Column{
		Name: "public_key", Synonyms: []string{"enrollment_record", "record", "meter_public_key"},
	}
	substationColumn = table.Column{
		Name: "substation", Aliases: []string{"substation_id"}, Synonyms: listSynonyms("substation"),
	}
	siteColumns = []table.Column{
		{
			Name: "neighborhood", Aliases: []string{"neighborhood_id", "neighbourhood", "neighbourhood_id"},
			Synonyms: append(listSynonyms("neighborhood"), listSynonyms("neighbourhood")...), Optional: true,
		},
		{Name: "feeder", Aliases: []string{"feeder_id"}, Synonyms: listSynonyms("feeder"), Optional: true},
		makeOptional(substationColumn),
	}
	changeColumns = slices.Concat([]table.Column{
		meterColumn, actionColumn, makeOptional(keyColumn),
		{
			Name: "replaces", Aliases: []string{"old_meter"},
			Synonyms: append(listSynonyms("old_meter"), "old_meter_id"), Optional: true,
		},
	}, siteColumns, labelColumns)
	settingColumns = []table.Column{
		{Name: "failure_domain", Optional: true},
		{Name: "nat", Aliases: []string{"behind_nat", "has_nat", "is_nat"}, Optional: true},
	}
	substationColumns = append([]table.Column{
		substationColumn,
		{Name: "ip_address", Aliases: []string{"ip", "substation_ip"}},
		{Name: "meter_address", Optional: true},
		{Name: "metrics_address", Optional: true},
	}, settingColumns...)

	// One file may hold meters, keys and substations, so each format ignores the others' columns.
	ignoredHeaders = compileHeaders(table.DescriptionPattern,
		joinHeaders(slices.Concat(changeColumns, substationColumns)))
	timingHeaders = compileHeaders(`(cutoff|deadline)(s|ms|seconds)?`)

	changeFormat = table.Format{
		Columns: changeColumns, Ignored: ignoredHeaders, Explain: explainHeader, IsDatabaseExport: true,
	}
	keyFormat = table.Format{
		Columns: []table.Column{meterColumn, keyColumn}, Ignored: ignoredHeaders, Explain: explainHeader,
		IsDatabaseExport: true,
	}
	substationFormat = table.Format{
		Columns: append(slices.Clone(substationColumns), makeOptional(meterColumn), actionColumn),
		Ignored: ignoredHeaders, Explain: explainHeader, IsDatabaseExport: true,
	}
)

// listSynonyms returns the headers under which utilities export the ID of a noun.
func listSynonyms(noun string) []string {
	return []string{noun + "_number", noun + "_no", noun + "_nr", noun + "_num", noun + "_code", noun + "_name"}
}

func makeOptional(column table.Column) table.Column {
	column.Optional = true
	return column
}

// joinHeaders returns a pattern that matches every header of columns.
func joinHeaders(columns []table.Column) string {
	var headers []string
	for _, column := range columns {
		headers = slices.Concat(headers, []string{column.Name}, column.Aliases, column.Synonyms)
	}
	return strings.ReplaceAll(strings.Join(headers, "|"), "_", "")
}

func compileHeaders(patterns ...string) *regexp.Regexp {
	return regexp.MustCompile("^(" + strings.Join(patterns, "|") + ")$")
}

func explainHeader(header string) string {
	if timingHeaders.MatchString(header) {
		return "no file sets it; delete the column, and use the flag of fogsum init or fogsum mesh set"
	}
	return ""
}
