package launcher

import (
	"runtime"
	"time"

	"github.com/prometheus/procfs"

	"fogsum.example/fogsum/internal/sim/record"
)

// ReadHostSample returns this machine's counters. Those that the system does not provide are 0.
func ReadHostSample() record.HostSample {
	sample := record.HostSample{TimeMs: time.Now().UnixMilli(), CoreCount: runtime.NumCPU()}
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return sample
	}
	if stat, err := system.Stat(); err == nil {
		cpu := stat.CPUTotal
		sample.CoreCount, sample.StealS = len(stat.CPU), cpu.Steal
		sample.UserS, sample.KernelS = cpu.User+cpu.Nice, cpu.System+cpu.IRQ+cpu.SoftIRQ
	}
	readStall := func(resource string) float64 {
		if pressure, err := system.PSIStatsForResource(resource); err == nil && pressure.Some != nil {
			return float64(pressure.Some.Total) / 1e6
		}
		return 0
	}
	sample.CPUWaitS, sample.DiskWaitS = readStall("cpu"), readStall("io")
	interfaces, _ := system.NetDev()
	for _, device := range interfaces {
		sample.SentBytes = max(sample.SentBytes, device.TxBytes)
	}
	return sample
}
