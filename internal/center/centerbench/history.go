package main

import (
	"context"
	"crypto/rand"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/center/consensus"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/platform/host"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

// storeHistory commits past outcomes through the log and ledger of the first
// node, which must be stopped and the only member. To save ten core-minutes,
// their hashes and signatures are random bytes.
func (f *fleet) storeHistory(ctx context.Context) {
	machine := ledger.New(outcome.Signer{Deployment: f.Deployment, Key: f.Secrets.Signing})
	node := schemetest.Must(consensus.Open(consensus.Config{
		Directory: f.cluster.nodes[0].config.DataDirectory, Host: host.System(),
	}, machine))
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { requireNoError(node.Run(ctx)) })
	for !node.Status().CaughtUp {
		time.Sleep(retryDelay)
	}
	commands := make(chan []byte, 1)
	go func() {
		defer close(commands)
		for range *historyLength {
			commands <- f.encodeImport(f.nextInterval)
			f.nextInterval++
		}
	}()
	for command := range commands {
		schemetest.Must(ledger.UnwrapResult(schemetest.Must(node.Propose(ctx, command))))
	}
	f.cluster.setClock(f.Deployment.Timing.StartTime(f.nextInterval))
}

func (f *fleet) encodeImport(interval uint32) []byte {
	request, now := &ledgerpb.ImportOutcomes{}, f.Deployment.Timing.CloseTime(interval)
	for number := range f.NeighborhoodCount {
		record := ledger.Record{Epoch: 1, RosterVersion: 1, IsFrozen: true, Slots: drawIncluded(number, interval)}
		record.Outcome = outcome.Outcome{
			Status: outcome.Published, TotalWh: computeTotalWh(number, interval),
			SettledUnixMs: now.UnixMilli() + int64(number),
			ReportedCount: uint32(record.Slots.Count()), EnrolledCount: uint32(countMeters(number)),
		}
		schemetest.Must(rand.Read(record.IncludedHash[:]))
		schemetest.Must(rand.Read(record.Signature[:]))
		request.Outcomes = append(request.Outcomes, &ledgerpb.ImportedOutcome{
			Neighborhood: number, Interval: interval, Record: record.Encode(),
		})
	}
	command := &ledgerpb.Command{Kind: &ledgerpb.Command_ImportOutcomes{ImportOutcomes: request}}
	return ledger.New(outcome.Signer{Deployment: f.Deployment}).EncodeCommand(command, now)
}

// measureQueries times queries through the HTTPS client, each on other data than the last.
func (f *fleet) measureQueries(ctx context.Context, n *nodeProcess) {
	const repeatCount = 5
	timing, storedCount := f.Deployment.Timing, int(f.nextInterval-centertest.FirstInterval)
	makeQuery := func(offset, length int) client.Query {
		first := uint32(centertest.FirstInterval + offset)
		return client.Query{From: timing.StartTime(first), To: timing.StartTime(first + uint32(length))}
	}
	countTotals := func(query client.Query) (rowCount int) {
		for total, err := range n.api.ListTotals(ctx, query) {
			checkTotal(schemetest.Must(total, err))
			rowCount++
		}
		return rowCount
	}
	dayLength := min(int(24*time.Hour/f.Interval), storedCount)
	classLength := (*neighborhoodCount + sizeClassCount - 1) / sizeClassCount
	for _, query := range []struct {
		label            string
		expectedRowCount int
		run              func(repeat int) (rowCount int)
	}{
		{"one neighborhood's history", storedCount, func(repeat int) int {
			query := makeQuery(0, storedCount)
			query.Neighborhoods = []string{fmt.Sprint("n", repeat**neighborhoodCount/repeatCount)}
			return countTotals(query)
		}},
		{"one interval of the fleet", *neighborhoodCount, func(repeat int) int {
			return countTotals(makeQuery(repeat*(storedCount-1)/(repeatCount-1), 1))
		}},
		{"up to a day of the fleet as CSV", dayLength * *neighborhoodCount, func(repeat int) int {
			query := makeQuery(repeat*(storedCount-dayLength)/repeatCount, dayLength)
			source, destination := io.Pipe()
			go func() { destination.CloseWithError(n.api.ExportTotals(ctx, query, "csv", destination)) }()
			return checkCSV(source)
		}},
		// The neighborhoods of a size class have the same meter IDs.
		{"one meter's enrollments", f.epochCount * classLength, func(repeat int) int {
			request := &rpc.FindMeterRequest{MeterId: formatMeterID(0, repeat)}
			return len(schemetest.Must(n.admin.FindMeter(ctx, request)).Enrollments)
		}},
	} {
		var durations []time.Duration
		for repeat := range repeatCount {
			start := time.Now()
			if rowCount := query.run(repeat); rowCount != query.expectedRowCount {
				panic(fmt.Sprintf("%s has %d rows, expected %d", query.label, rowCount, query.expectedRowCount))
			}
			durations = append(durations, time.Since(start).Round(time.Millisecond))
		}
		slices.Sort(durations)
		fmt.Printf("read and check %s (%d rows): median %v, max %v\n",
			query.label, query.expectedRowCount, durations[repeatCount/2], durations[repeatCount-1])
	}
}

func checkCSV(source io.Reader) (rowCount int) {
	reader := csv.NewReader(source)
	header := schemetest.Must(reader.Read())
	neighborhood, interval := slices.Index(header, "neighborhood"), slices.Index(header, "interval")
	total := slices.Index(header, "total_wh")
	reader.ReuseRecord = true
	for row, err := reader.Read(); !errors.Is(err, io.EOF); row, err = reader.Read() {
		requireNoError(err)
		checkTotal(client.Total{
			Neighborhood: row[neighborhood], Interval: uint32(parseField(row[interval], 0)),
			TotalWh: new(parseField(row[total], 0)),
		})
		rowCount++
	}
	return rowCount
}
