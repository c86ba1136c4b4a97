package congestion

import (
	"math"
	"testing"
	"time"
)

const samplePeriod = 8 * time.Second

// addTraffic carries perSecond units of cost in each second of the minute from start.
func (r *Rate) addTraffic(start time.Duration, perSecond int) {
	for index := range 60 * perSecond {
		r.add(start+time.Duration(index)*time.Second/time.Duration(perSecond), 1, samplePeriod)
	}
}

func requireRate(t *testing.T, r *Rate, expected float64, isLimit bool) {
	t.Helper()
	if math.Abs(r.Get()-expected) > expected/50 || r.IsLimit() != isLimit {
		t.Fatalf("the rate is %.1f with IsLimit=%t, expected %.1f and %t", r.Get(), r.IsLimit(), expected, isLimit)
	}
}

func TestRateIsTheMostThatWasCarriedForASamplePeriod(t *testing.T) {
	var r Rate
	requireRate(t, &r, 0, false)
	r.addTraffic(0, 20)
	r.addTraffic(time.Minute, 5)
	requireRate(t, &r, 20, false)
	r.add(time.Hour, 100, samplePeriod) // a burst from a queue
	requireRate(t, &r, 20, false)
}

func TestRateRisesAfterAnIntervalWithTrafficAndWithoutCongestion(t *testing.T) {
	var r Rate
	r.addTraffic(0, 20)
	r.IsCongested = true
	r.StartInterval()
	requireRate(t, &r, 20, true)
	r.StartInterval()
	requireRate(t, &r, 20, true)
	r.addTraffic(time.Hour, 5)
	r.StartInterval()
	requireRate(t, &r, 25, true)
	for index := range 10_000 {
		r.add(time.Duration(2+index)*time.Hour, 1, samplePeriod)
		r.StartInterval()
	}
	if math.IsInf(float64(float32(r.Get())), 0) {
		t.Errorf("the rate after 10000 intervals is %g, which a status cannot hold", r.Get())
	}
}

func TestCongestionAtALowerRateLowersIt(t *testing.T) {
	r := Rate{Previous: 40, WasCongested: true}
	r.addTraffic(0, 20)
	requireRate(t, &r, 40, true)
	r.IsCongested = true
	requireRate(t, &r, 20, true)
}

func TestFewSlowAnswersAtALowDemandDoNotLowerTheRate(t *testing.T) {
	w := newWindow(4, 100*time.Millisecond)
	w.Rate.Previous, w.Smoothed = 400, time.Second
	now := time.Minute
	answerSlowly := func(count int) {
		for range count {
			sequence := w.SendRequest(now, 0, 0, 0)
			now += time.Second
			w.HandleAnswer(now, w.FindRequest(sequence))
			w.CountTraffic(now, 1)
		}
	}
	answerSlowly(3)
	requireRate(t, &w.Rate, 400, true)
	answerSlowly(13)
	requireRate(t, &w.Rate, 1, true)
}
