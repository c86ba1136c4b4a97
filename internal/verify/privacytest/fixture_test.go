package privacytest

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/trust"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/internal/sim/accelerator"
	"fogsum.example/fogsum/meter"
)

const (
	firstInterval  = 2_000_000
	targetInterval = firstInterval + 1

	homeNeighborhood = 1
	// victimSlot is the slot of the meter whose reading the operator targets.
	victimSlot = 0
	// With 22 holders the threshold is 15, and 2*15 - 22 - 1 = 7 may collude.
	meterCount    = 22
	colluderCount = 7
)

var (
	everyone       = schemetest.NewSlotRange(0, meterCount)
	victimOnly     = schemetest.NewSlotRange(0, 1)
	everyoneElse   = schemetest.NewSlotRange(1, meterCount)
	errPowerFailed = errors.New("power failed during the commit")
)

// fixture is a deployment. Only authorityKey and the honest devices are outside
// the operator's control.
type fixture struct {
	t          *testing.T
	schemeID   scheme.ID
	random     *rand.ChaCha8
	deployment *deployment.Deployment
	now        meter.Time
	// statedTime is the center's time in each reply to a request for it. If it is zero, that is now.Wall.
	statedTime time.Time
	devices    []*device
	// equipDevice, if set, is called for each new meter before it generates its identity.
	equipDevice func(*device)

	authorityKey, centerSigningKey ed25519.PrivateKey
	centerKey, fogKey              *keys.Private
}

// device is a real meter or, if colluderKey is set, a key that the operator has.
type device struct {
	// member has the latest epoch key that the device has handed out.
	member                        roster.Member
	colluderKey, colluderIdentity *keys.Private
	// uploadedKey is the signed form of member.EpochKey, unless that is the first.
	uploadedKey []byte

	meter   *meter.Meter
	record  meter.EnrollmentRecord
	storage *faultyStorage
	// counter is nil without a hardware monotonic counter.
	counter meter.Counter
	// wh, varh, duration and outage are the result of the next measurement.
	wh               int64
	varh             *int64
	duration, outage time.Duration

	linkKey keys.Symmetric
	// outbox holds the sent datagrams that the operator has not processed.
	outbox []meter.Datagram
	// offsets holds the latest offsets sent, by header without the slot.
	offsets map[wire.Header][]byte
}

// faultyStorage loses every commit after remainingCommitCount.
type faultyStorage struct {
	meter.MemoryStorage
	remainingCommitCount int
	// file, if set, receives every commit too.
	file meter.Storage
}

func (s *faultyStorage) Commit(changes ...meter.Entry) error {
	if s.remainingCommitCount == 0 {
		return errPowerFailed
	}
	s.remainingCommitCount--
	if s.file != nil {
		schemetest.Must(0, s.file.Commit(changes...))
	}
	return s.MemoryStorage.Commit(changes...)
}

func (d *device) openStorage() meter.Storage {
	if d.counter == nil {
		return d.storage
	}
	return schemetest.Must(meter.BindCounter(d.storage, d.counter))
}

func newFixture(t *testing.T, id scheme.ID) *fixture {
	f := &fixture{t: t, schemeID: id, random: rand.NewChaCha8([32]byte{byte(id)})}
	f.centerKey, f.fogKey = f.generateKey(), f.generateKey()
	f.authorityKey = ed25519.NewKeyFromSeed(f.generateKey().Bytes())
	f.centerSigningKey = ed25519.NewKeyFromSeed(f.generateKey().Bytes())
	modulus, _ := schemetest.PaillierKeys()
	f.deployment = &deployment.Deployment{
		FormatVersion:      deployment.FormatVersion,
		ID:                 make([]byte, deployment.IDSize),
		Timing:             deployment.DefaultTiming(),
		Root:               trust.NewSingleKeyRoot(trust.GetPublicKey(f.authorityKey)),
		CenterSigningKey:   deployment.Hex(f.centerSigningKey[ed25519.SeedSize:]),
		CenterAgreementKey: f.centerKey.Public(),
		CenterPaillierKey:  modulus,
	}
	f.setClock(targetInterval)
	return f
}

func (f *fixture) requireNoError(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) generateKey() *keys.Private { return schemetest.Must(keys.Generate(f.random)) }

// setClock steps every meter's wall clock to the close of interval.
func (f *fixture) setClock(interval uint32) { f.now.Wall = f.deployment.Timing.CloseTime(interval) }

func (f *fixture) getVictim() *device { return f.devices[victimSlot] }

func (f *fixture) listMembers() (members []roster.Member) {
	for _, d := range f.devices {
		members = append(members, d.member)
	}
	return members
}

func (f *fixture) listHonestDevices() []*device {
	return slices.DeleteFunc(slices.Clone(f.devices), func(d *device) bool { return d.colluderKey != nil })
}

// addDevices starts honestCount real meters, then adds colludingCount keys.
func (f *fixture) addDevices(honestCount, colludingCount int) (members []roster.Member) {
	for index := range honestCount + colludingCount {
		d := f.newDevice()
		if index < honestCount {
			if f.equipDevice != nil {
				f.equipDevice(d)
			}
			d.record = schemetest.Must(meter.GenerateIdentity(d.openStorage(), f.deployment.Root.ComputeID(), f.random))
			d.member.Key, d.member.EpochKey = d.record.Key, d.record.EpochKey
			f.startDevice(d)
		} else {
			d.colluderKey, d.colluderIdentity = f.generateKey(), f.generateKey()
			d.member.Key, d.member.EpochKey = d.colluderIdentity.Public(), d.colluderKey.Public()
		}
		members = append(members, d.member)
	}
	return members
}

// newDevice adds a device that has no keys yet.
func (f *fixture) newDevice() *device {
	d := &device{
		member:  roster.Member{ID: fmt.Sprint("m", len(f.devices))},
		storage: &faultyStorage{remainingCommitCount: math.MaxInt}, offsets: map[wire.Header][]byte{},
	}
	f.devices = append(f.devices, d)
	return d
}

// startDevice connects an honest device to a home and to the fog.
func (f *fixture) startDevice(d *device) {
	d.wh, d.duration = 1e5+int64(f.random.Uint64()%1e5), f.deployment.Timing.Interval
	d.linkKey = wire.DeriveLinkKey(schemetest.Must(f.fogKey.Agree(d.member.Key)), f.deployment.ID, d.member.Key,
		f.fogKey.Public())
	f.bootMeter(d, homeNeighborhood)
}

func (f *fixture) bootMeter(d *device, neighborhood uint32) {
	d.storage.remainingCommitCount = math.MaxInt
	config := meter.Config{
		Deployment: f.deployment, Route: f.signRoute(neighborhood), Storage: d.openStorage(), Random: f.random,
	}
	if f.schemeID == scheme.Paillier {
		config.Hook.Accelerator = new(accelerator.Neighborhood) // The same reports, in a thirtieth of the time.
	}
	d.meter = schemetest.Must(meter.New(config))
}

func (f *fixture) rebootMeters(neighborhood uint32) {
	for _, d := range f.listHonestDevices() {
		f.bootMeter(d, neighborhood)
	}
}

// callMeter keeps what the meter sends, and answers its requests for the time at once.
// An error is a refusal, not a test failure.
func (f *fixture) callMeter(d *device, call func(*meter.Output) error) {
	var out meter.Output
	_ = call(&out)
	for _, datagram := range out.Datagrams {
		header, body, _ := wire.Split(datagram.Data)
		_, isClockNotice := rostersync.ParseClockNotice(body)
		switch {
		case header.Type == wire.TypeSyncRequest && rostersync.IsTimeRequest(body):
			header.Type = wire.TypeSyncReply
			times := rostersync.Times{Center: cmp.Or(f.statedTime, f.now.Wall)}
			defer f.sendDatagram(d, header, rostersync.MakeTimeReply(body, times))
			continue
		case header.Type == wire.TypeSyncRequest && isClockNotice:
			continue
		case header.Type == wire.TypeOffsets:
			header.Slot = 0
			d.offsets[header] = schemetest.Must(wire.ParseOffsets(body)).Payload
		}
		d.outbox = append(d.outbox, datagram)
	}
}

// recordReading states the time that confirms interval, so the label gate stops no attack.
func (f *fixture) recordReading(d *device, interval uint32) {
	f.statedTime = f.deployment.Timing.CloseTime(interval)
	f.recordUnconfirmedReading(d, interval)
	f.statedTime = time.Time{}
}

func (f *fixture) recordUnconfirmedReading(d *device, interval uint32) {
	reading := meter.Reading{
		Interval: interval, Wh: d.wh, Varh: d.varh, Duration: d.duration, Outage: d.outage, ClosedAt: f.now.Monotonic,
	}
	f.callMeter(d, func(out *meter.Output) error {
		return errors.Join(d.meter.Record(f.now, reading, out), d.meter.Tick(f.now, out))
	})
}

// takeMessage removes the newest matching datagram, and returns its body or nil.
func (d *device) takeMessage(datagramType wire.Type, neighborhood uint32) []byte {
	for index, datagram := range slices.Backward(d.outbox) {
		if header, body, _ := wire.Split(datagram.Data); header.Type == datagramType &&
			header.Neighborhood == neighborhood {
			d.outbox = slices.Delete(d.outbox, index, index+1)
			return body
		}
	}
	return nil
}

func (f *fixture) makeSpec(members []roster.Member) roster.Spec {
	return roster.Spec{
		Neighborhood: homeNeighborhood, NeighborhoodID: "n", Epoch: 1, Version: 1, Scheme: f.schemeID,
		FirstInterval: firstInterval, ExpiryInterval: firstInterval + 45*96, Members: members,
	}
}

// buildRoster uses a fixed seed, so equal members give an equal committee.
func buildRoster(spec roster.Spec) *roster.Roster {
	return schemetest.Must(roster.New(spec, rand.NewChaCha8([32]byte{})))
}

// startEpoch has the authority sign spec, and delivers the roster.
func (f *fixture) startEpoch(spec roster.Spec) *epoch {
	return f.signRoster(buildRoster(spec), f.authorityKey).deliverRoster()
}

func (f *fixture) startNeighborhood() *epoch {
	return f.startEpoch(f.makeSpec(f.addDevices(meterCount-colluderCount, colluderCount)))
}
