package api_test

import (
	"flag"
	"math/rand/v2"
	"testing"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/api/apitest"
	"fogsum.example/fogsum/internal/center/segment/cellset"
	"fogsum.example/fogsum/internal/center/segment/summary"
	"fogsum.example/fogsum/internal/protocol/outcome"
)

var (
	yearFleetSize = flag.Int("neighborhoods", 4800, "number of neighborhoods of BenchmarkYearOfRollups")
	yearDayLength = flag.Uint("day-length", 96, "number of intervals in each summary of BenchmarkYearOfRollups")
)

type byteCounter int64

func (c *byteCounter) Write(data []byte) (int, error) {
	*c += byteCounter(len(data))
	return len(data), nil
}

// newYearState has 365 summaries in memory, which repeat one. A total in 1,000 is withheld, and a feeder has
// 4 neighborhoods.
func newYearState(neighborhoodCount int, dayLength uint32) apitest.State {
	const dayCount = 365
	state, random := apitest.NewState(neighborhoodCount, 4, firstInterval), rand.New(rand.NewPCG(1, 1))
	builder := summary.NewBuilder(firstInterval, firstInterval+dayLength)
	for interval := firstInterval; interval < firstInterval+dayLength; interval++ {
		for _, neighborhood := range state.Neighborhoods {
			o := outcome.Outcome{
				Neighborhood: neighborhood.Number, Interval: interval, Status: outcome.Published, EnrolledCount: 500,
				ReportedCount: 500 - random.Uint32N(6), TotalWh: 20_000 + random.Int64N(30_000),
			}
			if random.IntN(1000) == 0 {
				o.Status, o.Reason, o.TotalWh = outcome.Withheld, outcome.ReasonDropout, 0
			}
			builder.AddOutcome(&o, &neighborhood.Sites[0])
		}
	}
	part := builder.BuildPart()
	for range dayCount {
		state.Summaries = append(state.Summaries, part)
		part.Cells = cellset.Decode(part.Cells.To, part.Cells.To+dayLength, part.Cells.Encode())
	}
	state.Now = apitest.Timing.StartTime(part.Cells.From)
	state.Outcomes = []outcome.Outcome{{Interval: part.Cells.From - 1}}
	return state
}

// BenchmarkYearOfRollups exports over HTTPS. TestRollupsFromSummariesEqualAScan checks the rows.
func BenchmarkYearOfRollups(b *testing.B) {
	cluster := apitest.StartCluster(b, 1, newYearState(*yearFleetSize, uint32(*yearDayLength)))
	for _, request := range []struct {
		name, format string
		query        client.Query
	}{
		{"feeder/month", "csv", client.Query{GroupBy: "feeder", Feeders: []string{"f0"}, Period: "month"}},
		{"fleet/month/no-gaps", "csv", client.Query{GroupBy: "fleet", Period: "month", OmitMissing: true}},
		{"fleet/day/table", "table", client.Query{GroupBy: "fleet", Period: "day"}},
		{"fleet/day/csv", "csv", client.Query{GroupBy: "fleet", Period: "day"}},
		{"fleet/day/jsonl", "jsonl", client.Query{GroupBy: "fleet", Period: "day"}},
		{"all-feeders/month/no-gaps", "csv", client.Query{GroupBy: "feeder", Period: "month", OmitMissing: true}},
	} {
		b.Run(request.name, func(b *testing.B) {
			query, size := request.query, byteCounter(0)
			query.From, query.TimeZone = firstStart, "Europe/Zurich"
			for b.Loop() {
				size = 0
				apitest.RequireNoError(b, cluster.Client.ExportRollups(b.Context(), query, request.format, &size))
			}
			b.ReportMetric(float64(size)/1e6, "MB")
		})
	}
	for name, dayCount := range map[string]int{"ranking/week": 7, "ranking/year": 365} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, err := cluster.Client.ListFeederLoads(b.Context(), firstStart, firstStart.AddDate(0, 0, dayCount))
				apitest.RequireNoError(b, err)
			}
		})
	}
}
