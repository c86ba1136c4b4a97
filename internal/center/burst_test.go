package center

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/client"
	"fogsum.example/fogsum/internal/center/admission"
	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/platform/pki"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/rpcgrpc"
)

const (
	burstFogNodeCount  = 1200
	burstMeterCount    = 500
	burstIncludedCount = 495
	// collectionDuration is the real time between the close of an interval and its cutoff.
	collectionDuration = 3 * time.Second
)

// sharedEpoch gives each neighborhood its own decrypter for the same secrets, so
// that one real ciphertext serves the whole fleet.
type sharedEpoch struct{ *schemetest.Neighborhood }

func (e sharedEpoch) NewDecrypter(scheme.CenterSecrets) (scheme.Decrypter, error) {
	return e.Epoch.NewDecrypter(e.Center)
}

// burst drives a cluster as 1,200 fog nodes, each on its own connection. Node k
// leads the neighborhoods that are congruent to k.
type burst struct {
	*cluster
	neighborhoodCount uint32
	meters            *schemetest.Neighborhood
	fogNodes          [burstFogNodeCount]struct {
		client                         rpcgrpc.CenterClient
		copyCursor                     *rpc.CopyCursor
		incarnation, assignmentVersion uint64
	}
}

// BenchmarkBurst freezes and publishes every neighborhood at the same instant, on
// three center nodes with TLS and fsync, and checks each total on the HTTPS feed.
// Latencies run from that instant to the feed. CPU time and heap cover the three
// nodes and their clients.
func BenchmarkBurst(b *testing.B) {
	schemetest.RunForEachScheme(b, func(b *testing.B, id scheme.ID) {
		for _, neighborhoodCount := range []uint32{4800, 48000} {
			b.Run(fmt.Sprint(neighborhoodCount), func(b *testing.B) {
				r := &burst{
					cluster: newCluster(b), neighborhoodCount: neighborhoodCount,
					meters: schemetest.NewNeighborhood(b, id, burstMeterCount, 64),
				}
				r.newEpoch = func(scheme.Params) (scheme.Epoch, error) { return sharedEpoch{r.meters}, nil }
				r.bootstrap()
				start := time.Now()
				r.provisionFleet()
				setupDuration := time.Since(start)
				term := r.waitForStatus(0, (*rpc.GetStatusResponse).GetReady).Term
				r.measureIntervals(b)
				b.ReportMetric(float64(r.waitForStatus(0, (*rpc.GetStatusResponse).GetReady).Term-term), "elections")
				b.ReportMetric(setupDuration.Seconds(), "setup-s")
			})
		}
	})
}

func listReplicas(neighborhood uint32) []uint32 {
	return []uint32{
		neighborhood % burstFogNodeCount, (neighborhood + 1) % burstFogNodeCount,
		(neighborhood + 2) % burstFogNodeCount,
	}
}

func (r *burst) provisionFleet() {
	r.applyChange(&rpc.ApplyRequest{FogNodes: centertest.NewFogNodes(burstFogNodeCount)})
	template, parts := centertest.NewSpec(0, burstMeterCount), make([]*rpc.ApplyRequest, 4800)
	for first := uint32(0); first < r.neighborhoodCount; first += uint32(len(parts)) {
		admission.NewPool(admission.CountWorkers()).RunEach(admission.Operator, len(parts), func(index int) {
			number, spec := first+uint32(index), template
			neighborhood := centertest.NewNeighborhood(number, listReplicas(number)...)
			spec.Neighborhood, spec.NeighborhoodID = number, neighborhood.Id
			parts[index] = &rpc.ApplyRequest{
				Neighborhoods: []*rpc.Neighborhood{neighborhood}, Rosters: [][]byte{r.SignRoster(spec)},
			}
		})
		r.applyChange(parts...)
	}
	for node := range uint32(burstFogNodeCount) {
		r.fogNodes[node].client = rpcgrpc.NewCenterClient(r.dialNode(node%clusterSize,
			pki.Identity{Role: pki.RoleFog, Node: node}))
	}
	runOnFogNodes(func(node uint32) { r.fogNodes[node].incarnation = r.sendRequest(node, nil).Incarnation })
	runOnFogNodes(func(node uint32) {
		// The center numbers the meshes in the order of their first neighborhoods.
		lead := &rpc.Lead{Mesh: node + 1}
		for _, replica := range listReplicas(node) {
			lead.Members = append(lead.Members, &rpc.Member{
				Node: replica, Incarnation: r.fogNodes[replica].incarnation,
			})
		}
		centertest.RequireOK(r.sendRequest(node, []*rpc.Operation{centertest.NewOperation(0, lead)}).Results[0])
	})
	// These fog nodes do not poll, so CompleteGroupCount is 0 if key derivation outlasts the contact timeout.
	for node := range clusterSize {
		r.waitForStatus(node, func(s *rpc.GetStatusResponse) bool {
			return s.NeighborhoodCount == r.neighborhoodCount && s.UnpreparedEpochCount == 0
		})
	}
}

func runOnFogNodes(run func(node uint32)) {
	var nodes sync.WaitGroup
	for node := range uint32(burstFogNodeCount) {
		nodes.Go(func() { run(node) })
	}
	nodes.Wait()
}

func (r *burst) sendRequest(node uint32, operations []*rpc.Operation) *rpc.ExchangeResponse {
	fog := &r.fogNodes[node]
	response := schemetest.Must(retryUnavailable(r.tb, func() (*rpc.ExchangeResponse, error) {
		return fog.client.Exchange(r.tb.Context(), &rpc.ExchangeRequest{
			Incarnation: fog.incarnation, AssignmentVersion: fog.assignmentVersion, Operations: operations,
			CopyCursor: cmp.Or(fog.copyCursor, &rpc.CopyCursor{}), Version: centertest.FogVersion,
		})
	}))
	fog.assignmentVersion = max(fog.assignmentVersion, response.Assignment.GetVersion())
	fog.copyCursor = response.CopyPage.GetNextCursor()
	return response
}

// runOnLedGroups sends one request for each of kinds, for all groups that node leads.
func (r *burst) runOnLedGroups(node uint32, kinds ...proto.Message) {
	for _, kind := range kinds {
		var operations []*rpc.Operation
		for number := node; number < r.neighborhoodCount; number += burstFogNodeCount {
			operations = append(operations, centertest.NewOperation(number, kind))
		}
		for _, result := range r.sendRequest(node, operations).Results {
			centertest.RequireOK(result)
		}
	}
}

func (r *burst) measureIntervals(b *testing.B) {
	random, included := rand.New(rand.NewPCG(1, 2)), schemetest.NewSlotRange(0, burstIncludedCount)
	apiClient := r.newAPIClient(0)
	info := schemetest.Must(apiClient.GetInfo(b.Context()))
	interval, cursor := r.Deployment.Timing.IntervalAt(info.Now), info.FeedCursor
	var latencies []time.Duration
	var cpuTime time.Duration
	for b.Loop() {
		b.StopTimer()
		readings, expectedWh := make([]int64, burstMeterCount), int64(0)
		for slot := range included.All() {
			readings[slot] = random.Int64N(8000) - 2000
			expectedWh += readings[slot]
		}
		aggregate := r.meters.CombineReports(r.meters.EncryptReadings(interval, readings), included)
		freeze := &rpc.Freeze{
			Fence: 1, Interval: interval, Epoch: 1, Included: included, Aggregate: aggregate,
		}
		publish := &rpc.Publish{
			Interval: interval, Unmasked: schemetest.Must(r.meters.Unmask(interval, aggregate,
				r.meters.CollectResponses(interval, included))),
		}
		r.setClock(interval, 0)
		time.Sleep(collectionDuration)
		r.setClock(interval, r.Deployment.Timing.Cutoff)
		b.StartTimer()

		start, startCPUTime, observed := time.Now(), readCPUTime(), make(map[string]bool)
		var senders sync.WaitGroup
		senders.Go(func() { runOnFogNodes(func(node uint32) { r.runOnLedGroups(node, freeze, publish) }) })
		for batch, err := range apiClient.FollowFeed(b.Context(), client.FeedOptions{Cursor: cursor}) {
			for _, total := range schemetest.Must(batch, err).Totals {
				if total.Interval != interval || *total.TotalWh != expectedWh || observed[total.Neighborhood] {
					b.Fatalf("feed has %+v, expected %d Wh once for interval %d", total, expectedWh, interval)
				}
				observed[total.Neighborhood], latencies = true, append(latencies, time.Since(start))
			}
			if cursor = batch.Cursor; len(observed) == int(r.neighborhoodCount) {
				break
			}
		}
		senders.Wait()
		cpuTime += readCPUTime() - startCPUTime
		interval++
	}
	slices.Sort(latencies)
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(latencies[len(latencies)/2].Milliseconds()), "p50-ms")
	b.ReportMetric(float64(latencies[len(latencies)-1].Milliseconds()), "max-ms")
	b.ReportMetric(float64(cpuTime.Microseconds())/float64(len(latencies)), "cpu-µs/total")
	b.ReportMetric(float64(memory.HeapAlloc)/clusterSize/1e6, "live-MB/node")
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	schemetest.Must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
