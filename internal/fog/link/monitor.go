// Package link measures the meter link of one mesh with probes: its round trip, its
// loss, whether it is down, and the time on the meters' clocks. It does no I/O, and
// its times are monotonic.
package link

import (
	"math"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
)

const (
	never = time.Duration(math.MaxInt64)

	maxCandidateCount = 16
	// The loss of a round trip is an average over about lossSampleCount probes and share
	// requests, which starts from initialLoss.
	initialLoss     = 0.08
	minLoss         = 0.03
	lossSampleCount = 64
	// negligibleLoss is reached after 180 answers from the start, or 70 from a single loss.
	negligibleLoss = 0.005
)

// Meter names a meter of the mesh.
type Meter struct {
	Neighborhood uint32
	Epoch, Slot  uint16
}

// Probe is a datagram that a live meter answers at once.
type Probe struct {
	Meter      Meter
	Nonce      uint64
	IsAnswered bool

	sentAt time.Duration
	// measuresLoss means that the meter was alive a moment ago, and that the probe has
	// been neither answered nor counted as lost.
	measuresLoss bool
}

type candidate struct {
	meter   Meter
	heardAt time.Duration
}

// Monitor is what the leader of a mesh knows of its meter link.
type Monitor struct {
	timing deployment.Timing
	// candidates holds the meters heard last, oldest first.
	candidates []candidate
	// probes has consecutive nonces, of which the last is lastNonce.
	probes    []*Probe
	lastNonce uint64

	roundTrip, deviation time.Duration
	loss                 float64
	// unansweredSince is the time of the first request since the last answer, or never.
	unansweredSince time.Duration
	answeredAt      time.Duration
	upSince         time.Duration
}

// NewMonitor returns the monitor of a link that has worked since upSince. The nonces of
// its probes follow lastNonce, which must make them unique for this node.
func NewMonitor(timing deployment.Timing, upSince time.Duration, lastNonce uint64) *Monitor {
	return &Monitor{
		timing: timing, lastNonce: lastNonce, loss: initialLoss,
		unansweredSince: never, answeredAt: -never / 2, upSince: upSince,
	}
}

// AddCandidate records a datagram from meter, which makes it a good one to probe.
func (m *Monitor) AddCandidate(now time.Duration, meter Meter) {
	if index := slices.IndexFunc(m.candidates, func(c candidate) bool { return c.meter == meter }); index >= 0 {
		m.candidates = slices.Delete(m.candidates, index, index+1)
	} else if len(m.candidates) == maxCandidateCount {
		m.candidates = slices.Delete(m.candidates, 0, 1)
	}
	m.candidates = append(m.candidates, candidate{meter, now})
}

// StartProbe returns a probe for a meter that was heard recently or, if there is none, for
// the result of selectAny. It returns nil if that finds none either.
func (m *Monitor) StartProbe(now time.Duration, selectAny func() (Meter, bool)) *Probe {
	m.candidates = slices.DeleteFunc(m.candidates, func(c candidate) bool { return now-c.heardAt > m.timing.Cutoff/2 })
	if len(m.candidates) > 0 {
		probe := m.StartProbeOf(now, m.candidates[0].meter)
		probe.measuresLoss, m.candidates = true, slices.Delete(m.candidates, 0, 1)
		return probe
	} else if meter, found := selectAny(); found {
		return m.StartProbeOf(now, meter)
	}
	return nil
}

// StartProbeOf returns a probe for meter.
func (m *Monitor) StartProbeOf(now time.Duration, meter Meter) *Probe {
	m.lastNonce++
	probe := &Probe{Meter: meter, Nonce: m.lastNonce, sentAt: now}
	m.probes = append(m.probes, probe)
	m.AddRequest(now)
	return probe
}

// FinishProbe records a probe reply, and returns its delay. ok is false for a replay.
func (m *Monitor) FinishProbe(now time.Duration, meter Meter, nonce uint64) (delay time.Duration, ok bool) {
	if m.lastNonce-nonce >= uint64(len(m.probes)) {
		return 0, false
	}
	probe := m.probes[len(m.probes)-1-int(m.lastNonce-nonce)]
	if probe.IsAnswered || probe.Meter != meter {
		return 0, false
	}
	if probe.measuresLoss {
		m.AddLossSample(false)
	}
	probe.IsAnswered, probe.measuresLoss = true, false
	return now - probe.sentAt, true
}

// ExpireProbes counts the probes that will not be answered as lost. A probe outlives
// GetTimeout, so that a round trip that has grown beyond it is still measured.
func (m *Monitor) ExpireProbes(now time.Duration) {
	for len(m.probes) > 0 && now-m.probes[0].sentAt > 2*m.getMaxTimeout() {
		// Silence since the probe is an outage, and not loss.
		if probe := m.probes[0]; probe.measuresLoss && m.answeredAt > probe.sentAt && m.upSince < probe.sentAt {
			m.AddLossSample(true)
		}
		m.probes = m.probes[1:]
	}
}

// AddRequest records a request that a live meter answers.
func (m *Monitor) AddRequest(sentAt time.Duration) {
	m.unansweredSince = min(m.unansweredSince, sentAt)
}

// AddAnswer records the first answer to some request, which shows that the link works in
// both directions.
func (m *Monitor) AddAnswer(now time.Duration) {
	if m.IsDown(now) {
		m.upSince = now
	}
	m.unansweredSince, m.answeredAt = never, now
}

// AddRoundTrip records the delay of an answer that its meter sent at once.
func (m *Monitor) AddRoundTrip(delay time.Duration) {
	if m.roundTrip == 0 {
		m.roundTrip, m.deviation = max(delay, 1), delay/4
	}
	m.deviation += ((delay - m.roundTrip).Abs() - m.deviation) / 8
	m.roundTrip += (delay - m.roundTrip) / 8
}

// AddLossSample records whether a request to a live meter went unanswered.
func (m *Monitor) AddLossSample(isLost bool) {
	if m.loss -= m.loss / lossSampleCount; isLost {
		m.loss += 1.0 / lossSampleCount
	}
}

// GetLoss returns the probability that a live meter does not answer a request.
func (m *Monitor) GetLoss() float64 { return max(m.loss, minLoss) }

// IsLossless reports whether no recent request to a live meter has gone unanswered. With a long
// timeout that is unknown, because a recovery ends before its lost requests expire.
func (m *Monitor) IsLossless() bool {
	return m.loss < negligibleLoss && m.GetTimeout() < m.timing.RadioTimeout()/6
}

// GetTimeout returns the time after which a request counts as unanswered.
func (m *Monitor) GetTimeout() time.Duration {
	if m.roundTrip == 0 {
		return m.timing.RadioTimeout() * 3 / 4
	}
	return min(m.roundTrip+max(4*m.deviation, m.timing.RadioTimeout()/20), m.getMaxTimeout())
}

func (m *Monitor) getMaxTimeout() time.Duration { return 2 * m.timing.RadioTimeout() }

// GetUnansweredSince returns the time of the first request since the last answer.
func (m *Monitor) GetUnansweredSince() (sentAt time.Duration, found bool) {
	return m.unansweredSince, m.unansweredSince != never
}

// GetAnswerTime returns the time of the last answer.
func (m *Monitor) GetAnswerTime() time.Duration { return m.answeredAt }

// IsDown reports whether no meter has answered for several timeouts.
func (m *Monitor) IsDown(now time.Duration) bool {
	return now-4*m.timing.RadioTimeout() > m.unansweredSince
}

// GetUptime returns the time since the link was last down.
func (m *Monitor) GetUptime(now time.Duration) time.Duration {
	if m.IsDown(now) {
		return 0
	}
	return now - m.upSince
}
