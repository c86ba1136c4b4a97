package export_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/api/apitest"
	"fogsum.example/fogsum/internal/center/api/export"
)

func verifyContent(t *testing.T, format, content string) (export.Report, error) {
	t.Helper()
	return export.VerifyFile(t.Context(), apitest.Signer.Deployment, writeFile(t, "totals", content), format)
}

func checkReport(t *testing.T, format, content string, expected export.Report) {
	t.Helper()
	report, err := verifyContent(t, format, content)
	apitest.RequireNoError(t, err)
	checkText(t, format, fmt.Sprintf("%+v", expected), fmt.Sprintf("%+v", report))
}

func TestVerifyAcceptsExports(t *testing.T) {
	sample, named := startSample(t), startNamed(t, specialNames...)
	for _, format := range []string{"csv", "jsonl", "parquet"} {
		checkReport(t, format, exportTotals(t, named, format, client.Query{}),
			export.Report{PublishedCount: len(specialNames)})
		expected := export.Report{PublishedCount: 398, WithheldCount: 1, PendingCount: 1}
		checkReport(t, format, exportTotals(t, sample, format, client.Query{}), expected)
		if expected.IncludedListCount = 398; format != "csv" {
			checkReport(t, format, exportTotals(t, sample, format, client.Query{Included: true}), expected)
		}
	}
}

func TestVerifyAcceptsResavedCSVAndCountsDeletedRows(t *testing.T) {
	lines := strings.Split(exportTotals(t, startSample(t), "csv", client.Query{}), "\n")
	lines = slices.Delete(lines, 100, 103)
	slices.Reverse(lines[1:])
	content := "\ufeffJanuary\r\n" + strings.ReplaceAll(strings.Join(lines, "\r\n"), ",", ";")
	checkReport(t, "csv", content, export.Report{
		PublishedCount: 395, WithheldCount: 1, PendingCount: 1, AbsentCount: 3,
	})
}

func TestVerifyRejectsAlteredRows(t *testing.T) {
	original := exportTotals(t, startSample(t), "jsonl", client.Query{Included: true, To: firstStart.Add(time.Hour)})
	firstLine, _, _ := strings.Cut(original, "\n")
	for _, edit := range []struct{ old, replacement, expectedError string }{
		{`"total_wh":0`, `"total_wh":1`, `row 2 (neighborhood "n1"): signature does not match`},
		{`"total_wh":0`, `"total_wh":null`, "total_wh is present only and always"},
		{`"dropout","total_wh":null`, `"dropout","total_wh":0`, "total_wh is present only and always"},
		{`"no_leader","total_wh":null`, `"no_leader","total_wh":5`, "status is pending, but"},
		{`"total_wh":0`, `"total_wh":9,"TOTAL_WH":0`, `duplicate object member name "TOTAL_WH"`},
		{`"n0"`, `"n2"`, "signature does not match"},
		{`"dropout"`, `"expired"`, "signature does not match"},
		{`"dropout"`, `"open"`, "does not apply to status withheld"},
		{`"published"`, `"estimated"`, `status is "estimated"`},
		{`"enrolled_count":20`, `"enrolled_count":19`, "signature does not match"},
		{`"coverage_percent":95`, `"coverage_percent":100`, "coverage_percent is 100, expected 95"},
		{`"included_count":19`, `"included_count":20`, "included_count is 20, expected 19"},
		{`"reported_count":10`, `"reported_count":11`, "signature does not match"},
		{`"interval_start":"2027-01-04`, `"interval_start":"2027-01-03`, "interval_start"},
		{`"meter-0-3"`, `"meter-0-19"`, "do not match included_hash"},
		{`"signature":"`, `"signature":"00`, "signature has 130 characters"},
		{firstLine, firstLine + "\n" + firstLine, "occurs in an earlier row too"},
		{firstLine, firstLine[:50], "row 1: jsontext: unexpected EOF"},
		{firstLine, strings.Repeat(" ", 5<<20), "row 1 is longer than"},
		{original, "", "no signature to verify"},
	} {
		_, err := verifyContent(t, "jsonl", strings.Replace(original, edit.old, edit.replacement, 1))
		if err == nil || !strings.Contains(err.Error(), edit.expectedError) {
			t.Errorf("with %.60q: error is %v, expected %q", edit.replacement, err, edit.expectedError)
		}
	}
}

func TestVerifyChecksParquetThatDuckDBRewrote(t *testing.T) {
	path := writeFile(t, "totals.parquet", exportTotals(t, startSample(t), "parquet", client.Query{Included: true}))
	queryDuckDB(t, path, "UPDATE export SET total_wh = 1 WHERE total_wh = 0; COPY export TO '"+path+"'")
	report, err := export.VerifyFile(t.Context(), apitest.Signer.Deployment, path, "parquet")
	if err == nil || report.InvalidCount != 1 || report.IncludedListCount != 397 {
		t.Errorf("report is %+v with error %v, expected 1 invalid row and 397 lists", report, err)
	}
}

// FuzzVerifyFile checks that no input panics or yields more than the one signed row.
func FuzzVerifyFile(f *testing.F) {
	c := startSample(f)
	for _, format := range []string{"csv", "jsonl", "parquet"} {
		content := exportTotals(f, c, format, client.Query{
			Neighborhoods: []string{"n0"}, To: firstStart.Add(time.Minute),
		})
		f.Add(format, content)
		f.Add(format, content[:len(content)/2])
	}
	f.Fuzz(func(t *testing.T, format, content string) {
		if report, err := verifyContent(t, format, content); err == nil &&
			(report.PublishedCount != 1 || report.WithheldCount != 0) {
			t.Errorf("report is %+v", report)
		}
	})
}
