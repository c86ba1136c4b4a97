package checker

import "testing"

// labelMeters gives the last 125 of the 500 meters the label B, and publishes the subtotals of the included ones.
func (f *fixture) labelMeters() {
	f.topology.Neighborhoods[0].LabelSizes = map[string]int{"A": 375, "B": 125}
	subtotalWh := map[string]int64{}
	for index := range f.readings {
		reading := &f.readings[index]
		if reading.Label = "A"; index >= 375 {
			reading.Label = "B"
		}
		subtotalWh[reading.Label] += reading.Wh
	}
	f.totals[0].SubtotalWh = subtotalWh
}

func TestSubtotalViolations(t *testing.T) {
	runViolationTests(t, []violationTest{
		{"at the floor", func(f *fixture) { f.silenceMeters(12); f.labelMeters() }, nil},
		{"below the floor", func(f *fixture) { f.silenceMeters(13); f.labelMeters() }, []string{BelowPrivacyFloor}},
		{"withheld below the floor", func(f *fixture) {
			f.silenceMeters(13)
			f.labelMeters()
			f.totals[0].SubtotalWh = nil
		}, nil},
		{"missing", func(f *fixture) { f.labelMeters(); f.totals[0].SubtotalWh = nil }, []string{WronglyWithheld}},
		{"shifted", func(f *fixture) {
			f.labelMeters()
			f.totals[0].SubtotalWh["A"]++
			f.totals[0].SubtotalWh["B"]--
		}, []string{WrongTotal}},
		{"without labels", func(f *fixture) { f.totals[0].AddSubtotal("A", 1) }, []string{WrongTotal}},
	})
}
