package launcher

import (
	"time"

	"github.com/prometheus/procfs"

	"fogsum.example/fogsum/internal/sim/record"
	"fogsum.example/fogsum/internal/sim/scenario"
)

// ProcessUsage is what /proc reports about a live process.
type ProcessUsage struct {
	CPUS                   float64
	RSSBytes, PeakRSSBytes int64
}

// ReadProcessUsage returns the usage of pid, or zeros on a system without /proc.
// The peak that wait(2) reports is of no use: it includes the parent's memory
// from before exec.
func ReadProcessUsage(pid int) (usage ProcessUsage) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return usage
	}
	if stat, err := process.Stat(); err == nil {
		usage.CPUS = stat.CPUTime()
	}
	if status, err := process.NewStatus(); err == nil {
		usage.RSSBytes, usage.PeakRSSBytes = int64(status.VmRSS), int64(status.VmHWM)
	}
	return usage
}

// measureChild returns the node's usage over all its restarts.
func (p *Process) measureChild() (usage ProcessUsage) {
	if p.child != nil {
		usage = ReadProcessUsage(p.child.command.Process.Pid)
	}
	p.peakRSSBytes = max(p.peakRSSBytes, usage.PeakRSSBytes)
	return ProcessUsage{usage.CPUS + p.exitedCPU.Seconds(), usage.RSSBytes, p.peakRSSBytes}
}

// MeasureUsage returns the nodes' CPU time, peak memory, traffic and unexpected exits so far.
func (l *Launcher) MeasureUsage() (total record.Usage) {
	for _, p := range l.processes {
		p.mutex.Lock()
		usage, backhaulBytes := p.measureChild(), p.Parameters.ReadBackhaulBytes()
		total.UnexpectedExits = append(total.UnexpectedExits, p.unexpectedExits...)
		p.mutex.Unlock()
		if p.Node.Tier == scenario.TierFog {
			total.Merge(record.Usage{
				FogCPUS: usage.CPUS, FogPeakRSSBytes: usage.PeakRSSBytes,
				BackhaulBytes: backhaulBytes,
			})
		} else {
			total.Merge(record.Usage{CenterCPUS: usage.CPUS, CenterPeakRSSBytes: usage.PeakRSSBytes})
		}
	}
	return total
}

// TakeSamples returns the current usage of each node.
func (l *Launcher) TakeSamples() []record.Sample {
	samples := make([]record.Sample, len(l.processes))
	for index, p := range l.processes {
		p.mutex.Lock()
		usage := p.measureChild()
		p.mutex.Unlock()
		samples[index] = record.Sample{
			TimeMs: time.Now().UnixMilli(), Tier: p.Node.Tier, Node: p.Node.Index,
			CPUS: usage.CPUS, RSSBytes: usage.RSSBytes, DiskBytes: p.measureDisk(),
		}
	}
	return samples
}
