package export_test

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/api/apitest"
	"fogsum.example/fogsum/internal/center/api/export"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/partition"
)

var everyColumnReport = export.Report{
	PublishedCount: 4, WithheldCount: 1, PendingCount: 1, SubtotalsCount: 2, ReactiveCount: 1,
}

// startEveryColumn serves rows in which each optional column has a value and a null. The IDs look like numbers, and
// only one time has a fraction of a second.
func startEveryColumn(t *testing.T) *client.Client {
	state := apitest.NewState(2, 2, firstInterval)
	state.Neighborhoods[0].ID, state.Neighborhoods[1].ID = "41", "42"
	phases := partition.Partition{Kind: partition.Phase, Labels: [3]string{"A", "B", "C"}}
	state.Publish(0, firstInterval, 1<<33)
	state.PublishSplit(1, firstInterval, phases, 700, 0, -40)
	state.PublishSplit(0, firstInterval+1, phases)
	state.PublishReactive(1, firstInterval+1, 400, -300)
	state.Withhold(0, firstInterval+2, outcome.ReasonDropout)
	state.Outcomes[1].SettledUnixMs += 120
	return apitest.StartCluster(t, 1, state).Client
}

// rewriteWithPandas loads a CSV or JSON Lines file with default settings, and saves it in either format.
func rewriteWithPandas(t *testing.T, path, format string) string {
	t.Helper()
	const python = "/usr/bin/python3" // Debian's python3-pandas installs for this one.
	if exec.CommandContext(t.Context(), python, "-c", "import pandas").Run() != nil && os.Getenv("CI") != "true" {
		t.Skip("python3-pandas is not installed: see .ci/install.d/api.sh")
	}
	output, err := exec.CommandContext(t.Context(), python, "-c", `import sys, pandas
path, target = sys.argv[1:]
rows = pandas.read_csv(path) if path.endswith(".csv") else pandas.read_json(path, lines=True)
sys.stdout.write(rows.to_csv() if target == "csv" else rows.to_json(orient="records", lines=True))`,
		path, format).Output()
	apitest.RequireNoError(t, err)
	return string(output)
}

func TestVerifyAcceptsEveryColumnAfterPandasOrDuckDBSavedIt(t *testing.T) {
	t.Parallel()
	c := startEveryColumn(t)
	for _, source := range signedFormats {
		expected, query := everyColumnReport, client.Query{Included: source != "csv"}
		if query.Included {
			expected.IncludedListCount = expected.PublishedCount
		}
		path := writeFile(t, "totals."+source, exportTotals(t, c, source, query))
		for _, format := range signedFormats {
			contents := []string{rewriteExport(t, path, "FROM export", format)}
			if source != "parquet" && format != "parquet" {
				contents = append(contents, rewriteWithPandas(t, path, format))
			}
			for _, content := range contents {
				if format != "csv" || source == "csv" {
					checkReport(t, format, content, expected)
				} else if _, err := verifyContent(t, format, content); !strings.Contains(fmt.Sprint(err), "no lists") {
					t.Errorf("%s with lists as CSV: error is %v, expected one that names the lists", source, err)
				}
			}
		}
	}
}

// Debian has no PyArrow. pandas 3.0 read an export of each format, and saved it with to_parquet.
func TestVerifyAcceptsParquetThatPandasSaved(t *testing.T) {
	for source, expected := range map[string]export.Report{
		"csv":     {PublishedCount: 2},
		"jsonl":   {PublishedCount: 4, IncludedListCount: 4, SubtotalsCount: 3},
		"parquet": {PublishedCount: 6, SubtotalsCount: 2, ReactiveCount: 2},
	} {
		checkReport(t, "parquet", string(readFile(t, "testdata/pandas/from-"+source+".parquet")), expected)
	}
}

func TestVerifyRefusesAlteredValuesOfAnotherType(t *testing.T) {
	t.Parallel()
	path := writeFile(t, "totals.parquet", exportTotals(t, startEveryColumn(t), "parquet", client.Query{}))
	for column, expressions := range map[string][2]string{ // The first keeps the value, and the second alters it.
		"total_wh":         {"total_wh::VARCHAR", "total_wh::VARCHAR || '.5'"},
		"total_varh":       {"to_json(total_varh)", "to_json(total_varh + 1)"},
		"reported_count":   {"reported_count::DOUBLE", "reported_count + 0.5::DOUBLE"},
		"interval":         {`"interval"::VARCHAR`, `("interval" + 4294967296)::VARCHAR`},
		"interval_start":   {"interval_start::VARCHAR", "(interval_start + INTERVAL 1 MICROSECOND)::VARCHAR"},
		"neighborhood":     {"neighborhood::INT", "neighborhood::INT + 2"},
		"coverage_percent": {"coverage_percent::VARCHAR", "'0'"},
		"final":            {"to_json(final)", "to_json(false)"},
		"subtotals":        {"to_json(subtotals)", "replace(to_json(subtotals), '700', '701')::JSON"},
		"included":         {"NULL::INT", `'["forged"]'::JSON`},
	} {
		for _, format := range []string{"jsonl", "parquet"} {
			for index, expression := range expressions {
				_, err := verifyContent(t, format, rewriteExport(t, path,
					fmt.Sprintf(`SELECT * REPLACE (%s AS "%s") FROM export`, expression, column), format))
				if (err == nil) != (index == 0) {
					t.Errorf("%s with %s: error is %v, expected one only for an altered value", format, expression, err)
				}
			}
		}
	}
}

func TestDuckDBReadsAKeyThatFirstHasAValueAfterItsSample(t *testing.T) {
	t.Parallel()
	const sampleSize = 20480
	totals := apitest.CollectRows(t, startEveryColumn(t).ListTotals(t.Context(),
		client.Query{From: firstStart, Included: true}))
	plain := totals[0]
	plain.MissingMeters, plain.SettledAt = nil, totals[1].SettledAt // A real center's times have milliseconds.
	format, err := export.FindFormat("jsonl")
	apitest.RequireNoError(t, err)
	var content strings.Builder
	writer := format.NewTotalWriter(&content, export.Options{
		Features: []string{client.FeatureSubtotals, client.FeatureReactive},
	})
	for range 2 * sampleSize {
		apitest.RequireNoError(t, writer.Write(&plain))
	}
	for index := range totals {
		apitest.RequireNoError(t, writer.Write(&totals[index]))
	}
	checkText(t, "values", "2|-300|5", queryDuckDB(t, writeFile(t, "totals.jsonl", content.String()),
		"SELECT count(subtotals), sum(total_varh::BIGINT), count(missing_meters) FROM export"))
}

func TestDuckDBReadsASummerTimeThatFollowsItsSample(t *testing.T) {
	t.Parallel()
	state := apitest.NewState(5, 1, firstInterval)
	state.Now = time.Date(2027, 4, 1, 0, 0, 0, 0, time.UTC)
	var content strings.Builder
	apitest.RequireNoError(t, apitest.StartCluster(t, 1, state).Client.ExportRollups(t.Context(), client.Query{
		From: firstStart, GroupBy: "feeder", TimeZone: "Europe/London", OmitMissing: true,
	}, "jsonl", &content))
	checkText(t, "rows and intervals", "41760|8352", queryDuckDB(t, writeFile(t, "rollups.jsonl", content.String()),
		"SELECT count(*), count(DISTINCT period_start::TIMESTAMPTZ) FROM export"))
}

func TestExportsHaveOnlyTheColumnsOfFeaturesInUse(t *testing.T) {
	state := apitest.NewState(2, 2, firstInterval)
	state.Publish(0, firstInterval, 1)
	state.WithholdProvisionally(1, firstInterval+1, outcome.ReasonDropout)
	cluster, query := apitest.StartCluster(t, 1, state), client.Query{Provisional: true, Included: true}
	countColumns := func(format, content string) string {
		return queryDuckDB(t, writeFile(t, "totals."+format, content), `SELECT count(*),
			count_if(column_name LIKE 'subtotal%'), count_if(column_name LIKE '%supply%') FROM (DESCRIBE export)`)
	}
	countFirstRowKeys := func(content string) string {
		firstRow, _, _ := strings.Cut(content, "\n")
		return countColumns("jsonl", firstRow)
	}
	const releaseColumns = "22|0|0"
	checkText(t, "jsonl", releaseColumns, countFirstRowKeys(exportTotals(t, cluster.Client, "jsonl", query)))
	checkText(t, "parquet", releaseColumns, countColumns("parquet", exportTotals(t, cluster.Client, "parquet", query)))

	cluster.Stores[0].Update(func(s *apitest.State) {
		s.Features, s.Provisional[0].NoSupplyCount = []string{client.FeatureSubtotals}, 3
	})
	checkText(t, "jsonl", "28|4|2", countFirstRowKeys(exportTotals(t, cluster.Client, "jsonl", query)))
	checkText(t, "parquet", "24|0|2", countColumns("parquet", exportTotals(t, cluster.Client, "parquet", query)))
	directory := t.TempDir()
	followFeed(t, cluster, directory)
	checkText(t, "day file", "26|4|0", countFirstRowKeys(string(readFile(t, directory+"/2027-01-04.jsonl"))))
}
