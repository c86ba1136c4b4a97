package diagnosis_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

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
	timeout       = time.Second
	retryDelay    = 30 * time.Second
)

// harness plays the meters, the radio and the center around one session.
type harness struct {
	*schemetest.Neighborhood
	t        *testing.T
	session  *diagnosis.Session
	random   *rand.ChaCha8
	now      time.Duration
	interval uint32
	// uploadedOffsets holds the offsets that the fog has, where the meter has others.
	uploadedOffsets map[int][]byte

	// dark meters neither report nor answer, and evading ones only report.
	dark, evading, corruptingReports slotset.Set
	lossPercent                      uint64
	requestCount, checkCount         int
}

// newHarness has a committee of the first 16 slots, and a threshold of 11.
func newHarness(t *testing.T, id scheme.ID, meterCount int) *harness {
	h := &harness{
		Neighborhood: schemetest.NewNeighborhood(t, id, meterCount, 16), t: t, random: rand.NewChaCha8([32]byte{1}),
		interval: firstInterval, uploadedOffsets: map[int][]byte{},
	}
	h.UseAccelerator(new(accelerator.Neighborhood))
	h.startSession(&rpc.Diagnosis{})
	return h
}

func (h *harness) startSession(record *rpc.Diagnosis) {
	h.session = diagnosis.NewSession(diagnosis.Config{
		Scheme: h.Epoch, Threshold: h.Params.Threshold, RetryDelay: retryDelay, FirstID: h.random.Uint64(),
		Committee: slices.Collect(slotset.NewFull(len(h.Params.Committee)).All()),
		GetGrant:  func(int) []byte { return nil },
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
	h.session.HandleFailure(enrolled.Subtract(h.dark), enrolled)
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
		h.session.AddReport(report)
	}
}

func (h *harness) runUntilIdle() { h.runUntil(func() bool { return false }) }

func (h *harness) runUntil(isDone func() bool) {
	for s := h.session; !isDone(); {
		s.Advance(h.now)
		var request diagnosis.Request
		if s.SendNext(func(next diagnosis.Request) time.Duration { request = next; return h.now + timeout }) {
			h.deliverRequest(request)
		} else if checks := s.ListChecks(); len(checks) > 0 {
			h.checkCount++
			s.HandleCheck(checks[0], schemetest.Must(h.IsZero(checks[0].Nonce, checks[0].Slots, checks[0].Unmasked)))
		} else if wakeAt := s.GetWakeTime(); wakeAt != math.MaxInt64 {
			h.now = wakeAt
		} else {
			return
		}
	}
}

func (h *harness) deliverRequest(sent diagnosis.Request) {
	h.requestCount++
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
	diagnostic := h.NewDiagnostic(request.Nonce)
	var payload []byte
	switch request.Query {
	case wire.QueryDiagnosticAndOffsets:
		payload = m.Offsets
		fallthrough
	case wire.QueryDiagnostic:
		payload = slices.Concat(schemetest.Must(diagnostic.EncryptZero(h.random, m.State)),
			schemetest.Must(diagnostic.ProveReport(h.random, m.State, m.Secrets, request.Interval, readingWh)), payload)
	case wire.QueryPadDigests:
		payload = schemetest.Must(diagnostic.DigestPads(m.Secrets))
	case wire.QueryShares:
		for _, group := range request.ListGroups() {
			payload = append(payload, schemetest.Must(diagnostic.Respond(m.HolderState, group))...)
		}
	case wire.QueryConfirmation:
		payload = schemetest.Must(h.Respond(m.HolderState, request.Interval, request.Slots))
	}
	response := wire.DiagnosisResponse{ID: request.ID, Payload: payload}
	if !h.session.HandleResponse(sent.Slot, response) || h.session.HandleResponse(sent.Slot, response) {
		h.t.Fatalf("response of slot %d was not accepted exactly once", sent.Slot)
	}
}

func (h *harness) checkRecord(expected *rpc.Diagnosis) {
	h.t.Helper()
	describe := func(d *rpc.Diagnosis) (text string) {
		for _, set := range [][]byte{d.Suspects, d.Failed, d.Malformed, d.Unresponsive, d.WrongHolders} {
			text += fmt.Sprint(slices.Collect(slotset.Set(set).All()))
		}
		return fmt.Sprintf("%s with %d repaired offsets", text, len(d.RepairedOffsets))
	}
	if actual := h.session.GetRecord(); !proto.Equal(actual, expected) {
		h.t.Fatalf("suspects, failed, malformed, unresponsive, wrong holders = %s, expected %s",
			describe(actual), describe(expected))
	}
}
