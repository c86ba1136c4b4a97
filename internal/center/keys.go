package center

// Any fog node may turn to any center node at the cutoff, so each prepares the keys of the whole fleet.
// See journal/rosters-on-disk.md.

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"fogsum.example/fogsum/internal/center/keyvalue"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/center/secretcache"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/platform/transport"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

const (
	// Readiness waits for a pass, so the period is shorter until then.
	startupKeyPeriod, keyPreparationPeriod = 25 * time.Millisecond, 500 * time.Millisecond
	keyEvictionPeriod                      = time.Minute
	// keyChunkLength is the number of rosters after which their preparation notices a shutdown or a new interval.
	keyChunkLength = 64
	// maxPeerAge is the time for which a peer's statement that it has keys counts.
	maxPeerAge = 2 * clockPollPeriod
	// A transfer of secrets may take about as long as their computation on a few cores.
	minTransferTimeout, transferTimeoutPerSlot = 2 * time.Second, 10 * time.Microsecond
)

var errNoKeys = errors.New("this center node is preparing the meters' keys")

// keyPreparer fills the service's key caches, and knows when the node can decrypt without delay.
type keyPreparer struct {
	node    *node
	secrets *secretcache.Cache
	// hasKeys stays true once the node has had the keys of every epoch in force in a current ledger.
	hasKeys atomic.Bool
	// isServing stays true once the node has admitted a fog node.
	isServing atomic.Bool

	// prepared describes the last complete pass of prepareKeys, and preloaded the last before the node was current.
	prepared, preloaded preparation

	mutex sync.Mutex
	// peers has the other center nodes that had keys at their last response.
	peers map[uint32]keyPeer
}

type preparation struct {
	isComplete bool
	revision   uint64
	interval   uint32
}

type keyPeer struct {
	client     rpcgrpc.ClockClient
	answeredAt time.Time
}

func newKeyPreparer(n *node, secrets *secretcache.Cache) *keyPreparer {
	return &keyPreparer{node: n, secrets: secrets, peers: map[uint32]keyPeer{}}
}

func (p *keyPreparer) recordPeer(node uint32, client rpcgrpc.ClockClient, hasKeys bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if delete(p.peers, node); hasKeys {
		p.peers[node] = keyPeer{client, time.Now()}
	}
}

// listPeers returns the running peers that have keys, in random order.
func (p *keyPreparer) listPeers() (clients []rpcgrpc.ClockClient) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, peer := range p.peers {
		if time.Since(peer.answeredAt) < maxPeerAge {
			clients = append(clients, peer.client)
		}
	}
	return clients
}

// admitFogNode sends fog nodes to a peer that has keys. Without one, as after a cold start, each node serves
// its share of them and computes their keys first, which is faster than waiting for those of the fleet.
func (p *keyPreparer) admitFogNode() error {
	if p.isServing.Load() {
		return nil
	}
	if !p.hasKeys.Load() && len(p.listPeers()) > 0 {
		return errNoKeys
	}
	p.isServing.Store(true)
	return nil
}

func (p *keyPreparer) getInterval() uint32 {
	return p.node.config.Deployment.Timing.IntervalAt(p.node.now())
}

// run calls prepareKeys until ctx is done, and returns nil.
func (p *keyPreparer) run(ctx context.Context) error {
	startupCtx, finishStartup := context.WithCancel(ctx)
	defer finishStartup()
	_ = runPeriodically(startupCtx, startupKeyPeriod, func(context.Context) {
		if p.prepareKeys(ctx); p.hasKeys.Load() {
			finishStartup()
		}
	})
	return runPeriodically(ctx, keyPreparationPeriod, p.prepareKeys)
}

// prepareKeys makes one pass if the rosters or the interval have changed. It starts before the node is current,
// so that a restart loads its keys while it catches up.
func (p *keyPreparer) prepareKeys(ctx context.Context) {
	n := p.node
	isPreload := !p.hasKeys.Load() && n.checkCurrent() != nil
	pass := preparation{true, n.getState().Metadata.DirectoryRevision, p.getInterval()}
	if pass == p.prepared || isPreload && pass == p.preloaded {
		return
	}
	inForce, others := n.service.ListUnpreparedRosters(n.now())
	if isPreload {
		// The node does not know yet which of its peers have the other secrets.
		p.preloaded = pass
		p.prepareRosters(ctx, pass, slices.DeleteFunc(inForce, p.lacksFile), n.service.PrepareKeys)
		return
	}
	start := time.Now()
	if p.fetchSecrets(ctx, inForce); !p.prepareRosters(ctx, pass, inForce, n.service.PrepareKeys) {
		return
	}
	p.hasKeys.Store(true)
	if p.fetchSecrets(ctx, others); !p.prepareRosters(ctx, pass, others, n.service.PrepareSecrets) {
		return
	}
	if p.prepared = pass; len(inForce)+len(others) > 0 {
		n.logger.Info("precomputed meter keys", "epoch_count", len(inForce)+len(others), "duration", time.Since(start))
	}
}

// prepareRosters reports whether it has finished. A new interval ends it, because other epochs may then be urgent.
func (p *keyPreparer) prepareRosters(
	ctx context.Context, pass preparation, rosters ledger.RosterSummaries,
	prepare func(keyvalue.Reader, ...*ledger.RosterSummary) error,
) bool {
	for chunk := range slices.Chunk(rosters, keyChunkLength) {
		// The next pass prepares a roster that has changed. After any other error, requests try again.
		if err := prepare(p.node.raft.Reader(), chunk...); ctx.Err() != nil {
			return false
		} else if err != nil && !errors.Is(err, ledger.ErrRosterChanged) {
			p.node.logger.Error("key precomputation failed", "error", err)
		}
		if p.getInterval() != pass.interval {
			return false
		}
	}
	return true
}

func (p *keyPreparer) lacksFile(r *ledger.RosterSummary) bool {
	return !p.secrets.HasFile(r.Neighborhood, r.Epoch)
}

// fetchSecrets copies from peers the files that rosters lack, until the first pass is complete. All
// nodes compute later ones at the same time.
func (p *keyPreparer) fetchSecrets(ctx context.Context, rosters ledger.RosterSummaries) {
	if p.prepared.isComplete {
		return
	}
	timeout := minTransferTimeout
	for _, r := range rosters {
		timeout += time.Duration(r.MemberCount) * transferTimeoutPerSlot
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for _, peer := range p.listPeers() {
		request := &rpc.ReadSecretsRequest{}
		for _, r := range rosters {
			if p.lacksFile(r) {
				file := &rpc.SecretFile{Neighborhood: r.Neighborhood, Epoch: uint32(r.Epoch)}
				request.Files = append(request.Files, file)
			}
		}
		if len(request.Files) == 0 {
			return
		}
		count, err := p.importFiles(ctx, peer, request)
		p.node.logger.Info("copied secrets from a center node", "epoch_count", count,
			"requested_count", len(request.Files), "error", err)
	}
}

func (p *keyPreparer) importFiles(
	ctx context.Context, peer rpcgrpc.ClockClient, request *rpc.ReadSecretsRequest,
) (count int, err error) {
	stream, err := peer.ReadSecrets(ctx, request)
	for err == nil {
		var file *rpc.SecretFile
		if file, err = stream.Recv(); errors.Is(err, io.EOF) {
			return count, nil
		} else if err == nil {
			p.secrets.ImportFile(file.Neighborhood, uint16(file.Epoch), file.Data)
			count++
		}
	}
	return count, err
}

func (p *keyPreparer) evictKeys(context.Context) {
	// A node that is catching up may lack the rosters of the secrets that it has.
	if p.node.checkCurrent() == nil {
		p.node.service.EvictKeys(p.node.now())
	}
}

func (s *clockServer) ReadSecrets(
	request *rpc.ReadSecretsRequest, stream grpc.ServerStreamingServer[rpc.SecretFile],
) error {
	if _, err := transport.RequireRole(stream.Context(), pki.RoleCenter); err != nil {
		return err
	}
	for _, requested := range request.Files {
		if data := s.keys.secrets.ExportFile(requested.Neighborhood, uint16(requested.Epoch)); len(data) > 0 {
			file := &rpc.SecretFile{Neighborhood: requested.Neighborhood, Epoch: requested.Epoch, Data: data}
			if err := stream.Send(file); err != nil {
				return err
			}
		}
	}
	return nil
}
