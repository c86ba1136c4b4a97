// Package center runs one node of the control center. It is the I/O shell around
// package service (requests), package ledger (state) and package consensus (Raft).
package center

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"fogsum.example/fogsum/internal/center/admission"
	"fogsum.example/fogsum/internal/center/api"
	"fogsum.example/fogsum/internal/center/consensus"
	"fogsum.example/fogsum/internal/center/consensus/core"
	"fogsum.example/fogsum/internal/center/repair"
	"fogsum.example/fogsum/internal/center/secretcache"
	"fogsum.example/fogsum/internal/center/segment"
	"fogsum.example/fogsum/internal/center/service"
	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/platform/host"
	"fogsum.example/fogsum/internal/platform/telemetry"
	"fogsum.example/fogsum/internal/platform/transport"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

func newConsensusConfig(c *config.Center, h host.Host, logger *slog.Logger) consensus.Config {
	return consensus.Config{
		Node: c.Node, Directory: c.DataDirectory, Peers: c.Peers, TLS: c.TLS, Host: h, Logger: logger,
	}
}

func newServiceConfig(c *config.Center) service.Config {
	return service.Config{Deployment: c.Deployment, Secrets: c.Secrets}
}

// Bootstrap initializes the data directory of a founding node. Run never does, so
// a node that has lost its disk cannot start a second, empty center.
func Bootstrap(c *config.Center, h host.Host) error {
	return consensus.Bootstrap(newConsensusConfig(c, h, nil))
}

// BackUpOffline writes a backup from the data directory of a stopped node, and returns its position in the log.
// A restore restarts the terms, so positions are comparable only within one history.
func BackUpOffline(c *config.Center, h host.Host, output io.Writer) (history uint64, last core.Position, err error) {
	machine := service.New(newServiceConfig(c)).Ledger()
	last, err = consensus.BackupOffline(newConsensusConfig(c, h, nil), machine, output)
	return machine.GetState().Metadata.GetHistory(), last, err
}

// Run serves until ctx is done, and then returns nil, or until a part of the node fails.
func Run(ctx context.Context, c *config.Center, h host.Host, logger *slog.Logger) error {
	if os.Getenv("GOGC") == "" {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		go tuneGarbageCollector(ctx)
	}
	return runService(ctx, c, h, logger, newServiceConfig(c), admission.NewPool(admission.CountWorkers()))
}

func runService(
	ctx context.Context, c *config.Center, h host.Host, logger *slog.Logger,
	serviceConfig service.Config, workers *admission.Pool,
) error {
	credentials, err := c.TLS.Load()
	if err != nil {
		return err
	}
	registry, err := telemetry.NewRegistry(c.TLS)
	if err != nil {
		return err
	}
	admitHandshake := func() func() { return workers.Acquire(admission.Handshake) }
	auditor := newAuditor()
	rpcServer, err := transport.NewAdmittingServer(c.TLS, admitHandshake, grpc.WaitForHandlers(true),
		grpc.ChainUnaryInterceptor(auditor.interceptUnary), grpc.ChainStreamInterceptor(auditor.interceptStream))
	if err != nil {
		return err
	}
	selectAddress := func(configured string) string {
		return selectListenAddress(ctx, configured, net.DefaultResolver.LookupNetIP, logger)
	}
	rpcListener, err := transport.Listen(ctx, selectAddress(c.RPCListen))
	if err != nil {
		return fmt.Errorf("rpc_listen: %w", err)
	}
	defer rpcListener.Close()
	apiListener, err := net.Listen("tcp", selectAddress(c.APIListen))
	if err != nil {
		return fmt.Errorf("api_listen: %w", err)
	}
	defer apiListener.Close()

	secrets, err := secretcache.New(h.FS, c.DataDirectory, c.Secrets.Agreement, logger)
	if err != nil {
		return err
	}
	serviceConfig.Clock, serviceConfig.Node = newClock(h), c.Node
	serviceConfig.Repairs = repair.NewController(c.Deployment.Timing, serviceConfig.Clock)
	serviceConfig.ForEach, serviceConfig.SecretCache = workers.RunEach, secrets
	n := &node{
		config: c, clock: serviceConfig.Clock, now: serviceConfig.Clock.Now, logger: logger,
		service: service.New(serviceConfig), queryGate: newQueryGate(), archive: newArchiveTracker(),
		segments: segment.NewStore(h.FS, c.DataDirectory),
	}
	n.keys, n.status, auditor.node = newKeyPreparer(n, secrets), newStatusRunner(n), n
	if err := n.loadLaterHistory(); err != nil {
		return err
	}
	if n.raft, err = consensus.Open(newConsensusConfig(c, h, logger), n.service.Ledger()); err != nil {
		return err
	}
	group, groupCtx := errgroup.WithContext(ctx)
	segments := newSegmentService(groupCtx, n, h)
	n.metrics = registerMetrics(registry, n)
	n.raft.Register(rpcServer)
	rpcgrpc.RegisterCenterServer(rpcServer, &exchangeServer{
		node: n, stages: registerStages(registry, n, workers), bulk: newBulkGate(registry),
	})
	rpcgrpc.RegisterClockServer(rpcServer, &clockServer{node: n})
	admin := &adminServer{node: n, host: h, startTime: time.Now()}
	rpcgrpc.RegisterAdminServer(rpcServer, admin)
	rpcgrpc.RegisterArchiveServer(rpcServer, &archiveServer{node: n, admin: admin, repair: &segments.repair})
	rpcgrpc.RegisterSegmentsServer(rpcServer, &segmentServer{segmentService: segments})
	logger.Info("center node started", "node", c.Node, "rpc_address", rpcListener.Addr().String(), "api_address",
		apiListener.Addr().String())

	group.Go(func() error { return rpcServer.Serve(rpcListener) })
	group.Go(func() error {
		defer rpcServer.Stop()
		return n.raft.Run(groupCtx)
	})
	group.Go(func() error {
		return api.Serve(groupCtx, apiListener, api.Config{
			Store: gatedStore{&apiStore{node: n, history: segments, auditor: auditor}}, Signer: n.service.Signer(),
			TLS: credentials.NewHTTPSConfig(), Now: n.now, Logger: logger, Registry: registry,
		})
	})
	group.Go(func() error { return telemetry.Serve(groupCtx, selectAddress(c.MetricsListen), registry, n.checkReady) })
	group.Go(func() error { return n.keys.run(groupCtx) })
	group.Go(func() error { return runPeriodically(groupCtx, keyEvictionPeriod, n.keys.evictKeys) })
	group.Go(func() error { return runPeriodically(groupCtx, cutoffPreparationPeriod, n.prepareForCutoff) })
	group.Go(func() error { return runPeriodically(groupCtx, expiryPeriod, n.expireIntervals) })
	group.Go(func() error { return runPeriodically(groupCtx, rosterIndexPeriod, n.indexRosters) })
	group.Go(func() error { return n.repairReplicas(groupCtx, serviceConfig.Repairs) })
	group.Go(func() error { return n.pollClocks(groupCtx, h) })
	group.Go(func() error {
		return runPeriodically(groupCtx, startGatePeriod, func(context.Context) { n.updateStartGate() })
	})
	group.Go(func() error { return segments.sealHistory(groupCtx) })
	group.Go(func() error { return segments.repairSegments(groupCtx) })
	group.Go(func() error { return segments.scrubSegments(groupCtx) })
	group.Go(func() error { return segments.watchStorage(groupCtx) })
	group.Go(func() error { return segments.summarizeRecent(groupCtx) })
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	logger.Info("center node stopped", "node", c.Node)
	return nil
}
