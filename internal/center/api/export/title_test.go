package export_test

import (
	"strings"
	"testing"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/api/export"
)

func TestVerifyRefusesRowsAboveTheHeader(t *testing.T) {
	original := strings.ReplaceAll(exportTotals(t, startNamed(t, "elm"), "csv", client.Query{}), "\r", "")
	header, row, _ := strings.Cut(original, "\n")
	altered := strings.Replace(row, ",-5,", ",999999,", 1)
	shortened := header[:strings.Index(header, ",closing")] + "\n" + altered[:strings.LastIndex(altered, ",false")]
	for name, content := range map[string]string{
		"sorted":           altered + original,
		"carriage returns": strings.ReplaceAll("January\n\n"+altered+original, "\n", "\r"),
		"concatenated":     shortened + "\n" + original,
		"other separator":  shortened + "\n" + strings.ReplaceAll(original, ",", "|"),
		"narrow table":     "neighborhood,Total Wh\nelm,999999\n" + original,
		"unsigned row":     strings.Join(strings.Split(altered, ",")[:8], ",") + "\n" + original,
	} {
		if _, err := verifyContent(t, "csv", content); err == nil || !strings.Contains(err.Error(), " header") {
			t.Errorf("%s: error is %v, expected one about the header", name, err)
		}
	}
	for _, title := range []string{"sep=,\n", "Totals by neighborhood,,,,,,,,,\n\nExported,January 4, 2027\n"} {
		checkReport(t, "csv", title+header+"\n,,,\n"+original, export.Report{PublishedCount: 1})
	}
}
