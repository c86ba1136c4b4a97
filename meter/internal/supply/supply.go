// Package supply tells the fog for which intervals the meter has no reading after a loss of supply. The statement is
// advisory, and has its own datagram in the idle period, so that no report waits for it or takes another path.
// See journal/supply-outages.md.
//
// Invariants:
//   - A statement names only a gap between readings, and nothing here reads an energy. An outage that costs no reading
//     is never stated, and neither is its time within an interval.
//   - A statement uses up no interval. A reading that is recorded afterwards is reported as usual.
package supply

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter/internal/device"
	"fogsum.example/fogsum/meter/internal/gate"
	"fogsum.example/fogsum/meter/internal/history"
	"fogsum.example/fogsum/meter/internal/link"
	"fogsum.example/fogsum/meter/internal/membership"
	"fogsum.example/fogsum/meter/internal/state"
	"fogsum.example/fogsum/meter/internal/step"
)

// maxOutageCount bounds the outages that wait for their ack. One more replaces the one that was recorded first.
const maxOutageCount = 32

// After probeAttemptCount attempts at servers that may not know statements, each delay is one interval longer than the
// last. That leaves under 50 attempts in 7 days.
const probeAttemptCount = 8

// Sender owns the outages that the fog has yet to acknowledge. Its KindOutages record has statedEnd, and then outages.
type Sender struct {
	*device.Device
	directory *membership.Directory
	history   *history.History
	gate      *gate.Gate
	link      *link.Link

	// outages has one interval of each outage. Its statement ends before the first reading from that interval on.
	outages []uint32
	// statedEnd is the highest end of an acknowledged statement. A source may repeat its outages after each start.
	statedEnd uint32
	// timer is nil while no statement can be sent.
	timer *step.RetryTimer
}

// New returns a sender without outages.
func New(directory *membership.Directory, readings *history.History, labelGate *gate.Gate, fogLink *link.Link) *Sender {
	return &Sender{Device: directory.Device, directory: directory, history: readings, gate: labelGate, link: fogLink}
}

// Load reads the stored outages.
func (s *Sender) Load() error {
	value := s.Store.Get(state.KindOutages, 0)
	if len(value)%4 != 0 {
		return state.KindOutages.DescribeCorruption(0, errors.New("truncated interval"))
	} else if len(value) == 0 {
		return nil
	}
	s.statedEnd = binary.BigEndian.Uint32(value)
	for interval := range slices.Chunk(value[4:], 4) {
		s.outages = append(s.outages, binary.BigEndian.Uint32(interval))
	}
	return nil
}

func (s *Sender) commitOutages() error {
	return s.Store.Commit(state.KindOutages.MakeIntegerRecord(0, append([]uint32{s.statedEnd}, s.outages...)...))
}

// RecordOutage is Meter.RecordOutage. Two outages in one gap are both kept, because a reading that is recorded late
// may yet separate them.
func (s *Sender) RecordOutage(interval uint32) error {
	gap := s.history.FindGap(interval)
	if interval <= s.statedEnd || gap.First == gap.End || slices.Contains(s.outages, interval) {
		return nil
	}
	// An outage that continues keeps one entry.
	if previous := interval - 1; gap.Contains(previous) && s.gate.FindReading(previous) == nil {
		s.outages = slices.DeleteFunc(s.outages, func(outage uint32) bool { return outage == previous })
	}
	s.outages = append(s.outages[max(len(s.outages)+1-maxOutageCount, 0):], interval)
	return s.commitOutages()
}

// makeStatement returns the intervals without a reading that directly precede the reading after outage.
// isComplete is false until the history has that reading, whose label the gate has then verified.
func (s *Sender) makeStatement(outage uint32) (statement wire.NoSupply, isComplete bool) {
	gap := s.history.FindGap(outage)
	if gap.End == history.NoEnd {
		return wire.NoSupply{}, false
	}
	statement.First = gap.End
	for statement.First > gap.First && uint32(statement.Count) < s.Deployment.Timing.CountRetainedIntervals() &&
		s.gate.FindReading(statement.First-1) == nil && !s.history.IsEvicted(statement.First-1) {
		statement.First--
		statement.Count++
	}
	return statement, true
}

// deleteOutages deletes each outage whose statement is complete and matches.
func (s *Sender) deleteOutages(matches func(wire.NoSupply) bool) (hasDeleted bool) {
	count := len(s.outages)
	s.outages = slices.DeleteFunc(s.outages, func(outage uint32) bool {
		statement, isComplete := s.makeStatement(outage)
		return isComplete && matches(statement)
	})
	return len(s.outages) < count
}

// selectStatement returns the first statement that can be sent, and the epoch of the reading that follows it.
func (s *Sender) selectStatement() (wire.NoSupply, *membership.Epoch) {
	for _, outage := range s.outages {
		if statement, isComplete := s.makeStatement(outage); isComplete {
			if e := s.directory.FindEpoch(statement.GetEnd()); e.HasSlot() {
				return statement, e
			}
		}
	}
	return wire.NoSupply{}, nil
}

// SendStatement sends one statement, if it is due. It first gives up those that are empty or have expired.
func (s *Sender) SendStatement(now step.Time, out *step.Output) error {
	if len(s.outages) == 0 || s.timer != nil && !s.Timers.ExpireOrArm(now, s.timer.Due) {
		return nil
	}
	openInterval := s.GetOpenInterval(now)
	oldest := openInterval - min(openInterval, s.Deployment.Timing.CountRetainedIntervals())
	if s.deleteOutages(func(other wire.NoSupply) bool { return other.Count == 0 || other.GetEnd() < oldest }) {
		if err := s.commitOutages(); err != nil {
			return err
		}
	}
	statement, e := s.selectStatement()
	if e == nil {
		s.timer = nil
		return nil
	}
	// A blackout ends for a whole mesh at once, so even the first attempt has a random delay.
	spread := s.getSpread(e)
	start, end := s.link.GetTiming().IdlePeriod()
	if s.timer == nil {
		delay := s.Timers.DrawJitter(max((end-start)/2, spread))
		s.timer = &step.RetryTimer{Due: s.addIdleTime(now, now.Monotonic, delay)}
	}
	if !s.link.ExpireOrArmIdle(now, &s.timer.Due, 0) {
		return nil
	}
	replica := s.link.StartAttempt(now, s.timer, e.Neighborhood)
	// A fog node of the previous release never replies. The center stores capabilities only once there is none.
	if excess := int(s.timer.AttemptCount) - probeAttemptCount; excess > 0 && !s.HasUpgradedServers() {
		s.timer.Due += time.Duration(excess) * s.Deployment.Timing.Interval
	}
	s.timer.Due = s.addIdleTime(now, s.timer.Due, s.Timers.DrawJitter(max(spread, (end-start)/8)))
	answer := wire.Answer{Interval: statement.GetEnd(), NoSupply: statement}
	s.link.SendAnswer(e.Neighborhood, replica, e.MakeHeader(wire.TypeAnswer), &answer, out)
	return nil
}

// getSpread returns the idle time over which the meters of a mesh spread one attempt each. A statement bypasses the
// relays, and a mesh that gets more routed datagrams than it carries stays collapsed into its next collection. A relay
// knows only the size of its neighborhood, so it assumes a mesh of 8, which then sends 2 statements per tick.
func (s *Sender) getSpread(e *membership.Epoch) time.Duration {
	const ticksPerMember = 4
	spread := s.link.GetFallbackSpread()
	if e.Neighborhood.Mode == membership.Relayed && spread > 0 {
		return max(spread, ticksPerMember*time.Duration(e.Header.MemberCount)*s.link.GetTiming().Tick())
	}
	return spread
}

// addIdleTime returns the monotonic time at which delay has passed since from, counting only idle periods. Where those
// are shorter than the spread, drawing again in each would leave some meters waiting for many intervals.
func (s *Sender) addIdleTime(now step.Time, from, delay time.Duration) time.Duration {
	timing, instant := s.link.GetTiming(), now.Wall.Add(from-now.Monotonic)
	start, end := timing.IdlePeriod()
	phase := min(max(instant.Sub(timing.StartTime(timing.IntervalAt(instant))), 0), timing.Interval)
	idleTime := min(max(phase, start), end) - start + delay
	periodCount := int(idleTime / (end - start))
	return from - phase + time.Duration(periodCount)*timing.Interval + start + idleTime%(end-start)
}

// HandleAck follows an ack with wire.StatusStatementStored, whose interval is end.
func (s *Sender) HandleAck(end uint32) error {
	if !s.deleteOutages(func(statement wire.NoSupply) bool { return statement.GetEnd() == end }) {
		return nil
	}
	// The ack has passed the fog's window, so a further statement needs no delay.
	if s.statedEnd, s.timer = max(s.statedEnd, end), nil; len(s.outages) > 0 {
		s.timer = &step.RetryTimer{}
	}
	return s.commitOutages()
}
