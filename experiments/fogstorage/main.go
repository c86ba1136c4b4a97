// Command fogstorage compares the fog node's append-only log with Pebble, on a fog
// node's work: batches of 32-byte reports, each synced, and deleted per interval.
// The result is discussed in journal/fog-storage.md.
package main

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"log"
	"os"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"fogsum.example/fogsum/internal/fog/store"
)

const (
	neighborhoodCount = 12
	reportCount       = neighborhoodCount * 500
	intervalCount     = 50
)

// engine stores reports. commit returns once they are durable.
type engine struct {
	put            func(neighborhood, interval uint32, slot int, value []byte) error
	commit         func() error
	deleteInterval func(interval uint32) error
	close          func() error
}

func openLog(directory string) (engine, error) {
	file, state, err := store.Open(vfs.Default, directory, "experiment")
	return engine{
		put: func(neighborhood, interval uint32, slot int, value []byte) error {
			_, err := state.Group(neighborhood).Put(store.Record{
				TableKey: store.TableKey{Kind: store.KindReport, Interval: interval}, Slot: slot, Value: value,
			})
			return err
		},
		commit: func() error { return file.Apply(state.TakeChanges()) },
		deleteInterval: func(uint32) error {
			state.DeleteGroups(func(uint32) bool { return true })
			return file.Apply(state.TakeSnapshot())
		},
		close: func() error { return file.Close() },
	}, err
}

func openPebble(directory string) (engine, error) {
	db, err := pebble.Open(directory, &pebble.Options{})
	if err != nil {
		return engine{}, err
	}
	batch := db.NewBatch()
	buildKey := func(interval, neighborhood uint32, slot int) []byte {
		return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(nil,
			uint64(interval)<<32|uint64(neighborhood)), uint16(slot))
	}
	return engine{
		put: func(neighborhood, interval uint32, slot int, value []byte) error {
			return batch.Set(buildKey(interval, neighborhood, slot), value, nil)
		},
		commit: func() error {
			defer batch.Reset()
			return batch.Commit(pebble.Sync)
		},
		deleteInterval: func(interval uint32) error {
			return db.DeleteRange(buildKey(interval, 0, 0), buildKey(interval+1, 0, 0), pebble.NoSync)
		},
		close: db.Close,
	}, nil
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		log.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measureEngine returns the CPU time per report.
func measureEngine(open func(string) (engine, error), batchSize int) (perReport time.Duration, err error) {
	directory, err := os.MkdirTemp("", "fogstorage")
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	e, err := open(directory)
	if err != nil {
		return 0, err
	}
	values := make([]byte, reportCount*32)
	_, _ = rand.Read(values)
	start := getCPUTime()
	for interval := range uint32(intervalCount) {
		for index := range reportCount {
			err = errors.Join(err, e.put(uint32(index%neighborhoodCount), interval, index/neighborhoodCount*131%500,
				values[index*32:][:32]))
			if (index+1)%batchSize == 0 {
				err = errors.Join(err, e.commit())
			}
		}
		err = errors.Join(err, e.deleteInterval(interval))
	}
	return (getCPUTime() - start) / (intervalCount * reportCount), errors.Join(err, e.close())
}

func main() {
	for _, batchSize := range []int{50, 2000} {
		for range 3 {
			logTime, logErr := measureEngine(openLog, batchSize)
			pebbleTime, pebbleErr := measureEngine(openPebble, batchSize)
			if err := errors.Join(logErr, pebbleErr); err != nil {
				log.Fatal(err)
			}
			fmt.Printf("batch of %4d: CPU per report is %v with the log, %v with Pebble\n",
				batchSize, logTime, pebbleTime)
		}
	}
}
