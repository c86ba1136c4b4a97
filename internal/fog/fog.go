// Package fog runs a fog node: it connects the state machine of package node
// to the meter link, the other fog nodes, the center and the disk.
//
// One goroutine owns the state machine. Every queue into it is bounded, and the
// queue of meter datagrams is the socket's own buffer.
package fog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"fogsum.example/fogsum/internal/fog/node"
	"fogsum.example/fogsum/internal/fog/outcomecopy"
	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/platform/host"
	"fogsum.example/fogsum/internal/platform/telemetry"
	"fogsum.example/fogsum/internal/platform/transport"
	"fogsum.example/fogsum/internal/platform/udp"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

const eventQueueLength = 64

// server is the I/O shell of one fog node.
type server struct {
	config *config.Fog
	host   host.Host
	logger *slog.Logger
	// tasks tracks the goroutines that the event loop starts.
	tasks sync.WaitGroup

	// events carries calls into the goroutine that owns node.
	events chan func(*node.Node)
	// stopped is closed when that goroutine has returned.
	stopped  chan struct{}
	writes   chan *store.Write
	socket   meterSocket
	centers  *CenterPool
	copies   *outcomecopy.Client
	senders  map[uint32]*peerSender
	receiver peerReceiver
}

// Run serves as a fog node until ctx is done or the disk fails. After a failed
// write the content of the disk is unknown, so the node must start again from it.
func Run(ctx context.Context, c *config.Fog, h host.Host, logger *slog.Logger) (err error) {
	s := &server{
		config: c, host: h, logger: logger, senders: map[uint32]*peerSender{},
		events: make(chan func(*node.Node), eventQueueLength), stopped: make(chan struct{}),
		writes: make(chan *store.Write, 1),
	}
	registry, err := telemetry.NewRegistry(c.TLS)
	if err != nil {
		return err
	}
	registry.MustRegister(collector{s})
	rpcServer, err := transport.NewServer(c.TLS)
	if err != nil {
		return err
	}
	s.receiver.server = s
	rpcgrpc.RegisterFogServer(rpcServer, &s.receiver)

	log, state, err := store.Open(h.FS, c.DataDirectory,
		fmt.Sprintf("node %d of deployment %x", c.Node, []byte(c.Deployment.ID)))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	if log.WasDamaged() {
		logger.Error("log is damaged, and other replicas or meters must supply the lost records", "data_directory",
			c.DataDirectory)
	}
	if s.centers, err = NewCenterPool(c, h, logger); err != nil {
		return err
	}
	defer s.centers.Close()
	s.copies, err = outcomecopy.NewClient(h.FS, c.DataDirectory, c.Deployment.Timing, s.centers.Exchange, logger)
	if err != nil {
		return err
	}
	s.socket.host = h
	if s.socket.Socket, err = udp.Listen("udp", c.MeterListen); err != nil {
		return fmt.Errorf("meter_listen: %w", err)
	}
	defer s.socket.Close()
	if err := s.socket.CheckBufferSize(); err != nil {
		logger.Warn("a burst of meter datagrams can overflow the socket", "error", err)
	}
	listener, err := transport.Listen(ctx, c.RPCListen)
	if err != nil {
		return fmt.Errorf("rpc_listen: %w", err)
	}

	logger.Info("fog node started", "node", c.Node, "meter_listen", c.MeterListen, "rpc_listen", c.RPCListen)
	machine := node.New(node.Config{
		Node: c.Node, Deployment: c.Deployment, Key: c.Key, Version: telemetry.GetVersion(), Logger: logger,
	}, state)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return telemetry.Serve(ctx, c.MetricsListen, registry, s.checkReadiness) })
	group.Go(func() error { return s.runWriter(ctx, log) })
	group.Go(func() error { return s.copies.Run(ctx) })
	group.Go(func() error {
		if err := rpcServer.Serve(listener); ctx.Err() == nil {
			return err
		}
		return nil
	})
	s.runEventLoop(ctx, machine)
	close(s.stopped)
	rpcServer.Stop()
	s.tasks.Wait()
	return group.Wait()
}

// enqueueEvent runs event on the state machine, and reports false if the node has stopped.
func (s *server) enqueueEvent(event func(*node.Node)) bool {
	select {
	case s.events <- event:
		return true
	case <-s.stopped:
		return false
	}
}

func (s *server) runEventLoop(ctx context.Context, machine *node.Node) {
	clock := &nodeClock{host: s.host, start: time.Now()}
	timer := time.NewTimer(0)
	defer timer.Stop()
	// readable is nil while datagrams can wait.
	var readable <-chan struct{}
	for {
		var event func(*node.Node)
		select {
		case <-ctx.Done():
			return
		case event = <-s.events:
		case <-readable:
		case <-s.host.ClockSteps:
		case <-timer.C:
		}
		clock.setTime(machine)
		if event != nil {
			event(machine)
		}
		for range len(s.events) {
			(<-s.events)(machine)
		}
		s.receiver.reportTraffic(machine)
		maxDelay := s.socket.deliverDatagrams(machine, clock)
		output := machine.Step()
		s.dispatch(ctx, &output)

		delay := output.WakeAt - time.Since(clock.start)
		if output.DatagramsCanWait {
			delay, readable = min(delay, maxDelay), nil
		} else {
			readable = s.socket.Watch()
		}
		timer.Reset(delay)
	}
}

func (s *server) dispatch(ctx context.Context, output *node.Output) {
	for _, exchange := range output.Exchanges {
		s.tasks.Go(func() {
			response := s.copies.Exchange(ctx, exchange.Request)
			s.enqueueEvent(func(machine *node.Node) {
				machine.HandleExchange(exchange.ID, response)
				s.stopObsoleteSenders(machine)
			})
		})
	}
	for _, envelope := range output.Envelopes {
		s.sendEnvelope(ctx, envelope)
	}
	if output.Write != nil {
		s.writes <- output.Write
	}
	s.socket.sendDatagrams(output.Datagrams)
}

func (s *server) runWriter(ctx context.Context, log *store.Log) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case write := <-s.writes:
			if err := log.Apply(write); err != nil {
				return fmt.Errorf("write to data_directory %s: %w", s.config.DataDirectory, err)
			}
			s.enqueueEvent((*node.Node).HandleSynced)
		}
	}
}
