package main

// The steps that the parent has every fog node run. Each panics on a wrong answer.

import (
	"bytes"
	"context"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/crypto/centerlink"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/fog/centerclient"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// rolloutIntervalCount is the length of a firmware rollout, in which each meter states its capabilities.
const rolloutIntervalCount = 100

// findLedMesh returns the mesh whose primary the node is, or nil.
func (f *fogNode) findLedMesh() *rpc.MeshState {
	for _, state := range f.assignment.Meshes {
		if state.Mesh.Replicas[0] == f.number {
			return state
		}
	}
	return nil
}

// leadMesh asks until the assignment names the node. A registration that was abandoned during an
// overload may still be committed, upon which the node registers again.
func (f *fogNode) leadMesh(incarnations map[uint32]uint64) {
	for isLeading := false; !isLeading; {
		f.runStep(func() {
			state := f.findLedMesh()
			if isLeading = state == nil || f.isLeader(); isLeading || !f.client.IsRegistered() {
				return
			}
			lead := &rpc.Lead{Mesh: state.Mesh.Number, Fence: state.Fence}
			for _, node := range state.Mesh.Replicas {
				lead.Members = append(lead.Members, &rpc.Member{Node: node, Incarnation: incarnations[node]})
			}
			lead.Members[0].Incarnation = f.client.GetIncarnation()
			f.operations.Request(centerclient.Key{Kind: centerclient.Lead},
				func() *rpc.Operation { return centertest.NewOperation(0, lead) }, func(*rpc.Result) {})
		})
		if !isLeading {
			f.poll()
		}
	}
}

func (f *fogNode) isLeader() bool {
	members := f.findLedMesh().Members
	return len(members) > 0 && members[0].Node == f.number && members[0].Incarnation == f.client.GetIncarnation()
}

// fetchConfigs also backs up the meters' addresses, and sends the inventory of a node that has every copy.
func (f *fogNode) fetchConfigs() {
	request := rpc.NewPollRequest()
	f.awaitOperations(func() {
		f.led = nil
		request.CopyInventory = &rpc.CopyInventory{
			LatestInterval: f.copyPage.LatestInterval, Stored: map[uint32][]byte{},
		}
		for _, assigned := range f.assignment.Neighborhoods {
			number := assigned.Neighborhood
			intervalCount := rpc.CountInventoryIntervals(deployment.DefaultRetainedIntervals)
			request.CopyInventory.Stored[number] = slotset.NewFull(int(intervalCount))
			f.submit(number, &rpc.GetConfig{}, func(result *rpc.Result) {
				if f.checkConfig(number, result.Config); f.listReplicas(number)[0] == f.number {
					r := schemetest.Must(roster.Parse(result.Config.Epochs[0].Roster))
					f.led = append(f.led, newNeighborhood(f.fleet, r, f.keys.listSecrets(&r.Header)))
					f.backUpAddresses(number)
				}
			})
		}
	})
	response := f.pool.Exchange(context.Background(), request)
	for ; response == nil; response = f.pool.Exchange(context.Background(), request) {
		time.Sleep(time.Second)
	}
	if response.MissingCopies == nil || len(response.MissingCopies.Copies) > 0 {
		panic(fmt.Sprintf("fog node %d lacks the copies %v, expected none", f.number, response.MissingCopies))
	}
}

// checkConfig checks the header and the last grant of each epoch.
func (f *fogNode) checkConfig(number uint32, config *rpc.NeighborhoodConfig) {
	if len(config.Epochs) != f.EpochCount {
		panic(fmt.Sprintf("neighborhood %d has %d epochs, expected %d", number, len(config.Epochs), f.EpochCount))
	}
	for _, epoch := range config.Epochs {
		signed, _, err := roster.CutSignedHeader(epoch.Roster)
		slot, context := countMeters(number)-1, schemetest.Must(signed, err).ComputeContext(f.fleet.Deployment.ID)
		scale := schemetest.Must(centerlink.OpenGrant(f.keys.listSecrets(&signed.Header)[slot], context, slot,
			epoch.Grants[slot*centerlink.GrantSize:]))
		if signed.Neighborhood != number || scale != centerlink.DeriveScaleSeed(f.fleet.Secrets.Agreement, context) {
			panic(fmt.Sprintf("neighborhood %d has a wrong roster or grant in epoch %d", number, signed.Epoch))
		}
	}
}

func (f *fogNode) backUpAddresses(number uint32) {
	prefix := netip.MustParseAddr("2001:db8::").As16()
	for first := 0; first < countMeters(number); first += rpc.AddressBackupLength {
		backup := &rpc.AddressBackup{Epoch: 1, FirstSlot: uint32(first)}
		for slot := first; slot < min(first+rpc.AddressBackupLength, countMeters(number)); slot++ {
			copy(prefix[8:], f.keys.members[slot].Key[:])
			address := netip.AddrPortFrom(netip.AddrFrom16(prefix), 4059)
			backup.Addresses = append(backup.Addresses, schemetest.Must(address.MarshalBinary()))
		}
		f.submit(number, backup, nil)
	}
}

// collectInterval builds the operations of interval, and advances the firmware rollout.
func (f *fogNode) collectInterval(interval uint32) {
	var upgraded []uint32
	f.awaitOperations(func() {
		f.copyInterval, f.copies = interval, map[uint32]*rpc.OutcomeCopy{}
		for _, n := range f.led {
			if n.buildOperations(interval, f.findLedMesh().Fence); (n.number+interval)%rolloutIntervalCount != 0 {
				continue
			}
			upgraded = append(upgraded, n.number)
			for _, member := range f.keys.members[:countMeters(n.number)] {
				f.submit(n.number, &rpc.StoreCapabilities{
					MeterKey: member.Key[:], Capabilities: uint32(wire.CapabilityBase),
				}, nil)
			}
		}
	})
	for _, number := range upgraded {
		f.awaitOperations(func() {
			f.submit(number, &rpc.GetConfig{}, func(result *rpc.Result) { f.checkCapabilities(number, result.Config) })
		})
	}
}

// checkCapabilities repeats the read while it lacks a meter, because a center node may not have applied the writes.
func (f *fogNode) checkCapabilities(number uint32, config *rpc.NeighborhoodConfig) {
	f.checkConfig(number, config)
	stated := config.Epochs[0].Capabilities
	if len(stated) == 0 || slices.Contains(stated, 0) {
		f.submit(number, &rpc.GetConfig{}, func(result *rpc.Result) { f.checkCapabilities(number, result.Config) })
	} else if !slices.Equal(stated, slices.Repeat([]uint32{uint32(wire.CapabilityBase)}, countMeters(number))) {
		panic(fmt.Sprintf("neighborhood %d has the capabilities %v", number, stated))
	}
}

// publishInterval freezes each total, and publishes it as soon as it is frozen.
func (f *fogNode) publishInterval() {
	recordLatency := func(phase int, start time.Time) {
		f.counts.Latencies[phase] = append(f.counts.Latencies[phase], time.Since(start))
	}
	f.awaitOperations(func() {
		start := time.Now()
		f.silentSince, f.longestSilence = f.timer.Now, 0
		for _, n := range f.led {
			f.submit(n.number, n.freeze, func(result *rpc.Result) {
				recordLatency(phaseFreeze, start)
				n.checkFrozen(result.Frozen)
				frozenAt := time.Now()
				f.submit(n.number, n.publish, func(result *rpc.Result) {
					recordLatency(phasePublish, frozenAt)
					recordLatency(phaseSettled, start)
					if !result.State.IsSettled(n.publish.Interval) {
						panic(fmt.Sprintf("neighborhood %d has the state %v after its total", n.number, result.State))
					}
				})
			})
		}
	})
	f.runStep(func() { f.counts.Latencies[phaseSilence] = []time.Duration{f.longestSilence} })
}

// fetchCopies sends the mesh's measurement, and polls until the node has a copy of each of its totals.
func (f *fogNode) fetchCopies() {
	f.runStep(func() {
		if len(f.led) > 0 {
			f.client.AddMeasurement(&rpc.LinkMeasurement{
				Mesh: f.findLedMesh().Mesh.Number, Interval: f.copyInterval, Collectors: []*rpc.CollectorMeasurement{{
					Prefix: "2001:db8::/64", MeterCount: meanMeterCount, ReportsPerSecond: 100, CompletionMs: 35_000,
				}},
			})
		}
	})
	for start, isComplete := time.Now(), false; !isComplete; {
		if time.Since(start) > retryTimeout {
			panic(fmt.Sprintf("fog node %d lacks a copy after %v", f.number, retryTimeout))
		}
		f.runStep(func() { isComplete = len(f.copies) >= len(f.assignment.Neighborhoods) })
		if !isComplete {
			f.poll()
		}
	}
}

// checkCopies decrypts the copies of the interval.
func (f *fogNode) checkCopies() {
	f.runStep(func() {
		for number, sealed := range f.copies {
			record := schemetest.Must(ledger.ParseImportedRecord(schemetest.Must(f.service.OpenCopy(sealed))))
			if !slices.Contains(f.listReplicas(number), f.number) || record.Neighborhood != number ||
				record.TotalWh != computeTotalWh(number, f.copyInterval) ||
				!bytes.Equal(record.Slots, bytes.TrimRight(drawIncluded(number, 0), "\x00")) {
				panic(fmt.Sprintf("fog node %d has a wrong copy of neighborhood %d: %+v", f.number, number, record))
			}
		}
		f.copyInterval, f.copies = 0, nil
	})
}
