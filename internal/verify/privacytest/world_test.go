package privacytest

import (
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
	"fogsum.example/fogsum/internal/protocol/wire"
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

// world is a deployment. Only authorityKey and the honest devices are outside
// the operator's control.
type world struct {
	t          *testing.T
	schemeID   scheme.ID
	random     *rand.ChaCha8
	deployment *deployment.Deployment
	now        meter.Time
	devices    []*device

	authorityKey, centerSigningKey ed25519.PrivateKey
	centerKey, fogKey              *keys.Private
}

// device is a real meter or, if colluderKey is set, a key that the operator has.
type device struct {
	member      roster.Member
	colluderKey *keys.Private

	meter   *meter.Meter
	storage *faultyStorage
	// wh and duration are the result of the next measurement.
	wh       int64
	duration time.Duration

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
}

func (s *faultyStorage) Commit(changes ...meter.Entry) error {
	if s.remainingCommitCount == 0 {
		return errPowerFailed
	}
	s.remainingCommitCount--
	return s.MemoryStorage.Commit(changes...)
}

func newWorld(t *testing.T, id scheme.ID) *world {
	w := &world{t: t, schemeID: id, random: rand.NewChaCha8([32]byte{byte(id)})}
	w.centerKey, w.fogKey = w.generateKey(), w.generateKey()
	w.authorityKey, w.centerSigningKey = ed25519.NewKeyFromSeed(w.generateKey().Bytes()),
		ed25519.NewKeyFromSeed(w.generateKey().Bytes())
	modulus, _ := schemetest.PaillierKeys()
	w.deployment = &deployment.Deployment{
		FormatVersion:      deployment.FormatVersion,
		ID:                 make([]byte, deployment.IDSize),
		Timing:             deployment.DefaultTiming(),
		AuthorityKey:       deployment.Hex(w.authorityKey[ed25519.SeedSize:]),
		CenterSigningKey:   deployment.Hex(w.centerSigningKey[ed25519.SeedSize:]),
		CenterAgreementKey: w.centerKey.Public(),
		CenterPaillierKey:  modulus,
	}
	w.setClock(targetInterval)
	return w
}

func (w *world) requireNoError(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) generateKey() *keys.Private { return schemetest.Must(keys.Generate(w.random)) }

// setClock steps every meter's wall clock to the close of interval.
func (w *world) setClock(interval uint32) { w.now.Wall = w.deployment.Timing.CloseTime(interval) }

func (w *world) getVictim() *device { return w.devices[victimSlot] }

func (w *world) listHonestDevices() []*device {
	return slices.DeleteFunc(slices.Clone(w.devices), func(d *device) bool { return d.colluderKey != nil })
}

// addDevices starts honestCount real meters, then adds colludingCount keys.
func (w *world) addDevices(honestCount, colludingCount int) (members []roster.Member) {
	for index := range honestCount + colludingCount {
		d := &device{member: roster.Member{ID: fmt.Sprint("m", len(w.devices))}}
		if index < honestCount {
			d.storage, d.offsets = &faultyStorage{remainingCommitCount: 1}, map[wire.Header][]byte{}
			d.wh, d.duration = 1+int64(w.random.Uint64()%1e6), w.deployment.Timing.Interval
			d.member.Key = schemetest.Must(meter.GenerateKey(d.storage, w.random))
			d.linkKey = wire.DeriveLinkKey(schemetest.Must(w.fogKey.Agree(d.member.Key)), w.deployment.ID, d.member.Key,
				w.fogKey.Public())
			w.bootMeter(d, homeNeighborhood)
		} else {
			d.colluderKey = w.generateKey()
			d.member.Key = d.colluderKey.Public()
		}
		d.member.EpochKey = d.member.Key
		w.devices, members = append(w.devices, d), append(members, d.member)
	}
	return members
}

func (w *world) bootMeter(d *device, neighborhood uint32) {
	d.storage.remainingCommitCount = math.MaxInt
	d.meter = schemetest.Must(meter.New(meter.Config{
		Deployment: w.deployment, Route: w.signRoute(neighborhood), Storage: d.storage, Random: w.random,
	}))
}

func (w *world) rebootMeters(neighborhood uint32) {
	for _, d := range w.listHonestDevices() {
		w.bootMeter(d, neighborhood)
	}
}

// callMeter keeps what the meter sends. An error is a refusal, not a test failure.
func (w *world) callMeter(d *device, call func(*meter.Output) error) {
	var out meter.Output
	_ = call(&out)
	d.outbox = append(d.outbox, out.Datagrams...)
	for _, datagram := range out.Datagrams {
		if header, body, _ := wire.Split(datagram.Data); header.Type == wire.TypeOffsets {
			header.Slot = 0
			d.offsets[header] = schemetest.Must(wire.ParseOffsets(body)).Payload
		}
	}
}

func (w *world) recordReading(d *device, interval uint32) {
	reading := meter.Reading{Interval: interval, Wh: d.wh, Duration: d.duration}
	w.callMeter(d, func(out *meter.Output) error {
		return errors.Join(d.meter.Record(w.now, reading, out), d.meter.Tick(w.now, out))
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

func (w *world) makeSpec(members []roster.Member) roster.Spec {
	return roster.Spec{
		Neighborhood: homeNeighborhood, NeighborhoodID: "n", Epoch: 1, Version: 1, Scheme: w.schemeID,
		FirstInterval: firstInterval, ExpiryInterval: firstInterval + 10_000, Members: members,
	}
}

// buildRoster uses a fixed seed, so equal members give an equal committee.
func buildRoster(spec roster.Spec) *roster.Roster {
	return schemetest.Must(roster.New(spec, rand.NewChaCha8([32]byte{})))
}

// startEpoch has the authority sign spec, and delivers the roster.
func (w *world) startEpoch(spec roster.Spec) *epoch {
	return w.signRoster(buildRoster(spec), w.authorityKey).deliverRoster()
}

func (w *world) startNeighborhood() *epoch {
	return w.startEpoch(w.makeSpec(w.addDevices(meterCount-colluderCount, colluderCount)))
}
