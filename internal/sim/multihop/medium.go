package multihop

// This file is the physical layer: airtime, frequency hopping, carrier sense and collisions.

import (
	"math"
	"slices"
	"time"
)

const (
	// frameOverhead and ackSize are the 154 bytes that a link-local datagram adds on the air.
	frameOverhead, ackSize = 104, 50
	ackDelay               = time.Millisecond

	// No unicast frame starts in the first dwellInterval of a broadcastInterval. A receiver
	// also changes its channel once per dwellInterval.
	broadcastInterval = 1020 * time.Millisecond
	dwellInterval     = 255 * time.Millisecond

	// A parent must be 10 dB above the sensitivity. At a path loss exponent of 3.5, a frame is
	// therefore sensed, and interferes, 1.9 times as far as a link reaches.
	senseRange = 1.9
	// A frame survives an interferer that is captureRatio times as far away as its sender: 10 dB.
	captureRatio = 1.9
	// A transmission is sensed from senseDelay after its start. senseTail stands for the second
	// clear channel assessment, 2 ms after the first, which protects the gap before an ack.
	senseDelay, senseTail = 500 * time.Microsecond, 2 * time.Millisecond
)

type medium struct {
	// bitsPerSecond is the nominal rate, unless SetRateFactor has changed it.
	bitsPerSecond int
	channelCount  uint64
	// broadcastPhase shifts the broadcast schedule against the clock.
	broadcastPhase time.Duration
	signals        []signal
}

// signal is a transmission as carrier sense sees it, until senseTail after its end.
type signal struct {
	sender     *node
	channel    int
	start, end time.Duration
	// transmission is reused after end.
	transmission *transmission
}

type transmission struct {
	signal
	// interferers have sent on the same channel at the same time.
	interferers []*node
}

// newMedium selects the North American channel plan for a rate.
func newMedium(bitsPerSecond int, broadcastPhase time.Duration) medium {
	created := medium{bitsPerSecond: bitsPerSecond, channelCount: 129, broadcastPhase: broadcastPhase}
	if bitsPerSecond > 200_000 {
		created.channelCount = 42
	} else if bitsPerSecond > 100_000 {
		created.channelCount = 64
	}
	return created
}

// SetRateFactor makes the radios send at a fraction of their nominal rate.
func (m *Mesh) SetRateFactor(factor float64) {
	m.bitsPerSecond = max(int(math.Round(factor*float64(m.config.BitsPerSecond))), 1)
}

func (m *medium) computeAirtime(byteCount int) time.Duration {
	return time.Duration(8*byteCount) * time.Second / time.Duration(m.bitsPerSecond)
}

// ComputeHopAirtime returns the time for which one attempt and its ack occupy a link,
// for a datagram with size bytes of UDP payload. It omits the source route.
func (m *Mesh) ComputeHopAirtime(size int, isRouted bool) time.Duration {
	if isRouted {
		size += routedOverhead
	}
	return m.computeAirtime(size+frameOverhead+ackSize) + ackDelay
}

// ComputeRoofline returns the datagrams per second that the root could receive if
// its children never collided or backed off.
func (m *Mesh) ComputeRoofline(size int) float64 {
	return (1 - dwellInterval.Seconds()/broadcastInterval.Seconds()) / m.ComputeHopAirtime(size, true).Seconds()
}

// findChannel returns the channel on which receiver listens at present.
func (m *Mesh) findChannel(receiver *node) int {
	const phaseStep = 37 * time.Millisecond
	slot := (m.clock.Now() + time.Duration(receiver.number)*phaseStep) / dwellInterval
	hash := (uint64(slot)<<20 + uint64(receiver.number)) * 0x9e3779b97f4a7c15
	return int((hash ^ hash>>31) * 0xbf58476d1ce4e5b9 >> 32 % m.channelCount)
}

func (m *Mesh) isChannelClear(n *node, channel int) bool {
	now := m.clock.Now()
	return n.busyUntil <= now && !slices.ContainsFunc(m.signals, func(s signal) bool {
		return s.channel == channel && s.start+senseDelay <= now && now < s.end+senseTail &&
			computeDistance(n, s.sender) <= senseRange
	})
}

// startTransmission overwrites t.
func (m *Mesh) startTransmission(t *transmission, sender *node, channel, frameSize int) {
	now := m.clock.Now()
	*t = transmission{signal{sender, channel, now, now + m.computeAirtime(frameSize), t}, t.interferers[:0]}
	m.signals = slices.DeleteFunc(m.signals, func(s signal) bool { return s.end+senseTail <= now })
	for _, s := range m.signals {
		if s.channel == channel && s.end > now {
			s.transmission.interferers = append(s.transmission.interferers, sender)
			t.interferers = append(t.interferers, s.sender)
		}
	}
	m.signals, sender.busyUntil = append(m.signals, t.signal), max(sender.busyUntil, t.end)
}

// startReception reports whether n is free to receive t, and then keeps it busy.
func (n *node) startReception(t *transmission) bool {
	if n.isDark || n.busyUntil > t.start {
		return false
	}
	n.busyUntil = t.end
	return true
}

func (t *transmission) collidesAt(receiver *node) bool {
	return slices.ContainsFunc(t.interferers, func(interferer *node) bool {
		return computeDistance(interferer, receiver) < min(senseRange, captureRatio*computeDistance(t.sender, receiver))
	})
}

// drawReception reports whether a frame of t arrives intact.
func (m *Mesh) drawReception(t *transmission, receiver *node, frameSize int) bool {
	return !t.collidesAt(receiver) && m.random.Float64() >= computeErrorRate(t.sender, receiver, frameSize)
}
