// Package airtime estimates how long the datagrams of a mesh occupy its radio
// channel. It models neither hops nor collisions.
package airtime

import (
	"math"
	"math/bits"
	"time"

	"fogsum.example/fogsum/internal/protocol/rpc"
)

const (
	// reportSize is the UDP payload of an elgamal report.
	reportSize = 57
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
