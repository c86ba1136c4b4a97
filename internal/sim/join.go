package sim

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"time"

	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/platform/yamlfile"
	"fogsum.example/fogsum/internal/sim/coordination"
	"fogsum.example/fogsum/internal/sim/launcher"
	"fogsum.example/fogsum/internal/sim/record"
	"fogsum.example/fogsum/internal/sim/scenario"
	"fogsum.example/fogsum/internal/sim/simnode"
)

func (r *run) isCoordinator() bool { return r.Hosts.Self == r.Hosts.Meter[0] }

func (r *run) callCoordinator(ctx context.Context, request coordination.Request) (coordination.Response, error) {
	request.Host, request.Fingerprint = r.Hosts.Self, r.fingerprint
	return r.coordinator.Call(ctx, request)
}

// waitAtBarrier returns the time at which the last host reached the barrier.
func (r *run) waitAtBarrier(ctx context.Context, kind coordination.Kind) (time.Time, error) {
	if coordinator, isLocal := r.coordinator.(*coordination.Coordinator); isLocal {
		defer runPeriodically(ctx, 2*progressPeriod, func() {
			absent := coordinator.ListAbsentHosts(kind)
			r.printProgress("%d hosts are not %s yet, among them %v", len(absent), kind, absent[:min(len(absent), 5)])
		})()
	}
	response, err := r.callCoordinator(ctx, coordination.Request{Kind: kind})
	return response.OpenTime, err
}

func (r *run) abortOtherHosts(ctx context.Context, cause error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
	defer cancel()
	// If this fails, the other hosts time out.
	_, _ = r.callCoordinator(ctx, coordination.Request{Kind: coordination.Abort, Reason: cause.Error()})
}

// joinRun obtains the plan and this host's credentials. It returns true if the
// host has run its nodes before, and was restarted or replaced since.
func (r *run) joinRun(ctx context.Context) (isRejoining bool, err error) {
	port := strconv.Itoa(int(r.Hosts.BasePort))
	if r.isCoordinator() {
		return false, r.startCoordinator(ctx, net.JoinHostPort(cmp.Or(r.Hosts.Listen, r.Hosts.Self), port))
	}
	coordinator, err := coordination.NewClient(net.JoinHostPort(r.Hosts.Meter[0], port), r.Hosts.Secret)
	if err != nil {
		return false, err
	}
	r.coordinator = coordinator
	r.printProgress("joining %s", r.Hosts.Meter[0])
	response, err := r.callCoordinator(ctx, coordination.Request{Kind: coordination.Join})
	if err != nil {
		return false, err
	}
	if !response.OpenTime.IsZero() {
		r.setStart(response.OpenTime)
	}
	switch {
	case !response.HasStarted:
		err = r.removePreviousRun()
	case len(r.neighborhoods) > 0:
		err = fmt.Errorf("meter host %q cannot rejoin: its meters' keys were lost with its process", r.Hosts.Self)
	}
	if err != nil {
		return false, err
	}
	return response.HasStarted, r.installPlan(response.Data)
}

func (r *run) startCoordinator(ctx context.Context, address string) error {
	preparePlan := r.createPlan
	if r.saved != nil {
		preparePlan = r.restorePlan
	}
	if err := r.removePreviousRun(); err != nil {
		return err
	}
	if err := preparePlan(); err != nil {
		return err
	}
	coordinator := coordination.NewCoordinator(coordination.Config{
		Fingerprint: r.fingerprint, AllHosts: r.Hosts.listAll(), MeterHosts: r.Hosts.Meter,
		GetData: r.encodePlan, FindLeader: func() (int, error) { return r.operator.findLeader(ctx) },
	})
	r.coordinator = coordinator
	if !r.isDistributed {
		return nil
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	stop, err := coordinator.Serve(listener, r.Hosts.Secret)
	if err == nil {
		r.addCleanup(stop)
	}
	return err
}

// startCenters prepares all of this host's nodes, and starts the center nodes.
func (r *run) startCenters(ctx context.Context, bootstrap bool) (err error) {
	nodes := slices.DeleteFunc(listNodes(r.Scenario), func(node scenario.Node) bool {
		return r.Hosts.getNodeHost(node) != r.Hosts.Self
	})
	configs := make([]launcher.NodeConfig, len(nodes))
	for index, node := range nodes {
		if configs[index], err = r.buildNodeConfig(node, len(nodes)); err != nil {
			return err
		}
		configs[index].Parameters.Bootstrap = bootstrap
	}
	r.launcher, err = launcher.New(launcher.Config{Command: r.NodeCommand, LogDirectory: r.getLogDirectory()}, configs)
	if err != nil {
		return err
	}
	r.addCleanup(func() { r.launcher.Close(0) })
	go func() {
		select {
		case err := <-r.launcher.WatchFailures():
			r.fail(err)
		case <-ctx.Done():
		}
	}()
	r.printProgress("starting %d node processes; their logs are in %s", len(nodes), r.getLogDirectory())
	return r.launcher.StartTier(scenario.TierCenter)
}

func (r *run) buildNodeConfig(node scenario.Node, localNodeCount int) (launcher.NodeConfig, error) {
	c := launcher.NodeConfig{
		Node: node,
		Parameters: simnode.Parameters{
			Tier: node.Tier, ListenHost: r.Hosts.Listen, BackhaulRoundTrip: r.Scenario.Backhaul.RoundTrip,
			HasCollectors: r.Scenario.Radio.Multihop != nil,
		},
		Conditions: simnode.Conditions{ClockOffset: r.getClockOffset() + r.Scenario.DrawNodeSkew(node)},
	}
	var centerFile config.CenterFile
	var fogFile config.FogFile
	var err error
	if node.Tier == scenario.TierCenter {
		c.Parameters.ConfigPath = r.cluster.GetCenterConfigPath(uint32(node.Index))
		err = yamlfile.Read(c.Parameters.ConfigPath, &centerFile)
		c.Parameters.SiteRoundTrips = map[string]time.Duration{}
		for index, peer := range r.plan.Centers {
			c.Parameters.SiteRoundTrips[peer.RPCAddress] = r.Scenario.CenterSites.GetRoundTrip(node.Index, index)
		}
		// The runtime spends processors that it takes for idle on spinning and on garbage collection.
		if coreCount := runtime.GOMAXPROCS(0); localNodeCount > coreCount {
			c.MaxProcs = max(coreCount/4, 2)
		}
	} else {
		c.Parameters.ConfigPath = r.cluster.GetFogConfigPath(uint32(node.Index))
		err = yamlfile.Read(c.Parameters.ConfigPath, &fogFile)
		c.MaxProcs = r.FogMaxProcs
		c.Parameters.TimelinesPath = filepath.Join(r.OutputDirectory, record.TimelinesFile)
	}
	c.DataDirectory = filepath.Join(filepath.Dir(c.Parameters.ConfigPath),
		cmp.Or(centerFile.DataDirectory, fogFile.DataDirectory))
	return c, err
}
