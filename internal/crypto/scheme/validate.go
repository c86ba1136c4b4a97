package scheme

import "fmt"

// MaxCommitteeSize bounds the cost of interpolation and error location.
const MaxCommitteeSize = 128

// Validate returns an error if the committee size or the threshold is unsafe.
// A threshold of half the committee or less would let two disjoint groups of
// honest holders unmask two different sets.
func (p *Params) Validate() error {
	size := len(p.Committee)
	if size < 1 || size > MaxCommitteeSize {
		return fmt.Errorf("committee has %d holders, expected 1 to %d", size, MaxCommitteeSize)
	}
	if p.Threshold <= size/2 || p.Threshold > size {
		return fmt.Errorf("threshold is %d, expected %d to %d", p.Threshold, size/2+1, size)
	}
	if p.HasReactive && p.Scheme != ElGamal {
		return fmt.Errorf("scheme is %s, expected %s for reactive energy", p.Scheme, ElGamal)
	}
	return nil
}

// CountQuantities returns the number of values in a report.
func (p *Params) CountQuantities() int {
	if p.HasReactive {
		return 2
	}
	return 1
}

// OffsetCount returns the number of share offsets for each mask.
func (p *Params) OffsetCount() int { return len(p.Committee) - p.Threshold }

// CheckReading returns an error unless values has one value within ±MaxReadingWh for each quantity. The error omits
// the values, because callers may log it.
func (p *Params) CheckReading(values []int64) error {
	if len(values) != p.CountQuantities() {
		return fmt.Errorf("reading has %d values, expected %d", len(values), p.CountQuantities())
	}
	for _, value := range values {
		if value < -MaxReadingWh || value > MaxReadingWh {
			return fmt.Errorf("reading is outside the range of ±%d Wh or varh", MaxReadingWh)
		}
	}
	return nil
}

// CheckSize returns an error that names the payload if it does not have
// expectedSize bytes.
func CheckSize(name string, payload []byte, expectedSize int) error {
	if len(payload) != expectedSize {
		return fmt.Errorf("%s has %d bytes, expected %d", name, len(payload), expectedSize)
	}
	return nil
}
