package node

import (
	"cmp"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/fog/centerclient"
	"fogsum.example/fogsum/internal/fog/collection"
	"fogsum.example/fogsum/internal/fog/gateway"
	"fogsum.example/fogsum/internal/fog/recovery"
	"fogsum.example/fogsum/internal/fog/replica"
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
	// askedAt is the time of the last share request.
	askedAt time.Duration
	// retriedInterval is the open interval at the last retry of a stalled recovery beyond maxBacklogTotals.
	retriedInterval uint32
	// isFailureReported means that the diagnosis knows of the first failed attempt.
	isFailureReported bool
	isAggregateWrong  bool
	// verification is nil until the total is about to be given up.
	verification *verification
}

// buildRequest returns a body that is valid until the next call.
func (r *activeRecovery) buildRequest(holder int) []byte {
	wire.SetAuthorization(r.requestBody, keys.Tag(r.authorizations[holder*keys.TagSize:]))
	return r.requestBody
}

// newRecovery returns nil if frozen needs a roster that this node has yet to fetch.
func (l *leader) newRecovery(t *total, frozen *rpc.Frozen) *activeRecovery {
	r, included := t.epoch.Roster, slotset.Set(frozen.Included)
	if uint32(r.Epoch) != frozen.Epoch || uint32(r.Version) < frozen.RosterVersion ||
		len(frozen.Authorizations) != len(r.Committee)*keys.TagSize {
		return nil
	}
	config := recovery.Config{
		Epoch: t.epoch.Scheme, Timing: l.timing, Threshold: r.Threshold, Interval: t.interval,
		Aggregate: frozen.Aggregate,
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

// advanceRecovery fetches the frozen set of t, and submits a result once there is one.
func (l *leader) advanceRecovery(t *total) {
	r := t.recovery
	if r == nil {
		l.requestFrozen(t.group, t.interval, func(result *rpc.Result) { l.applyFrozen(t, result.Frozen) })
		return
	}
	r.ExpireRequests(l.mesh.Timer.Now)
	l.submitAttempt(t)
}

// submitAttempt submits the result of the recovery of t if there is one, and diagnoses a failure.
func (l *leader) submitAttempt(t *total) {
	r := t.recovery
	if d := l.findDiagnosis(t.group, t.epoch); d != nil {
		wrongHolders := slotset.Set(d.GetRecord().WrongHolders)
		r.SetWrongHolders(func(holder int) bool { return wrongHolders.Contains(t.epoch.Roster.Committee[holder]) })
	}
	attempt := r.SelectAttempt()
	if r.HasFailed() {
		attempt = l.diagnoseFailure(t, attempt)
	}
	if attempt == nil {
		return
	}
	t.group.Request(l.makeTotalKey(centerclient.Publish, t.interval), func() *rpc.Operation {
		publish := &rpc.Publish{
			Fence: l.term.Fence, Interval: t.interval, Unmasked: attempt.Unmasked, Conclusive: attempt.Conclusive,
		}
		if r.verification != nil {
			publish.UnconfirmedReports = r.verification.suppliers
		}
		for _, holder := range attempt.FaultyHolders {
			publish.FaultyHolders = append(publish.FaultyHolders, uint32(holder))
		}
		return &rpc.Operation{Kind: &rpc.Operation_Publish{Publish: publish}}
	}, func(result *rpc.Result) {
		if result.Code == rpc.Code_CODE_UNDECODABLE {
			l.mesh.Counters.FailedDecryptions++
			r.Reject()
		} else if result.Code == rpc.Code_CODE_OK && !attempt.Conclusive {
			l.updateWrongHolders(t, attempt)
		}
	})
}

// requestShares asks the due holders of totals whose windows are open, and returns the stalled backlog totals instead
// of asking theirs.
func (l *leader) requestShares(totals []*total) (stalled []*total) {
	for _, t := range totals {
		switch {
		case t.recovery == nil || len(totals) > maxStepTotals && !getServed(t.epoch).hasOpenCollector():
		case l.collection.IsBacklog(t.interval) && t.recovery.IsStalled():
			stalled = append(stalled, t)
		default:
			l.requestTotalShares(t, false)
		}
	}
	return stalled
}

// requestStalledShares first asks the holders that have responded for another total, and then the others for each
// total in turn. Silent holders can fill a window for as long as they are silent, so a fixed order would never reach
// an older total whose holders are back.
func (l *leader) requestStalledShares(stalled []*total) {
	for _, t := range stalled {
		l.requestTotalShares(t, true)
	}
	slices.SortStableFunc(stalled, func(a, b *total) int { return cmp.Compare(a.recovery.askedAt, b.recovery.askedAt) })
	for _, t := range stalled {
		l.requestTotalShares(t, false)
	}
}

func (l *leader) requestTotalShares(t *total, isForRespondersOnly bool) {
	now, r, responders := l.mesh.Timer.Now, t.recovery, &getServed(t.epoch).responders
	l.requestVerifications(t)
	for holder := range r.IterateDue(now) {
		m := t.getMeter(t.epoch.Roster.Committee[holder])
		if isForRespondersOnly && !responders.Contains(m.Slot) {
			continue
		}
		if state := getState(m); state.IsCutOff() || r.IsEarlyRetry(holder) && l.isSyncing(m) {
			r.AddRequest(holder, state.GetExpiry())
		} else if state.GetCollector().IsOpen() {
			body := r.buildRequest(holder)
			responseSize := wire.GetShareResponseSize(t.epoch.Sizes.Response)
			wire.SetSequence(body, state.StartExchange(wire.Overhead+len(body), responseSize))
			l.send(m, wire.TypeShareRequest, body)
			// The last seal leaves three timeouts, and a copy makes each count twice.
			if r.IsDecisiveRetry(holder) && now >= t.GetLastSealTime() && !l.collection.IsOverdue(t.interval) {
				l.send(m, wire.TypeShareRequest, body)
			}
			r.AddRequest(holder, state.GetExpiry())
			r.askedAt = now
			if responders.Contains(m.Slot) {
				responders.Remove(m.Slot)
			}
			l.mesh.Counters.ShareRequests++
		}
	}
	l.mesh.Timer.WakeBy(r.GetWakeTime(now))
}

func (s *servedEpoch) hasOpenCollector() bool {
	return slices.ContainsFunc(s.leader.collection.ListCollectors(), func(c *collection.Collector) bool {
		return c.IsOpen() && s.IsIn(c)
	})
}

// isSyncing reports whether a holder has probably met its last request with a sync request. It then answers after
// the sync, whose replies another request would only delay.
func (l *leader) isSyncing(holder replica.Meter) bool {
	state := getState(holder)
	servedAt, wasServed := l.setup.servedAt[holder.GetID()]
	return wasServed && l.mesh.Timer.Now < servedAt+l.collection.GetTimeout() ||
		state.IsAnswering() && !state.GetCollector().UrgentSetup.IsEmpty()
}

// findRecovery returns the recovery of interval and the committee index of m in it.
func (l *leader) findRecovery(m replica.Meter, interval uint32) (r *activeRecovery, holder int) {
	if t := l.findTotal(m, interval); t != nil && t.recovery != nil {
		return t.recovery, slices.Index(t.epoch.Roster.Committee, m.Slot)
	}
	return nil, 0
}

func (l *leader) handleShareResponse(u gateway.Uplink, response wire.ShareResponse) gateway.Disposition {
	if r, holder := l.findRecovery(u.Meter, response.Interval); r != nil {
		isNew := r.AddResponse(holder, response.Value)
		if isNew {
			getServed(u.Epoch).responders.Add(u.Slot)
		}
		return gateway.SelectDisposition(isNew)
	}
	if d := l.findDiagnosis(u.Neighborhood, u.Epoch); d != nil && d.HandleShareResponse(u.Slot, response) {
		return gateway.Accepted
	}
	return gateway.Late
}

// expediteHolder lets the waiting recoveries ask a meter that has just been heard again.
func (l *leader) expediteHolder(m replica.Meter) {
	if holder := slices.Index(m.Epoch.Roster.Committee, m.Slot); holder >= 0 {
		for _, t := range l.totals {
			if t.recovery != nil && t.epoch == m.Epoch {
				t.recovery.Expedite(holder)
			}
		}
	}
}
