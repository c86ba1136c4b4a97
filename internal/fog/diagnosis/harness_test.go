package diagnosis_test

import (
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/masking"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/fog/diagnosis"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/internal/sim/accelerator"
)

const (
	firstInterval = 100
	readingWh     = 70
	excessWh      = 1 << 50
	timeout       = time.Second
	retryDelay    = 30 * time.Second
	pollTimeout   = 4 * time.Minute
)

// harness plays the meters, the radio and the center around one session.
type harness struct {
	*schemetest.Neighborhood
	t        *testing.T
	session  *diagnosis.Session
	random   *rand.ChaCha8
	nonceKey keys.Symmetric
	now      time.Duration
	interval uint32
	// uploadedOffsets holds the offsets that the fog has, where the meter has others.
	uploadedOffsets map[int][]byte

	// dark meters neither report nor answer, and evading ones only report.
	dark, evading, corruptingReports slotset.Set
	// unreachable meters are behind a NAT without a binding, and refusing ones send empty answers for their proofs.
	unreachable, refusing slotset.Set
	settledBefore         uint32
	// congested meters are behind a full window.
	congested slotset.Set
	// inflating meters add excessWh to their reports, and otherwise follow the protocol.
	inflating slotset.Set
	// rewriteAnswer, if set, may modify each payload.
	rewriteAnswer            func(slot int, request wire.DiagnosisRequest, payload []byte)
	lossPercent              uint64
	requestCount, checkCount int
}

// newHarness has a committee of the first 16 slots, and a threshold of 11.
func newHarness(t *testing.T, id scheme.ID, meterCount int) *harness {
	h := &harness{
		Neighborhood: schemetest.NewNeighborhood(t, id, meterCount, 16), t: t, random: rand.NewChaCha8([32]byte{1}),
		interval: firstInterval, nonceKey: keys.Symmetric{1}, uploadedOffsets: map[int][]byte{},
	}
	h.UseAccelerator(new(accelerator.Neighborhood))
	h.startSession(&rpc.Diagnosis{})
	return h
}

func (h *harness) startSession(record *rpc.Diagnosis) {
	h.session = diagnosis.NewSession(diagnosis.Config{
		Scheme: h.Epoch, Threshold: h.Params.Threshold, RetryDelay: retryDelay, FirstID: h.random.Uint64() >> 33,
		Committee: slices.Collect(slotset.NewFull(len(h.Params.Committee)).All()),
		GetGrant:  func(int) []byte { return nil }, NonceKey: h.nonceKey, SlotCount: len(h.Meters),
		IsReachable: func(slot int) bool { return !h.unreachable.Contains(slot) }, PollTimeout: pollTimeout,
		IsSettled: func(interval uint32) bool { return interval < h.settledBefore }, HasNAT: true,
	}, record)
}

func (h *harness) damageKey(slots ...int) {
	for _, slot := range slots {
		h.Meters[slot].State[20] ^= 1
	}
}

func (h *harness) damagePads(holder int, slots slotset.Set) {
	for slot := range slots.All() {
		schemetest.Must(masking.GetHolderPads(h.Meters[holder].HolderState)).Get(slot)[slot%8] ^= 1
	}
}

// failTotal starts an interval whose total does not decrypt.
func (h *harness) failTotal() {
	enrolled := slotset.NewFull(len(h.Meters))
	h.session.HandleFailure(h.interval+1, enrolled.Subtract(h.dark), enrolled)
	h.addReports()
}

// addReports starts an interval.
func (h *harness) addReports() {
	h.interval++
	for slot := range slotset.NewFull(len(h.Meters)).Subtract(h.dark).All() {
		report := diagnosis.Report{
			Slot: slot, Interval: h.interval, Payload: h.EncryptReading(slot, h.interval, readingWh),
			Offsets: h.Meters[slot].Offsets,
		}
		if offsets, found := h.uploadedOffsets[slot]; found {
			report.Offsets = offsets
		}
		if h.corruptingReports.Contains(slot) {
			report.Payload = h.EncryptReading(slot, 0, readingWh)
		}
		if h.inflating.Contains(slot) {
			report.Payload = schemetest.AddReading(&h.Params, h.Center.Scale, report.Payload, big.NewInt(excessWh))
		}
		h.session.AddReport(report)
	}
}

func (h *harness) runUntilIdle() { h.runUntil(func() bool { return false }) }

func (h *harness) runUntil(isDone func() bool) {
	for s := h.session; !isDone(); {
		s.Advance(h.now)
		var request diagnosis.Request
		send := func(next diagnosis.Request) time.Duration { request = next; return h.now + timeout }
		if s.SendNext(func(slot int) bool { return !h.congested.Contains(slot) }, send) {
			h.deliverRequest(request)
		} else if checks := s.ListChecks(); len(checks) > 0 {
			h.checkCount++
			check := checks[0]
			challenge := scheme.Challenge{Interval: check.Interval, Nonce: check.Nonce}
			s.HandleCheck(check, schemetest.Must(h.CheckDiagnostic(challenge, check.Slots, check.Unmasked)))
		} else if wakeAt := s.GetWakeTime(); wakeAt != math.MaxInt64 {
			h.now = wakeAt
		} else {
			return
		}
	}
}

func (h *harness) deliverRequest(sent diagnosis.Request) {
	if h.requestCount++; h.unreachable.Contains(sent.Slot) {
		return
	}
	if h.dark.Contains(sent.Slot) || h.evading.Contains(sent.Slot) || h.random.Uint64()%100 < h.lossPercent {
		return
	}
	m := h.Meters[sent.Slot]
	if sent.Type == wire.TypeShareRequest {
		value := schemetest.Must(h.Respond(m.HolderState, h.interval, sent.Body))
		h.session.HandleShareResponse(sent.Slot, wire.ShareResponse{Interval: h.interval, Value: value})
		return
	}
	request := schemetest.Must(wire.ParseDiagnosisRequest(sent.Body))
	diagnostic := h.NewDiagnostic(request.GetChallenge())
	var payload []byte
	switch request.Query {
	case wire.QueryDiagnosticAndOffsets:
		payload = m.Offsets
		fallthrough
	case wire.QueryDiagnostic:
		input := scheme.DiagnosticInput{Interval: request.Interval, NonceHash: request.NonceHash}
		ciphertext, commitment := h.CommitReport(sent.Slot, input, readingWh)
		payload = slices.Concat(ciphertext, commitment, payload)
	case wire.QueryOpening:
		payload = h.OpenReport(sent.Slot, request.GetChallenge(), readingWh)
	case wire.QueryPadDigests:
		payload = schemetest.Must(diagnostic.DigestPads(m.Secrets))
	case wire.QueryShares:
		for _, group := range request.ListGroups() {
			payload = append(payload, schemetest.Must(diagnostic.Respond(m.HolderState, group))...)
		}
	case wire.QueryConfirmation:
		payload = schemetest.Must(h.Respond(m.HolderState, request.Interval, request.Slots))
	}
	if h.rewriteAnswer != nil {
		h.rewriteAnswer(sent.Slot, request, payload)
	}
	if h.refusing.Contains(sent.Slot) && request.Query == wire.QueryDiagnostic {
		payload = nil
	}
	response := wire.DiagnosisResponse{ID: request.ID, Payload: payload}
	if !h.session.HandleResponse(sent.Slot, response) || h.session.HandleResponse(sent.Slot, response) {
		h.t.Fatalf("response of slot %d was not accepted exactly once", sent.Slot)
	}
}

// checkRecord ignores probation, which the tests observe by its effects.
func (h *harness) checkRecord(expected *rpc.Diagnosis) {
	h.t.Helper()
	describe := func(d *rpc.Diagnosis) (text string) {
		for _, set := range [][]byte{
			d.Suspects, d.Failed, d.Malformed, d.Unresponsive, d.WrongHolders, d.StaleOffsets,
		} {
			text += fmt.Sprint(slices.Collect(slotset.Set(set).All()))
		}
		return text
	}
	actual := proto.CloneOf(h.session.GetRecord())
	actual.FailureInterval, actual.FailureMeterCount, actual.Unproven = 0, 0, nil
	if actual.Probation, actual.ProbationIntervals = nil, 0; !proto.Equal(actual, expected) {
		h.t.Fatalf("suspects, failed, malformed, unresponsive, wrong holders, stale offsets = %s, expected %s",
			describe(actual), describe(expected))
	}
}
