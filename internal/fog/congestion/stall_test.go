package congestion

import (
	"testing"
	"time"
)

const (
	stallRoundTrip = 150 * time.Millisecond
	measuredRate   = 200
)

// stalledLink has carried measuredRate, and now has a demand of 20 datagrams per second.
type stalledLink struct {
	*Window[int]
	now time.Duration
}

func newStalledLink() *stalledLink {
	l := &stalledLink{Window: newWindow(64, stallRoundTrip), now: time.Minute}
	l.ExcusesStalls, l.Rate.Previous = true, measuredRate
	return l
}

func (l *stalledLink) carryDemand(duration time.Duration) {
	for endAt := l.now + duration; l.now < endAt; {
		l.now += 50 * time.Millisecond
		l.CountTraffic(l.now, 1)
	}
}

func (l *stalledLink) stall(duration time.Duration) { l.now += duration }

// exchange sends 40 requests, whose answers arrive once wait has returned.
func (l *stalledLink) exchange(wait func(time.Duration), delay time.Duration) {
	var sequences []uint32
	for owner := range 40 {
		sequences = append(sequences, l.SendRequest(l.now, owner, 1, 0))
	}
	wait(delay)
	for _, sequence := range sequences {
		l.HandleAnswer(l.now, l.FindRequest(sequence))
		l.CountTraffic(l.now, 1)
	}
}

func (l *stalledLink) requireCongestion(t *testing.T, expected bool) {
	t.Helper()
	if l.Rate.IsLimit() != expected || (l.Rate.Get() < measuredRate) != expected {
		t.Errorf("the rate is %.0f with IsLimit=%t, expected congestion=%t", l.Rate.Get(), l.Rate.IsLimit(), expected)
	}
}

func TestDelaysLowerTheRateOnlyWhileOtherDatagramsArrive(t *testing.T) {
	for _, isFull := range []bool{false, true} {
		l := newStalledLink()
		wait := l.stall
		if isFull {
			wait = l.carryDemand
		}
		for range 2 * maxStallCount {
			l.carryDemand(10 * time.Second)
			l.exchange(l.carryDemand, stallRoundTrip)
			l.exchange(wait, time.Second)
		}
		l.requireCongestion(t, isFull)
	}
}

func TestLossesLowerTheRateOnlyWhileOtherDatagramsArrive(t *testing.T) {
	for _, isFull := range []bool{false, true} {
		l := newStalledLink()
		if l.carryDemand(10 * time.Second); !isFull {
			l.stall(time.Second)
			l.CountTraffic(l.now, 1)
		}
		for range 40 {
			l.HandleLossUnderLoad(l.now)
		}
		l.requireCongestion(t, isFull)
	}
}

func TestStallsWithoutAFastAnswerInBetweenLowerTheRate(t *testing.T) {
	l := newStalledLink()
	l.carryDemand(time.Second)
	for range maxStallCount {
		l.exchange(l.stall, 5*time.Second)
	}
	l.requireCongestion(t, false)
	for range 3 {
		l.exchange(l.stall, 5*time.Second)
	}
	l.requireCongestion(t, true)
}
