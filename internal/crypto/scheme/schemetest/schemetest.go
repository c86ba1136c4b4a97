// Package schemetest runs every role of a scheme in one process, for tests,
// benchmarks and experiments. Its keys are deterministic and not secret.
package schemetest

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/paillier"
	"fogsum.example/fogsum/internal/crypto/scheme/schemes"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// IDs lists every scheme.
var IDs = []scheme.ID{scheme.Paillier, scheme.ElGamal}

// PaillierKeys returns a fixed public and private key.
var PaillierKeys = sync.OnceValues(func() (publicKey, privateKey []byte) {
	publicKey, privateKey, err := paillier.GenerateKey(rand.NewChaCha8([32]byte{}))
	if err != nil {
		panic(err) // ChaCha8.Read never fails.
	}
	return publicKey, privateKey
})

// Must returns value, and panics if err is not nil.
func Must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// RunForEachScheme runs a subtest or sub-benchmark for each scheme.
func RunForEachScheme[T interface{ Run(string, func(T)) bool }](parent T, run func(T, scheme.ID)) {
	for _, id := range IDs {
		parent.Run(id.String(), func(child T) { run(child, id) })
	}
}

// NewSlotRange returns the set of slots s with first <= s < end.
func NewSlotRange(first, end int) (set slotset.Set) {
	for slot := first; slot < end; slot++ {
		set.Add(slot)
	}
	return set
}

// Meter is one meter after key setup. HolderState is nil outside the committee.
type Meter struct {
	Secrets                     scheme.MeterSecrets
	State, Offsets, HolderState []byte
}

// Neighborhood is one epoch after key setup. The committee is the first slots.
type Neighborhood struct {
	scheme.Epoch
	scheme.Decrypter
	Params  scheme.Params
	Center  scheme.CenterSecrets
	Members []keys.Public
	Meters  []Meter

	tb     testing.TB
	random *rand.ChaCha8
}

// NewNeighborhood sets up meterCount meters, with a committee of at most
// committeeSize and a threshold of over two thirds of it.
func NewNeighborhood(tb testing.TB, id scheme.ID, meterCount, committeeSize int) *Neighborhood {
	tb.Helper()
	return newNeighborhood(tb, id, false, meterCount, committeeSize)
}

// NewReactiveNeighborhood is NewNeighborhood for an epoch with reactive energy.
func NewReactiveNeighborhood(tb testing.TB, meterCount, committeeSize int) *Neighborhood {
	tb.Helper()
	return newNeighborhood(tb, scheme.ElGamal, true, meterCount, committeeSize)
}

func newNeighborhood(tb testing.TB, id scheme.ID, hasReactive bool, meterCount, committeeSize int) *Neighborhood {
	tb.Helper()
	committeeSize = min(committeeSize, meterCount)
	context := sha256.Sum256(fmt.Append(nil, id, meterCount, committeeSize))
	n := &Neighborhood{tb: tb, random: rand.NewChaCha8(context), Meters: make([]Meter, meterCount)}
	n.Center.Scale = scheme.ScaleSeed(context[:])
	centerKey := Must(keys.Generate(n.random))
	for slot := range n.Meters {
		key := Must(keys.Generate(n.random))
		secret := Must(key.Agree(centerKey.Public()))
		n.Meters[slot].Secrets = scheme.MeterSecrets{Slot: slot, Key: key, Center: secret, Scale: n.Center.Scale}
		n.Members, n.Center.Meters = append(n.Members, key.Public()), append(n.Center.Meters, secret)
	}
	n.Params = scheme.Params{
		Scheme: id, Context: context, Threshold: 2*committeeSize/3 + 1, Committee: n.Members[:committeeSize],
		HasReactive: hasReactive,
	}
	if id == scheme.Paillier {
		n.Params.PaillierKey, n.Center.PaillierKey = PaillierKeys()
	}
	n.Epoch = Must(schemes.NewEpoch(n.Params))
	n.Decrypter = Must(n.NewDecrypter(n.Center))
	for slot := range n.Meters {
		n.SetUpSlot(slot)
	}
	return n
}

// UseAccelerator makes the meters compute the same bytes with accelerator.
func (n *Neighborhood) UseAccelerator(accelerator scheme.Accelerator) {
	n.Params.Accelerator = accelerator
	n.Epoch = Must(schemes.NewEpoch(n.Params))
}

// SetUpSlot runs the key setup of the meter in slot from its Secrets.
func (n *Neighborhood) SetUpSlot(slot int) {
	meter := &n.Meters[slot]
	var err error
	if meter.State, meter.Offsets, err = n.SetUpMeter(meter.Secrets); err != nil {
		n.tb.Fatalf("SetUpMeter for slot %d: %v", slot, err)
	}
	if slot < len(n.Params.Committee) {
		meter.HolderState = Must(n.SetUpHolder(meter.Secrets, slot, n.Members, nil))
	}
}

// EncryptReading returns the report of the meter in slot.
func (n *Neighborhood) EncryptReading(slot int, interval uint32, values ...int64) []byte {
	return Must(n.Encrypt(n.random, n.Meters[slot].State, interval, values...))
}

// EncryptReadings returns the reports for readings, by slot.
func (n *Neighborhood) EncryptReadings(interval uint32, readings []int64) [][]byte {
	reports := make([][]byte, len(readings))
	for slot, wh := range readings {
		reports[slot] = n.EncryptReading(slot, interval, wh)
	}
	return reports
}

// CommitReport returns the first answer of the meter in slot in a test of its report of wh.
func (n *Neighborhood) CommitReport(slot int, input scheme.DiagnosticInput, wh int64) (diagnostic, commitment []byte) {
	prover := n.NewProver(n.Meters[slot].Secrets.Key, input, wh)
	return Must(n.EncryptDiagnostic(n.random, n.Meters[slot].State, input, prover)), prover.Commit()
}

// OpenReport returns the second answer.
func (n *Neighborhood) OpenReport(slot int, challenge scheme.Challenge, wh int64) []byte {
	return n.NewProver(n.Meters[slot].Secrets.Key, challenge.ComputeInput(), wh).Open(challenge.ComputeFactor())
}

// CombineReports returns the aggregate of the included reports.
func (n *Neighborhood) CombineReports(reports [][]byte, included slotset.Set) []byte {
	aggregator := n.NewAggregator()
	for slot := range included.All() {
		if err := aggregator.Add(reports[slot], n.Meters[slot].Offsets); err != nil {
			n.tb.Fatalf("Add for slot %d: %v", slot, err)
		}
	}
	return aggregator.Bytes()
}

// CollectResponses returns every holder's response, by committee index.
func (n *Neighborhood) CollectResponses(interval uint32, included slotset.Set) []scheme.Response {
	responses := make([]scheme.Response, len(n.Params.Committee))
	for holder := range responses {
		responses[holder] = scheme.Response{
			Holder: holder, Value: Must(n.Respond(n.Meters[holder].HolderState, interval, included)),
		}
	}
	return responses
}

// RecoverTotal unmasks and decrypts aggregate.
func (n *Neighborhood) RecoverTotal(
	interval uint32, included slotset.Set, aggregate []byte, responses []scheme.Response,
) (int64, error) {
	unmasked, err := n.Unmask(interval, aggregate, responses)
	if err != nil {
		return 0, err
	}
	return n.Decrypt(interval, included, unmasked, 0)
}
