package leadership

import (
	"fmt"
	"testing"
)

func expectStableTakeovers(t *testing.T, models ...TakeoverModel) {
	for _, m := range models {
		expectResult(t, fmt.Sprintf("replicas=%d,groups=%d,earlier_partition=%t",
			m.ReplicaCount, m.GroupCount, m.HasEarlierPartition), m, "")
	}
}

func TestTakeoversEndWithALeaderThatServesTheMesh(t *testing.T) {
	t.Parallel()
	expectStableTakeovers(t,
		TakeoverModel{ReplicaCount: 3, GroupCount: 3},
		TakeoverModel{ReplicaCount: 3, GroupCount: 2, HasEarlierPartition: true},
		TakeoverModel{ReplicaCount: 4, GroupCount: 2},
		TakeoverModel{ReplicaCount: 5, GroupCount: 1},
	)
}

func TestTakeoversInLargeModels(t *testing.T) {
	if !*checksLargeModels {
		t.Skip("requires -large")
	}
	expectStableTakeovers(t,
		TakeoverModel{ReplicaCount: 5, GroupCount: 2},
		TakeoverModel{ReplicaCount: 5, GroupCount: 1, HasEarlierPartition: true},
	)
}

func TestEachWeakeningOfTheTakeoverRuleViolatesAProperty(t *testing.T) {
	t.Parallel()
	for weakening, test := range map[Weakening]struct {
		replicaCount, groupCount int
		expected                 Property
	}{
		ForgetOwnShortfall:   {3, 2, NoAlternation},
		AssumeMetersHeard:    {3, 1, NoNeedlessTakeover},
		IgnoreMeters:         {3, 1, ServedMesh},
		IgnoreLeaderReports:  {3, 1, NoAlternation},
		PreferNoIncumbent:    {3, 1, NoAlternation},
		FailBackInAPartition: {5, 1, NoAlternation},
	} {
		model := TakeoverModel{ReplicaCount: test.replicaCount, GroupCount: test.groupCount, Weakening: weakening}
		expectResult(t, string(weakening), model, test.expected)
	}
}
