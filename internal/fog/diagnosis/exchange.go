package diagnosis

import (
	"bytes"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// A silent meter gets minAttemptCount requests if enough others have answered, and
// otherwise maxAttemptCount.
const minAttemptCount, maxAttemptCount = 2, 6

// Request is one datagram for a meter.
type Request struct {
	Slot int
	Type wire.Type
	Body []byte
	// ResponseSize is the length of the datagram that answers it.
	ResponseSize int
}

// SetSequence writes the number by which the link matches the answer into Body.
func (r Request) SetSequence(sequence uint32) {
	if r.Type == wire.TypeShareRequest {
		wire.SetSequence(r.Body, sequence)
	} else {
		wire.SetDiagnosisSequence(r.Body, sequence)
	}
}

// replies holds well-formed payloads by slot.
type replies map[int][]byte

func (r replies) listSlots() (slots slotset.Set) {
	for slot := range r {
		slots.Add(slot)
	}
	return slots
}

// exchange puts one question to several meters, with retries.
type exchange struct {
	// id is that of a DiagnosisRequest, or the interval of a ShareRequest.
	id          uint32
	requestType wire.Type
	// buildRequest also returns the length of a well-formed payload.
	buildRequest func(slot int) (body []byte, payloadSize int)
	enoughCount  int
	// accept, if not nil, is called for each reply as it arrives.
	accept func(slot int, payload []byte)
	finish func(replies)
	// isObsolete, if not nil, reports whether the answer of the meter in slot is no longer needed.
	isObsolete func(slot int) bool
	// isConfirmation means that a frozen total waits for the answers.
	isConfirmation bool

	due      []int
	inFlight []sentRequest
	// unanswered holds the meters that have been asked.
	unanswered map[int]pendingQuery
	replies    replies
	// refused holds the meters whose answer was empty or had a wrong length.
	refused slotset.Set
}

// pendingQuery counts in sentCount the attempts at which the meter was reachable.
type pendingQuery struct{ attemptCount, sentCount, payloadSize int }

type sentRequest struct {
	slot      int
	expiresAt time.Duration
}

func (s *Session) startExchange(slots slotset.Set, e *exchange) {
	e.due, e.unanswered, e.replies = slices.Collect(slots.All()), map[int]pendingQuery{}, replies{}
	if e.dropObsolete(); e.isFinished() {
		e.finish(nil)
		return
	}
	s.exchanges = append(s.exchanges, e)
}

func newRequest(query wire.Query, challenge scheme.Challenge) wire.DiagnosisRequest {
	return wire.DiagnosisRequest{Query: query, Nonce: challenge.Nonce, Interval: challenge.Interval}
}

// startQuery is startExchange for diagnosis requests.
func (s *Session) startQuery(
	slots slotset.Set, e *exchange, build func(slot int) (_ wire.DiagnosisRequest, payloadSize int),
) {
	e.id, e.requestType = uint32(s.drawID()), wire.TypeDiagnosisRequest
	e.buildRequest = func(slot int) ([]byte, int) {
		request, payloadSize := build(slot)
		request.ID = e.id
		return request.Append(nil), payloadSize
	}
	s.startExchange(slots, e)
}

// SendNext passes the next request for which canSend is true to send, and reports whether there was
// one. send returns the time at which the request counts as lost. A pass starts only here, so that it
// includes every meter that became due while the link was busy.
func (s *Session) SendNext(canSend func(slot int) bool, send func(Request) (expiresAt time.Duration)) bool {
	if s.SendConfirmation(canSend, send) {
		return true
	}
	if s.pass == nil {
		s.startDuePass(canSend)
	}
	// The newest goes first: it is short, and an older one may be for all meters.
	for _, e := range slices.Backward(s.exchanges) {
		if s.sendDue(e, canSend, send) {
			return true
		}
	}
	return false
}

// SendConfirmation is SendNext for only the requests that a frozen total waits for.
func (s *Session) SendConfirmation(canSend func(slot int) bool, send func(Request) (expiresAt time.Duration)) bool {
	index := slices.IndexFunc(s.exchanges, func(e *exchange) bool { return e.isConfirmation })
	return index >= 0 && s.sendDue(s.exchanges[index], canSend, send)
}

func (s *Session) sendDue(e *exchange, canSend func(slot int) bool, send func(Request) time.Duration) bool {
	index := slices.IndexFunc(e.due, canSend)
	if index < 0 {
		return false
	}
	slot := e.due[index]
	body, payloadSize := e.buildRequest(slot)
	expiresAt := send(Request{slot, e.requestType, body, wire.DiagnosisResponseOverhead + payloadSize})
	e.due, e.inFlight = slices.Delete(e.due, index, index+1), append(e.inFlight, sentRequest{slot, expiresAt})
	query := e.unanswered[slot]
	if s.config.IsReachable(slot) {
		query.sentCount++
	}
	e.unanswered[slot] = pendingQuery{query.attemptCount + 1, query.sentCount, payloadSize}
	return true
}

// HandleResponse reports whether response is the first answer to a request. Call Advance next.
func (s *Session) HandleResponse(slot int, response wire.DiagnosisResponse) bool {
	return s.addReply(wire.TypeDiagnosisRequest, response.ID, slot, response.Payload)
}

func (s *Session) addReply(requestType wire.Type, id uint32, slot int, payload []byte) bool {
	for _, e := range s.exchanges {
		asked, isAsked := e.unanswered[slot]
		if !isAsked || e.requestType != requestType || e.id != id {
			continue
		}
		delete(e.unanswered, slot)
		s.hasProgressed = true
		e.due = slices.DeleteFunc(e.due, func(due int) bool { return due == slot })
		e.inFlight = slices.DeleteFunc(e.inFlight, func(request sentRequest) bool { return request.slot == slot })
		if len(payload) == asked.payloadSize {
			if e.replies[slot] = bytes.Clone(payload); e.accept != nil {
				e.accept(slot, e.replies[slot])
			}
		} else {
			e.refused.Add(slot)
		}
		return true
	}
	return false
}

func (e *exchange) expireRequests(now time.Duration) {
	attemptLimit := maxAttemptCount
	if len(e.replies) >= e.enoughCount {
		attemptLimit = minAttemptCount
	}
	for _, request := range e.inFlight {
		if request.expiresAt <= now && e.unanswered[request.slot].attemptCount < attemptLimit {
			e.due = append(e.due, request.slot)
		}
	}
	e.inFlight = slices.DeleteFunc(e.inFlight, func(request sentRequest) bool { return request.expiresAt <= now })
	e.dropObsolete()
}

func (e *exchange) dropObsolete() {
	if e.isObsolete != nil {
		e.due = slices.DeleteFunc(e.due, e.isObsolete)
	}
}

// isIgnoredBy reports whether the meter in slot has refused, or has not answered requests that were sent.
func (e *exchange) isIgnoredBy(slot int) bool {
	return e.refused.Contains(slot) || e.unanswered[slot].sentCount >= minAttemptCount
}

func (e *exchange) isFinished() bool { return len(e.due) == 0 && len(e.inFlight) == 0 }

// Check is a question for the center.
type Check struct {
	ID uint64
	*rpc.CheckDiagnostic
	finish func(isZero bool)
}

// ListChecks returns the checks without a result. The slice is valid until the next call to s.
func (s *Session) ListChecks() []*Check { return s.checks }

// HandleCheck records the center's result for check. A repeated one has no effect.
func (s *Session) HandleCheck(check *Check, isZero bool) {
	if index := slices.Index(s.checks, check); index >= 0 {
		s.checks = slices.Delete(s.checks, index, index+1)
		check.finish(isZero)
	}
}
