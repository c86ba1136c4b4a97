package simtest

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"

	"fogsum.example/fogsum/internal/center/clock"
	"fogsum.example/fogsum/internal/center/consensus"
	"fogsum.example/fogsum/internal/center/consensus/core"
	"fogsum.example/fogsum/internal/center/consensus/memnode"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/center/service"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

var errUnavailable = errors.New("center node is down, has no leader or is catching up")

// centerNode replaces the I/O shell of package center.
type centerNode struct {
	process
	diskLatency
	number uint32
	disk   *memnode.Disk
	// images holds the disk before each sync.
	images []*memnode.Disk

	clock     *clock.Clock
	service   *service.Service
	raft      *memnode.Node
	isSyncing bool
	segments  centerSegments
}

// observedLedger shows every applied log entry to the checker.
type observedLedger struct {
	*ledger.Ledger
	node *centerNode
}

func (l observedLedger) Apply(tx consensus.Transaction, index uint64, entry []byte) (any, error) {
	l.node.checkSupport(clusterversion.Version(entry[0]))
	result, err := l.Ledger.Apply(tx, index, entry)
	if err == nil {
		l.node.sim.observeLogEntry(l.node, tx, index, entry, result.(*ledger.Result))
	}
	return result, err
}

func (c *centerNode) startProgram() bool {
	s := c.sim
	config := core.Config{
		Node: c.number, Seed: s.random.Uint64(), RetainedLogBytes: s.RetainedLogBytes,
		Logger: s.newLogger(c.name, slog.LevelInfo),
	}
	for _, peer := range s.centers {
		config.Peers = append(config.Peers, peer.number)
	}
	c.clock = clock.New(c.getWallTime, c.getMonotonicTime)
	c.service = service.New(service.Config{Deployment: s.deployment, Secrets: s.centerSecrets, Clock: c.clock})
	s.repairs.startController(c)
	c.raft = requireValue(memnode.Open(config, c.disk, observedLedger{c.service.Ledger(), c}))
	c.runPeriodically(core.TickInterval, func() {
		c.raft.Tick()
		c.flushOutput()
	})
	c.pollClocks()
	c.runPeriodically(clockPollPeriod, c.pollClocks)
	c.runPeriodically(expiryPeriod, c.expireIntervals)
	c.startKeeper()
	c.flushOutput()
	return true
}

func (c *centerNode) stopProgram() {
	c.service, c.raft, c.isSyncing = nil, nil, false
	if drawChance(c.sim.random, 50) {
		for _, peer := range c.sim.centers {
			c.sim.sendMessage(&c.process, &peer.process, func() {
				peer.raft.ReportDisconnect(c.number)
				peer.flushOutput()
			})
		}
	}
}

func (c *centerNode) flushOutput() {
	s := c.sim
	for _, message := range requireValue(c.raft.Flush()) {
		peer := s.centers[message.To]
		s.sendMessage(&c.process, &peer.process, func() {
			peer.raft.Step(message)
			peer.flushOutput()
		})
	}
	if c.raft.NeedsSync() && !c.isSyncing {
		c.isSyncing = true
		s.scheduleAt(c.drawSyncTime(s), c.bindCallback(c.completeSync))
	}
}

func (c *centerNode) completeSync() {
	if c.canLoseDisk() && slices.Contains(c.sim.Faults, CenterOldDisk) {
		c.images = append(c.images, c.disk.Clone())
	}
	c.isSyncing = false
	requireNoError(c.raft.Sync())
	c.flushOutput()
}

// canLoseDisk holds for a minority, so that every quorum has an undamaged disk.
func (c *centerNode) canLoseDisk() bool {
	return int(c.number) < (c.sim.CenterCount-1)/2 && c.sim.recovery.phase != recoveryCopying
}

func (c *centerNode) isReady() bool {
	if !c.isRunning || c.sim.now < c.resumeAt {
		return false
	}
	status := c.raft.GetStatus()
	return status.HasLeader && status.CaughtUp && c.clock.IsSynchronized()
}

// serveExchange calls respond at most once.
func (c *centerNode) serveExchange(
	fog uint32, request *rpc.ExchangeRequest, respond func(*rpc.ExchangeResponse, error),
) {
	startedAt := c.sim.now
	finish := func(applied any, err error) {
		if err != nil {
			respond(nil, err)
			return
		}
		response, err := c.service.Respond(context.Background(), c.getReader(), fog, request, applied)
		if ledger.AsRejection(err) == nil {
			requireNoError(err)
			response.NowUnixMs, response.History = c.clock.Now().UnixMilli(),
				c.service.Ledger().GetState().Metadata.History
			if !c.isOutdated {
				c.service.LeaderReports.HandleExchange(fog, request, response, c.sim.now-startedAt)
			}
		}
		respond(response, err)
	}
	propose := func(err error) {
		var entry []byte
		if err == nil {
			entry, err = c.service.Prepare(c.getReader(), fog, request, c.clock.Now)
			if err != nil && c.sim.HasUpgrade && strings.Contains(err.Error(), "upgrade this node") {
				c.sim.counts["outdated_fog_refusals"]++
			} else {
				requireNoError(err)
			}
		}
		if entry != nil {
			err = c.raft.Propose(entry, finish)
		}
		if entry == nil || err != nil {
			finish(nil, err)
		}
	}
	c.service.RecordRequest(fog, request)
	// The checker decides for itself which requests show a node that can work.
	isRefused := c.sim.fogs[fog].getLatestVersion() < c.service.Ledger().GetState().GetVersion()
	if request.MayConfirmRosters() && !request.HasStalledDisk && !isRefused {
		c.sim.repairs.observeRequest(c, fog)
	}
	switch {
	case !c.isReady():
		respond(nil, errUnavailable)
	case c.service.IsBehind(fog, request):
		c.raft.ReadBarrier(propose)
	default:
		propose(nil)
	}
	c.flushOutput()
}
