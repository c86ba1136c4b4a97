package export_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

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
	lines, first := slices.Delete(lines, 100, 103), apitest.Timing.IntervalAt(firstStart)
	slices.Reverse(lines[1:])
	content := "\ufeffJanuary\r\n" + strings.ReplaceAll(strings.Join(lines, "\r\n"), ",", ";")
	checkReport(t, "csv", content, export.Report{
		PublishedCount: 395, WithheldCount: 1, PendingCount: 1, AbsentCount: 3,
		Absences: []export.Absence{
			{Neighborhood: "n0", RowCount: 1, FirstInterval: first + 50},
			{Neighborhood: "n1", RowCount: 2, FirstInterval: first + 49},
		},
	})
}

func TestVerifyCountsNoRowAfterAClosureAsAbsent(t *testing.T) {
	first := apitest.Timing.IntervalAt(firstStart)
	state := apitest.NewState(3, 3, first)
	state.Neighborhoods[0].ClosingInterval = first + 1
	state.Publish(0, first, 1)
	state.Publish(1, first+2, 1)
	c := apitest.StartCluster(t, 1, state).Client
	for _, format := range []string{"csv", "jsonl", "parquet"} {
		checkReport(t, format, exportTotals(t, c, format, client.Query{}),
			export.Report{PublishedCount: 2, PendingCount: 5})
	}
	lines := slices.Collect(strings.Lines(exportTotals(t, c, "csv", client.Query{})))
	checkReport(t, "csv", strings.Join(lines[:len(lines)-1], ""), export.Report{
		PublishedCount: 2, PendingCount: 4, AbsentCount: 1,
		Absences: []export.Absence{{Neighborhood: "n2", RowCount: 1, FirstInterval: first + 2}},
	})
}

func TestVerifyNamesAnIDThatASpreadsheetReadAsANumber(t *testing.T) {
	for id, saved := range map[string]string{"0042": "42", "3.10": "3.1", "7.0": "7", "12E4": "1.20E+05"} {
		content := exportTotals(t, startNamed(t, id), "csv", client.Query{})
		_, err := verifyContent(t, "csv", strings.Replace(content, "\n"+id+",", "\n"+saved+",", 1))
		if err == nil || !strings.Contains(err.Error(), "into the number "+saved) {
			t.Errorf("with %s saved as %s: error is %v, expected one that names the spreadsheet", id, saved, err)
		}
	}
	content := exportTotals(t, startNamed(t, "42"), "csv", client.Query{})
	_, err := verifyContent(t, "csv", strings.Replace(content, ",-5,", ",-6,", 1))
	if err == nil || strings.Contains(err.Error(), "spreadsheet") {
		t.Errorf("with an altered total: error is %v, expected one that blames no spreadsheet", err)
	}
}

func TestVerifyRefusesAnUnknownColumn(t *testing.T) {
	c := startNamed(t, "elm")
	header, row, _ := strings.Cut(exportTotals(t, c, "csv", client.Query{}), "\n")
	type correctedTotal struct {
		client.Total
		Correction int `parquet:"correction"`
	}
	var parquetFile strings.Builder
	apitest.RequireNoError(t, parquet.Write(&parquetFile, []correctedTotal{{Correction: 5}}))
	for format, content := range map[string]string{
		"csv":     "correction," + header + "\n5," + row,
		"jsonl":   strings.Replace(exportTotals(t, c, "jsonl", client.Query{}), "{", `{"correction":5,`, 1),
		"parquet": parquetFile.String(),
	} {
		_, err := verifyContent(t, format, content)
		if err == nil || !strings.Contains(err.Error(), `unknown column "correction"`) {
			t.Errorf("%s: error is %v, expected one that names the column", format, err)
		}
	}
	checkReport(t, "csv", "Notes,"+header+"\nchecked,"+row, export.Report{PublishedCount: 1})
}

func TestVerifyRejectsAlteredRows(t *testing.T) {
	original := exportTotals(t, startSample(t), "jsonl", client.Query{Included: true, To: firstStart.Add(time.Hour)})
	firstLine, _, _ := strings.Cut(original, "\n")
	for _, edit := range []struct{ old, replacement, expectedError string }{
		{`"total_wh":0`, `"total_wh":1`, `row 2 (neighborhood "n1"): signature does not match`},
		{`"total_wh":0`, `"total_wh":null`, "total_wh is present only and always"},
		{`"dropout","total_wh":null`, `"dropout","total_wh":0`, "total_wh is present only and always"},
		{`"no_leader","total_wh":null`, `"no_leader","total_wh":5`, "status is pending, but"},
		{`"total_wh":0`, `"total_wh":9,"TOTAL_WH":0`, `unknown column "TOTAL_WH"`},
		{`"total_wh":0`, `"total_wh":9,"total_wh":0`, `duplicate object member name "total_wh"`},
		{`"total_wh":0`, `"totalwh":0`, `unknown column "totalwh"`},
		{`"total_wh":0`, `"total_wh":0,"notes":{"total_wh":9}`, `unknown column "notes"`},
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
