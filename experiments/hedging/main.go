// Command hedging compares asking all share holders at once with asking the
// threshold plus a few spares, and the rest after a timeout. See journal/hedging.md.
package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"fogsum.example/fogsum/internal/crypto/curve"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
)

const (
	trialCount = 50_000
	meterCount = 500
)

var radios = []radio{
	{name: "lossless", delay: time.Millisecond, darkFraction: 0.08},
	{name: "2% loss", loss: 0.02, delay: 300 * time.Millisecond, jitter: 600 * time.Millisecond, darkFraction: 0.08},
	{
		name: "2% loss, 8% dark after reporting", loss: 0.02, delay: 300 * time.Millisecond,
		jitter: 600 * time.Millisecond, failedFraction: 0.08,
	},
	{name: "15% loss", loss: 0.15, delay: 300 * time.Millisecond, jitter: 600 * time.Millisecond, darkFraction: 0.08},
}

func main() {
	fmt.Println("| Radio | Spares | Mean bytes | Of report and ack bytes | Second round | p50 s | p99 s | p99.9 s |")
	fmt.Println("| --- | --- | --- | --- | --- | --- | --- | --- |")
	for _, r := range radios {
		for _, spareCount := range []int{0, 2, 4, 6, 8, 12, committeeSize - threshold} {
			printRow(r, spareCount)
		}
	}
}

func printRow(r radio, spareCount int) {
	random := rand.New(rand.NewPCG(1, 1))
	var included slotset.Set
	for _, slot := range random.Perm(meterCount)[int(r.darkFraction*meterCount):] {
		included.Add(slot)
	}
	point := make([]byte, curve.PointSize)
	requestSize := wire.Overhead + len(wire.ShareRequest{SlotCount: meterCount, Included: included}.Append(nil))
	responseSize := wire.Overhead + len(wire.ShareResponse{Value: point}.Append(nil))
	// The reference is the reports and acks without retries.
	reportBytes := included.Count() * (2*wire.Overhead +
		len(wire.Report{Payload: point}.Append(wire.Ack{}.Append(nil))))

	durations := make([]float64, trialCount)
	var meanBytes, secondRoundFraction float64
	for trial := range durations {
		result := r.simulateRecovery(random, spareCount)
		durations[trial] = result.duration.Seconds()
		meanBytes += float64(result.requestCount*requestSize+result.responseCount*responseSize) / trialCount
		secondRoundFraction += float64(min(result.roundCount-1, 1)) / trialCount
	}
	slices.Sort(durations)
	fmt.Printf("| %s | %d | %.0f | %.1f%% | %.2f%% | %.2f | %.2f | %.2f |\n",
		r.name, spareCount, meanBytes, 100*meanBytes/float64(reportBytes),
		100*secondRoundFraction, durations[trialCount/2], durations[trialCount*99/100], durations[trialCount*999/1000])
}
