package device_test

import (
	"testing"
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/trust"
	"fogsum.example/fogsum/meter/internal/metertest"
	"fogsum.example/fogsum/meter/internal/step"
)

func TestUptimeIgnoresTheWallClockAndSurvivesARestart(t *testing.T) {
	f := metertest.NewUnenrolled(metertest.Options{})
	uptime := &f.Device.Uptime
	uptime.Advance(step.Time{Monotonic: 9 * time.Hour})
	uptime.Advance(step.Time{Wall: f.Now.Wall, Monotonic: 10 * time.Hour})
	metertest.CheckEqual(t, "unsaved uptime", time.Hour, uptime.GetUnsaved())
	metertest.Must(0, f.Device.Store.Commit(uptime.MakeRecord()))
	f.Restart()
	metertest.CheckEqual(t, "intervals of uptime", 4, f.Device.Uptime.CountIntervals())
}

func TestKeyIsBoundToItsDeployment(t *testing.T) {
	for expected, change := range map[string]func(*deployment.Deployment){
		"timing.interval": func(d *deployment.Deployment) { d.Timing.Interval = time.Second },
		"wrong trust":     func(d *deployment.Deployment) { d.Root = trust.NewSingleKeyRoot(trust.PublicKey{1}) },
	} {
		f := metertest.NewUnenrolled(metertest.Options{})
		change(f.Deployment)
		metertest.CheckError(t, f.Device.Load(), expected)
	}
}

func TestOnlyIntervalsAfterTheOpenOneAreFuture(t *testing.T) {
	f := metertest.NewUnenrolled(metertest.Options{})
	metertest.CheckEqual(t, "IsFuture", []bool{false, true},
		[]bool{f.Device.IsFuture(f.Now, metertest.First), f.Device.IsFuture(f.Now, metertest.First+1)})
}
