package simtest

// This file decides whether the injected faults justify a withheld total.

import (
	"slices"

	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

func (s *simulation) checkWithholding(t *total) {
	switch reason := t.record.Reason; {
	case reason == outcome.ReasonDropout || reason == outcome.ReasonTooFewMeters:
		s.checkDropout(t)
	case reason == outcome.ReasonExpired: // checkNotEarly accounts for it
	case reason == outcome.ReasonUndecodable && s.hasFaultyParticipant():
	default:
		s.failf(JustifiedWithholding, "%s: no fault explains the reason %s", t, reason)
	}
}

// checkDropout fails if the missing meters that were able to report would have met
// the floor.
func (s *simulation) checkDropout(t *total) {
	enrolled := s.history.listEnrolledMeters(t.totalID)
	var omitted []string
	for _, m := range enrolled {
		if !slices.Contains(t.meters, m) && s.canReport(m, t.totalID) {
			omitted = append(omitted, m.name)
		}
	}
	if meetsPrivacyFloor(len(t.meters)+len(omitted), len(enrolled)) {
		s.failf(JustifiedWithholding, "%s: withheld with %d of %d reports, although %v had readings and working radios",
			t, len(t.meters), len(enrolled), omitted)
	}
}

// canReport reports whether only an outage of id's own servers can have kept m
// from reporting.
func (s *simulation) canReport(m *meterNode, id totalID) bool {
	switch r := m.readings[id.interval]; {
	case r == nil || m.impairedUntil >= s.getCloseTime(id.interval)-s.Timing.MaxBackoff():
		return false
	case r.overdueReceiptAt != 0 && s.hasMajorityLostDataSince(r.overdueReceiptAt) && s.Mesh.NATTimeout > 0:
		s.counts["readings_lost_with_a_majority_of_disks"]++
		return false
	case r.isWrongEpoch && id.interval <= m.staleRosterThrough:
		s.counts["readings_lost_to_late_roster"]++
		return false
	default: // a meter that moves also depends on its old neighborhood's servers
		return !m.hasMoved
	}
}

// observeResponse records the first assignment and the roster versions that f receives.
func (f *fogNode) observeResponse(response *rpc.ExchangeResponse) {
	if response.GetAssignment() != nil && (f.unavailableUntil == never || len(f.sim.Changes) > 0) {
		f.unavailableUntil = f.sim.now
	}
	for _, result := range response.GetResults() {
		for _, epoch := range result.Config.GetEpochs() {
			r := requireValue(roster.Parse(epoch.Roster))
			f.rosterVersions[r.Neighborhood] = max(f.rosterVersions[r.Neighborhood], r.Version)
		}
	}
}

// observeContact is called when a fog node answers m. If an outage has kept a
// signed roster from a replica, m may go on to encrypt under the previous epoch.
func (s *simulation) observeContact(m *meterNode, neighborhood uint32) {
	if slices.ContainsFunc(s.fogs, func(f *fogNode) bool {
		version := f.rosterVersions[neighborhood]
		return f.isRunning && version != 0 && version < s.operator.neighborhoods[neighborhood].signedVersion
	}) {
		m.staleRosterThrough = s.Timing.IntervalAt(m.getWallTime().Add(s.Timing.RadioTimeout())) + 1
	}
}
