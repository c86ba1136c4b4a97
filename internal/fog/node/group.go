package node

import (
	"log/slog"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/fog/centerclient"
	"fogsum.example/fogsum/internal/fog/replication"
	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

// group is what this node holds of one neighborhood.
type group struct {
	*replication.Group
	node         *Node
	mesh         *mesh
	neighborhood uint32
	logger       *slog.Logger
	operations   centerclient.Operations
	// replicaSince is indexed like the mesh's replicas. It is empty if they have never changed.
	replicaSince []uint32

	// config and state are nil until the center has answered.
	config              *neighborhoodConfig
	latestConfigVersion uint64
	// unusableConfigVersion is the last config version that had no valid roster.
	unusableConfigVersion uint64
	state                 *rpc.GroupState
	// stateReadAt is the time of the center's last answer for this group.
	stateReadAt time.Duration
	// polledTableCount is the lowest number of report tables since the last poll of pollSettledReports.
	polledTableCount int
	filterVersion    replication.FilterVersion

	leaderKeys leaderKeys
	// keyRequestDueAt limits the rate of requestMemberKeys.
	keyRequestDueAt time.Duration
}

func newGroup(n *Node, neighborhood uint32) *group {
	return &group{
		Group: n.log.NewGroup(neighborhood), node: n, neighborhood: neighborhood,
		logger: n.Logger.With("neighborhood", neighborhood), operations: n.center.NewOperations(),
	}
}

func (g *group) advance() {
	g.operations.ExpireRetries()
	g.pollSettledReports()
	if !g.hasCurrentConfig() && g.unusableConfigVersion < g.latestConfigVersion {
		g.request(centerclient.Key{Kind: centerclient.GetConfig}, func() *rpc.Operation {
			return &rpc.Operation{Kind: &rpc.Operation_GetConfig{GetConfig: &rpc.GetConfig{}}}
		}, func(result *rpc.Result) {
			if result.Config != nil {
				g.applyConfig(result.Config)
			}
		})
	}
}

// pollSettledReports lets a follower delete the reports of outcomes that follow an unsettled interval.
// Its leader sends only the watermark, which one withheld total holds back for 7 days.
func (g *group) pollSettledReports() {
	const maxUnpolledCount = 2
	count := g.Records.CountReportTables()
	if g.polledTableCount = min(g.polledTableCount, count); g.mesh.leader == nil &&
		count > g.polledTableCount+maxUnpolledCount {
		g.polledTableCount = count
		g.refreshState(0)
	}
}

// request is operations.request for this neighborhood. It applies the result's state first.
func (g *group) request(key centerclient.Key, build func() *rpc.Operation, handle func(*rpc.Result)) {
	fence := g.mesh.state.Fence
	g.operations.Request(key, func() *rpc.Operation {
		operation := build()
		operation.Neighborhood = g.neighborhood
		return operation
	}, func(result *rpc.Result) {
		if g.node.groups[g.neighborhood] == g && result.State != nil {
			if result.HasInformedMajority && g.mesh.state.Fence == fence {
				g.mesh.informedAt = min(g.mesh.informedAt, g.node.timer.Now)
			}
			g.applyState(result.State)
			handle(result)
		}
	})
}

// refreshState reads the group's state from the center once it is older than maxAge.
func (g *group) refreshState(maxAge time.Duration) {
	if dueAt := g.stateReadAt + maxAge; dueAt > g.node.timer.Now {
		g.node.timer.WakeBy(dueAt)
		return
	}
	g.request(centerclient.Key{Kind: centerclient.GetState}, func() *rpc.Operation {
		return &rpc.Operation{Kind: &rpc.Operation_GetState{GetState: &rpc.GetState{}}}
	}, func(*rpc.Result) {})
}

func (g *group) applyState(state *rpc.GroupState) {
	g.stateReadAt = g.node.timer.Now
	if g.state != nil && state.Revision <= g.state.Revision {
		return
	}
	g.state = state
	g.SetSettledBefore(g.getFirstRetained())
	g.deleteObsoleteRecords()
	if l := g.mesh.leader; l != nil && !slices.Contains(l.changedGroups, g) {
		l.changedGroups = append(l.changedGroups, g)
		g.node.scheduleFlush(g.node.delays.Heartbeat)
	}
}

// getFirstRetained returns the oldest interval whose reports are kept. While there are suspects,
// that is the last settled one, from which a new leader can continue their tests.
func (g *group) getFirstRetained() uint32 {
	first := g.state.GetSettledBefore()
	if slices.ContainsFunc(g.state.GetDiagnoses(), func(d *rpc.Diagnosis) bool { return len(d.Suspects) > 0 }) {
		return first - min(first, 1)
	}
	return first
}

func (g *group) deleteObsoleteRecords() {
	g.Records.DeleteTables(func(key store.TableKey) bool {
		if key.Kind.IsPerTotal() {
			return g.state.IsSettled(key.Interval) && key.Interval != g.getFirstRetained()
		}
		return g.config != nil && key.Epoch < g.config.epochs[0].roster.Epoch
	})
}

// handleChange follows a merge, or a change of the group's config.
func (g *group) handleChange() {
	g.deleteObsoleteRecords()
	if l := g.mesh.leader; l != nil {
		l.areTotalsStale = true
		g.node.scheduleFlush(g.node.delays.Heartbeat)
	}
}

func (g *group) getOffsets(e *epoch) *store.Table {
	return g.Records.Table(e.getTableKey(store.KindOffsets))
}

// storeRecord stores and replicates record, and reports whether it is new.
func (g *group) storeRecord(record store.Record) bool {
	isNew, err := g.Put(record)
	if err != nil {
		g.logger.Error("cannot store a record", "slot", record.Slot, "error", err)
	}
	g.node.scheduleFlush(g.node.delays.Heartbeat)
	return isNew
}

// makeTotalKey returns the key of an operation about the total of interval.
func (g *group) makeTotalKey(kind centerclient.Kind, interval uint32) centerclient.Key {
	l := g.mesh.leader
	return centerclient.Key{Kind: kind, Subject: interval, IsBacklog: l != nil && l.collection.IsBacklog(interval)}
}
