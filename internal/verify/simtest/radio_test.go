package simtest

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"
)

// defaultCases has one quick case for each kind of link, and for each other kind of fault.
const defaultCases = "multihop-150|relays-150|channel-halved|cellular|lossy|wide-jitter(-setup)?|" +
	"relays-(calm|area|waves|mixed|first-1000|reboot|addresses)|(multihop|relays)-reboot-same-ports|multihop-setup|" +
	"multihop-rotation|channel-power-cut|relays-regional|return|nat-multihop-first"

var (
	casePattern    = flag.String("case", defaultCases, "regular expression for the whole case names of TestRadio")
	radioSeedCount = flag.Int("radio-seeds", 2, "number of seeds of each case of TestRadio")
	radioRate      = flag.Int("kbps", 0, "rate of the channel or the PHY in TestRadio, in place of each case's own")
	meterCountList = flag.String("meters", "0", "comma-separated numbers of meters in TestRadio; 0 is each case's own")
	intervalCount  = flag.Int("intervals", 0, "number of intervals in TestRadio, in place of each case's own")
	radioCutoff    = flag.Duration("cutoff", 0, "timing.cutoff in TestRadio, in place of each case's own")
	neighborList   = flag.String("neighbors", "", "radio.multihop.neighbors in TestRadio, in place of each case's own")

	leaderFaultIndex = flag.Int("leader-fault", -1, "fault of the leader in TestRadio: -1 any, 0 kill, 1 pause, "+
		"2 to 5 partition from all, fog nodes, center or meters, 6 none")
	isLimitedAtStart = flag.Bool("limited-start", false, "limit the link of TestRadio from the start of the meters")
	hasSubtotals     = flag.Bool("subtotals", false, "give each neighborhood of TestRadio three phases")
	hasReactive      = flag.Bool("reactive", false, "give each neighborhood of TestRadio reactive energy")
	hasTimeline      = flag.Bool("timeline", false, "run only the first seed of TestRadio, and print its progress")
	loggedDelay      = flag.Duration("log-after", permanent, "also log the totals of TestRadio that take longer")
	hasTrafficTables = flag.Bool("traffic", false, "print the traffic of TestRadio by datagram type")
)

func TestRadio(t *testing.T) {
	if *isTraceEnabled || *hasTimeline {
		*radioSeedCount = 1
	}
	pattern := regexp.MustCompile("^(" + *casePattern + ")$")
	cases := slices.DeleteFunc(slices.Concat(radioCases, recoveryCases),
		func(c radioCase) bool { return !pattern.MatchString(c.name) })
	if len(cases) == 0 {
		t.Fatalf("-case %q matches no case", *casePattern)
	}
	for _, c := range cases {
		for meterCount := range strings.SplitSeq(*meterCountList, ",") {
			t.Run(c.name, c.applyFlags(requireValue(strconv.Atoi(meterCount))).runSeeds)
		}
	}
}

func (c radioCase) applyFlags(meterCount int) radioCase {
	if meterCount > 0 {
		useMeters(meterCount)(&c.plan)
	}
	if meterCount > 0 || *radioRate > 0 || *radioCutoff > 0 {
		c.maxMedianDelay = 0
	}
	if *hasSubtotals {
		useSubtotals(&c.plan)
	}
	if *hasReactive {
		useReactive(&c.plan)
	}
	if link := &c.plan.Mesh; link.isMultihop() {
		link.Multihop.Neighbors = cmp.Or(*neighborList, link.Multihop.Neighbors)
		link.Multihop.PHYKbps = cmp.Or(*radioRate, link.Multihop.PHYKbps)
	} else {
		link.BitsPerSecond = cmp.Or(1000**radioRate, link.BitsPerSecond)
	}
	c.plan.IntervalCount = cmp.Or(*intervalCount, c.plan.IntervalCount)
	c.plan.Timing.Cutoff = cmp.Or(*radioCutoff, c.plan.Timing.Cutoff)
	return c
}

// runSlots bounds the runs in progress, and with them the memory.
var runSlots = make(chan struct{}, runtime.GOMAXPROCS(0))

func (c radioCase) runSeeds(t *testing.T) {
	t.Parallel()
	measurements := make([]measurement, *radioSeedCount)
	var workers sync.WaitGroup
	for index := range measurements {
		runSlots <- struct{}{}
		workers.Go(func() {
			defer func() { <-runSlots }()
			measurements[index] = c.reportSeed(t, *firstSeed+uint64(index))
		})
	}
	workers.Wait()
	summary, current := c.formatSummary(measurements)
	fmt.Println(summary)
	requiredPercent := c.getRequiredPercent()
	if passedCount := c.countPassed(current); 100*passedCount < requiredPercent*len(current) {
		t.Errorf("%d of %d totals pass, expected %d%%", passedCount, len(current), requiredPercent)
	}
	if c.maxMedianDelay > 0 && len(current) > 0 {
		slices.SortFunc(current, func(a, b totalResult) int { return cmp.Compare(a.delay, b.delay) })
		if median := current[(len(current)-1)/2].delay; median > c.maxMedianDelay {
			t.Errorf("the median total takes %s, expected at most %s", median, c.maxMedianDelay)
		}
	}
}

func (c radioCase) getRequiredPercent() int {
	if c.plan.Mesh.isMultihop() {
		return 95
	}
	return 99
}

func (c radioCase) isPassed(t totalResult) bool {
	return t.isPublished && t.delay <= c.plan.Timing.Deadline && !t.isShort() &&
		(c.maxAddedLatency == 0 || t.added <= c.maxAddedLatency)
}

func (c radioCase) countPassed(totals []totalResult) int {
	return len(slices.DeleteFunc(slices.Clone(totals), func(t totalResult) bool { return !c.isPassed(t) }))
}

// reportSeed logs a seed in which a total does not pass.
func (c radioCase) reportSeed(t *testing.T, seed uint64) measurement {
	m, result := c.measureSeed(seed)
	maps.DeleteFunc(result.Counts, func(name string, _ int) bool {
		return !strings.HasSuffix(name, "_ms") && !strings.HasPrefix(name, "leader_")
	})
	description := fmt.Sprintf("seed %d %v:", seed, result.Counts)
	isLogged := func(total totalResult) bool {
		return !c.isPassed(total) || *radioSeedCount == 1 || total.delay > *loggedDelay || len(total.omitted) > 0
	}
	for _, total := range m.current {
		if isLogged(total) {
			description += fmt.Sprintf(" n%d/%d after %.1fs omits %d %v;",
				total.neighborhood, total.interval-firstInterval, total.delay.Seconds(),
				len(total.omitted), total.omitted[:min(len(total.omitted), 2)])
		}
	}
	if len(m.failures) > 0 {
		t.Errorf("%.600s %d failures: %s", description, len(m.failures),
			strings.Join(m.failures[:min(len(m.failures), 3)], "; "))
	} else if slices.ContainsFunc(m.current, isLogged) {
		t.Logf("%.600s", description)
	}
	return m
}

func (c radioCase) formatSummary(measurements []measurement) (summary string, current []totalResult) {
	var first, backlog []totalResult
	var earlier, collection []trafficPeriod
	var setupDurations, ackDelays []time.Duration
	passedCount, failedCount, unansweredCount, meterCount, minGoodput := 0, 0, 0, 0, measurements[0].goodputFraction
	for _, m := range measurements {
		first, backlog = append(first, m.first...), append(backlog, m.backlog...)
		current, ackDelays = append(current, m.current...), append(ackDelays, m.ackDelays...)
		earlier, collection = append(earlier, m.earlier), append(collection, m.collection)
		setupDurations, minGoodput = append(setupDurations, m.setupDuration), min(minGoodput, m.goodputFraction)
		if unansweredCount += m.unansweredCount; len(m.failures) > 0 {
			failedCount++
		} else if c.countPassed(m.current) == len(m.current) {
			passedCount++
		}
	}
	for _, count := range c.plan.MeterCounts {
		meterCount += count
	}
	summary = fmt.Sprintf("RESULT %s, %d meters, %d kbit/s, cutoff %.0f s: seeds %d/%d (%d errors)", c.name, meterCount,
		cmp.Or(c.plan.Mesh.Multihop.PHYKbps, c.plan.Mesh.BitsPerSecond/1000), c.plan.Timing.Cutoff.Seconds(),
		passedCount, len(measurements), failedCount)
	summary += c.formatTotals("totals", current) + c.formatTotals("first interval", first) +
		c.formatTotals("late intervals", backlog)
	var arrivals, recoveries []time.Duration
	for _, t := range current {
		arrivals, recoveries = append(arrivals, t.arrival), append(recoveries, t.recovery)
	}
	if len(current) > 0 {
		summary += fmt.Sprintf(" | last report %s | shares %s", formatDurations(arrivals), formatDurations(recoveries))
	}
	if c.isKeySetup {
		summary += fmt.Sprintf(" | key setup %s, airtime %.0f s", formatDurations(setupDurations),
			measurements[0].minSetupAirtime.Seconds())
	} else if c.bestGoodput > 0 {
		summary += fmt.Sprintf(" | goodput at least %.0f%% of %.1f/s", 100*minGoodput, c.bestGoodput)
	}
	if slices.Sort(ackDelays); len(ackDelays) > 0 {
		summary += fmt.Sprintf(" | acks after the outcome: median %.0f s, p99 %.0f s",
			ackDelays[len(ackDelays)/2].Seconds(), ackDelays[len(ackDelays)*99/100].Seconds())
	}
	summary += fmt.Sprintf(" | unacked %d | %s", unansweredCount/len(measurements), sumTraffic(collection).formatLine())
	if *hasTrafficTables {
		summary += sumTraffic(earlier).formatTable("before the last close") +
			sumTraffic(collection).formatTable("from then to the last outcome")
	}
	return summary, current
}

func formatDurations(durations []time.Duration) string {
	slices.Sort(durations)
	return fmt.Sprintf("median %.1f s, p95 %.1f s, worst %.1f s", durations[len(durations)/2].Seconds(),
		durations[len(durations)*95/100].Seconds(), slices.Max(durations).Seconds())
}

func (c radioCase) formatTotals(title string, totals []totalResult) string {
	if len(totals) == 0 {
		return ""
	}
	var lateCount, shortCount, unpublishedCount, liveCount, omittedCount int
	var delays, added []time.Duration
	for _, t := range totals {
		delays, added = append(delays, t.delay), append(added, t.added)
		liveCount, omittedCount = liveCount+t.liveCount, omittedCount+len(t.omitted)
		if t.isShort() {
			shortCount++
		}
		if !t.isPublished {
			unpublishedCount++
		} else if t.delay > c.plan.Timing.Deadline {
			lateCount++
		}
	}
	slices.Sort(added)
	passedCount := c.countPassed(totals)
	return fmt.Sprintf(" | %s %.1f%% (%d/%d; late %d, short %d, unpublished %d), %s, added p99 %.1f s, "+
		"included %.3f%% (omitted %d)",
		title, 100*float64(passedCount)/float64(len(totals)), passedCount, len(totals), lateCount, shortCount,
		unpublishedCount, formatDurations(delays), added[len(added)*99/100].Seconds(),
		100-100*float64(omittedCount)/float64(max(liveCount, 1)), omittedCount)
}
