package fleet

import (
	"encoding/binary"
	"time"

	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/internal/sim/record"
)

// messageKey is equal for all copies and retries of one message to or from a meter.
type messageKey struct {
	datagramType wire.Type
	// position is an interval or, with section, the offset of a roster chunk.
	section  byte
	position uint32
}

// countTraffic adds a valid datagram to the byte counts, and returns the class that
// it has unless it is a repeat.
func (s *shard) countTraffic(datagram []byte) record.TrafficClass {
	header, body, _ := wire.Split(datagram)
	size := int64(len(datagram))
	byteCount, class := &s.usage.SetupBytes, record.ClassSetup
	switch header.Type {
	case wire.TypeReport:
		byteCount, class = &s.usage.ReportBytes, record.ClassFirstDeliveries
	case wire.TypeReportRequest, wire.TypeNoReport:
		byteCount, class = &s.usage.ReportBytes, record.ClassRequests
	case wire.TypeAck:
		if ack, _ := wire.ParseAck(body); header.Slot == wire.MulticastSlot || ack.Status != wire.StatusOffsetsStored {
			byteCount, class = &s.usage.ReportBytes, record.ClassAcks
		}
	case wire.TypeShareRequest, wire.TypeShareResponse:
		byteCount, class = &s.usage.RecoveryBytes, record.ClassShareExchanges
	case wire.TypePoll:
		byteCount, class = &s.usage.RecoveryBytes, record.ClassRequests
	case wire.TypeProbe, wire.TypeProbeReply:
		byteCount, class = &s.usage.RecoveryBytes, record.ClassRequests
		s.usage.ProbeBytes += size
	default:
	}
	*byteCount += size
	return class
}

// accountAirtime classifies a unicast datagram that a capped mesh has carried. A report
// or share message is a repeat unless it is the first copy to be delivered.
func (m *simulatedMeter) accountAirtime(
	class record.TrafficClass, datagram []byte, airtime time.Duration, isDelivered bool,
) {
	header, body, _ := wire.Split(datagram)
	channel, key := m.neighborhood.mesh, messageKey{datagramType: header.Type}
	var minSetupAirtime time.Duration
	switch {
	case class == record.ClassFirstDeliveries || class == record.ClassShareExchanges:
		if key.position = binary.BigEndian.Uint32(body); !isDelivered || !m.addCountedMessage(key) {
			class = record.ClassRepeats
		}
	case class != record.ClassSetup || header.Type == wire.TypeSyncRequest:
	case header.Type == wire.TypeSyncReply:
		if key.section, key.position = body[0], binary.BigEndian.Uint32(body[3:]); m.addCountedMessage(key) {
			minSetupAirtime = channel.computeNominalAirtime(len(datagram)) +
				channel.computeNominalAirtime(wire.Overhead+rostersync.RequestSize)
		}
	case m.addCountedMessage(key):
		minSetupAirtime = channel.computeNominalAirtime(len(datagram))
	}
	channel.addCarriedAirtime(class, airtime, minSetupAirtime)
}

// addCountedMessage returns false if key has been added before.
func (m *simulatedMeter) addCountedMessage(key messageKey) (isNew bool) {
	if m.countedMessages == nil {
		m.countedMessages = map[messageKey]bool{}
	}
	isNew = !m.countedMessages[key]
	m.countedMessages[key] = true
	return isNew
}
