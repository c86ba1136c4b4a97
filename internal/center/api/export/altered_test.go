package export_test

import (
	"fmt"
	"strings"
	"testing"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/api/export"
)

var signedFormats = []string{"csv", "jsonl", "parquet"}

// rewriteExport returns the result of query, in which the file at path is the table export, in a format.
func rewriteExport(t *testing.T, path, query, format string) string {
	t.Helper()
	outputPath := t.TempDir() + "/rewritten." + format
	queryDuckDB(t, path, fmt.Sprintf("COPY (%s) TO '%s'", query, outputPath))
	return string(readFile(t, outputPath))
}

func TestVerifyAcceptsExportsThatDuckDBConverted(t *testing.T) {
	c := startSample(t)
	for _, source := range signedFormats {
		path := writeFile(t, "totals."+source, exportTotals(t, c, source, client.Query{}))
		for _, format := range signedFormats {
			for _, columns := range []string{
				"'checked' AS notes, *, row_number() OVER () AS __index_level_0__",
				"* EXCLUDE (final, coverage_percent)",
				"* REPLACE (if(total_wh < 0, final, NULL) AS final, coverage_percent::INT AS coverage_percent)",
			} {
				query := "SELECT " + columns + " FROM export ORDER BY total_wh"
				report, err := verifyContent(t, format, rewriteExport(t, path, query, format))
				if err != nil || report.PublishedCount != 398 || report.WithheldCount != 1 || report.PendingCount != 1 {
					t.Errorf("%s to %s with %s: report is %+v with error %.300v", source, format, columns, report, err)
				}
			}
		}
	}
}

func TestVerifyRefusesAlteredDerivedFields(t *testing.T) {
	path := writeFile(t, "totals.parquet", exportTotals(t, startSample(t), "parquet", client.Query{}))
	for replacement, expectedError := range map[string]string{
		"final AND total_wh IS DISTINCT FROM 0 AS final":            "final is false",
		"if(total_wh = 0, 0, coverage_percent) AS coverage_percent": "coverage_percent is 0, expected 95",
		"if(final, coverage_percent, 100) AS coverage_percent":      "coverage_percent is 100, expected 0",
		"if(final, interval_start, interval_end) AS interval_start": "interval_start and interval_end",
		"if(total_wh = 0, 'Published', status) AS status":           `status is "Published"`,
	} {
		for _, format := range signedFormats {
			content := rewriteExport(t, path, "SELECT * EXCLUDE (included, included_salt, missing_meters) REPLACE ("+
				replacement+") FROM export", format)
			report, err := verifyContent(t, format, content)
			if report.InvalidCount != 1 || !strings.Contains(fmt.Sprint(err), expectedError) {
				t.Errorf("%s with %s: error is %v, expected one row with %q", format, replacement, err, expectedError)
			}
		}
	}
}

func TestVerifyRefusesARowInsideANote(t *testing.T) {
	header, row, _ := strings.Cut(exportTotals(t, startNamed(t, "elm"), "csv", client.Query{}), "\n")
	header, row = strings.TrimSpace(header)+strings.Repeat(",notes", 20)+"\n", strings.TrimSpace(row)
	forged := strings.Replace(row, ",-5,", ",999999,", 1)
	for note, expectedError := range map[string]string{
		"x\r" + forged:             "signature does not match",
		" \"x\n" + forged + "\n\"": `bare "`,
	} {
		_, err := verifyContent(t, "csv", header+row+","+note+"\n")
		if !strings.Contains(fmt.Sprint(err), expectedError) {
			t.Errorf("with the note %.20q: error is %v, expected %q", note, err, expectedError)
		}
	}
	checkReport(t, "csv", header+row+",\"two\rlines\"\r\n", export.Report{PublishedCount: 1})
}
