package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"fogsum.example/fogsum/internal/operator/provision"
	"fogsum.example/fogsum/internal/sim/record"
	"fogsum.example/fogsum/internal/sim/scenario"
	"fogsum.example/fogsum/internal/sim/simnode"
)

func TestOneWayPartitionBlocksOnlyWhatTheTargetsSend(t *testing.T) {
	r := &run{Options: Options{Scenario: &scenario.Scenario{FogNodes: 3, CenterNodes: 1}}, plan: plan{
		Centers: []provision.CenterNode{{RPCAddress: "c0"}},
		Fogs:    []provision.FogNode{{RPCAddress: "f0"}, {RPCAddress: "f1"}, {RPCAddress: "f2"}},
	}}
	fault := &nodeFault{Fault: &scenario.Fault{
		Action: scenario.Partition, NodeSet: scenario.NodeSet{Fog: []int{0, 1}},
		From: []scenario.Tier{scenario.TierFog, scenario.TierMeters}, OneWay: true,
	}}
	if err := (&injector{run: r}).resolveTargets(t.Context(), fault); err != nil {
		t.Fatal(err)
	}
	type links = map[string]simnode.Blockage
	for node, expected := range map[scenario.Node]simnode.Conditions{
		{Tier: scenario.TierFog, Index: 0}: {Links: links{"f2": {Send: true}}, MeterLink: simnode.Blockage{Send: true}},
		{Tier: scenario.TierFog, Index: 2}: {Links: links{"f0": {Receive: true}, "f1": {Receive: true}}},
		{Tier: scenario.TierCenter}:        {Links: links{}},
	} {
		if difference := cmp.Diff(expected, computeConditions(node, []*nodeFault{fault}, &r.plan)); difference != "" {
			t.Errorf("conditions of %s:\n%s", node, difference)
		}
	}
}

func TestMeterHostsDivideTheNeighborhoods(t *testing.T) {
	for _, test := range []struct {
		groups         []scenario.NeighborhoodGroup
		expectedCounts []int
	}{
		{[]scenario.NeighborhoodGroup{{Count: 2, Meters: 500}, {Count: 20, Meters: 100}}, []int{2, 10, 10}},
		{[]scenario.NeighborhoodGroup{{Count: 3, Meters: 1}, {Count: 1, Meters: 8000}}, []int{2, 1, 1}},
	} {
		s := scenario.NewDefault()
		s.Neighborhoods, s.FogNodes, s.Intervals = test.groups, 3, 1
		if err := s.Prepare(); err != nil {
			t.Fatal(err)
		}
		hosts := Hosts{Meter: []string{"a", "b", "c"}}
		var counts []int
		var union []scenario.Neighborhood
		for _, hosts.Self = range hosts.Meter {
			share := hosts.listOwnNeighborhoods(s)
			counts, union = append(counts, len(share)), append(union, share...)
		}
		if !slices.Equal(counts, test.expectedCounts) || !cmp.Equal(union, s.ListNeighborhoods()) {
			t.Errorf("shares of %v have sizes %v, expected a partition into %v",
				test.groups, counts, test.expectedCounts)
		}
	}
}

func TestMeshWithABandwidthRunsOnOneHost(t *testing.T) {
	s := scenario.NewDefault()
	s.Neighborhoods, s.FogNodes, s.Intervals = []scenario.NeighborhoodGroup{{Count: 8, Meters: 10}}, 4, 1
	s.Radio.BandwidthKbps = 50
	if err := s.Prepare(); err != nil {
		t.Fatal(err)
	}
	var numbers []int
	for _, n := range (&Hosts{Meter: []string{"a", "b"}, Self: "b"}).listOwnNeighborhoods(s) {
		numbers = append(numbers, n.Number)
	}
	if expected := []int{2, 3, 6, 7}; !slices.Equal(numbers, expected) {
		t.Errorf("the second host has neighborhoods %v, expected %v", numbers, expected)
	}
}

func TestEachExpectationCanFail(t *testing.T) {
	summary := record.Summary{
		Figures: record.Figures{Eligible: 2, OnTimeFraction: 0.5, LiveIncludedFraction: 0.99, AddedMaxMs: 1001},
		Usage:   record.Usage{LeaderChanges: new(1)},
	}
	if err := CheckSummary(&summary, scenario.Expectation{
		OnTimeFraction: 0.5, MinLiveIncludedFraction: 0.99, MaxAdded: 1001 * time.Millisecond, MaxLeaderChanges: new(1),
	}); err != nil {
		t.Error(err)
	}
	for key, expectation := range map[string]scenario.Expectation{
		"on_time_fraction": {OnTimeFraction: 1}, "min_live_included_fraction": {MinLiveIncludedFraction: 0.995},
		"max_added": {MaxAdded: time.Second}, "max_leader_changes": {MaxLeaderChanges: new(0)},
	} {
		if err := CheckSummary(&summary, expectation); err == nil || !strings.Contains(err.Error(), key) {
			t.Errorf("error is %v, expected one that names %s", err, key)
		}
	}
}
