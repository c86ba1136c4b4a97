package centerclient

import (
	"time"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

// Kind is the type of an operation.
type Kind uint8

// The kinds.
const (
	GetState Kind = iota
	GetConfig
	GetFrozen
	LocateMeter
	Lead
	Count
	Freeze
	Publish
	SetDiagnosis
	CheckDiagnostic
	StoreEpochKey
	StoreAddresses
	StoreCapabilities
	GetCapabilities
)

func (k Kind) isPerMeter() bool {
	return k == StoreEpochKey || k == StoreCapabilities || k == LocateMeter
}

// Key identifies an operation that is in flight at most once.
type Key struct {
	Kind Kind
	// Subject is an interval, a slot, an epoch or a check, if the kind has one.
	Subject uint32
	// IsBacklog makes the operation wait for room in the backlog window. It is not part of the identity.
	IsBacklog bool
}

// Operations holds the operations of one neighborhood or mesh. None is retried automatically: the owner calls
// Request again for as long as its state needs the operation.
type Operations struct {
	client *Client
	// inFlight includes those that are queued. It may have one for each meter, so no step visits it.
	inFlight map[Key]bool
	// retryAt is the earliest time at which each finished one may be repeated.
	retryAt map[Key]time.Duration
	// perMeterCount is the number of keys in both maps whose kind isPerMeter.
	perMeterCount *int
}

// NewOperations returns an empty set of operations.
func (c *Client) NewOperations() Operations {
	return Operations{client: c, inFlight: map[Key]bool{}, retryAt: map[Key]time.Duration{}, perMeterCount: new(0)}
}

// Count returns the number of operations that are in flight or wait for their retry delay. It omits
// those of single meters, so that they exhaust no limit on the operations for totals.
func (o Operations) Count() int { return len(o.inFlight) + len(o.retryAt) - *o.perMeterCount }

// Request queues the result of build, unless key is in flight or waits for its retry delay, or the backlog window is
// full. handle gets the result if the exchange succeeds.
func (o Operations) Request(key Key, build func() *rpc.Operation, handle func(*rpc.Result)) {
	c, queuedAt, isBacklog := o.client, o.client.Timer.Now, key.IsBacklog
	key.IsBacklog = false
	if _, found := o.retryAt[key]; found || o.inFlight[key] || isBacklog && !c.backlog.admitOperation() {
		return
	}
	if o.inFlight[key] = true; key.Kind.isPerMeter() {
		*o.perMeterCount++
	}
	c.Enqueue(build(), func(result *rpc.Result) {
		now := c.Timer.Now
		if isBacklog {
			c.backlog.finishOperation(result != nil, now-queuedAt, c.Delays.StallTimeout+3*c.minRoundTrip)
		}
		delete(o.inFlight, key)
		if o.retryAt[key] = now; result == nil {
			return
		}
		if result.Code == rpc.Code_CODE_INVALID {
			c.Logger.Error("center refused an operation", "detail", result.Detail)
		}
		o.retryAt[key] += c.getRetryDelay(result.Code)
		handle(result)
	})
}

// getRetryDelay is never 0, because a read may be stale, and repeating it at once could loop.
func (c *Client) getRetryDelay(code rpc.Code) time.Duration {
	switch code {
	case rpc.Code_CODE_INVALID:
		return c.Delays.CenterRetry + c.Delays.StallTimeout
	case rpc.Code_CODE_TOO_EARLY, rpc.Code_CODE_NOT_ASSIGNED:
		return c.Delays.CenterRetry + c.Delays.Heartbeat
	default:
		return c.Delays.CenterRetry
	}
}

// ExpireRetries permits the operations whose retry delay has passed. Call it in every step.
func (o Operations) ExpireRetries() {
	if len(o.retryAt) == 0 { // Even the iterator of an empty map has a setup cost.
		return
	}
	for key, retryAt := range o.retryAt {
		if !o.client.Timer.WaitUntil(retryAt) {
			delete(o.retryAt, key)
			if o.client.revision++; key.Kind.isPerMeter() {
				*o.perMeterCount--
			}
		}
	}
}
