package meter

// A meter answers any diagnosis request, any number of times, and stores nothing for it.
//
// Invariants:
//   - It proves only a report that it has encrypted under the request's epoch.
//   - It derives the input of an opening from the nonce, so a proof is opened for one challenge only.
//   - As a holder, it repeats only the bytes of its stored answer.

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"fogsum.example/fogsum/internal/crypto/rangeproof"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/wire"
)

var (
	errNotReported = errors.New("meter has no report of that epoch for the interval")
	errNotAnswered = errors.New("meter has not answered for that included set")
)

func (m *Meter) handleDiagnosisRequest(e *epoch, replica int, request wire.DiagnosisRequest, out *Output) {
	payload, err := m.answerQuery(e, request)
	if err != nil {
		payload = nil
		out.addEvent(EventRefused, request.Interval, fmt.Errorf("diagnosis request: %w", err))
	}
	response := wire.DiagnosisResponse{ID: request.ID, Sequence: request.Sequence, Payload: payload}
	untagged := response.Append(startDatagram(e.makeHeader(wire.TypeDiagnosisResponse), 4+len(payload)))
	out.Datagrams = append(out.Datagrams, m.finishDatagram(e.neighborhood, replica, untagged))
}

func (m *Meter) answerQuery(e *epoch, request wire.DiagnosisRequest) ([]byte, error) {
	switch request.Query {
	case wire.QueryShares:
		return m.computeDiagnosticShares(e, request)
	case wire.QueryConfirmation:
		return m.confirmAnswer(e, request)
	case wire.QueryPadDigests:
		secrets, err := m.openSecrets(e, request.Grant)
		if err != nil {
			return nil, err
		}
		return e.scheme.NewDiagnostic(request.GetChallenge()).DigestPads(secrets)
	case wire.QueryOpening:
		challenge := request.GetChallenge()
		prover, err := m.newProver(e, challenge.ComputeInput())
		if err != nil {
			return nil, err
		}
		return prover.Open(challenge.ComputeFactor()), nil
	default:
		return m.computeDiagnostic(e, request)
	}
}

// hasEncrypted is false after a reboot for a report that has been settled.
func (m *Meter) hasEncrypted(e *epoch, interval uint32) bool {
	index, isPending := m.findPendingReport(interval)
	return isPending && m.pending[index].epoch == e || interval != 0 && interval == e.latestSettled
}

func (m *Meter) newProver(e *epoch, input scheme.DiagnosticInput) (*rangeproof.Prover, error) {
	wh, isRecorded := m.findReading(input.Interval)
	if !isRecorded || !m.hasEncrypted(e, input.Interval) {
		return nil, errNotReported
	}
	key, err := m.loadEpochKey(e)
	if err != nil {
		return nil, err
	}
	return e.scheme.NewProver(key, input, wh), nil
}

func (m *Meter) computeDiagnostic(e *epoch, request wire.DiagnosisRequest) ([]byte, error) {
	input := scheme.DiagnosticInput{Interval: request.Interval, NonceHash: request.NonceHash}
	prover, err := m.newProver(e, input)
	if err != nil {
		return nil, err
	}
	diagnostic, err := e.scheme.EncryptDiagnostic(m.random, m.storage.Get(kindMeterSecret.makeKey(e.getID())),
		input, prover)
	var offsets []byte
	if request.Query == wire.QueryDiagnosticAndOffsets {
		offsets = m.storage.Get(kindOffsets.makeKey(e.getID()))
	}
	return slices.Concat(diagnostic, prover.Commit(), offsets), err
}

func (m *Meter) computeDiagnosticShares(e *epoch, request wire.DiagnosisRequest) (payload []byte, err error) {
	if !e.isHolder() {
		return nil, errNotHolder
	}
	diagnostic := e.scheme.NewDiagnostic(request.GetChallenge())
	for _, group := range request.ListGroups() {
		value, err := diagnostic.Respond(m.storage.Get(kindHolderSecret.makeKey(e.getID())), group)
		if err != nil {
			return nil, err
		}
		payload = append(payload, value...)
	}
	return payload, nil
}

// confirmAnswer returns the stored answer, or as many zeros if computing it again gives another. For a request without
// slots, it returns the set of that answer.
func (m *Meter) confirmAnswer(e *epoch, request wire.DiagnosisRequest) ([]byte, error) {
	if !e.isHolder() {
		return nil, errNotHolder
	}
	if len(request.Slots) == 0 {
		return m.findAnsweredSet(e, request.Interval), nil
	}
	setHash, err := m.verifyIncludedSet(e, request.Interval, bytes.Clone(request.Slots))
	record := m.storage.Get(kindAnswer.makeKey(uint64(request.Interval)))
	if err != nil || !bytes.HasPrefix(record, setHash[:]) {
		return nil, errNotAnswered
	}
	value, err := m.computeResponse(e, request.Interval, request.Slots)
	if !bytes.Equal(value, record[sha256.Size:]) {
		value = make([]byte, len(record)-sha256.Size)
	}
	return value, err
}
