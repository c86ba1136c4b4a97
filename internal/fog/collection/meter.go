package collection

import (
	"errors"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/fog/link"
	"fogsum.example/fogsum/internal/fog/liveness"
	"fogsum.example/fogsum/internal/fog/scheduler"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// Meter is what the leader knows of the meter in one slot of an Epoch.
type Meter struct {
	Epoch *Epoch
	Slot  uint16
	// rank is the meter's position among those of its collector.
	rank uint32

	liveness liveness.Detector
	entry    scheduler.Entry
	// hasOwnGateway means that the meter has answered through gatewayIndex, which was not that of its collector.
	hasOwnGateway bool
	gatewayIndex  uint8
	// isSyncReplyQueued means that a reply to its sync request waits for the window.
	isSyncReplyQueued bool
	// awaitsRoster means that its last answer to a report request had that flag, and no report.
	awaitsRoster bool
	// omittedInterval is the last whose frozen set lacks the meter.
	omittedInterval uint32
	// exchangeSequence is that of the last share or diagnosis request.
	exchangeSequence uint32
	// uploadEndAt is the time by which the last request for its share offsets has brought them and a report.
	uploadEndAt time.Duration
	// collector is nil while the address is unknown.
	collector *Collector
	// head is nil, or of the last interval in which the meter was one.
	head  *head
	route route
}

// GetID returns the name of the meter in a datagram's header.
func (meter *Meter) GetID() link.Meter {
	return link.Meter{Neighborhood: meter.Epoch.Neighborhood, Epoch: meter.Epoch.Number, Slot: meter.Slot}
}

// GetCollector returns nil if the meter's address is unknown.
func (meter *Meter) GetCollector() *Collector { return meter.collector }

// HandleMove follows a change of the meter's stored address.
func (meter *Meter) HandleMove() {
	m := meter.Epoch.mesh
	m.policy.Retries.AddMove(meter.GetID(), m.now)
	if meter.Locate(); meter.entry.HasQueuedAck() {
		meter.QueueAck()
	}
}

// Locate assigns the meter to the collector of its stored address.
func (meter *Meter) Locate() {
	e := meter.Epoch
	address := e.source.GetAddress(int(meter.Slot))
	if !address.IsValid() {
		return
	}
	previous := meter.collector
	if meter.collector = e.mesh.findCollector(address.Addr()); previous == nil && e.isInForce {
		meter.rank = uint32(meter.collector.MeterCount)
		meter.collector.MeterCount++
	}
	if !slices.Contains(e.collectors, meter.collector) {
		e.collectors = append(e.collectors, meter.collector)
	}
}

// IsReachable reports whether a datagram sent now can reach the meter, if it is alive.
func (meter *Meter) IsReachable() bool {
	m := meter.Epoch.mesh
	if meter.collector == nil {
		meter.Locate() // Another replica may have supplied the address.
	}
	return meter.collector != nil && m.policy.IsReachable(meter.liveness.GetLastReceiveTime())
}

// IsAnswering reports whether the meter is reachable, and has sent a datagram since its last timeout.
func (meter *Meter) IsAnswering() bool {
	return meter.liveness.HasReceivedSinceTimeout() && meter.IsReachable()
}

// HasSentSince reports whether a datagram of the meter has arrived at or after since.
func (meter *Meter) HasSentSince(since time.Duration) bool {
	return meter.liveness.GetLastReceiveTime() >= since
}

// GetTimeoutCount returns the number of consecutive requests without an answer.
func (meter *Meter) GetTimeoutCount() int { return meter.liveness.GetTimeoutCount() }

func (meter *Meter) getState() liveness.State { return meter.liveness.GetState(meter.isLinkLossy()) }

func (meter *Meter) isUnresponsive() bool { return meter.getState() >= liveness.Unresponsive }

// isLinkLossy is false where further requests to absent meters would delay the others: on a link that queues, and on
// a multi-hop mesh that ever has. Jitter can imitate a queue once, so on other links only this interval counts.
func (meter *Meter) isLinkLossy() bool {
	c := meter.collector
	if c == nil || c.mesh.now >= c.lossyUntil {
		return false
	} else if c.mesh.Timing.IsMultihop() || c.mesh.HasHeads() {
		return !c.HasQueued()
	}
	return !c.HasQueued() || !c.HasQueuedInInterval()
}

// HandleDatagram records an authentic datagram of size bytes. Call it after the datagram's
// reports have been added. isFresh means that it cannot be a replay.
func (meter *Meter) HandleDatagram(size int, isFresh bool) {
	m := meter.Epoch.mesh
	if meter.head.isCurrent() {
		size = min(size, wire.RelayedReportSize) // A bundle would inflate the rate, which sizes single exchanges.
	}
	// A flood of replays need not have crossed the link, and would inflate its rate. Real retries are seconds apart.
	if meter.collector != nil && (isFresh || m.now-meter.liveness.GetLastReceiveTime() >= m.Timing.Tick()/2) {
		meter.collector.CountDatagram(size)
	}
	if c := meter.collector; c != nil {
		if c.lastReceivedAt, c.echoTargets.lastSender = m.now, meter; !c.IsSilent() {
			m.lastReceivedAt = m.now
		}
	}
	if isFresh && meter.collector != nil {
		meter.liveness.ResetTimeouts()
		meter.collector.echoTargets.addCandidate(meter)
	}
	meter.RecordActivity()
}

// RecordActivity follows a datagram from the meter in any epoch. The first since a timeout ends the meter's backoff.
// Later ones do not, because replays could then cause any number of requests.
func (meter *Meter) RecordActivity() {
	m := meter.Epoch.mesh
	if meter.liveness.GetLastReceiveTime() == minTime {
		m.firstContactAt = m.now
	}
	if meter.liveness.RecordDatagram(m.now) || !meter.isQueued() {
		meter.schedule(m.now)
	}
}

func (meter *Meter) checkInvariants() error {
	if meter.collector == nil && meter.entry.GetState() != scheduler.Idle {
		return errors.New("it has a report request, but no collector")
	} else if meter.head != nil {
		if err := meter.head.CheckInvariants(); err != nil {
			return err
		}
	}
	return meter.liveness.CheckInvariants(meter.Epoch.mesh.now)
}
