package congestion

import "time"

// A datagram occupies a radio for its payload and about frameSize more bytes. The unit of
// cost is a request and an answer with one small report.
const (
	frameSize    = 200
	exchangeSize = 2*frameSize + 100
)

// GetCost returns the cost of a datagram with size bytes of UDP payload.
func GetCost(size int) float64 { return float64(frameSize+size) / exchangeSize }

// Rate estimates the cost per second that a link can carry, as the most that it has carried.
// That is only a lower bound until the link has been congested.
type Rate struct {
	// Previous is the estimate from earlier intervals, and Peak the highest sample of this one.
	Previous, Peak float64
	// WasCongested means that the link has queued at some time. IsCongested means that it has done so in this
	// interval, and for long enough that Peak is its capacity.
	IsCongested, WasCongested bool
	// HasCollected means that EndCollection has been called.
	HasCollected bool

	sampleCost  float64
	sampleStart time.Duration
	// slowCount is the number of answers of this interval that showed a queue, from firstSlowAt on.
	slowCount   int
	firstSlowAt time.Duration
	// lossScore rises with each HandleLossUnderLoad of this interval, and falls with each answer in time.
	lossScore int
}

// add counts carried traffic, and returns a lower bound of its rate in this samplePeriod.
func (r *Rate) add(now time.Duration, cost float64, samplePeriod time.Duration) (sample float64) {
	if now-r.sampleStart >= samplePeriod {
		r.sampleCost, r.sampleStart = 0, now
	}
	r.sampleCost += cost
	sample = r.sampleCost / samplePeriod.Seconds()
	r.Peak = max(r.Peak, sample)
	return sample
}

// addSlowAnswer records an answer that shows a queue. A few of them may follow a stall of either host, at any
// load, and Peak covers only part of the traffic until samplePeriod has passed.
func (r *Rate) addSlowAnswer(now, samplePeriod time.Duration) {
	const minSlowCount = 8
	if r.slowCount++; r.slowCount == 1 {
		r.firstSlowAt = now
	}
	r.WasCongested = true
	r.IsCongested = r.IsCongested || r.slowCount >= minSlowCount && now-r.firstSlowAt >= samplePeriod
}

// setCapacity records that the link has carried rate while it was full.
func (r *Rate) setCapacity(rate float64) {
	r.Peak, r.IsCongested, r.WasCongested = max(r.Peak, rate), true, true
}

func (r *Rate) forgetCongestion() { r.IsCongested, r.WasCongested, r.slowCount = false, false, 0 }

// Get returns the estimate, or 0 before any traffic. A congested link has shown its present capacity.
func (r *Rate) Get() float64 {
	if r.IsCongested && r.Peak > 0 {
		return r.Peak
	}
	return max(r.Peak, r.Previous)
}

// IsLimit reports whether Get is the link's capacity, and not just the demand.
func (r *Rate) IsLimit() bool { return r.IsCongested || r.WasCongested }

// EndCollection precedes StartInterval if the interval has had reports. If mayBeSlow, the first call discards the
// estimate from the key setup, whose long datagrams to the meters overstate what a mesh carries toward the fog.
func (r *Rate) EndCollection(mayBeSlow bool) {
	if mayBeSlow && !r.HasCollected {
		r.Previous = 0
	}
	r.HasCollected = true
}

// StartInterval begins the samples of the next interval. Without congestion the estimate rises,
// because traffic that is spread by it cannot show a higher capacity.
func (r *Rate) StartInterval() {
	const growth, maxRate = 1.25, 1e6
	estimate := r.Get()
	if !r.IsCongested && r.Peak > 0 {
		estimate = min(growth*estimate, maxRate)
	}
	*r = Rate{Previous: estimate, WasCongested: r.IsLimit(), HasCollected: r.HasCollected}
}
