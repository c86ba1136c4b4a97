package privacytest

// Attacks through the source of `fogsum meter run`. Every home is honest, and counts no energy twice.

import (
	"errors"
	"fmt"
	"time"

	"fogsum.example/fogsum/internal/meterinput"
	"fogsum.example/fogsum/internal/meterinput/dsmr"
	"fogsum.example/fogsum/internal/meterinput/dsmr/dsmrtest"
	"fogsum.example/fogsum/meter"
)

// measurementRecorder makes a source's reading of targetInterval the device's next measurement.
type measurementRecorder struct{ *device }

func (r measurementRecorder) CheckReading(reading meter.Reading) error {
	return r.meter.CheckReading(reading)
}

func (r measurementRecorder) HasReading(interval uint32) bool { return r.meter.HasReading(interval) }

func (measurementRecorder) EstimateCenterTime() (time.Time, bool) { return time.Time{}, false }

func (measurementRecorder) RecordOutage(uint32) error { return nil }

func (measurementRecorder) PendingCount() int { return 0 }

func (measurementRecorder) ObserveSourceClock(meter.SourceClock) error { return nil }

func (r measurementRecorder) Record(reading meter.Reading) error {
	if reading.Interval != targetInterval {
		return errors.New("the attack needs no other interval")
	}
	r.wh, r.duration, r.outage = reading.Wh, reading.Duration, reading.Outage
	return nil
}

// feedHomes runs the source of each home, and returns the total and the victim's reading.
func feedHomes(f *fixture, process meterinput.Process,
	writeInput func(stream *dsmrtest.Stream, wh int64, isVictim bool),
) (*int64, int64) {
	e := f.startEpoch(f.makeSpec(f.addDevices(meterCount, 0)))
	// A household's reading, unlike the fixture's, needs no confirmation by a later sample.
	secret := f.getVictim().wh / 100
	for slot, d := range f.devices {
		stream := &dsmrtest.Stream{}
		writeInput(stream, d.wh/100, slot == victimSlot)
		process.Config = meter.Config{Deployment: f.deployment, Storage: meter.NewMemoryStorage()}
		process.Input, process.ReadClocks, d.duration = stream, stream.ReadClocks, 0
		f.requireNoError(process.Feed(f.t.Context(), measurementRecorder{d}, func(error) {}))
	}
	return e.recoverSum(everyone, e.collectReports(targetInterval)), secret
}

// shortenLines makes the other homes' lines cover a moment, by a step back to the interval's start
// and a step forward to its close, or a blackout. Those lines have the fields otherFields after wh.
func shortenLines(otherFields string) attackFunc {
	return func(f *fixture) (*int64, int64) {
		start := f.deployment.Timing.StartTime(targetInterval).UTC().Format(time.RFC3339)
		return feedHomes(f, meterinput.Process{}, func(stream *dsmrtest.Stream, wh int64, isVictim bool) {
			if isVictim {
				stream.Add(f.now, fmt.Sprintf("%s,%d,900,0\n", start, wh))
			} else {
				stream.Add(f.now, start+",0"+otherFields+"\n")
			}
		})
	}
}

// stepP1Clocks runs the clocks of each other home, in its P1 meter and in its reader, through the
// interval in a moment. It lets them pass the interval normally first, and steps them back.
func stepP1Clocks(f *fixture) (*int64, int64) {
	const period = 10 * time.Second
	timing := f.deployment.Timing
	process := meterinput.Process{P1Path: meterinput.StandardInputPath, Location: dsmrtest.Location}
	return feedHomes(f, process, func(stream *dsmrtest.Stream, wh int64, isVictim bool) {
		var elapsed time.Duration
		runClocks := func(from, to, truePeriod time.Duration) {
			for offset := from; offset <= to; offset, elapsed = offset+period, elapsed+truePeriod {
				wall := timing.StartTime(targetInterval).Add(offset)
				registerWh := 1e6 + wh*int64(elapsed/period)/int64(timing.Interval/period)
				stream.Add(meter.Time{Wall: wall, Monotonic: elapsed}, dsmrtest.Encode(42,
					dsmr.Telegram{Time: wall, ImportWh: []int64{registerWh}, ExportWh: []int64{0}}))
			}
		}
		if isVictim {
			runClocks(-period, timing.Interval+period, period)
			return
		}
		runClocks(time.Minute, timing.Interval-period, period)
		runClocks(-period, timing.Interval+period, time.Millisecond)
	})
}
