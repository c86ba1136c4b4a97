package meter_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter"
)

// supplyTest is one meter that has reported firstInterval.
type supplyTest struct {
	*device
	group *group
	// statements has the one of each datagram, and datagram is the last of those.
	statements []wire.NoSupply
	datagram   []byte
}

func newSupplyTest(t *testing.T) *supplyTest {
	n := newNetwork(t)
	s := &supplyTest{group: n.startGroup(scheme.ElGamal, 5), device: n.devices[0]}
	n.observe = func(_ *device, header wire.Header, datagram []byte) {
		if header.Type != wire.TypeAnswer {
			return
		} else if statement := s.group.parseAnswer(datagram).NoSupply; statement.Count > 0 {
			s.statements, s.datagram = append(s.statements, statement), datagram
			start, end := n.timing.IdlePeriod()
			if phase := n.elapsed % n.timing.Interval; phase < start || phase >= end {
				t.Errorf("a statement is sent %s after a close, expected %s to %s", phase, start, end)
			}
		}
	}
	requireNoError(s.recordAtClose(0, 0))
	return s
}

// recordAtClose records firstInterval + offset, of which the home lacked supply for outagePercent.
func (s *supplyTest) recordAtClose(offset uint32, outagePercent int) error {
	s.network.runUntil(firstInterval+offset, 0)
	reading := s.makeReading(firstInterval + offset)
	reading.Outage = reading.Duration / 100 * time.Duration(outagePercent)
	return s.recordReading(reading)
}

func (s *supplyTest) recordOutage(offset uint32) {
	requireNoError(s.callMeter(func(now meter.Time, out *meter.Output) error {
		return s.RecordOutage(now, firstInterval+offset, out)
	}))
}

// checkStatements runs two intervals, and compares the distinct statements so far.
func (s *supplyTest) checkStatements(expected ...wire.NoSupply) {
	s.network.t.Helper()
	s.network.runFor(2 * s.network.timing.Interval)
	if actual := slices.Compact(slices.Clone(s.statements)); !slices.Equal(actual, expected) {
		s.network.t.Errorf("the statements are %v, expected %v", actual, expected)
	}
}

func makeStatement(firstOffset uint32, count uint16) wire.NoSupply {
	return wire.NoSupply{First: firstInterval + firstOffset, Count: count}
}

func TestStatementFollowsTheNextReadingAndEndsWithItsAck(t *testing.T) {
	s := newSupplyTest(t)
	s.network.runUntil(firstInterval+2, 0)
	s.recordOutage(3)
	s.startMeter()
	s.checkStatements()
	requireNoError(s.recordAtClose(4, 0))
	s.checkStatements(makeStatement(1, 3))
	s.startMeter()
	s.recordOutage(3) // A P1 meter's log repeats it.
	if s.checkStatements(makeStatement(1, 3)); len(s.statements) != 1 {
		t.Errorf("the statement was sent %d times, expected once", len(s.statements))
	}
}

func TestStatementIsRepeatedAcrossRestartsUntilItIsStored(t *testing.T) {
	s := newSupplyTest(t)
	if err := s.recordAtClose(1, 100); !errors.Is(err, meter.ErrNoSupply) {
		t.Fatalf("a reading without supply gives %v, expected ErrNoSupply", err)
	}
	s.group.ignoresStatements = true
	requireNoError(s.recordAtClose(2, 0))
	s.checkStatements(makeStatement(1, 1))
	s.statements, s.group.ignoresStatements = nil, false
	s.startMeter()
	if s.checkStatements(makeStatement(1, 1)); len(s.statements) != 1 {
		t.Errorf("the statement was sent %d times after the restart, expected once", len(s.statements))
	}
}

func TestOnlyAGapAfterAnOutageIsStated(t *testing.T) {
	s := newSupplyTest(t)
	requireNoError(s.recordAtClose(1, 40)) // The outage costs no reading.
	s.recordOutage(2)
	requireNoError(errors.Join(s.recordAtClose(2, 0), s.recordAtClose(5, 0))) // The gap has another cause.
	s.checkStatements()
	requireNoError(s.recordAtClose(8, 10))
	s.checkStatements(makeStatement(6, 2))
}

func TestStatedIntervalStillTakesItsReading(t *testing.T) {
	s := newSupplyTest(t)
	requireNoError(s.recordAtClose(2, 10))
	s.checkStatements(makeStatement(1, 1))
	requireNoError(s.recordReading(s.makeReading(firstInterval + 1)))
	if s.network.runFor(s.network.timing.Interval); s.group.reports[messageID{s.device, firstInterval + 1}] == nil {
		t.Error("the late reading was not reported")
	}
}

func TestStatementCoversAtMostTheRetention(t *testing.T) {
	s := newSupplyTest(t)
	s.isDark = true
	s.network.runUntil(firstInterval+699, 0)
	s.isDark = false
	requireNoError(s.recordAtClose(700, 10))
	s.checkStatements(makeStatement(700-672, 672))
}

func TestEarlierServersGetFewStatements(t *testing.T) {
	n := newNetwork(t)
	s := &supplyTest{group: n.addGroup(scheme.ElGamal, n.addDevices(5)), device: n.devices[0]}
	s.group.ignoresCapabilities, s.group.ignoresStatements = true, true
	attemptCount := 0
	n.observe = func(_ *device, header wire.Header, datagram []byte) {
		if header.Type == wire.TypeAnswer && s.group.parseAnswer(datagram).NoSupply.Count > 0 {
			attemptCount++
		}
	}
	s.startMeter()
	requireNoError(errors.Join(s.recordAtClose(0, 0), s.recordAtClose(3, 10)))
	if n.runFor(1400 * n.timing.Interval); attemptCount < 10 || attemptCount >= 50 {
		t.Errorf("the statement was sent %d times in two weeks, expected 10 to 49", attemptCount)
	}
}

func TestSupplyVectors(t *testing.T) {
	s := newSupplyTest(t)
	requireNoError(s.recordAtClose(1, 0))
	s.recordOutage(4)
	requireNoError(s.recordAtClose(5, 0))
	s.checkStatements(makeStatement(2, 3))
	header, _, _ := wire.Split(s.datagram)
	node := s.group.nodes[0]
	ack := s.group.makeAck(header, firstInterval+5, wire.StatusStatementStored)
	checkVectors(t, "../docs/vectors/supply.json", object{
		"link_key": deployment.Hex(s.group.getLinkKey(s.device, node)[:]), "neighborhood": header.Neighborhood,
		"epoch": header.Epoch, "slot": header.Slot, "outage_interval": firstInterval + 4,
		"reading_intervals": []uint32{firstInterval, firstInterval + 1, firstInterval + 5},
		"answer":            deployment.Hex(s.datagram),
		"ack":               deployment.Hex(s.group.makeDatagram(s.device, node, ack.header, ack.body)),
	})
}

// The metrology delivers a reading from between two outages only after the second start.
func TestLateReadingSeparatesTwoOutages(t *testing.T) {
	s := newSupplyTest(t)
	s.network.runUntil(firstInterval+2, 0)
	s.recordOutage(1)
	s.recordOutage(3)
	requireNoError(errors.Join(s.recordAtClose(2, 0), s.recordAtClose(4, 0)))
	s.checkStatements(makeStatement(1, 1), makeStatement(3, 1))
}
