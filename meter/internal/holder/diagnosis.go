package holder

// A meter answers any diagnosis request, any number of times, and stores nothing for it.
//
// Invariants:
//   - It proves only a report that it has encrypted under the request's epoch.
//   - It derives the input of an opening from the nonce, so a proof is opened for one challenge only. Two openings
//     would reveal the reading.
//   - As a holder, it repeats only the bytes of its stored answer, so that a confirmation is no second answer.

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"fogsum.example/fogsum/internal/crypto/rangeproof"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter/internal/link"
	"fogsum.example/fogsum/meter/internal/membership"
	"fogsum.example/fogsum/meter/internal/state"
	"fogsum.example/fogsum/meter/internal/step"
)

var (
	errNotReported = errors.New("meter has no report of that epoch for the interval")
	errNotAnswered = errors.New("meter has not answered for that included set")
)

// AnswerDiagnosis replies to request. A refusal has an empty payload.
func (h *Holder) AnswerDiagnosis(e *membership.Epoch, replica int, request wire.DiagnosisRequest, out *step.Output) {
	payload, err := h.answerQuery(e, request)
	if err != nil {
		payload = nil
		out.AddEvent(step.EventRefused, request.Interval, fmt.Errorf("diagnosis request: %w", err))
	}
	response := wire.DiagnosisResponse{ID: request.ID, Sequence: request.Sequence, Payload: payload}
	untagged := response.Append(link.StartDatagram(e.MakeHeader(wire.TypeDiagnosisResponse), 4+len(payload)))
	h.link.Send(e.Neighborhood, replica, untagged, out)
}

func (h *Holder) answerQuery(e *membership.Epoch, request wire.DiagnosisRequest) ([]byte, error) {
	switch request.Query {
	case wire.QueryShares:
		return h.computeDiagnosticShares(e, request)
	case wire.QueryConfirmation:
		return h.confirmAnswer(e, request)
	case wire.QueryPadDigests:
		secrets, err := h.directory.OpenSecrets(e, request.Grant)
		if err != nil {
			return nil, err
		}
		return e.Scheme.NewDiagnostic(request.GetChallenge()).DigestPads(secrets)
	case wire.QueryOpening:
		return h.openProofs(e, request.GetChallenge())
	default:
		return h.computeDiagnostic(e, request)
	}
}

// proof is the range proof of one quantity of a report.
type proof struct {
	*rangeproof.Prover
	input scheme.DiagnosticInput
}

// listProofs returns a proof for each quantity of the report of input.Interval. It ignores input.Quantity.
func (h *Holder) listProofs(e *membership.Epoch, input scheme.DiagnosticInput) (proofs []proof, _ error) {
	energy, isRecorded := h.history.FindReading(input.Interval)
	if !isRecorded || !h.outbox.HasEncrypted(e, input.Interval) {
		return nil, errNotReported
	}
	key, err := h.directory.LoadEpochKey(e)
	if err != nil {
		return nil, err
	}
	for quantity, value := range energy.ListValues(e.Header.HasReactive) {
		input.Quantity = scheme.Quantity(quantity)
		proofs = append(proofs, proof{e.Scheme.NewProver(key, input, value), input})
	}
	return proofs, nil
}

func (h *Holder) openProofs(e *membership.Epoch, challenge scheme.Challenge) (openings []byte, _ error) {
	proofs, err := h.listProofs(e, challenge.ComputeInput())
	for _, p := range proofs {
		openings = append(openings, p.Open(challenge.ComputeFactor())...)
	}
	return openings, err
}

func (h *Holder) computeDiagnostic(e *membership.Epoch, request wire.DiagnosisRequest) ([]byte, error) {
	proofs, err := h.listProofs(e, scheme.DiagnosticInput{Interval: request.Interval, NonceHash: request.NonceHash})
	if err != nil {
		return nil, err
	}
	var diagnostics, commitments, offsets []byte
	for _, p := range proofs {
		diagnostic, err := e.Scheme.EncryptDiagnostic(h.Random, h.Store.Get(state.KindMeterSecret, e.GetID()),
			p.input, p.Prover)
		if err != nil {
			return nil, err
		}
		diagnostics, commitments = append(diagnostics, diagnostic...), append(commitments, p.Commit()...)
	}
	if request.Query == wire.QueryDiagnosticAndOffsets {
		offsets = h.Store.Get(state.KindOffsets, e.GetID())
	}
	return slices.Concat(diagnostics, commitments, offsets), nil
}

func (h *Holder) computeDiagnosticShares(
	e *membership.Epoch, request wire.DiagnosisRequest,
) (payload []byte, err error) {
	if !e.IsHolder() {
		return nil, errNotHolder
	}
	diagnostic := e.Scheme.NewDiagnostic(request.GetChallenge())
	for _, group := range request.ListGroups() {
		value, err := diagnostic.Respond(h.Store.Get(state.KindHolderSecret, e.GetID()), group)
		if err != nil {
			return nil, err
		}
		payload = append(payload, value...)
	}
	return payload, nil
}

// confirmAnswer returns the stored answer, or as many zeros if computing it again gives another. For a request without
// slots, it returns the set of that answer.
func (h *Holder) confirmAnswer(e *membership.Epoch, request wire.DiagnosisRequest) ([]byte, error) {
	if !e.IsHolder() {
		return nil, errNotHolder
	}
	if len(request.Slots) == 0 {
		return h.findAnsweredSet(e, request.Interval), nil
	}
	setHash, err := h.verifyIncludedSet(e, request.Interval, bytes.Clone(request.Slots))
	record := h.Store.Get(state.KindAnswer, uint64(request.Interval))
	if err != nil || !bytes.HasPrefix(record, setHash[:]) {
		return nil, errNotAnswered
	}
	value, err := h.computeResponse(e, request.Interval, request.Slots)
	if !bytes.Equal(value, record[sha256.Size:]) {
		value = make([]byte, len(record)-sha256.Size)
	}
	return value, err
}
