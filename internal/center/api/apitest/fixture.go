package apitest

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"slices"
	"sync"
	"testing"
	"time"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/api"
	"fogsum.example/fogsum/internal/center/site"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/platform/pki/pkitest"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/partition"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/trust"
)

// Token has every scope in a State from NewState.
const Token = "test-token"

var (
	// Timing is that of Signer's deployment.
	Timing = deployment.DefaultTiming()

	signingKey = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{7}, ed25519.SeedSize))
	// Signer signs the outcomes of every State.
	Signer = outcome.Signer{Key: signingKey, Deployment: &deployment.Deployment{
		FormatVersion: deployment.FormatVersion, ID: bytes.Repeat([]byte{1}, deployment.IDSize), Timing: Timing,
		Root:             trust.NewSingleKeyRoot(trust.PublicKey{}),
		CenterSigningKey: []byte(signingKey.Public().(ed25519.PublicKey)),
	}}
)

// NewState returns neighborhoods n0, n1, ... of 20 meters on feeders f0, f1, ...,
// whose first interval is the open one. Substations s0, s1, ... have two feeders each.
func NewState(neighborhoodCount, neighborhoodsPerFeeder int, firstInterval uint32) State {
	state := State{
		Now: Timing.StartTime(firstInterval), EnrolledCount: 20, PendingReason: outcome.ReasonNoLeader,
		Tokens: []*rpc.Token{{Name: "test", Hash: api.HashToken(Token), Scopes: api.ListScopes()}},
	}
	for number := range neighborhoodCount {
		id, feeder := fmt.Sprint("n", number), number/neighborhoodsPerFeeder
		state.Neighborhoods = append(state.Neighborhoods, api.Neighborhood{
			Number: uint32(number), ID: id, FirstInterval: firstInterval,
			Sites: site.History{{Name: id, Feeder: fmt.Sprint("f", feeder), Substation: fmt.Sprint("s", feeder/2)}},
		})
	}
	return state
}

// Publish commits a total that lacks one meter.
func (s *State) Publish(neighborhood, interval uint32, totalWh int64) {
	s.settle(outcome.Outcome{
		Neighborhood: neighborhood, Interval: interval, Status: outcome.Published, TotalWh: totalWh,
		ReportedCount: s.EnrolledCount - 1,
	})
}

// PublishReactive is Publish with reactive energy.
func (s *State) PublishReactive(neighborhood, interval uint32, totalWh, totalVarh int64) {
	s.settle(outcome.Outcome{
		Neighborhood: neighborhood, Interval: interval, Status: outcome.Published, TotalWh: totalWh,
		ReportedCount: s.EnrolledCount - 1, Reactive: outcome.Reactive{IsPresent: true, TotalVarh: totalVarh},
	})
}

// PublishSplit is Publish with one subtotal for each of labels, the first of which lacks the meter. Without
// subtotalsWh, they are withheld and the total is 1 Wh.
func (s *State) PublishSplit(neighborhood, interval uint32, labels partition.Partition, subtotalsWh ...int64) {
	o := outcome.Outcome{
		Neighborhood: neighborhood, Interval: interval, Status: outcome.Published, ReportedCount: s.EnrolledCount - 1,
		Subtotals: outcome.Subtotals{Partition: labels},
	}
	for slot := range int(s.EnrolledCount) {
		value := &o.Subtotals.Values[slot%labels.CountLabels()]
		value.EnrolledCount++
		value.IncludedCount += uint32(min(slot, 1))
	}
	for index, wh := range subtotalsWh {
		o.Subtotals.Values[index].TotalWh, o.TotalWh = wh, o.TotalWh+wh
	}
	if len(subtotalsWh) == 0 {
		o.Subtotals.Reason, o.TotalWh = outcome.ReasonDropout, 1
	}
	s.settle(o)
}

// Withhold commits an outcome for which half of the meters reported.
func (s *State) Withhold(neighborhood, interval uint32, reason outcome.Reason) {
	s.settle(outcome.Outcome{
		Neighborhood: neighborhood, Interval: interval, Status: outcome.Withheld, Reason: reason,
		ReportedCount: s.EnrolledCount / 2,
	})
}

// WithholdProvisionally adds a provisional total for which half of the meters have reported.
func (s *State) WithholdProvisionally(neighborhood, interval uint32, reason outcome.Reason) {
	s.advanceClock(interval)
	s.Provisional = append(slices.Clip(s.Provisional), outcome.Outcome{
		Neighborhood: neighborhood, Interval: interval, Status: outcome.Withheld, Reason: reason, IsProvisional: true,
		ReportedCount: s.EnrolledCount / 2, EnrolledCount: s.EnrolledCount,
	})
}

// advanceClock raises Now to the cutoff of interval, which it returns.
func (s *State) advanceClock(interval uint32) time.Time {
	cutoff := Timing.CloseTime(interval).Add(Timing.Cutoff)
	if cutoff.After(s.Now) {
		s.Now = cutoff
	}
	return cutoff
}

func (s *State) settle(o outcome.Outcome) {
	settledAt := s.advanceClock(o.Interval)
	o.EnrolledCount, o.SettledUnixMs = s.EnrolledCount, settledAt.UnixMilli()
	Signer.Sign(&o, s.Neighborhoods[o.Neighborhood].ID, slices.Values(ListMeterIDs(&o)))
	s.Outcomes = append(s.Outcomes, o)
	if s.findProvisional(o.Neighborhood, o.Interval) != nil {
		s.Provisional = slices.DeleteFunc(slices.Clone(s.Provisional), func(provisional outcome.Outcome) bool {
			return provisional.Neighborhood == o.Neighborhood && provisional.Interval == o.Interval
		})
	}
}

// ListMeterIDs returns the included list of an outcome of a State.
func ListMeterIDs(o *outcome.Outcome) []string {
	return formatMeterIDs(o.Neighborhood, 0, o.IncludedCount())
}

func formatMeterIDs(neighborhood, firstSlot, endSlot uint32) (meterIDs []string) {
	for slot := firstSlot; slot < endSlot; slot++ {
		meterIDs = append(meterIDs, fmt.Sprintf("meter-%d-%d", neighborhood, slot))
	}
	return meterIDs
}

// Cluster is a set of API servers on loopback ports, which run until the test ends.
type Cluster struct {
	Config client.Config
	Client *client.Client
	// Stores change independently of each other.
	Stores []*Store
	stops  []func()
}

// StartCluster serves a copy of state from each of nodeCount servers.
func StartCluster(t testing.TB, nodeCount int, state State) *Cluster {
	t.Helper()
	cluster, ca := &Cluster{Config: client.Config{Token: Token}}, pkitest.NewCA(t)
	state.Outcomes = slices.Clip(state.Outcomes)
	for node := range uint32(nodeCount) {
		files := pkitest.IssueFiles(t, ca, pki.Identity{Role: pki.RoleCenter, Node: node})
		credentials, err := files.Load()
		RequireNoError(t, err)
		listener := listenOnReservedPort(t)
		store, result := &Store{state: state}, make(chan error)
		ctx, cancel := context.WithCancel(context.Background())
		go func() {
			result <- api.Serve(ctx, listener, api.Config{
				Store: store, Signer: Signer, TLS: credentials.NewHTTPSConfig(), Logger: slog.New(slog.DiscardHandler),
				Now: func() time.Time { return store.GetState().Now },
			})
		}()
		stop := sync.OnceFunc(func() {
			cancel()
			RequireNoError(t, <-result)
		})
		t.Cleanup(stop)
		cluster.Stores, cluster.stops = append(cluster.Stores, store), append(cluster.stops, stop)
		cluster.Config.URLs, cluster.Config.CAFile = append(cluster.Config.URLs, "https://"+listener.Addr().String()),
			files.CA
	}
	cluster.Client = NewClient(t, cluster.Config)
	return cluster
}

// listenOnReservedPort returns a listener whose port no listener on port 0 gets before t ends, because a connection on
// it stays open. Otherwise the clients of a stopped node could reach another test's server.
func listenOnReservedPort(t testing.TB) net.Listener {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	RequireNoError(t, err)
	dialed, err := net.Dial("tcp", listener.Addr().String())
	RequireNoError(t, err)
	accepted, err := listener.Accept()
	RequireNoError(t, err)
	t.Cleanup(func() { RequireNoError(t, errors.Join(dialed.Close(), accepted.Close())) })
	return listener
}

// StopNode closes a server's listener and connections.
func (c *Cluster) StopNode(node int) { c.stops[node]() }

// NewClient returns a client that is closed when the test ends.
func NewClient(t testing.TB, config client.Config) *client.Client {
	t.Helper()
	c, err := client.New(config)
	RequireNoError(t, err)
	t.Cleanup(c.Close)
	return c
}

// CollectRows returns all rows, and fails the test on an error.
func CollectRows[Row any](t testing.TB, rows iter.Seq2[Row, error]) (collected []Row) {
	t.Helper()
	for row, err := range rows {
		RequireNoError(t, err)
		collected = append(collected, row)
	}
	return collected
}

// RequireNoError fails the test if err is not nil.
func RequireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// RequireProgram returns the path of a program. Without it the test is skipped,
// or fails in CI.
func RequireProgram(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil && os.Getenv("CI") != "true" {
		t.Skipf("%s is not installed: see .ci/install.d/api.sh", name)
	}
	RequireNoError(t, err)
	return path
}
