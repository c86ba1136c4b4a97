package meter_test

// See journal/bug-true-report-called-premature.md.

import (
	"errors"
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/internal/verify/knownbug"
	"fogsum.example/fogsum/meter"
)

// reportStep is one reading under a wall clock with skew. The fog refuses it, or else settles it at once.
type reportStep struct {
	skew      time.Duration
	isRefused bool
	// idleTime and, unless it is 0, downtime and a restart precede the reading.
	idleTime, downtime time.Duration
}

// reportTrace is what runReportSteps has observed.
type reportTrace struct {
	// isRestored means that the fog has accepted a report that it had refused.
	isRestored bool
	// inputs has the wall time and the time since the start at each datagram that the meter received, and its type.
	inputs [][3]int64
}

func runReportSteps(t *testing.T, steps ...reportStep) (trace reportTrace) {
	n := newNetwork(t)
	g, d := n.startGroup(scheme.ElGamal, 1), n.devices[0]
	payloads, startedAt := map[messageID][]byte{}, n.elapsed
	n.observe = func(_ *device, _ wire.Header, datagram []byte) {
		for _, report := range g.listOwnReports(datagram) {
			g.storeOnce(payloads, messageID{d, report.Interval}, report.Payload)
		}
	}
	d.observeReceipt = func(header wire.Header) {
		trace.inputs = append(trace.inputs,
			[3]int64{d.getTime().Wall.UnixNano(), int64(n.elapsed - startedAt), int64(header.Type)})
	}
	for _, step := range steps {
		n.runFor(step.idleTime)
		if d.skew, g.skew, g.status = step.skew, step.skew, 0; step.isRefused {
			g.status = wire.StatusPremature
		}
		if step.downtime > 0 {
			startedAt = n.elapsed + step.downtime
			d.restartAfter(step.downtime)
		}
		d.checkError(d.callMeter(d.Tick))
		n.runUntil(n.timing.IntervalAt(n.getWallTime()), 0)
		d.checkError(d.recordReading(d.makeReading(n.timing.IntervalAt(d.getTime().Wall) - 1)))
		n.runFor(n.timing.Interval * 2 / 3)
	}
	dropped := d.listEvents(meter.EventDropped)
	if len(dropped) != 1 {
		t.Fatalf("the meter has dropped the intervals %v, expected one", dropped)
	}
	trace.isRestored = g.reports[messageID{d, dropped[0]}] != nil
	d.startMeter() // The state must be valid.
	return trace
}

func TestRefusedReportIsRestoredOnlyIfEarlierAndLaterAcksContradictTheRefusal(t *testing.T) {
	const hour = time.Hour
	right, ahead := reportStep{}, reportStep{skew: hour}
	refused, refusedAhead := reportStep{isRefused: true}, reportStep{skew: hour, isRefused: true}
	retention := deployment.RetainedIntervals * deployment.DefaultTiming().Interval
	for name, c := range map[string]struct {
		steps      []reportStep
		isRestored bool
	}{
		"most clocks are behind":             {[]reportStep{right, refused, right}, true},
		"most clocks are behind for days":    {[]reportStep{right, refused, {idleTime: retention / 2}}, true},
		"until the reading is evicted":       {[]reportStep{right, refused, {idleTime: retention + 24*hour}}, false},
		"the meter is ahead":                 {[]reportStep{right, refusedAhead, {idleTime: 2 * hour}}, false},
		"it is ahead, and the others follow": {[]reportStep{right, refusedAhead, ahead}, false},
		"it starts ahead, and they follow":   {[]reportStep{refusedAhead, ahead}, false},
		"it is corrected last":               {[]reportStep{ahead, refusedAhead, {idleTime: 2 * hour}}, false},
		"all clocks step ahead twice":        {[]reportStep{right, ahead, refusedAhead, ahead}, false},
	} {
		t.Run(name, func(t *testing.T) {
			if isRestored := runReportSteps(t, c.steps...).isRestored; isRestored != c.isRestored {
				t.Errorf("isRestored is %t, expected %t", isRestored, c.isRestored)
			}
		})
	}
}

// One meter is right while most clocks are an hour behind, and is then off for an hour. The other is an hour ahead like
// all clocks, is corrected last, and is off for two hours. No rule can restore only the first one's report.
func TestRestartAfterARefusalLeavesNoEvidence(t *testing.T) {
	const hour = time.Hour
	var traces []reportTrace
	for _, skew := range []time.Duration{0, hour} {
		traces = append(traces, runReportSteps(t, reportStep{skew: skew, downtime: 2*hour - skew},
			reportStep{skew: skew, isRefused: true}, reportStep{downtime: hour + skew}))
	}
	if !slices.Equal(traces[0].inputs, traces[1].inputs) {
		t.Error("the inputs differ, so the meter could tell the wrong refusal")
	}
}

func TestRefusedTrueReportOutlastsARestart(t *testing.T) {
	trace := runReportSteps(t, reportStep{}, reportStep{isRefused: true}, reportStep{downtime: time.Hour})
	knownbug.Expect(t, "true-report-called-premature", "is lost", func() error {
		if !trace.isRestored {
			return errors.New("the report is lost")
		}
		return nil
	})
}
