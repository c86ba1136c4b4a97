package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/operator/admin"
	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/platform/host"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/platform/transport"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/identity"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

const (
	uploadsPerRequest = 250
	probePeriod       = 10 * time.Millisecond
)

// center is the benchmark's client of the running center nodes.
type center struct {
	ctx    context.Context
	client *admin.Client
	// primaries has the first replica of each neighborhood, and locks serializes the uses of a fog node.
	primaries []uint32
	locks     [64]sync.Mutex
}

func startCenter(ctx context.Context) *center {
	for node := range *centerCount {
		path := fmt.Sprintf("deployment/center-%d/config.yaml", node)
		command := exec.CommandContext(ctx, *program, "center", "--config", path)
		command.Stderr = schemetest.Must(os.Create(fmt.Sprintf("center-%d.log", node)))
		command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		requireNoError(command.Start())
	}
	operator := schemetest.Must(config.LoadOperator(os.Getenv("FOGSUM_CONFIG")))
	return &center{ctx: ctx, client: admin.NewClient(operator, 10*time.Minute)}
}

// findPrimaries also waits until the center has no keys left to derive.
func (c *center) findPrimaries() {
	for _, status := range schemetest.Must(c.client.FetchTopology(c.ctx)).Neighborhoods {
		c.primaries = append(c.primaries, status.Neighborhood.Replicas[0])
	}
	c.waitUntilPrepared()
}

func (c *center) waitUntilPrepared() {
	for schemetest.Must(c.client.FetchStatus(c.ctx, 0)).UnpreparedEpochCount > 0 {
		time.Sleep(2 * time.Second)
	}
}

// useFogNode registers the first replica of a neighborhood, and gives use a function that commits its operations.
func (c *center) useFogNode(neighborhood uint32, use func(commit func(...*rpc.Operation))) {
	node := c.primaries[neighborhood]
	c.locks[int(node)%len(c.locks)].Lock()
	defer c.locks[int(node)%len(c.locks)].Unlock()
	fog := schemetest.Must(config.LoadFog(fmt.Sprintf("deployment/fog-%d/config.yaml", node)))
	connection := schemetest.Must(transport.Dial(host.System(), fog.TLS, fog.Centers[0],
		pki.Identity{Role: pki.RoleCenter, Node: pki.AnyNode}))
	defer connection.Close()
	client := rpcgrpc.NewCenterClient(connection)
	registration := schemetest.Must(client.Exchange(c.ctx,
		&rpc.ExchangeRequest{Version: clusterversion.DescribeProgram("benchmark")}))
	use(func(operations ...*rpc.Operation) {
		for _, result := range schemetest.Must(client.Exchange(c.ctx, &rpc.ExchangeRequest{
			Incarnation: registration.Incarnation, AssignmentVersion: registration.Assignment.GetVersion(),
			Operations: operations,
		})).Results {
			if result.Code != rpc.Code_CODE_OK {
				panic(result.Detail)
			}
		}
	})
}

// uploadEpochKeys has every meter of the neighborhoods with ids upload its key for the next epoch.
func (c *center) uploadEpochKeys(f *fleet, ids []string) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	uploadKeys := func(r *roster.Roster) error {
		var uploads []*rpc.Operation
		for _, member := range r.ListRemainingMembers() {
			serial := parseID(member.ID)
			signed := identity.SignEpochKey(deriveKey(serial), c.client.Deployment, r.Neighborhood, r.Epoch+1,
				f.getEpochKey(serial, r.Epoch+1), keys.SignatureRandomness{})
			upload := &rpc.StoreEpochKey{MeterKey: member.Key[:], SignedKey: signed.Append(nil)}
			uploads = append(uploads,
				&rpc.Operation{Neighborhood: r.Neighborhood, Kind: &rpc.Operation_StoreEpochKey{StoreEpochKey: upload}})
		}
		c.useFogNode(r.Neighborhood, func(commit func(...*rpc.Operation)) {
			for chunk := range slices.Chunk(uploads, uploadsPerRequest) {
				commit(chunk...)
			}
		})
		return nil
	}
	requireNoError(c.client.ScanRosters(c.ctx, slices.Compact(slices.Sorted(slices.Values(ids))),
		rpc.RosterSelection_ROSTER_SELECTION_LATEST, func(schedule roster.Schedule) {
			group.Go(func() error { return uploadKeys(schedule.GetLatest()) })
		}))
	requireNoError(group.Wait())
}

// applySigned applies the file, while a fog node commits one small write after another. A total needs two writes.
// The fsyncs of an unrelated file on the same disk tell a stall of the machine from one of the center.
func (c *center) applySigned(name string) {
	control := schemetest.Must(os.Create("fsync-control"))
	defer control.Close()
	syncControl := func() {
		schemetest.Must(control.WriteString("x"))
		requireNoError(control.Sync())
	}
	c.useFogNode(0, func(commit func(...*rpc.Operation)) {
		key := schemetest.Must(c.client.FetchSchedule(c.ctx, "n0")).GetLatest().ListRemainingMembers()[0].Key
		write := func() {
			commit(&rpc.Operation{Kind: &rpc.Operation_StoreCapabilities{
				StoreCapabilities: &rpc.StoreCapabilities{MeterKey: key[:], Capabilities: 1},
			}})
		}
		idle := probeDuring(write, func() { time.Sleep(3 * time.Second) })
		var busy []time.Duration
		fsyncs := probeDuring(syncControl, func() {
			busy = probeDuring(write, func() { runCommand("apply "+name, nil, "roster apply signed") })
		})
		fmt.Printf("  %d writes meanwhile: median %s, 99th percentile %s, slowest %s",
			len(busy), busy[len(busy)/2], busy[len(busy)*99/100], slices.Max(busy))
		fmt.Printf(" (before it: %s; fsync alone: %s)\n", slices.Max(idle), slices.Max(fsyncs))
	})
	c.waitUntilPrepared()
}

// probeDuring calls probe repeatedly until run returns, and returns its latencies in ascending order.
func probeDuring(probe, run func()) (latencies []time.Duration) {
	done := make(chan struct{})
	go func() { run(); close(done) }()
	for {
		start := time.Now()
		probe()
		latencies = append(latencies, time.Since(start).Round(time.Millisecond))
		select {
		case <-done:
			return slices.Sorted(slices.Values(latencies))
		case <-time.After(probePeriod):
		}
	}
}

// checkMembers compares each latest roster with the fleet.
func (c *center) checkMembers(f *fleet) {
	meterCount := 0
	requireNoError(c.client.ScanRosters(c.ctx, nil, rpc.RosterSelection_ROSTER_SELECTION_LATEST,
		func(s roster.Schedule) {
			r := s.GetLatest()
			number := schemetest.Must(strconv.Atoi(r.NeighborhoodID[1:]))
			members := roster.IndexByID(r.ListRemainingMembers())
			for serial := f.firstSerials[number]; serial < f.firstSerials[number+1]; serial++ {
				if id := formatID(cmp.Or(f.successors[serial], serial)); members[id].ID == "" {
					panic(fmt.Sprintf("neighborhood %s lacks meter %s", r.NeighborhoodID, id))
				}
			}
			meterCount += len(members)
		}))
	if meterCount != f.countMeters() {
		panic(fmt.Sprintf("the center has %d meters, expected %d", meterCount, f.countMeters()))
	}
	fmt.Println("The center has exactly the meters of the export.")
}
