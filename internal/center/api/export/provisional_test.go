package export_test

import (
	"strings"
	"testing"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/api/apitest"
	"fogsum.example/fogsum/internal/center/api/export"
	"fogsum.example/fogsum/internal/protocol/outcome"
)

func TestOnlyFinalRowsAreVerifiedAndFollowed(t *testing.T) {
	first := apitest.Timing.IntervalAt(firstStart)
	state := apitest.NewState(3, 3, first)
	state.Publish(0, first, 1)
	state.Withhold(1, first, outcome.ReasonDropout)
	state.WithholdProvisionally(2, first, outcome.ReasonDropout)
	cluster := apitest.StartCluster(t, 1, state)
	for _, format := range []string{"csv", "jsonl", "parquet"} {
		checkReport(t, format, exportTotals(t, cluster.Client, format, client.Query{Provisional: true}),
			export.Report{PublishedCount: 1, WithheldCount: 1, ProvisionalCount: 1})
		checkReport(t, format, exportTotals(t, cluster.Client, format, client.Query{}),
			export.Report{PublishedCount: 1, WithheldCount: 1, PendingCount: 1})
	}
	for _, format := range []string{"csv", "jsonl"} {
		content := exportTotals(t, cluster.Client, format, client.Query{Provisional: true})
		forged := strings.NewReplacer("false,false", "true,false", `"final":false`, `"final":true`).Replace(content)
		if report, err := verifyContent(t, format, forged); err == nil || report.InvalidCount != 1 {
			t.Errorf("%s: a provisional row that claims to be final gave the report %+v", format, report)
		}
	}

	directory := t.TempDir()
	followFeed(t, cluster, directory, func() {
		cluster.Stores[0].Update(func(s *apitest.State) { s.Publish(2, first, 3) })
	})
	checkReport(t, "jsonl", string(readFile(t, directory+"/2027-01-04.jsonl")),
		export.Report{PublishedCount: 2, WithheldCount: 1, IncludedListCount: 2})
}
