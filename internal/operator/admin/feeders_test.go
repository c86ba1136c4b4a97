package admin

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"fogsum.example/fogsum/internal/operator/inventory"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// newTestFeederDirectory is in interval 100. Feeder East, once f0, has 10 W, and 20 W from interval 50.
func newTestFeederDirectory() *FeederDirectory {
	var neighborhoods []*rpc.NeighborhoodStatus
	for number, changes := range [][]*rpc.SiteChange{
		{{Feeder: "f0"}, {FirstInterval: 20, Feeder: "East"}},
		{{Feeder: "East"}, {FirstInterval: 101, Feeder: "007"}, {FirstInterval: 300, Feeder: "East"}},
		{{Feeder: "007"}},
		{{Feeder: "007"}, {FirstInterval: 90, Feeder: "Restored"}},
		{{Feeder: "Lost"}, {FirstInterval: 90, Feeder: "Found"}},
	} {
		neighborhoods = append(neighborhoods,
			&rpc.NeighborhoodStatus{Neighborhood: &rpc.Neighborhood{Number: uint32(number)}, SiteChanges: changes})
	}
	d := newFeederDirectory(deployment.DefaultTiming(), 100, neighborhoods, []*rpc.Feeder{{
		Names: []string{"f0", "East"}, Ratings: []*rpc.FeederRating{{Watts: 10}, {FirstInterval: 50, Watts: 20}},
	}, {
		Names: []string{"PLANNED"}, Ratings: []*rpc.FeederRating{{Watts: 10}},
	}})
	d.version = clusterversion.V6
	return d
}

func TestRatingsPlanNamesWhatItReplaces(t *testing.T) {
	d := newTestFeederDirectory()
	undated := func(name string, watts uint64) inventory.Rating { return inventory.Rating{Feeder: name, Watts: watts} }
	dated := func(name string, watts uint64, interval uint32) inventory.Rating {
		return inventory.Rating{Feeder: name, Watts: watts, From: d.timing.StartTime(interval).Add(-1)}
	}
	for expected, rows := range map[string][]inventory.Rating{
		"007 0:5 []":                       {undated("007", 5)},
		"East 100:10 []":                   {undated("F0", 10)},
		"East 0:10 50:20 []":               {dated("east", 20, 50), undated("f0", 10)},
		"East 100:20 200:30 []":            {undated("East", 20), dated("East", 30, 200)},
		"East 40:30 [Feeders with stored":  {dated("East", 30, 40)},
		"East 70:30 [Feeders with stored":  {dated("East", 30, 70)},
		"PLANNED 100:10 [Feeders that no":  {undated("planned", 10)},
		"North 0:5 200:6 [":                {undated("North", 5), dated("NORTH", 6, 200)},
		"West 0:5 [Feeders that no neighb": {undated("West", 5)},
		"what a spreadsheet makes":         {undated("7", 5)},
		"another rating for the same time": {dated("East", 1, 60), dated("f0", 2, 60)},
	} {
		request, warnings, err := d.PlanRatings("ratings.csv", rows)
		actual := ""
		for _, change := range request.GetFeederChanges() {
			actual += change.Name
			for _, rating := range change.Ratings {
				actual += fmt.Sprintf(" %d:%d", rating.FirstInterval, rating.Watts)
			}
		}
		if actual += fmt.Sprintf(" %v %v", warnings, err); !strings.Contains(actual, expected) {
			t.Errorf("the plan of %v is %q, expected %q", rows, actual, expected)
		}
	}
}

func TestFeederRenameChangesNoSite(t *testing.T) {
	d := newTestFeederDirectory()
	for expected, names := range map[string][2]string{
		"East Ost 101 0 <nil>":                     {"f0", "Ost"},
		"007 Restored 1 0 Only some neighborhoods": {"007", "Restored"},
		"Lost Found 1 0 <nil>":                     {"Lost", "Found"},
		`"Restored" has or had the name`:           {"East", "Restored"},
		`"007" has or had the name`:                {"East", "007"},
		`"East" has or had the name`:               {"007", "F0"},
		"does not exist":                           {"West", "Ost"},
		"is empty":                                 {"East", ""},
	} {
		request, question, err := d.PlanRename(names[0], names[1])
		actual := fmt.Sprint(question, err)
		for _, c := range request.GetFeederChanges() {
			actual = fmt.Sprintf("%s %s %d %d %s",
				c.Name, c.NewName, c.RenameInterval, len(request.SiteChanges), actual)
		}
		if !strings.Contains(actual, expected) {
			t.Errorf("renaming %q gave %q, expected %q", names, actual, expected)
		}
	}
	d.version = clusterversion.V5
	if _, _, err := d.PlanRename("f0", "Ost"); !strings.Contains(fmt.Sprint(err), "upgrade finalize") {
		t.Errorf("at cluster version 5 the error is %v, expected the remedy", err)
	}
}

func TestMoveCreatesNoSecondSpellingOfAFeeder(t *testing.T) {
	for name, expected := range map[string]string{
		"f0": "East<nil>", "007": "007<nil>", "planned": "planned<nil>", "": "<nil>",
		"F0": "only in letter case", "west": "this creates it",
	} {
		actual := fmt.Sprint(newTestFeederDirectory().resolveMove(name, errors.New))
		if !strings.Contains(actual, expected) {
			t.Errorf("a move to %q gave %q, expected %q", name, actual, expected)
		}
	}
}
