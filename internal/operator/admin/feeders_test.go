package admin

import (
	"fmt"
	"strings"
	"testing"

	"fogsum.example/fogsum/internal/center/site"
	"fogsum.example/fogsum/internal/operator/inventory"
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
	} {
		neighborhoods = append(neighborhoods,
			&rpc.NeighborhoodStatus{Neighborhood: &rpc.Neighborhood{Number: uint32(number)}, SiteChanges: changes})
	}
	return newFeederDirectory(deployment.DefaultTiming(), 100, neighborhoods, []*rpc.Feeder{{
		Names: []string{"f0", "East"}, Ratings: []*rpc.FeederRating{{Watts: 10}, {FirstInterval: 50, Watts: 20}},
	}})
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

func TestFeederRenameKeepsScheduledMoves(t *testing.T) {
	d := newTestFeederDirectory()
	request, err := d.PlanRename("f0", "Ost")
	actual := fmt.Sprint(site.ListEntries(request.GetSiteChanges()...))
	if expected := "[{101 feeder Ost} {300 feeder Ost}]"; actual != expected || err != nil {
		t.Errorf("the entries are %s with the error %v, expected %s", actual, err, expected)
	}
	for expectedError, names := range map[string][2]string{
		"does not exist": {"West", "Ost"}, "has or had the name": {"007", "F0"}, "is empty": {"East", ""},
	} {
		if _, err := d.PlanRename(names[0], names[1]); !strings.Contains(fmt.Sprint(err), expectedError) {
			t.Errorf("renaming %q gave the error %v, expected %q", names, err, expectedError)
		}
	}
}

func TestMoveTakesTheNameThatItsFeederHasInEachInterval(t *testing.T) {
	for _, move := range []struct {
		openInterval, firstInterval uint32
		feeder, expected            string
	}{
		{19, 0, "East", "[{19 feeder f0} {20 feeder East}]"},
		{19, 30, "f0", "[{30 feeder East}]"},
		{21, 18, "f0", "[{18 feeder f0} {20 feeder East}]"},
		{21, 0, "f0", "[{0 feeder East}]"},
		{19, 0, "007", "[{0 feeder 007}]"},
	} {
		d := newTestFeederDirectory()
		d.openInterval = move.openInterval
		changes := d.PlanMove(d.neighborhoods[2],
			&rpc.SiteChange{FirstInterval: move.firstInterval, Feeder: move.feeder})
		if actual := fmt.Sprint(site.ListEntries(changes...)); actual != move.expected {
			t.Errorf("the entries of %+v are %s", move, actual)
		}
	}
}
