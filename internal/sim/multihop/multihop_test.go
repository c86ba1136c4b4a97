package multihop

import (
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/sim/events"
)

const reportSize = 57

func newTestMesh(config Config, seed uint64) (*Mesh, *events.Loop) {
	loop := &events.Loop{}
	config.BitsPerSecond = 150_000
	return New(config, loop, seed), loop
}

func (m *Mesh) countHops(meter int) int { return len(m.findSourceRoute(m.nodes[meter])) }

// measurePing returns the round trip from the root, or 0 if there is no reply within 10 s.
func (m *Mesh) measurePing(loop *events.Loop, meter int) (roundTrip time.Duration) {
	start := loop.Now()
	m.SendDown(meter, 50, func() { m.SendUp(meter, 50, func() { roundTrip = loop.Now() - start }) })
	loop.RunUntil(start + 10*time.Second)
	return roundTrip
}

func TestTreeAndRoundTripsOfAnIdleMesh(t *testing.T) {
	const meterCount = 2000
	m, loop := newTestMesh(Config{MeterCount: meterCount}, 1)
	var meterCounts [8]int
	var roundTripSums [8]time.Duration
	for meter := 1; meter <= meterCount; meter++ {
		roundTrip, hopCount := m.measurePing(loop, meter), m.countHops(meter)
		if roundTrip == 0 {
			t.Fatalf("meter %d does not answer", meter)
		}
		meterCounts[hopCount]++
		roundTripSums[hopCount] += roundTrip
	}
	if meterCounts[1] < 120 || meterCounts[1] > 170 || meterCounts[6] == 0 {
		t.Fatalf("the meters by hop count are %v, expected about 145 at 1 hop, and 6 hops", meterCounts)
	}
	perHop := (roundTripSums[5]/time.Duration(meterCounts[5]) - roundTripSums[1]/time.Duration(meterCounts[1])) / 4
	if perHop < 50*time.Millisecond || perHop > 100*time.Millisecond {
		t.Errorf("each hop adds %s to the round trip, expected 50ms to 100ms", perHop)
	}
}

func TestGoodputCollapsesAboveSaturation(t *testing.T) {
	measureGoodput := func(reportsPerSecond int) float64 {
		const seconds = 60
		m, loop := newTestMesh(Config{MeterCount: 2000, IsInterleaved: true}, 1)
		deliveredCount := 0
		for index := range seconds * reportsPerSecond {
			loop.ScheduleAt(time.Duration(index)*time.Second/time.Duration(reportsPerSecond), func() {
				m.SendUp(1+index%2000, reportSize, func() { deliveredCount++ })
			})
		}
		loop.RunUntil((seconds + 1) * time.Second)
		return float64(deliveredCount) / seconds
	}
	if light, heavy := measureGoodput(8), measureGoodput(30); light < 7.9 || heavy > 6 {
		t.Errorf("the goodput is %.1f/s at 8/s and %.1f/s at 30/s, expected at least 7.9 and at most 6", light, heavy)
	}
}

// findLeaf returns a meter at 3 hops without children.
func (m *Mesh) findLeaf() int {
	return slices.IndexFunc(m.nodes, func(n *node) bool {
		return m.countHops(int(n.number)) == 3 &&
			!slices.ContainsFunc(m.nodes, func(child *node) bool { return child.parent == n })
	})
}

func TestRepairTimeDependsOnTheOrphansTraffic(t *testing.T) {
	for _, test := range []struct {
		name     string
		isFixed  bool
		send     func(m *Mesh, meter int)
		expected durationRange
	}{
		{"idle", false, func(*Mesh, int) {}, durationRange{44 * time.Second, 423 * time.Second}},
		{"fixed", true, func(*Mesh, int) {}, durationRange{20 * time.Second, 60 * time.Second}},
		{
			"routed", false, func(m *Mesh, meter int) { m.SendUp(meter, reportSize, func() {}) },
			durationRange{3 * time.Second, 46 * time.Second},
		},
		{
			"link-local", false,
			func(m *Mesh, meter int) { m.SendToNeighbor(meter, m.GetParent(meter), 60, func() {}) },
			durationRange{44 * time.Second, 236 * time.Second},
		},
	} {
		for seed := range uint64(10) {
			m, loop := newTestMesh(Config{MeterCount: 600, HasFixedRepair: test.isFixed}, seed)
			orphan, repairTime := m.findLeaf(), time.Duration(0)
			m.config.OnParentChange = func(meter int) {
				if meter == orphan {
					repairTime = loop.Now()
				}
			}
			m.SetDark(m.GetParent(orphan), true)
			test.send(m, orphan)
			loop.RunUntil(10 * time.Minute)
			if repairTime < test.expected.minimum || repairTime > test.expected.maximum ||
				m.measurePing(loop, orphan) == 0 {
				t.Errorf("%s, seed %d: repaired after %s, expected %v and a route",
					test.name, seed, repairTime, test.expected)
			}
		}
	}
}

func TestRelayForwardsOnlyWhileItIsNotDark(t *testing.T) {
	m, loop := newTestMesh(Config{MeterCount: 600}, 1)
	leaf := m.findLeaf()
	relay, isDelivered := m.GetParent(leaf), false
	m.SendUp(relay, reportSize, func() { isDelivered = true })
	if m.SetDark(relay, true); m.measurePing(loop, leaf) != 0 {
		t.Error("a dark relay forwards")
	}
	if m.SetDark(relay, false); m.measurePing(loop, leaf) == 0 || m.GetParent(leaf) != relay {
		t.Error("a relay that has returned does not forward")
	}
	if isDelivered {
		t.Error("a frame has survived in the queue of a dark relay")
	}
}

func TestAddedMeterIsReachable(t *testing.T) {
	m, loop := newTestMesh(Config{MeterCount: 20, Radius: 3}, 1)
	for range 20 {
		if added := m.AddMeter(); m.measurePing(loop, added) == 0 {
			t.Fatalf("meter %d does not answer", added)
		}
	}
}

func TestBroadcastReachesOnlyNeighborsAndCollides(t *testing.T) {
	const meterCount = 500
	measureDelivery := func(senderCount int) float64 {
		m, loop := newTestMesh(Config{MeterCount: meterCount}, 1)
		neighborCount, deliveredCount := 0, 0
		for sender := 1; sender <= senderCount; sender++ {
			neighbors := m.ListNeighbors(sender)
			neighborCount += len(neighbors)
			m.SendToAllNeighbors(sender, reportSize, func(receiver int) {
				offset := (loop.Now() + m.broadcastPhase) % broadcastInterval
				deliveredCount++
				if !slices.Contains(neighbors, receiver) || offset > dwellInterval+10*time.Millisecond {
					t.Errorf("meter %d received from %d, %s into the broadcast interval", receiver, sender, offset)
				}
			})
		}
		loop.RunUntil(time.Minute)
		return float64(deliveredCount) / float64(neighborCount)
	}
	if alone, together := measureDelivery(1), measureDelivery(meterCount); alone < 0.85 || together > alone-0.2 {
		t.Errorf("%.2f of the neighbors receive one broadcast, and %.2f those of all meters at once", alone, together)
	}
}
