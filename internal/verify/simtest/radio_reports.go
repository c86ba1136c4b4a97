package simtest

// This file finds the reports in the datagrams that cross the radio.

import (
	"slices"

	"fogsum.example/fogsum/internal/crypto/keys"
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

// findNamedMeter returns the meter that header names, or nil.
func (s *simulation) findNamedMeter(header wire.Header) *meterNode {
	if r := s.findHeaderRoster(header); r != nil {
		return s.history.metersByID[r.Members[header.Slot].ID]
	}
	return nil
}

// observeOwnReports checks the reports of m itself in a datagram that it sends.
func (s *simulation) observeOwnReports(m *meterNode, datagram []byte) {
	for _, report := range reports.List(datagram, s.getPayloadSize) {
		if s.findNamedMeter(report.Header) == m && !s.isForged(m, report.Relayed) {
			s.checkReport(m, report)
		}
	}
}

// observeOwnShares checks the share responses of m itself in a bundle that it sends.
func (s *simulation) observeOwnShares(m *meterNode, datagram []byte) {
	for _, e := range reports.ListEntries(datagram, s.getPayloadSize) {
		header, body, _ := wire.Split(e.Datagram)
		if header.Type == wire.TypeShareResponse && s.findNamedMeter(header) == m && !s.isForged(m, e.Datagram) {
			response := requireValue(wire.ParseShareResponse(body))
			s.checkShareResponse(m, totalID{header.Neighborhood, response.Interval}, response.Value)
		}
	}
}

// observeForwardedAcks checks the acks that sender gives to a head.
func (s *simulation) observeForwardedAcks(sender *process, entries []wire.Entry) {
	for _, e := range entries {
		if header, body, _ := wire.Split(e.Datagram); header.Type == wire.TypeAck {
			s.observeAck(sender, s.findNamedMeter(header), header.Neighborhood, requireValue(wire.ParseAck(body)))
		}
	}
}

// isForged reports whether a faulty relay has made entry, which may be nil, in the name of m. m may then pass it on.
func (s *simulation) isForged(m *meterNode, entry []byte) bool {
	if entry == nil || !s.hasFaultyParticipant() || s.network.damagingMeter != nil {
		return false
	}
	return !wire.Verify(entry, new(s.deriveRelayKey(m)))
}

func (s *simulation) deriveRelayKey(m *meterNode) keys.Symmetric {
	meshKey := requireValue(roster.ParseRoute(m.config.Route)).MeshKey
	return wire.DeriveRelayKey(requireValue(m.key.Agree(meshKey)), s.deployment.ID, m.key.Public(), meshKey)
}

// recordArrivals notes the reports in a datagram that has reached a running fog node.
func (s *simulation) recordArrivals(datagram []byte) {
	for _, report := range reports.List(datagram, s.getPayloadSize) {
		if m := s.findNamedMeter(report.Header); m != nil {
			if r := m.readings[report.Interval]; r != nil && r.arrivedAt == 0 {
				r.arrivedAt = s.now
			}
		}
	}
}
