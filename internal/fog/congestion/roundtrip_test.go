package congestion

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
)

var timing = deployment.DefaultTiming()

func (r *RoundTrip) addSamples(count int, samples ...time.Duration) {
	for index := range count {
		r.addSample(samples[index%len(samples)], timing)
	}
}

func TestTimeoutFollowsTheRoundTripAndItsJitter(t *testing.T) {
	var steady, jittery RoundTrip
	if timeout := steady.getTimeout(timing); timeout != timing.RadioTimeout() {
		t.Errorf("the timeout without a sample is %s, expected %s", timeout, timing.RadioTimeout())
	}
	steady.addSamples(100, 2*time.Second)
	if timeout := steady.getTimeout(timing); timeout <= 2*time.Second || timeout > 2500*time.Millisecond {
		t.Errorf("the timeout for samples of 2s is %s, expected above 2s and at most 2.5s", timeout)
	}
	jittery.addSamples(100, time.Second, 3*time.Second)
	if timeout := jittery.getTimeout(timing); jittery.Base != time.Second || timeout <= 3*time.Second {
		t.Errorf("samples of 1s and 3s give a base of %s and a timeout of %s, expected 1s and above 3s",
			jittery.Base, timeout)
	}
}

func TestBacklogOfACollapsedLinkHardlyRaisesTheTimeout(t *testing.T) {
	var r RoundTrip
	r.addSamples(100, 100*time.Millisecond)
	r.addSamples(20, 40*time.Second)
	if timeout := r.getTimeout(timing); timeout > 2*time.Second || !r.isQueueing(timing) {
		t.Errorf("the timeout is %s and isQueueing is %t, expected at most 2s and true", timeout, r.isQueueing(timing))
	}
	if r.addSamples(15, 100*time.Millisecond); r.isQueueing(timing) {
		t.Errorf("the smoothed round trip is still %s after 15 samples of 100ms", r.Smoothed)
	}
}

func TestBaseIsReplacedOnlyByAnIntervalWithEnoughSamples(t *testing.T) {
	var r RoundTrip
	r.addSamples(100, time.Millisecond)
	r.startInterval()
	r.addSamples(3, time.Second)
	if r.startInterval(); r.Base != time.Millisecond {
		t.Errorf("the base after 3 samples of 1s is %s, expected 1ms", r.Base)
	}
	r.addSamples(100, 2*time.Second, time.Second)
	if r.startInterval(); r.Base != time.Second {
		t.Errorf("the base after 100 samples of at least 1s is %s, expected 1s", r.Base)
	}
}

func TestSampleOfZeroCountsAsASample(t *testing.T) {
	var r RoundTrip
	if r.addSamples(1, 0); r.getTimeout(timing) >= time.Second {
		t.Errorf("the timeout is %s, expected under 1s", r.getTimeout(timing))
	}
}
