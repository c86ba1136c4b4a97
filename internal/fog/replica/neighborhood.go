package replica

import (
	"log/slog"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/fog/centerclient"
	"fogsum.example/fogsum/internal/fog/peer"
	"fogsum.example/fogsum/internal/fog/replication"
	"fogsum.example/fogsum/internal/fog/rostercache"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// Neighborhood is this node's replica of one neighborhood.
type Neighborhood struct {
	*replication.Group
	Host   *Host
	Mesh   *Mesh
	Number uint32
	Logger *slog.Logger
	// ReplicaSince holds the first interval of each of the mesh's replicas. It is empty if they have never changed.
	ReplicaSince []uint32
	// Config and State are nil until the center has answered. StateReadAt is the time of its last answer.
	Config      *rostercache.Config
	State       *rpc.GroupState
	StateReadAt time.Duration

	// latestConfigVersion is the one in the assignment, and unusableConfigVersion the last without a valid roster.
	latestConfigVersion, unusableConfigVersion uint64
	// isRemoved means that a later assignment lacks this replica, so that its results are discarded.
	isRemoved  bool
	operations centerclient.Operations
	// polledTableCount is the lowest number of report tables since the last poll of pollSettledReports.
	polledTableCount int
	filterVersion    replication.FilterVersion
}

func newNeighborhood(h *Host, number uint32) *Neighborhood {
	return &Neighborhood{
		Group: h.Log.NewGroup(number), Host: h, Number: number,
		Logger: h.Logger.With("neighborhood", number), operations: h.Center.NewOperations(),
	}
}

func (g *Neighborhood) advance() {
	g.operations.ExpireRetries()
	g.pollSettledReports()
	if !g.HasCurrentConfig() && g.unusableConfigVersion < g.latestConfigVersion {
		g.Request(centerclient.Key{Kind: centerclient.GetConfig}, func() *rpc.Operation {
			return &rpc.Operation{Kind: &rpc.Operation_GetConfig{GetConfig: &rpc.GetConfig{}}}
		}, func(result *rpc.Result) {
			if result.Config != nil {
				g.applyConfig(result.Config)
			}
		})
	}
}

// HasCurrentConfig reports whether g.Config is the one that the center last announced.
func (g *Neighborhood) HasCurrentConfig() bool {
	return g.Config != nil && g.Config.Version >= g.latestConfigVersion
}

func (g *Neighborhood) applyConfig(encoded *rpc.NeighborhoodConfig) {
	if g.Config != nil && encoded.Version <= g.Config.Version {
		return
	}
	if len(encoded.Epochs) == 0 {
		g.unusableConfigVersion = encoded.Version
		return
	}
	config, err := rostercache.Parse(g.Host.Deployment, encoded)
	if err != nil {
		g.Logger.Error("invalid neighborhood config", "version", encoded.Version, "error", err)
		g.unusableConfigVersion = encoded.Version
		return
	}
	if g.Config != nil {
		config.Inherit(g.Config, g.Host.Timer.Now)
	}
	g.Config = config
	g.Records.Reserve(len(config.GetLatestEpoch().Roster.Members))
	g.restoreAddresses(encoded.AddressBackups)
	g.Host.HasUnderivedLinkKeys = true
	g.handleChange()
}

// pollSettledReports lets a follower delete the reports of outcomes that follow an unsettled interval.
// Its leader sends only the watermark, which one withheld total holds back for 7 days.
func (g *Neighborhood) pollSettledReports() {
	const maxUnpolledCount = 2
	count := g.Records.CountReportTables()
	if g.polledTableCount = min(g.polledTableCount, count); !g.Mesh.IsLeading() &&
		count > g.polledTableCount+maxUnpolledCount {
		g.polledTableCount = count
		g.RefreshState(0)
	}
}

// Request is centerclient.Operations.Request for this neighborhood. It applies the result's state before handle.
func (g *Neighborhood) Request(key centerclient.Key, build func() *rpc.Operation, handle func(*rpc.Result)) {
	fence := g.Mesh.State.Fence
	g.operations.Request(key, func() *rpc.Operation {
		operation := build()
		operation.Neighborhood = g.Number
		return operation
	}, func(result *rpc.Result) {
		if !g.isRemoved && result.State != nil {
			if result.HasInformedMajority && g.Mesh.State.Fence == fence {
				g.Mesh.InformedAt = min(g.Mesh.InformedAt, g.Host.Timer.Now)
			}
			g.applyState(result.State)
			handle(result)
		}
	})
}

// CountOperations returns the number of operations that are in flight or wait for their retry delay.
func (g *Neighborhood) CountOperations() int { return g.operations.Count() }

// RefreshState reads g.State from the center once it is older than maxAge.
func (g *Neighborhood) RefreshState(maxAge time.Duration) {
	if g.Host.Timer.WaitUntil(g.StateReadAt + maxAge) {
		return
	}
	g.Request(centerclient.Key{Kind: centerclient.GetState}, func() *rpc.Operation {
		return &rpc.Operation{Kind: &rpc.Operation_GetState{GetState: &rpc.GetState{}}}
	}, func(*rpc.Result) {})
}

func (g *Neighborhood) applyState(state *rpc.GroupState) {
	g.StateReadAt = g.Host.Timer.Now
	if g.State != nil && state.Revision <= g.State.Revision {
		return
	}
	g.State = state
	g.SetSettledBefore(g.GetFirstRetained())
	g.deleteObsoleteRecords()
	if term := g.Mesh.term; term != nil && !slices.Contains(term.Changed, g) {
		term.Changed = append(term.Changed, g)
		g.Host.ScheduleFlush(g.Host.Delays.Heartbeat)
	}
}

// handleChange follows a merge or a new config.
func (g *Neighborhood) handleChange() {
	g.deleteObsoleteRecords()
	if term := g.Mesh.term; term != nil {
		term.IsStale = true
		g.Host.ScheduleFlush(g.Host.Delays.Heartbeat)
	}
}

// IsKnownInForce reports whether the slots of the outcome of interval are those of e. A node that
// returns from a partition may read an outcome before the roster of its epoch.
func (g *Neighborhood) IsKnownInForce(e *rostercache.Epoch, interval uint32) bool {
	inForce := g.Config.FindEpochInForce(interval)
	return g.HasCurrentConfig() && inForce != nil && inForce.Roster.Epoch == e.Roster.Epoch
}

// FindLeader is Mesh.FindLeader, unless g has a certified leader that the assignment lacks, as after a move.
func (g *Neighborhood) FindLeader() *peer.Peer {
	if p := g.FindLeaderAfter(g.Mesh.State.Fence); p.IsReachable() {
		return p
	}
	return g.Mesh.FindLeader()
}
