package congestion

import (
	"testing"
	"time"
)

func TestWindowFillsALossyLinkWhoseMeanIsFarAboveItsBase(t *testing.T) {
	link := fifoLink{
		perSecond: 100, delay: 300 * time.Millisecond, maxQueue: time.Minute, loss: 0.26,
		jitter: 1500 * time.Millisecond,
	}
	s, target := newSender(), 2*(link.delay+link.jitter)
	s.run(t, link, 2*time.Minute)
	for interval := range 10 { // A mean that included the queue would raise the target in each.
		s.now, s.answers = s.now+time.Minute, nil // The queue drains before the next close.
		s.StartInterval()
		if goodput, maxWait := s.run(t, link, time.Minute); goodput < 0.85 || maxWait > target {
			t.Errorf("interval %d: the goodput is %.2f with a queue of %s, expected at least 0.85 with at most %s",
				interval, goodput, maxWait, target)
		}
	}
}

func TestDelaysOfACongestedLinkAreNoJitter(t *testing.T) {
	for name, milliseconds := range map[string][]int{
		"collisions":     {90, 230, 330, 400, 550, 1050, 1400, 3000},
		"standing queue": {2000, 2100, 2200},
		"at the target":  {350, 400, 450},
	} {
		w := newWindow(4, 100*time.Millisecond)
		for index := range 10 * batchSize {
			w.measureJitter(time.Duration(milliseconds[index%len(milliseconds)]) * time.Millisecond)
		}
		if target, expected := w.getTarget(timing), w.getBaseTarget(timing); target != expected {
			t.Errorf("%s: the target is %s, expected %s", name, target, expected)
		}
	}
}
