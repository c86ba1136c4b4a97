package fleet

import (
	"context"
	"net/netip"
	"sync"
	"time"

	"fogsum.example/fogsum/internal/platform/udp"
	"fogsum.example/fogsum/internal/sim/events"
	"fogsum.example/fogsum/internal/sim/loopback"
	"fogsum.example/fogsum/internal/sim/record"
	"fogsum.example/fogsum/meter"
)

const (
	recordBatchSize = 512
	// timeSlice is long enough for one neighborhood's holders to answer in one batch.
	timeSlice = 4 * time.Millisecond
)

// shard is one socket and one event loop, which drive a range of meters.
type shard struct {
	fleet  *Fleet
	socket *udp.Socket

	mutex    sync.Mutex
	commands []func()
	notified chan struct{}

	meters   []*simulatedMeter
	events   events.Queue
	output   meter.Output
	finished []record.Reading
	usage    record.Usage

	// radio runs the links. In events, a datagram would wait until every meter with
	// earlier input had computed, though real meters compute in parallel.
	radio      events.Loop
	collectors []*collector
	// usesEventTime means that a meter acts at the due time of its event, however late the shard runs it. Otherwise a
	// stall of the process would make all meters that it has delayed send at once, and collapse a multi-hop mesh.
	usesEventTime bool
	// rateFactor is the part of the links' rate that radio_degraded faults leave.
	rateFactor float64
	// hasDelayedFaults is set by the first after_ack fault.
	hasDelayedFaults bool

	setupQueue
}

func newShard(f *Fleet) (*shard, error) {
	socket, err := f.openShardSocket(len(f.shards))
	return &shard{fleet: f, socket: socket, notified: make(chan struct{}, 1), rateFactor: 1}, err
}

func (f *Fleet) openShardSocket(index int) (*udp.Socket, error) {
	if f.Ports == nil {
		return loopback.ListenUnreservedUDP(f.ListenAddress)
	}
	return udp.Listen("udp4", netip.AddrPortFrom(f.ListenAddress, f.Ports[index]).String())
}

func (s *shard) getPort() uint16 {
	return netip.MustParseAddrPort(s.socket.LocalAddr().String()).Port()
}

// ListPorts returns the value of Config.Ports that gives every meter its present address.
func (f *Fleet) ListPorts() (ports []uint16) {
	for _, s := range f.shards {
		ports = append(ports, s.getPort())
	}
	return ports
}

func (s *shard) notifyLoop() {
	select {
	case s.notified <- struct{}{}:
	default:
	}
}

func (s *shard) enqueueCommand(command func()) {
	s.mutex.Lock()
	s.commands = append(s.commands, command)
	s.mutex.Unlock()
	s.notifyLoop()
}

func (s *shard) runLoop(ctx context.Context) {
	defer s.socket.Close()
	timer := time.NewTimer(0)
	for ctx.Err() == nil {
		s.fleet.computingShards <- struct{}{}
		s.mutex.Lock()
		commands := s.commands
		s.commands = nil
		s.mutex.Unlock()
		for _, command := range commands {
			s.advanceToNextEvent()
			command()
		}
		// Datagrams only become events here, so the kernel's buffer drains between
		// slices of computation.
		receivedCount, drained := s.socket.Receive(s.receiveInbound)
		s.runTimeSlice()
		s.socket.Flush()
		<-s.fleet.computingShards
		if delay := min(s.events.GetNextDue(), s.radio.GetNextDue()) - s.fleet.readClock(); delay > 0 && drained {
			var readable <-chan struct{}
			if receivedCount > 0 || delay <= 4*s.fleet.timerResolution {
				delay = s.fleet.timerResolution
			} else {
				readable = s.socket.Watch()
			}
			timer.Reset(delay)
			select {
			case <-readable:
			case <-timer.C:
			case <-s.notified:
			case <-ctx.Done():
			}
		}
	}
	for _, m := range s.meters {
		for len(m.readings) > 0 {
			m.finishReading(0, false)
		}
	}
	s.fleet.Readings.Write(s.finished...)
}

// runTimeSlice runs the events that are due, for up to timeSlice.
func (s *shard) runTimeSlice() {
	s.advanceToNextEvent()
	sliceEnd := s.fleet.readClock() + timeSlice
	for now := s.fleet.readClock(); s.events.GetNextDue() <= now && now < sliceEnd; now = s.fleet.readClock() {
		if s.usesEventTime {
			s.advanceToNextEvent()
		}
		s.events.Pop()()
	}
	s.advanceToNextEvent()
}

func (s *shard) recordReading(reading record.Reading) {
	if s.finished = append(s.finished, reading); len(s.finished) == recordBatchSize {
		s.fleet.Readings.Write(s.finished...)
		s.finished = s.finished[:0]
	}
}

// scheduleInterval has each meter take its reading when the interval closes on
// the fastest clock.
func (s *shard) scheduleInterval(interval int) {
	if interval == s.fleet.Scenario.Intervals {
		return
	}
	closeTime := s.fleet.getCloseTime(interval)
	s.events.Push(closeTime-s.fleet.Scenario.ClockSkew, func() {
		for _, m := range s.meters {
			m.takeReading(interval, closeTime)
		}
		s.scheduleInterval(interval + 1)
	})
}
