package simtest

// This file checks both halves of provisional withholding: what a provisional outcome
// states is true, and no total is lost whose readings can reach the fog.

import (
	"fmt"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/center/consensus"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// withholding is the provisional outcome of a total.
type withholding struct {
	// firstAt is the time at which it was first visible.
	firstAt time.Duration
	// record is the latest one.
	record *ledger.Record
}

// observeProvisional checks the provisional outcomes of group, after a log entry has changed it.
func (s *simulation) observeProvisional(reader consensus.Reader, group *ledger.Group) {
	for _, interval := range group.Provisional {
		if group.IsHeld(interval) {
			continue // The API shows it as pending.
		}
		id, record := totalID{group.Number, interval}, requireValue(group.ReadProvisional(reader, interval))
		w := s.history.withholdings[id]
		if w == nil {
			w = &withholding{firstAt: s.now}
			s.history.withholdings[id] = w
			s.counts["provisional/"+record.Reason.String()]++
		} else if w.record.ReportedCount == record.ReportedCount && slices.Equal(w.record.NoSupply, record.NoSupply) {
			continue
		}
		w.record = record
		s.tracef("commit: %s is withheld provisionally with %d meters", id, record.ReportedCount)
		s.promises.checkProvisional(id, record)
		s.promises.checkSupplyHint(id, record)
	}
}

func (pc *promiseChecker) checkProvisional(id totalID, record *ledger.Record) {
	s := pc.sim
	reported, enrolledCount := s.history.listMeters(id, record.Slots), len(s.history.listEnrolledMeters(id))
	if s.history.totals[id] != nil {
		s.failf(Finality, "%s is withheld provisionally after it was frozen or settled", id)
	}
	awaitsTests := record.Reason == outcome.ReasonUntested && s.hasFaultyMeter(id)
	if meetsPrivacyFloor(len(reported), enrolledCount) != awaitsTests {
		s.failf(JustifiedWithholding, "%s: withheld with %d of %d reports", id, len(reported), enrolledCount)
	}
	for _, m := range reported {
		if r := m.readings[id.interval]; r == nil || r.report == nil {
			s.failf(JustifiedWithholding, "%s: the count includes %s, which sent no report", id, m.name)
		}
	}
	// A count is not final, so wrong server clocks may advance it by their whole error.
	early := s.getCloseTime(id.interval) + s.Timing.Cutoff - s.now
	if tolerance := s.MaxClockSkew + s.getServerClockError(); early > tolerance {
		s.failf(NoEarlyDecision, "%s: withheld provisionally %s before the cutoff, expected at most %s",
			id, early, tolerance)
	}
}

// hasFaultyMeter reports whether a meter that is enrolled for id has already had a datagram or a secret altered.
func (s *simulation) hasFaultyMeter(id totalID) bool {
	enrolled := s.history.listEnrolledMeters(id)
	return slices.ContainsFunc(enrolled, func(m *meterNode) bool { return m.firstFaultAt > 0 })
}

func (s *simulation) isWithheldProvisionally(id totalID) bool {
	return s.history.state.GetGroup(id.neighborhood).IsProvisional(id.interval)
}

// checkFinalWithholding allows an expiry, whose time checkNotEarly judges, and a faulty participant's work.
func (pc *promiseChecker) checkFinalWithholding(t *total) {
	s := pc.sim
	switch {
	case t.isExpired():
		hasHadTime := func(m *meterNode, id totalID) bool {
			return s.canDeliver(m, id) && m.impairedUntil < s.now-2*s.Timing.Interval
		}
		if !s.HasScriptedOutage && s.canMeetFloor(t.totalID, hasHadTime) {
			s.failf(NoLostTotal, "%s has expired, although its meters had enough readings", t)
		}
	case t.record.Reason != outcome.ReasonUndecodable || !s.hasFaultyParticipant():
		s.failf(JustifiedWithholding, "%s: no fault explains the final reason %s", t, t.record.Reason)
	}
}

func (t *total) isExpired() bool {
	return t.record != nil && slices.Contains(
		[]outcome.Reason{outcome.ReasonExpired, outcome.ReasonDropout, outcome.ReasonTooFewMeters}, t.record.Reason)
}

// canMeetFloor reports whether the meters of id for which isCounted holds meet the privacy floor.
func (s *simulation) canMeetFloor(id totalID, isCounted func(*meterNode, totalID) bool) bool {
	enrolled, count := s.history.listEnrolledMeters(id), 0
	for _, m := range enrolled {
		if isCounted(m, id) {
			count++
		}
	}
	return meetsPrivacyFloor(count, len(enrolled))
}

// canDeliver reports whether m keeps a reading for id that the fog can get now. No past
// fault of a meter, a link or a server is an excuse, and neither is a receipt.
func (s *simulation) canDeliver(m *meterNode, id totalID) bool {
	return m.readings[id.interval] != nil && !m.isDark() && m.isRunning && m != s.network.damagingMeter
}

// describeLostTotal returns "" unless id is unsettled although its meters could deliver enough readings.
func (pc *promiseChecker) describeLostTotal(id totalID) string {
	s := pc.sim
	if s.history.isSettled(id) || s.history.totals[id] == nil && !s.canMeetFloor(id, s.canDeliver) {
		return ""
	}
	if s.history.totals[id] != nil {
		return fmt.Sprintf("%s is frozen and not published", id)
	}
	var counted, missing []string
	if w := s.history.withholdings[id]; w != nil {
		for _, m := range s.history.listMeters(id, w.record.Slots) {
			counted = append(counted, m.name)
		}
	}
	for _, m := range s.history.listEnrolledMeters(id) {
		if s.canDeliver(m, id) && !slices.Contains(counted, m.name) {
			missing = append(missing, m.name)
		}
	}
	return fmt.Sprintf("%s is not frozen: the center counts %d reports, and %d more meters have readings, such as %v",
		id, len(counted), len(missing), missing[:min(len(missing), 5)])
}

// observeResponse records the first assignment that f receives.
func (f *fogNode) observeResponse(response *rpc.ExchangeResponse) {
	if response.GetAssignment() != nil && (f.unavailableUntil == never || len(f.sim.Changes) > 0) {
		f.unavailableUntil = f.sim.now
	}
}
