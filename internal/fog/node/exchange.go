package node

import (
	"time"

	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

const maxCenterRoundTrip = 2 * time.Second

type operationKind uint8

const (
	operationGetState operationKind = iota
	operationGetConfig
	operationGetFrozen
	operationLocateMeter
	operationLead
	operationCount
	operationFreeze
	operationPublish
	operationSetDiagnosis
	operationCheckDiagnostic
	operationStoreEpochKey
	operationStoreAddresses
	operationStoreCapabilities
)

// operationKey identifies an operation that is in flight at most once.
type operationKey struct {
	kind operationKind
	// subject is an interval, a slot, an epoch or a check, if the kind has one.
	subject uint32
}

// operations holds the operations of one group or mesh. None is retried by itself: its
// owner asks again for as long as its state calls for the operation.
type operations struct {
	node *Node
	// retryAt is the earliest time at which each may be repeated.
	retryAt map[operationKey]time.Duration
}

func newOperations(n *Node) operations {
	return operations{node: n, retryAt: map[operationKey]time.Duration{}}
}

// request queues the result of build, unless key is in flight or waits for a retry, or window is full.
// window may be nil. handle gets the result, if the exchange succeeds.
func (o operations) request(
	key operationKey, window *backlogWindow, build func() *rpc.Operation, handle func(*rpc.Result),
) {
	n, queuedAt := o.node, o.node.now
	if _, found := o.retryAt[key]; found || window != nil && !window.admitOperation() {
		return
	}
	o.retryAt[key] = never
	queue := &n.center.queue
	if key.kind == operationGetConfig {
		queue = &n.center.configQueue
	}
	*queue = append(*queue, queuedOperation{operation: build(), finish: func(result *rpc.Result) {
		if window != nil {
			window.finishOperation(result != nil, n.now-queuedAt, n.tuning.stallTimeout+3*n.center.minRoundTrip)
		}
		if o.retryAt[key] = n.now; result == nil {
			return
		}
		// A read may be stale, so repeating it at once could loop.
		switch o.retryAt[key] += n.tuning.centerRetry; result.Code {
		case rpc.Code_CODE_INVALID:
			n.Logger.Error("center refused an operation", "detail", result.Detail)
			o.retryAt[key] += n.tuning.stallTimeout
		case rpc.Code_CODE_TOO_EARLY, rpc.Code_CODE_NOT_ASSIGNED:
			o.retryAt[key] += n.tuning.heartbeat
		default:
		}
		handle(result)
	}})
}

// expireRetries permits the operations whose retry delay has passed.
func (o operations) expireRetries() {
	// Every step calls this for every group, and even an empty map's iterator has a setup cost.
	if len(o.retryAt) == 0 {
		return
	}
	for key, retryAt := range o.retryAt {
		if retryAt <= o.node.now {
			delete(o.retryAt, key)
		} else {
			o.node.wakeBy(retryAt)
		}
	}
}

type queuedOperation struct {
	operation *rpc.Operation
	// finish gets nil if the exchange has failed.
	finish func(*rpc.Result)
}

type exchangeKind uint8

const (
	exchangeOperations exchangeKind = iota
	// Configs can be slow to compute, so they travel in an exchange of their own.
	exchangeConfigs
	exchangePoll
	exchangeKindCount
)

type pendingExchange struct {
	kind       exchangeKind
	operations []queuedOperation
	sentAt     time.Duration
	// isIdlePoll marks a poll that was sent with no exchange in flight, and so measures the path alone.
	isIdlePoll bool
}

// centerClient batches the operations of all groups and meshes.
type centerClient struct {
	queue, configQueue []queuedOperation
	// measurements travel with the next exchange, and are lost if it fails.
	measurements    []*rpc.LinkMeasurement
	inFlight        map[uint64]pendingExchange
	inFlightCounts  [exchangeKindCount]int
	lastID          uint64
	pollAt, retryAt time.Duration
	// failureCount is the number of consecutive failed exchanges.
	failureCount int
	roundTrip    time.Duration
	// minRoundTrip is the minimum since the last idle poll. It excludes the queue that backlog causes.
	minRoundTrip time.Duration
	// waitingSince is the time since which a response has been outstanding, or never.
	waitingSince time.Duration
	respondedAt  time.Duration
	// recoveredAt is the last time at which the center stopped being unreachable.
	recoveredAt time.Duration
	// wallOrigin is the clock's as of the last response.
	wallOrigin time.Time
	// clusterVersion is the highest in any response to this incarnation, or 0.
	clusterVersion clusterversion.Version
	// redirectDueAt limits the rate of redirectMeter.
	redirectDueAt time.Duration
	backlog       backlogWindow
}

func newCenterClient() centerClient {
	return centerClient{
		inFlight: map[uint64]pendingExchange{}, waitingSince: never, recoveredAt: -never / 2,
		backlog: backlogWindow{size: minBacklogWindow}, minRoundTrip: maxCenterRoundTrip,
	}
}

// requestPoll fetches the assignment and the center's time soon.
func (c *centerClient) requestPoll() { c.pollAt = 0 }

func (c *centerClient) restartWait(now time.Duration) {
	if c.requestPoll(); c.waitingSince != never {
		c.waitingSince = now
	}
}

func (n *Node) getCenterTimeout() time.Duration { return n.tuning.stallTimeout + 3*n.center.roundTrip }

func (n *Node) isCenterUnreachable() bool { return n.now-n.getCenterTimeout() >= n.center.waitingSince }

// emitExchanges sends the queued operations, or a poll if that is due.
func (n *Node) emitExchanges() {
	c := &n.center
	defer func() {
		if c.waitingSince != never && !n.isCenterUnreachable() {
			n.wakeBy(c.waitingSince + n.getCenterTimeout())
		}
	}()
	if n.now < c.retryAt {
		n.wakeBy(c.retryAt)
		return
	}
	if len(c.configQueue) > 0 && c.inFlightCounts[exchangeConfigs] == 0 {
		c.configQueue = n.sendExchange(exchangeConfigs, c.configQueue, maxConfigsPerExchange)
	}
	for len(c.queue) > 0 && c.inFlightCounts[exchangeOperations] < maxExchangesInFlight {
		c.queue = n.sendExchange(exchangeOperations, c.queue, maxOperationsPerExchange)
	}
	if c.inFlightCounts[exchangePoll] > 0 {
		return
	}
	pollAt := max(c.pollAt, c.respondedAt+n.tuning.centerRetry)
	if c.waitingSince != never {
		// A center that is only busy answers a poll at once, and so does not count as unreachable.
		pollAt = min(pollAt, c.waitingSince+n.getCenterTimeout()/3)
	}
	if n.now >= pollAt || n.incarnation == 0 {
		n.sendExchange(exchangePoll, nil, 0)
	} else {
		n.wakeBy(pollAt)
	}
}

// sendExchange sends up to limit operations of queue, and returns the others.
func (n *Node) sendExchange(kind exchangeKind, queue []queuedOperation, limit int) []queuedOperation {
	c := &n.center
	request := &rpc.ExchangeRequest{
		Incarnation: n.incarnation, AssignmentVersion: n.assignmentVersion,
		NowUnixMs: n.clock.wallOrigin.Add(n.now).UnixMilli(),
	}
	if n.incarnation == 0 {
		request.Version = clusterversion.DescribeProgram(n.Version)
	}
	request.Measurements, c.measurements = c.measurements, nil
	count := min(len(queue), limit)
	for _, queued := range queue[:count] {
		request.Operations = append(request.Operations, queued.operation)
	}
	c.lastID++
	c.inFlight[c.lastID] = pendingExchange{
		kind: kind, operations: queue[:count:count], sentAt: n.now,
		isIdlePoll: kind == exchangePoll && len(c.inFlight) == 0,
	}
	c.inFlightCounts[kind]++
	c.pollAt, c.waitingSince = n.now+n.tuning.idlePeriod, min(c.waitingSince, n.now)
	n.output.Exchanges = append(n.output.Exchanges, Exchange{ID: c.lastID, Request: request})
	return queue[count:]
}

// HandleExchange processes the center's response to the Exchange with the given
// id. A nil response means that it failed, and may or may not have been applied.
func (n *Node) HandleExchange(id uint64, response *rpc.ExchangeResponse) {
	c := &n.center
	exchange, found := c.inFlight[id]
	if !found {
		return
	}
	delete(c.inFlight, id)
	c.inFlightCounts[exchange.kind]--
	switch {
	case response.GetStaleIncarnation():
		n.Logger.Warn("incarnation is stale, registering again", "incarnation", n.incarnation)
		n.resetRegistration()
	case response == nil || len(response.Results) != len(exchange.operations):
		backoff := n.tuning.centerRetry << min(c.failureCount/2, 4)
		// The node number spreads the fleet's retries over the backoff.
		c.retryAt = n.now + backoff/2 + backoff*time.Duration(n.Node%16)/32
		c.failureCount++
		c.waitingSince = min(c.waitingSince, n.now)
		for _, queued := range exchange.operations {
			queued.finish(nil)
		}
	default:
		n.handleResponse(exchange, response)
	}
}

func (n *Node) handleResponse(exchange pendingExchange, response *rpc.ExchangeResponse) {
	c := &n.center
	if n.isCenterUnreachable() && n.incarnation != 0 {
		c.recoveredAt = n.now
	}
	c.failureCount, c.retryAt, c.respondedAt, c.waitingSince = 0, 0, n.now, never
	if len(c.inFlight) > 0 {
		c.waitingSince = n.now
	}
	// The estimate falls at once and rises slowly, because work and queues only add delay.
	sample := min(n.now-exchange.sentAt, maxCenterRoundTrip)
	if exchange.isIdlePoll || sample < c.minRoundTrip {
		c.minRoundTrip = sample
	}
	if n.incarnation == 0 || sample < c.roundTrip {
		c.roundTrip = sample
	} else if exchange.kind == exchangePoll {
		c.roundTrip += (sample - c.roundTrip) / 4
	}
	n.clock.addSample(time.UnixMilli(response.NowUnixMs), exchange.sentAt, n.now)
	if n.clock.origin.Sub(n.clock.wallOrigin).Abs() > n.tuning.stallTimeout {
		// One of the two clocks is wrong, and may be corrected at any time.
		c.pollAt = min(c.pollAt, n.now+n.tuning.stallTimeout)
	}
	if n.incarnation == 0 {
		n.incarnation, n.peers = response.Incarnation, nil
		n.Logger.Info("registered", "incarnation", n.incarnation)
	}
	c.clusterVersion = max(c.clusterVersion, clusterversion.Decode(response.ClusterVersion))
	if response.Assignment.GetVersion() > n.assignmentVersion {
		n.applyAssignment(response.Assignment)
	}
	for index, queued := range exchange.operations {
		queued.finish(response.Results[index])
	}
	n.recordConfigCheck(exchange.sentAt)
}

// resetRegistration forgets everything but the store.
func (n *Node) resetRegistration() {
	for _, m := range n.meshes {
		m.resign()
	}
	n.incarnation, n.assignmentVersion = 0, 0
	n.meshes, n.groups, n.peers = nil, nil, nil
	clear(n.relayGroups)
	lastID := n.center.lastID
	n.center = newCenterClient()
	n.center.lastID, n.center.retryAt = lastID, n.now+n.tuning.centerRetry
}
