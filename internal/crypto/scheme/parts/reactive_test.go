package parts_test

import (
	"errors"
	"math/big"
	"reflect"
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/crypto/curve"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/parts"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

const reactiveInterval, reactiveMeterCount = 7, 15

// reactiveFixture has the reports of meters whose reading is 2^slot Wh and -3*slot varh.
type reactiveFixture struct {
	*schemetest.Neighborhood
	reports [][]byte
}

func newReactiveFixture(t *testing.T) *reactiveFixture {
	f := &reactiveFixture{Neighborhood: schemetest.NewReactiveNeighborhood(t, reactiveMeterCount, reactiveMeterCount)}
	for slot := range reactiveMeterCount {
		f.reports = append(f.reports, f.EncryptReading(slot, reactiveInterval, 1<<slot, int64(-3*slot)))
	}
	return f
}

func (f *reactiveFixture) collectResponses(sets ...slotset.Set) (responses []scheme.Response) {
	for holder, m := range f.Meters {
		value := schemetest.Must(parts.Respond(f.Epoch, m.HolderState, reactiveInterval, sets))
		responses = append(responses, scheme.Response{Holder: holder, Value: value})
	}
	return responses
}

func (f *reactiveFixture) combineParts(sets []slotset.Set) (aggregate []byte) {
	for _, set := range sets {
		aggregate = append(aggregate, f.CombineReports(f.reports, set)...)
	}
	return aggregate
}

func (f *reactiveFixture) recoverSums(sets []slotset.Set, responses []scheme.Response) (parts.Sums, error) {
	epoch := parts.Epoch{Epoch: f.Epoch, PartCount: len(sets)}
	unmasked, err := epoch.Unmask(reactiveInterval, f.combineParts(sets), responses)
	if err != nil {
		return parts.Sums{}, err
	}
	return parts.Decrypt(f.Decrypter, reactiveInterval, slotset.Unite(sets...), sets, unmasked, 0)
}

func TestReactiveSumCoversTheUnionInEveryLayout(t *testing.T) {
	f, included := newReactiveFixture(t), slotset.New(0, 1, 3, 4)
	labelled := []slotset.Set{slotset.New(0, 3), slotset.New(1, 4)}
	for name, test := range map[string]struct {
		sets, answeredSets []slotset.Set
		expectedWh         []int64
	}{
		"no labels": {[]slotset.Set{included}, []slotset.Set{included}, []int64{27}},
		"per label": {labelled, labelled, []int64{9, 18}},
		"merged":    {labelled, []slotset.Set{included}, []int64{27}},
	} {
		responses := f.collectResponses(test.answeredSets...)
		expected := parts.Sums{Wh: test.expectedWh, Varh: -24}
		if sums, err := f.recoverSums(test.sets, responses); !reflect.DeepEqual(sums, expected) {
			t.Errorf("%s: sums are %v with error %v, expected %v", name, sums, err, expected)
		}
		// Holder 2 has only its reactive value wrong, and holder 9 omits it.
		reactiveOffset := len(responses[2].Value) - curve.PointSize
		copy(responses[2].Value[reactiveOffset:], responses[3].Value[reactiveOffset:])
		responses[9].Value = responses[9].Value[:reactiveOffset]
		epoch := parts.Epoch{Epoch: f.Epoch, PartCount: len(test.sets)}
		faulty, err := epoch.FindFaultyHolders(reactiveInterval, f.combineParts(test.sets), responses)
		if !slices.Equal(faulty, []int{2, 9}) {
			t.Errorf("%s: faulty holders are %v with error %v, expected 2 and 9", name, faulty, err)
		}
	}
}

func TestAlteredReactivePointYieldsNoSum(t *testing.T) {
	sets := []slotset.Set{slotset.New(0, 1, 3, 4)}
	for name, alter := range map[string]func(f *reactiveFixture, active, reactive []byte) []byte{
		"swapped":  func(_ *reactiveFixture, active, reactive []byte) []byte { return slices.Concat(reactive, active) },
		"repeated": func(_ *reactiveFixture, active, _ []byte) []byte { return slices.Concat(active, active) },
		"replayed": func(f *reactiveFixture, active, _ []byte) []byte {
			return slices.Concat(active, f.EncryptReading(1, reactiveInterval-1, 2, -3)[curve.PointSize:])
		},
	} {
		f := newReactiveFixture(t)
		f.reports[1] = alter(f, f.reports[1][:curve.PointSize], f.reports[1][curve.PointSize:])
		if sums, err := f.recoverSums(sets, f.collectResponses(sets...)); !errors.Is(err, scheme.ErrUndecodable) {
			t.Errorf("%s: sums are %v with error %v, expected ErrUndecodable", name, sums, err)
		}
	}
}

func TestReportHasEveryQuantityOfItsEpoch(t *testing.T) {
	reactive, plain := newReactiveFixture(t), schemetest.NewNeighborhood(t, scheme.ElGamal, 5, 5)
	if report, err := reactive.Encrypt(nil, reactive.Meters[0].State, 1, 5); err == nil {
		t.Errorf("a reading without varh gives the report %x", report)
	}
	if report, err := reactive.Encrypt(nil, reactive.Meters[0].State, 1, 5, scheme.MaxReadingWh+1); err == nil {
		t.Errorf("varh out of range gives the report %x", report)
	}
	if report, err := plain.Encrypt(nil, plain.Meters[0].State, 1, 5, 5); err == nil {
		t.Errorf("an epoch without reactive energy gives the report %x for two values", report)
	}
	if reactive.NewAggregator().Add(reactive.reports[0][:curve.PointSize], reactive.Meters[0].Offsets) == nil {
		t.Error("the aggregator takes a report with one point")
	}
}

// passesTest runs a diagnosis of the report of slot, whose meter proves values.
func (f *reactiveFixture) passesTest(slot int, values ...int64) bool {
	challenge, slots := scheme.Challenge{Interval: reactiveInterval, Nonce: 99}, slotset.New(slot)
	sample := scheme.Sample{Slot: slot, Report: f.reports[slot], Offsets: f.Meters[slot].Offsets}
	var commitments, openings []byte
	for quantity, value := range values {
		input := challenge.ComputeInput()
		input.Quantity = scheme.Quantity(quantity)
		diagnostic, commitment := f.CommitReport(slot, input, value)
		sample.Diagnostic, commitments = append(sample.Diagnostic, diagnostic...), append(commitments, commitment...)
		prover := f.NewProver(f.Meters[slot].Secrets.Key, input, value)
		openings = append(openings, prover.Open(challenge.ComputeFactor())...)
	}
	sample.Opened = challenge.VerifyProofs(commitments, openings)
	diagnostic := f.NewDiagnostic(challenge)
	var responses []scheme.Response
	for holder, m := range f.Meters {
		value := schemetest.Must(diagnostic.Respond(m.HolderState, slots))
		responses = append(responses, scheme.Response{Holder: holder, Value: value})
	}
	unmasked := schemetest.Must(diagnostic.Unmask([]scheme.Sample{sample}, responses))
	return schemetest.Must(f.CheckDiagnostic(challenge, slots, unmasked))
}

func TestDiagnosisCoversBothQuantities(t *testing.T) {
	const slot, wh, varh, outOfRange = 3, 8, -9, 1 << 40
	for _, test := range []struct {
		addedWh, addedVarh int64
		isPassExpected     bool
	}{{0, 0, true}, {outOfRange, 0, false}, {0, outOfRange, false}, {outOfRange, -outOfRange, false}} {
		f := newReactiveFixture(t)
		addValue := func(point []byte, value int64) []byte {
			return schemetest.AddReading(&f.Params, f.Center.Scale, point, big.NewInt(value))
		}
		f.reports[slot] = slices.Concat(addValue(f.reports[slot][:curve.PointSize], test.addedWh),
			addValue(f.reports[slot][curve.PointSize:], test.addedVarh))
		if hasPassed := f.passesTest(slot, wh, varh); hasPassed != test.isPassExpected {
			t.Errorf("with %d Wh and %d varh added, passed is %t", test.addedWh, test.addedVarh, hasPassed)
		}
	}
}
