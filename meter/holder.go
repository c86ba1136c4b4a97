package meter

// The share holder answers one request per interval with its share of the masks
// that the included meters leave uncancelled.
//
// Invariants:
//   - At most one kindAnswer record is ever created for an interval, across all
//     epochs and neighborhoods. It is durable before the response is sent. Two
//     answers would unmask the difference between their sets.
//   - A record is created only for a set of enrolled meters that meets the
//     roster's limits. It has the whole payload, so the layout of an answer never changes either.
//   - The commit that evicts a record raises firstRetained above its interval.

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"fogsum.example/fogsum/internal/crypto/centerlink"
	"fogsum.example/fogsum/internal/crypto/scheme/parts"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
)

var (
	errNotHolder    = errors.New("meter is not a share holder of that epoch in that interval")
	errUnauthorized = errors.New("the center has not authorized the included set")
	errSecondSet    = errors.New("meter has answered for another included set")
)

type holderState struct {
	answerCount   int
	firstRetained uint32
}

// shareRequest is a request with its epoch number and its sender's route index.
type shareRequest struct {
	wire.ShareRequest
	epoch   uint16
	replica int
}

func (n *neighborhood) needsSyncToAnswer(request *shareRequest) bool {
	e := n.findEpochByNumber(request.epoch)
	return n.lacksRoster(request) || e.isLateKeyMissing(request.Included) || e.mayHaveReplacedLateKey(request)
}

func (m *Meter) handleShareRequest(now Time, n *neighborhood, request shareRequest, out *Output) error {
	if n.needsSyncToAnswer(&request) {
		m.deferShareRequest(n, request)
		return nil
	}
	e := n.findEpochByNumber(request.epoch)
	setHash, err := m.checkShareRequest(now, e, &request.ShareRequest)
	if err != nil {
		out.addEvent(EventRefused, request.Interval, fmt.Errorf("share request: %w", err))
		return nil
	}
	record := m.storage.Get(kindAnswer.makeKey(uint64(request.Interval)))
	if record == nil {
		if record, err = m.createAnswer(e, &request.ShareRequest, setHash); err != nil {
			return err
		}
		out.addEvent(EventAnswered, request.Interval, nil)
	}
	response := wire.ShareResponse{Sequence: request.Sequence, Interval: request.Interval, Value: record[sha256.Size:]}
	untagged := response.Append(startDatagram(e.makeHeader(wire.TypeShareResponse), len(response.Value)))
	out.Datagrams = append(out.Datagrams, m.finishDatagram(n, request.replica, untagged))
	return nil
}

// checkShareRequest returns the hash of the included set, if the meter may
// answer for it.
func (m *Meter) checkShareRequest(
	now Time, e *epoch, request *wire.ShareRequest,
) (setHash [sha256.Size]byte, err error) {
	if !e.isHolder() || !e.coversInterval(request.Interval) {
		return setHash, errNotHolder
	}
	if err := errors.Join(checkRetained(request.Interval, m.holder.firstRetained),
		m.checkNotFuture(now, request.Interval)); err != nil {
		return setHash, err
	}
	if setHash, err = m.verifyIncludedSet(e, request.Interval, request.Included); err != nil {
		return setHash, err
	}
	if !centerlink.VerifySet(e.authorizationKey, request.Interval, setHash, request.Authorization) {
		return setHash, errUnauthorized
	}
	if record := m.storage.Get(kindAnswer.makeKey(uint64(request.Interval))); record != nil &&
		!bytes.HasPrefix(record, setHash[:]) {
		return setHash, errSecondSet
	}
	return setHash, nil
}

// computeResponse returns one value for each label if every label meets its floor, and otherwise one for included.
func (m *Meter) computeResponse(e *epoch, interval uint32, included slotset.Set) ([]byte, error) {
	return parts.Respond(e.scheme, m.storage.Get(kindHolderSecret.makeKey(e.getID())), interval,
		e.members.ListResponseSets(&e.header.Header, interval, included))
}

// createAnswer computes and commits the kindAnswer record for request.
func (m *Meter) createAnswer(e *epoch, request *wire.ShareRequest, setHash [sha256.Size]byte) ([]byte, error) {
	value, err := m.computeResponse(e, request.Interval, request.Included)
	if err != nil {
		return nil, fmt.Errorf("compute share for interval %d: %w", request.Interval, err)
	}
	record := slices.Concat(setHash[:], value)
	changes := []Entry{{Key: kindAnswer.makeKey(uint64(request.Interval)), Value: record}}
	if set := makeAnsweredSetRecord(e, request.Interval, request.Included); set.Value != nil {
		changes = append(changes, set)
	}
	if m.holder.answerCount < deployment.RetainedIntervals {
		m.holder.answerCount++
	} else {
		oldest := min(listIDs(m.storage, kindAnswer)[0], uint64(request.Interval))
		m.holder.firstRetained = uint32(oldest) + 1
		mark := makeIntegerRecord(kindEvictionMark, uint64(kindAnswer), m.holder.firstRetained)
		changes = append(changes, mark, Entry{Key: kindAnswer.makeKey(oldest)})
		// Earlier firmware may have evicted answers without their sets.
		for _, key := range m.storage.List(kindAnsweredSet.makeKey(0), kindAnsweredSet.makeKey(oldest)) {
			changes = append(changes, Entry{Key: key})
		}
	}
	return record, m.commitChanges(changes...)
}

func (m *Meter) loadAnswers() error {
	m.holder.answerCount = len(listIDs(m.storage, kindAnswer))
	return loadIntegerRecord(m.storage, kindEvictionMark, uint64(kindAnswer), &m.holder.firstRetained)
}
