package simtest

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

// defaultCases leaves out the variants of storm, and the slowest cases, and the overload and
// return-mesh cases, which docs/performance.md lists as missing their targets.
const defaultCases = "storm|burst|unicast|halved|cellular-storm|rotation|reboot|power-cut|return|key-setup"

var (
	casePattern = flag.String("case", defaultCases,
		"regular expression for the whole names of the cases of TestRadio")
	radioSeedCount = flag.Int("radio-seeds", 2, "number of seeds of each case of TestRadio")
	radioRate      = flag.Int("kbps", 0, "nominal rate of TestRadio in kbit/s, in place of each case's own")
)

func TestRadio(t *testing.T) {
	if *isTraceEnabled {
		*radioSeedCount = 1
	}
	pattern := regexp.MustCompile("^(" + *casePattern + ")$")
	for _, c := range radioCases {
		if !pattern.MatchString(c.name) {
			continue
		}
		c.plan.Mesh.BitsPerSecond = cmp.Or(*radioRate*1000, c.plan.Mesh.BitsPerSecond)
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			measurements := make([]measurement, *radioSeedCount)
			var workers errgroup.Group
			for index := range measurements {
				workers.Go(func() error {
					measurements[index] = c.reportSeed(t, *firstSeed+uint64(index))
					return nil
				})
			}
			requireNoError(workers.Wait())
			t.Log(c.formatSummary(measurements))
		})
	}
}

// runSlots bounds the runs in progress, and with them the memory.
var runSlots = make(chan struct{}, runtime.GOMAXPROCS(0))

func (c radioCase) reportSeed(t *testing.T, seed uint64) measurement {
	runSlots <- struct{}{}
	m, result := c.measureSeed(seed)
	<-runSlots
	maps.DeleteFunc(result.Counts, func(name string, _ int) bool {
		return !strings.HasSuffix(name, "_ms") && !strings.HasPrefix(name, "leader_")
	})
	description := fmt.Sprintf("seed %d %v: totals after %v", seed, result.Counts, m.delays[max(len(m.delays)-16, 0):])
	if len(m.failures) > 0 {
		t.Errorf("%s; %d failures: %s", description, len(m.failures),
			strings.Join(m.failures[:min(len(m.failures), 3)], "; "))
	} else if *radioSeedCount == 1 {
		t.Log(description)
	}
	return m
}

func (c radioCase) formatSummary(measurements []measurement) string {
	var passedCount int
	var maxDelays []time.Duration
	var earlier, collection []trafficPeriod
	sum := measurement{minLiveFraction: 1}
	for _, m := range measurements {
		if len(m.failures) == 0 {
			passedCount++
		}
		maxDelays = append(maxDelays, m.maxDelay)
		earlier, collection = append(earlier, m.earlier), append(collection, m.collection)
		sum.maxAdded, sum.setupRatio = max(sum.maxAdded, m.maxAdded), max(sum.setupRatio, m.setupRatio)
		sum.minLiveFraction = min(sum.minLiveFraction, m.minLiveFraction)
		sum.liveCount += m.liveCount
		sum.liveIncludedCount += m.liveIncludedCount
		sum.unansweredCount += m.unansweredCount
	}
	slices.Sort(maxDelays)
	text := fmt.Sprintf("RESULT %s at %d kbit/s: %d of %d seeds pass; slowest %.1f s (median seed %.1f s)",
		c.name, c.plan.Mesh.BitsPerSecond/1000, passedCount, len(measurements),
		slices.Max(maxDelays).Seconds(), maxDelays[len(maxDelays)/2].Seconds())
	if c.name == keySetupCaseName {
		return text + fmt.Sprintf("; %.2f times the minimum airtime", sum.setupRatio) +
			formatTraffic("key setup", collection)
	}
	if c.isOverloaded {
		minOfAirtime, minOfPeriod := 1.0, 1.0
		for _, period := range collection {
			ofAirtime, ofPeriod := period.getUsefulFractions()
			minOfAirtime, minOfPeriod = min(minOfAirtime, ofAirtime), min(minOfPeriod, ofPeriod)
		}
		text += fmt.Sprintf("; useful: at least %.1f%% of the airtime and %.1f%% of the time",
			100*minOfAirtime, 100*minOfPeriod)
	}
	return text + fmt.Sprintf("; added %.1f s; live included %.3f%% (worst total %.1f%%); unacked per seed %d",
		sum.maxAdded.Seconds(), 100*float64(sum.liveIncludedCount)/float64(sum.liveCount), 100*sum.minLiveFraction,
		sum.unansweredCount/len(measurements)) +
		formatTraffic("before the last close", earlier) + formatTraffic("from then to the last outcome", collection)
}

// formatTraffic returns a table of the means of periods.
func formatTraffic(title string, periods []trafficPeriod) string {
	var duration, idleTime float64
	rows := map[string][5]float64{}
	for _, period := range periods {
		duration += period.duration.Seconds() / float64(len(periods))
		for class, counted := range period.classes {
			name := class.datagramType.String()
			if class.isMulticast {
				name += " (multicast)"
			}
			row := rows[name]
			for column, value := range []float64{
				float64(counted.offeredCount), float64(counted.offeredBytes), counted.carriedAirtime.Seconds(),
				counted.firstAirtime.Seconds(), counted.droppedAirtime.Seconds(),
			} {
				row[column] += value / float64(len(periods))
			}
			rows[name] = row
			idleTime -= counted.carriedAirtime.Seconds() / float64(len(periods))
		}
	}
	text := fmt.Sprintf("\n%-44s %9s %10s %10s %10s %10s", fmt.Sprintf("%s (%.1f s)", title, duration),
		"datagrams", "bytes", "airtime_s", "first_s", "dropped_s")
	for _, name := range slices.Sorted(maps.Keys(rows)) {
		row := rows[name]
		text += fmt.Sprintf("\n  %-42s %9.0f %10.0f %10.1f %10.1f %10.1f", name, row[0], row[1], row[2], row[3], row[4])
	}
	return text + fmt.Sprintf("\n  %-63s %10.1f", "idle", duration+idleTime)
}
