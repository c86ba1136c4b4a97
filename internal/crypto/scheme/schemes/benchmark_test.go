package schemes_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/schemes"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/sim/accelerator"
)

// BenchmarkScheme times each operation for 500 meters, of which 8% are missing.
func BenchmarkScheme(b *testing.B) {
	schemetest.RunForEachScheme(b, func(b *testing.B, id scheme.ID) {
		r := newRound(b, id, 500, 460)
		benchmarkMeter(b, r)
		benchmarkFog(b, r)
		benchmarkCenter(b, r)
	})
}

// benchmarkResult times operation, and checks each of its results.
func benchmarkResult(b *testing.B, name string, expected []byte, operation func() ([]byte, error)) {
	b.Run(name, func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			if result, err := operation(); err != nil || !bytes.Equal(result, expected) {
				b.Fatalf("result differs from the expected one, error %v", err)
			}
		}
	})
}

func benchmarkMeter(b *testing.B, r *round) {
	meter, params := r.Meters[0], r.Params
	params.Accelerator = new(accelerator.Neighborhood)
	accelerated := schemetest.Must(schemes.NewEpoch(params))
	encrypt := func(epoch scheme.Epoch) ([]byte, error) {
		return epoch.Encrypt(rand.NewChaCha8([32]byte{}), meter.State, testInterval, 1234)
	}
	for _, step := range []struct {
		name      string
		expected  []byte
		operation func(scheme.Epoch) ([]byte, error)
	}{
		{"SetUpMeter", meter.State, func(epoch scheme.Epoch) ([]byte, error) {
			state, _, err := epoch.SetUpMeter(meter.Secrets)
			return state, err
		}},
		{"SetUpHolder", meter.HolderState, func(epoch scheme.Epoch) ([]byte, error) {
			return epoch.SetUpHolder(meter.Secrets, 0, r.Members, nil)
		}},
		{"Encrypt", schemetest.Must(encrypt(r.Epoch)), encrypt},
		{"Respond", r.responses[0].Value, func(epoch scheme.Epoch) ([]byte, error) {
			return epoch.Respond(meter.HolderState, testInterval, r.included)
		}},
	} {
		// A lone meter has no tables, and simulated meters share an accelerator's.
		benchmarkResult(b, step.name+"/lone", step.expected, func() ([]byte, error) {
			return step.operation(schemetest.Must(schemes.NewEpoch(r.Params)))
		})
		benchmarkResult(b, step.name+"/shared", step.expected, func() ([]byte, error) {
			return step.operation(accelerated)
		})
	}
}

func benchmarkFog(b *testing.B, r *round) {
	benchmarkResult(b, "Add/460", r.aggregate, func() ([]byte, error) {
		return r.CombineReports(r.reports, r.included), nil
	})
	random := rand.New(rand.NewPCG(3, 3))
	for _, selection := range []struct {
		name      string
		responses []scheme.Response
	}{{"44of49", slices.Clone(r.responses[:49])}, {"44of64", slices.Clone(r.responses)}} {
		shuffleResponses(random, selection.responses)
		benchmarkResult(b, "Unmask/"+selection.name, r.unmasked, func() ([]byte, error) {
			return r.Unmask(testInterval, r.aggregate, selection.responses[:r.Params.Threshold+1])
		})
	}
	corrupted := r.corruptResponses(r.responses, 61, 63)
	b.Run("FindFaultyHolders", func(b *testing.B) {
		for b.Loop() {
			if faulty, err := r.FindFaultyHolders(testInterval, r.aggregate, corrupted); !slices.Equal(faulty,
				[]int{61, 63}) {
				b.Fatalf("faulty holders = %v, %v", faulty, err)
			}
		}
	})
}

func benchmarkCenter(b *testing.B, r *round) {
	for _, hint := range []struct {
		name    string
		errorWh int64
	}{{"1e4", 1e4}, {"1e6", 1e6}, {"1e8", 1e8}, {"3e9", 3e9}} {
		b.Run("Decrypt/hint_error_"+hint.name, func(b *testing.B) {
			for b.Loop() {
				if total, err := r.Decrypt(testInterval, r.included, r.unmasked, r.total-hint.errorWh); err != nil ||
					total != r.total {
					b.Fatalf("total = %d, %v, expected %d", total, err, r.total)
				}
			}
		})
	}
	b.Run("Decrypt/undecodable", func(b *testing.B) {
		for b.Loop() {
			_, err := r.Decrypt(testInterval+1, r.included, r.unmasked, r.total)
			if !errors.Is(err, scheme.ErrUndecodable) {
				b.Fatalf("Decrypt returned %v, expected ErrUndecodable", err)
			}
		}
	})
}
