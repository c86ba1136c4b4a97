package main

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/centertest"
)

// concurrentExportCount is the API's limit for one token, less one for a request that is still ending.
const concurrentExportCount = 15

type byteCounter struct{ atomic.Int64 }

func (c *byteCounter) Write(data []byte) (int, error) {
	c.Add(int64(len(data)))
	return len(data), nil
}

// measureExportMemory prints the resident memory of n while it exports the whole history
// repeatedly, in every file format.
func (f *fleet) measureExportMemory(ctx context.Context, n *nodeProcess) {
	const sampleCount = 10
	ctx, cancel := context.WithCancel(ctx)
	var exports sync.WaitGroup
	defer exports.Wait()
	defer cancel()
	var exported byteCounter
	formats := []string{"parquet", "jsonl", "csv", "espi"}
	for index := range concurrentExportCount {
		format := formats[index%len(formats)]
		query := client.Query{
			From:     f.Deployment.Timing.StartTime(centertest.FirstInterval),
			Included: index < 2*len(formats) && (format == "parquet" || format == "jsonl"),
		}
		exports.Go(func() {
			for ctx.Err() == nil {
				if err := n.api.ExportTotals(ctx, query, format, &exported); ctx.Err() == nil {
					requireNoError(err)
				}
			}
		})
	}
	for sample := range sampleCount + 1 {
		if sample > 0 {
			time.Sleep(*exportDuration / sampleCount)
		}
		fmt.Printf("exported %d MB: RSS %d MB\n", exported.Load()/1e6, n.readStatusBytes("VmRSS")/1e6)
	}
}
