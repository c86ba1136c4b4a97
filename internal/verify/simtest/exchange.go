package simtest

import (
	"cmp"
	"math"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/fog/centerclient"
	"fogsum.example/fogsum/internal/fog/tuning"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// exchangeCall is a fog node's request to the center. As in the real shell, it
// goes to the next center node after a refusal or a hedge delay, so it can be
// applied several times, also after the caller has given up.
type exchangeCall struct {
	centerclient.Exchange
	caller                  *fogNode
	startCount              int
	hedgeDelay              time.Duration
	firstCenter             int
	askedCount, failedCount int
	isFinished              bool
}

func (f *fogNode) startExchange(exchange centerclient.Exchange) {
	s := f.sim
	if intercept := s.network.interceptExchange; intercept != nil {
		exchange.Request = proto.CloneOf(exchange.Request)
		intercept(exchange.Request)
	}
	call := &exchangeCall{
		Exchange: exchange, caller: f, startCount: f.startCount,
		hedgeDelay: tuning.GetFailureTimeout(s.Timing) + 10*s.Backhaul.BaseDelay, firstCenter: f.preferredCenter,
	}
	if s.RestoreCount > 0 {
		exchange.Request.CopyCursor = cmp.Or(f.copies.cursor, &rpc.CopyCursor{History: math.MaxUint64})
	}
	if f.isOutdated {
		exchange.Request.LeaderReports = nil
	}
	if exchange.Request.Incarnation == 0 {
		exchange.Request.RegistrationNonce = s.random.Uint64()
		if f.isOutdated {
			exchange.Request.Version = "previous"
		}
	}
	for _, operation := range exchange.Request.Operations {
		if freeze := operation.GetFreeze(); freeze != nil {
			s.observeProposal(f, totalID{operation.Neighborhood, freeze.Interval}, freeze.Fence, freeze.Included)
		}
		s.episodes.fireOperationTrigger(operation, f)
	}
	// Sending is a separate event, so that a triggered fault can precede it.
	s.scheduleAfter(time.Microsecond, f.bindCallback(call.sendToNextCenter))
	s.scheduleAfter(call.hedgeDelay*time.Duration(len(s.centers)+1), f.bindCallback(func() { call.finishCall(nil) }))
}

func (c *exchangeCall) sendToNextCenter() {
	f, s := c.caller, c.caller.sim
	if !c.isPending() || c.askedCount == len(s.centers) {
		return
	}
	center := s.centers[(c.firstCenter+c.askedCount)%len(s.centers)]
	c.askedCount++
	isTraced := s.isTracing() && len(c.Request.Operations) > 0
	if isTraced {
		s.tracef("%s -> %s: %.400s", f.name, center.name, c.Request)
	}
	respond := func(response *rpc.ExchangeResponse, err error) {
		if isTraced {
			s.tracef("%s -> %s: %.700s, error %v", center.name, f.name, response, err)
		}
		if err != nil {
			s.sendMessage(&center.process, &f.process, c.handleRefusal)
			return
		}
		sendProto(&center.process, &f.process, response, func(received *rpc.ExchangeResponse) {
			if !f.receiveCopies(received) {
				c.handleRefusal()
				return
			}
			if c.isPending() {
				f.preferredCenter = int(center.number)
			}
			c.finishCall(received)
		})
	}
	serve := func(request *rpc.ExchangeRequest) { center.serveExchange(f.number, request, respond) }
	switch {
	case s.now < f.requestsHeldUntil:
		s.network.heldRequests = append(s.network.heldRequests, center.bindCallback(func() {
			serve(proto.CloneOf(c.Request))
		}))
	case center.isRunning:
		sendProto(&f.process, &center.process, c.Request, serve)
	default:
		respond(nil, errUnavailable)
	}
	s.scheduleAfter(c.hedgeDelay, f.bindCallback(c.sendToNextCenter))
}

func (c *exchangeCall) handleRefusal() {
	if c.failedCount++; c.failedCount >= len(c.caller.sim.centers) {
		c.finishCall(nil)
	}
	c.sendToNextCenter()
}

func (c *exchangeCall) finishCall(response *rpc.ExchangeResponse) {
	if f := c.caller; c.isPending() {
		c.isFinished = true
		if response != nil && f.isOutdated {
			response.ClusterVersion = 0
		}
		f.observeResponse(response)
		f.handleInput(func() { f.machine.HandleExchange(c.ID, response) })
	}
}

func (c *exchangeCall) isPending() bool { return !c.isFinished && c.caller.startCount == c.startCount }

func (s *simulation) releaseHeldRequests() {
	for _, deliver := range s.network.heldRequests {
		s.scheduleAfter(0, deliver)
	}
	s.network.heldRequests = nil
}
