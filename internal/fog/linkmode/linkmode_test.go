package linkmode_test

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/fog/link"
	"fogsum.example/fogsum/internal/fog/linkmode"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/wire"
)

var timing = deployment.DefaultTiming()

// fakeMesh implements the one method of linkmode.Mesh that these tests need. The scripts of package collection cover
// the waits of totals.
type fakeMesh struct {
	linkmode.Mesh
	now time.Duration
}

func (m *fakeMesh) GetTime() time.Duration { return m.now }

func TestOnlyADirectMeshDefersMeters(t *testing.T) {
	load := linkmode.Load{MeterCount: 400, Rate: 13, HasQueued: true}
	p := linkmode.NewPolicy(linkmode.Config{Timing: timing}, &fakeMesh{})
	for _, hasHeads := range []bool{false, true, false} {
		p.SetHasHeads(hasHeads)
		if delay := p.GetSendDelay(load, linkmode.Sender{}); (delay > timing.Burst()) == hasHeads {
			t.Errorf("hasHeads=%t gives a send delay of %s, expected a deferral only without heads", hasHeads, delay)
		}
	}
}

// A faulty meter can claim to be a head.
func TestHeadsDoNotChangeTheModeBehindANAT(t *testing.T) {
	p := linkmode.NewPolicy(linkmode.Config{Timing: timing, HasNAT: true}, &fakeMesh{})
	if p.SetHasHeads(true); !p.NeedsBinding() || p.GetCollectorPrefix(netip.MustParseAddr("10.1.2.3")).IsValid() {
		t.Errorf("the mode is %T, expected NAT", p.Mode)
	}
}

func TestMetersStayReachableUntilTheyHaveTheNATSetting(t *testing.T) {
	mesh := &fakeMesh{}
	p := linkmode.NewPolicy(linkmode.Config{Timing: timing, HasNAT: true, NATSetAt: time.Hour}, mesh)
	for age, expected := range map[time.Duration]bool{0: true, 46 * time.Minute: true, 48 * time.Minute: false} {
		if mesh.now = time.Hour + age; p.IsReachable(0) != expected || !p.IsReachable(mesh.now-time.Second) {
			t.Errorf("%s after the setting, IsReachable(0) is %t, expected %t", age, p.IsReachable(0), expected)
		}
	}
}

func TestOneMeterIsNoEvidenceOfARenumberingOrOfLongRetries(t *testing.T) {
	p, faulty := linkmode.NewPolicy(linkmode.Config{Timing: timing}, &fakeMesh{}), link.Meter{Epoch: 1}
	other := link.Meter{Epoch: 1, Slot: 1}
	for range linkmode.MaxMoveCount {
		p.Retries.AddMove(faulty, time.Second)
		p.Retries.AddDelay(faulty, time.Hour)
	}
	if p.Retries.AddDelay(other, time.Minute); p.MayMissRequests(0) || p.Retries.GetStatedPeriod() != time.Minute {
		t.Errorf("MayMissRequests is %t and the period %s, expected false and 1m",
			p.MayMissRequests(0), p.Retries.GetStatedPeriod())
	}
	if p.Retries.AddMove(other, time.Second); !p.MayMissRequests(0) {
		t.Error("MayMissRequests is false after the moves of two meters")
	}
}

// The link loses, repeats and reorders the bundles of a correct head.
func TestHeadFetchesEveryReport(t *testing.T) {
	for seed := range uint64(200) {
		random, h := rand.New(rand.NewPCG(seed, 1)), &linkmode.Head{}
		isFetched := make([]bool, 2+random.IntN(100))
		var inFlight []linkmode.Bundle
		for hasAnswered := false; !hasAnswered || h.HasEntries(); {
			cursor := int(h.GetCursor())
			end := min(cursor+h.StartRequest(random.IntN(2) == 0)*wire.MaxBundleCount, len(isFetched))
			for start := cursor; start < end; start += wire.MaxBundleCount {
				inFlight = append(inFlight, linkmode.Bundle{
					IsRequested: start == cursor, HasNewEntry: true, Cursor: uint16(start),
					HeldCount: uint16(len(isFetched)), Count: uint16(min(len(isFetched)-start, wire.MaxBundleCount)),
				})
			}
			bundle := inFlight[random.IntN(len(inFlight))]
			isAccepted, _ := h.HandleBundle(bundle)
			hasAnswered = hasAnswered || isAccepted
			for index := range bundle.Count {
				isFetched[bundle.Cursor+index] = true
			}
			if err := h.CheckInvariants(); err != nil {
				t.Fatal(err)
			}
		}
		for index, found := range isFetched {
			if !found {
				t.Fatalf("seed %d: the fetch has ended without report %d of %d", seed, index, len(isFetched))
			}
		}
	}
}
