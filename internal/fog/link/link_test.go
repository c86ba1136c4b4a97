//go:build version2

package link_test

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/fog/link"
	"fogsum.example/fogsum/internal/protocol/deployment"
)

var probed = link.Meter{Slot: 3}

func selectProbed() (link.Meter, bool) { return probed, true }

func TestOnlyTheFirstReplyOfTheProbedMeterCounts(t *testing.T) {
	m := link.NewMonitor(deployment.DefaultTiming(), 0, 100)
	nonce := m.StartProbe(0, selectProbed).Nonce
	for index, c := range []struct {
		meter    link.Meter
		nonce    uint64
		expected bool
	}{
		{probed, nonce - 1, false}, {probed, nonce + 1, false}, {link.Meter{}, nonce, false},
		{probed, nonce, true}, {probed, nonce, false},
	} {
		if _, ok := m.FinishProbe(time.Second, c.meter, c.nonce); ok != c.expected {
			t.Errorf("reply %d: accepted %t, expected %t", index, ok, c.expected)
		}
	}
}

func TestUptimeRestartsAfterUnansweredRequestsAndNotAfterIdleTime(t *testing.T) {
	m := link.NewMonitor(deployment.DefaultTiming(), 0, 0)
	m.AddRequest(time.Hour)
	if m.AddAnswer(time.Hour + time.Second); m.GetUptime(2*time.Hour) != 2*time.Hour {
		t.Errorf("after idle time the uptime is %s, expected 2h", m.GetUptime(2*time.Hour))
	}
	if m.AddRequest(2 * time.Hour); !m.IsDown(2*time.Hour + time.Minute) {
		t.Error("the link is up after a minute without an answer")
	}
	if m.AddAnswer(3 * time.Hour); m.GetUptime(4*time.Hour) != time.Hour {
		t.Errorf("after the outage the uptime is %s, expected 1h", m.GetUptime(4*time.Hour))
	}
}

func TestMostMetersLimitTheTime(t *testing.T) {
	const day = 24 * time.Hour
	var clock link.MeterClock
	origin := time.Unix(1_800_000_000, 0)
	for _, offset := range []time.Duration{-day, 0, day, -day, day} {
		clock.AddSample(time.Minute, origin.Add(time.Minute+offset))
	}
	for offset, expected := range map[time.Duration]time.Duration{day: 0, time.Second: time.Second, -day: -day} {
		if actual := clock.LimitOrigin(origin.Add(offset), 3*time.Second).Sub(origin); actual != expected {
			t.Errorf("a center that is off by %s gives a time that is off by %s, expected %s", offset, actual, expected)
		}
	}
}
