package service_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

func checkFindings(t *testing.T, c *centertest.Center, expected ...string) {
	t.Helper()
	var actual []string
	status := schemetest.Must(c.GetStatus(c.Store, 10, c.Now))
	for _, finding := range status.Findings {
		actual = append(actual, fmt.Sprint(finding.Kind, ": ", finding.Detail, " ", finding.MeterIds))
		if finding.Remedy == "" || status.FindingCounts[finding.Kind] != 1 {
			t.Errorf("finding %s has the remedy %q and the count %d",
				finding.Kind, finding.Remedy, status.FindingCounts[finding.Kind])
		}
	}
	if diff := cmp.Diff(expected, actual); diff != "" {
		t.Errorf("findings (-expected +actual):\n%s", diff)
	}
}

func TestStatusFollowsTheReplicaGroup(t *testing.T) {
	c := centertest.NewProvisionedCenter(centertest.NewSpec(0, 10))
	const replicas = " The replicas are fog nodes 0 (fog0), 1 (fog1), 2 (fog2). []"
	checkFindings(t, c, "no_leader: No replica leads mesh fog0."+replicas)
	c.LeadMesh(0, 1, 0, 2)
	checkFindings(t, c)
	c.RegisterNodes(1, 2)
	checkFindings(t, c, "no_leader: Fog node 1 (fog1) led mesh fog0, and has restarted."+replicas)
	c.LeadMesh(0, 2, 1)
	c.SetClock(102, 119*time.Second)
	checkFindings(t, c,
		"degraded_group: Fog nodes without the leader's records: 0 (fog0). []",
		"overdue: Intervals pending past their deadline: 2. The oldest starts at 1970-01-02T01:00:00Z, with the "+
			"reason collecting. []")

	var counts [][3]uint32
	for _, node := range c.ListFogNodes()[:4] {
		counts = append(counts, [3]uint32{node.ReplicaCount, node.MemberCount, node.LeaderCount})
	}
	if expected := [][3]uint32{{1, 0, 0}, {1, 1, 0}, {1, 1, 1}, {}}; !slices.Equal(counts, expected) {
		t.Errorf("fog node counts are %v, expected %v", counts, expected)
	}
	if status := schemetest.Must(c.GetStatus(c.Store, 0, c.Now)); len(status.Findings) > 0 ||
		status.OverdueCount != 2 || status.ActiveGroupCount != 1 || status.CompleteGroupCount != 0 {
		t.Errorf("status without findings is %v", status)
	}
}

func TestStatusFollowsTheDeadlineOfAMesh(t *testing.T) {
	c := newServingCenter(30)
	c.SetClock(100, 3*time.Minute)
	change := c.BuildReplicaChange(0, 0, 1, 2)
	checkFindings(t, c,
		"overdue: Intervals pending past their deadline: 1. The oldest starts at 1970-01-02T01:00:00Z, with the "+
			"reason collecting. []")
	change.Meshes[0].DeadlineMs = 200_000
	schemetest.Must(c.CommitChange(change))
	checkFindings(t, c)
}

func TestStatusNamesSilentMetersAndFaultyHolders(t *testing.T) {
	c := newServingCenter(30)
	freeze, publish := c.BuildInterval(0, 0, 100, schemetest.NewSlotRange(2, 30))
	publish.FaultyHolders = []uint32{7, 7, 999}
	centertest.RequireOK(c.RunOperation(0, 0, freeze))
	centertest.RequireOK(c.RunOperation(0, 0, publish))
	r := c.ReadLatestRoster(0)
	faulty := fmt.Sprintf("faulty_holders: Share holders that sent wrong responses: 1. [%s]",
		r.Members[r.Committee[7]].ID)
	checkFindings(t, c, faulty)

	withholdInterval := func(interval uint32) {
		c.SetClock(interval, 2*time.Minute)
		centertest.RequireOK(c.RunOperation(0, 0, &rpc.Count{
			Fence: 1, Interval: interval, Epoch: 1, Reported: schemetest.NewSlotRange(5, 30),
		}))
	}
	withholdInterval(101)
	withholdInterval(102)
	const counts = "25 of 30 enrolled meters reported, and a total needs 27."
	const withheld = "below_floor: Totals withheld provisionally: %d. At %s, " + counts +
		" [n0-m0 n0-m1 n0-m2 n0-m3 n0-m4]"
	checkFindings(t, c, fmt.Sprintf(withheld, 2, "1970-01-02T01:30:00Z"),
		"near_dropout_limit: At 1970-01-02T01:30:00Z, "+counts+" []", faulty)
	withholdInterval(103)
	checkFindings(t, c, fmt.Sprintf(withheld, 3, "1970-01-02T01:45:00Z"),
		"near_dropout_limit: At 1970-01-02T01:45:00Z, "+counts+" []", faulty,
		"silent_meters: Meters that missed each of the last 4 intervals: 2. [n0-m0 n0-m1]")
	withholdInterval(104)
	checkFindings(t, c, fmt.Sprintf(withheld, 4, "1970-01-02T02:00:00Z"),
		"near_dropout_limit: At 1970-01-02T02:00:00Z, "+counts+" []",
		"silent_meters: Meters that missed each of the last 4 intervals: 5. [n0-m0 n0-m1 n0-m2 n0-m3 n0-m4]",
		"thin_committee: 5 of 30 share holders are retired or silent, and a total needs 21. []")

	for index, step := range []struct{ dayCount, expectedCount uint32 }{{30, 1}, {2, 0}} {
		spec := centertest.NewSpec(0, 30)
		spec.Epoch, spec.Version, spec.IssuedInterval = uint16(2+index), uint16(2+index), 104
		spec.FirstInterval, spec.ExpiryInterval = 104+96*step.dayCount, 104+96*40
		schemetest.Must(c.CommitChange(&rpc.ApplyRequest{Rosters: [][]byte{c.SignRoster(spec)}}))
		count := schemetest.Must(c.GetStatus(c.Store, 0, c.Now)).FindingCounts["thin_committee"]
		if count != step.expectedCount {
			t.Errorf("with a rotation in %d days, thin_committee is %d", step.dayCount, count)
		}
	}

	explained := schemetest.Must(c.Explain(c.Store, "n0", 104, c.Now))
	if explained.Reason != "dropout" || len(explained.MissingMeterIds) != 5 || explained.Remedy == "" ||
		explained.Final {
		t.Errorf("explanation is %v, expected a provisional dropout of 5 meters with a remedy", explained)
	}
	if _, err := c.Explain(c.Store, "n9", 104, c.Now); err == nil || err.Error() != `neighborhood "n9" does not exist` {
		t.Errorf("an unknown neighborhood returned %v", err)
	}
}

func TestStatusWarnsFourteenDaysBeforeARosterExpires(t *testing.T) {
	c := newServingCenter(10)
	expiry := c.GetGroup(0).GetLatestRoster().ExpiryInterval
	for remainingCount, expected := range map[uint32][2]uint32{
		14*96 + 1: {0, 0}, 14 * 96: {1, 0}, 1: {1, 0}, 0: {0, 1},
	} {
		counts := schemetest.Must(c.GetStatus(c.Store, 0,
			c.Deployment.Timing.StartTime(expiry-remainingCount))).FindingCounts
		if actual := [2]uint32{counts["roster_expiring"], counts["no_roster"]}; actual != expected {
			t.Errorf("%d intervals before the expiry, roster_expiring and no_roster are %v, expected %v",
				remainingCount, actual, expected)
		}
	}
}

func TestReplicaKeepsTheIntervalOfItsAddition(t *testing.T) {
	c := newServingCenter(10)
	for index, step := range []struct{ replicas, expected []uint32 }{
		{[]uint32{0, 1, 2}, []uint32{0, 0, 0}},
		{[]uint32{3, 1, 2}, []uint32{102, 0, 0}},
		{[]uint32{2, 0, 3}, []uint32{0, 103, 102}},
	} {
		c.SetClock(uint32(100+index), 0)
		schemetest.Must(c.CommitChange(c.BuildReplicaChange(0, step.replicas...)))
		if actual := c.ListNeighborhoods(c.Now)[0].ReplicaSince; !slices.Equal(actual, step.expected) {
			t.Errorf("replica_since of %v is %v, expected %v", step.replicas, actual, step.expected)
		}
	}
}

func TestStatusWarnsBeforeTheAuthorityCertificateExpires(t *testing.T) {
	c := newServingCenter(10)
	notAfter := c.GetGroup(0).GetLatestRoster().Certificate.NotAfter
	for remainingDayCount, expected := range map[int]uint32{181: 0, 179: 1} {
		counts := schemetest.Must(c.GetStatus(c.Store, 0, notAfter.AddDate(0, 0, -remainingDayCount))).FindingCounts
		if actual := counts["authority_expiring"]; actual != expected {
			t.Errorf("%d days before the expiry, authority_expiring is %d, expected %d",
				remainingDayCount, actual, expected)
		}
	}
}
