package multihop

// This file is link-local multicast: frames on the broadcast channel, which have no ack and no retry.

import "time"

// broadcastChannel is that of every node during a broadcast dwell interval. It is no unicast channel.
const broadcastChannel = -1

// broadcast is a frame for all neighbors of its sender.
type broadcast struct {
	sender                    *node
	size                      int
	busyCount, busyRoundCount int
	deliver                   func(neighbor int)
}

// SendToAllNeighbors sends a link-local multicast datagram, and calls deliver for each meter that receives it.
func (m *Mesh) SendToAllNeighbors(meter, size int, deliver func(neighbor int)) {
	m.scheduleBroadcast(&broadcast{sender: m.nodes[meter], size: size + frameOverhead, deliver: deliver}, 0)
}

// ListNeighbors returns the meters in range of meter, with the dark ones.
func (m *Mesh) ListNeighbors(meter int) (neighbors []int) {
	for _, other := range m.nodes[1:] {
		if areNeighbors(m.nodes[meter], other) {
			neighbors = append(neighbors, int(other.number))
		}
	}
	return neighbors
}

// scheduleBroadcast assesses the channel after pause and a backoff, within a broadcast dwell interval.
func (m *Mesh) scheduleBroadcast(b *broadcast, pause time.Duration) {
	at := m.clock.Now() + pause + m.drawBackoff(b.busyCount)
	if offset := (at + m.broadcastPhase) % broadcastInterval; offset >= dwellInterval {
		at += broadcastInterval - offset + m.drawDuration(0, dwellInterval*3/4)
	}
	m.clock.ScheduleAt(at, func() {
		switch {
		case b.sender.isDark:
		case m.isChannelClear(b.sender, broadcastChannel):
			m.transmitBroadcast(b)
		case b.busyCount < maxBusyRetryCount:
			b.busyCount++
			m.scheduleBroadcast(b, 0)
		case b.busyRoundCount+1 < maxBusyRoundCount:
			b.busyCount, b.busyRoundCount = 0, b.busyRoundCount+1
			m.scheduleBroadcast(b, m.drawPause(b.busyRoundCount))
		default:
			m.Stats.RetryDropCount++
		}
	})
}

func (m *Mesh) transmitBroadcast(b *broadcast) {
	m.Stats.AttemptCount++
	sent := &transmission{}
	m.startTransmission(sent, b.sender, broadcastChannel, b.size)
	var listeners []*node
	for _, other := range m.nodes {
		if areNeighbors(b.sender, other) && other.startReception(sent) {
			listeners = append(listeners, other)
		}
	}
	m.clock.ScheduleAt(sent.end, func() {
		for _, listener := range listeners {
			if listener.number != Root && !listener.isDark && m.drawReception(sent, listener, b.size) {
				b.deliver(int(listener.number))
			}
		}
	})
}
