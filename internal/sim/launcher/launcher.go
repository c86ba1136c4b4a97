// Package launcher runs fog and center nodes as child processes, applies faults
// to them and measures their use of resources.
//
// No child outlives the simulator: Close ends them all, and if the simulator is
// killed, each exits when its control stream ends. On Linux the kernel also
// kills them, paused ones included.
package launcher

import (
	"errors"
	"os"
	"runtime"
	"sync"
	"time"

	"fogsum.example/fogsum/internal/sim/scenario"
	"fogsum.example/fogsum/internal/sim/simnode"
)

// Config applies to all nodes of a Launcher.
type Config struct {
	// Command is the program and arguments that call simnode.Run.
	Command []string
	// LogDirectory receives each node's log and profiles.
	LogDirectory string
}

// NodeConfig describes one node.
type NodeConfig struct {
	Node          scenario.Node
	Parameters    simnode.Parameters
	Conditions    simnode.Conditions
	DataDirectory string
	// MaxProcs, unless 0, is the node's GOMAXPROCS.
	MaxProcs int
}

// Launcher owns the node processes of one host.
type Launcher struct {
	processes []*Process
	byNode    map[scenario.Node]*Process
	failures  chan error
}

// New returns a Launcher whose nodes wait for StartTier.
func New(config Config, nodes []NodeConfig) (*Launcher, error) {
	if err := os.MkdirAll(config.LogDirectory, 0o755); err != nil {
		return nil, err
	}
	l := &Launcher{byNode: map[scenario.Node]*Process{}, failures: make(chan error, 1)}
	for _, node := range nodes {
		p := &Process{NodeConfig: node, config: config, failures: l.failures, killCount: 1}
		l.processes, l.byNode[node.Node] = append(l.processes, p), p
	}
	return l, nil
}

// PrioritizeStartedNodes lowers the priority of this process, and so of the nodes
// that it starts from now on, if the nodes far outnumber the cores. Each of the
// center's serial steps would otherwise wait behind hundreds of runnable threads.
func (l *Launcher) PrioritizeStartedNodes() {
	if len(l.processes) > 8*runtime.GOMAXPROCS(0) {
		lowerOwnPriority(10)
	}
}

// StartTier starts the nodes of one tier. Call it once for each.
func (l *Launcher) StartTier(tier scenario.Tier) error {
	for _, p := range l.processes {
		if p.Node.Tier == tier {
			if err := p.Restart(); err != nil {
				return err
			}
		}
	}
	return nil
}

// GetProcess returns the process of node, or nil if another host runs it.
func (l *Launcher) GetProcess(node scenario.Node) *Process { return l.byNode[node] }

// ListProcesses returns every process. Do not modify the slice.
func (l *Launcher) ListProcesses() []*Process { return l.processes }

// WatchFailures returns a channel that reports a node that cannot be kept running.
func (l *Launcher) WatchFailures() <-chan error { return l.failures }

// Close ends every process, with SIGTERM and, after gracePeriod, SIGKILL.
func (l *Launcher) Close(gracePeriod time.Duration) {
	_ = ApplyConcurrently(l.processes, func(p *Process) error {
		p.shutDown(gracePeriod)
		return nil
	})
}

// ApplyConcurrently calls action for all processes at once, and joins the errors.
func ApplyConcurrently(processes []*Process, action func(*Process) error) error {
	var group sync.WaitGroup
	failures := make([]error, len(processes))
	for index, p := range processes {
		group.Go(func() { failures[index] = action(p) })
	}
	group.Wait()
	return errors.Join(failures...)
}
