package fleet

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"fogsum.example/fogsum/internal/platform/udp"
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
	events   eventQueue
	random   *rand.Rand
	output   meter.Output
	finished []record.Reading
	usage    record.Usage

	// outbound delivers the meters' datagrams. In events, each would wait until every
	// meter with earlier input had computed, though real meters compute in parallel.
	outbound eventQueue

	setupQueue
}

func newShard(f *Fleet) (*shard, error) {
	socket, err := f.openShardSocket(len(f.shards))
	random := rand.New(rand.NewPCG(uint64(f.Scenario.Seed), uint64(f.Neighborhoods[0].FirstMeter+len(f.shards))))
	return &shard{fleet: f, socket: socket, notified: make(chan struct{}, 1), random: random}, err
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
			command()
		}
		// Datagrams only become events here, so the kernel's buffer drains between
		// slices of computation.
		receivedCount, drained := s.socket.Receive(func(source netip.AddrPort, datagram []byte) {
			s.routeInbound(source, bytes.Clone(datagram))
		})
		sliceEnd := s.fleet.readClock() + timeSlice
		for now := s.fleet.readClock(); s.events.getNextDue() <= now && now < sliceEnd; now = s.fleet.readClock() {
			s.events.popEvent()()
		}
		for now := s.fleet.readClock(); s.outbound.getNextDue() <= now; {
			s.outbound.popEvent()()
		}
		s.socket.Flush()
		<-s.fleet.computingShards
		if delay := min(s.events.getNextDue(), s.outbound.getNextDue()) - s.fleet.readClock(); delay > 0 && drained {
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
	s.events.pushEvent(closeTime-s.fleet.Scenario.ClockSkew, func() {
		for _, m := range s.meters {
			m.takeReading(interval, closeTime)
		}
		s.scheduleInterval(interval + 1)
	})
}
