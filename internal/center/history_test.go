package center

import (
	"bytes"
	"context"
	"encoding/csv"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/admission"
	"fogsum.example/fogsum/internal/center/api/apitest"
	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/center/consensus"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/platform/transport"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

const (
	historyNeighborhoodCount = 4800
	intervalsPerDay          = 96
	historyDayCount          = 31
	historyEnd               = centertest.FirstInterval + historyDayCount*intervalsPerDay
	// concurrentExportCount is the API's limit for one token, less the burst's own query.
	concurrentExportCount = 15
)

// BenchmarkHistory stores a month of the fleet's outcomes (14.3 million, 2 GB on each
// of three nodes), restarts the nodes, and times queries over HTTPS. It checks every
// row. It then times publication with and without concurrent exports.
// Storing the month takes 10 to 15 minutes, so run it with -timeout 0.
func BenchmarkHistory(b *testing.B) {
	r := &burst{
		cluster: newCluster(b), neighborhoodCount: historyNeighborhoodCount,
		meters: schemetest.NewNeighborhood(b, scheme.ElGamal, burstMeterCount, 64),
	}
	r.newEpoch = func(scheme.Params) (scheme.Epoch, error) { return sharedEpoch{r.meters}, nil }
	r.bootstrap()
	r.provisionFleet()
	r.stopNodes()
	r.setClock(historyEnd-1, r.Deployment.Timing.Deadline)
	r.storeHistory()
	b.Run("StartUp", func(b *testing.B) {
		measureLatency(b, func() func() {
			r.startNodes(0, 1, 2)
			r.waitForStatus(0, func(s *rpc.GetStatusResponse) bool {
				return s.Ready && s.PublishedCount == historyNeighborhoodCount*historyDayCount*intervalsPerDay
			})
			return r.stopNodes
		})
	})
	r.startNodes(0, 1, 2)
	for node := range clusterSize {
		r.waitForStatus(node, func(s *rpc.GetStatusResponse) bool { return s.Ready && s.UnpreparedEpochCount == 0 })
	}

	apiClient, timing, random := r.newAPIClient(0), r.Deployment.Timing, rand.New(rand.NewPCG(1, 2))
	b.Run("NeighborhoodMonth", func(b *testing.B) {
		measureLatency(b, func() func() {
			number := random.Uint32N(historyNeighborhoodCount)
			query := client.Query{
				Neighborhoods: []string{fmt.Sprint("n", number)}, From: timing.StartTime(centertest.FirstInterval),
			}
			totals := apitest.CollectRows(b, apiClient.ListTotals(b.Context(), query))
			return func() { checkHistory(b, totals, number, 1, centertest.FirstInterval, historyEnd) }
		})
	})
	b.Run("LatestInterval", func(b *testing.B) {
		measureLatency(b, func() func() {
			totals := apitest.CollectRows(b, apiClient.ListTotals(b.Context(), client.Query{}))
			return func() { checkHistory(b, totals, 0, historyNeighborhoodCount, historyEnd-1, historyEnd) }
		})
	})
	var output bytes.Buffer
	b.Run("FleetDayCSV", func(b *testing.B) {
		measureLatency(b, func() func() {
			from := centertest.FirstInterval + intervalsPerDay*random.Uint32N(historyDayCount)
			query := client.Query{From: timing.StartTime(from), To: timing.StartTime(from + intervalsPerDay)}
			apitest.RequireNoError(b, apiClient.ExportTotals(b.Context(), query, "csv", &output))
			return func() {
				checkHistory(b, parseHistoryCSV(&output), 0, historyNeighborhoodCount, from, from+intervalsPerDay)
			}
		})
	})
	for range 3 {
		b.Run("Burst", r.measureIntervals)
		b.Run("BurstDuringExports", func(b *testing.B) {
			defer startExports(b, apiClient, client.Query{From: timing.StartTime(centertest.FirstInterval)})()
			r.measureIntervals(b)
		})
	}
}

// measureLatency times run, but not the check or cleanup that it returns.
func measureLatency(b *testing.B, run func() (finish func())) {
	var milliseconds []float64
	for b.Loop() {
		start := time.Now()
		finish := run()
		milliseconds = append(milliseconds, 1000*time.Since(start).Seconds())
		b.StopTimer()
		finish()
		b.StartTimer()
	}
	slices.Sort(milliseconds)
	b.ReportMetric(milliseconds[len(milliseconds)/2], "p50-ms")
	b.ReportMetric(slices.Max(milliseconds), "max-ms")
}

func startExports(b *testing.B, apiClient *client.Client, query client.Query) (stopExports func()) {
	ctx, cancel := context.WithCancel(b.Context())
	var exports sync.WaitGroup
	for range concurrentExportCount {
		exports.Go(func() {
			for ctx.Err() == nil {
				if err := apiClient.ExportTotals(ctx, query, "csv", io.Discard); err != nil && ctx.Err() == nil {
					b.Error(err)
					return
				}
			}
		})
	}
	return func() {
		cancel()
		exports.Wait()
	}
}

func computeHistoryWh(neighborhood, interval uint32) int64 {
	return int64((neighborhood*2654435761+interval*40503)%1_000_000) - 200_000
}

func checkHistory(b *testing.B, totals []client.Total, firstNumber, neighborhoodCount, from, to uint32) {
	if expected := int(neighborhoodCount * (to - from)); len(totals) != expected {
		b.Fatalf("query returned %d rows, expected %d", len(totals), expected)
	}
	for index, total := range totals {
		number, interval := firstNumber+uint32(index)%neighborhoodCount, from+uint32(index)/neighborhoodCount
		if total.Neighborhood != fmt.Sprint("n", number) || total.Interval != interval || total.TotalWh == nil ||
			*total.TotalWh != computeHistoryWh(number, interval) {
			b.Fatalf("row %d is %+v, expected %d Wh for neighborhood %d and interval %d",
				index, total, computeHistoryWh(number, interval), number, interval)
		}
	}
}

func parseHistoryCSV(input io.Reader) []client.Total {
	records := schemetest.Must(csv.NewReader(input).ReadAll())
	totals := make([]client.Total, len(records)-1)
	for index, record := range records[1:] {
		parseInteger := func(column string) int64 {
			return schemetest.Must(strconv.ParseInt(record[slices.Index(records[0], column)], 10, 64))
		}
		totals[index] = client.Total{
			Neighborhood: record[0], Interval: uint32(parseInteger("interval")), TotalWh: new(parseInteger("total_wh")),
		}
	}
	return totals
}

// storeHistory commits one interval at a time through Raft and the ledger of the
// stopped nodes. It bypasses only the verification of imported signatures.
func (c *cluster) storeHistory() {
	ctx, cancel := context.WithCancel(c.tb.Context())
	var nodes errgroup.Group
	var proposer *consensus.Node
	for _, nodeConfig := range c.configs {
		machine := ledger.New(outcome.Signer{Deployment: c.Deployment, Key: c.Secrets.Signing})
		raftNode := schemetest.Must(consensus.Open(newConsensusConfig(nodeConfig, c.newHost(), nil), machine))
		server := schemetest.Must(transport.NewServer(nodeConfig.TLS))
		listener := schemetest.Must(net.Listen("tcp", nodeConfig.RPCListen))
		raftNode.Register(server)
		nodes.Go(func() error { return server.Serve(listener) })
		nodes.Go(func() error {
			defer server.Stop()
			return raftNode.Run(ctx)
		})
		proposer = raftNode
	}
	entries := make([][]byte, 8)
	for first := uint32(centertest.FirstInterval); first < historyEnd; first += uint32(len(entries)) {
		c.workers.RunEach(admission.Operator, len(entries), func(index int) {
			entries[index] = c.encodeHistoryInterval(first + uint32(index))
		})
		for _, entry := range entries {
			schemetest.Must(ledger.UnwrapResult(schemetest.Must(retryUnavailable(c.tb, func() (any, error) {
				applied, err := proposer.Propose(ctx, entry)
				if consensus.IsUnavailable(err) {
					err = status.Error(codes.Unavailable, err.Error())
				}
				return applied, err
			}))))
		}
	}
	cancel()
	apitest.RequireNoError(c.tb, nodes.Wait())
}

// encodeHistoryInterval returns a log entry with the fleet's outcomes. Hashes and
// signatures are random bytes, which are as incompressible as real ones.
func (c *cluster) encodeHistoryInterval(interval uint32) []byte {
	source := rand.NewChaCha8([32]byte{byte(interval), byte(interval >> 8)})
	settledAt := c.Deployment.Timing.CloseTime(interval).Add(c.Deployment.Timing.Cutoff)
	allSlots := schemetest.NewSlotRange(0, burstMeterCount)
	request := &ledgerpb.ImportOutcomes{}
	for number := range uint32(historyNeighborhoodCount) {
		slots := slices.Clone(allSlots)
		for range burstMeterCount - burstIncludedCount {
			slot := source.Uint64() % burstMeterCount
			slots[slot/8] &^= 1 << (slot % 8)
		}
		record := ledger.Record{Epoch: 1, RosterVersion: 1, Slots: slots, IsFrozen: true, Outcome: outcome.Outcome{
			Status: outcome.Published, TotalWh: computeHistoryWh(number, interval),
			SettledUnixMs: settledAt.UnixMilli() + int64(source.Uint64()%1000),
			ReportedCount: uint32(slots.Count()), EnrolledCount: burstMeterCount,
		}}
		schemetest.Must(source.Read(record.IncludedHash[:]))
		schemetest.Must(source.Read(record.Signature[:]))
		request.Outcomes = append(request.Outcomes, &ledgerpb.ImportedOutcome{
			Neighborhood: number, Interval: interval, Record: record.Encode(),
		})
	}
	return ledger.New(outcome.Signer{Deployment: c.Deployment}).EncodeCommand(&ledgerpb.Command{
		Kind: &ledgerpb.Command_ImportOutcomes{ImportOutcomes: request},
	}, settledAt)
}
