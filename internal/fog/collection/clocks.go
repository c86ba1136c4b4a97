package collection

// The meters' time is the median of a uniform sample of the whole mesh. The last senders are no such sample:
// those with a slow clock lack their readings, and are asked until the seal.

import (
	"time"

	"fogsum.example/fogsum/internal/fog/link"
	"fogsum.example/fogsum/internal/fog/scheduler"
)

// ReadClocks sends a round of echoes once the last sample of the meters' time is older than maxAge, and
// returns the time of the next call.
func (m *Mesh) ReadClocks(maxAge time.Duration) (wakeAt time.Duration) {
	getDueTime := func() time.Duration {
		dueAt := m.clockReadAt + m.GetTimeout()
		if sampledAt, found := m.Clock.GetSampleTime(); found && m.isClockDisputed {
			dueAt = max(dueAt, sampledAt+min(maxAge, m.Timing.Cutoff))
		} else if found {
			dueAt = max(dueAt, sampledAt+maxAge)
		}
		return dueAt
	}
	if m.now >= getDueTime() {
		m.clockReadAt, m.isClockDisputed = m.now, false
		m.sampleClocks()
	}
	return getDueTime()
}

func (m *Mesh) sampleClocks() {
	var live, others []*Meter
	for _, e := range m.epochs {
		for _, meter := range e.meters {
			switch {
			case !meter.IsReachable() || meter.collector.IsSilent():
			case m.policy.NeedsBinding() && meter.liveness.GetLastReceiveTime() <= m.downSince:
				others = append(others, meter) // The outage may have been the loss of its binding.
			case meter.liveness.HasReceivedSinceTimeout() || e.isInForce && meter.GetTimeoutCount() == 0:
				live = append(live, meter)
			default:
				others = append(others, meter)
			}
		}
	}
	count := link.ClockSampleCount
	for _, meters := range [][]*Meter{live, others} {
		for ; count > 0 && len(meters) > 0; count-- {
			index := m.random.IntN(len(meters))
			meters[index].sendEcho(scheduler.KindClockSample)
			meters[index] = meters[0]
			meters = meters[1:]
		}
	}
	if count == link.ClockSampleCount {
		m.sendEchoes(1) // The monitors must notice that no meter is reachable.
	}
}

// addClockSample records that the meter's clock showed stated between sentAt and now. An echo that
// checks the link counts only until the sample is complete. After that, another time in it causes a new sample.
func (meter *Meter) addClockSample(r scheduler.Request, sentAt time.Duration, stated time.Time) {
	m := meter.Epoch.mesh
	maxError := (m.now - sentAt) / 2 // A queue may delay only the request, or only the answer.
	at := sentAt + maxError
	switch expected, _ := m.Clock.GetTime(at); {
	case r.Kind == scheduler.KindEcho || stated.IsZero():
	case r.Kind == scheduler.KindClockSample || !m.Clock.HasAllSamples():
		m.Clock.AddSample(meter.GetID(), at, stated)
	case stated.Sub(expected).Abs() > m.Timing.RadioTimeout()+maxError:
		m.isClockDisputed = true
	}
}
