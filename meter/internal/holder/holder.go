// Package holder owns a share holder's answers and pads. It answers one request per interval with its share of the
// masks that the included meters leave uncancelled. It also answers the diagnosis requests of every meter.
//
// Invariants:
//   - At most one KindAnswer record is ever created for an interval, across all epochs and neighborhoods. It is
//     durable before the response is sent. Two answers would unmask the difference between their sets.
//   - A record is created only for a set of enrolled meters that meets the roster's limits. It has the whole payload,
//     so the layout of an answer never changes either.
//   - The commit that evicts a record raises firstRetained above its interval, so that the interval stays refused.
package holder

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"fogsum.example/fogsum/internal/crypto/centerlink"
	"fogsum.example/fogsum/internal/crypto/scheme/parts"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter/internal/device"
	"fogsum.example/fogsum/meter/internal/gate"
	"fogsum.example/fogsum/meter/internal/history"
	"fogsum.example/fogsum/meter/internal/link"
	"fogsum.example/fogsum/meter/internal/membership"
	"fogsum.example/fogsum/meter/internal/outbox"
	"fogsum.example/fogsum/meter/internal/state"
	"fogsum.example/fogsum/meter/internal/step"
	"fogsum.example/fogsum/meter/internal/transmit"
	"fogsum.example/fogsum/meter/internal/verifier"
)

var (
	errNotHolder    = errors.New("meter is not a share holder of that epoch in that interval")
	errUnauthorized = errors.New("the center has not authorized the included set")
	errSecondSet    = errors.New("meter has answered for another included set")
)

// Holder keeps its answers in the storage only. An interval is unanswered, then answered once it has a KindAnswer
// record, and then evicted once it is below firstRetained. Only createAnswer makes these transitions.
type Holder struct {
	*device.Device
	directory   *membership.Directory
	history     *history.History
	gate        *gate.Gate
	outbox      *outbox.Outbox
	link        *link.Link
	transmitter *transmit.Transmitter

	answerCount   int
	firstRetained uint32
}

// Request is a share request with the fields of its datagram.
type Request struct {
	wire.ShareRequest
	EpochNumber uint16
	// Replica is the route index of the sender.
	Replica int
}

// New returns a holder without answers.
func New(
	directory *membership.Directory, readings *history.History, labelGate *gate.Gate, reports *outbox.Outbox,
	fogLink *link.Link, transmitter *transmit.Transmitter,
) *Holder {
	return &Holder{
		Device: directory.Device, directory: directory, history: readings, gate: labelGate, outbox: reports,
		link: fogLink, transmitter: transmitter,
	}
}

// Load reads the count of the stored answers, and the first interval that is not evicted.
func (h *Holder) Load() error {
	h.answerCount = len(h.Store.ListIDs(state.KindAnswer))
	return h.Store.LoadIntegers(state.KindEvictionMark, uint64(state.KindAnswer), &h.firstRetained)
}

// LacksRoster reports whether a sync of n may bring the roster version that r names.
func (r *Request) LacksRoster(n *membership.Neighborhood) bool {
	return r.RosterVersion > n.GetKnownVersion(r.EpochNumber)
}

// NeedsSync reports whether the answer to r needs a roster or a late key that n lacks.
func (r *Request) NeedsSync(n *membership.Neighborhood) bool {
	e := n.FindEpochByNumber(r.EpochNumber)
	return r.LacksRoster(n) || e.IsHolder() && (isLateKeyMissing(e, r.Included) || mayHaveReplacedLateKey(e, r))
}

// AnswerRequest sends the share for request, or adds EventRefused. request.NeedsSync must be false.
func (h *Holder) AnswerRequest(now step.Time, n *membership.Neighborhood, request *Request, out *step.Output) error {
	e := n.FindEpochByNumber(request.EpochNumber)
	setHash, err := h.checkRequest(now, e, &request.ShareRequest)
	if err != nil {
		out.AddEvent(step.EventRefused, request.Interval, fmt.Errorf("share request: %w", err))
		return nil
	}
	record := h.Store.Get(state.KindAnswer, uint64(request.Interval))
	if record == nil {
		if record, err = h.createAnswer(e, &request.ShareRequest, setHash); err != nil {
			return err
		}
		out.AddEvent(step.EventAnswered, request.Interval, nil)
	}
	response := wire.ShareResponse{Sequence: request.Sequence, Interval: request.Interval, Value: record[sha256.Size:]}
	h.transmitter.SendShareResponse(now, e, request.Replica, response, out)
	return nil
}

// checkRequest returns the hash of the included set, if the meter may answer for it.
func (h *Holder) checkRequest(
	now step.Time, e *membership.Epoch, request *wire.ShareRequest,
) (setHash [sha256.Size]byte, err error) {
	if !e.IsHolder() || !e.CoversInterval(request.Interval) {
		return setHash, errNotHolder
	}
	if err := errors.Join(h.checkRetained(request.Interval), h.checkBegun(now, request.Interval)); err != nil {
		return setHash, err
	}
	if setHash, err = h.verifyIncludedSet(e, request.Interval, request.Included); err != nil {
		return setHash, err
	}
	if !centerlink.VerifySet(e.AuthorizationKey, request.Interval, setHash, request.Authorization) {
		return setHash, errUnauthorized
	}
	if record := h.Store.Get(state.KindAnswer, uint64(request.Interval)); record != nil &&
		!bytes.HasPrefix(record, setHash[:]) {
		return setHash, errSecondSet
	}
	return setHash, nil
}

// checkBegun fails if interval is in the future by both the wall clock and the center's time, as either may be behind.
func (h *Holder) checkBegun(now step.Time, interval uint32) error {
	if h.gate.HasAnchor() && h.IsFuture(now, interval) {
		now.Wall = h.gate.EstimateCenterTime(now.Monotonic)
	}
	return h.CheckNotFuture(now, interval)
}

func (h *Holder) checkRetained(interval uint32) error {
	if interval < h.firstRetained {
		return fmt.Errorf("%w: interval is %d, expected at least %d", history.ErrEvicted, interval, h.firstRetained)
	}
	return nil
}

// computeResponse returns one value for each label if every label meets its floor, and otherwise one for included.
// With reactive energy it adds one, which is always for included.
func (h *Holder) computeResponse(e *membership.Epoch, interval uint32, included slotset.Set) ([]byte, error) {
	return parts.Respond(e.Scheme, h.Store.Get(state.KindHolderSecret, e.GetID()), interval,
		e.Members.ListResponseSets(&e.Header.Header, interval, included))
}

// createAnswer computes and commits the KindAnswer record for request. Eviction is by count, so that no wall clock
// can cause it.
func (h *Holder) createAnswer(
	e *membership.Epoch, request *wire.ShareRequest, setHash [sha256.Size]byte,
) ([]byte, error) {
	value, err := h.computeResponse(e, request.Interval, request.Included)
	if err != nil {
		return nil, fmt.Errorf("compute share for interval %d: %w", request.Interval, err)
	}
	record := slices.Concat(setHash[:], value)
	changes := []state.Entry{state.KindAnswer.MakeRecord(uint64(request.Interval), record)}
	if set := makeAnsweredSetRecord(e, request.Interval, request.Included); set.Value != nil {
		changes = append(changes, set)
	}
	if h.answerCount < int(h.Deployment.Timing.CountRetainedIntervals()) {
		h.answerCount++
	} else {
		oldest := min(h.Store.ListIDs(state.KindAnswer)[0], uint64(request.Interval))
		h.firstRetained = uint32(oldest) + 1
		mark := state.KindEvictionMark.MakeIntegerRecord(uint64(state.KindAnswer), h.firstRetained)
		changes = append(changes, mark, state.KindAnswer.MakeDeletion(oldest))
		// Earlier firmware may have evicted answers without their sets.
		kind := state.KindAnsweredSet
		for _, key := range h.Store.GetStorage().List(kind.MakeKey(0), kind.MakeKey(oldest)) {
			changes = append(changes, state.Entry{Key: key})
		}
	}
	return record, h.Store.Commit(changes...)
}

type verifiedSet struct {
	interval uint32
	included slotset.Set
	lateKeys []roster.LateKey
	hash     [sha256.Size]byte
}

// verifyIncludedSet returns the hash of included, if it meets the limits of e.
func (h *Holder) verifyIncludedSet(
	e *membership.Epoch, interval uint32, included slotset.Set,
) ([sha256.Size]byte, error) {
	matches := func(set *verifiedSet) bool {
		return set.interval == interval && bytes.Equal(set.included, included) && slices.Equal(set.lateKeys, e.LateKeys)
	}
	set, err := verifier.Memoize(h.directory.Verifier.Cache, e.Peers, matches, func() (*verifiedSet, error) {
		if err := e.Members.CheckIncluded(e.Header.Limits, interval, included); err != nil {
			return nil, err
		}
		hash := centerlink.HashIncludedSet(e.Context, listEpochKeys(e), included)
		return &verifiedSet{interval: interval, included: included, lateKeys: e.LateKeys, hash: hash}, nil
	})
	if err != nil {
		return [sha256.Size]byte{}, err
	}
	return set.hash, nil
}

// CheckInvariants compares the count and the eviction mark with the records.
func (h *Holder) CheckInvariants() error {
	ids := h.Store.ListIDs(state.KindAnswer)
	if len(ids) != h.answerCount {
		return fmt.Errorf("holder has %d stored answers, expected %d", len(ids), h.answerCount)
	}
	if len(ids) > 0 && ids[0] < uint64(h.firstRetained) {
		return fmt.Errorf("holder has an answer for interval %d, expected at least %d", ids[0], h.firstRetained)
	}
	return nil
}
