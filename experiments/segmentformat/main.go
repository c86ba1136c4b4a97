// Command segmentformat compares file formats for one sealed day of outcomes: Pebble's table with several
// compressions and block sizes, and Parquet with several page sizes. Every read opens its file, as the center's do.
// The results are in journal/history-segments.md.
package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/parquet-go/parquet-go"

	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

const (
	dayLength, blockLength, meterCount = 96, 4, 500
	repeatCount                        = 9
)

var neighborhoodCount = flag.Int("neighborhoods", 4800, "number of neighborhoods")

// format stores the outcomes in the order of the ledger's keys: by block, neighborhood and interval. A row's index
// is its position in that order.
type format interface {
	writeRows(path string, records []*ledger.Record)
	// readRuns visits the runLength rows from each of firstIndexes on.
	readRuns(path string, firstIndexes []int, runLength int, visit func(index int, totalWh int64))
}

func drawRecords() (records []*ledger.Record) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	for index := range dayLength * *neighborhoodCount {
		record := &ledger.Record{Epoch: 1, RosterVersion: 1, IsFrozen: true, Slots: slotset.NewFull(meterCount)}
		for range random.IntN(6) {
			record.Slots.Remove(random.IntN(meterCount))
		}
		interval := index/blockLength / *neighborhoodCount * blockLength + index%blockLength
		record.Outcome = outcome.Outcome{
			Neighborhood: uint32(index / blockLength % *neighborhoodCount), Interval: uint32(interval),
			Status: outcome.Published, TotalWh: 50_000 + random.Int64N(100_000), EnrolledCount: meterCount,
			ReportedCount: uint32(record.Slots.Count()),
			SettledUnixMs: 1.8e12 + int64(interval)*900_000 + random.Int64N(60_000),
		}
		schemetest.Must(source.Read(record.IncludedHash[:]))
		schemetest.Must(source.Read(record.Signature[:]))
		records = append(records, record)
	}
	return records
}

type tableFormat struct{ options sstable.WriterOptions }

func makeKey(index int) []byte {
	key := binary.BigEndian.AppendUint32([]byte{0x30}, uint32(index/blockLength / *neighborhoodCount))
	return append(binary.BigEndian.AppendUint32(key, uint32(index/blockLength%*neighborhoodCount)),
		byte(index%blockLength))
}

func (f tableFormat) writeRows(path string, records []*ledger.Record) {
	f.options.TableFormat, f.options.DisableValueBlocks, f.options.IndexBlockSize = sstable.TableFormatPebblev4, true,
		8<<10
	file := schemetest.Must(vfs.Default.Create(path, vfs.WriteCategoryUnspecified))
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), f.options)
	for index, record := range records {
		schemetest.Must(0, writer.Set(makeKey(index), record.Encode()))
	}
	schemetest.Must(0, writer.Close())
}

func (tableFormat) readRuns(path string, firstIndexes []int, runLength int, visit func(int, int64)) {
	readable := schemetest.Must(sstable.NewSimpleReadable(schemetest.Must(vfs.Default.Open(path))))
	reader := schemetest.Must(sstable.NewReader(context.Background(), readable, sstable.ReaderOptions{}))
	defer reader.Close()
	iterator := schemetest.Must(reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles))
	defer iterator.Close()
	for _, first := range firstIndexes {
		record := iterator.SeekGE(makeKey(first), 0)
		for index := first; index < first+runLength; index, record = index+1, iterator.Next() {
			visit(index, schemetest.Must(outcome.Parse(0, 0, record.InPlaceValue())).TotalWh)
		}
	}
}

type parquetRow struct {
	Neighborhood  int32    `parquet:",delta"`
	Interval      int32    `parquet:",delta"`
	Status        int32    `parquet:",delta"`
	Reason        int32    `parquet:",delta"`
	ReportedCount int32    `parquet:",delta"`
	EnrolledCount int32    `parquet:",delta"`
	TotalWh       int64    `parquet:",delta"`
	SettledUnixMs int64    `parquet:",delta"`
	IncludedHash  [32]byte `parquet:",uncompressed"`
	Signature     [64]byte `parquet:",uncompressed"`
	Detail        []byte
}

type parquetFormat struct{ pageBytes int }

func (f parquetFormat) writeRows(path string, records []*ledger.Record) {
	file := schemetest.Must(os.Create(path))
	writer := parquet.NewGenericWriter[parquetRow](file, parquet.Compression(&parquet.Zstd),
		parquet.PageBufferSize(f.pageBytes), parquet.SkipPageBounds("IncludedHash"),
		parquet.SkipPageBounds("Signature"))
	for chunk := range slices.Chunk(records, 64) {
		var rows []parquetRow
		for _, r := range chunk {
			rows = append(rows, parquetRow{
				int32(r.Neighborhood), int32(r.Interval), int32(r.Status), int32(r.Reason), int32(r.ReportedCount),
				int32(r.EnrolledCount), r.TotalWh, r.SettledUnixMs, r.IncludedHash, r.Signature,
				bytes.Clone(r.Encode()[outcome.EncodedSize:]),
			})
		}
		schemetest.Must(writer.Write(rows))
	}
	schemetest.Must(0, errors.Join(writer.Close(), file.Sync(), file.Close()))
}

// readRuns seeks by row number, which a real reader would first have to find.
func (parquetFormat) readRuns(path string, firstIndexes []int, runLength int, visit func(int, int64)) {
	file := schemetest.Must(os.Open(path))
	defer file.Close()
	reader := parquet.NewGenericReader[parquetRow](file)
	defer reader.Close()
	rows := make([]parquetRow, min(runLength, 1024))
	for _, first := range firstIndexes {
		schemetest.Must(0, reader.SeekToRow(int64(first)))
		for index := first; index < first+runLength; {
			count, err := reader.Read(rows[:min(len(rows), first+runLength-index)])
			if count == 0 || err != nil && !errors.Is(err, io.EOF) {
				panic(fmt.Sprintf("row %d: %v", index, err))
			}
			for _, row := range rows[:count] {
				visit(index, row.TotalWh)
				index++
			}
		}
	}
}

func measureFormat(label, path string, f format, records []*ledger.Record) {
	start := time.Now()
	f.writeRows(path, records)
	fmt.Printf("| %s | %.1f | %v |", label, float64(schemetest.Must(os.Stat(path)).Size())/float64(len(records)),
		time.Since(start).Round(10*time.Millisecond))
	blockSize, random := blockLength**neighborhoodCount, rand.New(rand.NewPCG(1, 2))
	drawIndexes := func(count int, draw func(position int) int) (indexes []int) {
		for position := range count {
			indexes = append(indexes, draw(position))
		}
		return indexes
	}
	for _, drawQuery := range []func() (firstIndexes []int, runLength int){
		func() ([]int, int) { return []int{random.IntN(len(records))}, 1 },
		func() ([]int, int) {
			first := blockLength * random.IntN(*neighborhoodCount)
			return drawIndexes(dayLength/blockLength, func(block int) int { return first + block*blockSize }),
				blockLength
		},
		func() ([]int, int) { // The feed has the neighborhoods of an interval in any order.
			first := blockSize * random.IntN(dayLength/blockLength)
			return drawIndexes(1000, func(int) int { return first + blockLength*random.IntN(*neighborhoodCount) }), 1
		},
		func() ([]int, int) { return []int{blockSize * random.IntN(dayLength/blockLength)}, blockSize },
		func() ([]int, int) { return []int{0}, len(records) },
	} {
		var durations []time.Duration
		for range repeatCount {
			firstIndexes, runLength := drawQuery()
			start := time.Now()
			f.readRuns(path, firstIndexes, runLength, func(index int, totalWh int64) {
				if totalWh != records[index].TotalWh {
					panic(fmt.Sprintf("row %d has %d Wh, expected %d", index, totalWh, records[index].TotalWh))
				}
			})
			durations = append(durations, time.Since(start))
		}
		slices.Sort(durations)
		fmt.Printf(" %.2f |", 1000*durations[repeatCount/2].Seconds())
	}
	fmt.Println()
}

func main() {
	flag.Parse()
	directory := schemetest.Must(os.MkdirTemp("", "segmentformat"))
	defer func() { schemetest.Must(0, os.RemoveAll(directory)) }()
	path, records := filepath.Join(directory, "segment"), drawRecords()
	fmt.Println("| Format | B/outcome | Write | One row, ms | A neighborhood | 1,000 of the feed | 4 intervals | All |")
	for _, blockBytes := range []int{4 << 10, 32 << 10} {
		for _, compression := range []*sstable.CompressionProfile{
			sstable.NoCompression, sstable.SnappyCompression, sstable.ZstdCompression,
		} {
			measureFormat(fmt.Sprintf("Table, %s, %d KiB", compression.Name, blockBytes>>10), path,
				tableFormat{sstable.WriterOptions{Compression: compression, BlockSize: blockBytes}}, records)
		}
	}
	for _, pageBytes := range []int{8 << 10, 64 << 10} {
		measureFormat(fmt.Sprintf("Parquet, %d KiB", pageBytes>>10), path, parquetFormat{pageBytes}, records)
	}
}
