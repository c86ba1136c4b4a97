package link

import (
	"math"
	"time"
)

const (
	never = time.Duration(math.MaxInt64)
	// maxEchoCount is the number of unanswered echoes after which the gateway counts as failed.
	maxEchoCount = 3
	// silentCount is the number of unanswered echoes after which requests pause.
	silentCount = 1
)

// Monitor tells silent meters from a failed link. While requests go unanswered, it calls for
// echoes to meters that were alive a moment ago.
type Monitor struct {
	// unansweredSince is the time of the first request since the last answer, or never.
	unansweredSince time.Duration
	echoedAt        time.Duration
	echoCount       int
}

// NewMonitor returns the monitor of a link on which nothing has been sent.
func NewMonitor() Monitor {
	return Monitor{unansweredSince: never, echoedAt: -never / 2}
}

// AddRequest records that an answer is expected from now on.
func (m *Monitor) AddRequest(now time.Duration) { m.unansweredSince = min(m.unansweredSince, now) }

// AddAnswer records an answer, and reports whether it ends an outage. One after its timeout shows that
// the gateway works, and that the link is still congested.
func (m *Monitor) AddAnswer(isInTime bool) (wasDown bool) {
	wasDown = m.IsDown()
	if isInTime {
		m.unansweredSince, m.echoCount = never, 0
	}
	m.echoCount = min(m.echoCount, silentCount+1)
	return wasDown
}

// IsDown reports whether several echoes in a row have gone unanswered.
func (m *Monitor) IsDown() bool { return m.echoCount > maxEchoCount }

// HasNextGatewayFailed reports whether the link is down, and an echo through another gateway has gone unanswered.
func (m *Monitor) HasNextGatewayFailed() bool { return m.echoCount > maxEchoCount+1 }

// IsSilent reports whether an echo has gone unanswered.
func (m *Monitor) IsSilent() bool { return m.echoCount > silentCount }

// GetEchoTime returns the time of the next echo. The period grows with the length of an outage.
func (m *Monitor) GetEchoTime(requestTimeout, maxPeriod time.Duration) time.Duration {
	if m.unansweredSince == never {
		return never
	}
	period := max(requestTimeout/2, min((m.echoedAt-m.unansweredSince)/2, maxPeriod))
	return max(m.echoedAt+period, m.unansweredSince+requestTimeout)
}

// AddEcho records an echo that GetEchoTime called for. It reports whether to send it through
// the next gateway, because the fault may be in this one's own link.
func (m *Monitor) AddEcho(now time.Duration) (needsNextGateway bool) {
	m.echoedAt = now
	m.echoCount++
	return m.IsDown() && (m.echoCount-maxEchoCount)%2 == 1
}
