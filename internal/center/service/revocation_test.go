package service_test

import (
	"crypto/ed25519"
	"slices"
	"strings"
	"testing"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/trust"
)

// commitEpoch applies an epoch of neighborhood 0, whose meters are those of NewSpec(meterSource, 10).
func commitEpoch(c *centertest.Center, epoch uint16, first, meterSource uint32) error {
	spec := centertest.NewSpec(0, 0)
	spec.Epoch, spec.Version, spec.FirstInterval = epoch, epoch, first
	spec.Members = centertest.NewSpec(meterSource, 10).Members
	_, err := c.CommitChange(&rpc.ApplyRequest{Rosters: [][]byte{c.SignRoster(spec)}})
	return err
}

func TestOutcomesOfRevokedEpochsKeepTheirMeters(t *testing.T) {
	const first = centertest.FirstInterval
	c, all := centertest.NewProvisionedCenter(centertest.NewSpec(0, 10)), slotset.NewFull(10)
	c.LeadMesh(0, 0, 1)
	schemetest.Must(0, commitEpoch(c, 2, first+3, 7))
	schemetest.Must(0, commitEpoch(c, 3, first+4, 8))
	c.SetClock(first+5, 0)
	for interval := range uint32(5) {
		c.PublishInterval(0, 0, first+interval, all)
	}
	freeze, _ := c.BuildInterval(0, 0, first+5, all)
	centertest.RequireOK(c.RunOperation(0, 0, freeze))

	c.ReplaceCertificate()
	schemetest.Must(0, commitEpoch(c, 2, first+9, 9))
	schemetest.Must(0, c.Ledger().Reload(c.Store))
	c.SetClock(first+9, 0)
	c.PublishInterval(0, 0, first+6, all)
	c.PublishInterval(0, 0, first+9, all)

	for offset, source := range map[uint32]uint32{2: 0, 3: 7, 4: 8, 6: 0, 9: 9} {
		expected := ledger.ListMeterIDs(&roster.Roster{Members: centertest.NewSpec(source, 10).Members}, all)
		if actual, err := c.ListIncluded(c.Store, 0, first+offset); !slices.Equal(actual, expected) {
			t.Errorf("interval %d includes %v (error: %v), expected %v", first+offset, actual, err, expected)
		}
	}
	if record := schemetest.Must(ledger.ReadRecord(c.Store, 0, first+5)); record.Status != outcome.Withheld {
		t.Errorf("the total that was frozen under epoch 3 is %s, expected withheld", record.Status)
	}
	for _, total := range schemetest.Must(c.FindMeter(t.Context(), c.Store, "n0-m0", c.Now)).RecentTotals {
		if offset := total.Interval - first; (total.Participation == "included") != (offset < 3 || offset == 6) {
			t.Errorf("n0-m0 is %s in interval %d", total.Participation, total.Interval)
		}
	}
}

func TestSecondSuccessorRootRevokesNoEpoch(t *testing.T) {
	c := centertest.NewProvisionedCenter(centertest.NewSpec(0, 10))
	handOver := func(seed byte) error {
		key := ed25519.NewKeyFromSeed(slices.Repeat([]byte{seed}, ed25519.SeedSize))
		c.Authority.Certificate.Succession = &trust.Succession{Root: trust.NewSingleKeyRoot(trust.GetPublicKey(key))}
		c.ReplaceCertificate(key)
		return commitEpoch(c, 2, centertest.FirstInterval+5, uint32(seed))
	}
	schemetest.Must(0, handOver(1))
	if err := handOver(2); err == nil || !strings.Contains(err.Error(), "the successor root is") {
		t.Errorf("error is %v, expected it to name the successor root", err)
	}
}

// A roll-up is final once each neighborhood that is open in its period has an outcome.
func TestEpochAfterAClosureReopensNoPastInterval(t *testing.T) {
	const first = centertest.FirstInterval
	for _, isReset := range []bool{true, false} {
		c, closure := centertest.NewProvisionedCenter(centertest.NewSpec(0, 10)), centertest.NewSpec(0, 0)
		c.LeadMesh(0, 0, 1)
		closure.Epoch, closure.Version, closure.FirstInterval = 2, 2, first+3
		schemetest.Must(c.CommitChange(&rpc.ApplyRequest{Rosters: [][]byte{c.SignRoster(closure)}}))
		c.SetClock(first+5, 0)
		epoch := uint16(3)
		if isReset {
			c.ReplaceCertificate()
			epoch = 2
		}
		schemetest.Must(0, commitEpoch(c, epoch, first+9, 0))
		schemetest.Must(0, c.Ledger().Reload(c.Store))
		if count := c.GetGroup(0).CountUnsettled(first + 10); count != 4 {
			t.Errorf("%d intervals lack an outcome, expected the 3 before the closure and the first after it", count)
		}
		c.SetClock(first+9, 0)
		for _, offset := range []uint32{0, 1, 2, 9} {
			c.PublishInterval(0, 0, first+offset, slotset.NewFull(10))
		}
		freeze, _ := c.BuildInterval(0, 0, first+9, slotset.NewFull(10))
		freeze.Interval, freeze.Epoch = first+4, 1
		c.RunOperation(0, 0, freeze)
		if state := c.GetGroup(0).State; state.SettledBefore != first+10 || len(state.Frozen) > 0 {
			t.Errorf("the state is %v, expected every interval below %d to be settled", state, first+10)
		}
		answer := schemetest.Must(c.Explain(c.Store, c.GetGroup(0).Id, first+4, c.Now))
		if answer.Reason != "closed" || !answer.Final {
			t.Errorf("the explanation of an interval in the closure is %v", answer)
		}
	}
}

func TestResetRevokesAClosureThatHasNotBegun(t *testing.T) {
	const first = centertest.FirstInterval
	c, closure := centertest.NewProvisionedCenter(centertest.NewSpec(0, 10)), centertest.NewSpec(0, 0)
	closure.Epoch, closure.Version, closure.FirstInterval = 2, 2, first+4
	schemetest.Must(c.CommitChange(&rpc.ApplyRequest{Rosters: [][]byte{c.SignRoster(closure)}}))
	c.ReplaceCertificate()
	schemetest.Must(0, commitEpoch(c, 2, first+9, 0))
	if count := c.GetGroup(0).CountUnsettled(first + 10); count != 10 {
		t.Errorf("%d intervals lack an outcome, expected all 10", count)
	}
}

// The center does not repair such a mesh, so no restart or drain may wait for its replicas.
func TestMeshCountsAClosedNeighborhoodOnlyUntilItsTotalsAreFinal(t *testing.T) {
	const first = centertest.FirstInterval
	c, closure := centertest.NewProvisionedCenter(centertest.NewSpec(0, 10)), centertest.NewSpec(0, 0)
	c.LeadMesh(0, 0, 1)
	closure.Epoch, closure.Version, closure.FirstInterval = 2, 2, first+3
	schemetest.Must(c.CommitChange(&rpc.ApplyRequest{Rosters: [][]byte{c.SignRoster(closure)}}))
	c.SetClock(first+5, 0)
	for offset, expected := range []uint32{1, 1, 0} {
		c.PublishInterval(0, 0, first+uint32(offset), slotset.NewFull(10))
		if count := c.ListMeshes(c.Store, c.Now)[0].NeighborhoodCount; count != expected {
			t.Errorf("after %d totals the mesh has %d neighborhoods, expected %d", offset+1, count, expected)
		}
	}
}
