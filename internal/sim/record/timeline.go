package record

import "fogsum.example/fogsum/internal/sim/scenario"

// Timeline is where the time of one total went, as the fog node that led it at its outcome has logged it.
type Timeline struct {
	Fog int `json:"fog"`
	// Neighborhood and Interval are the deployment's numbers.
	Neighborhood int    `json:"neighborhood"`
	Interval     uint32 `json:"interval"`
	MissingCount int    `json:"missing_count"`
	SealReason   string `json:"seal_reason"`
	// EndMs holds the end of each phase, from the close. WaitMs holds the time spent waiting, by reason.
	EndMs  map[string]int64 `json:"end_ms"`
	WaitMs map[string]int64 `json:"wait_ms"`
}

// HostSample holds the counters of one machine at one instant. They cover all its processes, and only rise.
type HostSample struct {
	TimeMs int64  `json:"time_ms"`
	Host   string `json:"host"`
	// Tiers lists what the host runs.
	Tiers     []scenario.Tier `json:"tiers"`
	CoreCount int             `json:"core_count"`
	// UserS, KernelS and StealS are summed over the cores. StealS is what a hypervisor gave to other machines.
	UserS   float64 `json:"user_s"`
	KernelS float64 `json:"kernel_s"`
	StealS  float64 `json:"steal_s"`
	// CPUWaitS and DiskWaitS are the times during which some thread waited for a core, or for a disk.
	CPUWaitS  float64 `json:"cpu_wait_s"`
	DiskWaitS float64 `json:"disk_wait_s"`
	// SentBytes is that of the busiest network interface, because a tunnel's traffic passes two.
	SentBytes uint64 `json:"sent_bytes"`
	// CollectorCount counts the host's simulated links, and Airtime is their sum.
	CollectorCount int     `json:"collector_count,omitempty"`
	Airtime        Airtime `json:"airtime,omitzero"`
}
