package authority_test

// Real meters in virtual time, and a stub of the fog that connects them to a real center.

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/center/service"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme/schemes"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/identity"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter"
)

// maxExchangeCount exceeds the datagrams of any sync.
const maxExchangeCount = 2000

// liveFleet is a sequence whose epoch keys come from real meters.
type liveFleet struct {
	*sequence
	start   time.Time
	entropy *rand.ChaCha8
	cache   *meter.Cache
	meters  []*liveMeter
	// reportSize is the same in every epoch.
	reportSize int
	// served caches the center's configurations by neighborhood number.
	served map[uint32]*servedNeighborhood
	// placeholderSeeds has the epochs that the review has announced as having no total.
	placeholderSeeds map[roster.Seed]bool
}

type servedNeighborhood struct {
	*rostersync.Server
	route     []byte
	schedule  roster.Schedule
	isLocated map[*liveMeter]bool
}

type liveMeter struct {
	// Meter is nil until a roster at the center lists it, and while it has no power.
	*meter.Meter
	id      string
	key     keys.Public
	storage meter.Storage
	route   []byte
	// deployment is the file of the meter's first start, or a later one.
	deployment *meter.Deployment
	linkKeys   map[uint32]*keys.Symmetric
	now        time.Time
	isDark     bool
	// includedInterval is the last interval for which the fog has accepted a report.
	includedInterval uint32
	lastRefusal      error
}

func newLiveFleet(t *testing.T, seed uint64) *liveFleet {
	l := &liveFleet{
		sequence: newEmptySequence(t, seed), entropy: rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}),
		cache: meter.NewCache(), placeholderSeeds: map[roster.Seed]bool{},
	}
	l.start, l.fleet.FetchEpochKeys = l.now, l.fetchEpochKeys
	return l
}

// addMeter manufactures the meter that fixture.planChanges enrolls for the row "add,ID".
func (l *liveFleet) addMeter(id string) {
	key := deriveKey("add", id)
	m := &liveMeter{
		id: id, key: key.Public(), storage: meter.NewMemoryStorage(), linkKeys: map[uint32]*keys.Symmetric{},
	}
	schemetest.Must(meter.GenerateIdentity(m.storage, l.fleet.Deployment.Root.ComputeID(),
		bytes.NewReader(slices.Concat(key.Bytes(), deriveKey(m.key).Bytes()))))
	l.meters = append(l.meters, m)
}

// replaceCenterKeys restarts the center with new keys.
func (l *liveFleet) replaceCenterKeys() {
	d, previous, secrets := new(*l.fleet.Deployment), l.fleet.Deployment.GetCenterKeys(), l.center.Secrets
	secrets.Previous = append(slices.Clone(secrets.Previous), config.CenterSecrets{
		Agreement: secrets.Agreement, Signing: secrets.Signing, Paillier: secrets.Paillier,
	})
	secrets.Agreement = deriveKey("agreement", previous.Serial)
	secrets.Signing = ed25519.NewKeyFromSeed(deriveKey("signing", previous.Serial).Bytes())
	d.PreviousCenterKeys = append(slices.Clone(d.PreviousCenterKeys), deployment.PreviousCenterKeys{
		SigningKey: previous.Signing, AgreementKey: previous.Agreement, PaillierKey: d.CenterPaillierKey,
	})
	d.CenterAgreementKey, d.CenterSigningKey = secrets.Agreement.Public(), []byte(secrets.Signing[ed25519.SeedSize:])
	l.fleet.Deployment, l.center.Deployment, l.center.Secrets = d, d, secrets
	l.center.Service = service.New(service.Config{Deployment: d, Secrets: secrets})
	l.requireSuccess(l.center.Ledger().Reload(l.center.Store))
}

func (l *liveFleet) fetchEpochKeys(neighborhoods []uint32) (map[keys.Public]identity.EpochKey, error) {
	uploaded := map[keys.Public]identity.EpochKey{}
	for _, number := range neighborhoods {
		for _, upload := range schemetest.Must(l.center.ListEpochKeys(l.center.Store, number)) {
			uploaded[keys.Public(upload.MeterKey)] = schemetest.Must(identity.ParseEpochKey(upload.SignedKey))
		}
	}
	return uploaded, nil
}

// runOperation asks for no assignment, whose signatures would take most of the test's time.
func (l *liveFleet) runOperation(number uint32, kind proto.Message) *rpc.Result {
	request := l.center.NewRequest(0, number, kind)
	request.AssignmentVersion = math.MaxUint64
	return schemetest.Must(l.center.Exchange(0, request)).Results[0]
}

func (l *liveFleet) getServed(number uint32) *servedNeighborhood {
	if l.served[number] == nil {
		stored := centertest.RequireOK(l.runOperation(number, &rpc.GetConfig{})).Config
		served := &servedNeighborhood{route: stored.Route, isLocated: map[*liveMeter]bool{}}
		var epochs []rostersync.Epoch
		for _, epoch := range stored.Epochs {
			r := schemetest.Must(roster.Parse(epoch.Roster))
			served.schedule = append(served.schedule, r)
			epochs = append(epochs, rostersync.Epoch{Roster: r, Grants: epoch.Grants, NextKeySlots: epoch.NextKeySlots})
		}
		served.Server = schemetest.Must(rostersync.NewServer(l.fleet.Deployment, stored.Route, epochs))
		l.served[number] = served
	}
	return l.served[number]
}

// respondToSync returns nil for a request that has no reply.
func (l *liveFleet) respondToSync(m *liveMeter, number uint32, body []byte) []byte {
	server := l.getServed(number)
	switch _, isClockNotice := rostersync.ParseClockNotice(body); {
	case isClockNotice:
		return nil
	case rostersync.IsTimeRequest(body):
		return rostersync.MakeTimeReply(body, rostersync.Times{Center: m.now})
	case rostersync.GetUploadedKey(body) != nil:
		version := l.center.GetGroup(number).ConfigVersion
		result := l.runOperation(number,
			&rpc.StoreEpochKey{MeterKey: m.key[:], SignedKey: rostersync.GetUploadedKey(body)})
		if l.center.GetGroup(number).ConfigVersion != version {
			delete(l.served, number)
		}
		return server.RespondToUpload(m.key, body, result.Code == rpc.Code_CODE_OK)
	case rostersync.IsManifestRequest(body):
		if !server.isLocated[m] {
			server.isLocated[m] = true
			server.SetForward(m.key, l.runOperation(number, &rpc.LocateMeter{MeterKey: m.key[:]}).Route)
		}
	}
	return schemetest.Must(server.Respond(m.key, body))
}

// acceptReport includes a report only in the slot that the center's roster has for its meter and interval.
func (l *liveFleet) acceptReport(m *liveMeter, header wire.Header, interval uint32) wire.Status {
	r, slot := l.getServed(header.Neighborhood).schedule.FindRoster(interval), int(header.Slot)
	if r == nil || r.Epoch != header.Epoch || !r.IsEnrolled(slot, interval) || r.Members[slot].Key != m.key ||
		!r.CanReport(slot) {
		return wire.StatusWrongEpoch
	}
	m.includedInterval = max(m.includedInterval, interval)
	return wire.StatusIncluded
}

// listAcks returns the acks for a datagram that is no sync request. Every total is final as soon as it has a report.
func (l *liveFleet) listAcks(m *liveMeter, header wire.Header, body []byte) (acks []wire.Ack) {
	var reports []wire.Report
	switch header.Type {
	case wire.TypeOffsets:
		return []wire.Ack{{Status: wire.StatusOffsetsStored}}
	case wire.TypePoll:
		return []wire.Ack{{Interval: schemetest.Must(wire.ParsePoll(body)).Interval, Status: wire.StatusPending}}
	case wire.TypeReport:
		reports = append(reports, schemetest.Must(wire.ParseReport(body)))
	case wire.TypeAnswer:
		answer := schemetest.Must(wire.ParseAnswer(body, l.reportSize))
		if reports = answer.Reports; len(reports) == 0 && answer.NoSupply.Count > 0 {
			return []wire.Ack{{Interval: answer.Interval, Status: wire.StatusStatementStored}}
		}
	default:
	}
	for _, report := range reports {
		acks = append(acks, wire.Ack{Interval: report.Interval, Status: l.acceptReport(m, header, report.Interval)})
	}
	return acks
}

// replyToDatagram gives m the fog's replies.
func (l *liveFleet) replyToDatagram(m *liveMeter, datagram meter.Datagram, out *meter.Output) {
	if m.linkKeys[datagram.Node] == nil {
		fogKey := centertest.DeriveKey(fmt.Sprint("fog", datagram.Node))
		m.linkKeys[datagram.Node] = new(wire.DeriveLinkKey(schemetest.Must(fogKey.Agree(m.key)),
			l.fleet.Deployment.ID, m.key, fogKey.Public()))
	}
	header, body, _ := wire.Split(datagram.Data)
	sendReply := func(header wire.Header, replyType wire.Type, body []byte) {
		header.Type = replyType
		l.requireSuccess(m.Receive(l.getTime(m),
			wire.AppendTag(append(wire.AppendHeader(nil, header), body...), m.linkKeys[datagram.Node]), out))
	}
	if header.Type == wire.TypeSyncRequest {
		if reply := l.respondToSync(m, header.Neighborhood, body); reply != nil {
			sendReply(header.ConfirmCapabilities(), wire.TypeSyncReply, reply)
		}
		return
	}
	for _, ack := range l.listAcks(m, header, body) {
		ack.Generation, ack.RoundTime, ack.SendDelay = l.getServed(header.Neighborhood).Generation(), 2, 5
		sendReply(header, wire.TypeAck, ack.Append(nil))
	}
}

func (l *liveFleet) getTime(m *liveMeter) meter.Time {
	return meter.Time{Wall: m.now, Monotonic: m.now.Sub(l.start)}
}

// runMeter calls m at each wake-up until end, after it has delivered the datagrams in out. Replies take no time.
func (l *liveFleet) runMeter(m *liveMeter, end time.Time, out *meter.Output) {
	for {
		l.requireSuccess(m.Tick(l.getTime(m), out))
		for count := 0; len(out.Datagrams) > 0; count++ {
			if count > maxExchangeCount {
				l.Fatalf("meter %s has sent %d datagrams without a pause", m.id, count)
			}
			datagram := out.Datagrams[0]
			out.Datagrams = out.Datagrams[1:]
			l.replyToDatagram(m, datagram, out)
		}
		for _, event := range out.Events {
			if event.Kind == meter.EventRefused {
				m.lastRefusal = fmt.Errorf("at interval %d: %w", l.fleet.Deployment.Timing.IntervalAt(m.now), event.Err)
			}
		}
		out.Reset()
		wakeup, isSet := m.NextWakeup()
		if m.now = l.start.Add(wakeup); !isSet || m.now.After(end) {
			m.now = end
			return
		}
	}
}

// findEnrollment returns the roster that enrolls m for interval, or nil.
func (l *liveFleet) findEnrollment(m *liveMeter, interval uint32) *roster.Roster {
	for _, id := range l.listNeighborhoodIDs() {
		schedule := l.findSchedule(id)
		if r := schedule.FindRoster(interval); r != nil && r.Covers(interval) &&
			slices.ContainsFunc(schedule.ListMembers(interval), func(e roster.Member) bool { return e.Key == m.key }) {
			return r
		}
	}
	return nil
}

// startMeter starts m, unless it is dark or has no route. Its route is that of the first neighborhood that lists it.
func (l *liveFleet) startMeter(m *liveMeter) {
	route := m.route
	for _, r := range l.fleet.Rosters {
		if route == nil && slices.ContainsFunc(r.ListRemainingMembers(), func(e roster.Member) bool {
			return e.Key == m.key
		}) {
			route = l.getServed(r.Neighborhood).route
		}
	}
	if m.isDark {
		m.Meter = nil
	} else if m.Meter == nil && route != nil {
		if m.route, m.now = route, l.now; m.deployment == nil || l.random.IntN(2) == 0 {
			m.deployment = l.fleet.Deployment
		}
		m.Meter = schemetest.Must(meter.New(meter.Config{
			Deployment: m.deployment, Route: route, Storage: m.storage, Random: l.entropy, Cache: l.cache,
			Timeline: meter.Timeline{ID: 1},
		}))
	}
}

// requireTotals has every running meter record the open interval, and fails the test unless the fog then gets the
// report of each one that the center's rosters enroll.
func (l *liveFleet) requireTotals() {
	l.Helper()
	timing := l.fleet.Deployment.Timing
	interval := timing.IntervalAt(l.now)
	for l.center.Now, l.served = l.now, map[uint32]*servedNeighborhood{}; l.center.ExpireIntervals() > 0; {
		continue
	}
	if l.readCenter(); l.reportSize == 0 {
		params := l.fleet.Rosters[0].SchemeParams(l.fleet.Deployment)
		l.reportSize = schemetest.Must(schemes.NewEpoch(params)).Sizes().Report
	}
	end := timing.CloseTime(interval + 3)
	for _, m := range l.meters {
		if l.startMeter(m); m.Meter == nil {
			continue
		}
		out := &meter.Output{}
		l.runMeter(m, timing.CloseTime(interval), out)
		l.requireSuccess(m.Record(l.getTime(m), meter.Reading{Interval: interval, Duration: timing.Interval}, out))
		l.runMeter(m, end, out)
		l.requireSuccess(m.CheckInvariants())
		if r := l.findEnrollment(m, interval); r != nil && m.includedInterval != interval &&
			!l.placeholderSeeds[r.Seed] {
			l.Fatalf("epoch %d of %s lacks meter %s in interval %d; its last refusal is %v",
				r.Epoch, r.NeighborhoodID, m.id, interval, m.lastRefusal)
		}
	}
	l.now = end
}

// runFor is requireTotals now, after an hour, after a day, and then every five days until duration has passed.
func (l *liveFleet) runFor(duration time.Duration) {
	l.Helper()
	end := l.now.Add(duration)
	for step := time.Hour; ; step = min(24*step, 5*day) {
		if l.requireTotals(); !l.now.Before(end) {
			return
		}
		l.now = l.now.Add(min(step, end.Sub(l.now)))
	}
}
