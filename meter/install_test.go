package meter_test

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/trust"
	"fogsum.example/fogsum/meter"
)

func (d *device) hasRefused(reason string) bool {
	return slices.ContainsFunc(d.events, func(event meter.Event) bool {
		return event.Kind == meter.EventRefused && strings.Contains(event.Err.Error(), reason)
	})
}

func TestInvalidRostersAreRefused(t *testing.T) {
	for reason, makeRoster := range map[string]func(*group, roster.Spec) *roster.Roster{
		"signature is not valid": func(g *group, spec roster.Spec) *roster.Roster {
			r := requireValue(roster.New(spec, g.network.entropy))
			forger := g.network.authority
			forger.Key = g.network.signingKey
			requireNoError(r.Sign(g.network.deployment, forger))
			return r
		},
		"lasts longer than": func(g *group, spec roster.Spec) *roster.Roster {
			spec.ExpiryInterval++
			return g.signRoster(roster.New(spec, g.network.entropy))
		},
		"committee changed": func(g *group, spec roster.Spec) *roster.Roster {
			spec.Epoch, spec.FirstInterval, spec.ExpiryInterval = 1, firstInterval, spec.ExpiryInterval-1
			return g.signRoster(roster.New(spec, g.network.entropy))
		},
		"membership proof": func(g *group, spec roster.Spec) *roster.Roster {
			r := g.signRoster(roster.New(spec, g.network.entropy))
			r.Members[5].Key = g.fogKeys[0].Public()
			return r
		},
		"peers hash": func(g *group, spec roster.Spec) *roster.Roster {
			r := g.signRoster(roster.New(spec, g.network.entropy))
			slices.Reverse(r.Committee)
			return r
		},
		"members do not match": func(g *group, _ roster.Spec) *roster.Roster {
			r := requireValue(g.getLatestRoster().Amend(roster.Amendment{Interval: firstInterval + 1}))
			for slot := range makeSet(len(r.Members), r.Committee...).All() {
				r.Members[slot].EpochKey = g.fogKeys[0].Public()
			}
			return g.signRoster(r, nil)
		},
	} {
		t.Run(reason, func(t *testing.T) {
			n := newNetwork(t)
			g := n.addGroup(scheme.ElGamal, n.addDevices(65))
			valid := g.getLatestRoster()
			d := n.devices[valid.Committee[0]]
			d.startMeter()
			n.runUntil(firstInterval+2, 0)
			for _, d := range n.devices {
				d.nextKey = requireValue(meter.LoadEnrollmentRecord(d.storage)).EpochKey
			}
			g.serveRosters(makeRoster(g, g.makeSpec(scheme.ElGamal, firstInterval+1, n.devices)))
			// No report request is sent, because it would confirm the epoch that the meter already has.
			n.runUntil(firstInterval+3, 0)
			requireNoError(d.recordReading(d.makeReading(firstInterval + 3)))
			n.runFor(n.timing.Cutoff)
			if !d.hasRefused(reason) || d.PendingCount() != 1 {
				t.Fatalf("events are %v, expected a refusal and a pending reading", d.events)
			}
			g.serveRosters(valid)
			n.runFor(time.Minute)
			if len(d.listEvents(meter.EventAcked)) != 1 {
				t.Error("the meter did not report once the valid roster was served again")
			}
		})
	}
}

func TestExpiredRosterIsRefusedAfterTheClockIsSetBack(t *testing.T) {
	n := newNetwork(t)
	g := n.startGroup(scheme.ElGamal, 5)
	n.runInterval(firstInterval + 9)
	spec := g.makeSpec(scheme.ElGamal, firstInterval+1, n.devices)
	spec.ExpiryInterval = firstInterval + 5
	g.serveRosters(g.signRoster(roster.New(spec, n.entropy)))
	n.devices[0].skew = -8 * n.timing.Interval
	if g.requestShare(g.getLatestRoster(), 0, firstInterval+1, makeSet(5)) != nil ||
		!n.devices[0].hasRefused("has expired") {
		t.Errorf("events are %v, expected the roster to be refused as expired", n.devices[0].events)
	}
}

func TestOlderRosterIsNeverAcceptedAgain(t *testing.T) {
	n := newNetwork(t)
	g := n.startGroup(scheme.ElGamal, 20)
	original, removed := g.getLatestRoster(), n.devices[0]
	g.amendRoster(roster.Amendment{Interval: firstInterval + 3, Remove: []string{removed.id}})
	n.runInterval(firstInterval)
	n.runInterval(firstInterval + 1)
	g.serveRosters(original)
	removed.startMeter()
	n.runInterval(firstInterval + 3)
	if g.reports[messageID{removed, firstInterval + 3}] != nil ||
		g.requestShare(original, 1, firstInterval+3, makeSet(20)) != nil {
		t.Error("a meter acted on the roster version before the removal")
	}
}

func TestNewRefusesAnInvalidConfiguration(t *testing.T) {
	n := newNetwork(t)
	g := n.startGroup(scheme.ElGamal, 1)
	used, unused := n.devices[0].storage, n.addDevices(1)[0].storage
	shortened := *n.deployment
	shortened.Timing.Interval = time.Second
	forgedRoute := slices.Clone(g.route)
	forgedRoute[20] ^= 1
	for expected, config := range map[string]meter.Config{
		"needs Deployment":               {Storage: used},
		"no private key":                 {Deployment: n.deployment, Route: g.route, Storage: meter.NewMemoryStorage()},
		"needs its neighborhood's route": {Deployment: n.deployment, Storage: unused},
		"signature is not valid": {
			Deployment: n.deployment, Route: forgedRoute, Storage: unused, Cache: n.cache,
		},
		"timing.interval differs": {Deployment: &shortened, Storage: used},
	} {
		if _, err := meter.New(config); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
	}
}

func TestKeyIsNeverReplacedAndIsErasedByRetire(t *testing.T) {
	n := newNetwork(t)
	n.startGroup(scheme.ElGamal, 1)
	d := n.devices[0]
	if _, err := meter.GenerateIdentity(d.storage, meter.RootID{}, nil); err == nil ||
		requireValue(meter.LoadPublicKey(d.storage)) != d.key {
		t.Errorf("GenerateIdentity on a used storage gave error %v, expected a refusal", err)
	}
	requireNoError(d.Retire())
	if err := d.recordReading(d.makeReading(firstInterval)); !errors.Is(err, meter.ErrNoKey) ||
		sumStoredBytes(d.storage) != 0 {
		t.Errorf("after Retire, the error is %v with %d stored bytes, expected ErrNoKey and 0",
			err, sumStoredBytes(d.storage))
	}
}

func TestMeterThatPinsTheSuccessorRootTrustsNoOther(t *testing.T) {
	n := newNetwork(t)
	successor, signer := trust.SelfCertify(n.signingKey)
	signer.Certificate.Succession = &trust.Succession{Root: successor}
	for _, key := range []ed25519.PrivateKey{n.authority.Key, signer.Key} {
		requireNoError(signer.Certificate.Sign(n.deployment.Root, key))
	}
	d := n.addDevices(1)[0]
	requireNoError(meter.EraseState(d.storage))
	record := requireValue(meter.GenerateIdentity(d.storage, successor.ComputeID(), n.entropy))
	d.key, d.nextKey = record.Key, record.EpochKey
	g := n.addGroup(scheme.ElGamal, n.devices)
	config := meter.Config{Deployment: n.deployment, Route: g.route, Storage: d.storage}
	if _, err := meter.New(config); !errors.Is(err, meter.ErrWrongRoot) {
		t.Errorf("error is %v, expected ErrWrongRoot while the deployment file names no successor", err)
	}
	n.deployment.SuccessorRootID = successor.ComputeID()
	d.startMeter()
	if n.runFor(n.timing.Interval); d.IsSetUp() || !d.hasRefused("not issued by the successor root") {
		t.Errorf("events are %v, expected the first root's roster to be refused", d.events)
	}
	n.authority = signer
	g.amendRoster(roster.Amendment{})
	d.startMeter()
	if n.runFor(n.timing.Interval); !d.IsSetUp() {
		t.Errorf("events are %v, expected the successor's roster to be installed", d.events)
	}
}
