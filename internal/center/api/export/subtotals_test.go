package export_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/api/apitest"
	"fogsum.example/fogsum/internal/center/api/export"
	"fogsum.example/fogsum/internal/protocol/partition"
)

// startSplit serves two intervals. n0 has phases, which the second withholds. n1 has no labels, then tariff classes.
func startSplit(t *testing.T) *client.Client {
	state := apitest.NewState(2, 2, firstInterval)
	phases := partition.Partition{Kind: partition.Phase, Labels: [3]string{"A", "B", "C"}}
	state.PublishSplit(0, firstInterval, phases, 700, 0, -40)
	state.PublishSplit(0, firstInterval+1, phases)
	state.Publish(1, firstInterval, 5)
	state.PublishSplit(1, firstInterval+1,
		partition.Partition{Kind: partition.TariffClass, Labels: [3]string{`=a,"b"`, "Zürich <&>"}}, 11, 22)
	return apitest.StartCluster(t, 1, state).Client
}

func TestDuckDBReadsSubtotals(t *testing.T) {
	c := startSplit(t)
	for format, columns := range map[string]string{
		"csv":     "subtotal_2_label, subtotal_1_wh, subtotal_3_wh, subtotal_1_included_count",
		"jsonl":   "subtotals[2].label, subtotals[1].total_wh, subtotals[3].total_wh, subtotals[1].included_count",
		"parquet": "subtotals[2].label, subtotals[1].total_wh, subtotals[3].total_wh, subtotals[1].included_count",
	} {
		checkText(t, format, `
660|phase|NULL|B|700|-40|6
1|phase|dropout|B|NULL|NULL|6
5|NULL|NULL|NULL|NULL|NULL|NULL
33|tariff_class|NULL|Zürich <&>|11|NULL|9`,
			queryDuckDB(t, writeFile(t, "totals."+format, exportTotals(t, c, format, client.Query{})),
				"SELECT total_wh, subtotals_by, subtotals_reason, "+columns+
					" FROM export ORDER BY neighborhood, interval"))
	}
}

// The verify command of the release before subtotals refuses a file that has their columns, even empty ones.
func TestParquetHasSubtotalColumnsOnlyIfARowHasSubtotals(t *testing.T) {
	c := startSplit(t)
	for name, test := range map[string]struct {
		query               client.Query
		expectedColumnCount string
		expectedReport      export.Report
	}{
		"no row": {client.Query{From: firstStart.Add(-time.Hour), To: firstStart}, "0", export.Report{}},
		"no subtotals": {
			client.Query{From: firstStart, To: firstStart.Add(time.Second), Neighborhoods: []string{"n1"}},
			"0", export.Report{PublishedCount: 1},
		},
		"subtotals in the last row": {
			client.Query{From: firstStart, Neighborhoods: []string{"n1"}},
			"4", export.Report{PublishedCount: 2, SubtotalsCount: 1},
		},
	} {
		var content strings.Builder
		if err := c.ExportTotals(t.Context(), test.query, "parquet", &content); err != nil {
			t.Fatal(err)
		}
		if test.expectedReport.PublishedCount > 0 {
			checkReport(t, "parquet", content.String(), test.expectedReport)
		}
		checkText(t, name, fmt.Sprintf("%s|%d", test.expectedColumnCount, test.expectedReport.PublishedCount),
			queryDuckDB(t, writeFile(t, "totals.parquet", content.String()),
				"SELECT count(*), (SELECT count(total_wh) FROM export) FROM (DESCRIBE export) "+
					"WHERE column_name LIKE 'subtotal%'"))
	}
}

func TestVerifyChecksSubtotals(t *testing.T) {
	c := startSplit(t)
	for _, format := range signedFormats {
		checkReport(t, format, exportTotals(t, c, format, client.Query{}),
			export.Report{PublishedCount: 4, SubtotalsCount: 3})
	}
	path := writeFile(t, "totals.csv", exportTotals(t, c, "csv", client.Query{Neighborhoods: []string{"n0"}}))
	for _, format := range signedFormats {
		checkReport(t, format, rewriteExport(t, path, "FROM export", format),
			export.Report{PublishedCount: 2, SubtotalsCount: 2})
		// A program that knows no subtotals keeps only the other columns.
		checkReport(t, format,
			rewriteExport(t, path, "SELECT COLUMNS(lambda c: c NOT LIKE 'subtotal%') FROM export", format),
			export.Report{PublishedCount: 2})
		for replacement, expectedError := range map[string]string{
			"subtotal_1_wh + 1 AS subtotal_1_wh":                                     "add up to 661",
			"subtotal_1_wh + 1 AS subtotal_1_wh, subtotal_2_wh - 1 AS subtotal_2_wh": "subtotals: signature",
			"coalesce(subtotal_2_wh, 0) AS subtotal_2_wh":                            "without a subtotals_reason",
			"'D' AS subtotal_3_label":                                                "subtotals: signature",
			"NULL AS subtotals_by":                                                   "subtotals_by is",
			"NULL AS subtotals_signature":                                            "subtotals_signature has 0",
		} {
			content := rewriteExport(t, path, "SELECT * REPLACE ("+replacement+") FROM export", format)
			if _, err := verifyContent(t, format, content); !strings.Contains(fmt.Sprint(err), expectedError) {
				t.Errorf("%s with %s: error is %v, expected %q", format, replacement, err, expectedError)
			}
		}
	}
	content := strings.Replace(exportTotals(t, c, "jsonl", client.Query{}), `{"label"`, `{"wh":9,"label"`, 1)
	if _, err := verifyContent(t, "jsonl", content); err == nil {
		t.Error("an unknown field of a subtotal was accepted")
	}
}

func TestTableAndESPIShowSubtotals(t *testing.T) {
	c, query := startSplit(t), client.Query{From: firstStart, Neighborhoods: []string{"n0"}}
	lines := strings.Split(exportTotals(t, c, "table", query), "\n")
	for index, expected := range []string{"SUBTOTALS", "A=700 B=0 C=-40", "withheld (dropout)"} {
		if !strings.HasSuffix(lines[index], expected) {
			t.Errorf("line is %q, expected it to end with %q", lines[index], expected)
		}
	}
	var summary strings.Builder
	for _, entry := range exportEntries(t, c, query) {
		if r := entry.Reading; r != nil {
			fmt.Fprintln(&summary, r.Value, entry.Title)
		} else if entry.UsagePoint != nil || strings.Contains(entry.Text, "<phase>64<") {
			fmt.Fprintln(&summary, entry.Title)
		}
	}
	checkText(t, "entries", `
n0
660 19 of 20 meters
n0, phase A
700 6 of 7 meters
Net energy in Wh, phase B
n0, phase B
0 7 of 7 meters
n0, phase C
-40 6 of 6 meters
1 19 of 20 meters`, summary.String())
}
