package export_test

import (
	"fmt"
	"strings"
	"testing"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/api/apitest"
	"fogsum.example/fogsum/internal/center/api/export"
	"fogsum.example/fogsum/internal/protocol/partition"
)

// startReactive serves two intervals. n0 has reactive energy. n1 has none, and n2 has subtotals.
func startReactive(t *testing.T) *client.Client {
	state := apitest.NewState(3, 2, firstInterval)
	state.PublishReactive(0, firstInterval, 400, -300)
	state.PublishReactive(0, firstInterval+1, 0, 0)
	for interval := range uint32(2) {
		state.Publish(1, firstInterval+interval, 5)
		state.PublishSplit(2, firstInterval+interval,
			partition.Partition{Kind: partition.Phase, Labels: [3]string{"A", "B"}}, 1, 2)
	}
	return apitest.StartCluster(t, 1, state).Client
}

func TestDuckDBReadsReactiveEnergy(t *testing.T) {
	c := startReactive(t)
	for _, format := range signedFormats {
		content := exportTotals(t, c, format, client.Query{Neighborhoods: []string{"n0", "n1"}})
		checkText(t, format, `
400|-300|0.8
0|0|NULL
5|NULL|NULL
5|NULL|NULL`, queryDuckDB(t, writeFile(t, "totals."+format, content),
			"SELECT total_wh, total_varh, power_factor FROM export ORDER BY neighborhood, interval"))
	}
}

func TestParquetHasOnlyTheOptionalColumnsThatARowFills(t *testing.T) {
	c := startReactive(t)
	for neighborhoods, expected := range map[string]struct {
		columnCounts string
		report       export.Report
	}{
		"n0":    {"0|3", export.Report{PublishedCount: 2, ReactiveCount: 2}},
		"n1":    {"0|0", export.Report{PublishedCount: 2}},
		"n2":    {"4|0", export.Report{PublishedCount: 2, SubtotalsCount: 2}},
		"n0 n2": {"4|3", export.Report{PublishedCount: 4, ReactiveCount: 2, SubtotalsCount: 2}},
	} {
		content := exportTotals(t, c, "parquet", client.Query{Neighborhoods: strings.Fields(neighborhoods)})
		checkReport(t, "parquet", content, expected.report)
		checkText(t, neighborhoods, expected.columnCounts, queryDuckDB(t, writeFile(t, "totals.parquet", content),
			"SELECT count_if(column_name LIKE 'subtotal%'), count_if(column_name IN "+
				"('total_varh', 'power_factor', 'reactive_signature')) FROM (DESCRIBE export)"))
	}
}

func TestVerifyChecksReactiveEnergy(t *testing.T) {
	c := startReactive(t)
	path := writeFile(t, "totals.csv", exportTotals(t, c, "csv", client.Query{Neighborhoods: []string{"n0"}}))
	for _, format := range signedFormats {
		for selection, expectedCount := range map[string]int{
			"*": 2, "* EXCLUDE (power_factor)": 2, "* EXCLUDE (total_varh, power_factor, reactive_signature)": 0,
		} {
			checkReport(t, format, rewriteExport(t, path, "SELECT "+selection+" FROM export", format),
				export.Report{PublishedCount: 2, ReactiveCount: expectedCount})
		}
		for replacement, expectedError := range map[string]string{
			"-total_varh AS total_varh":                 "reactive energy: signature",
			"power_factor / 2 AS power_factor":          "power_factor is 0.4, expected 0.8",
			"coalesce(power_factor, 1) AS power_factor": "expected none for 0 Wh",
			"NULL AS total_varh":                        "need total_varh",
			"NULL AS reactive_signature":                "reactive_signature has 0",
		} {
			content := rewriteExport(t, path, "SELECT * REPLACE ("+replacement+") FROM export", format)
			if _, err := verifyContent(t, format, content); !strings.Contains(fmt.Sprint(err), expectedError) {
				t.Errorf("%s with %s: error is %v, expected %q", format, replacement, err, expectedError)
			}
		}
	}
}

func TestTableAndESPIShowReactiveEnergy(t *testing.T) {
	c, query := startReactive(t), client.Query{From: firstStart, Neighborhoods: []string{"n0"}}
	text := strings.Join(strings.Fields(exportTotals(t, c, "table", query)), " ")
	for _, expected := range []string{"TOTAL_WH TOTAL_VARH POWER_FACTOR", "400 -300 0.8000", "0 0 -"} {
		if !strings.Contains(text, expected) {
			t.Errorf("table is %q, expected it to contain %q", text, expected)
		}
	}
	var summary strings.Builder
	for _, entry := range exportEntries(t, c, query) {
		if r := entry.Reading; r != nil {
			fmt.Fprintln(&summary, r.Value)
		} else if strings.Contains(entry.Title, "reactive") {
			fmt.Fprintln(&summary, entry.Title, strings.Contains(entry.Text, "<uom>73<"))
		}
	}
	checkText(t, "entries", `
400
Net reactive energy in varh true
Published reactive totals false
-300
0
0`, summary.String())
}
