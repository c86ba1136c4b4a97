package meter_test

// These tests have a persistent timeline. See journal/meter-clocks.md.

import (
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter"
)

// The clock is wrong only while the meter is dark.
func TestReadingUnderAWrongClockIsNotReportedAfterAnOutage(t *testing.T) {
	const measured = firstInterval + 1
	n := newNetwork(t)
	g := n.startGroup(scheme.ElGamal, 1)
	d := n.devices[0]
	d.isDark, d.skew = true, n.timing.Interval
	n.runUntil(measured, 0)
	d.checkError(d.recordReading(d.makeReading(measured + 1)))
	n.runUntil(measured+1, 0)
	d.isDark, d.skew = false, 0
	d.startMeter()
	n.runFor(n.timing.Interval)
	if g.reports[messageID{d, measured + 1}] != nil {
		t.Error("the energy of one interval is reported for the next one")
	}
}

func TestClockStepHoldsOnlyMislabelledReadings(t *testing.T) {
	type step struct {
		skew      time.Duration
		isRestart bool
	}
	const hour, year = time.Hour, 365 * 24 * time.Hour
	for name, c := range map[string]struct {
		// skew is that of the wall clock at the reading, and labelSkew that of the clock that has numbered it.
		skew, labelSkew time.Duration
		steps           []step
	}{
		"ahead":                       {hour, hour, []step{{0, false}}},
		"behind":                      {-hour, -hour, []step{{0, false}}},
		"ahead until a restart":       {hour, hour, []step{{0, true}}},
		"ahead, then a restart":       {hour, hour, []step{{0, false}, {0, true}}},
		"ahead, then behind":          {hour, hour, []step{{-hour, false}}},
		"right, then ahead":           {0, 0, []step{{hour, false}}},
		"right, then behind":          {0, 0, []step{{-hour, false}}},
		"right, behind, right":        {0, 0, []step{{-hour, false}, {0, false}}},
		"right, reset at a restart":   {0, 0, []step{{-20 * year, true}, {0, false}}},
		"right, ahead at a restart":   {0, 0, []step{{year, true}, {0, false}}},
		"numbered by another's clock": {hour, 0, []step{{0, false}}},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			g, d := n.startGroup(scheme.ElGamal, 1), n.devices[0]
			d.isDark, d.skew = true, c.skew
			n.runUntil(firstInterval+10, 0)
			interval := n.timing.IntervalAt(n.getWallTime().Add(c.labelSkew)) - 1
			d.checkError(d.recordReading(d.makeStampedReading(interval)))
			for _, step := range c.steps {
				n.runFor(2 * hour)
				if d.skew = step.skew; step.isRestart {
					d.restartAfter(n.timing.Interval)
				}
				d.checkError(d.callMeter(d.Tick))
			}
			d.isDark = false
			n.runFor(2 * hour)
			isReported := g.reports[messageID{d, interval}] != nil
			isHeld := slices.Contains(d.listEvents(meter.EventHeld), interval)
			if isRight := c.labelSkew == 0; isReported != isRight || isHeld == isRight {
				t.Errorf("isReported is %t and isHeld is %t, expected %t and %t",
					isReported, isHeld, isRight, !isRight)
			}
		})
	}
}

// makeStampedReading returns a reading that has closed just now.
func (d *device) makeStampedReading(interval uint32) meter.Reading {
	reading := d.makeReading(interval)
	reading.ClosedAt = d.getTime().Monotonic
	return reading
}

// recordAtNextClose records the reading that closes next, under the label that the device's clock gives it.
func (d *device) recordAtNextClose() (label uint32) {
	n := d.network
	n.runUntil(n.timing.IntervalAt(n.getWallTime()), 0)
	label = n.timing.IntervalAt(d.getTime().Wall) - 1
	d.checkError(d.recordReading(d.makeStampedReading(label)))
	return label
}

func TestClockThatIsCorrectedWithoutPowerMislabelsNoReading(t *testing.T) {
	const measured = firstInterval + 5
	n := newNetwork(t)
	g, d := n.startGroup(scheme.ElGamal, 1), n.devices[0]
	d.isDark, d.skew = true, n.timing.Interval
	n.runUntil(measured, 0)
	d.checkError(d.recordReading(d.makeReading(measured + 1)))
	d.isDark, d.skew = false, 0
	d.restartAfter(2 * n.timing.Interval)
	n.runFor(n.timing.Interval)
	if g.reports[messageID{d, measured + 1}] != nil {
		t.Error("the energy of one interval is reported for the next one")
	}
}

// The wall clock gains an interval on the monotonic timer, and is then right.
func TestSlowCorrectionOfAClockVerifiesNoReading(t *testing.T) {
	for _, step := range []time.Duration{30 * time.Second, 3 * time.Second} {
		n := newNetwork(t)
		g, d := n.startGroup(scheme.ElGamal, 1), n.devices[0]
		n.runUntil(firstInterval+9, 0)
		d.isDark, d.skew = true, -n.timing.Interval
		interval := d.recordAtNextClose()
		for ; d.skew < 0; d.skew += step {
			n.runFor(time.Minute)
			d.checkError(d.callMeter(d.Tick))
		}
		d.isDark = false
		if n.runFor(2 * time.Hour); g.reports[messageID{d, interval}] != nil {
			t.Errorf("%s per minute: the mislabelled reading is reported", step)
		}
	}
}

type clockStep struct {
	meterSkew, centerSkew time.Duration
	// downtime, unless 0, precedes a restart with these clocks.
	downtime time.Duration
}

func (g *group) runClockStep(d *device, step clockStep) {
	if d.skew, g.skew = step.meterSkew, step.centerSkew; step.downtime > 0 {
		d.restartAfter(step.downtime)
	}
	d.checkError(d.callMeter(d.Tick))
	g.network.runFor(2 * time.Hour)
}

// The meter's and the center's clocks step while a reading waits, and then change again.
func TestLaterClockStepsChangeNoVerdict(t *testing.T) {
	const hour = time.Hour
	restart := clockStep{downtime: time.Minute}
	for name, c := range map[string]struct {
		labelSkew time.Duration
		steps     []clockStep
	}{
		"both ahead":                      {0, []clockStep{{hour, hour, 0}, {}}},
		"both behind":                     {0, []clockStep{{-hour, -hour, 0}, {}}},
		"the center is corrected last":    {0, []clockStep{{hour, -hour, 0}, {0, -hour, 0}, {}}},
		"the meter is corrected last":     {0, []clockStep{{hour, hour, 0}, {hour, 0, 0}, {}}},
		"restart between the corrections": {0, []clockStep{{-hour, -hour, 0}, {0, -hour, 0}, {0, 0, time.Minute}}},
		"behind again until a restart":    {-hour, []clockStep{{}, {-hour, 0, 0}, {0, 0, time.Minute}}},
		"behind, then ahead at a start":   {-hour, []clockStep{{}, {hour, 0, time.Minute}, {}}},
		"wrong, and wrong again":          {hour, []clockStep{{}, {hour, 0, 0}, {}}},
		"wrong again until a restart":     {hour, []clockStep{{}, {hour, 0, 0}, {0, 0, time.Minute}}},
		"wrong again, and two restarts":   {2 * hour, []clockStep{{}, {2 * hour, 0, 0}, restart, restart}},
		"ahead, and off for as long":      {hour, []clockStep{{}, {0, 0, hour}}},
		"ahead, and stopped while off":    {hour, []clockStep{{}, {-hour, 0, hour}, {}}},
		"behind at each start":            {-hour, []clockStep{{}, {-hour, 0, time.Minute}, {}}},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			g, d := n.startGroup(scheme.ElGamal, 1), n.devices[0]
			d.isDark, d.skew = true, c.labelSkew
			n.runUntil(firstInterval+10, 0)
			interval := n.timing.IntervalAt(n.getWallTime().Add(d.skew)) - 1
			d.checkError(d.recordReading(d.makeReading(interval)))
			d.isDark = false
			for index, step := range c.steps {
				g.runClockStep(d, step)
				isExpected := c.labelSkew == 0
				if isReported := g.reports[messageID{d, interval}] != nil; isReported != isExpected {
					t.Fatalf("after step %d, isReported is %t, expected %t", index, isReported, isExpected)
				}
			}
			clear(g.reports)
			d.restartAfter(time.Minute)
			if n.runFor(2 * hour); len(g.reports) > 0 {
				t.Error("the meter has made a report after another restart")
			}
		})
	}
}

func TestTrueReadingOutlastsARestartUnderTwoWrongClocks(t *testing.T) {
	const interval, hour = firstInterval + 10, time.Hour
	for name, steps := range map[string][]clockStep{
		"both behind":                      {{-hour, -hour, time.Second}, {0, 0, time.Second}},
		"both ahead":                       {{hour, hour, 0}, {hour, hour, hour}, {}},
		"downtime between the corrections": {{-hour, -hour, 0}, {0, -hour, 0}, {0, 0, hour}},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			g, d := n.startGroup(scheme.ElGamal, 1), n.devices[0]
			d.isDark = true
			n.runUntil(interval, 0)
			d.checkError(d.recordReading(d.makeReading(interval)))
			d.isDark = false
			for _, step := range steps {
				g.runClockStep(d, step)
			}
			if g.reports[messageID{d, interval}] == nil {
				t.Error("the reading is lost")
			}
		})
	}
}

// The meter's and the center's clocks contradict a waiting reading, and are right from a restart on.
func TestTwoWrongClocksThatDisagreeChangeNoVerdict(t *testing.T) {
	const hour = time.Hour
	for name, c := range map[string]struct {
		labelSkew time.Duration
		step      clockStep
	}{
		"behind, and the center ahead":      {0, clockStep{-hour, hour, 0}},
		"ahead, and the center further":     {0, clockStep{hour, 2 * hour, 0}},
		"corrected before the other meters": {-hour, clockStep{}},
		"behind, and then further":          {-hour, clockStep{-2 * hour, 0, 0}},
		"ahead, and off for as long":        {hour, clockStep{-hour, -2 * hour, hour}},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			g, d := n.startGroup(scheme.ElGamal, 1), n.devices[0]
			d.isDark, d.skew = true, c.labelSkew
			n.runUntil(firstInterval+10, 0)
			interval := n.timing.IntervalAt(n.getWallTime().Add(d.skew)) - 1
			d.checkError(d.recordReading(d.makeReading(interval)))
			d.isDark = false
			g.runClockStep(d, c.step)
			g.runClockStep(d, clockStep{downtime: hour})
			if isReported := g.reports[messageID{d, interval}] != nil; isReported != (c.labelSkew == 0) {
				t.Errorf("isReported is %t with a labelSkew of %s", isReported, c.labelSkew)
			}
		})
	}
}

// The meter is dark during all steps.
func TestDowntimeDoesNotCancelTheCorrectionOfAFastClock(t *testing.T) {
	const hour, year = time.Hour, 365 * 24 * time.Hour
	off := clockStep{downtime: hour}
	for name, c := range map[string]struct {
		hasFinalAck bool
		labelSkew   time.Duration
		steps       []clockStep
	}{
		"corrected, then off":           {true, hour, []clockStep{{}, off}},
		"corrected, then off twice":     {false, hour, []clockStep{{}, off, off}},
		"off, then corrected":           {true, hour, []clockStep{{hour, 0, hour}, {}}},
		"right, and off":                {false, 0, []clockStep{off, off}},
		"right, behind until a restart": {true, 0, []clockStep{{-hour, 0, 0}, off}},
		"right, ahead from a restart":   {true, 0, []clockStep{{hour, 0, hour}, {}}},
		"right, behind across one":      {false, 0, []clockStep{{-hour, 0, 0}, {-hour, 0, hour}, {}}},
		"right, reset until a restart":  {false, 0, []clockStep{{-20 * year, 0, hour}, off}},
	} {
		t.Run(name, func(t *testing.T) {
			if isReported := runDarkSteps(t, c.hasFinalAck, c.labelSkew, c.steps...); isReported != (c.labelSkew == 0) {
				t.Errorf("isReported is %t with a labelSkew of %s", isReported, c.labelSkew)
			}
		})
	}
}

// runDarkSteps records a reading under labelSkew, and keeps the meter dark until the end of steps.
func runDarkSteps(t *testing.T, hasFinalAck bool, labelSkew time.Duration, steps ...clockStep) (isReported bool) {
	n := newNetwork(t)
	g, d := n.startGroup(scheme.ElGamal, 1), n.devices[0]
	if hasFinalAck {
		n.runInterval(firstInterval)
	}
	d.isDark, d.skew = true, labelSkew
	return g.runDarkReading(d, steps...)
}

// runDarkReading records a reading under the clock of the dark meter d, which returns after steps.
func (g *group) runDarkReading(d *device, steps ...clockStep) (isReported bool) {
	n := g.network
	n.runUntil(firstInterval+10, 0)
	interval := n.timing.IntervalAt(n.getWallTime().Add(d.skew)) - 1
	d.checkError(d.recordReading(d.makeReading(interval)))
	for _, step := range steps {
		g.runClockStep(d, step)
	}
	d.isDark = false
	n.runFor(2 * time.Hour)
	return g.reports[messageID{d, interval}] != nil
}

func TestTrueReadingWithoutAnEarlierAckOutlastsACorrectionWithoutPower(t *testing.T) {
	if !runDarkSteps(t, false, 0, clockStep{meterSkew: -time.Hour}, clockStep{downtime: time.Hour}) {
		t.Error("the reading is lost")
	}
}

func TestTrueReadingWithoutAnEarlierAckOutlastsABootWithAFastClock(t *testing.T) {
	if !runDarkSteps(t, false, 0, clockStep{meterSkew: time.Hour, downtime: time.Minute}, clockStep{}) {
		t.Error("the reading is lost")
	}
}

// requireOnePayloadPerInterval fails the test if a meter sends two payloads for one interval, delivered or not.
func (g *group) requireOnePayloadPerInterval() {
	payloads := map[messageID][]byte{}
	g.network.observe = func(d *device, _ wire.Header, datagram []byte) {
		for _, report := range g.listOwnReports(datagram) {
			g.storeOnce(payloads, messageID{d, report.Interval}, report.Payload)
		}
	}
}

// refuseNextReport has the fog call the next report premature, while its time is refusalSkew off.
func (g *group) refuseNextReport(d *device, refusalSkew time.Duration) (interval uint32) {
	g.skew, g.status = refusalSkew, wire.StatusPremature
	interval = d.recordAtNextClose()
	g.network.runFor(g.network.timing.Interval * 2 / 3)
	if !slices.Contains(d.listEvents(meter.EventHeld), interval) {
		g.network.t.Fatalf("events are %v, expected interval %d to be held", d.events, interval)
	}
	g.skew, g.status = 0, 0
	return interval
}

func TestRefusedTrueReportOutlastsARestart(t *testing.T) {
	for _, downtime := range []time.Duration{time.Hour, 3 * day} {
		n := newNetwork(t)
		g, d := n.startGroup(scheme.ElGamal, 1), n.devices[0]
		g.requireOnePayloadPerInterval()
		interval := g.refuseNextReport(d, -time.Hour)
		d.restartAfter(downtime)
		if n.runFor(2 * n.timing.Interval); g.reports[messageID{d, interval}] == nil {
			t.Errorf("the report is lost after a downtime of %s", downtime)
		}
	}
}

// The meter and the center were an hour ahead when the anchor was fetched, and the center has been corrected.
func TestRefusedReportOfAFastClockUsesItsIntervalAndIsNotSentAgain(t *testing.T) {
	n := newNetwork(t)
	g, d := n.startGroup(scheme.ElGamal, 1), n.devices[0]
	g.requireOnePayloadPerInterval()
	d.skew, g.skew = time.Hour, time.Hour
	d.recordAtNextClose()
	n.runFor(time.Minute)
	interval := g.refuseNextReport(d, 0)
	d.skew = 0
	n.runUntil(interval, 0)
	d.checkError(d.recordReading(d.makeStampedReading(interval)))
	if n.runFor(8 * day); g.reports[messageID{d, interval}] != nil || d.PendingCount() != 0 {
		t.Errorf("the interval is reported, or %d readings are still kept", d.PendingCount())
	}
}

// This is a limit: a meter and a center that share an error give the same input as two right clocks.
func TestErrorThatTheCenterSharesIsAccepted(t *testing.T) {
	n := newNetwork(t)
	g, d := n.startGroup(scheme.ElGamal, 1), n.devices[0]
	d.skew, g.skew = time.Hour, time.Hour
	interval := d.recordAtNextClose()
	if n.runFor(time.Minute); g.reports[messageID{d, interval}] == nil {
		t.Error("the reading is not reported, although both clocks agree")
	}
}
