// Package simnode runs a production fog or center node on a host whose clock,
// network and disk the simulator controls. Only `fogsum sim node` uses it.
package simnode

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"runtime/pprof"
	"sync/atomic"
	"time"

	"fogsum.example/fogsum/internal/center"
	"fogsum.example/fogsum/internal/fog"
	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/platform/host"
	"fogsum.example/fogsum/internal/sim/scenario"
)

// Parameters is the first JSON value on a node's control stream.
type Parameters struct {
	Tier       scenario.Tier
	ConfigPath string
	// ListenHost, unless empty, replaces the host of every listen address.
	ListenHost string
	// Bootstrap makes a center node a founding member.
	Bootstrap bool
	// ProfilePrefix is the start of the paths of the CPU and heap profiles.
	ProfilePrefix string
	// TimelinesPath, unless empty, is the file to which a fog node appends a record.Timeline for each settled total.
	TimelinesPath string
	// BackhaulRoundTrip delays the connections of a fog node.
	BackhaulRoundTrip time.Duration
	// SiteRoundTrips delays the connections of a center node, by dialed address.
	SiteRoundTrips map[string]time.Duration
	// HasCollectors makes a fog node see each socket of a meter host in a prefix of its own.
	HasCollectors bool
}

// Conditions is each later value on the control stream, and replaces the last.
type Conditions struct {
	ClockOffset time.Duration
	// Links holds the blocked directions by dialed address.
	Links     map[string]Blockage
	MeterLink Blockage
	DiskFull  bool
	SyncDelay time.Duration
	Profiling bool
}

// Blockage names the directions of a link that carry nothing, from the node's side.
type Blockage struct {
	Send, Receive bool
}

// conditionState is one version of the conditions.
type conditionState struct {
	Conditions
	// replaced is closed when a newer version is current.
	replaced chan struct{}
}

type environment struct {
	current atomic.Pointer[conditionState]
	// clockSteps has room for one announcement.
	clockSteps chan struct{}
}

func (e *environment) setConditions(conditions Conditions) {
	if previous := e.current.Swap(&conditionState{conditions, make(chan struct{})}); previous != nil {
		close(previous.replaced)
		if previous.ClockOffset != conditions.ClockOffset && len(e.clockSteps) < cap(e.clockSteps) {
			e.clockSteps <- struct{}{}
		}
	}
}

func (e *environment) newHost(system host.Host) host.Host {
	return host.Host{
		Now: func() time.Time { return time.Now().Round(0).Add(e.current.Load().ClockOffset) },
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			return e.dialLink(ctx, system, address)
		},
		FS: e.wrapDisk(system.FS), MapAddress: system.MapAddress, ClockSteps: e.clockSteps,
		DropDatagram: func(outbound bool) bool {
			blockage := e.current.Load().MeterLink
			return outbound && blockage.Send || !outbound && blockage.Receive
		},
	}
}

// Run runs a node until ctx is done. It returns at once, without stopping the
// node, when control ends, which means that the simulator has died.
func Run(ctx context.Context, control io.Reader, logger *slog.Logger) error {
	decoder := json.NewDecoder(control)
	var parameters Parameters
	if err := decoder.Decode(&parameters); err != nil {
		return fmt.Errorf("read node parameters: %w", err)
	}
	system := host.System()
	if parameters.Tier == scenario.TierFog {
		byteCount, err := mapCounter(parameters.getCounterPath())
		if err != nil {
			return fmt.Errorf("map the backhaul counter: %w", err)
		}
		system.Dial = backhaul{parameters.BackhaulRoundTrip, byteCount}.wrapDial(system.Dial)
	} else {
		system.Dial = delaySiteLinks(system.Dial, parameters.SiteRoundTrips)
	}
	if parameters.HasCollectors {
		system.MapAddress = mapCollectorAddress
	}
	e := environment{clockSteps: make(chan struct{}, 1)}
	readConditions := func() error {
		var conditions Conditions
		if err := decoder.Decode(&conditions); err != nil {
			return fmt.Errorf("read node conditions: %w", err)
		}
		e.setConditions(conditions)
		return nil
	}
	if err := readConditions(); err != nil {
		return err
	}
	results := make(chan error, 2)
	go func() {
		var err error
		for err == nil {
			err = readConditions()
		}
		results <- err
	}()
	go func() { results <- runNode(ctx, parameters, e.newHost(system), logger) }()

	var activeProfile *os.File
	for {
		state := e.current.Load()
		if state.Profiling != (activeProfile != nil) {
			var err error
			if activeProfile, err = toggleProfile(activeProfile, parameters.ProfilePrefix); err != nil {
				return err
			}
		}
		select {
		case err := <-results:
			if activeProfile != nil {
				_, profileErr := toggleProfile(activeProfile, parameters.ProfilePrefix)
				err = errors.Join(err, profileErr)
			}
			return err
		case <-state.replaced:
		}
	}
}

func toggleProfile(active *os.File, pathPrefix string) (*os.File, error) {
	if active == nil {
		return StartProfile(pathPrefix)
	}
	return nil, StopProfile(active, pathPrefix)
}

// StartProfile starts the process's CPU profile.
func StartProfile(pathPrefix string) (*os.File, error) {
	file, err := os.Create(pathPrefix + ".cpu.pprof")
	if err != nil {
		return nil, err
	}
	return file, pprof.StartCPUProfile(file)
}

// StopProfile ends the profile that StartProfile began, and writes a heap profile.
func StopProfile(cpuProfile *os.File, pathPrefix string) error {
	pprof.StopCPUProfile()
	heapProfile, err := os.Create(pathPrefix + ".heap.pprof")
	if err == nil {
		err = errors.Join(pprof.WriteHeapProfile(heapProfile), heapProfile.Close())
	}
	return errors.Join(err, cpuProfile.Close())
}

func runNode(ctx context.Context, parameters Parameters, h host.Host, logger *slog.Logger) error {
	if parameters.Tier == scenario.TierFog {
		c, err := config.LoadFog(parameters.ConfigPath)
		if err != nil {
			return err
		}
		replaceHosts(parameters.ListenHost, &c.MeterListen, &c.RPCListen, &c.MetricsListen)
		if parameters.TimelinesPath != "" {
			timelines, err := os.OpenFile(parameters.TimelinesPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
			if err != nil {
				return err
			}
			defer timelines.Close()
			logger = slog.New(slog.NewMultiHandler(logger.Handler(), newTimelineHandler(timelines, c.Node)))
		}
		fog.TuneRuntime()
		return fog.Run(ctx, c, h, logger)
	}
	c, err := config.LoadCenter(parameters.ConfigPath)
	if err != nil {
		return err
	}
	replaceHosts(parameters.ListenHost, &c.APIListen, &c.RPCListen, &c.MetricsListen)
	if parameters.Bootstrap {
		if err := center.Bootstrap(c, h); err != nil {
			return err
		}
	}
	return center.Run(ctx, c, h, logger)
}

func replaceHosts(listenHost string, addresses ...*string) {
	for _, address := range addresses {
		if _, port, err := net.SplitHostPort(*address); err == nil && listenHost != "" {
			*address = net.JoinHostPort(listenHost, port)
		}
	}
}
