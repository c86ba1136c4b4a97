// Command pairwise runs masks that cancel pairwise, with shares requested for
// each missing meter, and compares their recovery traffic with fogsum's. The
// design lost: see journal/pairwise-masks.md.
package main

import (
	"fmt"
	"log"
	"math/rand/v2"

	"fogsum.example/fogsum/internal/crypto/curve"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
)

const (
	meterCount    = 500
	committeeSize = 64
	intervalSize  = 4
	slotSize      = 2
)

// countExchangeBytes returns the UDP payload of one request for shareCount
// missing meters, and of its response.
func countExchangeBytes(shareCount int) int {
	return 2*(wire.Overhead+intervalSize) + shareCount*(slotSize+shareSize)
}

// countAggregateBytes returns the same for one of fogsum's holders, with elgamal.
func countAggregateBytes(includedSlots []int) int {
	var included slotset.Set
	for _, slot := range includedSlots {
		included.Add(slot)
	}
	bodies := wire.ShareRequest{SlotCount: meterCount, Included: included}.Append(nil)
	return 2*wire.Overhead + len(wire.ShareResponse{Value: make([]byte, curve.PointSize)}.Append(bodies))
}

func main() {
	source := rand.NewChaCha8([32]byte{})
	random, masks, readings := rand.New(source), deriveMasks(source, meterCount), make([]int64, meterCount)
	for slot := range readings {
		readings[slot] = random.Int64N(8000) - 2000
	}
	committee := newSketch(source, readings, masks, committeeSize)
	allPeers := newSketch(source, readings, masks, meterCount)

	fmt.Println("Recovery bytes for 500 meters: no loss, and exactly the threshold of holders is asked.")
	fmt.Println("| Missing | All peers hold | 64 hold | 64 hold, batched | fogsum |\n| --- | --- | --- | --- | --- |")
	for _, missingCount := range []int{0, 1, 5, 20, 40, 50} {
		slots := random.Perm(meterCount)
		var expected int64
		for _, slot := range slots[missingCount:] {
			expected += readings[slot]
		}
		for _, s := range []*sketch{committee, allPeers} {
			if total, _ := s.recoverTotal(slots[:missingCount]); total != expected {
				log.Fatalf("total is %d, expected %d", total, expected)
			}
		}
		fmt.Printf("| %d | %d | %d | %d | %d |\n", missingCount,
			allPeers.threshold*missingCount*countExchangeBytes(1),
			committee.threshold*missingCount*countExchangeBytes(1),
			committee.threshold*min(missingCount, 1)*countExchangeBytes(missingCount),
			committee.threshold*countAggregateBytes(slots[missingCount:]))
	}
}
