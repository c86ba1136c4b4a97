package fleet

// This file counts the bytes and the airtime of the meter link.

import (
	"encoding/binary"
	"iter"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/protocol/rostersync"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/internal/sim/multihop"
	"fogsum.example/fogsum/internal/sim/radio"
	"fogsum.example/fogsum/internal/sim/record"
	"fogsum.example/fogsum/internal/sim/reports"
)

// maxCountedMessages bounds the deliveries that each meter remembers in order to recognize repeats.
const maxCountedMessages = 1024

// messageKey is equal for all copies and retries of one message to or from a meter.
type messageKey struct {
	datagramType wire.Type
	// position is an interval or, with section, the offset of a roster chunk.
	section  byte
	position uint32
}

// airtimeCounter is the use of one link.
type airtimeCounter struct {
	refused time.Duration
	carried map[record.TrafficClass]time.Duration
	// minSetup counts each datagram that the first key setup needs once.
	minSetup time.Duration
}

func countsOnlyFirstDeliveries(class record.TrafficClass) bool {
	return class == record.ClassFirstDeliveries || class == record.ClassShareExchanges
}

// addTransmission counts a report or a share message as a repeat, until countDelivery finds that it is none.
func (a *airtimeCounter) addTransmission(class record.TrafficClass, sent radio.Transmission) {
	if sent.IsRefused {
		a.refused += sent.Airtime
	} else if countsOnlyFirstDeliveries(class) {
		a.addCarried(record.ClassRepeats, sent.Airtime)
	} else {
		a.addCarried(class, sent.Airtime)
	}
}

func (a *airtimeCounter) addCarried(class record.TrafficClass, airtime time.Duration) {
	if a.carried == nil {
		a.carried = map[record.TrafficClass]time.Duration{}
	}
	a.carried[class] += airtime
}

func (a *airtimeCounter) buildRecord(hops multihop.Stats) record.Airtime {
	result := record.Airtime{OfferedS: a.refused.Seconds(), DroppedS: a.refused.Seconds(), Hops: hops}
	for class, airtime := range a.carried {
		if airtime > 0 {
			result.OfferedS += airtime.Seconds()
			result.AddCarried(class, airtime.Seconds())
		}
	}
	return result
}

// listReporters iterates over the reports in a datagram from m, with the meters that made them.
func (m *simulatedMeter) listReporters(datagram []byte) iter.Seq2[*simulatedMeter, reports.Carried] {
	return func(yield func(*simulatedMeter, reports.Carried) bool) {
		for _, report := range reports.List(datagram, m.neighborhood.getPayloadSize) {
			if reporter := m.shard.findMeter(report.Header); reporter != nil && !yield(reporter, report) {
				return
			}
		}
	}
}

// countTraffic adds a valid datagram to or from m to the byte counts, and returns the class
// that it has unless it is a repeat.
func (m *simulatedMeter) countTraffic(datagram []byte) record.TrafficClass {
	header, body, _ := wire.Split(datagram)
	usage := &m.shard.usage
	byteCount, class := &usage.ReportBytes, record.ClassRequests
	switch header.Type {
	case wire.TypeReport:
		class = record.ClassFirstDeliveries
	case wire.TypeAnswer:
		if len(reports.List(datagram, m.neighborhood.getPayloadSize)) > 0 {
			class = record.ClassFirstDeliveries
		} else if len(reports.ListEntries(datagram, m.neighborhood.getPayloadSize)) > 0 {
			byteCount, class = &usage.RecoveryBytes, record.ClassShareExchanges
		}
	case wire.TypeFetch:
		if entries := reports.ListEntries(datagram, m.neighborhood.getPayloadSize); len(entries) > 0 {
			if class = record.ClassAcks; wire.GetType(entries[0].Datagram) == wire.TypeShareRequest {
				byteCount, class = &usage.RecoveryBytes, record.ClassShareExchanges
			}
		}
	case wire.TypeAck:
		class = record.ClassAcks
		if ack, _ := wire.ParseAck(body); ack.Status == wire.StatusOffsetsStored {
			byteCount, class = &usage.SetupBytes, record.ClassSetup
		}
	case wire.TypeShareRequest, wire.TypeShareResponse:
		byteCount, class = &usage.RecoveryBytes, record.ClassShareExchanges
	case wire.TypePoll, wire.TypeDiagnosisRequest, wire.TypeDiagnosisResponse:
		byteCount = &usage.RecoveryBytes
	case wire.TypeOffsets, wire.TypeSyncRequest, wire.TypeSyncReply:
		byteCount, class = &usage.SetupBytes, record.ClassSetup
	default:
		if wire.IsLinkLocal(datagram) {
			class = record.ClassHandoffs
		}
	}
	*byteCount += int64(len(datagram))
	return class
}

// addFirstMessages reports whether a datagram has a report or a share message that has not been delivered before.
func (m *simulatedMeter) addFirstMessages(datagram []byte) (isNew bool) {
	switch header, body, _ := wire.Split(datagram); header.Type {
	case wire.TypeShareRequest:
		request, _ := wire.ParseShareRequest(body)
		return m.addCountedMessage(messageKey{datagramType: header.Type, position: request.Interval})
	case wire.TypeShareResponse:
		response, _ := wire.ParseShareResponse(body)
		return m.addCountedMessage(messageKey{datagramType: header.Type, position: response.Interval})
	default:
		for reporter, report := range m.listReporters(datagram) {
			key := messageKey{datagramType: wire.TypeReport, position: report.Interval}
			isNew = reporter.addCountedMessage(key) || isNew
		}
		for _, e := range reports.ListEntries(datagram, m.neighborhood.getPayloadSize) {
			header := e.GetHeader()
			isShare := header.Type == wire.TypeShareRequest || header.Type == wire.TypeShareResponse
			if holder := m.shard.findMeter(header); isShare && holder != nil && !e.IsName() {
				isNew = holder.addFirstMessages(e.Datagram) || isNew
			}
		}
		return isNew
	}
}

// countDelivery is called for a datagram to or from m that has reached a running receiver over a limited link.
func (m *simulatedMeter) countDelivery(class record.TrafficClass, datagram []byte, airtime time.Duration) {
	header, body, _ := wire.Split(datagram)
	c, key := m.collector, messageKey{datagramType: header.Type}
	switch {
	case countsOnlyFirstDeliveries(class):
		if m.addFirstMessages(datagram) {
			c.airtime.addCarried(record.ClassRepeats, -airtime)
			c.airtime.addCarried(class, airtime)
		}
	case class != record.ClassSetup || header.Type == wire.TypeSyncRequest:
	case header.Type == wire.TypeSyncReply:
		if key.section, key.position = body[0], binary.BigEndian.Uint32(body[3:]); m.addCountedMessage(key) {
			c.airtime.minSetup += airtime + c.ComputeAirtime(wire.Overhead+rostersync.RequestSize)
		}
	case m.addCountedMessage(key):
		c.airtime.minSetup += airtime
	}
}

// addCountedMessage returns false if key has been added before.
func (m *simulatedMeter) addCountedMessage(key messageKey) (isNew bool) {
	if isNew = !slices.Contains(m.countedMessages, key); isNew {
		m.countedMessages = append(m.countedMessages[max(len(m.countedMessages)-maxCountedMessages, 0):], key)
	}
	return isNew
}
