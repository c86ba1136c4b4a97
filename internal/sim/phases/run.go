// Package phases shows where the time of a run went: when each phase of the totals ended, what they waited for, how
// busy the machines and links were, and what the slowest totals have in common.
package phases

import (
	"cmp"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"

	"fogsum.example/fogsum/internal/sim/checker"
	"fogsum.example/fogsum/internal/sim/record"
	"fogsum.example/fogsum/internal/sim/scenario"
)

// Run is the union of the records of one run.
type Run struct {
	topology record.Topology
	// totals holds the published totals of each interval, the fastest first.
	totals [][]total
	// unpublishedCounts counts the other totals of each interval.
	unpublishedCounts []int
	// hostSamples holds the samples of each host, in order of time.
	hostSamples [][]record.HostSample
}

// total is a published total. Its Timeline is empty if its leader failed before it saw the outcome.
type total struct {
	record.Timeline
	result record.Result
	// readyMs and readMs run from the close.
	readyMs, readMs int64
	meshMeterCount  int
	// hasFault means that a fault hit one of its replicas between its close and its outcome.
	hasFault bool
}

type totalKey struct {
	neighborhood string
	interval     int
}

// Load reads the records of one run, one directory for each host.
func Load(directories []string) (*Run, error) {
	report, err := checker.Check(directories, nil)
	if err != nil {
		return nil, err
	}
	r, timelines := &Run{topology: report.Topology}, map[totalKey]record.Timeline{}
	for _, directory := range directories {
		samples, samplesErr := record.ReadAllLines[record.HostSample](filepath.Join(directory, record.HostSamplesFile))
		timelinesPath := filepath.Join(directory, record.TimelinesFile)
		timelinesErr := record.ReadLines(timelinesPath, func(t *record.Timeline) error {
			key := totalKey{"n" + strconv.Itoa(t.Neighborhood), int(t.Interval) - int(r.topology.FirstInterval)}
			// A deposed leader may also have logged the total, without its last phases.
			if len(t.EndMs) > len(timelines[key].EndMs) {
				timelines[key] = *t
			}
			return nil
		})
		for _, err := range []error{samplesErr, timelinesErr} {
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return nil, err
			}
		}
		if len(samples) > 0 {
			r.hostSamples = append(r.hostSamples, samples)
		}
	}
	if len(timelines) == 0 {
		return nil, errors.New("the records contain no " + record.TimelinesFile + ": include those of the fog hosts")
	}
	r.addTotals(report, timelines)
	return r, nil
}

func (r *Run) addTotals(report *checker.Report, timelines map[totalKey]record.Timeline) {
	intervalCount := len(r.topology.IntervalCloseMs)
	r.totals, r.unpublishedCounts = make([][]total, intervalCount), make([]int, intervalCount)
	meshMeterCounts, fogFaults := map[int]int{}, map[int][]record.Fault{}
	for _, n := range r.topology.Neighborhoods {
		meshMeterCounts[n.Fog[0]] += n.MeterCount
	}
	for _, fault := range report.Faults {
		if fault.Tier == scenario.TierFog {
			fogFaults[fault.Node] = append(fogFaults[fault.Node], fault)
		}
	}
	for index, result := range report.Results {
		if result.Status != record.StatusPublished || result.ReadyMs == nil {
			r.unpublishedCounts[result.Interval]++
			continue
		}
		n, closeMs := r.topology.Neighborhoods[index/intervalCount], r.topology.GetCloseMs(result.Interval)
		t := total{
			Timeline: timelines[totalKey{n.ID, result.Interval}], result: result,
			readyMs: *result.ReadyMs - closeMs, readMs: *result.ObservedMs - closeMs,
			meshMeterCount: meshMeterCounts[n.Fog[0]],
		}
		for _, node := range n.Fog {
			t.hasFault = t.hasFault || slices.ContainsFunc(fogFaults[node], func(f record.Fault) bool {
				return f.StartMs < *result.ObservedMs && (f.EndMs == nil || *f.EndMs > closeMs)
			})
		}
		r.totals[result.Interval] = append(r.totals[result.Interval], t)
	}
	for _, totals := range r.totals {
		slices.SortStableFunc(totals, func(a, b total) int { return cmp.Compare(a.readMs, b.readMs) })
	}
}
