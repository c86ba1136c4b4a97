package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/center/site"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/operator/admin"
	"fogsum.example/fogsum/internal/protocol/rpc"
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

func makeSiteChange(entry site.Entry) *rpc.ApplyRequest {
	change := &rpc.SiteChange{FirstInterval: entry.FirstInterval}
	values := map[site.Field]*string{"name": &change.Name, "feeder": &change.Feeder, "substation": &change.Substation}
	*values[entry.Field] = entry.Value
	return &rpc.ApplyRequest{SiteChanges: []*rpc.SiteChange{change}}
}

func makeSiteWithdrawal(field site.Field, firstInterval uint32) *rpc.ApplyRequest {
	return &rpc.ApplyRequest{
		SiteWithdrawals: []*rpc.SiteWithdrawal{{FirstInterval: firstInterval, Field: string(field)}},
	}
}

func TestReturnAtTheTimeOfAWithdrawnSiteChangeIsKept(t *testing.T) {
	c := centertest.NewProvisionedCenter(centertest.NewSpec(0, 20))
	setFeeder := func(firstInterval uint32, feeder string) *rpc.ApplyRequest {
		return makeSiteChange(site.Entry{FirstInterval: firstInterval, Field: site.FieldFeeder, Value: feeder})
	}
	for _, request := range []*rpc.ApplyRequest{
		setFeeder(200, "f3"), makeSiteWithdrawal(site.FieldFeeder, 200), setFeeder(200, "f0"), setFeeder(150, "f2"),
	} {
		schemetest.Must(c.CommitChange(request))
	}
	if during, after := findSite(c, 199).Feeder, findSite(c, 200).Feeder; during != "f2" || after != "f0" {
		t.Errorf("the feeders are %q and %q, expected f2 and f0", during, after)
	}
}

func TestInvalidSiteWithdrawalIsRejected(t *testing.T) {
	c := centertest.NewProvisionedCenter(centertest.NewSpec(0, 20))
	for expectedError, withdrawal := range map[string]*rpc.SiteWithdrawal{
		"does not exist":              {Neighborhood: 9, FirstInterval: 200, Field: "name"},
		"expected one of":             {FirstInterval: 200, Field: "Feeder"},
		"settled totals never change": {Field: "feeder"},
	} {
		_, err := c.CommitChange(&rpc.ApplyRequest{SiteWithdrawals: []*rpc.SiteWithdrawal{withdrawal}})
		if !strings.Contains(fmt.Sprint(err), expectedError) {
			t.Errorf("withdrawal %v: error is %v, expected %q", withdrawal, err, expectedError)
		}
	}
}

// siteModel maps a field and a first interval to a value.
type siteModel map[site.Field]map[uint32]string

func (m siteModel) findValue(field site.Field, interval uint32) string {
	for m[field][interval] == "" {
		interval--
	}
	return m[field][interval]
}

// Each sequence has changes, withdrawals, retries and settled totals, before and after the finalization of version 5.
func TestRandomSiteCommandsMatchAMap(t *testing.T) {
	const firstInterval, windowSize, stepCount = 100, 6, 60
	for seed := range uint64(40) {
		random, c := rand.New(rand.NewPCG(seed, 39)), centertest.NewUnfinalizedCenter(centertest.NewSpec(0, 5))
		c.LeadMesh(0, 0, 1, 2)
		publishAtClose(c, firstInterval)
		model := siteModel{"name": {0: "n0"}, "feeder": {0: "f0"}, "substation": {0: "fog0"}}
		settled, finalizationStep := uint32(firstInterval), random.IntN(stepCount)
		for step := range stepCount {
			if step == finalizationStep {
				c.FinalizeUpgrade()
			} else if random.IntN(15) == 0 {
				settled++
				publishAtClose(c, settled)
			}
			entry := site.Entry{
				FirstInterval: settled + random.Uint32N(windowSize),
				Field:         []site.Field{"name", "feeder", "feeder", "substation"}[random.IntN(4)],
			}
			isWithdrawal, isAllowed := random.IntN(3) == 0, entry.FirstInterval > settled
			request := makeSiteWithdrawal(entry.Field, entry.FirstInterval)
			if isWithdrawal {
				isAllowed = step >= finalizationStep && (isAllowed || model[entry.Field][entry.FirstInterval] == "")
			} else {
				entry.Value = []string{model[entry.Field][0], "x", "y"}[random.IntN(3)]
				request = makeSiteChange(entry)
				stored := c.Ledger().GetState().ListSiteChanges(c.GetGroup(0))
				if step < finalizationStep && admin.CheckSiteChangeAtV4(stored, request.SiteChanges[0]) != nil {
					continue
				}
			}
			for range 1 + random.IntN(2) {
				if _, err := c.CommitChange(request); (err == nil) != isAllowed {
					t.Fatalf("seed %d, step %d: %v gave error %v with %d settled", seed, step, request, err, settled)
				}
			}
			if isAllowed {
				model[entry.Field][entry.FirstInterval] = entry.Value
			}
			for field := range model {
				for interval := uint32(firstInterval); interval <= settled+windowSize; interval++ {
					actual := findSite(c, interval)
					if expected := model.findValue(field, interval); actual.GetValue(field) != expected {
						t.Fatalf("seed %d, step %d: after %v, interval %d has the site %v, expected the %s %q",
							seed, step, request, interval, actual, field, expected)
					}
				}
			}
		}
		checkReload(t, c)
	}
}
