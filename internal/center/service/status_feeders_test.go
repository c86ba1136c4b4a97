package service_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// A total of all 20 meters is 210 Wh, which is 840 W, and one without the last meter is 760 W.
func TestOverloadLastsUntilACompleteIntervalIsWithinTheRating(t *testing.T) {
	c := centertest.NewProvisionedCenter(centertest.NewSpec(0, 20), centertest.NewSpec(1, 20))
	c.LeadMesh(0, 0, 1, 2)
	c.LeadMesh(1, 1, 2, 3)
	publish := func(neighborhood, interval uint32, meterCount int) {
		c.SetClock(interval, time.Minute)
		c.PublishInterval(neighborhood, neighborhood, interval, schemetest.NewSlotRange(0, meterCount))
	}
	checkOverload := func(expected string) {
		t.Helper()
		findings, actual := schemetest.Must(c.GetStatus(c.Store, 10, c.Now)).Findings, ""
		isOverload := func(finding *rpc.Finding) bool { return finding.Kind == "feeder_overload" }
		if index := slices.IndexFunc(findings, isOverload); index >= 0 {
			actual = findings[index].Subject + ": " + findings[index].Detail
		}
		if !strings.HasPrefix(actual, expected) || expected == "" && actual != "" {
			t.Errorf("the finding is %q, expected %q", actual, expected)
		}
	}
	schemetest.Must(c.CommitChange(&rpc.ApplyRequest{FeederChanges: []*rpc.FeederChange{{
		Name: "f0", Ratings: []*rpc.FeederRating{{Watts: 1600}, {FirstInterval: 102, Watts: 800}},
	}}}))
	publish(0, 100, 20)
	checkOverload("")
	publish(1, 100, 20)
	checkOverload("feeder f0: At 1970-01-02T01:00:00Z, 2 of its 2 totals had a net load of 1.7 kW. Its rating is 1.6")

	// Only one neighborhood takes the new name, and both still count.
	schemetest.Must(c.CommitChange(&rpc.ApplyRequest{
		FeederChanges: []*rpc.FeederChange{{Name: "f0", NewName: "east"}},
		SiteChanges:   []*rpc.SiteChange{{FirstInterval: 101, Feeder: "east"}},
	}))
	publish(0, 101, 20)
	checkOverload("feeder east: At 1970-01-02T01:00:00Z")
	publish(1, 101, 19)
	checkOverload("")
	publish(1, 102, 20)
	checkOverload("feeder east: At 1970-01-02T01:30:00Z, 1 of its 2 totals")
}
