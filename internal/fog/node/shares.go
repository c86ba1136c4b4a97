package node

import (
	"slices"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/fog/recovery"
	"fogsum.example/fogsum/internal/fog/scheduler"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// activeRecovery connects a recovery session to the meter link and the center.
type activeRecovery struct {
	*recovery.Session
	authorizations []byte
	// requestBody is the encoded wire.ShareRequest of the last holder asked.
	requestBody []byte
	included    slotset.Set
	aggregate   []byte
	// confirmAt is the time from which the holders may be asked to confirm their responses.
	confirmAt time.Duration
	// isFailureReported means that the diagnosis knows of the first failed attempt.
	isFailureReported bool
	isAggregateWrong  bool
}

// buildRequest returns a body that is valid until the next call.
func (r *activeRecovery) buildRequest(holder int) []byte {
	wire.SetAuthorization(r.requestBody, keys.Tag(r.authorizations[holder*keys.TagSize:]))
	return r.requestBody
}

// newRecovery returns nil if frozen needs a roster that this node has yet to fetch.
func (l *leader) newRecovery(t *total, frozen *rpc.Frozen) *activeRecovery {
	r, included := t.epoch.roster, slotset.Set(frozen.Included)
	if uint32(r.Epoch) != frozen.Epoch || uint32(r.Version) < frozen.RosterVersion ||
		len(frozen.Authorizations) != len(r.Committee)*keys.TagSize {
		return nil
	}
	config := recovery.Config{
		Epoch: t.epoch.scheme, Timing: l.timing, Threshold: r.Threshold, Interval: t.interval,
		Aggregate: frozen.Aggregate, SpareFactor: l.getSpareFactor(),
	}
	for index, slot := range r.Committee {
		if r.IsEnrolled(slot, t.interval) {
			config.Holders = append(config.Holders, recovery.Holder{Index: index, HasReported: included.Contains(slot)})
		}
	}
	request := wire.ShareRequest{Interval: t.interval, RosterVersion: uint16(frozen.RosterVersion), Included: included}
	for slot := range included.All() {
		request.SlotCount = slot + 1
	}
	return &activeRecovery{
		Session: recovery.NewSession(config), authorizations: frozen.Authorizations, requestBody: request.Append(nil),
		included: included, aggregate: frozen.Aggregate,
	}
}

// getSpareFactor scales the spare share requests by the time that they save. On a slow mesh
// they also delay other totals.
func (l *leader) getSpareFactor() float64 {
	const maxFactor = 2
	if l.isScheduled {
		return 1
	}
	return maxFactor * min(2*float64(l.monitor.GetTimeout())/float64(l.timing.RadioTimeout()), 1)
}

// estimateRecoveryCost returns the cost of asking every holder of e once.
func (l *leader) estimateRecoveryCost(e *epoch) int {
	requestSize := wire.GetShareRequestSize(len(e.roster.Members))
	return len(e.roster.Committee) * (l.scheduler.GetCost(requestSize) + l.getResponseCost(e))
}

func (l *leader) getResponseCost(e *epoch) int {
	return l.scheduler.GetCost(wire.GetReportSize(e.sizes.Response))
}

// advanceRecovery fetches the frozen set of t, and submits a result once there is one.
func (l *leader) advanceRecovery(t *total) {
	r := t.recovery
	if r == nil {
		l.requestFrozen(t.group, t.interval)
		return
	}
	for range r.ExpireRequests(l.node.now) {
		l.monitor.AddLossSample(true)
	}
	if d := l.findDiagnosis(t.group, t.epoch); d != nil {
		wrongHolders := slotset.Set(d.GetRecord().WrongHolders)
		r.SetWrongHolders(func(holder int) bool { return wrongHolders.Contains(t.epoch.roster.Committee[holder]) })
	}
	attempt := r.SelectAttempt()
	if r.HasFailed() {
		attempt = l.diagnoseFailure(t, attempt)
	}
	if attempt == nil {
		return
	}
	t.group.request(operationKey{kind: operationPublish, subject: t.interval}, func() *rpc.Operation {
		publish := &rpc.Publish{Interval: t.interval, Unmasked: attempt.Unmasked, Conclusive: attempt.Conclusive}
		for _, holder := range attempt.FaultyHolders {
			publish.FaultyHolders = append(publish.FaultyHolders, uint32(holder))
		}
		return &rpc.Operation{Kind: &rpc.Operation_Publish{Publish: publish}}
	}, func(result *rpc.Result) {
		if result.Code == rpc.Code_CODE_UNDECODABLE {
			l.node.stats.FailedDecryptions++
			r.Reject()
		} else if result.Code == rpc.Code_CODE_OK && !attempt.Conclusive {
			l.updateWrongHolders(t, attempt)
		}
	})
}

// requestShare asks one holder of t, and reports whether one was due.
func (l *leader) requestShare(class scheduler.Class, t *total) bool {
	r := t.recovery
	if r == nil {
		return false
	}
	holder, found := r.FindDueHolder(l.node.now, l.monitor.GetLoss())
	if !found {
		return false
	}
	m := t.getMeter(t.epoch.roster.Committee[holder])
	sentAt := l.node.now
	if to, found := l.selectPath(m); found {
		sentAt = l.transmit(class, m, to, m.makeHeader(wire.TypeShareRequest), r.buildRequest(holder))
		l.book(class, l.getResponseCost(t.epoch))
		l.monitor.AddRequest(sentAt)
		l.node.stats.ShareRequests++
	}
	r.AddRequest(holder, l.node.now, sentAt+l.monitor.GetTimeout())
	return true
}

// findRecovery returns the recovery of interval and the committee index of m in it.
func (l *leader) findRecovery(m meter, interval uint32) (r *activeRecovery, holder int) {
	if t := l.findTotal(m, interval); t != nil && t.recovery != nil {
		return t.recovery, slices.Index(t.epoch.roster.Committee, m.slot)
	}
	return nil, 0
}

func (l *leader) handleShareResponse(u uplink, response wire.ShareResponse) (_ Disposition, isRequested bool) {
	r, holder := l.findRecovery(u.meter, response.Interval)
	if r == nil {
		if d := l.findDiagnosis(u.group, u.epoch); d != nil && d.HandleShareResponse(u.slot, response) {
			return Accepted, true
		}
		return Late, false
	}
	delay, isNew := r.AddResponse(l.node.now, holder, response.Value)
	if !isNew {
		return Replayed, false
	}
	if delay >= 0 {
		l.monitor.AddLossSample(false)
		l.monitor.AddRoundTrip(delay)
		l.scheduler.AddDelay(l.node.now, delay)
	}
	return Accepted, true
}

// handlePoll lets a waiting recovery ask the meter at once. Behind a NAT, an ack ends its polls.
func (l *leader) handlePoll(u uplink, poll wire.Poll) Disposition {
	for _, t := range l.totals {
		if t.group == u.group && t.recovery != nil {
			t.recovery.Expedite(slices.Index(t.epoch.roster.Committee,
				t.epoch.findSlot(u.epoch.roster.Members[u.slot].Key)))
		}
	}
	if l.hasNAT && u.isInForce(poll.Interval) && u.group.state.IsSettled(poll.Interval) {
		l.queueAck(ackKey{u.meter, poll.Interval}, u.from)
	}
	return Accepted
}
