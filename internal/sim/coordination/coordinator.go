// Package coordination lets the hosts of one simulation agree on its data and
// its phases. Hosts exchange credentials, readiness and times, never commands:
// what a host does follows from its own command line and scenario file.
package coordination

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"time"
)

// Kind names a request.
type Kind string

// The barriers, in order. Each answers once every meter host, or for Started
// every host, has sent it. Other hosts may send it to wait.
const (
	Started  Kind = "started"
	Placed   Kind = "placed"
	Enrolled Kind = "enrolled"
	Serving  Kind = "serving"
	Ready    Kind = "ready"
	Settled  Kind = "settled"
	Finished Kind = "finished"
)

// Lock waits until no other host holds the run's lock, and Unlock releases it. The center rejects a change that
// another has overtaken, so hosts that applied theirs at the same time would mostly retry.
const (
	Lock   Kind = "lock"
	Unlock Kind = "unlock"
)

// The requests that do not wait for other hosts.
const (
	// Join asks for the host's data. A restarted or replaced host repeats it.
	Join Kind = "join"
	// FindLeader asks which center node a fault on the leader hits.
	FindLeader Kind = "find_leader"
	// Abort fails every barrier that is not open.
	Abort Kind = "abort"
)

// Request is a message from a host to the coordinator. It is idempotent.
type Request struct {
	Kind Kind
	Host string
	// Fingerprint identifies the scenario and the host lists.
	Fingerprint string
	FaultIndex  int
	Reason      string
}

// Response answers a Request.
type Response struct {
	// OpenTime is when the barrier opened. For Join it is that of Ready, or zero.
	OpenTime time.Time
	Data     json.RawMessage `json:",omitempty"`
	// HasStarted is true if the joining host has sent Started before.
	HasStarted bool
	Leader     int
}

// Caller is a Coordinator, or a Client of one.
type Caller interface {
	Call(ctx context.Context, request Request) (Response, error)
}

// Config holds the parameters of NewCoordinator.
type Config struct {
	Fingerprint          string
	AllHosts, MeterHosts []string
	// GetData returns Response.Data for a host.
	GetData    func(host string) ([]byte, error)
	FindLeader func() (int, error)
}

// Coordinator holds the shared state of a run, on the first meter host.
type Coordinator struct {
	config   Config
	aborted  context.Context
	abort    context.CancelCauseFunc
	mutex    sync.Mutex
	barriers map[Kind]*barrier
	leaders  map[int]func() (int, error)
	// lockHolder is empty while no host holds the lock. unlocked is closed when it releases that.
	lockHolder string
	unlocked   chan struct{}
}

type barrier struct {
	absentHosts []string
	openTime    time.Time
	opened      chan struct{}
}

// NewCoordinator returns a Coordinator whose barriers are closed.
func NewCoordinator(config Config) *Coordinator {
	c := &Coordinator{config: config, barriers: map[Kind]*barrier{}, leaders: map[int]func() (int, error){}}
	c.aborted, c.abort = context.WithCancelCause(context.Background())
	for _, kind := range []Kind{Started, Placed, Enrolled, Serving, Ready, Settled, Finished} {
		c.barriers[kind] = &barrier{absentHosts: slices.Clone(config.MeterHosts), opened: make(chan struct{})}
	}
	c.barriers[Started].absentHosts = slices.Clone(config.AllHosts)
	return c
}

// Call implements Caller.
func (c *Coordinator) Call(ctx context.Context, request Request) (response Response, err error) {
	switch {
	case request.Fingerprint != c.config.Fingerprint:
		err = fmt.Errorf("host %q has another scenario, scheme or host list than the first meter host", request.Host)
	case request.Kind == Join:
		c.mutex.Lock()
		response.HasStarted = !slices.Contains(c.barriers[Started].absentHosts, request.Host)
		response.OpenTime = c.barriers[Ready].openTime
		c.mutex.Unlock()
		response.Data, err = c.config.GetData(request.Host)
	case request.Kind == FindLeader:
		c.mutex.Lock()
		if c.leaders[request.FaultIndex] == nil {
			c.leaders[request.FaultIndex] = sync.OnceValues(c.config.FindLeader)
		}
		findLeader := c.leaders[request.FaultIndex]
		c.mutex.Unlock()
		response.Leader, err = findLeader()
	case request.Kind == Lock:
		err = c.acquireLock(ctx, request.Host)
	case request.Kind == Unlock:
		c.releaseLock(request.Host)
	case request.Kind == Abort:
		c.abort(fmt.Errorf("host %q ended the run: %s", request.Host, request.Reason))
	case c.barriers[request.Kind] != nil:
		response.OpenTime, err = c.waitAtBarrier(ctx, c.barriers[request.Kind], request.Host)
	default:
		err = fmt.Errorf("request kind %q is unknown", request.Kind)
	}
	return response, err
}

// ListAbsentHosts returns the hosts for which a barrier waits.
func (c *Coordinator) ListAbsentHosts(kind Kind) []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.barriers[kind].absentHosts)
}

func (c *Coordinator) waitAtBarrier(ctx context.Context, b *barrier, host string) (time.Time, error) {
	c.mutex.Lock()
	b.absentHosts = slices.DeleteFunc(b.absentHosts, func(absent string) bool { return absent == host })
	if len(b.absentHosts) == 0 && b.openTime.IsZero() {
		b.openTime = time.Now().Round(0)
		close(b.opened)
	}
	c.mutex.Unlock()
	select {
	case <-b.opened:
		return b.openTime, nil
	case <-c.aborted.Done():
		return time.Time{}, context.Cause(c.aborted)
	case <-ctx.Done():
		return time.Time{}, context.Cause(ctx)
	}
}
