package main

// The output of -phases. The fog nodes time each phase of a total, and the center nodes' own metrics split those times.

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"runtime/metrics"
	"slices"
	"strconv"
	"strings"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
)

// The stand-ins recover the mask without delay, so phasePublish starts at the end of phaseFreeze.
const (
	phaseFreeze = iota
	phasePublish
	// phaseSettled is the time from the start until the fog node knows of the total, and phaseFeed until a client does.
	phaseSettled
	phaseFeed
	// phaseSilence is the longest time without a response, for each fog node.
	phaseSilence
	phaseCount
)

func formatLatencies(latencies [phaseCount][]time.Duration) string {
	text := "  p50/p90/last s:"
	for phase, name := range [phaseCount]string{"freeze", "publish", "settled", "feed", "silence"} {
		sorted := slices.Sorted(slices.Values(latencies[phase]))
		text += fmt.Sprintf(" %s %.2f/%.2f/%.2f", name, sorted[len(sorted)/2].Seconds(),
			sorted[len(sorted)*9/10].Seconds(), sorted[len(sorted)-1].Seconds())
	}
	return text
}

// runtimeUsage is a center process's response to a nodeRequest.
type runtimeUsage struct {
	CollectionCount, AllocatedBytes, LiveBytes uint64
	CollectorSeconds                           float64
}

func readRuntimeUsage() runtimeUsage {
	samples := []metrics.Sample{
		{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"},
		{Name: "/cpu/classes/gc/total:cpu-seconds"},
	}
	metrics.Read(samples)
	return runtimeUsage{
		samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64(), samples[3].Value.Float64(),
	}
}

// counters has a center node's series without their prefix, and the counters of its process.
type counters map[string]float64

func (n *nodeProcess) readProcessCounters(now time.Time) counters {
	var usage runtimeUsage
	cpuTime, ioText := n.readCPUTime(), n.readProcFile("io")
	n.sendRequest(nodeRequest{Now: now}, &usage)
	readIOField := func(name string) float64 {
		_, rest, _ := strings.Cut(ioText, name+":")
		return float64(parseField(rest, 0))
	}
	return counters{
		"cpu": cpuTime.Seconds(), "collections": float64(usage.CollectionCount), "collector": usage.CollectorSeconds,
		"allocated": float64(usage.AllocatedBytes), "read": readIOField("rchar"), "written": readIOField("wchar"),
	}
}

// scrapeMetrics visits every neighborhood, so it must stay outside the process's counters.
func (n *nodeProcess) scrapeMetrics(ctx context.Context, values counters) {
	url := "http://" + n.config.MetricsListen + "/metrics"
	response := schemetest.Must(http.DefaultClient.Do(schemetest.Must(
		http.NewRequestWithContext(ctx, http.MethodGet, url, nil))))
	defer response.Body.Close()
	for line := range strings.Lines(string(schemetest.Must(io.ReadAll(response.Body)))) {
		if series, found := strings.CutPrefix(line, "fogsum_center_"); found {
			name, value, _ := strings.Cut(strings.TrimSpace(series), " ")
			values[name], _ = strconv.ParseFloat(value, 64) // Only a finding has a space in its labels.
		}
	}
}

// usageReport has the increase of the counters of each node that ran throughout.
type usageReport struct {
	nodes         []counters
	driverCPUTime time.Duration
}

// startUsage returns the function that ends the measurement.
func (c *cluster) startUsage(ctx context.Context) (finish func() usageReport) {
	readDriverCPUTime := func() (sum time.Duration) {
		for _, d := range c.drivers {
			sum += d.readCPUTime()
		}
		return sum
	}
	running := slices.DeleteFunc(slices.Clone(c.nodes), func(n *nodeProcess) bool { return n.child == nil })
	initial := map[*nodeProcess]counters{}
	for _, n := range running {
		initial[n] = counters{}
		n.scrapeMetrics(ctx, initial[n])
		for name, value := range n.readProcessCounters(c.now) {
			initial[n][name] = value
		}
	}
	initialDriverCPUTime := readDriverCPUTime()
	return func() usageReport {
		report := usageReport{driverCPUTime: readDriverCPUTime() - initialDriverCPUTime}
		running = slices.DeleteFunc(running, func(n *nodeProcess) bool { return n.child == nil })
		for _, n := range running {
			report.nodes = append(report.nodes, n.readProcessCounters(c.now))
		}
		for index, n := range running {
			n.scrapeMetrics(ctx, report.nodes[index])
			for name, value := range initial[n] {
				report.nodes[index][name] -= value
			}
		}
		return report
	}
}

func (r usageReport) sumCounter(name string) (sum float64) {
	for _, values := range r.nodes {
		sum += values[name]
	}
	return sum
}

func (r usageReport) sumNodeCPUTime() time.Duration {
	return time.Duration(r.sumCounter("cpu") * float64(time.Second))
}

func (r usageReport) String() string {
	text := "\n  requests, mean ms await/prepare/commit/respond:"
	for _, kind := range []string{"freeze", "publish", "poll"} {
		sumStage := func(suffix, stage string) float64 {
			return r.sumCounter(fmt.Sprintf("exchange_stage_seconds_%s{kind=%q,stage=%q}", suffix, kind, stage))
		}
		var means []string
		for _, stage := range []string{"await", "prepare", "commit", "respond"} {
			means = append(means, fmt.Sprintf("%.0f", 1000*sumStage("sum", stage)/max(sumStage("count", "await"), 1)))
		}
		text += fmt.Sprintf(" %.0f %s %s", sumStage("count", "await"), kind, strings.Join(means, "/"))
	}
	text += fmt.Sprintf(", %.0f refused", r.sumCounter(`exchange_errors_total{code="Unavailable"}`))
	getMean := func(name string) float64 { return r.sumCounter(name) / float64(len(r.nodes)) }
	return text + fmt.Sprintf("\n  a node, s: CPU %.1f, workers %.1f, for polls %.1f, for TLS %.1f, apply %.2f, "+
		"log write %.2f, leaderless %.2f, GC %.1f in %.1f cycles; MB allocated %.0f, in %.0f, out %.0f; fog CPU %.1f",
		getMean("cpu"), getMean(`worker_run_seconds_total{class="total"}`),
		getMean(`worker_run_seconds_total{class="poll"}`), getMean(`worker_run_seconds_total{class="handshake"}`),
		getMean("log_apply_seconds_total"), getMean("log_write_seconds_total"), getMean("leaderless_seconds_total"),
		getMean("collector"), getMean("collections"), getMean("allocated")/1e6,
		getMean("read")/1e6, getMean("written")/1e6, r.driverCPUTime.Seconds())
}

// formatPeakMemory lists the megabytes that each running node has had resident at most, and those of its live heap.
func (c *cluster) formatPeakMemory() string {
	var sizes []string
	for _, n := range c.nodes {
		var usage runtimeUsage
		n.sendRequest(nodeRequest{Now: c.now}, &usage)
		sizes = append(sizes, fmt.Sprintf("%d (%d live)", n.readStatusBytes("VmHWM")/1e6, usage.LiveBytes/1e6))
	}
	return strings.Join(sizes, ", ")
}
