package phases

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"

	"fogsum.example/fogsum/internal/sim/record"
)

// load is the use of some hosts during a time window. Its times are summed over the hosts.
type load struct {
	hostCount                                     int
	hostS, coreS, collectorS, stealS              float64
	userS, kernelS, cpuWaitS, diskWaitS, sentBits float64
	// peakBusyFraction is the highest share of one host's cores that was busy between two samples.
	peakBusyFraction float64
	carriedS         map[record.TrafficClass]float64
}

// addHost adds the differences between consecutive samples of one host.
func (l *load) addHost(samples []record.HostSample) {
	l.hostCount++
	for index, after := range samples[1:] {
		before := samples[index]
		seconds := float64(after.TimeMs-before.TimeMs) / 1000
		userS, kernelS := after.UserS-before.UserS, after.KernelS-before.KernelS
		coreS := seconds * float64(after.CoreCount)
		l.hostS, l.coreS = l.hostS+seconds, l.coreS+coreS
		l.collectorS += seconds * float64(after.CollectorCount)
		l.userS, l.kernelS = l.userS+userS, l.kernelS+kernelS
		l.stealS += after.StealS - before.StealS
		l.cpuWaitS += after.CPUWaitS - before.CPUWaitS
		l.diskWaitS += after.DiskWaitS - before.DiskWaitS
		l.sentBits += 8 * (float64(after.SentBytes) - float64(before.SentBytes))
		l.peakBusyFraction = max(l.peakBusyFraction, (userS+kernelS)/coreS)
		for class, carriedS := range after.Airtime.CarriedS {
			l.carriedS[class] += carriedS - before.Airtime.CarriedS[class]
		}
	}
}

// measureLoads returns the load from startMs to endMs, by the hosts' tiers.
func (r *Run) measureLoads(startMs, endMs int64) map[string]*load {
	loads := map[string]*load{}
	for _, samples := range r.hostSamples {
		findIndex := func(timeMs int64) int {
			index, _ := slices.BinarySearchFunc(samples, timeMs, func(s record.HostSample, timeMs int64) int {
				return cmp.Compare(s.TimeMs, timeMs)
			})
			return index
		}
		if samples = samples[findIndex(startMs):findIndex(endMs+1)]; len(samples) > 1 {
			tiers := fmt.Sprint(samples[0].Tiers)
			if loads[tiers] == nil {
				loads[tiers] = &load{carriedS: map[record.TrafficClass]float64{}}
			}
			loads[tiers].addHost(samples)
		}
	}
	return loads
}

func (r *Run) printLoad(w io.Writer, startMs, endMs int64) {
	loads := r.measureLoads(startMs, endMs)
	printHeader(w, "Machines, until 90%", "Computing", "In the kernel", "Stolen", "Idle", "Busiest second",
		"A thread awaits a core", "A thread awaits a disk", "Mbit/s sent by each")
	var links *load
	for _, tiers := range slices.Sorted(maps.Keys(loads)) {
		l := loads[tiers]
		printRow(w, fmt.Sprintf("%d %s", l.hostCount, tiers), formatPercent(l.userS/l.coreS),
			formatPercent(l.kernelS/l.coreS), formatPercent(l.stealS/l.coreS),
			formatPercent(1-(l.userS+l.kernelS+l.stealS)/l.coreS),
			formatPercent(l.peakBusyFraction), formatPercent(l.cpuWaitS/l.hostS), formatPercent(l.diskWaitS/l.hostS),
			fmt.Sprintf("%.1f", l.sentBits/l.hostS/1e6))
		if len(l.carriedS) > 0 && (links == nil || l.collectorS > links.collectorS) {
			links = l
		}
	}
	fmt.Fprintln(w)
	if links != nil {
		printHeader(w, "Airtime of a collector, until 90%", "Share of the time")
		for _, class := range slices.Sorted(maps.Keys(links.carriedS)) {
			printRow(w, string(class), formatPercent(links.carriedS[class]/links.collectorS))
		}
		fmt.Fprintln(w)
	}
}
