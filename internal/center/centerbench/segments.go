package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/center/backup"
	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/center/segment"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/platform/atomicfile"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

// waitUntilSealed returns once the first node has sealed each day of the history that has ended three hours ago.
func (f *fleet) waitUntilSealed(ctx context.Context) {
	dayLength := uint32(min(24*time.Hour/f.Interval, 288))
	end := f.nextInterval - min(f.nextInterval, max(dayLength/8, 9))
	if end -= end % dayLength; end > centertest.FirstInterval {
		f.cluster.nodes[0].waitForStatus(ctx,
			func(s *rpc.GetStatusResponse) bool { return s.History.SealedBefore >= end })
	}
}

func (n *nodeProcess) waitForSegments(ctx context.Context) {
	n.waitForStatus(ctx, func(s *rpc.GetStatusResponse) bool {
		return s.Ready && slices.ContainsFunc(s.History.Nodes, func(storage *rpc.StorageStatus) bool {
			return storage.Node == s.Node && storage.IsCurrent && storage.MissingSegmentCount == 0
		})
	})
}

// measureBackups writes a backup into a new directory, and then one that lacks a day there.
func (f *fleet) measureBackups(ctx context.Context) {
	n, directory := f.cluster.nodes[0], filepath.Join(f.cluster.directory, "backup")
	center := backup.Center{
		Sources: []segment.Source{segment.NewRemoteSource(ctx, dialNode(n, f.cluster.operator))},
		WriteSnapshot: func(path string) error {
			return atomicfile.Stream(path, 0o600,
				func(output io.Writer) error { return rpcgrpc.DownloadBackup(ctx, n.admin, output) })
		},
	}
	writeBackup := func() { schemetest.Must(backup.Write(directory+string(filepath.Separator), center)) }
	f.measurePhase("first backup", writeBackup)
	paths, segmentBytes := schemetest.Must(filepath.Glob(filepath.Join(directory, segment.DirectoryName, "*"))),
		int64(0)
	for _, path := range paths {
		segmentBytes += schemetest.Must(os.Stat(path)).Size()
	}
	sealedCount := n.waitUntilReady(ctx).History.SealedOutcomeCount
	fmt.Printf("  snapshot: %d MB; %d segments: %d MB, or %d bytes for each outcome\n",
		schemetest.Must(os.Stat(filepath.Join(directory, backup.SnapshotName))).Size()/1e6,
		len(paths), segmentBytes/1e6, segmentBytes/int64(max(sealedCount, 1)))
	if len(paths) > 0 {
		requireNoError(os.Remove(paths[0]))
		f.measurePhase("daily backup", writeBackup)
	}
	requireNoError(os.RemoveAll(directory))
}
