package meter_test

// This file measures the RAM and CPU budget of docs/integration.md.

import (
	"crypto/ecdh"
	"net/netip"
	"runtime"
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter"
)

const (
	// historyDayCount exceeds the retention, so that the state has its final size.
	historyDayCount = 8
	// The descendants of a head nearly fill its log of 16,000 bytes.
	headChildCount, reportsPerChild = 20, 13
)

// role is what a meter does besides its own report.
type role struct {
	name             string
	isHolder, isHead bool
	// missingPercent is the share of the meters that each answer of a holder lacks.
	missingPercent int
}

// loneMeter is the only running meter of a neighborhood of 500. It is not started.
type loneMeter struct {
	*device
	role
	group    *group
	slot     int
	included slotset.Set
	// interval is the next one to run.
	interval uint32
}

func runForEachRole(b *testing.B, measure func(*testing.B, *loneMeter)) {
	for _, intervalLength := range []time.Duration{15 * time.Minute, 5 * time.Minute} {
		for _, r := range []role{
			{name: "meter"}, {name: "head", isHead: true}, {name: "holder", isHolder: true},
			{name: "holder-head-in-storm", isHolder: true, isHead: true, missingPercent: 8},
		} {
			b.Run(intervalLength.String()+"/"+r.name, func(b *testing.B) {
				measure(b, newLoneMeter(b, intervalLength, r))
			})
		}
	}
}

func newLoneMeter(b *testing.B, intervalLength time.Duration, r role) *loneMeter {
	const meterCount = 500
	n := newNetwork(b)
	n.cache = nil
	n.setTiming(meter.Timing{Interval: intervalLength, Cutoff: n.timing.Cutoff, Deadline: n.timing.Deadline})
	g := n.addGroup(scheme.ElGamal, n.addDevices(meterCount))
	g.amendRoster(
		roster.Amendment{Interval: firstInterval, ExpiryInterval: firstInterval + 45*uint32(day/intervalLength)})
	latest := g.getLatestRoster()
	m := &loneMeter{
		role: r, group: g, slot: latest.Committee[0], interval: firstInterval,
		included: makeSet(meterCount, n.random.Perm(meterCount)[:meterCount*r.missingPercent/100]...),
	}
	for !r.isHolder && slices.Contains(latest.Committee, m.slot) {
		m.slot = (m.slot + 1) % meterCount
	}
	if m.device = g.findDevice(latest, m.slot); r.isHead {
		m.topology = new(fixedParent)
	}
	return m
}

// runDays fails unless the meter has done the work of its role in the last interval.
func (m *loneMeter) runDays(count int) {
	for range count * int(day/m.network.timing.Interval) {
		m.events = nil
		if m.network.runInterval(m.interval); m.isHead {
			m.relayReports()
		}
		if m.isHolder {
			m.group.requestShare(m.group.getLatestRoster(), m.slot, m.interval, m.included)
		}
		m.interval++
	}
	if !slices.Contains(m.listEvents(meter.EventAcked), m.interval-1) ||
		m.isHolder != slices.Contains(m.listEvents(meter.EventAnswered), m.interval-1) {
		m.network.t.Fatalf("the last interval of a %s has the events %v", m.name, m.events)
	}
}

// relayReports hands the head the reports of its descendants, fetches them, and sends their acks down.
func (m *loneMeter) relayReports() {
	const descendantCount = headChildCount * reportsPerChild
	for child := range headChildCount {
		handoff := wire.PackedHandoff{
			Interval: m.interval, End: reportsPerChild,
			Entries: m.makeChildEntries(child, wire.TypeReport, wire.RelayedReportSize),
		}
		m.receiveFrom(netip.AddrPortFrom(outsider.Addr(), uint16(1+child)), handoff.Encode())
	}
	fetchedCount, forwardCount := 0, 0
	for child := range headChildCount {
		for _, datagram := range m.sendFetch(fetchedCount, nil) {
			fetchedCount += len(m.group.parseAnswer(datagram.Data).Fetched.Entries)
		}
		acks := m.makeChildEntries(child, wire.TypeAck, wire.Overhead+len(wire.Ack{}.Append(nil)))
		forwardCount += len(slices.DeleteFunc(m.sendFetch(wire.MaxEntryCount, acks), isRouted))
	}
	if fetchedCount < descendantCount || forwardCount != headChildCount {
		m.network.t.Fatalf("the head has delivered %d reports and %d bundles of acks, expected %d and %d",
			fetchedCount, forwardCount, descendantCount, headChildCount)
	}
}

// makeChildEntries returns a datagram of size bytes for each meter of a child's subtree. A relay verifies none.
func (m *loneMeter) makeChildEntries(child int, datagramType wire.Type, size int) (entries []wire.Entry) {
	for index := range reportsPerChild {
		header := wire.Header{Type: datagramType, Neighborhood: 99, Slot: uint16(child*reportsPerChild + index)}
		datagram := append(wire.AppendHeader(nil, header), make([]byte, size-wire.HeaderSize)...)
		_, _ = m.network.entropy.Read(datagram[wire.HeaderSize+4:]) // The interval before them is common.
		entries = append(entries, wire.Entry{Datagram: datagram})
	}
	return entries
}

func (m *loneMeter) sendFetch(cursor int, entries []wire.Entry) []meter.Datagram {
	g := m.group
	g.sequence++
	fetch := wire.Fetch{Entries: entries, ReportRequest: wire.ReportRequest{
		Sequence: g.sequence, Generation: g.server.Generation(), Interval: m.interval, RelayedCount: 1,
		Cursor: uint16(cursor),
	}}
	datagram := g.makeFogDatagram(m.device, 2, m.interval, wire.TypeFetch, fetch.Append(nil))
	return m.receiveFrom(netip.AddrPort{}, datagram)
}

// BenchmarkRoles runs one of 500 meters, one day per iteration after its key setup and a full history. It reports the
// time in the state machine, and the live heap without the storage.
func BenchmarkRoles(b *testing.B) {
	runForEachRole(b, func(b *testing.B, m *loneMeter) {
		// The growth includes that of the storage and of the stub fog, so it is an upper bound.
		initialHeap, setupGrowth := measureHeap(), 0
		for m.startMeter(); !m.IsSetUp(); m.network.runFor(m.network.delay) {
			setupGrowth = max(setupGrowth, measureHeap()-initialHeap)
		}
		b.ReportMetric(float64(setupGrowth)/1000, "setup-KB")
		b.ReportMetric(m.busyDuration.Seconds()*1000, "setup-ms")
		m.runDays(historyDayCount)
		m.busyDuration = 0
		m.runDays(b.N)
		intervalCount := b.N * int(day/m.network.timing.Interval)
		b.ReportMetric(float64(m.busyDuration.Microseconds())/float64(intervalCount), "µs/interval")
		m.network.queue = nil
		withMeter := measureHeap()
		m.Meter = nil
		b.ReportMetric(float64(withMeter-measureHeap())/1000, "heap-KB")
		runtime.KeepAlive(m)
	})
}

// BenchmarkX25519 is the unit that converts the times of BenchmarkRoles to another processor.
func BenchmarkX25519(b *testing.B) {
	key := requireValue(ecdh.X25519().GenerateKey(nil))
	for b.Loop() {
		requireValue(key.ECDH(key.PublicKey()))
	}
}
