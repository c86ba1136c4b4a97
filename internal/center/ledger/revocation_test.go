package ledger_test

import (
	"testing"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// A reset rebuilds the schedule from the store, which does not show the writes of its own command.
func TestResetKeepsAnAmendmentOfTheSameChange(t *testing.T) {
	c, spec := centertest.NewProvisionedCenter(centertest.NewSpec(0, 40)), centertest.NewSpec(0, 40)
	spec.Epoch, spec.Version, spec.FirstInterval = 2, 2, 200
	schemetest.Must(c.CommitChange(&rpc.ApplyRequest{Rosters: [][]byte{c.SignRoster(spec)}}))
	change, schedule := &rpc.ApplyRequest{}, roster.Schedule(c.ReadRosters())
	for _, r := range schemetest.Must(schedule.Amend(roster.Amendment{Interval: 110, Remove: []string{"n0-m1"}})) {
		schemetest.Must(r, r.Sign(c.Deployment, c.Authority))
		change.Rosters = append(change.Rosters, schemetest.Must(r.MarshalBinary()))
	}
	c.ReplaceCertificate()
	spec.Version, spec.FirstInterval = 5, 150
	change.Rosters = append(change.Rosters, c.SignRoster(spec))
	schemetest.Must(c.CommitChange(change))
	if first := c.GetGroup(0).FindEpoch(1); first.Version != 3 || first.Enrolled(110).Contains(1) {
		t.Errorf("epoch 1 has version %d, expected 3 without slot 1", first.Version)
	}
	checkReload(t, c)
}
