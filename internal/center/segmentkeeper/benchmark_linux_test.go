package segmentkeeper_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"io/fs"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/api/apitest"
	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/center/consensus"
	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/center/keyvalue/keyvaluetest"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/center/segment"
	"fogsum.example/fogsum/internal/center/segment/cellset"
	"fogsum.example/fogsum/internal/center/segment/summary"
	"fogsum.example/fogsum/internal/center/segmentkeeper"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

var fleetSize = flag.Int("neighborhoods", 48000, "number of neighborhoods of BenchmarkFleetDay")

const (
	// A day of 5-minute intervals begins at dayStart. The day's outcomes are followed by tailLength intervals.
	dayStart, dayLength, tailLength = 288, 288, 28
	// A feeder has 4 neighborhoods, and so has a substation.
	feederSize = 4
	meterCount = 500
)

// drawFleetRecord withholds one total in a thousand. The others lack up to 1% of their meters.
func drawFleetRecord(neighborhood, interval uint32) *ledger.Record {
	random := mathrand.New(mathrand.NewPCG(uint64(neighborhood), uint64(interval)))
	record := &ledger.Record{Epoch: 1, RosterVersion: 1, IsFrozen: true, Slots: slotset.NewFull(meterCount)}
	for range random.IntN(6) {
		record.Slots.Remove(random.IntN(meterCount))
	}
	record.Outcome = outcome.Outcome{
		Status: outcome.Published, TotalWh: 20_000 + random.Int64N(30_000), EnrolledCount: meterCount,
		ReportedCount: uint32(record.Slots.Count()), SettledUnixMs: int64(interval)*300_000 + random.Int64N(60_000),
	}
	if random.IntN(1000) == 0 {
		record.Status, record.Reason, record.TotalWh = outcome.Withheld, outcome.ReasonDropout, 0
	}
	return record
}

type fleetDay struct {
	*singleNode
	b   *testing.B
	now time.Time
	// publishedWh is the day's sum for the fleet, and feederWh that for the first feeder.
	publishedWh, feederWh int64
}

func (d *fleetDay) commitCommand(_ context.Context, command *ledgerpb.Command) (*ledger.Result, error) {
	entry := d.keeper.Ledger.EncodeCommand(command, d.now)
	return ledger.UnwrapResult(schemetest.Must(d.raft.Propose(context.Background(), entry)))
}

func (d *fleetDay) enrollFleet(c *centertest.Center) {
	change, spec := &rpc.ApplyRequest{FogNodes: centertest.NewFogNodes(3)}, centertest.NewSpec(0, 5)
	spec.FirstInterval = dayStart
	for number := range uint32(*fleetSize) {
		definition := centertest.NewNeighborhood(number)
		definition.Feeder, definition.Mesh = fmt.Sprint("f", number/feederSize), 1+number/feederSize
		if number%feederSize == 0 {
			change.Meshes = append(change.Meshes, &rpc.Mesh{Number: definition.Mesh, Replicas: []uint32{0, 1, 2}})
		}
		spec.Neighborhood, spec.NeighborhoodID = number, definition.Id
		change.Neighborhoods = append(change.Neighborhoods, definition)
		change.Rosters = append(change.Rosters, c.SignRoster(spec))
	}
	schemetest.Must(c.ApplyChange(context.Background(), d.commitCommand, change, 1))
}

// storeInterval uses random hashes and signatures, which are as incompressible as real ones.
func (d *fleetDay) storeInterval(interval uint32) {
	d.now = d.keeper.Timing.CloseTime(interval)
	for first := 0; first < *fleetSize; first += 4000 {
		request := &ledgerpb.ImportOutcomes{}
		for number := uint32(first); int(number) < min(first+4000, *fleetSize); number++ {
			record := drawFleetRecord(number, interval)
			schemetest.Must(rand.Read(record.IncludedHash[:]))
			schemetest.Must(rand.Read(record.Signature[:]))
			request.Outcomes = append(request.Outcomes,
				&ledgerpb.ImportedOutcome{Neighborhood: number, Interval: interval, Record: record.Encode()})
			if interval < dayStart+dayLength {
				if d.publishedWh += record.TotalWh; number < feederSize {
					d.feederWh += record.TotalWh
				}
			}
		}
		schemetest.Must(d.commitCommand(context.Background(),
			&ledgerpb.Command{Kind: &ledgerpb.Command_ImportOutcomes{ImportOutcomes: request}}))
	}
}

func (d *fleetDay) measure(label string, repeatCount int, run func(repeat int)) {
	var durations []time.Duration
	for repeat := range repeatCount {
		start := time.Now()
		run(repeat)
		durations = append(durations, time.Since(start).Round(10*time.Microsecond))
	}
	slices.Sort(durations)
	fmt.Printf("%s: median %v, max %v\n", label, durations[repeatCount/2], durations[repeatCount-1])
}

func (d *fleetDay) measureReads(source string) {
	reader, all := ledger.AttachSegments(d.raft.Reader(), d.keeper.Store), make([]uint32, *fleetSize)
	for index := range all {
		all[index] = uint32(index)
	}
	scan := func(neighborhoods []uint32, from, length uint32) {
		count := 0
		schemetest.Must(0, ledger.ScanOutcomes(reader, neighborhoods, from, from+length, func(o *outcome.Outcome) {
			if count++; count%97 == 0 && o.TotalWh != drawFleetRecord(o.Neighborhood, o.Interval).TotalWh {
				d.b.Fatalf("the outcome %+v is wrong", o)
			}
		}))
		if count != len(neighborhoods)*int(length) {
			d.b.Fatalf("a scan has %d outcomes, expected %d", count, len(neighborhoods)*int(length))
		}
	}
	d.measure(source+": a neighborhood's day", 9, func(i int) { scan(all[i**fleetSize/9:][:1], dayStart, dayLength) })
	d.measure(source+": the fleet's interval", 9, func(i int) { scan(all, dayStart+30*uint32(i), 1) })
	d.measure(source+": 5,000 rows of the feed", 9, func(i int) {
		schemetest.Must(ledger.ReadFeed(reader, uint64(i*30**fleetSize), 5000))
	})
	d.measure(source+": one record", 99, func(i int) {
		schemetest.Must(ledger.ReadRecord(reader, uint32(i**fleetSize/99), dayStart+uint32(i)))
	})
	var size countingWriter
	d.measure(source+": a snapshot", 1, func(int) { schemetest.Must(0, d.raft.Backup(context.Background(), &size)) })
	fmt.Printf("%s: the snapshot has %d MB, and the directory %d MB\n", source, size/1e6, measureDirectory("data")/1e6)
}

type countingWriter int64

func (w *countingWriter) Write(data []byte) (int, error) {
	*w += countingWriter(len(data))
	return len(data), nil
}

func measureDirectory(path string) (size int64) {
	_ = filepath.WalkDir(path, func(_ string, entry fs.DirEntry, _ error) error {
		if info, err := entry.Info(); err == nil { // A compaction may have deleted it.
			size += info.Size()
		}
		return nil
	})
	return size
}

// BenchmarkFleetDay stores a day of 48,000 neighborhoods at 5 minutes in one node (13.8 million outcomes, 5 GB of disk,
// about 12 minutes), and seals it. It then serves a year of roll-ups over HTTPS, with that segment for each day.
func BenchmarkFleetDay(b *testing.B) {
	b.Chdir(b.TempDir())
	fleet := centertest.NewFleet()
	fleet.Deployment.Timing.Interval = 5 * time.Minute
	c := centertest.NewFleetCenter(keyvaluetest.NewMemoryStore(), fleet)
	schemetest.Must(0, consensus.Bootstrap(newNodeConfig(vfs.Default)))
	d := &fleetDay{singleNode: startSingleNode(c, vfs.Default), b: b, now: c.Now}
	defer d.stop()
	d.enrollFleet(c)
	for interval := uint32(dayStart); interval < dayStart+dayLength+tailLength; interval++ {
		d.storeInterval(interval)
	}
	d.measureReads("database")
	var recent segmentkeeper.RecentSummaries
	before := readHeapBytes()
	d.measure("summarize the unsealed intervals", 1, func(int) {
		for schemetest.Must(recent.Advance(d.keeper.Ledger.GetState(), d.raft.Reader(), segment.Unpaced)) {
			continue
		}
	})
	fmt.Printf("those summaries take %d MB\n", (readHeapBytes()-before)/1e6)
	for _, step := range []string{"propose", "confirm", "commit"} {
		var command *ledgerpb.Command
		d.measure("prepare to "+step, 1, func(int) {
			command = schemetest.Must(d.keeper.Advance(segmentkeeper.Role{IsLeader: true, Voters: []uint32{0}}, d.now))
		})
		d.measure(step, 1, func(int) { schemetest.Must(d.commitCommand(context.Background(), command)) })
	}
	inventory := schemetest.Must(d.keeper.ReadInventory())
	b.ReportMetric(float64(inventory.IntactBytes)/float64(*fleetSize*dayLength), "B/outcome")
	d.measure("verify the segment", 1, func(int) {
		schemetest.Must(0,
			d.keeper.Store.Verify(inventory.Intact[0], segment.Unpaced))
	})
	d.measureReads("segment")
	d.measureYear(inventory.Intact[0], recent.ListParts(dayStart, dayStart+dayLength))
}

func readHeapBytes() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// measureYear has the segment for 364 days, and then the summaries in memory.
func (d *fleetDay) measureYear(digest segment.Digest, recent []summary.Part) {
	const dayCount = 365
	timing := d.keeper.Timing
	defer func(original time.Duration) { apitest.Signer.Deployment.Timing.Interval = original }(apitest.Timing.Interval)
	apitest.Signer.Deployment.Timing.Interval = timing.Interval
	start := timing.IntervalAt(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC))
	state := apitest.NewState(*fleetSize, feederSize, start)
	state.Now = timing.StartTime(start + dayCount*dayLength)
	state.Outcomes = []outcome.Outcome{{Interval: start + dayCount*dayLength - 1}}
	addPart := func(part summary.Part, day uint32) {
		shift := start + day*dayLength - dayStart
		part.Cells = cellset.Decode(part.Cells.From+shift, part.Cells.To+shift, part.Cells.Encode())
		state.Summaries = append(state.Summaries, part)
	}
	isCold := false
	sealed := schemetest.Must(ledger.ListSummaries(d.raft.Reader(), dayStart, dayStart+dayLength))[0]
	sealed.OpenRecords = func() (keyvalue.Table, error) {
		if isCold {
			dropPageCache(d.keeper.Store.GetPath(digest))
		}
		return d.keeper.Store.OpenSegment(digest[:])
	}
	for day := range uint32(dayCount - 1) {
		addPart(sealed, day)
	}
	for _, part := range recent {
		addPart(part, dayCount-1)
	}
	cluster := apitest.StartCluster(d.b, 1, state)
	for _, request := range []struct {
		query      client.Query
		expectedWh int64
	}{
		{client.Query{GroupBy: "feeder", Feeders: []string{"f0"}, Period: "month"}, d.feederWh},
		{client.Query{GroupBy: "feeder", Feeders: []string{"f0"}, Period: "hour"}, d.feederWh},
		{client.Query{GroupBy: "fleet", Period: "month", OmitMissing: true}, d.publishedWh},
		{client.Query{GroupBy: "fleet", Period: "hour", OmitMissing: true}, d.publishedWh},
		{client.Query{GroupBy: "feeder", Period: "month", OmitMissing: true}, d.publishedWh},
		{client.Query{GroupBy: "fleet", Period: "day"}, d.publishedWh},
	} {
		query := request.query
		query.From, query.TimeZone = timing.StartTime(start), "Asia/Kathmandu"
		for _, isCold = range []bool{false, true} {
			label := fmt.Sprintf("a year by %s, of %s %v, without gaps: %t, cold: %t",
				query.Period, query.GroupBy, query.Feeders, query.OmitMissing, isCold)
			if isCold && query.Feeders == nil && (query.GroupBy == "feeder" || !query.OmitMissing) {
				continue // The processor limits these.
			}
			d.measure(label, 3, func(int) {
				var output bytes.Buffer
				apitest.RequireNoError(d.b, cluster.Client.ExportRollups(context.Background(), query, "csv", &output))
				if sumWh := sumPublishedWh(output.Bytes()); sumWh != dayCount*request.expectedWh {
					d.b.Fatalf("the sum is %d Wh, expected %d", sumWh, dayCount*request.expectedWh)
				}
			})
		}
	}
}

func sumPublishedWh(export []byte) (sumWh int64) {
	const publishedWhColumn = 7
	for line := range bytes.Lines(export) {
		cells := bytes.SplitN(line, []byte{','}, publishedWhColumn+2)
		totalWh, _ := strconv.ParseInt(string(cells[publishedWhColumn]), 10, 64)
		sumWh += totalWh // The header adds 0.
	}
	return sumWh
}

func dropPageCache(path string) {
	file := schemetest.Must(os.Open(path))
	defer file.Close()
	schemetest.Must(0, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
}
