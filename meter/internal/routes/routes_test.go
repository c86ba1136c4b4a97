package routes_test

import (
	"bytes"
	"fmt"
	"testing"

	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/meter/internal/metertest"
	"fogsum.example/fogsum/meter/internal/routes"
	"fogsum.example/fogsum/meter/internal/state"
)

func TestOnlyANewerSignedRouteOfTheNeighborhoodRedirects(t *testing.T) {
	f := metertest.New(metertest.Options{})
	n, newer := f.GetNeighborhood(), f.SignRoute(roster.Route{Neighborhood: 7, Version: 3})
	forged := bytes.Clone(newer)
	forged[len(forged)-1] ^= 1
	for index, test := range []struct {
		route           []byte
		expectedVersion uint32
	}{
		{forged, 1}, {f.SignRoute(roster.Route{Neighborhood: 8, Version: 3}), 1},
		{f.SignRoute(roster.Route{Neighborhood: 7, Version: 3, KeySerial: 1}), 1},
		{newer, 3}, {f.SignRoute(roster.Route{Neighborhood: 7, Version: 2}), 3},
	} {
		_, _ = f.Routes.AcceptRedirect(n, test.route) // The version shows the result.
		metertest.CheckEqual(t, fmt.Sprint("version after route ", index), test.expectedVersion, n.Route.Version)
	}
	f.Restart()
	metertest.CheckEqual(t, "version after a restart with the first route", 3, f.GetNeighborhood().Route.Version)
}

func TestConfiguredRouteNeedsNoManifestUnlessItMayBeAReset(t *testing.T) {
	for rise, expectedRise := range map[uint32]uint8{2: 2, routes.MaxOrdinaryStep + 1: 0} {
		f := metertest.New(metertest.Options{})
		generation := f.GetNeighborhood().Generation
		metertest.Must(0, f.Routes.AcceptConfigured(f.SignRoute(roster.Route{Neighborhood: 7, Version: 1 + rise})))
		metertest.CheckEqual(t, "generation", generation+expectedRise, f.GetNeighborhood().Generation)
	}
}

func TestOnlyTheLastBatchOfForwardRoutesIsKept(t *testing.T) {
	f := metertest.New(metertest.Options{})
	for _, numbers := range [][]uint32{{8, 9}, {10, 9}} {
		var section []byte
		for _, number := range numbers {
			section = append(section, f.SignRoute(roster.Route{Neighborhood: number, Version: 1})...)
		}
		batch := metertest.Must(f.Routes.VerifySection(section))
		for _, route := range batch {
			metertest.Must(f.Routes.StoreDownloaded(route, batch))
		}
	}
	metertest.CheckEqual(t, "stored routes", []uint64{7, 9, 10}, f.Device.Store.ListIDs(state.KindRoute))
}
