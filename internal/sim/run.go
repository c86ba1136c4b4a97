// Package sim runs a scenario: it provisions a deployment, starts each node as a
// process, drives real meters through the cluster, injects faults, writes the
// run record and checks it.
//
// Simulated time is real time plus an offset. During key setup it lies hours
// before the first interval. Then every clock steps forward once, to shortly
// before the first close, so no run waits for an interval boundary.
package sim

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/operator/provision"
	"fogsum.example/fogsum/internal/sim/coordination"
	"fogsum.example/fogsum/internal/sim/fleet"
	"fogsum.example/fogsum/internal/sim/launcher"
	"fogsum.example/fogsum/internal/sim/record"
	"fogsum.example/fogsum/internal/sim/scenario"
)

// Options holds the parameters of Run.
type Options struct {
	// Scenario has been prepared.
	Scenario *scenario.Scenario
	// Scheme, unless empty, overrides the scenario's.
	Scheme string
	// NodeCommand is the program and arguments that call simnode.Run.
	NodeCommand []string
	Hosts       Hosts

	OutputDirectory string
	// DataDirectory holds keys and the nodes' disks. The default is OutputDirectory.
	DataDirectory string
	// KeepData keeps those keys and disks after the run.
	KeepData bool
	// StateDirectory, unless empty, holds a fleet that has finished key setup.
	// The first run creates it, and later runs start from a copy.
	StateDirectory string
	Compress       bool
	// ResultsOnly leaves the full record in DataDirectory, and writes one
	// without readings and included lists to OutputDirectory.
	ResultsOnly bool
	// Profile writes CPU and heap profiles of the measured intervals.
	Profile bool
	// SamplePeriod, unless 0, is the period of the samples of the nodes' resources.
	SamplePeriod time.Duration
	// AckTimeout, if positive, shortens the wait of one interval for the acks of the last outcomes.
	AckTimeout time.Duration
	// FogMaxProcs, unless 0, overrides the fog nodes' GOMAXPROCS.
	FogMaxProcs int

	Progress io.Writer
	// OnOutcome, if not nil, is called for one new outcome at a time: a final one, or a
	// provisional withholding.
	OnOutcome func(total record.Total, isFinal bool)
	// ServeAPI, if not nil, runs during the measured intervals with an API client's configuration.
	ServeAPI func(ctx context.Context, config client.Config) error
}

// run is this host's part of a simulation.
type run struct {
	Options
	schemeID      scheme.ID
	isDistributed bool
	fingerprint   string
	startTime     time.Time
	fail          context.CancelCauseFunc
	cleanups      []func()

	// cluster has only its Path, from which its methods derive other paths.
	cluster         provision.Directory
	recordDirectory string
	plan            plan
	coordinator     coordination.Caller
	launcher        *launcher.Launcher
	faults          *injector
	setupFaultsEnd  time.Time
	setupDuration   time.Duration
	keySetup        record.KeySetup
	// firstClose is the real time at which interval 0 closes.
	firstClose time.Time

	// The remaining fields are set on meter hosts only.
	neighborhoods   []scenario.Neighborhood
	operator        *operator
	fleet           *fleet.Fleet
	readings        *record.Writer[record.Reading]
	initialFenceSum int
	// saved is the state from which the run started, or nil.
	saved *savedState
}

// Run runs this host's part of a scenario. It returns the summary of its check,
// or nil on a host without meters. The error reports a run that could not be
// completed, never a violation.
func Run(ctx context.Context, options Options) (summary *record.Summary, err error) {
	if options.StateDirectory != "" && !options.Hosts.isZero() {
		return nil, fmt.Errorf("--state applies only to a run on one machine")
	}
	if _, err := os.Stat(filepath.Join(options.StateDirectory, stateName)); options.StateDirectory != "" && err != nil {
		if err := executeRun(ctx, options, func(ctx context.Context, r *run) error {
			return r.createState(ctx)
		}); err != nil {
			return nil, err
		}
	}
	err = executeRun(ctx, options, func(ctx context.Context, r *run) (err error) {
		if options.StateDirectory != "" {
			if r.saved, err = r.loadState(); err != nil {
				return err
			}
		}
		if err := r.setUp(ctx); err != nil {
			return err
		}
		usage, err := r.runIntervals(ctx)
		if err == nil {
			summary, err = r.finishRecord(usage)
		}
		return err
	})
	return summary, err
}

// executeRun calls body with a new run, and then releases all that it acquired.
func executeRun(ctx context.Context, options Options, body func(context.Context, *run) error) (err error) {
	r := &run{Options: options, startTime: time.Now(), isDistributed: !options.Hosts.isZero()}
	if !r.isDistributed {
		r.Hosts = newLoopbackHosts()
	}
	if err := r.Hosts.validate(r.Scenario); err != nil {
		return err
	}
	r.neighborhoods = r.Hosts.listOwnNeighborhoods(r.Scenario)
	if r.schemeID, err = scheme.ParseID(cmp.Or(r.Scheme, r.Scenario.Scheme, scheme.Default.String())); err != nil {
		return err
	}
	for _, group := range r.Scenario.Neighborhoods {
		if err := group.CheckScheme(r.schemeID.String()); err != nil {
			return err
		}
	}
	r.fingerprint, err = computeFingerprint(r.Scenario, r.schemeID.String(), r.Hosts.Center, r.Hosts.Fog, r.Hosts.Meter)
	if err != nil {
		return err
	}
	ctx, r.fail = context.WithCancelCause(ctx)
	if err = r.openDirectories(); err == nil {
		err = body(ctx, r)
	}
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	if err != nil && r.coordinator != nil && len(r.neighborhoods) > 0 && (r.firstClose.IsZero() || r.isCoordinator()) {
		r.abortOtherHosts(ctx, err)
	}
	r.fail(nil)
	for _, cleanup := range slices.Backward(r.cleanups) {
		cleanup()
	}
	return err
}

func (r *run) addCleanup(cleanup func()) { r.cleanups = append(r.cleanups, cleanup) }

func (r *run) printProgress(format string, arguments ...any) {
	fmt.Fprintf(r.Progress, "%7.1fs  %s\n", time.Since(r.startTime).Seconds(), fmt.Sprintf(format, arguments...))
}

// setStart derives the first close from the time at which all hosts were ready.
// Before it, fog nodes learn of the clock step and the radio's bandwidth from the center.
func (r *run) setStart(readyTime time.Time) {
	s := r.Scenario
	var earliestFault time.Duration
	for index := range s.Faults {
		if !s.Faults[index].DuringSetup {
			earliestFault = min(earliestFault, s.GetStartOffset(&s.Faults[index]))
		}
	}
	lead := 1500*time.Millisecond + time.Duration(len(s.ListNeighborhoods()))*time.Millisecond +
		3*s.Backhaul.RoundTrip + max(s.ClockSkew, s.NodeClockSkew, -earliestFault)
	// All clocks step now. An idle fog node notices at its next poll, and then has to read the meters' clocks.
	lead += time.Second + min(s.Timing.Interval/30, 2*time.Second)
	if r.isDistributed {
		lead += 3 * time.Second
	}
	r.firstClose = readyTime.Add(lead).Truncate(time.Millisecond)
}

// getClockOffset returns simulated minus real time.
func (r *run) getClockOffset() time.Duration {
	if r.firstClose.IsZero() {
		return r.plan.SetupClockOffset
	}
	return r.Scenario.Timing.CloseTime(r.plan.FirstInterval).Sub(r.firstClose)
}

func (r *run) getCloseTime(interval int) time.Time {
	return r.firstClose.Add(time.Duration(interval) * r.Scenario.Timing.Interval)
}

// sleepUntil returns false if ctx is done before instant.
func sleepUntil(ctx context.Context, instant time.Time) bool {
	select {
	case <-time.After(time.Until(instant)):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
