// Command outcomelayout compares key layouts for the center's outcomes on Pebble.
// Each layout is (interval / block length, neighborhood, interval): length 1 is
// interval-major, and the length of the whole history is neighborhood-major. The
// results are in journal/ledger-layout.md.
package main

import (
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
)

const (
	// recordSize is that of an outcome with 5 of 500 meters missing. Its hash,
	// signature, total and gaps are the randomSize bytes that do not compress.
	recordSize, randomSize = 139, 106
	dayLength              = 96
	repeatCount            = 3
)

type layout struct {
	database                                      *pebble.DB
	blockLength, neighborhoodCount, intervalCount uint32
}

func main() {
	neighborhoodCount := flag.Uint("neighborhoods", 4800, "number of neighborhoods")
	dayCount := flag.Uint("days", 30, "length of the history")
	flag.Parse()
	intervalCount := uint32(max(*dayCount, repeatCount) * dayLength)
	for _, blockLength := range []uint32{1, 4, 32, intervalCount} {
		l := layout{
			blockLength: blockLength, neighborhoodCount: uint32(*neighborhoodCount), intervalCount: intervalCount,
		}
		if err := l.runExperiment(); err != nil {
			log.Fatal(err)
		}
	}
}

func (l *layout) runExperiment() (err error) {
	directory, err := os.MkdirTemp("", "outcomelayout")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	options := &pebble.Options{
		FormatMajorVersion: pebble.FormatValueSeparation, CacheSize: 128 << 20, MemTableSize: 64 << 20,
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	if l.database, err = pebble.Open(directory, options); err != nil {
		return err
	}
	defer l.database.Close()
	if err := l.writeHistory(); err != nil {
		return err
	}
	total := l.database.Metrics().Total()
	fmt.Printf("block length %d: %d MB stored, %d MB rewritten by compactions\n",
		l.blockLength, total.TablesSize>>20, total.TableBytesCompacted>>20)
	// Each repeat reads other records, so that Pebble's block cache is cold.
	for repeat := range uint32(repeatCount) {
		neighborhood, interval := repeat*l.neighborhoodCount/repeatCount, repeat*l.intervalCount/repeatCount
		if err := errors.Join(
			l.timeQuery("neighborhood history", neighborhood, neighborhood+1, 0, l.intervalCount),
			l.timeQuery("fleet interval", 0, l.neighborhoodCount, interval, interval+1),
			l.timeQuery("fleet day", 0, l.neighborhoodCount, interval, interval+dayLength),
		); err != nil {
			return err
		}
		fmt.Println()
	}
	return nil
}

func (l *layout) makeKey(neighborhood, interval uint32) []byte {
	key := binary.BigEndian.AppendUint32(make([]byte, 0, 10), interval/l.blockLength)
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint32(key, neighborhood),
		uint16(interval%l.blockLength))
}

func (l *layout) writeHistory() error {
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, recordSize)
	for interval := range l.intervalCount {
		batch := l.database.NewBatch()
		for neighborhood := range l.neighborhoodCount {
			_, err := random.Read(value[:randomSize])
			binary.BigEndian.PutUint32(value, interval)
			if err = errors.Join(err, batch.Set(l.makeKey(neighborhood, interval), value, nil)); err != nil {
				return err
			}
		}
		if err := errors.Join(batch.Commit(pebble.NoSync), batch.Close()); err != nil {
			return err
		}
	}
	return l.database.Flush()
}

func (l *layout) timeQuery(name string, firstNeighborhood, endNeighborhood, from, to uint32) error {
	start, rowCount := time.Now(), uint32(0)
	for first := from - from%l.blockLength; first < to; first += l.blockLength {
		iterator, err := l.database.NewIter(&pebble.IterOptions{
			LowerBound: l.makeKey(firstNeighborhood, first), UpperBound: l.makeKey(endNeighborhood, first),
		})
		if err != nil {
			return err
		}
		for valid := iterator.First(); valid; valid = iterator.Next() {
			if interval := binary.BigEndian.Uint32(iterator.Value()); from <= interval && interval < to {
				rowCount++
			}
		}
		if err := iterator.Close(); err != nil {
			return err
		}
	}
	if expected := (endNeighborhood - firstNeighborhood) * (to - from); rowCount != expected {
		return fmt.Errorf("%s returned %d rows, expected %d", name, rowCount, expected)
	}
	fmt.Printf("  %s %s", name, time.Since(start).Round(100*time.Microsecond))
	return nil
}
