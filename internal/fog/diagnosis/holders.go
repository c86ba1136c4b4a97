package diagnosis

import (
	"bytes"
	"slices"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// Holders are compared with witnessCount meters at a time, in up to maxVerificationRounds rounds,
// because the witnesses may be faulty or dark themselves.
const witnessCount, maxVerificationRounds = 4, 4

// shares holds, by holder slot, the concatenated responses for the groups of one request.
type shares = replies

func newSharesRequest(challenge scheme.Challenge, slots slotset.Set, groupSize int) wire.DiagnosisRequest {
	request := newRequest(wire.QueryShares, challenge)
	request.Slots, request.GroupSize = slots, groupSize
	return request
}

func (s *Session) requestShares(holders slotset.Set, request wire.DiagnosisRequest, finish func(shares)) {
	size := len(request.ListGroups()) * s.config.Scheme.Sizes().Response
	s.startQuery(holders, &exchange{enoughCount: s.countEnoughHolders(holders), finish: finish},
		func(int) (wire.DiagnosisRequest, int) { return request, size })
}

// countEnoughHolders returns the threshold and most of the spares, some of which may be wrong.
func (s *Session) countEnoughHolders(holders slotset.Set) int {
	return holders.Count() - (holders.Count()-s.config.Threshold)/3
}

func (s *Session) countReachable(slots slotset.Set) int { return s.ListReachable(slots).Count() }

func (s *Session) countReachableHolders() int {
	return s.countReachable(slotset.New(s.config.Committee...))
}

// AwaitsHolders reports whether too few holders have a binding in the NAT for a question to the committee.
func (s *Session) AwaitsHolders() bool {
	return s.config.HasNAT && s.countReachableHolders() < s.config.Threshold
}

func (s *Session) requestDigests(slots slotset.Set, challenge scheme.Challenge, e *exchange) {
	s.startQuery(slots, e,
		func(slot int) (wire.DiagnosisRequest, int) {
			request := newRequest(wire.QueryPadDigests, challenge)
			request.Grant = s.config.GetGrant(slot)
			return request, len(s.config.Committee) * scheme.DigestSize
		})
}

// listResponses returns the responses of holders for the group at groupIndex.
func (s *Session) listResponses(received shares, groupIndex int, holders slotset.Set) (responses []scheme.Response) {
	size := s.config.Scheme.Sizes().Response
	for holder, slot := range s.config.Committee {
		if holders.Contains(slot) {
			responses = append(responses, scheme.Response{
				Holder: holder, Value: received[slot][groupIndex*size:][:size],
			})
		}
	}
	return responses
}

// listMatches returns the holders whose response for one meter has that meter's digest.
func (s *Session) listMatches(received shares, groupIndex int, digests []byte) (matches slotset.Set) {
	for _, response := range s.listResponses(received, groupIndex, received.listSlots()) {
		if bytes.HasPrefix(digests[response.Holder*scheme.DigestSize:], scheme.DigestResponse(response.Value)) {
			matches.Add(s.config.Committee[response.Holder])
		}
	}
	return matches
}

// verifyHolders finds the holders whose pad matches that of a witness. If they reach the threshold,
// the witnesses are credible, and each other holder that has answered is wrong.
func (s *Session) verifyHolders(remainingCount int, finish func(hasThreshold bool)) {
	if remainingCount == 0 {
		finish(false)
		return
	}
	committee, challenge := s.config.Committee, s.drawChallenge(s.newestInterval)
	var witnesses slotset.Set
	for index := 0; index < len(committee) && witnesses.Count() < witnessCount; index++ {
		if s.witnessIndex = (s.witnessIndex + 1) % len(committee); s.config.IsReachable(committee[s.witnessIndex]) {
			witnesses.Add(committee[s.witnessIndex])
		}
	}
	s.requestDigests(witnesses, challenge, &exchange{enoughCount: witnessCount / 2, finish: func(digests replies) {
		if len(digests) == 0 {
			s.verifyHolders(remainingCount-1, finish)
			return
		}
		request := newSharesRequest(challenge, digests.listSlots(), 1)
		s.requestShares(slotset.New(committee...), request, func(received shares) {
			var matches slotset.Set
			for groupIndex, witness := range slices.Collect(request.Slots.All()) {
				matches = slotset.Unite(matches, s.listMatches(received, groupIndex, digests[witness]))
			}
			switch {
			case len(received) < s.config.Threshold:
				finish(false)
			case matches.Count() < s.config.Threshold:
				s.verifyHolders(remainingCount-1, finish)
			default:
				s.verifiedHolders = matches
				s.ExcludeHolders(received.listSlots().Subtract(matches))
				finish(true)
			}
		})
	}})
}

// ConfirmResponses asks holders to compute their responses for a frozen set again, and excludes
// each that gets another value. That finds the faults that spare diagnostics. It then verifies the
// holders, because an earlier round may have missed one. It requires !IsConfirming.
//
// replace gets each other value, because the first may have been the damaged one. It does not get the zeros of
// a holder that cannot compute its stored answer again.
func (s *Session) ConfirmResponses(
	interval uint32, included slotset.Set, responses []scheme.Response, responseSize int, replace func(scheme.Response),
) {
	values := replies{}
	for _, response := range responses {
		values[s.config.Committee[response.Holder]] = response.Value
	}
	if f := s.failures[interval]; f != nil {
		f.hasWrongResponses = true
	}
	s.isConfirming = true
	s.startQuery(values.listSlots(), &exchange{
		enoughCount: len(values), isConfirmation: true,
		accept: func(slot int, payload []byte) {
			if bytes.Equal(payload, values[slot]) {
				return
			}
			if s.ExcludeHolders(slotset.New(slot)); slices.Max(payload) > 0 {
				replace(scheme.Response{Holder: slices.Index(s.config.Committee, slot), Value: payload})
			}
		},
		finish: func(replies) { s.verifyHolders(maxVerificationRounds, func(bool) { s.isConfirming = false }) },
	}, func(int) (wire.DiagnosisRequest, int) {
		return wire.DiagnosisRequest{Query: wire.QueryConfirmation, Interval: interval, Slots: included}, responseSize
	})
}

// hasWrongResponses reports whether a total is pending with wrong responses that the leader cannot locate.
func (s *Session) hasWrongResponses() bool {
	for interval, f := range s.failures {
		if f.hasWrongResponses && !s.config.IsSettled(interval) {
			return true
		}
	}
	return false
}

// IsConfirming reports whether a call of ConfirmResponses is in progress.
func (s *Session) IsConfirming() bool { return s.isConfirming }

// RetestHolders sends each wrong holder the share request of a total that has been published
// without it, and reinstates it if its response is correct.
func (s *Session) RetestHolders(
	interval uint32, buildRequest func(holder int) []byte, responseSize int, isCorrect func(scheme.Response) bool,
) {
	s.startExchange(slotset.New(s.config.Committee...).Intersect(s.record.WrongHolders), &exchange{
		id: interval, requestType: wire.TypeShareRequest,
		buildRequest: func(slot int) ([]byte, int) {
			return buildRequest(slices.Index(s.config.Committee, slot)), responseSize
		},
		accept: func(slot int, payload []byte) {
			if isCorrect(scheme.Response{Holder: slices.Index(s.config.Committee, slot), Value: payload}) {
				removeSlot(slot, &s.record.WrongHolders)
			}
		},
		finish: func(replies) {},
	})
}

// HandleShareResponse is HandleResponse for RetestHolders.
func (s *Session) HandleShareResponse(slot int, response wire.ShareResponse) bool {
	return s.addReply(wire.TypeShareRequest, response.Interval, slot, response.Value)
}

// ExcludeHolders records that the responses of the holders in slots are wrong.
func (s *Session) ExcludeHolders(slots slotset.Set) {
	s.record.WrongHolders = slotset.Unite(s.record.WrongHolders, slots)
}
