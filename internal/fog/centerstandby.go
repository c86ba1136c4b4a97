package fog

// A center node fails most visibly at a cutoff, when all of its fog nodes turn to the others at once. Their
// handshakes would then take longer than their totals, so each fog node connects to its next center node beforehand.
// See journal/bursts-at-full-size.md.

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"google.golang.org/grpc/connectivity"
)

// upkeepDelayFactor times the hedge delay is the mean time between two attempts to reach a center node that
// no exchange needs.
const upkeepDelayFactor = 5

// redialPacer delays the connection attempts to a stopped center node while another one answers.
type redialPacer struct {
	meanDelay time.Duration

	mutex sync.Mutex
	// failure is closed by the next exchange that fails. It is nil unless the last one has succeeded.
	failure chan struct{}
}

// drawDelay spreads the fog nodes that have lost a center node at the same instant.
func (r *redialPacer) drawDelay() time.Duration { return r.meanDelay/2 + rand.N(r.meanDelay) }

func (r *redialPacer) recordExchange(isSuccess bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if isSuccess && r.failure == nil {
		r.failure = make(chan struct{})
	} else if !isSuccess && r.failure != nil {
		close(r.failure)
		r.failure = nil
	}
}

func (r *redialPacer) awaitRedial(ctx context.Context) {
	r.mutex.Lock()
	failure := r.failure
	r.mutex.Unlock()
	if failure == nil {
		return
	}
	select {
	case <-failure:
	case <-time.After(r.drawDelay()):
	case <-ctx.Done():
	}
}

// scheduleUpkeep runs upkeep later, so that its handshake follows the burst in which a center node has failed.
func (p *CenterPool) scheduleUpkeep() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.upkeep == nil && !p.isClosed && (p.preferredIndex != 0 || p.getSuccessor().GetState() == connectivity.Idle) {
		p.upkeep = time.AfterFunc(p.pacer.drawDelay(), p.runUpkeep)
	}
}

// runUpkeep connects to the successor of the preferred member, and returns to a first member that has restarted. One
// that has failed without stopping may answer polls and still fail requests, so that return waits for returnDelay.
func (p *CenterPool) runUpkeep() {
	p.mutex.Lock()
	p.getSuccessor().Connect()
	first := p.conns[p.order[0]]
	p.hasFirstStopped = p.hasFirstStopped || first.GetState() != connectivity.Ready
	isReturnDue := p.preferredIndex != 0 && p.hasFirstStopped
	if p.mutex.Unlock(); isReturnDue {
		p.probeReturn(first)
	}
	p.mutex.Lock()
	p.upkeep = nil
	p.mutex.Unlock()
	p.scheduleUpkeep()
}

// getSuccessor returns the member that follows the preferred one. The caller holds the mutex.
func (l *centerList) getSuccessor() centerConn {
	return l.conns[l.order[(l.preferredIndex+1)%len(l.order)]]
}
