package collection

// An echo is a request for nothing. It shows that the link works, reads a meter's clock, and
// measures the delay behind datagrams that have no answer of their own.

import (
	"slices"
	"time"

	"fogsum.example/fogsum/internal/fog/congestion"
	"fogsum.example/fogsum/internal/fog/link"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// repliesPerEcho lets a link on which meters speak first be measured too.
const repliesPerEcho = 32

type echoes struct {
	link.Monitor
	// candidates holds the meters heard last.
	candidates [16]*Meter
	addedCount int
	// cursor rotates through the candidates, and through all meters.
	cursor int
	// clockReadAt is the time of the last round of ReadClocks, and confirmedAt that of confirmLink.
	clockReadAt, confirmedAt time.Duration
}

func newEchoes() echoes { return echoes{Monitor: link.NewMonitor(), clockReadAt: longAgo} }

func (e *echoes) addCandidate(meter *Meter) {
	if !slices.Contains(e.candidates[:], meter) {
		e.candidates[e.addedCount%len(e.candidates)] = meter
		e.addedCount++
	}
}

// IsLinkDown reports whether no meter answers.
func (m *Mesh) IsLinkDown() bool { return m.echoes.IsDown() }

// CheckLink sends an echo if requests go unanswered, and returns the time of the next call.
func (m *Mesh) CheckLink() (wakeAt time.Duration) {
	getEchoTime := func() time.Duration { return m.echoes.GetEchoTime(m.GetTimeout(), m.Timing.MaxBackoff()/4) }
	if m.now >= getEchoTime() {
		if m.echoes.AddEcho(m.now) {
			m.RotateGateway()
		}
		m.sendEchoes(1)
	}
	return getEchoTime()
}

// ReadClocks sends a round of echoes once the last sample of the meters' time is older than maxAge, and
// returns the time of the next call.
func (m *Mesh) ReadClocks(maxAge time.Duration) (wakeAt time.Duration) {
	getDueTime := func() time.Duration {
		dueAt := m.echoes.clockReadAt + m.GetTimeout()
		if sampledAt, found := m.Clock.GetSampleTime(); found {
			dueAt = max(dueAt, sampledAt+maxAge)
		}
		return dueAt
	}
	if m.IsLinkDown() {
		return never // CheckLink's echoes read the clocks too
	}
	if m.now >= getDueTime() {
		m.echoes.clockReadAt = m.now
		m.sendEchoes(link.ClockSampleCount)
	}
	return getDueTime()
}

// confirmLink calls for an answer from now on. The totals that need one at the same time share it.
func (m *Mesh) confirmLink() {
	if m.echoes.AddRequest(m.now); m.echoes.confirmedAt != m.now {
		m.echoes.confirmedAt = m.now
		m.sendEchoes(2)
	}
}

func (m *Mesh) sendEchoes(count int) {
	for range count {
		if meter := m.selectLiveMeter(); meter != nil {
			meter.SendEcho()
		}
	}
}

// selectLiveMeter returns a reachable meter that was heard since its last timeout, or else any
// reachable one, or nil. Consecutive calls select distant slots, because a dark street has adjacent ones.
func (m *Mesh) selectLiveMeter() *Meter {
	const primeStride = 8419
	e := &m.echoes
	for range e.candidates {
		e.cursor++
		if meter := e.candidates[e.cursor%len(e.candidates)]; meter != nil && meter.IsAnswering() {
			return meter
		}
	}
	for range m.epochs {
		e.cursor++
		meters := m.epochs[e.cursor%len(m.epochs)].meters
		for offset := range meters {
			if meter := meters[(e.cursor*primeStride+offset)%len(meters)]; meter.IsReachable() {
				return meter
			}
		}
	}
	return nil
}

// SendEcho sends an echo to a reachable meter, whether or not the window is open.
func (meter *Meter) SendEcho() {
	meter.sendRequest(request{kind: requestEcho}, wire.ReportRequest{Interval: meter.Epoch.mesh.closedInterval}, 1)
}

// AddOneWay charges the window for a datagram of size bytes that was just sent to the meter.
func (meter *Meter) AddOneWay(size int) {
	if c, now := meter.collector, meter.Epoch.mesh.now; c != nil {
		if c.window.SendOneWay(now, congestion.GetCost(size)) {
			meter.SendEcho()
		}
	}
}

// AddReply records a reply of size bytes to the meter's own datagram. It needs no window, because
// it is no larger than what it answers, and ends that meter's retries.
func (meter *Meter) AddReply(size int) {
	c := meter.collector
	if c == nil {
		return
	}
	c.window.CountTraffic(meter.Epoch.mesh.now, congestion.GetCost(size))
	if c.replyCount++; c.replyCount >= repliesPerEcho && c.IsOpen() {
		c.replyCount = 0
		meter.SendEcho()
	}
}
