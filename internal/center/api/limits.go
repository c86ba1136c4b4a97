package api

// Queries share a process with publication. These limits bound what they take from it:
//
//   - A request reads and encodes only while it holds one of its pool's workers,
//     and each of the two pools has a quarter of the processors.
//   - It gives its worker up while it waits for the network, and between scans, so
//     a slow or long request starves no other.
//   - A query gets no worker during a burst of publication.
//   - A request beyond a pool's capacity is refused at once, which bounds memory.

import (
	"context"
	"net/http"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// The concurrent requests of a node. One token may use half of each.
	maxQueries      = 32
	maxFeedRequests = 256

	// maxConnections applies once to those that have presented a token, and once to the others.
	maxConnections          = 1024
	maxStreamsPerConnection = 64
	maxHeaderSize           = 64 << 10
	// An unknown token costs a barrier, which sends messages to other nodes.
	unknownTokensPerSecond = 10

	defaultPageRows     = 5000
	maxPageRows         = 50000
	maxIncludedPageRows = 500
	maxFeedPageRows     = 5000

	maxFeedWait    = 30 * time.Second
	barrierTimeout = 3 * time.Second
	// readTimeout bounds the TLS handshake, and each request with its body.
	readTimeout = 10 * time.Second
	idleTimeout = 2 * time.Minute
	// writeTimeout is the time in which a client must accept one write.
	writeTimeout = time.Minute
	// writeSize is the size of one write.
	writeSize = 256 << 10
)

// pool bounds the number and the processor time of one class of requests.
type pool struct {
	capacity int
	// workers is acquired in first-in, first-out order.
	workers *semaphore.Weighted
	// yield, unless nil, is called before each wait for a worker.
	yield func(context.Context)

	mutex        sync.Mutex
	activeCount  int
	countByToken map[string]int
}

func newPool(capacity int, yield func(context.Context)) *pool {
	workerCount := max(1, runtime.GOMAXPROCS(0)/4)
	return &pool{
		capacity: capacity, yield: yield, workers: semaphore.NewWeighted(int64(workerCount)),
		countByToken: map[string]int{},
	}
}

// lease is one request's share of a pool.
type lease struct {
	pool      *pool
	tokenName string
	hasWorker bool
}

func (p *pool) acquireLease(tokenName string) (*lease, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.activeCount >= p.capacity || p.countByToken[tokenName] >= p.capacity/2 {
		return nil, newError(http.StatusTooManyRequests, "too_many_requests",
			"a center node serves at most %d such requests at once, and %d for one token", p.capacity, p.capacity/2)
	}
	p.activeCount++
	p.countByToken[tokenName]++
	return &lease{pool: p, tokenName: tokenName}, nil
}

// acquireWorker waits for a worker, behind every request that is already waiting.
func (l *lease) acquireWorker(ctx context.Context) error {
	l.releaseWorker()
	if l.pool.yield != nil {
		l.pool.yield(ctx)
	}
	err := l.pool.workers.Acquire(ctx, 1)
	l.hasWorker = err == nil
	return err
}

func (l *lease) releaseWorker() {
	if l.hasWorker {
		l.pool.workers.Release(1)
		l.hasWorker = false
	}
}

func (l *lease) close() {
	l.releaseWorker()
	l.pool.mutex.Lock()
	defer l.pool.mutex.Unlock()
	l.pool.activeCount--
	if l.pool.countByToken[l.tokenName]--; l.pool.countByToken[l.tokenName] == 0 {
		delete(l.pool.countByToken, l.tokenName)
	}
}
