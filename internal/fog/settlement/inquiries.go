package settlement

import (
	"slices"

	"fogsum.example/fogsum/internal/fog/served"
	"fogsum.example/fogsum/internal/fog/total"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// requestAnsweredSets asks the due holders of the inquiry of t, whose windows are open.
func (s *Shares) requestAnsweredSets(t *total.Total) {
	e, now, inquiry := s.mesh.GetEpoch(t.Epoch), s.mesh.Timer.Now, t.GetInquiry()
	// The ID names the total. If a diagnosis happens to use it too, one holder counts as lying.
	body := wire.DiagnosisRequest{Query: wire.QueryConfirmation, ID: ^t.Interval, Interval: t.Interval}.Append(nil)
	for holder := range inquiry.IterateDue(now) {
		m := e.GetMember(t.Epoch.Roster.Committee[holder])
		state := m.GetState()
		if !state.IsCutOff() {
			if !state.GetCollector().IsOpen() {
				continue
			}
			sequence := state.StartExchange(wire.Overhead+len(body), wire.DiagnosisResponseOverhead)
			wire.SetDiagnosisSequence(body, sequence)
			s.router.Send(m, wire.TypeDiagnosisRequest, body)
		}
		inquiry.AddRequest(holder, state.GetExpiry())
	}
}

// HandleAnsweredSet gives response to the inquiry that has asked for it, and reports whether it is new there.
func (s *Shares) HandleAnsweredSet(m served.Meter, response wire.DiagnosisResponse) (isNew bool) {
	t := m.FindTotal(^response.ID)
	return t != nil && t.GetInquiry() != nil &&
		t.GetInquiry().AddResponse(slices.Index(t.Epoch.Roster.Committee, m.Slot), response.Payload)
}
