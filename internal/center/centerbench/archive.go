package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"fogsum.example/fogsum/internal/center/archive"
	"fogsum.example/fogsum/internal/center/restore"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/platform/host"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

func (c *cluster) getArchivePath() string { return filepath.Join(c.directory, "archive") }

// startArchive runs an archive in this process, and returns once that has its first snapshot.
func (f *fleet) startArchive(ctx context.Context) (stop func()) {
	c := f.cluster
	operator := &config.Operator{Deployment: f.Deployment, TLS: c.operator,
		Centers: []string{c.nodes[0].config.RPCListen}}
	archiveCtx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() {
		requireNoError(archive.Run(archiveCtx, archive.Config{
			Directory: c.getArchivePath(), SnapshotCount: archive.DefaultSnapshotCount, Host: host.System(),
			Logger: slog.New(slog.DiscardHandler), LoadOperator: func() (*config.Operator, error) {
				return operator,
					nil
			},
		}))
	})
	c.waitForArchive(ctx)
	return func() {
		cancel()
		running.Wait()
	}
}

// waitForArchive returns the time until the archive has every entry that the first node has applied.
func (c *cluster) waitForArchive(ctx context.Context) time.Duration {
	start, appliedIndex := time.Now(), c.nodes[0].waitUntilReady(ctx).AppliedIndex
	c.nodes[0].waitForStatus(ctx, func(s *rpc.GetStatusResponse) bool { return s.ArchivedIndex >= appliedIndex })
	return time.Since(start).Round(time.Millisecond)
}

// measureRestore destroys every disk of the center, restores it from the archive, and publishes the next interval.
func (f *fleet) measureRestore(ctx context.Context) {
	c := f.cluster
	expectedCount := c.nodes[0].waitUntilReady(ctx).PublishedCount
	c.killNodes()
	for _, n := range c.nodes {
		requireNoError(os.RemoveAll(n.config.DataDirectory))
	}
	for _, pattern := range []string{"*.backup", "*.log"} {
		var size int64
		for _, path := range schemetest.Must(filepath.Glob(filepath.Join(c.getArchivePath(), "*", pattern))) {
			size += schemetest.Must(os.Stat(path)).Size()
		}
		fmt.Printf("archive, %s: %.1f MB\n", pattern, float64(size)/1e6)
	}
	nodeConfig, h := c.nodes[0].config, host.System()
	nodeConfig.Deployment, nodeConfig.Secrets, h.Now = f.Deployment, f.Secrets, func() time.Time { return c.now }
	f.measurePhase("restore", func() {
		result := schemetest.Must(restore.Run(&nodeConfig, h, c.getArchivePath(), restore.Options{KeepsTokens: true}))
		if count := result.State.Metadata.PublishedCount; count != expectedCount {
			panic(fmt.Sprintf("the restored center has %d totals, expected %d", count, expectedCount))
		}
	})
	f.measurePhase("from the start of the nodes to the end of the next burst", func() {
		f.measurePhase("start until ready", func() {
			for _, n := range c.nodes {
				c.startNode(ctx, n)
			}
			for _, n := range c.nodes {
				n.waitUntilReady(ctx)
			}
		})
		f.leadMeshes()
		fmt.Println("burst:", f.runBurst(ctx, c.nodes[0], nil))
	})
}
