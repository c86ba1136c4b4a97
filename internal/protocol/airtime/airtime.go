// Package airtime estimates how long the datagrams of a mesh occupy its radio
// channel. It models neither hops nor collisions.
package airtime

import (
	"fmt"
	"math"
	"math/bits"
	"time"

	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

const (
	// The UDP payloads of the elgamal scheme. A share exchange is two datagrams.
	reportSize        = 57
	requestSize       = 27
	shareExchangeSize = 126
	// exchangesPerNeighborhood is the threshold of a full committee, and some spares.
	exchangesPerNeighborhood = 55
	// retryFactor allows for lost datagrams, dark meters and one failover. It matches
	// the lowest passing rates in docs/performance.md.
	retryFactor = 1.6
	// contentionFactor keeps unrequested datagrams to a third of the channel.
	contentionFactor = 3
	// maxContentionWindowLog2 keeps the window, in milliseconds, within a route's 32 bits.
	maxContentionWindowLog2 = 31
)

func computeSeconds(radio *rpc.Radio, datagramCount, payloadBytes int) float64 {
	if radio.GetBitsPerSecond() == 0 {
		return 0
	}
	return 8 * float64(payloadBytes+datagramCount*int(radio.FrameOverheadBytes)) / float64(radio.BitsPerSecond)
}

// ComputeContentionWindow returns roster.Link.ContentionWindow. It is a power of two
// milliseconds, so that few changes of meterCount change the mesh's routes.
func ComputeContentionWindow(radio *rpc.Radio, meterCount int) time.Duration {
	if radio.GetBitsPerSecond() == 0 {
		return 0
	}
	milliseconds := math.Ceil(1000 * contentionFactor * computeSeconds(radio, meterCount, meterCount*reportSize))
	return time.Millisecond << min(bits.Len64(uint64(max(milliseconds, 1))-1), maxContentionWindowLog2)
}

// EstimateCollectionTime returns the time after the close that a mesh needs for all
// its totals with the elgamal scheme, or 0 if its radio is not a bottleneck.
func EstimateCollectionTime(mesh *rpc.MeshStatus) time.Duration {
	radio, meterCount := mesh.Mesh.GetRadio(), int(mesh.MeterCount)
	exchangeCount := min(exchangesPerNeighborhood*int(mesh.NeighborhoodCount), meterCount)
	seconds := computeSeconds(radio, meterCount, meterCount*reportSize) +
		computeSeconds(radio, 2*exchangeCount, exchangeCount*shareExchangeSize)
	if radio.GetMulticastGroup() == "" {
		seconds += computeSeconds(radio, meterCount, meterCount*requestSize)
	}
	return time.Duration(retryFactor * seconds * float64(time.Second)).Round(100 * time.Millisecond)
}

// DescribeOverload says why mesh cannot meet its deadline, or returns "" if it can.
// timing is that of the deployment file.
func DescribeOverload(mesh *rpc.MeshStatus, timing deployment.Timing) string {
	required, deadline := EstimateCollectionTime(mesh), mesh.Mesh.ApplyTiming(timing).Deadline
	// A mesh that needs more than an interval falls further behind in each one.
	limit, limitName := deadline, "deadline"
	if timing.Interval < deadline {
		limit, limitName = timing.Interval, "interval"
	}
	if required <= limit {
		return ""
	}
	kbps := float64(mesh.Mesh.Radio.BitsPerSecond) / 1000
	return fmt.Sprintf("%d meters need about %s at %v kbit/s, but the %s is %s, which needs %.0f kbit/s",
		mesh.MeterCount, required, kbps, limitName, limit, math.Ceil(kbps*required.Seconds()/limit.Seconds()))
}
