package main

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

// Without spares, one round suffices only if none of 2*threshold datagrams is lost.
func TestModelMatchesClosedForm(t *testing.T) {
	const sampleCount = 5000
	r, random := radio{loss: 0.01, delay: time.Second}, rand.New(rand.NewPCG(1, 1))
	var singleRoundFraction float64
	for range sampleCount {
		if r.simulateRecovery(random, 0) == (outcome{2 * time.Second, 1, threshold, threshold}) {
			singleRoundFraction += 1.0 / sampleCount
		}
	}
	if expected := math.Pow(1-r.loss, 2*threshold); math.Abs(singleRoundFraction-expected) > 0.025 {
		t.Errorf("fraction with one round = %.3f, expected %.3f", singleRoundFraction, expected)
	}
}
