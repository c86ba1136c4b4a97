package total

import (
	"slices"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/parts"
	"fogsum.example/fogsum/internal/fog/recovery"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// Recovery removes the masks from the frozen aggregate of one total. Its Session says which holders to ask.
type Recovery struct {
	*recovery.Session
	// RequestedAt is the time of the last share request. The sender of the requests sets it.
	RequestedAt time.Duration
	// ResponseSize is the length in bytes of the value that a holder with this node's roster returns.
	ResponseSize int

	total          *Total
	included       slotset.Set
	aggregate      []byte
	authorizations []byte
	// requestBody is the encoded wire.ShareRequest of the last holder asked.
	requestBody []byte
	// failure is nil until an attempt has failed to decrypt.
	failure *failure
}

// StartRecovery adopts the set that the center has committed. frozen may be nil. The total stays Frozen if that set
// needs a roster that this node has yet to fetch.
func (t *Total) StartRecovery(frozen *rpc.Frozen) {
	if t.IsRecovering() || len(frozen.GetAggregate()) == 0 {
		return
	}
	t.HandleFreeze()
	t.Neighborhood.StoreFrozenSet(frozen)
	if t.recovery = newRecovery(t, frozen); t.recovery != nil {
		t.applyEvent(eventFrozenSetRead)
	}
}

// newRecovery returns nil if frozen does not fit t.Epoch.
func newRecovery(t *Total, frozen *rpc.Frozen) *Recovery {
	r, included := t.Epoch.Roster, slotset.Set(frozen.Included)
	if uint32(r.Epoch) != frozen.Epoch || uint32(r.Version) < frozen.RosterVersion ||
		len(frozen.Authorizations) != len(r.Committee)*keys.TagSize {
		return nil
	}
	config := t.makeRecoveryConfig(included)
	config.Aggregate = frozen.Aggregate
	if r.LabelCount > 0 || r.HasReactive {
		config.Epoch = parts.Epoch{Epoch: config.Epoch, PartCount: max(r.LabelCount, 1)}
	}
	request := wire.ShareRequest{Interval: t.Interval, RosterVersion: uint16(frozen.RosterVersion), Included: included}
	for slot := range included.All() {
		request.SlotCount = slot + 1
	}
	return &Recovery{
		ResponseSize: t.Epoch.Sizes.Response * r.CountResponseValues(t.Interval, included),

		Session: recovery.NewSession(config), authorizations: frozen.Authorizations, requestBody: request.Append(nil),
		total: t, included: included, aggregate: frozen.Aggregate,
	}
}

// makeRecoveryConfig returns a config without an aggregate, in which the holders in reported have reported.
func (t *Total) makeRecoveryConfig(reported slotset.Set) recovery.Config {
	r := t.Epoch.Roster
	config := recovery.Config{Epoch: t.Epoch.Scheme, Timing: t.Timing, Threshold: r.Threshold, Interval: t.Interval}
	for index, slot := range r.Committee {
		if r.IsEnrolled(slot, t.Interval) {
			config.Holders = append(config.Holders, recovery.Holder{Index: index, HasReported: reported.Contains(slot)})
		}
	}
	return config
}

// BuildRequest returns the share request for the committee index holder. It is valid until the next call.
func (r *Recovery) BuildRequest(holder int) []byte {
	wire.SetAuthorization(r.requestBody, keys.Tag(r.authorizations[holder*keys.TagSize:]))
	return r.requestBody
}

// AddRequest is that of the Session. The request's timeout is a new deadline of the total.
func (r *Recovery) AddRequest(holder int, expiresAt time.Duration) {
	r.Session.AddRequest(holder, expiresAt)
	r.total.markDue()
}

// AddResponse is that of the Session. A new response may complete an attempt.
func (r *Recovery) AddResponse(holder int, value []byte) (isNew bool) {
	if isNew = r.Session.AddResponse(holder, value); isNew {
		r.total.markDue()
	}
	return isNew
}

// selectAttempt returns the result to submit, or nil.
func (r *Recovery) selectAttempt() *recovery.Attempt {
	t := r.total
	if d := t.Quarantine.FindSession(t); d != nil {
		wrongHolders := slotset.Set(d.GetRecord().WrongHolders)
		r.SetWrongHolders(func(holder int) bool { return wrongHolders.Contains(t.Epoch.Roster.Committee[holder]) })
	}
	attempt := r.SelectAttempt()
	if r.HasFailed() {
		return r.diagnoseFailure(attempt)
	}
	return attempt
}

// HandlePublication follows the center's decryption of attempt, which shows which holders' responses were wrong.
func (r *Recovery) HandlePublication(attempt *recovery.Attempt) {
	t := r.total
	d := t.Quarantine.FindSession(t)
	if d == nil {
		return
	}
	d.HandlePublication(t.Interval)
	isCorrect := func(response scheme.Response) bool { return r.IsConsistent(attempt, response) }
	d.RetestHolders(t.Interval, r.BuildRequest, r.ResponseSize, isCorrect)
	wrongHolders := slices.Clone(attempt.FaultyHolders)
	if len(d.GetRecord().WrongHolders) > 0 {
		// Other holders may have the same fault, so the unused responses are checked too.
		for _, response := range r.ListUnusedResponses(attempt) {
			if !isCorrect(response) {
				wrongHolders = append(wrongHolders, response.Holder)
			}
		}
	}
	for _, holder := range wrongHolders {
		d.ExcludeHolders(slotset.New(t.Epoch.Roster.Committee[holder]))
	}
}
