package replica

import (
	"cmp"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

type operationKind uint8

const (
	operationGetState operationKind = iota
	operationGetConfig
	operationGetFrozen
	operationBeginView
	operationActivateView
	operationExtendHorizon
	operationFreeze
	operationPublish
	operationLocateMeter
)

// operationKey identifies an operation that a group has at most once in flight.
type operationKey struct {
	kind     operationKind
	interval uint32
}

type queuedOperation struct {
	group     *group
	key       operationKey
	operation *rpc.Operation
}

// centerClient batches the operations of all groups. It never retries one: a
// group asks again for as long as its state calls for the operation.
type centerClient struct {
	queue []queuedOperation
	// Configs can be slow to compute, so they travel in an exchange of their own.
	// configID identifies the last such exchange.
	configQueue []queuedOperation
	configID    uint64
	inFlight    map[uint64][]queuedOperation
	lastID      uint64
	respondedAt time.Duration
	retryAt     time.Duration
	// failureCount is the number of consecutive failed exchanges.
	failureCount int
	// wait runs while an exchange, other than for configs, is in flight or has failed.
	wait waitTimer
	// clockLead is how far this node's wall clock was ahead of the center's at the
	// last response. It is negative if behind, and 0 within ordinary skew.
	clockLead time.Duration
}

// countInFlight returns the number of exchanges in flight, other than for configs.
func (c *centerClient) countInFlight() int {
	if c.inFlight[c.configID] != nil {
		return len(c.inFlight) - 1
	}
	return len(c.inFlight)
}

func (n *Node) isCenterUnreachable() bool {
	return n.center.wait.hasExceeded(n.now, n.tuning.stallTimeout)
}

// getPollTime returns the time of the next exchange without operations. A leader that
// owes a current total polls whenever it has heard from neither a meter nor the center.
// If both links have failed, their timeouts then run concurrently and not in sequence.
func (n *Node) getPollTime() time.Duration {
	c := &n.center
	pollAt := c.respondedAt + n.tuning.centerPoll
	if c.clockLead > 0 {
		// The cause may be one slow response, so measure again soon.
		pollAt = min(pollAt, c.respondedAt+n.tuning.stallTimeout)
	}
	if n.activity.owesCurrentTotal {
		pollAt = min(pollAt, max(c.respondedAt, n.link.lastContactAt)+n.tuning.failureTimeout/2)
	}
	return pollAt
}

// canRequest reports whether key is neither in flight nor waiting for a retry.
func (g *group) canRequest(key operationKey) bool {
	retryAt, found := g.requests[key]
	return !found || g.node.isDue(retryAt)
}

// request queues operation, unless canRequest is false.
func (g *group) request(key operationKey, operation *rpc.Operation) {
	if g.canRequest(key) {
		operation.Neighborhood = g.neighborhood
		g.requests[key] = never
		queue := &g.node.center.queue
		if key.kind == operationGetConfig {
			queue = &g.node.center.configQueue
		}
		*queue = append(*queue, queuedOperation{group: g, key: key, operation: operation})
	}
}

// emitExchanges sends the queued operations, and returns the time at which it
// next has something to send.
func (n *Node) emitExchanges() time.Duration {
	c := &n.center
	if len(c.configQueue) > 0 && c.inFlight[c.configID] == nil && n.now >= c.retryAt {
		c.configQueue = n.sendExchange(c.configQueue, maxConfigsPerExchange)
		c.configID = c.lastID
	}
	for len(c.queue) > 0 || c.countInFlight() == 0 {
		sendAt := c.retryAt
		if len(c.queue) == 0 && c.failureCount == 0 && n.incarnation != 0 {
			sendAt = n.getPollTime()
		}
		if n.now < sendAt {
			return sendAt
		}
		if c.countInFlight() >= maxExchangesInFlight {
			break
		}
		c.queue = n.sendExchange(c.queue, maxOperationsPerExchange)
		c.wait.start(n.now)
	}
	return never
}

// sendExchange sends up to limit operations of queue, and returns the others.
func (n *Node) sendExchange(queue []queuedOperation, limit int) []queuedOperation {
	c := &n.center
	request := &rpc.ExchangeRequest{Incarnation: n.incarnation, AssignmentVersion: n.assignmentVersion}
	count := min(len(queue), limit)
	for _, queued := range queue[:count] {
		request.Operations = append(request.Operations, queued.operation)
	}
	if c.inFlight == nil {
		c.inFlight = map[uint64][]queuedOperation{}
	}
	c.lastID++
	c.inFlight[c.lastID] = queue[:count:count]
	n.output.Exchanges = append(n.output.Exchanges, Exchange{ID: c.lastID, Request: request})
	return queue[count:]
}

// HandleExchange processes the center's response to the Exchange with the given
// id. A nil response means that it failed, and may or may not have been applied.
func (n *Node) HandleExchange(id uint64, response *rpc.ExchangeResponse) {
	c := &n.center
	operations, found := c.inFlight[id]
	if !found {
		return
	}
	delete(c.inFlight, id)
	if response.GetStaleIncarnation() {
		n.Logger.Warn("incarnation is stale, registering again", "incarnation", n.incarnation)
		n.resetRegistration()
		return
	}
	for _, queued := range operations {
		delete(queued.group.requests, queued.key)
		queued.group.markDirty()
	}
	if response == nil || len(response.Results) != len(operations) {
		backoff := computeBackoff(n.tuning.centerRetry, c.failureCount/2, n.tuning.failureTimeout)
		// The node number spreads the fleet's retries over the backoff.
		c.retryAt = n.now + backoff/2 + backoff*time.Duration(n.Node%16)/32
		c.failureCount++
		c.wait.start(n.now)
		return
	}
	c.failureCount, c.retryAt, c.respondedAt = 0, 0, n.now
	if c.wait.stop(n.now); c.countInFlight() > 0 {
		c.wait.start(n.now)
	}
	if response.NowUnixMs != 0 {
		if c.clockLead = n.wall.Sub(time.UnixMilli(response.NowUnixMs)); c.clockLead.Abs() <= n.timing.Cutoff/4 {
			c.clockLead = 0
		}
	}
	if n.incarnation == 0 {
		n.incarnation = response.Incarnation
		n.Logger.Info("registered", "incarnation", n.incarnation)
	}
	// The assignment goes first, so that a raised ack horizon never applies to a
	// roster that is known to be outdated.
	if response.Assignment.GetVersion() > n.assignmentVersion {
		n.applyAssignment(response.Assignment)
	}
	for index, queued := range operations {
		queued.group.handleResult(queued, response.Results[index])
	}
}

// resetRegistration forgets everything but the store, as a restart would.
func (n *Node) resetRegistration() {
	for _, g := range n.groups {
		g.close()
	}
	n.incarnation, n.assignmentVersion = 0, 0
	n.groups, n.groupsByID, n.peers = nil, nil, nil
	n.center.wait.stop(n.now)
	n.center = centerClient{lastID: n.center.lastID, wait: n.center.wait, retryAt: n.now + n.tuning.centerRetry}
}

func (n *Node) applyAssignment(assignment *rpc.Assignment) {
	n.assignmentVersion = assignment.Version
	var peers []*peer
	for _, assigned := range assignment.Peers {
		p := cmp.Or(n.findPeer(assigned.Node), &peer{node: assigned.Node})
		p.address = assigned.RpcAddress
		peers = append(peers, p)
	}
	slices.SortFunc(peers, func(a, b *peer) int { return cmp.Compare(a.node, b.node) })
	for _, p := range n.peers {
		p.reachable = p.reachable && slices.Contains(peers, p)
	}
	n.peers = peers

	previous := n.groupsByID
	n.groups, n.groupsByID = nil, map[uint32]*group{}
	for _, assigned := range assignment.Neighborhoods {
		g := previous[assigned.Neighborhood]
		if g == nil {
			g = newGroup(n, assigned.Neighborhood)
		}
		delete(previous, assigned.Neighborhood)
		g.latestConfigVersion = assigned.ConfigVersion
		n.groups, n.groupsByID[g.neighborhood] = append(n.groups, g), g
	}
	slices.SortFunc(n.groups, func(a, b *group) int { return cmp.Compare(a.neighborhood, b.neighborhood) })
	for _, g := range previous {
		g.close()
	}
	n.state.DeleteGroups(func(neighborhood uint32) bool { return n.groupsByID[neighborhood] == nil })
	n.scheduleTick(n.now)
}

func (g *group) handleResult(queued queuedOperation, result *rpc.Result) {
	n := g.node
	if g.closed {
		return
	}
	if result.Code == rpc.Code_CODE_INVALID {
		g.logger.Error("center refused an operation", "detail", result.Detail)
	}
	// A read may be stale, so repeating it at once could loop.
	retryDelay := n.tuning.centerRetry
	switch result.Code {
	case rpc.Code_CODE_OK, rpc.Code_CODE_UNDECODABLE:
		if queued.key.kind > operationGetFrozen {
			retryDelay = 0
		}
	case rpc.Code_CODE_STALE_VIEW, rpc.Code_CODE_NOT_FOUND:
	default:
		retryDelay = n.tuning.failureTimeout / 2
	}
	g.requests[queued.key] = n.now + retryDelay
	if result.State != nil {
		g.applyState(result.State)
	}
	switch {
	case result.Config != nil:
		g.applyConfig(result.Config)
	case queued.key.kind == operationLocateMeter:
		g.applyForward(queued.operation.GetLocateMeter().MeterKey, result.Route)
	case g.leader == nil:
	case result.Frozen != nil:
		g.leader.applyFrozen(result.Frozen)
	case result.Code == rpc.Code_CODE_UNDECODABLE:
		g.leader.rejectAttempt(queued.operation.GetPublish())
	}
	if g.hasCurrentConfig() {
		g.configHorizon = g.state.GetAckHorizon()
	}
}
