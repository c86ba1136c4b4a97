package sim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"fogsum.example/fogsum/internal/sim/coordination"
	"fogsum.example/fogsum/internal/sim/launcher"
	"fogsum.example/fogsum/internal/sim/record"
	"fogsum.example/fogsum/internal/sim/scenario"
)

// injector follows the scenario's fault schedule. Every host follows all of it,
// applies what concerns its own nodes and meters, and records every node fault,
// so that its record can be checked alone.
type injector struct {
	run         *run
	nodeFaults  *record.Writer[record.Fault]
	meterFaults *record.Writer[record.MeterFault]
	stops       []func()
	close       func() error

	mutex       sync.Mutex
	active      []*nodeFault
	clockOffset time.Duration
	isProfiling bool
}

// nodeFault is a fault whose targets have been resolved.
type nodeFault struct {
	*scenario.Fault
	index          int
	targets, peers []scenario.Node
}

func newInjector(r *run) (i *injector, err error) {
	i = &injector{run: r, clockOffset: r.getClockOffset()}
	if i.nodeFaults, err = record.NewWriter[record.Fault](r.recordDirectory, record.FaultsFile, false); err != nil {
		return nil, err
	}
	i.meterFaults, err = record.NewWriter[record.MeterFault](r.recordDirectory, record.MeterFaultsFile, false)
	if err != nil {
		return nil, errors.Join(err, i.nodeFaults.Close())
	}
	// Faults that are active stay so, and are recorded with their scheduled end.
	i.close = sync.OnceValue(func() error {
		for _, stop := range i.stops {
			stop()
		}
		return errors.Join(i.nodeFaults.Close(), i.meterFaults.Close())
	})
	return i, nil
}

// scheduleFaults schedules the faults of key setup, or the others, relative to
// origin. It returns the time at which the last one heals.
func (i *injector) scheduleFaults(ctx context.Context, origin time.Time, duringSetup bool) (lastEnd time.Time) {
	s := i.run.Scenario
	for index := range s.Faults {
		fault := &nodeFault{Fault: &s.Faults[index], index: index}
		if fault.DuringSetup != duringSetup {
			continue
		}
		start := origin.Add(s.GetStartOffset(fault.Fault))
		if fault.For != nil {
			end := start.Add(*fault.For)
			if end.After(lastEnd) {
				lastEnd = end
			}
			if end.Before(i.run.startTime) {
				continue // it ended before this host rejoined
			}
		}
		i.stops = append(i.stops, runInBackground(ctx, func(ctx context.Context) {
			if err := i.runFault(ctx, fault, start); err != nil && ctx.Err() == nil {
				i.run.fail(fmt.Errorf("%s at interval %d%+v: %w", fault.Action, fault.Interval, fault.At, err))
			}
		}))
	}
	return lastEnd
}

func (i *injector) runFault(ctx context.Context, fault *nodeFault, start time.Time) error {
	if fault.Disk == scenario.DiskOld && sleepUntil(ctx, start.Add(-fault.DiskAge)) {
		if err := i.copyDisks(fault); err != nil {
			return err
		}
	}
	if !sleepUntil(ctx, start) {
		return nil
	}
	if err := i.resolveTargets(ctx, fault); err != nil {
		return err
	}
	startMs := time.Now().UnixMilli()
	meterEffects, heal, err := i.applyFault(ctx, fault)
	if err != nil {
		return err
	}
	description := describeFault(fault, meterEffects)
	i.run.printProgress("fault: %s", description)
	var endMs *int64
	if fault.For != nil {
		end := start.Add(*fault.For)
		if sleepUntil(ctx, end) {
			err, end = heal(), time.Now()
			i.run.printProgress("healed: %s", description)
		}
		endMs = new(end.UnixMilli())
	}
	for index, node := range fault.targets {
		line := record.Fault{
			Action: fault.Action, Tier: node.Tier, Node: node.Index, Disk: scenario.DiskKeep, StartMs: startMs,
			EndMs: endMs,
		}
		if fault.Action == scenario.Kill {
			line.Disk = fault.Disk
		}
		if fault.Action == scenario.ReplaceFog {
			line.Replacement = &fault.With[index]
		}
		i.nodeFaults.Write(line)
	}
	for index := range meterEffects {
		meterEffects[index].StartMs, meterEffects[index].EndMs = startMs, endMs
	}
	i.meterFaults.Write(meterEffects...)
	return err
}

func describeFault(fault *nodeFault, meterEffects []record.MeterFault) string {
	meterCount := 0
	for _, effect := range meterEffects {
		meterCount += effect.MeterCount
	}
	const maxListedNodes = 6
	switch {
	case len(fault.targets) > maxListedNodes:
		return fmt.Sprintf("%s, %d nodes", fault.Action, len(fault.targets))
	case len(fault.targets) > 0:
		return fmt.Sprintf("%s %v", fault.Action, fault.targets)
	case meterCount > 0:
		return fmt.Sprintf("%s, %d meters", fault.Action, meterCount)
	}
	return string(fault.Action)
}

func (i *injector) resolveTargets(ctx context.Context, fault *nodeFault) (err error) {
	var response coordination.Response
	if fault.DependsOnLeader() || fault.Peers != nil && fault.Peers.DependsOnLeader() {
		response, err = i.run.callCoordinator(ctx, coordination.Request{
			Kind: coordination.FindLeader, FaultIndex: fault.index,
		})
	}
	fault.targets = i.run.Scenario.ListNodes(fault.NodeSet, response.Leader)
	if fault.Peers != nil {
		fault.peers = i.run.Scenario.ListNodes(*fault.Peers, response.Leader)
	} else if fault.Action == scenario.Partition {
		fault.peers = slices.DeleteFunc(listNodes(i.run.Scenario), func(node scenario.Node) bool {
			return !slices.Contains(fault.From, node.Tier)
		})
	}
	fault.peers = slices.DeleteFunc(fault.peers, func(node scenario.Node) bool {
		return slices.Contains(fault.targets, node)
	})
	return err
}

// applyFault starts a fault, and returns the function that ends it.
func (i *injector) applyFault(
	ctx context.Context, fault *nodeFault,
) (meterEffects []record.MeterFault, heal func() error, err error) {
	r, processes := i.run, i.listLocalProcesses(fault.targets)
	hasMeters := len(r.neighborhoods) > 0
	stop := func() {}
	healProcess := func(*launcher.Process) error { return nil }
	switch fault.Action {
	case scenario.Kill:
		err = launcher.ApplyConcurrently(processes, (*launcher.Process).Kill)
		healProcess = func(p *launcher.Process) error { return errors.Join(i.changeDisk(fault, p), p.Restart()) }
	case scenario.Pause:
		err, healProcess = launcher.ApplyConcurrently(processes, (*launcher.Process).Pause), (*launcher.Process).Resume
	case scenario.Partition, scenario.DiskFull, scenario.DiskSlow, scenario.ClockStep:
		// computeConditions applies these.
	case scenario.Flood:
		if r.isCoordinator() {
			stop = runInBackground(ctx, func(ctx context.Context) { i.floodNodes(ctx, fault) })
		}
	case scenario.RadioDegraded:
		if hasMeters {
			stop = r.fleet.DegradeRadio(*fault.Fraction)
		}
	case scenario.SwapMeters, scenario.RotateEpoch:
		if hasMeters {
			err = r.operator.changeRosters(ctx, fault.index)
		}
	case scenario.ReplaceFog:
		if hasMeters {
			err = r.operator.replaceFogNodes(ctx, fault.Fog, fault.With)
		}
	default:
		if hasMeters {
			meterEffects, stop = r.fleet.StartFault(fault.index)
		}
	}
	i.updateConditions(func() { i.active = append(i.active, fault) })
	return meterEffects, func() error {
		stop()
		i.updateConditions(func() {
			i.active = slices.DeleteFunc(i.active, func(other *nodeFault) bool { return other == fault })
		})
		return launcher.ApplyConcurrently(processes, healProcess)
	}, err
}

func (i *injector) listLocalProcesses(nodes []scenario.Node) (processes []*launcher.Process) {
	for _, node := range nodes {
		if p := i.run.launcher.GetProcess(node); p != nil {
			processes = append(processes, p)
		}
	}
	return processes
}

func (i *injector) floodNodes(ctx context.Context, fault *nodeFault) {
	var floods sync.WaitGroup
	for _, node := range fault.targets {
		floods.Go(func() {
			err := i.run.fleet.FloodNode(ctx, node.Index, i.run.plan.Fogs[node.Index].MeterAddress, fault.Rate)
			if err != nil {
				i.run.fail(err)
			}
		})
	}
	floods.Wait()
}

func (i *injector) getDiskCopyPath(fault *nodeFault, p *launcher.Process) string {
	return filepath.Join(filepath.Dir(p.DataDirectory), fmt.Sprintf("old-disk-%d", fault.index))
}

// copyDisks copies the disk of every node that the fault may hit.
func (i *injector) copyDisks(fault *nodeFault) error {
	candidates := scenario.NodeSet{Fog: fault.Fog, Center: slices.Clone(fault.Center)}
	if fault.DependsOnLeader() {
		for index := range i.run.Scenario.CenterNodes {
			candidates.Center = append(candidates.Center, scenario.CenterTarget(index))
		}
	}
	processes := i.listLocalProcesses(i.run.Scenario.ListNodes(candidates, 0))
	return launcher.ApplyConcurrently(processes, func(p *launcher.Process) error {
		return p.CopyDisk(i.getDiskCopyPath(fault, p))
	})
}

func (i *injector) changeDisk(fault *nodeFault, p *launcher.Process) error {
	switch fault.Disk {
	case scenario.DiskEmpty:
		return p.ReplaceDisk("")
	case scenario.DiskOld:
		return p.ReplaceDisk(i.getDiskCopyPath(fault, p))
	case scenario.DiskCorrupt:
		return p.CorruptDisk(rand.New(rand.NewPCG(uint64(i.run.Scenario.Seed), uint64(fault.index<<16+p.Node.Index))))
	default:
		return nil
	}
}
