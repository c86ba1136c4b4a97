package consensus

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"fogsum.example/fogsum/internal/center/consensus/core"
	"fogsum.example/fogsum/internal/center/keyvalue"
)

func reportDurations(b *testing.B, durations []time.Duration) {
	slices.Sort(durations)
	b.ReportMetric(durations[len(durations)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(slices.Max(durations).Seconds()*1000, "max-ms")
}

// BenchmarkProposalBurst times the last of 1,200 simultaneous proposals of 4 KB.
func BenchmarkProposalBurst(b *testing.B) {
	for _, nodeCount := range []int{3, 5} {
		b.Run(fmt.Sprint("nodes=", nodeCount), func(b *testing.B) {
			c := newDiskCluster(b, nodeCount)
			c.bootstrapAndStart()
			value := make([]byte, 4000)
			var durations []time.Duration
			for b.Loop() {
				_, _ = rand.Read(value)
				start := time.Now()
				var group sync.WaitGroup
				for i := range 1200 {
					group.Go(func() {
						n, key := c.nodes[i%nodeCount], fmt.Append(nil, "key", i)
						_, err := n.Propose(b.Context(), slices.Concat(key, []byte("="), value))
						if stored, _, _ := n.Reader().Get(key); err != nil || !bytes.Equal(stored, value) {
							b.Errorf("%s was not stored, error %v", key, err)
						}
					})
				}
				group.Wait()
				durations = append(durations, time.Since(start))
			}
			reportDurations(b, durations)
		})
	}
}

// BenchmarkFailover times the first commit after the leader has stopped.
func BenchmarkFailover(b *testing.B) {
	c := newDiskCluster(b, 3)
	c.bootstrapAndStart()
	var durations []time.Duration
	for b.Loop() {
		leader, followers := c.waitForLeader()
		start := time.Now()
		c.stopNodes(leader)
		c.writeKeys(followers[1], len(durations), len(durations)+1)
		durations = append(durations, time.Since(start))
		c.startNodes(leader)
	}
	c.requireKeys(len(durations))
	reportDurations(b, durations)
}

// BenchmarkSnapshot copies a million records, as large and as incompressible as
// outcomes, from one database to another without a network.
func BenchmarkSnapshot(b *testing.B) {
	const recordCount, valueBytes, randomBytes = 1_000_000, 144, 104
	var databases []*database
	for _, n := range newDiskCluster(b, 2).nodes {
		databases = append(databases, openTestDatabase(b, n.config))
	}
	tables, value := &stagedTables{database: databases[0]}, make([]byte, valueBytes)
	for i := range uint64(recordCount) {
		_, _ = rand.Read(value[:randomBytes])
		requireNoError(b, tables.addRecord(binary.BigEndian.AppendUint64([]byte{keyvalue.MinKeyPrefix}, i), value))
	}
	requireNoError(b, tables.closeTable())
	requireNoError(b, tables.install(core.NewInitialCheckpoint(1, 1, nil), &raftpb.HardState{}))
	b.SetBytes(recordCount * (9 + valueBytes))
	for b.Loop() {
		source, destination := io.Pipe()
		go func() { destination.CloseWithError(databases[0].newReader().writeStream(destination)) }()
		tables, checkpoint, err := databases[1].stageStream(source)
		requireNoError(b, err)
		requireNoError(b, tables.install(checkpoint, &raftpb.HardState{}))
	}
	lastKey := binary.BigEndian.AppendUint64([]byte{keyvalue.MinKeyPrefix}, recordCount-1)
	last, _, err := databases[1].newReader().Get(lastKey)
	if !bytes.Equal(last, value) {
		b.Errorf("the last record differs, error %v", err)
	}
	b.ReportMetric(float64(databases[1].pebble.Metrics().Total().TablesSize)/recordCount, "disk-B/record")
}
