package export_test

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/api/apitest"
	"fogsum.example/fogsum/internal/center/site"
	"fogsum.example/fogsum/internal/protocol/outcome"
)

var (
	firstStart    = time.Date(2027, 1, 4, 0, 0, 0, 0, time.UTC)
	firstInterval = apitest.Timing.IntervalAt(firstStart)
	specialNames  = []string{"=1+1", "+1", "-1", "@SUM(A1)", "'s-Hertogenbosch", "a;=1", `a,"b"`, "Zürich <&>", "\t=1"}
)

// startSample serves 200 intervals of two neighborhoods. Each of n0's totals is
// 2^33 Wh. n1 has 0, withheld, pending and then -1 Wh.
func startSample(t testing.TB) *client.Client {
	state := apitest.NewState(2, 2, firstInterval)
	state.Publish(1, firstInterval, 0)
	state.Withhold(1, firstInterval+1, outcome.ReasonDropout)
	for offset := range uint32(200) {
		if state.Publish(0, firstInterval+offset, 1<<33); offset > 2 {
			state.Publish(1, firstInterval+offset, -1)
		}
	}
	return apitest.StartCluster(t, 1, state).Client
}

// startNamed serves one total of -5 Wh for each name, which is also its feeder and substation.
func startNamed(t *testing.T, names ...string) *client.Client {
	state := apitest.NewState(len(names), 1, firstInterval)
	for number, name := range names {
		state.Neighborhoods[number].ID = name
		state.Neighborhoods[number].Sites[0] = site.Site{Name: name, Feeder: name, Substation: name}
		state.Publish(uint32(number), firstInterval, -5)
	}
	return apitest.StartCluster(t, 1, state).Client
}

func exportTotals(t testing.TB, c *client.Client, format string, query client.Query) string {
	t.Helper()
	var output strings.Builder
	query.From = firstStart
	apitest.RequireNoError(t, c.ExportTotals(t.Context(), query, format, &output))
	return output.String()
}

func writeFile(t *testing.T, name, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	apitest.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func checkText(t *testing.T, name, expected, actual string) {
	t.Helper()
	if difference := cmp.Diff(strings.TrimSpace(expected), strings.TrimSpace(actual)); difference != "" {
		t.Errorf("%s (-expected +actual):\n%s", name, difference)
	}
}

// queryDuckDB runs a query on the table "export", whose types DuckDB infers.
func queryDuckDB(t *testing.T, path, query string) string {
	t.Helper()
	script := fmt.Sprintf("SET autoinstall_known_extensions = false; CREATE TABLE export AS FROM '%s'; %s", path, query)
	output, err := exec.CommandContext(t.Context(), apitest.RequireProgram(t, "duckdb"), "-list", "-noheader", "-c",
		script).CombinedOutput()
	if err != nil {
		t.Fatalf("duckdb: %v\n%s", err, output)
	}
	return string(output)
}

func TestDuckDBReadsTotals(t *testing.T) {
	c := startSample(t)
	for _, format := range []string{"csv", "jsonl", "parquet"} {
		path := writeFile(t, "totals."+format, exportTotals(t, c, format, client.Query{Included: format != "csv"}))
		checkText(t, format, `
n0|published|200|200|1717986918400|3800|200|1799020800
n1|pending|1|0|NULL|0|0|1799022600
n1|published|198|198|-197|3762|198|1799020800
n1|withheld|1|0|NULL|0|1|1799021700`,
			queryDuckDB(t, path,
				`SELECT neighborhood, status, count(*), count(total_wh), sum(total_wh), sum(included_count),
				count(settled_at), epoch(min(interval_start))::BIGINT FROM export GROUP BY ALL ORDER BY ALL`))
		if format != "csv" {
			checkText(t, format+" lists", "398|7562|meter-0-18",
				queryDuckDB(t, path, "SELECT count(included), sum(len(included)), min(included[19]) FROM export"))
		}
	}
}

func TestDuckDBReadsRollups(t *testing.T) {
	c := startSample(t)
	for _, format := range []string{"csv", "jsonl", "parquet"} {
		var output bytes.Buffer
		apitest.RequireNoError(t, c.ExportRollups(t.Context(), client.Query{
			From: firstStart, Period: "day", Neighborhoods: []string{"n1"},
		}, format, &output))
		checkText(t, format, "false|NULL|-93|1|1|true\ntrue|-96|-96|0|0|false\nfalse|NULL|-8|0|88|false",
			queryDuckDB(t, writeFile(t, "rollups."+format, output.String()),
				`SELECT complete, total_wh, published_wh, withheld_count,
				pending_count, coalesce(missing::VARCHAR, '') LIKE '%dropout%' FROM export ORDER BY period_start`))
	}
}

func TestCSVKeepsNamesAsText(t *testing.T) {
	content := exportTotals(t, startNamed(t, specialNames...), "csv", client.Query{})
	records, err := csv.NewReader(strings.NewReader(content)).ReadAll()
	apitest.RequireNoError(t, err)
	for index, expected := range []string{
		"'=1+1", "'+1", "'-1", "'@SUM(A1)", "''s-Hertogenbosch", "a;=1", `a,"b"`, "Zürich <&>", "'\t=1",
	} {
		record := records[1+index]
		checkText(t, "names and total_wh", fmt.Sprintln(expected, expected, -5, expected, expected),
			fmt.Sprintln(record[0], record[1], record[7], record[14], record[15]))
	}
}

func TestTableShowsMissingAsDash(t *testing.T) {
	checkText(t, "table", `
NEIGHBORHOOD  FEEDER  INTERVAL_START        STATUS     REASON     TOTAL_WH  INCLUDED  ENROLLED  COVERAGE%  FINAL
n1            f0      2027-01-04T00:00:00Z  published  -                 0        19        20      95.00  true
n1            f0      2027-01-04T00:15:00Z  withheld   dropout           -         0        20       0.00  true
n1            f0      2027-01-04T00:30:00Z  pending    no_leader         -         0        20       0.00  false`,
		exportTotals(t, startSample(t), "table", client.Query{
			Neighborhoods: []string{"n1"}, To: firstStart.Add(45 * time.Minute),
		}))
	if table := exportTotals(t, startNamed(t, "a\x1b[2J"), "table", client.Query{}); !strings.Contains(table,
		`"a\x1b[2J"`) {
		t.Errorf("table is %q, expected an escaped control character", table)
	}
}
