//go:build unix

package compatibilitytest

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"fogsum.example/fogsum/internal/crypto/centerlink"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/schemes"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter"
)

// An interval that spans the upgrade is published: four reports are stored, in the
// fog log or in their meters, and the fifth and all shares come from stored secrets.
func TestMeterStateAndFogLog(t *testing.T) {
	for index, name := range []string{"elgamal", "paillier"} {
		t.Run(name, func(t *testing.T) {
			f := openFixture(t)
			fog := schemetest.Must(config.LoadFog(f.GetFogConfigPath(0)))
			r, offset, included := f.rosters[index], 2+index, schemetest.NewSlotRange(0, len(meterIDs))
			interval, group := f.firstInterval+uint32(offset), loadFogLog(t, fog).Group(r.Neighborhood)
			epoch := schemetest.Must(schemes.NewEpoch(r.SchemeParams(f.Deployment)))
			aggregator := epoch.NewAggregator()
			var responses []scheme.Response
			for holder, slot := range r.Committee {
				report, response := f.runMeter(t, fog, r, slot, interval)
				if report == nil {
					report = group.Table(store.TableKey{
						Kind: store.KindReport, Epoch: r.Epoch, Interval: interval,
					}).Get(slot)
				}
				schemetest.Must(0, aggregator.Add(report,
					group.Table(store.TableKey{Kind: store.KindOffsets, Epoch: r.Epoch}).Get(slot)))
				responses = append(responses, scheme.Response{Holder: holder, Value: response})
			}
			decrypter := schemetest.Must(epoch.NewDecrypter(scheme.CenterSecrets{
				PaillierKey: f.Secrets.Paillier,
				Meters:      schemetest.Must(f.Secrets.Agreement.AgreeAll(r.ListEpochKeys())),
				Scale:       centerlink.DeriveScaleSeed(f.Secrets.Agreement, r.ComputeContext(f.Deployment.ID)),
			}))
			unmasked := schemetest.Must(epoch.Unmask(interval, aggregator.Bytes(), responses))
			checkEqual(t, "total", schemetest.Must(decrypter.Decrypt(interval, included, unmasked, 0)),
				int64(1500+5*offset))
			checkEqual(t, "address count", group.Table(store.TableKey{Kind: store.KindAddress, Epoch: 1}).Count(),
				len(meterIDs))
		})
	}
}

// loadFogLog opens the log twice, because opening it rewrites it.
func loadFogLog(t *testing.T, fog *config.Fog) (state *store.State) {
	for range 2 {
		log, loaded, err := store.Open(vfs.Default, fog.DataDirectory,
			fmt.Sprintf("node 0 of deployment %x", []byte(fog.Deployment.ID)))
		checkEqual(t, "fog log is damaged", schemetest.Must(log, err).WasDamaged(), false)
		state = schemetest.Must(loaded, log.Close())
	}
	return state
}

// runMeter starts the meter in slot at the close of interval, and returns its
// report, unless that is acked, and its share response.
func (f *fixture) runMeter(
	t *testing.T, fog *config.Fog, r *roster.Roster, slot int, interval uint32,
) (report, response []byte) {
	storage := schemetest.Must(meter.OpenFileStorage("meters/" + r.Members[slot].ID))
	defer storage.Close()
	m := schemetest.Must(meter.New(meter.Config{Deployment: f.Deployment, Storage: storage}))
	timing, firstWh := f.Deployment.Timing, 100*int64(slices.Index(meterIDs, r.Members[slot].ID)+1)
	if err := m.CheckReading(meter.Reading{
		Interval: f.firstInterval, Wh: firstWh + 1, Duration: timing.Interval,
	}); !errors.Is(err, meter.ErrConflict) {
		t.Errorf("slot %d: another first reading gave error %v, expected ErrConflict", slot, err)
	}
	now := meter.Time{Wall: timing.CloseTime(interval)}
	var output meter.Output
	schemetest.Must(0, errors.Join(
		m.Tick(now, &output),
		m.Record(now, meter.Reading{
			Interval: interval, Wh: firstWh + int64(interval-f.firstInterval), Duration: timing.Interval,
		}, &output),
		m.Receive(now, f.makeShareRequest(fog, f.rosters[0], slot, f.firstInterval), &output),
		m.Receive(now, f.makeShareRequest(fog, r, slot, interval), &output)))
	f.serveManifest(fog, r.Members[slot].Key, m, now, &output)
	// The answer for the first interval is stored, so it has no event.
	checkEqual(t, "events", output.Events, []meter.Event{
		{Kind: meter.EventSetUp}, {Kind: meter.EventAnswered, Interval: interval},
	})
	for _, datagram := range output.Datagrams {
		if header, body, _ := wire.Split(datagram.Data); header.Type == wire.TypeShareResponse {
			response = schemetest.Must(wire.ParseShareResponse(body)).Value
		} else if datagram.IsReport && datagram.Interval == interval {
			report = f.parsePayload(r, header.Type, body)
		}
	}
	return report, response
}

// parsePayload returns the meter's own report in a datagram that has one.
func (f *fixture) parsePayload(r *roster.Roster, kind wire.Type, body []byte) []byte {
	if kind == wire.TypeReport {
		return schemetest.Must(wire.ParseReport(body)).Payload
	}
	size := schemetest.Must(schemes.NewEpoch(r.SchemeParams(f.Deployment))).Sizes().Report
	return schemetest.Must(wire.ParseAnswer(body, size)).Reports[0].Payload
}

// makeShareRequest returns the datagram that asks slot for the set of all meters.
func (f *fixture) makeShareRequest(fog *config.Fog, r *roster.Roster, slot int, interval uint32) []byte {
	meterKey, context, included := r.Members[slot].Key, r.ComputeContext(f.Deployment.ID), r.Enrolled(interval)
	authorizationKey := centerlink.DeriveAuthorizationKey(schemetest.Must(f.Secrets.Agreement.Agree(meterKey)), context)
	request := wire.ShareRequest{
		Interval: interval, RosterVersion: r.Version, SlotCount: len(r.Members), Included: included,
		Authorization: centerlink.AuthorizeSet(&authorizationKey, interval,
			centerlink.HashIncludedSet(context, r.ListEpochKeys(), included)),
	}
	header := wire.Header{Type: wire.TypeShareRequest, Neighborhood: r.Neighborhood, Epoch: r.Epoch, Slot: uint16(slot)}
	return wire.AppendTag(request.Append(wire.AppendHeader(nil, header)), f.deriveLinkKey(fog, meterKey))
}

// serveManifest answers the requests with which a meter confirms its roster and its clock before it encrypts.
func (f *fixture) serveManifest(
	fog *config.Fog, meterKey keys.Public, m *meter.Meter, now meter.Time, output *meter.Output,
) {
	server := schemetest.Must(rostersync.NewServer(f.Deployment, schemetest.Must(os.ReadFile("elm.route")), nil))
	for _, datagram := range output.Datagrams {
		if header, body, _ := wire.Split(datagram.Data); header.Type == wire.TypeSyncRequest {
			header.Type = wire.TypeSyncReply
			if rostersync.IsTimeRequest(body) {
				body = rostersync.MakeTimeReply(body, rostersync.Times{Center: now.Wall})
			} else {
				body = schemetest.Must(server.Respond(meterKey, body))
			}
			reply := append(wire.AppendHeader(nil, header), body...)
			schemetest.Must(0, m.Receive(now, wire.AppendTag(reply, f.deriveLinkKey(fog, meterKey)), output))
		}
	}
}

func (f *fixture) deriveLinkKey(fog *config.Fog, meterKey keys.Public) *keys.Symmetric {
	return new(wire.DeriveLinkKey(schemetest.Must(fog.Key.Agree(meterKey)), f.Deployment.ID, meterKey,
		fog.Key.Public()))
}
