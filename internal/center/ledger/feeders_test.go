package ledger_test

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

// newRatingChange takes pairs of a first interval and watts.
func newRatingChange(name string, pairs ...uint32) *rpc.FeederChange {
	change := &rpc.FeederChange{Name: name}
	for index := 0; index < len(pairs); index += 2 {
		change.Ratings = append(change.Ratings,
			&rpc.FeederRating{FirstInterval: pairs[index], Watts: uint64(pairs[index+1])})
	}
	return change
}

func formatFeeders(state *ledger.State) (text string) {
	for _, feeder := range state.Feeders.List() {
		text += fmt.Sprint(feeder.Names)
		for _, rating := range feeder.Ratings {
			text += fmt.Sprintf(" %d:%d", rating.FirstInterval, rating.Watts)
		}
	}
	return text
}

func TestRatingsFollowRenamesAndSurviveARestore(t *testing.T) {
	c := centertest.NewProvisionedCenter(centertest.NewSpec(0, 5))
	for _, step := range []struct {
		change   *rpc.FeederChange
		expected string
	}{
		{newRatingChange("f0", 0, 10, 50, 10, 200, 20, 300, 30), "[f0] 0:10 200:20 300:30"},
		{&rpc.FeederChange{Name: "f0", NewName: "east"}, "[f0 east] 0:10 200:20 300:30"},
		{newRatingChange("f0", 250, 25), "[f0 east] 0:10 200:20 250:25"},
		{newRatingChange("east", 200, 10, 400, 0), "[f0 east] 0:10 400:0"},
		{&rpc.FeederChange{Name: "east", NewName: "f0"}, "[east f0] 0:10 400:0"},
	} {
		for range 2 {
			schemetest.Must(c.CommitChange(&rpc.ApplyRequest{FeederChanges: []*rpc.FeederChange{step.change}}))
			if actual := formatFeeders(c.Ledger().GetState()); actual != step.expected {
				t.Fatalf("after %v the feeders are %s, expected %s", step.change, actual, step.expected)
			}
		}
	}
	schemetest.Must(c.Restore(c.Store, &rpc.ApplyRequest{}, c.Now, c.Now))
	feeders := centertest.NewCenter(c.Store).Ledger().GetState().Feeders
	if before, after := feeders.FindRating("east", 399), feeders.FindRating("f0", 400); before != 10 || after != 0 {
		t.Errorf("the restored ratings are %d and %d W, expected 10 and 0", before, after)
	}
}

func TestInvalidFeederChangeChangesNothing(t *testing.T) {
	c := centertest.NewProvisionedCenter()
	oversized := newRatingChange("f1")
	for interval := range uint32(400_000) {
		oversized.Ratings = append(oversized.Ratings,
			&rpc.FeederRating{FirstInterval: interval, Watts: 1e8 + uint64(interval)})
	}
	for expectedError, change := range map[string]*rpc.FeederChange{
		"another feeder has or had": {Name: "f1", NewName: "f0"},
		"not printable":             {Name: "f1", NewName: "a\nb"},
		"has 0 bytes":               newRatingChange("", 0, 1),
		"at most 1 GW":              newRatingChange("f1", 0, 2e9),
		"expected a later one":      newRatingChange("f1", 5, 1, 5, 2),
		"at most 3145728":           oversized,
	} {
		changes := []*rpc.FeederChange{newRatingChange("f0", 0, 1), change}
		_, err := c.CommitChange(&rpc.ApplyRequest{FeederChanges: changes})
		actual := formatFeeders(c.Ledger().GetState())
		if !strings.Contains(fmt.Sprint(err), expectedError) || actual != "" {
			t.Errorf("the error is %v and the feeders are %.80q, expected %q and none", err, actual, expectedError)
		}
	}
}

func TestRatingsNeedClusterVersion5(t *testing.T) {
	c := centertest.NewUnfinalizedCenter()
	change := &rpc.ApplyRequest{FeederChanges: []*rpc.FeederChange{newRatingChange("f0", 0, 1)}}
	if _, err := c.CommitChange(change); !strings.Contains(fmt.Sprint(err), "upgrade finalize") {
		t.Errorf("the error is %v, expected the remedy", err)
	}
	schemetest.Must(c.ProposeCommand(t.Context(), &ledgerpb.Command{
		Kind: &ledgerpb.Command_Change{Change: &ledgerpb.Upload{Part: schemetest.Must(proto.Marshal(change))}},
	}))
	if actual := formatFeeders(c.Ledger().GetState()); actual != "" {
		t.Errorf("the feeders are %s, expected none, as in the release of version 4", actual)
	}
}

func TestNeighborhoodThatWasPlannedBeforeARenameGetsTheNewName(t *testing.T) {
	c := centertest.NewProvisionedCenter(centertest.NewSpec(0, 5))
	added := &rpc.Neighborhood{Number: 1, Id: "n1", Feeder: "f0", Mesh: c.GetGroup(0).Mesh}
	rename := &rpc.FeederChange{Name: "f0", NewName: "east"}
	schemetest.Must(c.CommitChange(&rpc.ApplyRequest{FeederChanges: []*rpc.FeederChange{rename}}))
	for range 2 {
		schemetest.Must(c.CommitChange(&rpc.ApplyRequest{Neighborhoods: []*rpc.Neighborhood{added}}))
		if changes := c.Ledger().GetState().ListSiteChanges(c.GetGroup(1)); len(changes) != 1 ||
			changes[0].Feeder != "east" {
			t.Errorf("the sites are %v, expected one on feeder east", changes)
		}
	}
}
