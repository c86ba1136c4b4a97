package phases

import (
	"bufio"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
)

// bulkFraction divides the totals into the bulk and the long tail.
const bulkFraction = 0.9

// phaseEnds lists the keys of Timeline.EndMs in order, and their titles.
var phaseEnds = [][2]string{
	{"last_report", "The leader has the last report"}, {"sealed", "Sealed"},
	{"frozen", "The center has frozen the set"},
	{"recovered", "The holders' shares are in"}, {"settled", "The leader knows the outcome"},
}

// Print writes the tables of each interval, as Markdown.
func (r *Run) Print(output io.Writer) error {
	w := bufio.NewWriter(output)
	for interval, totals := range r.totals {
		fmt.Fprintf(w, "## Interval %d\n\n%d totals were published, and %d were not. %d passed: within the deadline, "+
			"with 99.5%% of their live meters.\n%d passed if a meter that went dark after its reading is not live.\n\n",
			interval, len(totals), r.unpublishedCounts[interval],
			countFunc(totals, func(t total) bool { return r.isPassing(t, t.result.LiveCount) }),
			countFunc(totals, func(t total) bool {
				return r.isPassing(t, t.result.LiveCount-t.result.DarkOmittedCount)
			}))
		if len(totals) == 0 {
			continue
		}
		printPhases(w, totals)
		printGroups(w, totals)
		closeMs := r.topology.GetCloseMs(interval)
		r.printLoad(w, closeMs, closeMs+totals[findRank(len(totals), bulkFraction)].readMs)
	}
	return w.Flush()
}

func (r *Run) isPassing(t total, liveCount int) bool {
	return t.readMs <= r.topology.DeadlineMs && 1000*t.result.LiveIncludedCount >= 995*liveCount
}

func countFunc(totals []total, matches func(total) bool) (count int) {
	for _, t := range totals {
		if matches(t) {
			count++
		}
	}
	return count
}

// findRank returns the index of the nearest-rank quantile among count sorted values.
func findRank(count int, quantile float64) int { return int(math.Ceil(quantile*float64(count))) - 1 }

func printRow(w io.Writer, cells ...string) { fmt.Fprintf(w, "| %s |\n", strings.Join(cells, " | ")) }

func printHeader(w io.Writer, titles ...string) {
	printRow(w, titles...)
	printRow(w, slices.Repeat([]string{"---"}, len(titles))...)
}

func formatSeconds(milliseconds float64) string { return fmt.Sprintf("%.1f", milliseconds/1000) }

func formatPercent(fraction float64) string { return fmt.Sprintf("%.1f%%", 100*fraction) }

func printPhases(w io.Writer, totals []total) {
	printHeader(w, "Seconds from the close", "50%", "90%", "99%", "Last", "Long tail")
	printQuantiles := func(title string, getEnd func(total) (endMs int64, found bool)) {
		var ends []float64
		for _, t := range totals {
			if endMs, found := getEnd(t); found {
				ends = append(ends, float64(endMs))
			}
		}
		if slices.Sort(ends); len(ends) > 0 {
			find := func(quantile float64) float64 { return ends[findRank(len(ends), quantile)] }
			printRow(w, title, formatSeconds(find(0.5)), formatSeconds(find(bulkFraction)), formatSeconds(find(0.99)),
				formatSeconds(find(1)), formatSeconds(find(1)-find(bulkFraction)))
		}
	}
	printQuantiles("Ready: all readings exist, or the cutoff", func(t total) (int64, bool) { return t.readyMs, true })
	for _, phase := range phaseEnds {
		printQuantiles(phase[1], func(t total) (endMs int64, found bool) {
			endMs, found = t.EndMs[phase[0]]
			return endMs, found
		})
	}
	printQuantiles("A client has read it", func(t total) (int64, bool) { return t.readMs, true })
	fmt.Fprintln(w)
}

// printGroups compares the means of the bulk, the long tail and the slowest percent.
func printGroups(w io.Writer, totals []total) {
	groups := [][]total{
		totals[:findRank(len(totals), bulkFraction)+1], totals[findRank(len(totals), bulkFraction):],
		totals[findRank(len(totals), 0.99):],
	}
	printHeader(w, "Mean of a total", "Fastest 90%", "Slowest 10%", "Slowest 1%")
	printMeans := func(title string, format func(float64) string, getValue func(total) int64) {
		cells := []string{title}
		for _, group := range groups {
			var sum int64
			for _, t := range group {
				sum += getValue(t)
			}
			cells = append(cells, format(float64(sum)/float64(len(group))))
		}
		printRow(w, cells...)
	}
	printShares := func(title string, matches func(total) bool) {
		cells := []string{title}
		for _, group := range groups {
			cells = append(cells, formatPercent(float64(countFunc(group, matches))/float64(len(group))))
		}
		printRow(w, cells...)
	}
	waitReasons, sealReasons := map[string]bool{}, map[string]bool{}
	for _, t := range totals {
		for reason := range t.WaitMs {
			waitReasons[reason] = true
		}
		if t.SealReason != "" {
			sealReasons[t.SealReason] = true
		}
	}
	printMeans("Seconds until a client has read it", formatSeconds, func(t total) int64 { return t.readMs })
	printMeans("Seconds before its last leader", formatSeconds, func(t total) int64 { return t.EndMs["opened"] })
	for _, reason := range slices.Sorted(maps.Keys(waitReasons)) {
		printMeans("Seconds waiting: "+reason, formatSeconds, func(t total) int64 { return t.WaitMs[reason] })
	}
	for _, reason := range slices.Sorted(maps.Keys(sealReasons)) {
		printShares("Seal reason: "+reason, func(t total) bool { return t.SealReason == reason })
	}
	printShares("A fault hit a replica", func(t total) bool { return t.hasFault })
	printMeans("Meters in its mesh", func(count float64) string { return fmt.Sprintf("%.0f", count) },
		func(t total) int64 { return int64(t.meshMeterCount) })
	fmt.Fprintln(w)
}
