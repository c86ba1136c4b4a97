package relay_test

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter/internal/relay"
)

const (
	firstInterval = 1000
	stepTime      = 20 * time.Millisecond
	borderRouter  = -1
)

var timing = deployment.DefaultTiming()

// mesh delivers each link-local datagram in the next step. Its time counts from the close of firstInterval.
type mesh struct {
	*testing.T
	now      time.Duration
	interval uint32
	random   *rand.Rand
	nodes    []*node
	inFlight []func()
	// sentCount includes every copy of a multicast datagram.
	sentCount           int
	dropsAdvertisements bool
}

// node implements relay.Host and relay.MulticastTopology.
type node struct {
	*mesh
	*relay.Relay
	number, parent int
	neighbors      []int
	isDark         bool
	hasOldServers  bool
	roundTime      time.Duration
	// isFixedOnly makes it ack like a relay of the last release. It passes nothing on.
	isFixedOnly bool
	own         []byte
	routed      []wire.Answer
	received    [][]byte
	// cursor is that of the fog.
	cursor uint16
}

// newMesh gives node i the stack's parent parents[i], and all others as its neighbors.
func newMesh(t *testing.T, parents ...int) *mesh {
	m := &mesh{T: t, interval: firstInterval, random: rand.New(rand.NewPCG(1, 1))}
	for number, parent := range parents {
		n := &node{mesh: m, number: number, parent: parent, roundTime: time.Second}
		for other := range parents {
			if other != number {
				n.neighbors = append(n.neighbors, other)
			}
		}
		n.Relay, m.nodes = relay.New(n), append(m.nodes, n)
	}
	return m
}

func getAddress(number int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom16([16]byte{0: 0xfe, 1: 0x80, 15: byte(number)}), 4000)
}

func (n *node) GetParent() (netip.AddrPort, bool) {
	return getAddress(n.parent), n.parent != borderRouter
}
func (n *node) GetLinkLocalAddress() netip.AddrPort  { return getAddress(n.number) }
func (n *node) GetTime() time.Duration               { return n.now + time.Hour }
func (n *node) GetWallTime() time.Time               { return timing.CloseTime(firstInterval).Add(n.now) }
func (n *node) GetTiming() deployment.Timing         { return timing }
func (n *node) HasNAT() bool                         { return false }
func (n *node) HasUpgradedServers() bool             { return !n.hasOldServers }
func (n *node) GetRoundTime() (time.Duration, bool)  { return n.roundTime, true }
func (n *node) ScheduleWakeup(time.Duration)         {}
func (n *node) IsEnrolled(uint32) bool               { return true }
func (n *node) CanRelay(uint32) bool                 { return true }
func (n *node) IsOwnName(header wire.Header) bool    { return int(header.Slot) == n.number }
func (n *node) MakeOverduePoll(uint32) []byte        { return nil }
func (n *node) GetOwnPayload(uint32) []byte          { return n.own }
func (n *node) RelayStoredReport(uint32)             {}
func (n *node) SendRouted(answer wire.Answer, _ int) { n.routed = append(n.routed, answer) }
func (n *node) DrawJitter(limit time.Duration) time.Duration {
	return time.Duration(n.random.Int64N(int64(limit) + 1))
}

func (n *node) MakeHeader(_ uint32, datagramType wire.Type) wire.Header {
	return wire.Header{Type: datagramType, Slot: uint16(n.number)}
}

func (n *node) SendLinkLocal(address netip.AddrPort, datagram []byte, _ uint32) {
	if address == netip.AddrPortFrom(netip.IPv6LinkLocalAllNodes(), 4000) {
		for _, number := range append(slices.Clone(n.neighbors), n.number) { // A stack may loop it back.
			n.SendLinkLocal(getAddress(number), datagram, 0)
		}
		return
	}
	if n.sentCount++; n.dropsAdvertisements && wire.GetType(datagram) == wire.TypeAnswer {
		return
	}
	neighbor := n.nodes[address.Addr().As16()[15]]
	n.inFlight = append(n.inFlight, func() {
		switch header, body, err := wire.ParseHeader(datagram); {
		case neighbor.isDark:
		case !neighbor.isFixedOnly:
			own, _ := neighbor.Receive(neighbor, getAddress(n.number), datagram)
			neighbor.received = append(neighbor.received, own...)
		case err == nil && header.Type == wire.TypeHandoff:
			header.Type = wire.TypeHandoffAck
			neighbor.SendLinkLocal(getAddress(n.number), append(wire.AppendHeader(nil, header), body[:6]...), 0)
		}
	})
}

func (m *mesh) runFor(duration time.Duration) {
	for end := m.now + duration; m.now < end; m.now += stepTime {
		deliveries := m.inFlight
		m.inFlight = nil
		for _, deliver := range deliveries {
			deliver()
		}
		for _, n := range m.nodes {
			if !n.isDark && !n.isFixedOnly {
				n.Send(n)
			}
			if err := n.CheckInvariants(); err != nil {
				m.Fatal(err)
			}
		}
	}
}

func (m *mesh) startNextInterval() {
	m.interval++
	m.now = timing.CloseTime(m.interval).Sub(timing.CloseTime(firstInterval))
	for _, n := range m.nodes {
		n.routed, n.cursor = nil, 0
	}
}

func makeDatagram(datagramType wire.Type, slot, size int) []byte {
	header := wire.AppendHeader(nil, wire.Header{Type: datagramType, Slot: uint16(slot)})
	return append(header, bytes.Repeat([]byte{byte(slot)}, size-wire.HeaderSize)...)
}

// addReports gives each live node a report of size bytes.
func (m *mesh) addReports(size int) {
	for _, n := range m.nodes {
		if n.own = makeDatagram(wire.TypeReport, n.number, size); !n.isDark && !n.isFixedOnly {
			n.AddOwnEntry(n, m.interval, n.own)
		}
	}
}

// fetch polls n until it is empty. It returns the slots of the whole entries, and the last bundle if n is a head.
func (n *node) fetch() (slots []int, last *wire.Fetched) {
	for last == nil || n.cursor < last.HeldCount {
		request := wire.ReportRequest{Interval: n.interval, RelayedCount: wire.MaxFetchedBundles, Cursor: n.cursor}
		var first wire.Answer
		further := n.AddToFetchAnswer(n, wire.Fetch{ReportRequest: request, PollDelay: 2}, &first)
		for _, answer := range append([]wire.Answer{first}, further...) {
			if last = answer.Fetched; last == nil {
				return nil, nil
			}
			for _, e := range last.Entries {
				if n.cursor++; !e.IsName() {
					slots = append(slots, int(e.GetHeader().Slot))
				}
			}
		}
	}
	return slots, last
}

func (n *node) expectSlots(expected ...int) {
	n.Helper()
	if slots, _ := n.fetch(); !slices.Equal(slices.Sorted(slices.Values(slots)), expected) {
		n.Errorf("node %d delivers the slots %v at %s, expected %v", n.number, slots, n.now, expected)
	}
}

func TestAlternateReplacesADarkParentWithinSeconds(t *testing.T) {
	m := newMesh(t, borderRouter, 0, 1, 2, 3, 0)
	m.nodes[2].neighbors = []int{4, 3, 5} // The first two are its descendants.
	m.runFor(5 * time.Second)
	m.nodes[1].isDark = true
	m.addReports(wire.RelayedReportSize)
	m.runFor(12 * time.Second)
	m.nodes[0].expectSlots(0, 2, 3, 4, 5)
	m.runFor(timing.Burst())
	if routed := m.nodes[2].routed; len(routed) != 1 || routed[0].HeldCount != 0 {
		t.Errorf("the orphan sent %+v routed, expected one datagram for the stack's repair, and no notice", routed)
	}
}

func TestStrandedRelayLeavesThroughItsChild(t *testing.T) {
	m := newMesh(t, borderRouter, 0, 1, 2, 0)
	m.nodes[2].neighbors, m.nodes[3].neighbors = []int{1, 3}, []int{2, 4}
	m.runFor(5 * time.Second)
	m.nodes[1].isDark = true
	m.addReports(wire.RelayedReportSize)
	m.runFor(25 * time.Second)
	m.nodes[0].expectSlots(0, 2, 3, 4)
}

func TestRelayWithoutALiveNeighborSendsNoticesAndIsAHead(t *testing.T) {
	m := newMesh(t, borderRouter, 0, 0, 1)
	m.nodes[3].neighbors = []int{1, 2}
	m.nodes[1].isDark, m.nodes[2].isDark = true, true
	m.addReports(wire.RelayedReportSize)
	m.runFor(20 * time.Second)
	if !slices.ContainsFunc(m.nodes[3].routed, func(a wire.Answer) bool { return a.HeldCount == 1 && a.TakesFetches }) {
		t.Errorf("the meter sent %+v routed, expected a notice", m.nodes[3].routed)
	}
	m.nodes[3].expectSlots(3)
}

func TestRestartedParentGetsEverythingAgain(t *testing.T) {
	m := newMesh(t, borderRouter, 0, 1)
	m.addReports(wire.RelayedReportSize)
	m.runFor(5 * time.Second)
	m.nodes[0].Relay = relay.New(m.nodes[0])
	m.runFor(20 * time.Second)
	m.nodes[0].expectSlots(1, 2)
}

func TestLargeReportAvoidsAParentThatTakesOnlyFixedBundles(t *testing.T) {
	m := newMesh(t, borderRouter, 0, 1)
	m.nodes[1].isFixedOnly = true
	m.addReports(wire.MaxEntrySize)
	m.runFor(10 * time.Second)
	m.nodes[0].expectSlots(0, 2)
}

func TestChildrenOfTheBorderRouterElectFewHeadsInTurn(t *testing.T) {
	const nodeCount, cycleIntervals = 48, 128
	m := newMesh(t, slices.Repeat([]int{borderRouter}, nodeCount)...)
	var termCounts [nodeCount]int
	for range cycleIntervals {
		m.addReports(wire.RelayedReportSize)
		m.runFor(7 * time.Second)
		headCount, reportCount := 0, 0
		for _, n := range m.nodes {
			if slots, last := n.fetch(); last != nil {
				headCount, reportCount = headCount+1, reportCount+len(slots)
				termCounts[n.number]++
			}
		}
		if headCount > nodeCount/3 || reportCount != nodeCount {
			t.Fatalf("interval %d: %d heads hold %d reports, expected at most %d heads with %d",
				m.interval, headCount, reportCount, nodeCount/3, nodeCount)
		}
		m.startNextInterval()
	}
	if slices.Min(termCounts[:]) != 16 || slices.Max(termCounts[:]) != 16 {
		t.Errorf("the meters were heads in %v intervals, expected 16 each", termCounts)
	}
}

func TestMembersQueryForTheHeadsWhoseAdvertisementIsLost(t *testing.T) {
	const nodeCount = 48
	m := newMesh(t, slices.Repeat([]int{borderRouter}, nodeCount)...)
	m.dropsAdvertisements = true
	m.addReports(wire.RelayedReportSize)
	m.runFor(10 * time.Second)
	headCount := 0
	for _, n := range m.nodes {
		if _, last := n.fetch(); last != nil {
			headCount++
		}
	}
	if headCount > nodeCount/3 {
		t.Errorf("the mesh has %d heads, expected at most %d", headCount, nodeCount/3)
	}
}

func TestOnlyASampleOfTheMatchingNeighborsAnswersAQuery(t *testing.T) {
	const childCount = 80
	m := newMesh(t, append([]int{borderRouter}, make([]int, childCount)...)...)
	for _, n := range m.nodes {
		n.hasOldServers = true
	}
	m.runFor(5 * time.Second)
	for _, test := range []struct {
		query              wire.ParentQuery
		minCount, maxCount int
	}{
		{wire.ParentQuery{MaxPathLength: 1}, childCount + 1, childCount + 1},
		{wire.ParentQuery{MaxPathLength: 1, SampleExponent: 2}, 10, 30},
		{wire.ParentQuery{}, 1, 1},
		{wire.ParentQuery{MaxPathLength: 1, IsForElected: true}, 0, 0},
	} {
		test.query.Interval, m.sentCount = m.interval, 0
		for _, n := range m.nodes {
			n.Receive(n, netip.AddrPortFrom(netip.AddrFrom16([16]byte{0: 0xfe, 15: 1}), 1), test.query.Encode())
		}
		if m.sentCount < test.minCount || m.sentCount > test.maxCount {
			t.Errorf("%+v: %d neighbors answered", test, m.sentCount)
		}
	}
}

// The subtree has three times the bytes that a relay may hold.
func TestFullHeadHoldsItsChildrenBackUntilTheFogFetches(t *testing.T) {
	const nodeCount = 141
	parents := []int{borderRouter}
	for index := range nodeCount - 1 {
		parents = append(parents, index/10)
	}
	m := newMesh(t, parents...)
	m.addReports(wire.MaxEntrySize)
	var fetched []int
	for range 6 {
		m.runFor(8 * time.Second)
		slots, _ := m.nodes[0].fetch()
		if fetched = append(fetched, slots...); len(slots)*wire.MaxEntrySize > 16_000 {
			t.Fatalf("the head held %d entries, expected at most 16 KB", len(slots))
		}
		m.nodes[0].fetch() // Its cursor confirms the entries.
	}
	if slices.Sort(fetched); len(slices.Compact(fetched)) != nodeCount {
		t.Errorf("the fog has %d reports, expected %d", len(fetched), nodeCount)
	}
	ack := wire.Entry{Datagram: makeDatagram(wire.TypeAck, 11, wire.Overhead+wire.AckSize)}
	m.nodes[0].Distribute(m.nodes[0], wire.Forward{HopLimit: 2, Entries: []wire.Entry{ack}})
	if m.runFor(time.Second); len(m.nodes[11].received) != 1 {
		t.Error("a meter whose entry has been evicted did not get its ack")
	}
}

// Each subtree has three quarters of the bytes that a relay may hold.
func TestMemberThatLeavesAFullHeadAlsoDeliversWhatThatHasTaken(t *testing.T) {
	const childCount, reportSize = 100, 120
	m := newMesh(t, slices.Concat([]int{borderRouter, borderRouter}, make([]int, childCount),
		slices.Repeat([]int{1}, childCount))...)
	head, member := m.nodes[0], m.nodes[1]
	for isMember := false; !isMember; { // Until only head is elected
		m.startNextInterval()
		m.runFor(8 * time.Second)
		_, last := member.fetch()
		isMember = last == nil
	}
	m.startNextInterval()
	m.addReports(reportSize)
	m.runFor(20 * time.Second)
	if slots, _ := head.fetch(); !slices.Contains(slots, member.number) {
		t.Fatalf("the head holds the slots %v, expected some of the member's", slots)
	}
	if slots, _ := member.fetch(); len(slots) != childCount+1 || !slices.Contains(slots, member.number) {
		t.Errorf("the former member delivers the slots %v, expected its own and its children's", slots)
	}
}

func TestForwardFollowsTheReportsWithinItsHopLimitEvenAfterTheDeadline(t *testing.T) {
	m := newMesh(t, borderRouter, 0, 1, 2, 0)
	m.addReports(wire.RelayedReportSize)
	m.runFor(timing.Deadline + time.Second)
	forward := wire.Forward{HopLimit: 2}
	for slot := range len(m.nodes) + 1 {
		forward.Entries = append(forward.Entries, wire.Entry{Datagram: makeDatagram(wire.TypeAck, slot, 35)})
	}
	m.nodes[0].received = m.nodes[0].Distribute(m.nodes[0], forward)
	m.runFor(time.Second)
	for slot, expectedCount := range []int{1, 1, 1, 0, 1} {
		received := m.nodes[slot].received
		if len(received) != expectedCount ||
			expectedCount == 1 && !bytes.Equal(received[0], forward.Entries[slot].Datagram) {
			t.Errorf("node %d received %x, expected %d times its own ack", slot, received, expectedCount)
		}
	}
}

func TestHeadSendsANoticeOnlyOnceThePollsHaveStopped(t *testing.T) {
	m := newMesh(t, borderRouter, 0)
	head := m.nodes[0]
	for range 10 {
		head.fetch()
		m.runFor(2 * time.Second)
	}
	if m.addReports(wire.RelayedReportSize); len(head.routed) > 0 {
		t.Fatalf("the head sent %+v while it was polled", head.routed)
	}
	if m.runFor(20 * time.Second); len(head.routed) == 0 || head.routed[0].HeldCount != 2 {
		t.Errorf("the head sent %+v, expected a notice of 2 entries", head.routed)
	}
}

func TestNewHeadRepeatsItsNoticeUntilTheCutoff(t *testing.T) {
	for seed := range uint64(10) {
		m := newMesh(t, borderRouter)
		m.random = rand.New(rand.NewPCG(seed, 1))
		m.addReports(wire.RelayedReportSize)
		m.nodes[0].own = nil // Its unasked report would hide a missing notice.
		m.runFor(timing.Cutoff - 17*timing.Tick())
		m.nodes[0].routed = nil
		if m.runFor(17 * timing.Tick()); len(m.nodes[0].routed) == 0 {
			t.Errorf("seed %d: the head sent no notice in the 17 ticks before the cutoff, expected one", seed)
		}
	}
}

func TestHeadExpectsNoPollsBeforeHeadsAreElected(t *testing.T) {
	m := newMesh(t, borderRouter)
	head := m.nodes[0]
	head.hasOldServers = true
	m.addReports(wire.RelayedReportSize)
	if _, last := head.fetch(); last == nil || last.ExpectsPolls {
		t.Fatalf("the last bundle is %+v, expected one without ExpectsPolls", last)
	}
}

// parentOnly hides the relay.MulticastTopology of a node.
type parentOnly struct{ relay.Topology }

func TestHeadWithoutMulticastRepeatsItsNoticeUntilTheRetryLimit(t *testing.T) {
	m := newMesh(t, borderRouter, 0)
	head := m.nodes[0]
	head.Relay = relay.New(parentOnly{head})
	m.runFor(timing.Burst())
	head.fetch()
	m.addReports(wire.RelayedReportSize)
	for maxPeriod := 17 * timing.Tick(); m.now+maxPeriod <= timing.RetryLimit(); head.routed = nil {
		if m.runFor(maxPeriod); len(head.routed) == 0 {
			t.Fatalf("the head sent no notice in the %s before %s, expected one", maxPeriod, m.now)
		}
	}
}

func TestUnaskedHeadWithoutMulticastWaitsLongerOnlyWithUpgradedServers(t *testing.T) {
	for _, hasOldServers := range []bool{false, true} {
		m := newMesh(t, borderRouter)
		head := m.nodes[0]
		head.Relay, head.hasOldServers, head.roundTime = relay.New(parentOnly{head}), hasOldServers, timing.Burst()
		m.addReports(wire.RelayedReportSize)
		if m.runFor(timing.Cutoff - time.Second); (len(head.routed) > 0) != hasOldServers {
			t.Errorf("with hasOldServers=%t the head sent %+v before the cutoff", hasOldServers, head.routed)
		}
		if m.runFor(10 * time.Second); len(head.routed) == 0 {
			t.Errorf("with hasOldServers=%t the head sent no report by %s, expected one", hasOldServers, m.now)
		}
	}
}
