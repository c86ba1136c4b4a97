package main

import (
	"context"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime/pprof"
	"sync"
	"sync/atomic"
	"time"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

type nodeConfig struct {
	Layout layout
	// Center lacks the deployment and its secrets, which centertest derives.
	Center config.Center
}

// nodeRequest sets a center node's wall clock, which stands still in between.
type nodeRequest struct {
	Now time.Time
	profileRequest
}

type profileRequest struct {
	// ProfilePrefix starts a CPU profile, or, with EndsProfile, ends it and writes a heap profile.
	ProfilePrefix string
	EndsProfile   bool
}

func (r profileRequest) updateProfile() {
	switch {
	case r.EndsProfile:
		pprof.StopCPUProfile()
		requireNoError(pprof.WriteHeapProfile(schemetest.Must(os.Create(r.ProfilePrefix + ".heap"))))
	case r.ProfilePrefix != "":
		requireNoError(pprof.StartCPUProfile(schemetest.Must(os.Create(r.ProfilePrefix + ".cpu"))))
	}
}

// runNode is the child process. It starts the center node at the first request.
func runNode(c nodeConfig) {
	fleet, h := c.Layout.newTestFleet(), c.Layout.newHost()
	c.Center.Deployment, c.Center.Secrets = fleet.Deployment, fleet.Secrets
	var unixNano atomic.Int64
	h.Now = func() time.Time { return time.Unix(0, unixNano.Load()) }
	start := sync.OnceFunc(func() {
		logger := slog.New(slog.NewTextHandler(os.Stderr, nil))
		go func() { requireNoError(center.Run(context.Background(), &c.Center, h, logger)) }()
	})
	serveParent(func(request nodeRequest) runtimeUsage {
		unixNano.Store(request.Now.UnixNano())
		start()
		request.updateProfile()
		return readRuntimeUsage()
	})
}

// nodeProcess is the parent's handle of one center node.
type nodeProcess struct {
	// child is nil while the node is down.
	*child
	config            config.Center
	admin             rpcgrpc.AdminClient
	api               *client.Client
	peakResidentBytes int64
}

func (n *nodeProcess) start(ctx context.Context, l layout, now time.Time) {
	first := int(n.config.Node) * *processorCount
	n.child = startChild(ctx, n.config.DataDirectory, childConfig{Node: &nodeConfig{l, n.config}},
		formatCPUList(first, first+*processorCount), fmt.Sprint("GOMAXPROCS=", *processorCount))
	n.setClock(now)
}

// formatCPUList returns the cpuList of startChild for the processors from first to below end.
func formatCPUList(first, end int) string {
	if !*pinsProcesses {
		return ""
	}
	return fmt.Sprintf("%d-%d", first, end-1)
}

func (n *nodeProcess) setClock(now time.Time) {
	if n.child != nil {
		n.sendRequest(nodeRequest{Now: now}, &runtimeUsage{})
	}
}

func (n *nodeProcess) kill() {
	if n.child != nil {
		// The maximum in a child's rusage includes its parent's memory before exec.
		n.peakResidentBytes = max(n.peakResidentBytes, n.readStatusBytes("VmHWM"))
		n.child.kill()
		n.child = nil
	}
}

func (n *nodeProcess) measureDiskBytes() (size int64) {
	requireNoError(filepath.Walk(n.config.DataDirectory, func(_ string, info fs.FileInfo, err error) error {
		size += schemetest.Must(info, err).Size()
		return nil
	}))
	return size
}
