package main

// The key setup: each meter uploads its next epoch key and its capabilities through the leader of its mesh.

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/fog/centerclient"
	"fogsum.example/fogsum/internal/protocol/identity"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
)

const (
	// uploadRetryDelay is the time after which a meter repeats an upload that has no reply.
	uploadRetryDelay = 5 * time.Second
	uploadStepPeriod = 100 * time.Millisecond
	statusPollPeriod = 200 * time.Millisecond
)

// keySetup has the parameters of the steps of a key setup.
type keySetup struct {
	// Fraction of the meters upload, at uniform times within Duration. They give up at Timeout.
	Fraction          float64
	Duration, Timeout time.Duration
	// LocatesMeters adds the LocateMeter that precedes each meter's manifest after a rotation.
	LocatesMeters bool
}

type upload struct {
	neighborhood uint32
	slot         int
	key          *rpc.StoreEpochKey
	// startOffset is the time from the start of the key setup to the first attempt.
	startOffset time.Duration
	isStored    bool
}

// keyUploader stands in for the meters of the neighborhoods that a fog node leads. Its fields need the node's mutex.
type keyUploader struct {
	node         *fogNode
	uploads      []*upload
	pendingCount int
	// latencies has the time from the first attempt until the reply, for each stored key.
	latencies []time.Duration
	isExpired bool
}

func (f *fogNode) signUploads(setup keySetup) {
	u, random := &keyUploader{node: f}, rand.New(rand.NewPCG(uint64(f.number), 0))
	for _, n := range f.led {
		for slot, member := range f.keys.members[:countMeters(n.number)] {
			if random.Float64() >= setup.Fraction {
				continue
			}
			signed := identity.SignEpochKey(f.keys.identities()[slot], f.fleet.Deployment, n.number,
				uint16(f.EpochCount+1), member.EpochKey, keys.SignatureRandomness{})
			u.uploads = append(u.uploads, &upload{
				neighborhood: n.number, slot: slot, startOffset: time.Duration(random.Int64N(int64(setup.Duration))),
				key: &rpc.StoreEpochKey{MeterKey: member.Key[:], SignedKey: signed.Append(nil)},
			})
		}
	}
	f.uploader, u.pendingCount = u, len(u.uploads)
}

// sendUploads takes the meters' requests in steps, as a fog node reads its datagrams, until none is left.
func (u *keyUploader) sendUploads(setup keySetup) {
	slices.SortFunc(u.uploads, func(a, b *upload) int { return cmp.Compare(a.startOffset, b.startOffset) })
	start, startedCount, retryAt := time.Now(), 0, uploadRetryDelay
	for isFinished := false; !isFinished; time.Sleep(uploadStepPeriod) {
		u.node.runStep(func() {
			first, elapsed := startedCount, time.Since(start)
			if elapsed >= retryAt {
				first, retryAt = 0, elapsed+uploadRetryDelay
			}
			for startedCount < len(u.uploads) && u.uploads[startedCount].startOffset <= elapsed {
				startedCount++
			}
			u.isExpired = elapsed >= setup.Timeout
			isFinished = u.pendingCount == 0 || u.isExpired
			for _, pending := range u.uploads[first:startedCount] {
				if !pending.isStored && !isFinished {
					u.requestUpload(pending, start.Add(pending.startOffset), setup.LocatesMeters)
				}
			}
		})
	}
}

func (u *keyUploader) requestUpload(pending *upload, startTime time.Time, locatesMeter bool) {
	request := func(kind centerclient.Kind, operation proto.Message, handle func(*rpc.Result)) {
		key := centerclient.Key{Kind: kind, Subject: pending.neighborhood<<12 | uint32(pending.slot)}
		u.node.operations.Request(key, func() *rpc.Operation {
			return centertest.NewOperation(pending.neighborhood, operation)
		}, handle)
	}
	if locatesMeter {
		request(centerclient.LocateMeter, &rpc.LocateMeter{MeterKey: pending.key.MeterKey}, func(*rpc.Result) {})
	}
	request(centerclient.StoreCapabilities,
		&rpc.StoreCapabilities{MeterKey: pending.key.MeterKey, Capabilities: uint32(wire.CapabilityBase)},
		func(result *rpc.Result) { centertest.RequireOK(result) })
	request(centerclient.StoreEpochKey, pending.key, func(result *rpc.Result) {
		if centertest.RequireOK(result); !u.isExpired {
			pending.isStored, u.latencies = true, append(u.latencies, time.Since(startTime))
			u.pendingCount--
		}
	})
}

func (u *keyUploader) awaitUploads() {
	u.node.waitUntil(func() bool { return u.pendingCount == 0 || u.isExpired })
	u.node.runStep(func() {
		u.node.counts.UploadLatencies, u.node.counts.UploadCount = u.latencies, len(u.uploads)
	})
}

// checkUploads panics unless the configs list each key whose upload has succeeded. The nodes must be idle.
func (u *keyUploader) checkUploads() {
	f := u.node
	f.awaitOperations(func() {
		for _, n := range f.led {
			f.submit(n.number, &rpc.GetConfig{}, func(result *rpc.Result) {
				stored := slotset.Set(result.Config.Epochs[f.EpochCount-1].NextKeySlots)
				for _, sent := range u.uploads {
					if sent.neighborhood == n.number && sent.isStored && !stored.Contains(sent.slot) {
						panic(fmt.Sprintf("neighborhood %d lacks the stored key of slot %d", n.number, sent.slot))
					}
				}
			})
		}
	})
}

// measureKeySetup also publishes an interval halfway through, and polls the status.
func (f *fleet) measureKeySetup(ctx context.Context) {
	c := f.cluster
	setup := keySetup{*keySetupFraction, *keySetupDuration, *keySetupTimeout, *locatesMeters}
	f.measurePhase("sign the epoch keys", func() {
		c.runFogStep(driverRequest{Step: stepSignUploads, KeySetup: setup})
	})
	if *publishesInKeySetup {
		c.runFogStep(driverRequest{Step: stepCollect, Interval: f.nextInterval})
	}
	firstIndex, start, finishUsage := c.nodes[0].waitUntilReady(ctx).AppliedIndex, time.Now(), c.startUsage(ctx)
	stopPolling := c.startStatusPolls(ctx)
	var counts fogCounts
	c.profileNodes("keysetup", func() {
		c.runFogStep(driverRequest{Step: stepStartUploads, KeySetup: setup})
		if *publishesInKeySetup {
			time.Sleep(setup.Duration / 2)
			result := f.publishCollected(ctx, c.nodes[0], nil, func(_ string, run func()) { run() })
			fmt.Println("burst during the key setup:", result)
			counts.add(result.fogCounts)
		}
		counts.add(c.runFogStep(driverRequest{Step: stepAwaitUploads}).fogCounts)
	})
	duration, statusLatencies, usage := time.Since(start), stopPolling(), finishUsage()
	status := c.nodes[0].waitUntilReady(ctx)
	fmt.Printf("key setup: %d of %d keys stored in %.1f s (%.0f a second), %d log entries, %d failed exchanges, "+
		"%d fog nodes without the center, CPU %v per key\n  upload: %s\n  status: %s\n",
		len(counts.UploadLatencies), counts.UploadCount, duration.Seconds(),
		float64(len(counts.UploadLatencies))/duration.Seconds(), status.AppliedIndex-firstIndex,
		counts.FailedExchangeCount, counts.UnreachableCount,
		usage.sumNodeCPUTime()/time.Duration(max(len(counts.UploadLatencies), 1)),
		formatQuantiles(counts.UploadLatencies), formatQuantiles(statusLatencies))
	if *printsPhases {
		fmt.Println(usage)
	}
	f.waitUntilApplied(ctx)
	c.runFogStep(driverRequest{Step: stepCheckUploads})
}

// waitUntilApplied returns once each node has applied what any had at the call.
func (f *fleet) waitUntilApplied(ctx context.Context) {
	var index uint64
	for _, n := range f.cluster.nodes {
		index = max(index, n.waitUntilReady(ctx).AppliedIndex)
	}
	for _, n := range f.cluster.nodes {
		n.waitForStatus(ctx, func(status *rpc.GetStatusResponse) bool { return status.AppliedIndex >= index })
	}
}

// startStatusPolls starts -status-pollers clients for each node. stop returns the latencies of their calls.
func (c *cluster) startStatusPolls(ctx context.Context) (stop func() []time.Duration) {
	var pollers sync.WaitGroup
	stopped, latencies := make(chan struct{}), make([][]time.Duration, *statusPollerCount*len(c.nodes))
	for index := range latencies {
		pollers.Go(func() {
			for {
				start := time.Now()
				c.nodes[index%len(c.nodes)].waitForStatus(ctx, func(*rpc.GetStatusResponse) bool { return true })
				latencies[index] = append(latencies[index], time.Since(start))
				select {
				case <-stopped:
					return
				case <-time.After(statusPollPeriod):
				}
			}
		})
	}
	return func() []time.Duration {
		close(stopped)
		pollers.Wait()
		return slices.Concat(latencies...)
	}
}

func formatQuantiles(samples []time.Duration) string {
	if len(samples) == 0 {
		return "no samples"
	}
	slices.SortFunc(samples, cmp.Compare)
	return fmt.Sprintf("p50 %.2f s, p90 %.2f s, last %.2f s", samples[len(samples)/2].Seconds(),
		samples[len(samples)*9/10].Seconds(), samples[len(samples)-1].Seconds())
}
