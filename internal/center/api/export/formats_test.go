package export_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/api/apitest"
	"fogsum.example/fogsum/internal/center/api/export"
)

func TestTableRepeatsItsHeadingsForALateColumn(t *testing.T) {
	state := apitest.NewState(1200, 1, firstInterval)
	for number := range uint32(1199) {
		state.Publish(number, firstInterval, 1)
	}
	state.PublishReactive(1199, firstInterval, 400, 300)
	table := exportTotals(t, apitest.StartCluster(t, 1, state).Client, "table", client.Query{})
	columnCount, headingCount := 0, 0
	for line := range strings.Lines(table) {
		if strings.HasPrefix(line, "NEIGHBORHOOD") {
			columnCount, headingCount = len(strings.Fields(line)), headingCount+1
		} else if len(strings.Fields(line)) != columnCount {
			t.Fatalf("the row %q is below %d headings", line, columnCount)
		}
	}
	checkText(t, "the lines of headings", "2", fmt.Sprint(headingCount))
}

func TestSettledAtHasOneFormat(t *testing.T) {
	state := apitest.NewState(4, 1, firstInterval)
	for number, milliseconds := range []int64{0, 100, 120, 123} {
		state.Publish(uint32(number), firstInterval, 1)
		state.Outcomes[number].SettledUnixMs = firstStart.UnixMilli() + 999_000 + milliseconds
	}
	c, pattern := apitest.StartCluster(t, 1, state).Client, regexp.MustCompile(`:16:39([.\d]*)[Z+-]`)
	for _, format := range []string{"csv", "jsonl"} {
		for _, zone := range []string{"", "America/New_York"} {
			var decimals []string
			content := exportTotals(t, c, format, client.Query{TimeZone: zone})
			for _, match := range pattern.FindAllStringSubmatch(content, -1) {
				decimals = append(decimals, match[1])
			}
			checkText(t, format+" "+zone, "[.000 .100 .120 .123]", fmt.Sprint(decimals))
		}
	}
}

func TestVerifyAcceptsWhatADatabaseAndPandasChange(t *testing.T) {
	state := apitest.NewState(1, 1, firstInterval)
	state.Neighborhoods[0].ID = "'s-Gravenhage"
	state.PublishReactive(0, firstInterval, 400, 300)
	original := exportTotals(t, apitest.StartCluster(t, 1, state).Client, "csv", client.Query{})
	for _, c := range []struct {
		old, replacement string
		isValid          bool
	}{
		{"''s-", "'s-", true}, {",0.8000,", ",0.8000000000000002,", true}, {",0.8000,", ",0.8001,", false},
	} {
		path := filepath.Join(t.TempDir(), "totals.csv")
		apitest.RequireNoError(t, os.WriteFile(path, []byte(strings.ReplaceAll(original, c.old, c.replacement)), 0o600))
		_, err := export.VerifyFile(t.Context(), apitest.Signer.Deployment, path, "csv")
		if (err == nil) != c.isValid || !strings.Contains(original, c.old) {
			t.Errorf("%+v: the result is %v for\n%s", c, err, original)
		}
	}
}
