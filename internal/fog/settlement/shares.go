package settlement

import (
	"cmp"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/fog/address"
	"fogsum.example/fogsum/internal/fog/gateway"
	"fogsum.example/fogsum/internal/fog/metersync"
	"fogsum.example/fogsum/internal/fog/quarantine"
	"fogsum.example/fogsum/internal/fog/served"
	"fogsum.example/fogsum/internal/fog/total"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// Shares exchanges the datagrams of one leader's recoveries.
type Shares struct {
	mesh       *served.Mesh
	router     *address.Router
	quarantine *quarantine.Set
	syncs      *metersync.Queue
	// responders holds the holders of each epoch that have sent a new response since their last share request.
	responders served.EpochMap[slotset.Set]
}

// NewShares returns the share exchanges of a new leader.
func NewShares(mesh *served.Mesh, router *address.Router, q *quarantine.Set, syncs *metersync.Queue) *Shares {
	return &Shares{mesh: mesh, router: router, quarantine: q, syncs: syncs}
}

// Request asks the due holders of totals whose windows are open. It returns the stalled backlog totals, for
// RequestStalled, instead of asking theirs.
func (s *Shares) Request(totals []*total.Total) (stalled []*total.Total) {
	for _, t := range totals {
		switch {
		case t.GetInquiry() != nil:
			s.requestAnsweredSets(t)
		case !t.IsRecovering() || len(totals) > maxStepTotals && !s.mesh.GetEpoch(t.Epoch).HasOpenCollector():
		case s.mesh.Collection.IsBacklog(t.Interval) && t.GetRecovery().IsStalled():
			stalled = append(stalled, t)
		default:
			s.requestTotalShares(t, false)
		}
	}
	return stalled
}

// RequestStalled first asks the holders that have responded for another total, and then the others for each
// total in turn. Silent holders can fill a window for as long as they are silent, so a fixed order would never reach
// an older total whose holders are back.
func (s *Shares) RequestStalled(stalled []*total.Total) {
	for _, t := range stalled {
		s.requestTotalShares(t, true)
	}
	slices.SortStableFunc(stalled, func(a, b *total.Total) int {
		return cmp.Compare(a.GetRecovery().RequestedAt, b.GetRecovery().RequestedAt)
	})
	for _, t := range stalled {
		s.requestTotalShares(t, false)
	}
}

func (s *Shares) requestTotalShares(t *total.Total, isForRespondersOnly bool) {
	e := s.mesh.GetEpoch(t.Epoch)
	now, r, responders := s.mesh.Timer.Now, t.GetRecovery(), s.responders.Get(e)
	s.requestVerifications(t)
	for holder := range r.IterateDue(now) {
		m := e.GetMember(t.Epoch.Roster.Committee[holder])
		if isForRespondersOnly && !responders.Contains(m.Slot) {
			continue
		}
		buildDatagram := func() []byte { return s.buildForwardedRequest(m, r, holder) }
		if m.GetState().ForwardShareRequest(t.Interval, buildDatagram) {
			continue
		}
		if state := m.GetState(); state.IsCutOff() || r.IsEarlyRetry(holder) && s.syncs.IsSyncing(m) {
			r.AddRequest(holder, state.GetExpiry())
		} else if state.GetCollector().IsOpen() && !s.mesh.Timer.WaitUntil(e.GetExchangeTime()) {
			body := r.BuildRequest(holder)
			responseSize := wire.GetShareResponseSize(r.ResponseSize)
			wire.SetSequence(body, state.StartExchange(wire.Overhead+len(body), responseSize))
			s.router.Send(m, wire.TypeShareRequest, body)
			// After the last seal time only three timeouts fit before the deadline, so each request is sent twice.
			if r.IsDecisiveRetry(holder) && now >= t.GetLastSealTime() && !s.mesh.Collection.IsOverdue(t.Interval) {
				s.router.Send(m, wire.TypeShareRequest, body)
			}
			s.syncs.NotifySilentMeter(m)
			r.AddRequest(holder, state.GetExpiry())
			r.RequestedAt = now
			if responders.Contains(m.Slot) {
				responders.Remove(m.Slot)
			}
			s.mesh.Counters.ShareRequests++
		}
	}
	s.mesh.Timer.WakeBy(r.GetWakeTime(now))
}

// buildForwardedRequest returns a request with the sequence 0, which makes the holder respond through its parent.
func (s *Shares) buildForwardedRequest(m served.Meter, r *total.Recovery, holder int) []byte {
	body := r.BuildRequest(holder)
	wire.SetSequence(body, 0)
	s.mesh.Counters.ShareRequests++
	return m.MakeDatagram(wire.TypeShareRequest, body)
}

// requestVerifications asks for the unverified reports of t, without a gateway.
func (s *Shares) requestVerifications(t *total.Total) {
	s.mesh.Timer.WaitUntil(t.GetRecovery().RequestVerifications(func(slot int) (time.Duration, bool) {
		m := s.mesh.GetEpoch(t.Epoch).GetMember(slot)
		state := m.GetState()
		if !state.IsCutOff() {
			if !state.GetCollector().IsOpen() {
				return 0, false
			}
			request := wire.ReportRequest{
				Sequence: state.StartExchange(wire.Overhead+wire.ReportRequestSize, wire.Overhead+t.Epoch.Sizes.Report),
				Interval: t.Interval, Generation: t.Neighborhood.GetGeneration(t.Interval), OwnCount: 1,
			}
			to := gateway.Path{Address: s.router.SelectPath(m).Address, Gateway: s.mesh.Node}
			s.router.SendTo(m, to, m.MakeHeader(wire.TypeReportRequest), request.Append(nil))
		}
		return state.GetExpiry(), true
	}))
}

// findRecovery returns the recovery of interval, or nil, and the committee index of m in it.
func findRecovery(m served.Meter, interval uint32) (r *total.Recovery, holder int) {
	if t := m.FindTotal(interval); t != nil && t.IsRecovering() {
		return t.GetRecovery(), slices.Index(t.Epoch.Roster.Committee, m.Slot)
	}
	return nil, 0
}

// HandleResponse gives response to the recovery or the diagnosis that has asked for it.
func (s *Shares) HandleResponse(m served.Meter, response wire.ShareResponse) gateway.Disposition {
	if r, holder := findRecovery(m, response.Interval); r != nil {
		isNew := r.AddResponse(holder, response.Value)
		if isNew {
			s.responders.Get(m.Served).Add(m.Slot)
		}
		return gateway.SelectDisposition(isNew)
	}
	if s.quarantine.HandleShareResponse(m, response) {
		return gateway.Accepted
	}
	return gateway.Late
}

// HandleVerification reports whether answer is the first to a request of requestVerifications, and then applies it.
func (s *Shares) HandleVerification(u served.Uplink, answer *wire.Answer) (isFresh bool) {
	r, _ := findRecovery(u.Meter, answer.Interval)
	if r == nil || !r.HasVerification() || u.From.Gateway != s.mesh.Node ||
		!u.GetState().FinishExchange(answer.Sequence) {
		return false
	}
	r.AddVerifiedReports(u.Slot, answer.Reports)
	return true
}
