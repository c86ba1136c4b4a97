package ledger_test

// At cluster version 4, the commands of that release's operator tool keep their effect.

import (
	"testing"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/center/site"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

func TestFormat4WithdrawnSiteChangeUndoesNoLaterOne(t *testing.T) {
	c := centertest.NewUnfinalizedCenter(centertest.NewSpec(0, 20))
	for _, change := range []*rpc.SiteChange{
		{FirstInterval: 200, Name: "Birch", Feeder: "f2", Substation: "s2"},
		{FirstInterval: 200, Name: "n0", Feeder: "f0"},
		{FirstInterval: 300, Feeder: "f2"},
		{FirstInterval: 300, Feeder: "f0"},
		{FirstInterval: 300, Feeder: "f0"}, // A repeated withdrawal.
		{FirstInterval: 150, Name: "Cedar", Feeder: "f3", Substation: "s3"},
	} {
		schemetest.Must(c.CommitChange(&rpc.ApplyRequest{SiteChanges: []*rpc.SiteChange{change}}))
	}
	expected := site.Site{Name: "Cedar", Feeder: "f3", Substation: "s2"}
	if actual := findSite(c, 300); actual != expected {
		t.Errorf("the site is %v, expected %v", actual, expected)
	}
	checkReload(t, c)
}

func TestFormat4PostponedSiteChangeIsKept(t *testing.T) {
	c := centertest.NewUnfinalizedCenter(centertest.NewSpec(0, 20))
	for _, change := range []*rpc.SiteChange{
		{FirstInterval: 150, Name: "Birch", Feeder: "f2"},
		{FirstInterval: 200, Name: "Birch"},
		{FirstInterval: 200, Feeder: "f2"},
		{FirstInterval: 200, Feeder: "f2"},
		{FirstInterval: 150, Name: "n0", Feeder: "f0"},
	} {
		schemetest.Must(c.CommitChange(&rpc.ApplyRequest{SiteChanges: []*rpc.SiteChange{change}}))
	}
	if actual := findSite(c, 200); actual.Name != "Birch" || actual.Feeder != "f2" {
		t.Errorf("the site is %v, expected Birch on f2", actual)
	}
}

func TestFormat4ReturnOfATemporarySiteChangeCanBeWithdrawnOrPostponed(t *testing.T) {
	for expected, changes := range map[string][]*rpc.SiteChange{
		"f3": {
			{FirstInterval: 150, Feeder: "f0"}, {FirstInterval: 200, Feeder: "f0"}, {FirstInterval: 140, Feeder: "f3"},
		},
		"f0": {
			{FirstInterval: 300, Feeder: "f0"}, {FirstInterval: 300, Feeder: "f0"}, {FirstInterval: 200, Feeder: "f2"},
		},
	} {
		temporary := []*rpc.SiteChange{{FirstInterval: 150, Feeder: "f2"}, {FirstInterval: 200, Feeder: "f0"}}
		if actual := findFormat4Feeder(append(temporary, changes...)...); actual != expected {
			t.Errorf("the feeder is %q, expected %q", actual, expected)
		}
	}
}

// findFormat4Feeder returns the feeder of interval 300 after changes.
func findFormat4Feeder(changes ...*rpc.SiteChange) string {
	c := centertest.NewUnfinalizedCenter(centertest.NewSpec(0, 20))
	schemetest.Must(c.CommitChange(&rpc.ApplyRequest{SiteChanges: changes}))
	return findSite(c, 300).Feeder
}

func TestFormat4RepeatedReturnBeforeItsTemporarySiteChangeIsKept(t *testing.T) {
	actual := findFormat4Feeder(&rpc.SiteChange{FirstInterval: 200, Feeder: "f0"},
		&rpc.SiteChange{FirstInterval: 200, Feeder: "f0"}, &rpc.SiteChange{FirstInterval: 150, Feeder: "f2"})
	if actual != "f0" {
		t.Errorf("the feeder is %q, expected f0", actual)
	}
}
