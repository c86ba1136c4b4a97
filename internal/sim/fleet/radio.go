package fleet

import (
	"sync"
	"time"

	"fogsum.example/fogsum/internal/protocol/wire"
)

// maxQueueDelay is the airtime that may wait for a capped mesh. Beyond it,
// datagrams are dropped.
const maxQueueDelay = time.Second

// mesh is the radio channel that the meters of one primary fog node share.
type mesh struct {
	mutex    sync.Mutex
	freeTime time.Duration
}

// reserveAirtime returns the end of a transmission, or false if the queue is full.
func (m *mesh) reserveAirtime(now, airtime time.Duration) (endTime time.Duration, ok bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.freeTime > now && m.freeTime+airtime > now+maxQueueDelay {
		return 0, false
	}
	m.freeTime = max(m.freeTime, now) + airtime
	return m.freeTime, true
}

// transmitDatagram counts a datagram in either direction, and adds deliver to
// queue zero, one or two times, due after the radio's delay.
func (s *shard) transmitDatagram(queue *eventQueue, channel *mesh, datagram []byte, deliver func()) {
	s.countTraffic(datagram)
	radio, sendTime := &s.fleet.Scenario.Radio, s.fleet.readClock()
	if s.isBandwidthCapped {
		airtime := time.Duration(float64(8*len(datagram)) / radio.BandwidthKbps * float64(time.Millisecond))
		var ok bool
		if sendTime, ok = channel.reserveAirtime(sendTime, airtime); !ok {
			return
		}
	}
	if s.random.Float64() < radio.Loss {
		return
	}
	copyCount := 1
	if s.random.Float64() < radio.Duplicate {
		copyCount = 2
	}
	for range copyCount {
		queue.pushEvent(sendTime+radio.Delay+time.Duration(s.random.Int64N(int64(radio.Jitter)+1)), deliver)
	}
}

func (s *shard) countTraffic(datagram []byte) {
	header, _, _ := wire.Split(datagram) // inbound ones were checked by routeInbound
	size := int64(len(datagram))
	switch header.Type {
	case wire.TypeReport:
		s.usage.ReportBytes += size
	case wire.TypeAck:
		if ack, _ := wire.ParseAck(wire.StripTag(datagram)[wire.HeaderSize:]); ack.Status == wire.StatusOffsetsStored {
			s.usage.SetupBytes += size
		} else {
			s.usage.ReportBytes += size
		}
	case wire.TypeShareRequest, wire.TypeShareResponse, wire.TypePoll:
		s.usage.RecoveryBytes += size
	case wire.TypeProbe, wire.TypeProbeReply:
		s.usage.RecoveryBytes += size
		s.usage.ProbeBytes += size
	default:
		s.usage.SetupBytes += size
	}
}
