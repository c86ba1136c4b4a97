package service_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/center/segment"
	"fogsum.example/fogsum/internal/center/service"
	"fogsum.example/fogsum/internal/center/site"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// Neighborhood 0 moves within the segment, and neighborhood 1 shares no feeder or substation with it.
func TestSegmentImportGivesNoOutcomeAnotherSite(t *testing.T) {
	findSite := func(c *centertest.Center, neighborhood, interval uint32) site.Site {
		changes := c.Ledger().GetState().ListSiteChanges(c.GetGroup(neighborhood))
		found := *site.BuildHistory(changes).FindSite(interval)
		found.FirstInterval = 0
		return found
	}
	for version, expectedCount := range map[clusterversion.Version]int{clusterversion.V5: 4, clusterversion.V6: 8} {
		c := centertest.NewCenterAtVersion(version, centertest.NewFleet(), centertest.NewSpec(0, 5),
			centertest.NewSpec(1, 5))
		schemetest.Must(c.CommitChange(&rpc.ApplyRequest{
			SiteChanges: []*rpc.SiteChange{{Neighborhood: 1, FirstInterval: 100, Feeder: "other"}},
		}))
		restored := centertest.NewCenter(c.Store.Clone())
		schemetest.Must(c.CommitChange(&rpc.ApplyRequest{SiteChanges: []*rpc.SiteChange{
			{FirstInterval: 101, Feeder: "moved"}, {FirstInterval: 103, Name: "Elm", Substation: "south"},
		}}))
		c.SetClock(104, time.Minute)
		for neighborhood := range uint32(2) {
			c.LeadMesh(neighborhood, neighborhood)
			for interval := uint32(100); interval <= 104; interval++ {
				c.PublishInterval(neighborhood, neighborhood, interval, schemetest.NewSlotRange(0, 5))
			}
		}
		state, store := c.Ledger().GetState(), segment.NewStore(vfs.NewMem(), "data")
		digest := schemetest.Must(store.Write(func(add segment.AddFunc) error {
			_, err := state.BuildSegment(c.Store, schemetest.Must(state.PlanSegment(c.Store, 4, 104)), add)
			return err
		}, segment.Unpaced))
		file := schemetest.Must(store.OpenSegment(digest[:]))
		t.Cleanup(func() { _ = file.Close() })

		schemetest.Must(restored.Restore(restored.Store, &rpc.ApplyRequest{}, c.Now, c.Now))
		importer := service.SegmentImporter{Service: restored.Service, Transaction: restored.Store}
		if err := importer.ImportFile(file); err != nil || importer.NewCount != expectedCount ||
			importer.MovedCount != 8-expectedCount {
			t.Errorf("version %d: the import returned %v with %+v, expected %d of 8 outcomes", version, err, importer,
				expectedCount)
		}
		for _, o := range schemetest.Must(ledger.ReadFeed(restored.Store, 0, 100)) {
			if actual, expected := findSite(restored, o.Neighborhood, o.Interval),
				findSite(c, o.Neighborhood, o.Interval); actual != expected {
				t.Errorf("version %d: neighborhood %d has the site %v in interval %d, expected %v", version,
					o.Neighborhood, actual, o.Interval, expected)
			}
		}
	}
}
