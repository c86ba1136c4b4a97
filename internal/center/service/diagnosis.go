package service

import (
	"fmt"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

const quarantineRemedy = "Repair or swap the meters: each counts towards the dropout limit. " +
	"A repaired meter returns by itself."

// checkDiagnostic tells a fog node only whether a group passes, and never a plaintext.
func (s *Service) checkDiagnostic(
	reader keyvalue.Reader, group *ledger.Group, request *rpc.CheckDiagnostic, result *rpc.Result,
) error {
	r := group.FindEpoch(request.GetEpoch())
	if r == nil {
		result.Code, result.Detail = rpc.Code_CODE_NOT_FOUND, fmt.Sprintf("epoch %d has no roster", request.GetEpoch())
		return nil
	}
	k, err := s.getKeys(reader, r)
	if err != nil {
		return err
	}
	challenge := scheme.Challenge{Interval: request.GetInterval(), Nonce: request.GetNonce()}
	result.IsZero, err = k.decrypter.CheckDiagnostic(challenge, request.GetSlots(), request.GetUnmasked())
	if err != nil {
		result.Code, result.Detail = rpc.Code_CODE_INVALID, err.Error()
	}
	return nil
}

// currentDiagnosis is the newest diagnosis of a neighborhood, as of an interval.
type currentDiagnosis struct {
	*rpc.Diagnosis
	roster   *roster.Roster
	interval uint32
}

// findCurrentDiagnosis returns a value without findings if the group has no diagnosis.
func (s *Service) findCurrentDiagnosis(
	reader keyvalue.Reader, group *ledger.Group, now time.Time,
) (d currentDiagnosis, err error) {
	for _, summary := range slices.Backward(group.Rosters) {
		if d.Diagnosis = group.State.FindDiagnosis(summary.Epoch); d.Diagnosis == nil {
			continue
		}
		if d.interval = s.config.Deployment.Timing.IntervalAt(now); d.ListSlots().Count() > 0 {
			d.roster, err = summary.Read(reader)
		}
		break
	}
	return d, err
}

// listIDs returns the IDs of the meters in slots that have not been retired.
func (d currentDiagnosis) listIDs(slots slotset.Set) (ids []string) {
	for slot := range slots.All() {
		if member := &d.roster.Members[slot]; member.Until == 0 || d.interval < member.Until {
			ids = append(ids, member.ID)
		}
	}
	return ids
}

// describeQuarantine returns nil if no meter is quarantined.
func (d currentDiagnosis) describeQuarantine(neighborhoodID string) *rpc.Finding {
	failed, malformed := d.listIDs(d.GetFailed()), d.listIDs(d.GetMalformed())
	unresponsive := d.listIDs(d.GetUnresponsive())
	ids := slices.Concat(failed, malformed, unresponsive)
	if len(ids) == 0 {
		return nil
	}
	return &rpc.Finding{
		Kind: "quarantined_meters", NeighborhoodId: neighborhoodID, MeterIds: ids, Remedy: quarantineRemedy,
		Detail: fmt.Sprintf("Quarantined meters: %d failed a test, %d sent a malformed report, %d ignored diagnosis.",
			len(failed), len(malformed), len(unresponsive)),
	}
}
