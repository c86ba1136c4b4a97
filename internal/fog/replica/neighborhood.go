package replica

import (
	"log/slog"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/fog/centerclient"
	"fogsum.example/fogsum/internal/fog/peer"
	"fogsum.example/fogsum/internal/fog/replication"
	"fogsum.example/fogsum/internal/fog/rostercache"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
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
	// HeldBefore is rpc.Result.HeldBefore of that answer.
	HeldBefore uint32

	// latestConfigVersion is the one in the assignment, and unusableConfigVersion the last without a valid roster.
	latestConfigVersion, unusableConfigVersion uint64
	// capabilitiesFence is the mesh's fence at the last result of RefreshCapabilities.
	capabilitiesFence uint64
	// isRemoved means that a later assignment lacks this replica, so that its results are discarded.
	isRemoved  bool
	operations centerclient.Operations
	// announcement is the leader's watermark that deleteAnnouncedReports has yet to apply, or zero.
	announcement announcement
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

func (n *Neighborhood) advance() {
	n.operations.ExpireRetries()
	n.deleteAnnouncedReports()
	n.pollSettledReports()
	if !n.HasCurrentConfig() && n.unusableConfigVersion < n.latestConfigVersion {
		n.Request(centerclient.Key{Kind: centerclient.GetConfig}, func() *rpc.Operation {
			return &rpc.Operation{Kind: &rpc.Operation_GetConfig{GetConfig: &rpc.GetConfig{}}}
		}, func(result *rpc.Result) {
			if result.Config != nil {
				n.applyConfig(result.Config)
			}
		})
	}
}

// HasCurrentConfig reports whether n.Config is the one that the center last announced.
func (n *Neighborhood) HasCurrentConfig() bool {
	return n.Config != nil && n.Config.Version >= n.latestConfigVersion
}

func (n *Neighborhood) applyConfig(encoded *rpc.NeighborhoodConfig) {
	if n.Config != nil && encoded.Version <= n.Config.Version {
		return
	}
	if len(encoded.Epochs) == 0 {
		n.unusableConfigVersion = encoded.Version
		return
	}
	config, err := rostercache.Parse(n.Host.Deployment, encoded)
	if err != nil {
		n.Logger.Error("invalid neighborhood config", "version", encoded.Version, "error", err)
		n.unusableConfigVersion = encoded.Version
		return
	}
	if n.Config != nil {
		config.Inherit(n.Config, n.Host.Timer.Now)
	}
	config.AdoptFormerMeshKey(encoded, n.Host.Center.GetOrigin())
	n.Config = config
	n.Records.Reserve(len(config.GetLatestEpoch().Roster.Members))
	n.restoreAddresses(encoded.AddressBackups)
	n.Host.HasUnderivedLinkKeys = true
	n.handleChange()
}

type announcement struct {
	settledBefore uint32
	receivedAt    time.Duration
}

// deleteAnnouncedReports applies the leader's watermark once a later response of the center has brought the copies
// of those outcomes. If the center and the leader's disk are lost before that, the reports are all that is left.
func (n *Neighborhood) deleteAnnouncedReports() {
	center, pending, announced := n.Host.Center, &n.announcement, n.GetAnnouncedBefore()
	hasCopies := center.GetResponseTime() > pending.receivedAt+center.GetTimeout()
	// A follower that is cut off from the center must not keep every report.
	isOvertaken := announced != pending.settledBefore &&
		n.Host.Timer.Now > pending.receivedAt+n.Host.Deployment.Timing.Interval/2
	if pending.settledBefore != 0 && (hasCopies || isOvertaken) {
		if !n.Mesh.IsLeading() {
			n.SetSettledBefore(pending.settledBefore)
		}
		*pending = announcement{}
	}
	if pending.settledBefore == 0 && announced != n.GetSettledBefore() {
		*pending = announcement{announced, n.Host.Timer.Now}
	}
}

// pollSettledReports lets a follower delete the reports of outcomes that follow an unsettled interval.
// Its leader sends only the watermark, which one withheld total holds back for 7 days.
func (n *Neighborhood) pollSettledReports() {
	const maxUnpolledCount = 2
	count := n.Records.CountReportTables()
	if n.polledTableCount = min(n.polledTableCount, count); !n.Mesh.IsLeading() &&
		count > n.polledTableCount+maxUnpolledCount {
		n.polledTableCount = count
		n.RefreshState(0)
	}
}

// Request is centerclient.Operations.Request for this neighborhood. It applies the result's state before handle.
func (n *Neighborhood) Request(key centerclient.Key, build func() *rpc.Operation, handle func(*rpc.Result)) {
	fence := n.Mesh.State.Fence
	n.operations.Request(key, func() *rpc.Operation {
		operation := build()
		operation.Neighborhood = n.Number
		return operation
	}, func(result *rpc.Result) {
		if !n.isRemoved && result.State != nil {
			if result.HasInformedMajority && n.Mesh.State.Fence == fence {
				n.Mesh.InformedAt = min(n.Mesh.InformedAt, n.Host.Timer.Now)
			}
			n.HeldBefore = result.HeldBefore
			n.applyState(result.State)
			handle(result)
		}
	})
}

// CountOperations returns the number of operations that are in flight or wait for their retry delay.
func (n *Neighborhood) CountOperations() int { return n.operations.Count() }

// RefreshCapabilities reads the meters' capabilities once under each fence. Those that an earlier leader has stored
// have changed no config.
func (n *Neighborhood) RefreshCapabilities() {
	fence := n.Mesh.State.Fence
	if n.capabilitiesFence == fence || !n.HasCurrentConfig() || n.Host.Center.GetClusterVersion() < clusterversion.V5 {
		return
	}
	n.Request(centerclient.Key{Kind: centerclient.GetCapabilities}, func() *rpc.Operation {
		return &rpc.Operation{Kind: &rpc.Operation_GetCapabilities{GetCapabilities: &rpc.GetCapabilities{}}}
	}, func(result *rpc.Result) {
		n.capabilitiesFence = fence
		n.Config.ReplaceCapabilities(result.Config)
	})
}

// RefreshState reads n.State from the center once it is older than maxAge.
func (n *Neighborhood) RefreshState(maxAge time.Duration) {
	if n.Host.Timer.WaitUntil(n.StateReadAt + maxAge) {
		return
	}
	n.Request(centerclient.Key{Kind: centerclient.GetState}, func() *rpc.Operation {
		return &rpc.Operation{Kind: &rpc.Operation_GetState{GetState: &rpc.GetState{}}}
	}, func(*rpc.Result) {})
}

func (n *Neighborhood) applyState(state *rpc.GroupState) {
	n.StateReadAt = n.Host.Timer.Now
	if n.State != nil && state.Revision <= n.State.Revision {
		return
	}
	n.State = state
	n.SetSettledBefore(n.GetFirstRetained())
	n.deleteObsoleteRecords()
	if term := n.Mesh.term; term != nil && !slices.Contains(term.Changed, n) {
		term.Changed = append(term.Changed, n)
		n.Host.ScheduleFlush(n.Host.Delays.Heartbeat)
	}
}

// handleChange follows a merge or a new config.
func (n *Neighborhood) handleChange() {
	n.deleteObsoleteRecords()
	if term := n.Mesh.term; term != nil {
		term.IsStale = true
		n.Host.ScheduleFlush(n.Host.Delays.Heartbeat)
	}
}

// IsKnownInForce reports whether the slots of the outcome of interval are those of e. A node that
// returns from a partition may read an outcome before the roster of its epoch.
func (n *Neighborhood) IsKnownInForce(e *rostercache.Epoch, interval uint32) bool {
	inForce := n.Config.FindEpochInForce(interval)
	return n.HasCurrentConfig() && inForce != nil && inForce.Roster.Epoch == e.Roster.Epoch
}

// FindLeader is Mesh.FindLeader, unless n has a certified leader that the assignment lacks, as after a move.
func (n *Neighborhood) FindLeader() *peer.Peer {
	if p := n.FindLeaderAfter(n.Mesh.State.Fence); p.IsReachable() {
		return p
	}
	return n.Mesh.FindLeader()
}
