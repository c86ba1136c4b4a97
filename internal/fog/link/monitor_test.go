package link_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/fog/link"
)

const (
	never                         = time.Duration(math.MaxInt64)
	requestTimeout, maxEchoPeriod = time.Second, 8 * time.Second
)

func TestLinkIsDownAfterUnansweredEchoesAndNotAfterIdleTime(t *testing.T) {
	m := link.NewMonitor()
	if at := m.GetEchoTime(requestTimeout, maxEchoPeriod); at != never {
		t.Errorf("an idle link needs an echo at %s, expected never", at)
	}
	if m.AddRequest(time.Hour); m.AddAnswer(true) {
		t.Error("an answer after idle time ends an outage")
	}
	m.AddRequest(2 * time.Hour)
	m.AddRequest(2*time.Hour + requestTimeout/2)
	if at := m.GetEchoTime(requestTimeout, maxEchoPeriod); at != 2*time.Hour+requestTimeout {
		t.Errorf("the first echo is due at %s, expected one timeout after the first unanswered request", at)
	}
	// Each echo shows that the one before it has gone unanswered.
	for count := 1; count <= 4; count++ {
		m.AddEcho(m.GetEchoTime(requestTimeout, maxEchoPeriod))
		if count == 1 && m.IsSilent() || count == 2 && !m.IsSilent() || m.IsDown() != (count == 4) {
			t.Errorf("echo %d: IsSilent=%t and IsDown=%t", count, m.IsSilent(), m.IsDown())
		}
	}
	if !m.AddAnswer(true) || m.IsSilent() || m.GetEchoTime(requestTimeout, maxEchoPeriod) != never {
		t.Error("an answer does not end the outage")
	}
}

func TestEchoesBackOffAndTryEachGatewaySeveralTimes(t *testing.T) {
	m := link.NewMonitor()
	m.AddRequest(0)
	var periods []time.Duration
	var rotations []int
	for now, count := requestTimeout, 1; now < time.Hour; count++ {
		if m.AddEcho(now) {
			rotations = append(rotations, count)
		}
		next := m.GetEchoTime(requestTimeout, maxEchoPeriod)
		periods, now = append(periods, next-now), next
	}
	if first, last := periods[0], periods[len(periods)-1]; first != requestTimeout/2 || last != maxEchoPeriod ||
		!slices.IsSorted(periods) {
		t.Errorf("periods are %s to %s, expected growth from %s to %s", first, last, requestTimeout/2, maxEchoPeriod)
	}
	if expected := []int{4, 6, 8}; !slices.Equal(rotations[:3], expected) {
		t.Errorf("the gateway changes at echoes %v, expected %v", rotations[:3], expected)
	}
}
