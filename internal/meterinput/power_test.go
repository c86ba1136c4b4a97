package meterinput

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/meterinput/dsmr"
)

// makePowerEvents returns the telegrams of a home whose load is loadW at each second since testStart. The registers
// show the energy up to the second that getRefreshSecond returns.
func makePowerEvents(period time.Duration, loadW func(int) float64, getRefreshSecond func(int) int) []p1Event {
	const firstSecond = -2 * 3600
	energiesWh := [][2]float64{{}}
	for second := firstSecond; second < 2*3600; second++ {
		last := energiesWh[len(energiesWh)-1]
		energiesWh = append(energiesWh,
			[2]float64{last[0] + max(0, loadW(second))/3600, last[1] + max(0, -loadW(second))/3600})
	}
	events := makeP1Events(period)
	for index := range events {
		e := &events[index]
		second := int(e.elapsed.Seconds())
		wh := energiesWh[getRefreshSecond(second)-firstSecond]
		e.ImportWh, e.ExportWh = []int64{int64(wh[0])}, []int64{int64(wh[1])}
		e.Power = &dsmr.Power{ImportW: max(0, loadW(second)), ExportW: max(0, -loadW(second))}
	}
	return events
}

func refreshEvery(seconds, phase int) func(int) int {
	return func(second int) int { return (second+3600-phase)/seconds*seconds - 3600 + phase }
}

func TestRegistersThatContradictThePowerGiveNoReading(t *testing.T) {
	constant := func(watts float64) func(int) float64 { return func(int) float64 { return watts } }
	for name, test := range map[string]struct {
		loadW             func(int) float64
		getRefreshSecond  func(int) int
		readings, refusal string
	}{
		"current":                {constant(3600), refreshEvery(1, 0), "0:900 1:900 2:900 3:900", ""},
		"refreshed at closes":    {constant(3600), refreshEvery(900, 0), "0:900 1:900 2:900 3:900", "stand still"},
		"hourly":                 {constant(3600), refreshEvery(3600, 0), "", "stand still"},
		"hourly, export":         {constant(-3600), refreshEvery(3600, 0), "", "stand still"},
		"hourly, at 40 W":        {constant(40), refreshEvery(3600, 0), "", "stand still"},
		"hourly, after the hour": {constant(3600), refreshEvery(3600, 10), "", "stand still"},
		"stopped at the true value": {
			constant(3600), func(second int) int { return min(second, 1000) }, "0:900", "stand still",
		},
		"hourly, load before the start": {
			func(second int) float64 { return float64(3600 * min(1, max(0, -100-second))) }, refreshEvery(3600, 900),
			"1:0 2:0 3:0", "far more than the stated power",
		},
	} {
		events := makePowerEvents(10*time.Second, test.loadW, test.getRefreshSecond)
		readings, refusals := feedEvents(t, events)
		if readings != test.readings || (test.refusal == "") != (len(refusals) == 0) ||
			!strings.Contains(fmt.Sprint(refusals), test.refusal) {
			t.Errorf("%s: readings are %q and refusals %q, expected %q and %q", name, readings, refusals,
				test.readings, test.refusal)
		}
	}
}

func TestProcessThatStartsJustBeforeACloseTakesNoHourForAnInterval(t *testing.T) {
	events := slices.DeleteFunc(makePowerEvents(time.Second, func(int) float64 { return 80 }, refreshEvery(3600, 0)),
		func(e p1Event) bool { return e.elapsed < 45*time.Minute-2*time.Second })
	if readings, refusals := feedEvents(t, events); readings != "" {
		t.Errorf("readings are %q with refusals %q, expected none", readings, refusals)
	}
}

func TestHourlyReactiveRegistersCostOnlyTheReactiveEnergy(t *testing.T) {
	events := makePowerEvents(10*time.Second, func(int) float64 { return 3600 }, refreshEvery(1, 0))
	for index, e := range makePowerEvents(10*time.Second, func(int) float64 { return -400 }, refreshEvery(3600, 0)) {
		events[index].ImportVarh, events[index].ExportVarh = e.ImportWh, e.ExportWh
		events[index].ReactivePower = e.Power
	}
	if readings, refusals := feedEventsTo(t, newReactiveProcess(), events); readings != "0:900 1:900 2:900 3:900" {
		t.Errorf("readings are %q with refusals %q, expected only active energy", readings, refusals)
	}
}

// The loads are idle, pulsed, or around zero, and the registers trail them by up to registerLag.
func TestPowerRefusesNoTrueRegister(t *testing.T) {
	for seed := range uint64(40) {
		random, loadsW := rand.New(rand.NewPCG(seed, 53)), map[int]float64{}
		maxDuration, lag := []int{2, 20, 1000}[seed%3], random.IntN(11)
		for second := -7200; second < 7200; {
			watts := []float64{0, 5, 60, -60, 2000, -4000, 17_000}[random.IntN(7)]
			for end := second + 1 + random.IntN(maxDuration); second < end; second++ {
				loadsW[second] = watts
			}
		}
		readings, refusals := feedEvents(t, makePowerEvents(10*time.Second,
			func(second int) float64 { return loadsW[second] }, func(second int) int { return second - lag }))
		if len(strings.Fields(readings)) != 4 {
			t.Errorf("seed %d: readings are %q with refusals %q, expected 4", seed, readings, refusals)
		}
	}
}

func TestPowerThatTrailsTheRegistersCostsNoReading(t *testing.T) {
	loadW := func(second int) float64 {
		if second < 100 {
			return 7200
		}
		return 0
	}
	events := makePowerEvents(time.Second, loadW, refreshEvery(1, 0))
	for index := range events {
		events[index].Power.ImportW = loadW(int(events[index].elapsed.Seconds()) - 5)
	}
	if readings, refusals := feedEvents(t, events); readings != "0:200 1:0 2:0 3:0" || len(refusals) > 0 {
		t.Errorf("readings are %q with refusals %q, expected 200 Wh and then zeros", readings, refusals)
	}
}
