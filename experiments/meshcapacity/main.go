// Command meshcapacity measures how many reports one border router of the multi-hop model can
// receive, singly and in bundles. journal/link-models.md has the results.
package main

import (
	"fmt"
	"math/rand/v2"
	"time"

	"fogsum.example/fogsum/internal/sim/events"
	"fogsum.example/fogsum/internal/sim/multihop"
)

const (
	meterCount, seedCount   = 2000, 3
	reportSize, requestSize = 57, 27
	loadDuration            = 2 * time.Minute
	// Saturation is the highest load of which this fraction arrives.
	minDeliveredFraction = 0.98
)

// workload is evenly spaced datagrams from random meters of one quarter after another.
type workload struct {
	name          string
	reportCount   int
	isRequested   bool
	isInterleaved bool
	// isFirstHop restricts the senders to the border router's children, as with relays.
	isFirstHop bool
}

func (w workload) newMesh(kbps int, seed uint64) (*multihop.Mesh, *events.Loop) {
	loop := &events.Loop{}
	config := multihop.Config{MeterCount: meterCount, BitsPerSecond: 1000 * kbps, IsInterleaved: w.isInterleaved}
	return multihop.New(config, loop, seed), loop
}

// measureGoodput returns the datagrams per second that arrive, of the rate that is offered.
func (w workload) measureGoodput(kbps int, rate float64) float64 {
	count, deliveredCount := int(loadDuration.Seconds()*rate), 0
	for seed := range uint64(seedCount) {
		mesh, loop := w.newMesh(kbps, seed)
		random := rand.New(rand.NewPCG(seed, 0))
		for index := range count {
			drawMeter := func() int { return 1 + 4*index/count*meterCount/4 + random.IntN(meterCount/4) }
			meter := drawMeter()
			for w.isFirstHop && mesh.GetParent(meter) != multihop.Root {
				meter = drawMeter()
			}
			send := func() { mesh.SendUp(meter, w.reportCount*reportSize, func() { deliveredCount++ }) }
			loop.ScheduleAt(loadDuration*time.Duration(index)/time.Duration(count), func() {
				if w.isRequested {
					mesh.SendDown(meter, requestSize, send)
				} else {
					send()
				}
			})
		}
		loop.RunUntil(loadDuration + time.Second)
	}
	return rate * float64(deliveredCount) / float64(seedCount*count)
}

func (w workload) printSaturation(kbps int) {
	mesh, _ := w.newMesh(kbps, 0)
	roofline := mesh.ComputeRoofline(w.reportCount * reportSize)
	if w.isRequested {
		roofline = 1 / (1/roofline + 1/mesh.ComputeRoofline(requestSize))
	}
	rate, step := roofline/10, roofline/50
	for w.measureGoodput(kbps, rate+step) >= minDeliveredFraction*(rate+step) {
		rate += step
	}
	fmt.Printf("%-32s %4d %9.1f %11.1f %10.1f %13.1f\n", w.name, kbps, roofline, rate,
		rate*float64(w.reportCount), w.measureGoodput(kbps, 1.5*rate))
}

func main() {
	fmt.Println("datagrams per second             kbps  roofline  saturation  reports/s  at 1.5 times")
	for _, w := range []workload{
		{name: "unasked", reportCount: 1},
		{name: "unasked, interleaved", reportCount: 1, isInterleaved: true},
		{name: "requested", reportCount: 1, isRequested: true},
		{name: "requested, interleaved", reportCount: 1, isRequested: true, isInterleaved: true},
		{name: "bundles of 10", reportCount: 10, isRequested: true, isFirstHop: true},
		{name: "bundles of 10, interleaved", reportCount: 10, isRequested: true, isFirstHop: true, isInterleaved: true},
	} {
		for _, kbps := range []int{50, 150, 300} {
			w.printSaturation(kbps)
		}
	}
}
