package centertest

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/keyvalue/keyvaluetest"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/center/service"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/ledgerpb"
)

// Center is a single center node whose log commits at once to a memory store.
type Center struct {
	*service.Service
	FogClient
	Store *keyvaluetest.MemoryStore
	Now   time.Time
	// Log holds every entry applied so far.
	Log [][]byte
}

// NewCenter returns a center that has loaded store, with its clock at the start of
// FirstInterval.
func NewCenter(store *keyvaluetest.MemoryStore) *Center { return NewFleetCenter(store, NewFleet()) }

// NewFleetCenter is NewCenter for another deployment.
func NewFleetCenter(store *keyvaluetest.MemoryStore, fleet *Fleet) *Center {
	c := &Center{
		Service: service.New(service.Config{Deployment: fleet.Deployment, Secrets: fleet.Secrets}),
		Store:   store, Now: fleet.Deployment.Timing.StartTime(FirstInterval),
	}
	c.FogClient = FogClient{Fleet: fleet, Exchange: c.serveExchange, Incarnations: make(map[uint32]uint64)}
	return schemetest.Must(c, c.Ledger().Reload(store))
}

// NewProvisionedCenter returns a center with the registered fog nodes 0 to 5, and a
// neighborhood for each of specs. Neighborhood k has the replicas k, k+1 and k+2.
func NewProvisionedCenter(specs ...roster.Spec) *Center {
	return NewCenter(keyvaluetest.NewMemoryStore()).provision(specs)
}

func (c *Center) provision(specs []roster.Spec) *Center {
	change := &rpc.ApplyRequest{FogNodes: NewFogNodes(6)}
	for _, spec := range specs {
		number := spec.Neighborhood
		change.Neighborhoods = append(change.Neighborhoods, NewNeighborhood(number, number, number+1, number+2))
		change.Rosters = append(change.Rosters, c.SignRoster(spec))
	}
	schemetest.Must(c.CommitChange(change))
	c.RegisterNodes(0, 1, 2, 3, 4, 5)
	return c
}

// SetClock sets Now to offset after the close of interval.
func (c *Center) SetClock(interval uint32, offset time.Duration) {
	c.Now = c.Deployment.Timing.CloseTime(interval).Add(offset)
}

// GetGroup returns the current group of a neighborhood.
func (c *Center) GetGroup(neighborhood uint32) *ledger.Group {
	return c.Ledger().GetState().GetGroup(neighborhood)
}

// ReadRoster returns the roster of summary, which may be nil.
func (c *Center) ReadRoster(summary *ledger.RosterSummary) *roster.Roster {
	if summary == nil {
		return nil
	}
	return schemetest.Must(summary.Read(c.Store))
}

// ReadLatestRoster returns the latest roster of a neighborhood, or nil.
func (c *Center) ReadLatestRoster(neighborhood uint32) *roster.Roster {
	return c.ReadRoster(c.GetGroup(neighborhood).GetLatestRoster())
}

// ReadRosters returns the rosters of all unsettled intervals.
func (c *Center) ReadRosters() []*roster.Roster {
	return schemetest.Must(schemetest.Must(c.ListRosters(nil)).Read(c.Store))
}

// BuildReplicaChange returns a change that gives replicas to the mesh of a neighborhood.
func (c *Center) BuildReplicaChange(neighborhood uint32, replicas ...uint32) *rpc.ApplyRequest {
	mesh := proto.CloneOf(c.GetMesh(neighborhood).Definition)
	mesh.Replicas = replicas
	return &rpc.ApplyRequest{Meshes: []*rpc.Mesh{mesh}}
}

// GetMesh returns the current record of the mesh of a neighborhood.
func (c *Center) GetMesh(neighborhood uint32) *ledgerpb.Mesh {
	return c.Ledger().GetState().GetMesh(c.GetGroup(neighborhood).Mesh)
}

// CommitEntry applies a log entry, and panics if that would stop a real node.
func (c *Center) CommitEntry(entry []byte) any {
	c.Log = append(c.Log, entry)
	applied := schemetest.Must(c.Ledger().Apply(c.Store, uint64(len(c.Log)), entry))
	c.Ledger().Committed(uint64(len(c.Log)))
	return applied
}

// ProposeCommand is a service.ProposeFunc.
func (c *Center) ProposeCommand(_ context.Context, command *ledgerpb.Command) (*ledger.Result, error) {
	return ledger.UnwrapResult(c.CommitEntry(c.Ledger().EncodeCommand(command, c.Now)))
}

// ReadClock returns c.Now.
func (c *Center) ReadClock() time.Time { return c.Now }

// ExpireIntervals commits one Expire command, and returns the number of intervals that it withheld.
func (c *Center) ExpireIntervals() int {
	command := &ledgerpb.Command{Kind: &ledgerpb.Command_Expire{Expire: &ledgerpb.Expire{}}}
	return schemetest.Must(c.ProposeCommand(context.Background(), command)).Count
}

// CommitChange applies an operator's change, and returns the number of new rosters.
func (c *Center) CommitChange(change *rpc.ApplyRequest) (int, error) {
	return c.ApplyChange(context.Background(), c.ProposeCommand, change, uint64(c.Now.UnixNano()))
}

func (c *Center) serveExchange(node uint32, request *rpc.ExchangeRequest) (*rpc.ExchangeResponse, error) {
	entry, err := c.Prepare(c.Store, node, request, c.ReadClock)
	if err != nil {
		return nil, err
	}
	var applied any
	if entry != nil {
		applied = c.CommitEntry(entry)
	}
	return c.Respond(context.Background(), c.Store, node, request, applied)
}

// Restore restores the state in store as from a backup file. change is one that the previous center accepted later.
func (c *Center) Restore(
	store *keyvaluetest.MemoryStore, change *rpc.ApplyRequest, stopped, now time.Time,
) (*ledger.Result, error) {
	schemetest.Must(c, c.Ledger().Reload(store))
	return c.Service.Restore(store, ledger.Restoration{
		History: c.Ledger().GetState().FindNextHistory(0, now), Stopped: stopped, Now: now,
		LaterChanges: []*rpc.ApplyRequest{change},
	})
}
