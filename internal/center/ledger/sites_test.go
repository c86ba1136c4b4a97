package ledger_test

import (
	"fmt"
	"strings"
	"testing"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/center/site"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/verify/knownbug"
)

func TestSiteChangesAccumulateInOrderOfTime(t *testing.T) {
	c := centertest.NewProvisionedCenter(centertest.NewSpec(0, 20), centertest.NewSpec(1, 20))
	formatHistory := func() string {
		return fmt.Sprint(site.BuildHistory(c.Ledger().GetState().ListSiteChanges(c.GetGroup(0))))
	}
	first := c.Ledger().GetState().ListSiteChanges(c.GetGroup(0))[0]
	for _, request := range []*rpc.ApplyRequest{
		{Neighborhoods: []*rpc.Neighborhood{{Id: "n0", Feeder: "ignored", Replicas: []uint32{3, 0, 1}}}},
		{SiteChanges: []*rpc.SiteChange{{FirstInterval: 200, Feeder: "late"}, {FirstInterval: 300, Feeder: "wrong"}}},
		{SiteChanges: []*rpc.SiteChange{{Name: "Elm"}, {Feeder: "early", Substation: "fog3"}}},
		{SiteChanges: []*rpc.SiteChange{{FirstInterval: 300, Feeder: "late"}}},
	} {
		schemetest.Must(c.CommitChange(request))
	}
	expected := fmt.Sprintf("[{0 n0 %s fog0} {100 Elm early fog3} {200 Elm late fog3}]", first.Feeder)
	for expectedError, change := range map[string]*rpc.SiteChange{
		`same id "Elm"`:  {Neighborhood: 1, Name: "Elm"},
		`same id "n1"`:   {Name: "n1"},
		"not printable":  {Feeder: "a\nb"},
		"does not exist": {Neighborhood: 9, Name: "Oak"},
	} {
		_, err := c.CommitChange(&rpc.ApplyRequest{SiteChanges: []*rpc.SiteChange{change}})
		if err == nil || !strings.Contains(err.Error(), expectedError) {
			t.Errorf("change %v: error is %v, expected %q", change, err, expectedError)
		}
	}
	if actual := formatHistory(); actual != expected {
		t.Errorf("history is %s, expected %s", actual, expected)
	}
	checkReload(t, c)
}

func TestWithdrawnSiteChangeUndoesNoLaterOne(t *testing.T) {
	c := centertest.NewProvisionedCenter(centertest.NewSpec(0, 20))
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

func TestPostponedSiteChangeIsKept(t *testing.T) {
	c := centertest.NewProvisionedCenter(centertest.NewSpec(0, 20))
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

func TestReturnOfATemporarySiteChangeCanBeWithdrawnOrPostponed(t *testing.T) {
	for expected, changes := range map[string][]*rpc.SiteChange{
		"f3": {
			{FirstInterval: 150, Feeder: "f0"}, {FirstInterval: 200, Feeder: "f0"}, {FirstInterval: 140, Feeder: "f3"},
		},
		"f0": {
			{FirstInterval: 300, Feeder: "f0"}, {FirstInterval: 300, Feeder: "f0"}, {FirstInterval: 200, Feeder: "f2"},
		},
	} {
		temporary := []*rpc.SiteChange{{FirstInterval: 150, Feeder: "f2"}, {FirstInterval: 200, Feeder: "f0"}}
		if actual := findFeederAfter(append(temporary, changes...)...); actual != expected {
			t.Errorf("the feeder is %q, expected %q", actual, expected)
		}
	}
}

// findFeederAfter returns the feeder of interval 300 after changes.
func findFeederAfter(changes ...*rpc.SiteChange) string {
	c := centertest.NewProvisionedCenter(centertest.NewSpec(0, 20))
	schemetest.Must(c.CommitChange(&rpc.ApplyRequest{SiteChanges: changes}))
	return findSite(c, 300).Feeder
}

func TestRepeatedReturnBeforeItsTemporarySiteChangeIsKept(t *testing.T) {
	actual := findFeederAfter(&rpc.SiteChange{FirstInterval: 200, Feeder: "f0"},
		&rpc.SiteChange{FirstInterval: 200, Feeder: "f0"}, &rpc.SiteChange{FirstInterval: 150, Feeder: "f2"})
	if actual != "f0" {
		t.Errorf("the feeder is %q, expected f0", actual)
	}
}

// The third change equals the repeated withdrawal of TestWithdrawnSiteChangeUndoesNoLaterOne.
func TestReturnAtTheTimeOfAWithdrawnSiteChangeIsKept(t *testing.T) {
	knownbug.Expect(t, "repeated-return-dropped", `feeder is "f2"`, func() error {
		actual := findFeederAfter(&rpc.SiteChange{FirstInterval: 200, Feeder: "f3"},
			&rpc.SiteChange{FirstInterval: 200, Feeder: "f0"}, &rpc.SiteChange{FirstInterval: 200, Feeder: "f0"},
			&rpc.SiteChange{FirstInterval: 150, Feeder: "f2"})
		if actual != "f0" {
			return fmt.Errorf("the feeder is %q, expected f0", actual)
		}
		return nil
	})
}
