package main

import (
	"fmt"
	"path/filepath"
	"strings"
	"time"
)

// figures is the last line of output with -json. Of repeated measurements it has the worst.
type figures struct {
	MeterCount int `json:"meter_count"`
	// LastTotalSeconds, CPUPerTotalMicroseconds and the counts cover the bursts without a fault.
	LastTotalSeconds        float64 `json:"last_total_s"`
	CPUPerTotalMicroseconds int64   `json:"cpu_per_total_us"`
	FailedExchangeCount     int     `json:"failed_exchange_count"`
	UnreachableCount        int     `json:"unreachable_fog_node_count"`
	BurstElectionCount      uint64  `json:"burst_election_count"`
	// BurstResidentBytes is the highest of any center node at the end of those bursts.
	BurstResidentBytes int64 `json:"burst_rss_bytes"`
	// ElectionCount is the number of new terms from the start of the fog nodes to the end of those bursts.
	ElectionCount                uint64  `json:"election_count"`
	LeaderKilledLastTotalSeconds float64 `json:"leader_killed_last_total_s,omitempty"`
	// LeaderKilledUnreachableCount is UnreachableCount for the bursts with the leader killed.
	LeaderKilledUnreachableCount int `json:"leader_killed_unreachable_fog_node_count"`
	// MaxResidentBytes is the peak of any center node in the whole run.
	MaxResidentBytes int64              `json:"max_rss_bytes"`
	PhaseSeconds     map[string]float64 `json:"phase_s"`
}

func (f *figures) addBurst(r burstResult) {
	f.LastTotalSeconds = max(f.LastTotalSeconds, roundSeconds(r.maximum))
	f.CPUPerTotalMicroseconds = max(f.CPUPerTotalMicroseconds, r.cpuPerTotal.Microseconds())
	f.BurstElectionCount += r.electionCount
	f.FailedExchangeCount += r.FailedExchangeCount
	f.UnreachableCount = max(f.UnreachableCount, r.UnreachableCount)
}

func roundSeconds(duration time.Duration) float64 { return float64(duration.Milliseconds()) / 1000 }

// measurePhase prints and records the duration of run. Spaces before label only indent it.
func (f *fleet) measurePhase(label string, run func()) {
	start := time.Now()
	run()
	duration, name := time.Since(start), strings.TrimSpace(label)
	fmt.Printf("%s: %v\n", label, duration.Round(time.Millisecond))
	f.figures.PhaseSeconds[name] = max(f.figures.PhaseSeconds[name], roundSeconds(duration))
}

// profileNodes writes the profiles of each node and of one driver during run, if -profile is set.
// A killed node writes none.
func (c *cluster) profileNodes(name string, run func()) {
	sendRequests := func(endsProfile bool) {
		newRequest := func(process any) profileRequest {
			return profileRequest{filepath.Join(*profileDirectory, fmt.Sprint(name, "-", process)), endsProfile}
		}
		for _, n := range c.nodes {
			if *profileDirectory != "" && n.child != nil {
				n.sendRequest(nodeRequest{c.now, newRequest(n.config.Node)}, &runtimeUsage{})
			}
		}
		if *profileDirectory != "" && len(c.drivers) > 0 {
			c.drivers[0].sendRequest(driverRequest{Step: stepSetClock, Now: c.now, profileRequest: newRequest("fog")},
				&driverResponse{})
		}
	}
	sendRequests(false)
	run()
	sendRequests(true)
}
