package sim

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/sim/coordination"
	"fogsum.example/fogsum/internal/sim/fleet"
	"fogsum.example/fogsum/internal/sim/record"
	"fogsum.example/fogsum/internal/sim/scenario"
)

const (
	progressPeriod = 5 * time.Second
	pollPeriod     = 200 * time.Millisecond
	// stallTimeout ends a setup step that makes no progress although no fault is active.
	stallTimeout = 2 * time.Minute
)

// runPeriodically calls action every period, until ctx is done or stop is called.
func runPeriodically(ctx context.Context, period time.Duration, action func()) (stop func()) {
	return runInBackground(ctx, func(ctx context.Context) {
		for sleepUntil(ctx, time.Now().Add(period)) {
			action()
		}
	})
}

// runInBackground starts task. stop cancels its context and waits for it.
func runInBackground(ctx context.Context, task func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() { task(ctx) })
	return func() {
		cancel()
		running.Wait()
	}
}

// setUp starts the cluster and the meters, and returns when every host has
// finished key setup.
func (r *run) setUp(ctx context.Context) error {
	isRejoining, err := r.joinRun(ctx)
	if err != nil {
		return err
	}
	if err := r.startCenters(ctx, !isRejoining && r.saved == nil); err != nil {
		return err
	}
	if r.faults, err = newInjector(r); err != nil {
		return err
	}
	r.addCleanup(func() { _ = r.faults.close() }) // runIntervals reports the error of a complete run
	if _, err := r.waitAtBarrier(ctx, coordination.Started); err != nil {
		return err
	}
	return r.profileSimulator("simulator-setup", func() error { return r.runKeySetup(ctx) })
}

func (r *run) runKeySetup(ctx context.Context) error {
	if len(r.neighborhoods) > 0 {
		if err := r.enrollMeters(ctx); err != nil {
			return err
		}
	}
	if _, err := r.waitAtBarrier(ctx, coordination.Enrolled); err != nil {
		return err
	}
	r.launcher.PrioritizeStartedNodes()
	// A fog node that started earlier would learn of the rosters only at its next poll.
	if err := r.launcher.StartTier(scenario.TierFog); err != nil {
		return err
	}
	if r.isCoordinator() {
		if err := r.waitUntil(ctx, func() error { return r.operator.checkServing(ctx, false) }); err != nil {
			return err
		}
	}
	setupStart, err := r.waitAtBarrier(ctx, coordination.Serving)
	if err != nil {
		return err
	}
	r.setupFaultsEnd = r.faults.scheduleFaults(ctx, setupStart, true)
	if len(r.neighborhoods) > 0 {
		if err := r.setUpMeters(ctx); err != nil {
			return err
		}
	}
	r.setupDuration = time.Since(r.startTime)
	readyTime, err := r.waitAtBarrier(ctx, coordination.Ready)
	if err == nil {
		r.setStart(readyTime)
	}
	return err
}

// enrollMeters creates this host's meters, and gives the center their rosters.
func (r *run) enrollMeters(ctx context.Context) (err error) {
	if r.operator, err = newOperator(r); err != nil {
		return err
	}
	if err := r.createFleet(); err != nil {
		return err
	}
	if r.isCoordinator() && r.saved == nil {
		if err := r.operator.placeNeighborhoods(ctx); err != nil {
			return err
		}
	}
	if _, err := r.waitAtBarrier(ctx, coordination.Placed); err != nil {
		return err
	}
	if err := r.operator.configureRadio(ctx); err != nil {
		return err
	}
	createRoster := r.createMeters
	if r.saved != nil {
		createRoster = r.restoreMeters
	}
	rosters := make([]*roster.Roster, len(r.neighborhoods))
	if err := r.forEachNeighborhood(ctx, func(index int, n *scenario.Neighborhood) (err error) {
		rosters[index], err = createRoster(n)
		return err
	}); err != nil {
		return err
	}
	if err := r.operator.applyRosters(ctx, rosters); err != nil {
		return err
	}
	r.printProgress("enrolled %d meters in %d neighborhoods, with scheme %s",
		r.fleet.CountMeters(), len(rosters), r.schemeID)
	return nil
}

func (r *run) createFleet() error {
	listenAddress, err := resolveHost(cmp.Or(r.Hosts.Listen, r.Hosts.Self))
	if err != nil {
		return err
	}
	r.readings, err = record.NewWriter[record.Reading](r.recordDirectory, record.MetersFile, r.Compress)
	if err != nil {
		return err
	}
	r.addCleanup(func() { _ = r.readings.Close() })
	var ports []uint16
	if r.saved != nil {
		ports = r.saved.MeterPorts
	}
	r.fleet, err = fleet.New(fleet.Config{
		Scenario: r.Scenario, Deployment: r.operator.config.Deployment, Neighborhoods: r.neighborhoods,
		FirstInterval: r.plan.FirstInterval, ClockOffset: r.plan.SetupClockOffset,
		ListenAddress: listenAddress, Ports: ports, Readings: r.readings, Fail: r.fail,
	})
	if err == nil {
		r.addCleanup(r.fleet.Close)
	}
	return err
}

// forEachNeighborhood calls action for this host's neighborhoods, on all cores.
func (r *run) forEachNeighborhood(ctx context.Context, action func(index int, n *scenario.Neighborhood) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range r.neighborhoods {
		group.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			return action(index, &r.neighborhoods[index])
		})
	}
	return group.Wait()
}

func (r *run) createMeters(n *scenario.Neighborhood) (*roster.Roster, error) {
	ids := make([]string, n.MeterCount)
	for index := range ids {
		ids[index] = r.Scenario.GetMeterID(n, index)
	}
	members, err := r.fleet.AddMeters(n.Number, ids)
	if err != nil {
		return nil, err
	}
	return r.operator.signEpoch(roster.Spec{
		Neighborhood: uint32(n.Number), NeighborhoodID: n.ID, Epoch: 1, Version: 1,
		Scheme: r.schemeID, FirstInterval: r.plan.FirstInterval, Members: members,
		Labels: scenario.AssignLabels(members, n.LabelCount), HasReactive: n.HasReactive,
	})
}

func (r *run) setUpMeters(ctx context.Context) error {
	routes, _, err := r.operator.fetchRoutes(ctx)
	if err != nil {
		return err
	}
	r.printProgress("every replica group is serving; the meters begin key setup")
	start := time.Now()
	for _, n := range r.neighborhoods {
		r.fleet.Enroll(r.operator.rosters[n.Number], routes[uint32(n.Number)])
	}
	err = r.waitUntil(ctx, func() error {
		if count := r.fleet.CountSetUp(); count < r.fleet.CountMeters() {
			return fmt.Errorf("%d of %d meters have finished key setup%s", count, r.fleet.CountMeters(),
				r.describeSetupAirtime())
		}
		return nil
	})
	duration := time.Since(start)
	if err == nil {
		err = r.waitUntil(ctx, func() error {
			if time.Now().Before(r.setupFaultsEnd) {
				return fmt.Errorf("the faults during setup last until %s", r.setupFaultsEnd.Format(time.TimeOnly))
			}
			return r.operator.checkServing(ctx, true)
		})
	}
	// A follower leads at first if its primary starts late, and the failback is no change that a fault has caused.
	if err == nil && r.Scenario.Expect.MaxLeaderChanges != nil {
		err = r.waitUntil(ctx, func() error { return r.operator.checkPrimariesLead(ctx) })
	}
	if err == nil {
		err = r.waitUntil(ctx, func() (err error) {
			r.initialFenceSum, err = r.operator.sumFences(ctx)
			return err
		})
	}
	r.keySetup = r.fleet.FinishKeySetup()
	r.keySetup.DurationS = duration.Seconds()
	r.printProgress("key setup: %s", formatKeySetup(r.keySetup))
	return err
}

// describeSetupAirtime shows the progress on a slow mesh, where the first meter may finish late.
func (r *run) describeSetupAirtime() string {
	if !r.Scenario.Radio.CapSetup {
		return ""
	}
	return fmt.Sprintf("; %.0f s of necessary airtime are done", r.fleet.SumMinSetupAirtime().Seconds())
}

// waitUntil polls check until it returns nil, and shows its errors as progress.
func (r *run) waitUntil(ctx context.Context, check func() error) error {
	var lastState string
	timeout := stallTimeout + r.Scenario.Timing.Interval/2 // which is a meter's longest backoff
	lastChange, lastPrint := time.Now(), time.Now()
	for {
		checkStart := time.Now()
		err := check()
		switch {
		case err == nil:
			return nil
		case err.Error() != lastState || time.Now().Before(r.setupFaultsEnd):
			lastState, lastChange = err.Error(), time.Now()
		case time.Since(lastChange) > timeout:
			return fmt.Errorf("no progress for %s: %w; the nodes' logs are in %s",
				timeout, err, r.getLogDirectory())
		}
		if time.Since(r.startTime) > maxSetupDuration/2 {
			return fmt.Errorf("setup has taken over %s: %w", maxSetupDuration/2, err)
		}
		if time.Since(lastPrint) >= progressPeriod {
			lastPrint = time.Now()
			r.printProgress("%v", err)
		}
		if !sleepUntil(ctx, time.Now().Add(pollPeriod+time.Since(checkStart))) {
			return context.Cause(ctx)
		}
	}
}
