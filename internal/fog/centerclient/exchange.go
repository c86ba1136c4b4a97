package centerclient

import (
	"time"

	"fogsum.example/fogsum/internal/fog/wakeup"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// Exchange is a request to the center. Exactly one Client.HandleResponse must follow.
type Exchange struct {
	ID      uint64
	Request *rpc.ExchangeRequest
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
	exchangeBulk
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

// TakeExchanges returns the exchanges for the queued operations, and a poll if that is due. Call it in every step.
func (c *Client) TakeExchanges() (exchanges []Exchange) {
	defer func() {
		if c.waitingSince != wakeup.Never && !c.IsUnreachable() {
			c.Timer.WakeBy(c.waitingSince + c.GetTimeout())
		}
	}()
	if c.Timer.WaitUntil(c.retryAt) {
		return exchanges
	}
	if len(c.configQueue) > 0 && c.inFlightCounts[exchangeConfigs] == 0 {
		operations := takeOperations(&c.configQueue, maxConfigsPerExchange)
		exchanges = append(exchanges, c.startExchange(exchangeConfigs, operations))
	}
	for len(c.queue) > 0 && c.inFlightCounts[exchangeOperations] < maxExchangesInFlight {
		operations := takeOperations(&c.queue, maxOperationsPerExchange)
		exchanges = append(exchanges, c.startExchange(exchangeOperations, operations))
	}
	if len(c.bulk.queue) > 0 && c.inFlightCounts[exchangeBulk] == 0 && !c.Timer.WaitUntil(c.bulk.getSendTime()) {
		operations := takeOperations(&c.bulk.queue, maxOperationsPerExchange)
		exchanges = append(exchanges, c.startExchange(exchangeBulk, operations))
	}
	if c.inFlightCounts[exchangePoll] > 0 {
		return exchanges
	}
	pollAt := max(c.pollAt, c.respondedAt+c.Delays.CenterRetry)
	if c.waitingSince != wakeup.Never {
		// A center that is only busy answers a poll at once, and so does not count as unreachable.
		pollAt = min(pollAt, c.waitingSince+c.GetTimeout()/3)
	}
	if c.Timer.Now >= pollAt || c.incarnation == 0 {
		exchanges = append(exchanges, c.startExchange(exchangePoll, nil))
	} else {
		c.Timer.WakeBy(pollAt)
	}
	return exchanges
}

// takeOperations removes up to limit operations from queue.
func takeOperations(queue *[]queuedOperation, limit int) (taken []queuedOperation) {
	count := min(len(*queue), limit)
	taken, *queue = (*queue)[:count:count], (*queue)[count:]
	return taken
}

func (c *Client) startExchange(kind exchangeKind, operations []queuedOperation) Exchange {
	request := &rpc.ExchangeRequest{
		Incarnation: c.incarnation, AssignmentVersion: c.assignmentVersion,
		NowUnixMs: c.clock.wallOrigin.Add(c.Timer.Now).UnixMilli(), MayDefer: kind == exchangeBulk,
		MetersUnixMs: c.clock.takeMetersUnixMs(c.Timer.Now),
	}
	if c.incarnation == 0 {
		request.Version, request.ReplicaCertificates = clusterversion.DescribeProgram(c.Version), c.ReplicaCertificates
	}
	request.Measurements, c.measurements = c.measurements, nil
	request.ClockNotices, c.clockNotices = c.clockNotices, nil
	for _, queued := range operations {
		request.Operations = append(request.Operations, queued.operation)
	}
	c.lastID++
	c.inFlight[c.lastID] = pendingExchange{
		kind: kind, operations: operations, sentAt: c.Timer.Now,
		isIdlePoll: kind == exchangePoll && len(c.inFlight) == 0,
	}
	c.inFlightCounts[kind]++
	c.pollAt, c.waitingSince = c.Timer.Now+c.Delays.IdlePeriod, min(c.waitingSince, c.Timer.Now+c.busyTime)
	return Exchange{ID: c.lastID, Request: request}
}

// Response is what the node must apply of one response, in the order of the fields. It then calls Finish, so that
// the operations' handlers see the new assignment.
type Response struct {
	// IsIncarnationStale means that the client registers again, and that the node must discard its assignment.
	IsIncarnationStale bool
	// IsRegistration means that the node has just got its incarnation.
	IsRegistration bool
	// Assignment is nil unless it is newer than the last one.
	Assignment *rpc.Assignment
	// IsSuccess means that the assignment was current at SentAt.
	IsSuccess bool
	SentAt    time.Duration

	operations []queuedOperation
	results    []*rpc.Result
}

// HandleResponse processes the center's response to the Exchange with the given id. A nil response means that the
// exchange failed, and may or may not have been applied.
func (c *Client) HandleResponse(id uint64, response *rpc.ExchangeResponse) Response {
	exchange, found := c.inFlight[id]
	if !found {
		return Response{}
	}
	delete(c.inFlight, id)
	c.inFlightCounts[exchange.kind]--
	c.revision++
	if exchange.kind == exchangeBulk && response != nil {
		c.bulk.handleResponse(response, exchange.operations, c.Timer.Now, c.Delays.CenterRetry)
		if response.IsDeferred {
			exchange.operations = nil
		}
	}
	switch {
	case response.GetStaleIncarnation():
		c.Logger.Warn("incarnation is stale, registering again", "incarnation", c.incarnation)
		c.session = newSession()
		c.retryAt = c.Timer.Now + c.Delays.CenterRetry
		return Response{IsIncarnationStale: true}
	case response == nil || len(response.Results) != len(exchange.operations):
		c.recordFailure()
		return Response{operations: exchange.operations}
	}
	c.busyTime = min(time.Duration(response.BusyMs)*time.Millisecond, c.Delays.MaxBusyTime)
	c.recordSuccess(exchange, time.UnixMilli(response.NowUnixMs))
	c.clusterVersion = max(c.clusterVersion, clusterversion.Decode(response.ClusterVersion))
	accepted := Response{
		IsRegistration: c.incarnation == 0, IsSuccess: true, SentAt: exchange.sentAt,
		operations: exchange.operations, results: response.Results,
	}
	if accepted.IsRegistration {
		c.incarnation = response.Incarnation
		c.Logger.Info("registered", "incarnation", c.incarnation)
	}
	if version := response.Assignment.GetVersion(); version > c.assignmentVersion {
		c.assignmentVersion, accepted.Assignment = version, response.Assignment
	}
	return accepted
}

// Finish passes the results of response to the handlers of its operations.
func (c *Client) Finish(response Response) {
	if !response.IsSuccess {
		for _, queued := range response.operations {
			queued.finish(nil)
		}
		return
	}
	for index, queued := range response.operations {
		queued.finish(response.results[index])
	}
	c.clock.respondedWallOrigin = c.clock.wallOrigin
}

func (c *Client) recordFailure() {
	backoff := c.Delays.CenterRetry << min(c.failureCount/2, 4)
	// The node number spreads the fleet's retries over the second half of the backoff.
	c.retryAt = c.Timer.Now + backoff/2 + backoff*time.Duration(c.Node%16)/32
	c.failureCount++
	c.waitingSince = min(c.waitingSince, c.Timer.Now)
}

// recordSuccess updates the failure detector, the round trip and the clock. centerTime is that of the response.
func (c *Client) recordSuccess(exchange pendingExchange, centerTime time.Time) {
	if c.IsUnreachable() && c.incarnation != 0 {
		c.recoveredAt = c.Timer.Now
	}
	c.failureCount, c.retryAt, c.respondedAt, c.waitingSince = 0, 0, c.Timer.Now, wakeup.Never
	if len(c.inFlight) > 0 {
		c.waitingSince = c.Timer.Now + c.busyTime
	}
	// The estimate falls at once and rises slowly, because work and queues only add delay.
	sample := min(c.Timer.Now-exchange.sentAt, maxRoundTrip)
	if exchange.isIdlePoll || sample < c.minRoundTrip {
		c.minRoundTrip = sample
	}
	if c.incarnation == 0 || sample < c.roundTrip {
		c.roundTrip = sample
	} else if exchange.kind == exchangePoll {
		c.roundTrip += (sample - c.roundTrip) / 4
	}
	c.clock.addSample(centerTime, exchange.sentAt, c.Timer.Now)
	if c.clock.origin.Sub(c.clock.wallOrigin).Abs() > c.Delays.StallTimeout {
		// One of the two clocks is wrong, and may be corrected at any time.
		c.pollAt = min(c.pollAt, c.Timer.Now+c.Delays.StallTimeout)
	}
}
