// Package centerclient is a fog node's side of its exchanges with the center: registration, batched operations,
// retries, the failure detector and the center's clock. It does no I/O.
package centerclient

import (
	"log/slog"
	"time"

	"fogsum.example/fogsum/internal/fog/tuning"
	"fogsum.example/fogsum/internal/fog/wakeup"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

const (
	maxExchangesInFlight     = 4
	maxOperationsPerExchange = 256
	maxConfigsPerExchange    = 6
	// maxRoundTrip bounds a sample, so that one stall does not lengthen GetTimeout for long.
	maxRoundTrip = 2 * time.Second
)

// Config identifies the node to the center.
type Config struct {
	Node uint32
	// Version is the software version that the node reports when it registers.
	Version string
	Delays  tuning.Delays
	Timer   *wakeup.Timer
	Logger  *slog.Logger
}

// Client batches the operations of all neighborhoods and meshes of one node.
type Client struct {
	Config
	session
	// ReplicaCertificates is sent in each registration.
	ReplicaCertificates []*rpc.ReplicaCertificate

	clock  clock
	lastID uint64
	// revision counts the finished exchanges and the expired retry delays.
	revision uint64
}

// session is the state that a new registration discards.
type session struct {
	// incarnation is 0 until the center has registered the node.
	incarnation       uint64
	assignmentVersion uint64

	queue, configQueue []queuedOperation
	measurements       []*rpc.LinkMeasurement
	clockNotices       []*rpc.ClockNotice
	inFlight           map[uint64]pendingExchange
	inFlightCounts     [exchangeKindCount]int
	backlog            backlogWindow
	bulk               bulkLane
	// No exchange is sent before retryAt. failureCount is the number of consecutive failed exchanges.
	retryAt      time.Duration
	failureCount int
	pollAt       time.Duration

	roundTrip time.Duration
	// minRoundTrip is the minimum since the last idle poll. It excludes the queue that a backlog causes.
	minRoundTrip time.Duration
	// waitingSince is the time since which a response has been outstanding, or wakeup.Never.
	waitingSince time.Duration
	// busyTime is the delay that the last response has announced. It precedes waitingSince.
	busyTime time.Duration
	// clusterVersion is the highest in any response to this incarnation, or 0.
	clusterVersion clusterversion.Version
	// respondedAt is the time of the last response, and recoveredAt that of the last one that ended an outage.
	respondedAt, recoveredAt time.Duration
}

func newSession() session {
	return session{
		inFlight: map[uint64]pendingExchange{}, waitingSince: wakeup.Never, recoveredAt: -wakeup.Never / 2,
		backlog: backlogWindow{size: minBacklogWindow}, minRoundTrip: maxRoundTrip,
	}
}

// New returns a client that registers with its first exchange.
func New(config Config) *Client { return &Client{Config: config, session: newSession()} }

// GetIncarnation returns the number under which the center has registered the node, or 0.
func (c *Client) GetIncarnation() uint64 { return c.incarnation }

// GetClusterVersion returns the highest version in any response to this incarnation, or 0.
func (c *Client) GetClusterVersion() clusterversion.Version { return c.clusterVersion }

// GetRevision returns a number that changes whenever Operations.Request may accept a key that it has refused.
func (c *Client) GetRevision() uint64 { return c.revision }

// IsRegistered reports whether the node has an incarnation.
func (c *Client) IsRegistered() bool { return c.incarnation != 0 }

// GetRoundTrip returns the estimated round trip to the center.
func (c *Client) GetRoundTrip() time.Duration { return c.roundTrip }

// GetResponseTime returns the time of the last response.
func (c *Client) GetResponseTime() time.Duration { return c.respondedAt }

// GetTimeout returns the time without a response after which the center counts as unreachable.
func (c *Client) GetTimeout() time.Duration { return c.Delays.StallTimeout + 3*c.roundTrip }

// IsUnreachable reports whether a response has been outstanding for GetTimeout.
func (c *Client) IsUnreachable() bool { return c.Timer.Now-c.GetTimeout() >= c.waitingSince }

// HasJustRecovered reports whether an outage ended within GetTimeout, so that other nodes may not have retried yet.
func (c *Client) HasJustRecovered() bool { return c.Timer.Now < c.recoveredAt+c.GetTimeout() }

// RequestPoll fetches the assignment and the center's time soon.
func (c *Client) RequestPoll() { c.pollAt = 0 }

// LimitPollDelay makes the next poll follow the last response within delay.
func (c *Client) LimitPollDelay(delay time.Duration) { c.pollAt = min(c.pollAt, c.respondedAt+delay) }

// HandleResume restarts the timeout after a pause of the process, in which no response could be read.
func (c *Client) HandleResume() {
	if c.RequestPoll(); c.waitingSince != wakeup.Never {
		c.waitingSince = max(c.waitingSince, c.Timer.Now)
	}
}

// Enqueue queues an operation that has no Key. finish gets its result, or nil if the exchange fails.
func (c *Client) Enqueue(operation *rpc.Operation, finish func(*rpc.Result)) {
	queue := &c.queue
	if operation.GetGetConfig() != nil {
		queue = &c.configQueue
	} else if operation.IsBulk() {
		queue = &c.bulk.queue
	}
	*queue = append(*queue, queuedOperation{operation, finish})
}

// AddMeasurement sends measurement with the next exchange. It is lost if that exchange fails.
func (c *Client) AddMeasurement(measurement *rpc.LinkMeasurement) {
	c.measurements = append(c.measurements, measurement)
	c.RequestPoll()
}
