// Package metertest gives the unit tests of a meter's components one real meter, and the rosters and replies that it
// needs. Its functions panic if the setup fails.
package metertest

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/centerlink"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/trust"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter/internal/device"
	"fogsum.example/fogsum/meter/internal/gate"
	"fogsum.example/fogsum/meter/internal/holder"
	"fogsum.example/fogsum/meter/internal/intake"
	"fogsum.example/fogsum/meter/internal/machine"
	"fogsum.example/fogsum/meter/internal/membership"
	"fogsum.example/fogsum/meter/internal/outbox"
	"fogsum.example/fogsum/meter/internal/state"
	"fogsum.example/fogsum/meter/internal/step"
)

// First is the first interval of the first roster. A Fixture starts at its beginning.
const First = 2_000_000

// MeterCount is the number of members in each roster. All are holders, and the fixture's meter has slot 0.
const MeterCount = 20

// Options select the link. The zero value is a direct one.
type Options struct{ HasNAT, HasTopology bool }

// Fixture is a meter with its clock and its output.
type Fixture struct {
	*machine.Machine
	Now        step.Time
	Out        step.Output
	Storage    *state.MemoryStorage
	Deployment *deployment.Deployment
	// IsUploadLost, if set, is called for each key upload that RunFor would answer.
	IsUploadLost func() bool
	// rosters are those that the fog serves, in ascending order of their epochs.
	rosters []*roster.Roster
	server  *rostersync.Server

	options           Options
	entropy           *rand.ChaCha8
	authority         trust.Signer
	signingKey        ed25519.PrivateKey
	centerKey, fogKey *keys.Private
	members           []roster.Member
	route             []byte
}

// Must returns value, and panics if err is not nil.
func Must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

type parentless struct{}

func (parentless) GetParent() (netip.AddrPort, bool) { return netip.AddrPort{}, false }

// NewUnenrolled returns a meter that has a route, and has not been called yet. The fog has its first roster.
func NewUnenrolled(options Options) *Fixture {
	f := &Fixture{Storage: &state.MemoryStorage{}, options: options, entropy: rand.NewChaCha8([32]byte{1})}
	f.centerKey, f.fogKey = f.GenerateKey(), f.GenerateKey()
	f.signingKey = ed25519.NewKeyFromSeed(f.GenerateKey().Bytes())
	var root trust.Root
	root, f.authority = trust.SelfCertify(ed25519.NewKeyFromSeed(f.GenerateKey().Bytes()))
	f.Deployment = &deployment.Deployment{
		FormatVersion: deployment.FormatVersion, ID: []byte("0123456789abcdef"), Timing: deployment.DefaultTiming(),
		Root: root, CenterSigningKey: []byte(f.signingKey[32:]), CenterAgreementKey: f.centerKey.Public(),
	}
	f.Now.Wall = f.Deployment.Timing.StartTime(First)
	d := device.Device{Store: state.NewStore(f.Storage), Random: f.entropy}
	Must(0, d.GenerateIdentity(root.ComputeID()))
	f.members = []roster.Member{{ID: "m0", Key: d.Key.Public()}}
	for slot := 1; slot < MeterCount; slot++ {
		f.members = append(f.members, roster.Member{ID: fmt.Sprint("m", slot), Key: f.GenerateKey().Public()})
	}
	f.route = f.SignRoute(roster.Route{Neighborhood: 7, Version: 1})
	f.Restart()
	f.AddEpoch(First)
	return f
}

// New returns a meter that has completed its key setup, with an empty Out.
func New(options Options) *Fixture {
	f := NewUnenrolled(options)
	if f.RunFor(time.Minute); !f.IsSetUp() {
		panic(fmt.Sprintf("the meter is not set up; events: %v", f.Out.Events))
	}
	f.Out = step.Output{}
	return f
}

// GenerateKey returns a new key.
func (f *Fixture) GenerateKey() *keys.Private { return Must(keys.Generate(f.entropy)) }

// Restart loads the meter from Storage again.
func (f *Fixture) Restart() {
	config := machine.Config{
		Deployment: f.Deployment, Route: f.route, Storage: f.Storage, Random: f.entropy, MaxReadingWh: 1000,
		Timeline: gate.Timeline{ID: 1},
	}
	if f.options.HasTopology {
		config.Topology = parentless{}
	}
	f.Machine = Must(machine.New(config))
}

// SignRoute returns route with three replicas and the link of the options. The replicas share one key.
func (f *Fixture) SignRoute(route roster.Route) []byte {
	route.Link.HasNAT, route.MeshKey = f.options.HasNAT, f.fogKey.Public()
	for node := range uint32(3) {
		address := netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), uint16(7000+node))
		route.Replicas = append(route.Replicas, roster.Endpoint{Node: node, Address: address, Key: f.fogKey.Public()})
	}
	Must(0, route.Sign(f.Deployment.ID, f.signingKey))
	return Must(route.MarshalBinary())
}

// AddEpoch makes the fog serve a further epoch from first, which lists the meter's unused key.
func (f *Fixture) AddEpoch(first uint32) *roster.Roster {
	members, number := slices.Clone(f.members), uint16(len(f.rosters)+1)
	for slot := range members {
		members[slot].EpochKey = f.GenerateKey().Public()
	}
	members[0].EpochKey = Must(f.Keyring.SelectKey(nil)).Public()
	r := Must(roster.New(roster.Spec{
		Neighborhood: 7, NeighborhoodID: "n", Epoch: number, Version: number, Scheme: scheme.ElGamal, Members: members,
		FirstInterval: first, ExpiryInterval: first + 30*96, IssuedInterval: f.Device.GetOpenInterval(f.Now),
	}, f.entropy))
	Must(0, r.Sign(f.Deployment, f.authority))
	f.rosters = append(f.rosters, r)
	var epochs []rostersync.Epoch
	for _, served := range f.rosters {
		context, epoch := served.ComputeContext(f.Deployment.ID), rostersync.Epoch{Roster: served}
		for slot, key := range served.ListEpochKeys() {
			epoch.Grants = append(epoch.Grants, centerlink.SealGrant(Must(f.centerKey.Agree(key)), context, slot,
				centerlink.DeriveScaleSeed(f.centerKey, context))...)
		}
		epochs = append(epochs, epoch)
	}
	f.server = Must(rostersync.NewServer(f.Deployment, f.route, epochs))
	return r
}

// Download returns a section of the roster with version, as the fog serves it to the meter.
func (f *Fixture) Download(section rostersync.Section, version uint16) []byte {
	download := rostersync.NewDownload(section, version, nil)
	for !download.IsComplete() {
		request := download.AppendRequest(nil, f.Device.PublicKey)
		Must(download.HandleReply(Must(f.server.Respond(f.Device.PublicKey, request))))
	}
	return download.GetResult()
}

// GetNeighborhood returns the meter's first neighborhood.
func (f *Fixture) GetNeighborhood() *membership.Neighborhood { return f.Directory.Neighborhoods[0] }

// GetEpoch returns the meter's first epoch.
func (f *Fixture) GetEpoch() *membership.Epoch { return f.GetNeighborhood().Epochs[0] }

// Advance moves both clocks, and does not call the meter.
func (f *Fixture) Advance(duration time.Duration) {
	f.Now = step.Time{Wall: f.Now.Wall.Add(duration), Monotonic: f.Now.Monotonic + duration}
}

// AdvanceToClose is Advance to offset after the close of interval.
func (f *Fixture) AdvanceToClose(interval uint32, offset time.Duration) {
	f.Advance(f.Deployment.Timing.CloseTime(interval).Add(offset).Sub(f.Now.Wall))
}

// RunFor calls the meter at each wake-up, and replies at once to its sync requests and offsets. It discards all
// datagrams, and keeps the events.
func (f *Fixture) RunFor(duration time.Duration) {
	for end := f.Now.Monotonic + duration; ; {
		for f.check(f.Tick(f.Now, &f.Out)); len(f.Out.Datagrams) > 0; {
			datagram := f.Out.Datagrams[0]
			f.Out.Datagrams = f.Out.Datagrams[1:]
			f.reply(datagram.Data)
		}
		wakeup, _ := f.NextWakeup()
		if f.Advance(min(wakeup, end) - f.Now.Monotonic); wakeup > end {
			return
		}
	}
}

func (f *Fixture) check(err error) { Must(0, cmp.Or(err, f.CheckInvariants())) }

func (f *Fixture) reply(datagram []byte) {
	switch header, body, _ := wire.Split(datagram); header.Type {
	case wire.TypeOffsets:
		header.Type = wire.TypeAck
		f.Deliver(header, f.MakeAck(0, wire.StatusOffsetsStored).Append(nil))
	case wire.TypeSyncRequest:
		header = header.ConfirmCapabilities()
		if header.Type = wire.TypeSyncReply; rostersync.IsTimeRequest(body) {
			f.Deliver(header, rostersync.MakeTimeReply(body, rostersync.Times{Center: f.Now.Wall}))
		} else if rostersync.GetUploadedKey(body) != nil {
			if f.IsUploadLost == nil || !f.IsUploadLost() {
				f.Deliver(header, f.server.RespondToUpload(f.Device.PublicKey, body, true))
			}
		} else if _, isNotice := rostersync.ParseClockNotice(body); !isNotice {
			f.Deliver(header, Must(f.server.Respond(f.Device.PublicKey, body)))
		}
	}
}

// Tag returns an authentic datagram of the fog.
func (f *Fixture) Tag(header wire.Header, body []byte) []byte {
	key := f.Directory.GetLinkKey(f.GetNeighborhood(), 0)
	return wire.AppendTag(append(wire.AppendHeader(nil, header), body...), key)
}

// Deliver gives the meter an authentic datagram.
func (f *Fixture) Deliver(header wire.Header, body []byte) {
	f.check(f.Receive(f.Now, f.Tag(header, body), &f.Out))
}

// MakeAck returns an ack with the fog's generation, on a link with capacity to spare.
func (f *Fixture) MakeAck(interval uint32, status wire.Status) wire.Ack {
	return wire.Ack{Interval: interval, Status: status, Generation: f.server.Generation(), RoundTime: 2, SendDelay: 5}
}

// DeliverAck is Deliver for an ack in the first epoch.
func (f *Fixture) DeliverAck(ack wire.Ack) {
	f.Deliver(f.GetEpoch().MakeHeader(wire.TypeAck), ack.Append(nil))
}

// MakeReading returns a valid reading.
func (f *Fixture) MakeReading(interval uint32) intake.Reading {
	return intake.Reading{Interval: interval, Wh: 100, Duration: f.Deployment.Timing.Interval}
}

// RecordAtClose records a reading at the close of interval, and returns its report, or nil if the gate holds it.
func (f *Fixture) RecordAtClose(interval uint32) *outbox.Report {
	f.AdvanceToClose(interval, 0)
	f.check(f.Record(f.Now, f.MakeReading(interval), &f.Out))
	return f.Outbox.FindReport(interval)
}

// MakeShareRequest returns the request for the first includedCount slots of the first epoch, with its authorization.
func (f *Fixture) MakeShareRequest(interval uint32, includedCount int) *holder.Request {
	e, included := f.GetEpoch(), slotset.NewFull(includedCount)
	setHash := centerlink.HashIncludedSet(e.Context, e.Members.Keys, included)
	return &holder.Request{EpochNumber: e.Header.Epoch, ShareRequest: wire.ShareRequest{
		Sequence: 1, Interval: interval, RosterVersion: e.Header.Version, SlotCount: MeterCount, Included: included,
		Authorization: centerlink.AuthorizeSet(e.AuthorizationKey, interval, setHash),
	}}
}

// TakeTypes removes the datagrams from Out, and returns their types.
func (f *Fixture) TakeTypes() (types []wire.Type) {
	for _, datagram := range f.Out.Datagrams {
		header, _, _ := wire.Split(datagram.Data)
		types = append(types, header.Type)
	}
	f.Out.Datagrams = nil
	return types
}

// TakeEvents removes the events from Out, and returns their kinds.
func (f *Fixture) TakeEvents() (kinds []step.EventKind) {
	for _, event := range f.Out.Events {
		kinds = append(kinds, event.Kind)
	}
	f.Out.Events = nil
	return kinds
}

// CheckEqual fails the test unless expected and actual print alike.
func CheckEqual(t testing.TB, name string, expected, actual any) {
	t.Helper()
	if fmt.Sprint(expected) != fmt.Sprint(actual) {
		t.Errorf("%s is %v, expected %v", name, actual, expected)
	}
}

// CheckError fails the test unless err contains expected.
func CheckError(t testing.TB, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %v, expected %q", err, expected)
	}
}
