package simtest

// This file finds the reports in the datagrams that cross the radio.

import (
	"slices"

	"fogsum.example/fogsum/internal/crypto/scheme/schemes"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/internal/sim/reports"
)

// findHeaderRoster returns the latest roster of the epoch that header names, or nil.
func (s *simulation) findHeaderRoster(header wire.Header) *roster.Roster {
	for _, r := range slices.Backward(s.history.committedRosters[header.Neighborhood]) {
		if r.Epoch == header.Epoch && int(header.Slot) < len(r.Members) {
			return r
		}
	}
	return nil
}

// getPayloadSize returns 0 if header names no meter.
func (s *simulation) getPayloadSize(header wire.Header) int {
	r, sizes := s.findHeaderRoster(header), s.history.payloadSizes
	if r == nil {
		return 0
	}
	if sizes[r] == 0 {
		sizes[r] = requireValue(schemes.NewEpoch(r.SchemeParams(s.deployment))).Sizes().Report
	}
	return sizes[r]
}

// parseAnswer returns an empty answer if body is malformed.
func (s *simulation) parseAnswer(header wire.Header, body []byte) wire.Answer {
	answer, _ := wire.ParseAnswer(body, s.getPayloadSize(header))
	return answer
}

// findReporter returns the meter that report names, or nil.
func (s *simulation) findReporter(report reports.Carried) *meterNode {
	if r := s.findHeaderRoster(report.Header); r != nil {
		return s.history.metersByID[r.Members[report.Slot].ID]
	}
	return nil
}

// observeOwnReports checks the reports of m itself in a datagram that it sends.
func (s *simulation) observeOwnReports(m *meterNode, datagram []byte) {
	for _, report := range reports.List(datagram, s.getPayloadSize) {
		if s.findReporter(report) == m && !s.isForged(m, report) {
			s.checkReport(m, report)
		}
	}
}

// isForged reports whether a faulty relay has made a report in the name of m, which m may then pass on.
func (s *simulation) isForged(m *meterNode, report reports.Carried) bool {
	if report.Relayed == nil || !s.hasFaultyParticipant() {
		return false
	}
	meshKey := requireValue(roster.ParseRoute(m.config.Route)).MeshKey
	key := wire.DeriveRelayKey(requireValue(m.key.Agree(meshKey)), s.deployment.ID, m.key.Public(), meshKey)
	return !wire.Verify(report.Relayed, &key)
}

// recordArrivals notes the reports in a datagram that has reached a running fog node.
func (s *simulation) recordArrivals(datagram []byte) {
	for _, report := range reports.List(datagram, s.getPayloadSize) {
		if m := s.findReporter(report); m != nil {
			if r := m.readings[report.Interval]; r != nil && r.arrivedAt == 0 {
				r.arrivedAt = s.now
			}
		}
	}
}
