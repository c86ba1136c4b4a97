package center

import (
	"slices"
	"testing"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/partition"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

func TestInfoListsTheFeaturesOfScheduledRosters(t *testing.T) {
	t.Parallel()
	c := newPublishingCluster(t)
	checkFeatures := func(expected ...string) {
		t.Helper()
		if actual := schemetest.Must(c.newAPIClient(0).GetInfo(t.Context())).Features; !slices.Equal(actual, expected) {
			t.Errorf("the features are %q, expected %q", actual, expected)
		}
	}
	addNeighborhood := func(spec roster.Spec) {
		spec.FirstInterval = 103
		c.applyChange(&rpc.ApplyRequest{
			Neighborhoods: []*rpc.Neighborhood{centertest.NewNeighborhood(spec.Neighborhood, 0, 1, 2)},
			Rosters:       [][]byte{c.SignRoster(spec)},
		})
	}
	checkFeatures()
	reactive, labelled := centertest.NewSpec(1, 10), centertest.NewSpec(2, 200)
	reactive.HasReactive, labelled.Labels = true, roster.Labels{Kind: partition.Phase, ByID: map[string]string{}}
	for slot, member := range labelled.Members {
		labelled.Labels.ByID[member.ID] = []string{"A", "B"}[slot%2]
	}
	addNeighborhood(reactive)
	checkFeatures(client.FeatureReactive)
	addNeighborhood(labelled)
	checkFeatures(client.FeatureSubtotals, client.FeatureReactive)
}
