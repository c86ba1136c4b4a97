package node

import (
	"cmp"
	"slices"

	"fogsum.example/fogsum/internal/fog/centerclient"
	"fogsum.example/fogsum/internal/fog/collection"
	"fogsum.example/fogsum/internal/fog/gateway"
	"fogsum.example/fogsum/internal/fog/recovery"
	"fogsum.example/fogsum/internal/fog/replica"
	"fogsum.example/fogsum/internal/fog/total"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// submitAttempt asks the center to decrypt attempt or, if that is conclusive, to give t up.
func (l *leader) submitAttempt(t *total.Total, attempt *recovery.Attempt) {
	r := t.GetRecovery()
	t.Neighborhood.Request(l.makeTotalKey(centerclient.Publish, t.Interval), func() *rpc.Operation {
		publish := &rpc.Publish{
			Fence: l.term.Fence, Interval: t.Interval, Unmasked: attempt.Unmasked, Conclusive: attempt.Conclusive,
			UnconfirmedReports: r.ListUnconfirmedReports(),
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
			r.HandlePublication(attempt)
		}
	})
}

// requestShares asks the due holders of totals whose windows are open, and returns the stalled backlog totals instead
// of asking theirs.
func (l *leader) requestShares(totals []*total.Total) (stalled []*total.Total) {
	for _, t := range totals {
		switch {
		case t.GetRecovery() == nil || len(totals) > maxStepTotals && !getServed(t.Epoch).hasOpenCollector():
		case l.collection.IsBacklog(t.Interval) && t.GetRecovery().IsStalled():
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
func (l *leader) requestStalledShares(stalled []*total.Total) {
	for _, t := range stalled {
		l.requestTotalShares(t, true)
	}
	slices.SortStableFunc(stalled, func(a, b *total.Total) int {
		return cmp.Compare(a.GetRecovery().RequestedAt, b.GetRecovery().RequestedAt)
	})
	for _, t := range stalled {
		l.requestTotalShares(t, false)
	}
}

func (l *leader) requestTotalShares(t *total.Total, isForRespondersOnly bool) {
	now, r, responders := l.mesh.Timer.Now, t.GetRecovery(), &getServed(t.Epoch).responders
	l.requestVerifications(t)
	for holder := range r.IterateDue(now) {
		m := t.GetMeter(t.Epoch.Roster.Committee[holder])
		if isForRespondersOnly && !responders.Contains(m.Slot) {
			continue
		}
		if state := getState(m); state.IsCutOff() || r.IsEarlyRetry(holder) && l.isSyncing(m) {
			r.AddRequest(holder, state.GetExpiry())
		} else if state.GetCollector().IsOpen() {
			body := r.BuildRequest(holder)
			responseSize := wire.GetShareResponseSize(t.Epoch.Sizes.Response)
			wire.SetSequence(body, state.StartExchange(wire.Overhead+len(body), responseSize))
			l.send(m, wire.TypeShareRequest, body)
			// The last seal leaves three timeouts, and a copy makes each count twice.
			if r.IsDecisiveRetry(holder) && now >= t.GetLastSealTime() && !l.collection.IsOverdue(t.Interval) {
				l.send(m, wire.TypeShareRequest, body)
			}
			r.AddRequest(holder, state.GetExpiry())
			r.RequestedAt = now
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
func (l *leader) findRecovery(m replica.Meter, interval uint32) (r *total.Recovery, holder int) {
	if t := l.findTotal(m, interval); t != nil && t.GetRecovery() != nil {
		return t.GetRecovery(), slices.Index(t.Epoch.Roster.Committee, m.Slot)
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
		for _, t := range l.totals.GetAll() {
			if t.GetRecovery() != nil && t.Epoch == m.Epoch {
				t.GetRecovery().Expedite(holder)
			}
		}
	}
}
