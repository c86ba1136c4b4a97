package center

import (
	"context"
	"math"
	"sync"
	"time"

	"fogsum.example/fogsum/internal/center/service"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

const (
	// After each computation follows a pause of statusPauseFactor times its duration, up to maxStatusPause.
	statusPauseFactor = 3
	maxStatusPause    = time.Second
)

// statusRunner computes one status at a time, for all callers that have arrived before its start. A status visits
// every neighborhood, so its cost must not grow with the callers, and yet none gets one from before its call.
type statusRunner struct {
	compute func() (*rpc.GetStatusResponse, error)

	mutex sync.Mutex
	// next is the computation that has callers and has not started, or nil.
	next *statusRun

	// isRunning lasts from the first caller until a pause has ended without one.
	isRunning bool
}

type statusRun struct {
	done   chan struct{}
	status *rpc.GetStatusResponse
	err    error
}

func newStatusRunner(n *node) *statusRunner {
	return &statusRunner{compute: func() (*rpc.GetStatusResponse, error) {
		status, err := n.service.GetStatus(n.getReader(), math.MaxUint32, n.now())
		if index, lag := n.archive.getStatus(); err == nil {
			service.AddArchiveFinding(status, index > 0 && lag < archiveTimeout)
			service.AddIncompleteArchiveFinding(status, n.archive.countMissingSegments())
		}
		return status, err
	}}
}

// getStatus is service.Service.GetStatus. The caller may set fields of the result, and must not modify their elements.
func (r *statusRunner) getStatus(ctx context.Context, findingLimit uint32) (*rpc.GetStatusResponse, error) {
	r.mutex.Lock()
	if r.next == nil {
		r.next = &statusRun{done: make(chan struct{})}
	}
	if !r.isRunning {
		r.isRunning = true
		go r.serveCallers()
	}
	run := r.next
	r.mutex.Unlock()
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-run.done:
	}
	if run.err != nil {
		return nil, run.err
	}
	return limitStatus(run.status, findingLimit), nil
}

func (r *statusRunner) serveCallers() {
	for run := r.takeNext(); run != nil; run = r.takeNext() {
		start := time.Now()
		run.status, run.err = r.compute()
		close(run.done)
		time.Sleep(min(statusPauseFactor*time.Since(start), maxStatusPause))
	}
}

func (r *statusRunner) takeNext() (run *statusRun) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	run, r.next, r.isRunning = r.next, nil, r.next != nil
	return run
}

// limitStatus returns a shallow copy of status with up to limit collectors, and as many findings of each kind.
func limitStatus(status *rpc.GetStatusResponse, limit uint32) *rpc.GetStatusResponse {
	limited := &rpc.GetStatusResponse{}
	for field, value := range status.ProtoReflect().Range {
		limited.ProtoReflect().Set(field, value)
	}
	limited.Findings, limited.Collectors = nil, status.Collectors[:min(uint32(len(status.Collectors)), limit)]
	counts := map[string]uint32{}
	for _, finding := range status.Findings {
		if counts[finding.Kind]++; counts[finding.Kind] <= limit {
			limited.Findings = append(limited.Findings, finding)
		}
	}
	return limited
}
