package sim

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"time"

	"fogsum.example/fogsum/internal/sim/coordination"
	"fogsum.example/fogsum/internal/sim/launcher"
	"fogsum.example/fogsum/internal/sim/record"
	"fogsum.example/fogsum/internal/sim/simnode"
)

const (
	// lostHostTimeout bounds the wait for other hosts after the latest end of a run.
	lostHostTimeout     = 2 * time.Minute
	shutdownGracePeriod = 10 * time.Second
)

// runIntervals runs the measured intervals, and stops the meters and nodes.
func (r *run) runIntervals(ctx context.Context) (usage record.Usage, err error) {
	r.faults.updateConditions(func() { r.faults.clockOffset = r.getClockOffset() })
	lastEvent := r.faults.scheduleFaults(ctx, r.firstClose, false)
	if lastClose := r.getCloseTime(r.Scenario.Intervals - 1); lastClose.After(lastEvent) {
		lastEvent = lastClose
	}
	latestEnd := lastEvent.Add(2 * r.Scenario.Timing.Deadline)
	if err := r.writeTopology(); err != nil {
		return usage, err
	}
	r.printProgress("key setup is complete; interval 0 closes at %s (Unix ms %d)",
		r.firstClose.Format(time.TimeOnly), r.firstClose.UnixMilli())
	stopSampling, err := r.startSampling(ctx)
	if err != nil {
		return usage, err
	}
	if len(r.neighborhoods) > 0 {
		usage, err = r.runMeterHost(ctx, lastEvent, latestEnd, stopSampling)
	} else {
		usage, err = r.runNodeHost(ctx, latestEnd)
	}
	// A node that is shutting down would have a sample without memory.
	if err = errors.Join(err, stopSampling(), r.faults.close(), context.Cause(ctx)); err != nil {
		return usage, err
	}
	usage.UnexpectedExits = r.launcher.MeasureUsage().UnexpectedExits
	r.launcher.Close(shutdownGracePeriod)
	return usage, nil
}

func (r *run) runNodeHost(ctx context.Context, latestEnd time.Time) (record.Usage, error) {
	// The coordinator may exit as soon as Finished opens, so wait for it from now on.
	finished := make(chan error, 1)
	go func() {
		finished <- r.waitForOtherHosts(ctx, coordination.Finished, latestEnd.Add(r.Scenario.Timing.Interval))
	}()
	usage, err := r.measureUsage(ctx, func() error { return r.waitForOtherHosts(ctx, coordination.Settled, latestEnd) })
	if err != nil {
		return usage, err
	}
	return usage, r.measureAckUsage(&usage, func() error { return <-finished })
}

func (r *run) runMeterHost(
	ctx context.Context, lastEvent, latestEnd time.Time, stopSampling func() error,
) (usage record.Usage, err error) {
	o, err := newObserver(r)
	if err != nil {
		return usage, err
	}
	r.fleet.StartReadings(r.getClockOffset())
	r.printProgress("to query the cluster: %s", FormatTotalsCommand(r.DataDirectory))
	stopObserver := runInBackground(ctx, o.observeOutcomes)
	defer stopObserver()
	if r.ServeAPI != nil {
		defer runInBackground(ctx, func(ctx context.Context) {
			if err := r.ServeAPI(ctx, r.newClientConfig(r.operator.config.APIURLs...)); err != nil && ctx.Err() == nil {
				r.fail(err)
			}
		})()
	}
	usage, err = r.measureUsage(ctx, func() error {
		defer runPeriodically(ctx, progressPeriod, func() { r.printIntervalProgress(o) })()
		o.waitForOutcomes(ctx, lastEvent, latestEnd)
		return r.waitForOtherHosts(ctx, coordination.Settled, latestEnd)
	})
	if err == nil {
		err = r.measureAckUsage(&usage, func() error { return r.waitForAcks(ctx, o) })
	}
	stopObserver()
	// A sample of a closed fleet would never finish.
	if err = errors.Join(err, stopSampling(), r.faults.close(), context.Cause(ctx)); err != nil {
		return usage, err
	}
	r.printIntervalProgress(o)
	o.readAllCenters(ctx, r.faults.listLiveCenters())
	usage.UnansweredReadings, usage.KeySetup = o.countUnansweredReadings(), r.keySetup
	if fenceSum, err := r.operator.sumFences(ctx); err == nil {
		usage.LeaderChanges = new(fenceSum - r.initialFenceSum)
	}
	r.fleet.Close()
	usage.SetupS, usage.UnreadCenters = r.setupDuration.Seconds(), o.unreadCenters
	return usage, errors.Join(o.writer.Close(), o.otherWriter.Close(), o.writeProvisional(), r.readings.Close(),
		r.waitForOtherHosts(ctx, coordination.Finished, latestEnd.Add(r.Scenario.Timing.Interval)))
}

// waitForAcks waits, for up to one interval, until live meters have the acks of all settled totals.
func (r *run) waitForAcks(ctx context.Context, o *observer) error {
	defer runPeriodically(ctx, progressPeriod, func() { r.printIntervalProgress(o) })()
	timeout := r.Scenario.Timing.Interval
	if r.AckTimeout > 0 {
		timeout = min(timeout, r.AckTimeout)
	}
	waitContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for o.countUnansweredReadings() > 0 && waitContext.Err() == nil {
		sleepUntil(waitContext, time.Now().Add(pollPeriod))
	}
	return context.Cause(ctx)
}

// measureAckUsage completes usage when wait returns, or at the next close if that is sooner:
// from then on, the fog nodes collect an interval that is not part of the scenario.
func (r *run) measureAckUsage(usage *record.Usage, wait func() error) error {
	before := r.launcher.MeasureUsage()
	measure := sync.OnceFunc(func() {
		after := r.launcher.MeasureUsage()
		usage.FogAckCPUS = after.FogCPUS - before.FogCPUS
		usage.BackhaulBytes += after.BackhaulBytes - before.BackhaulBytes
		if r.fleet != nil {
			usage.Merge(r.fleet.MeasureUsage())
		}
	})
	defer measure()
	defer time.AfterFunc(time.Until(r.getCloseTime(r.Scenario.Intervals)), measure).Stop()
	return wait()
}

// waitForOtherHosts is waitAtBarrier, except that the loss of a meter host does
// not cost the other hosts their records.
func (r *run) waitForOtherHosts(ctx context.Context, kind coordination.Kind, latestEnd time.Time) error {
	ctx, cancel := context.WithDeadline(ctx, latestEnd.Add(lostHostTimeout))
	defer cancel()
	_, err := r.waitAtBarrier(ctx, kind)
	if errors.Is(err, context.DeadlineExceeded) {
		r.printProgress("a meter host has not %s; continuing without it", kind)
		return nil
	}
	return err
}

// measureUsage measures, and profiles if asked, from the first close until wait returns.
func (r *run) measureUsage(ctx context.Context, wait func() error) (usage record.Usage, err error) {
	sleepUntil(ctx, r.firstClose.Add(-r.Scenario.ClockSkew))
	nodesBefore, ownBefore := r.launcher.MeasureUsage(), launcher.ReadProcessUsage(os.Getpid())
	r.faults.updateConditions(func() { r.faults.isProfiling = r.Profile })
	defer r.faults.updateConditions(func() { r.faults.isProfiling = false })
	err = r.profileSimulator("simulator", wait)
	usage = r.launcher.MeasureUsage()
	usage.FogCPUS -= nodesBefore.FogCPUS
	usage.CenterCPUS -= nodesBefore.CenterCPUS
	usage.BackhaulBytes -= nodesBefore.BackhaulBytes
	if own := launcher.ReadProcessUsage(os.Getpid()); len(r.neighborhoods) > 0 {
		usage.SimulatorCPUS, usage.SimulatorPeakRSSBytes = own.CPUS-ownBefore.CPUS, own.PeakRSSBytes
		usage.EndMs = time.Now().UnixMilli()
	}
	return usage, err
}

func (r *run) printIntervalProgress(o *observer) {
	interval := min(int(time.Since(r.firstClose)/r.Scenario.Timing.Interval), r.Scenario.Intervals-1)
	publishedCount, withheldCount := o.countOutcomes()
	r.printProgress("interval %d %+.0fs: %d readings acked; %d published and %d withheld of %d totals", interval,
		time.Since(r.getCloseTime(interval)).Seconds(), r.fleet.CountAcked(), publishedCount, withheldCount,
		len(r.neighborhoods)*r.Scenario.Intervals)
}

// profileSimulator calls task and, if asked, profiles this process meanwhile.
func (r *run) profileSimulator(name string, task func() error) error {
	if !r.Profile {
		return task()
	}
	pathPrefix := filepath.Join(r.getLogDirectory(), name)
	profile, err := simnode.StartProfile(pathPrefix)
	if err != nil {
		return err
	}
	return errors.Join(task(), simnode.StopProfile(profile, pathPrefix))
}
