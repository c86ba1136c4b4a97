package simtest

import (
	"encoding/binary"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"testing"

	"filippo.io/edwards25519"

	"fogsum.example/fogsum/internal/center/ledger"
	"fogsum.example/fogsum/internal/crypto/curve"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/schemes"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/outcome"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/wire"
	"fogsum.example/fogsum/meter"
)

const faultyRunMeterCount = 10

// newFaultyRun returns a simulation in which the caller makes a participant
// misbehave in firstInterval.
func newFaultyRun(id scheme.ID, meterCount int) *simulation {
	plan := NewFaultFreePlan(1)
	plan.Scheme, plan.Timing, plan.MeterCounts, plan.IntervalCount = id, shortTiming, []int{meterCount}, 1
	return newTestSimulation(plan)
}

// finishFaultyRun returns the outcome of firstInterval. Every published total has
// been checked for exactness, and the next interval must be unaffected.
func finishFaultyRun(t *testing.T, s *simulation) *ledger.Record {
	t.Helper()
	requireNoViolation(t, s)
	if next := s.history.totals[totalID{0, firstInterval + 1}].record; next.Status != outcome.Published ||
		len(next.FaultyHolders) > 0 {
		t.Errorf("the next interval is %s with faulty holders %v, expected published with none",
			next.Status, next.FaultyHolders)
	}
	return s.history.totals[totalID{0, firstInterval}].record
}

func expectUndecodable(t *testing.T, record *ledger.Record) {
	t.Helper()
	if record.Status != outcome.Withheld || record.Reason != outcome.ReasonUndecodable {
		t.Errorf("the outcome is %s (%s), expected withheld (undecodable)", record.Status, record.Reason)
	}
}

// rewriteBodies lets rewrite modify each body that a meter sends, under a valid tag. It
// gets each of the meter's own reports in an answer as a body of TypeReport.
func rewriteBodies(s *simulation, rewrite func(header wire.Header, body []byte)) {
	s.network.interceptDatagram = func(m *meterNode, datagram *meter.Datagram) {
		untagged := slices.Clone(wire.StripTag(datagram.Data))
		header, body, err := wire.ParseHeader(untagged)
		requireNoError(err)
		if rewrite(header, body); header.Type == wire.TypeAnswer {
			header.Type = wire.TypeReport
			for _, report := range s.parseAnswer(header, body).Reports {
				rewritten := report.Append(nil)
				rewrite(header, rewritten)
				copy(report.Payload, requireValue(wire.ParseReport(rewritten)).Payload)
			}
		}
		datagram.Data = s.appendLinkTag(untagged, m, datagram.Node)
	}
}

// appendLinkTag authenticates a datagram from m to a fog node.
func (s *simulation) appendLinkTag(untagged []byte, m *meterNode, node uint32) []byte {
	fogKey := s.fogs[node].key.Public()
	linkKey := wire.DeriveLinkKey(requireValue(m.key.Agree(fogKey)), s.deployment.ID, m.key.Public(), fogKey)
	return wire.AppendTag(untagged, &linkKey)
}

// faultyFog has what the leading fog node has for firstInterval.
type faultyFog struct {
	*simulation
	reports, offsets [faultyRunMeterCount][]byte
}

func (f *faultyFog) storeBody(header wire.Header, body []byte) {
	if header.Type == wire.TypeOffsets {
		f.offsets[header.Slot] = requireValue(wire.ParseOffsets(body)).Payload
	} else if report, err := wire.ParseReport(body); header.Type == wire.TypeReport && err == nil &&
		report.Interval == firstInterval {
		f.reports[header.Slot] = report.Payload
	}
}

func (f *faultyFog) aggregateSlots(slots ...int) []byte {
	aggregator := requireValue(
		schemes.NewEpoch(f.operator.neighborhoods[0].roster.SchemeParams(f.deployment))).NewAggregator()
	for _, slot := range slots {
		requireNoError(aggregator.Add(f.reports[slot], f.offsets[slot]))
	}
	return aggregator.Bytes()
}

func newScalar(value int64) *edwards25519.Scalar {
	var encoded [32]byte
	binary.LittleEndian.PutUint64(encoded[:], uint64(max(value, -value)))
	scalar := requireValue(edwards25519.NewScalar().SetCanonicalBytes(encoded[:]))
	if value < 0 {
		scalar.Negate(scalar)
	}
	return scalar
}

// transformCiphertext homomorphically turns the plaintext x of the ciphertext at
// the start of data into factor*x + addend.
func (f *faultyFog) transformCiphertext(data []byte, factor, addend int64) {
	if f.Scheme == scheme.ElGamal {
		point := requireValue(new(edwards25519.Point).SetBytes(data[:32]))
		copy(data, new(edwards25519.Point).VarTimeDoubleScalarBaseMult(newScalar(factor), point,
			newScalar(addend)).Bytes())
		return
	}
	// The encoding is unit || exponent, for the ciphertext unit * (1+N)^exponent.
	n, size := new(big.Int).SetBytes(f.deployment.CenterPaillierKey), len(f.deployment.CenterPaillierKey)
	unit, exponent := new(big.Int).SetBytes(data[:size]), new(big.Int).SetBytes(data[size:2*size])
	carry, _ := new(big.Int).QuoRem(new(big.Int).Exp(unit, big.NewInt(factor), new(big.Int).Mul(n, n)), n, unit)
	carry.Mul(carry, new(big.Int).ModInverse(unit, n))
	exponent.Mul(exponent, big.NewInt(factor)).Add(exponent, carry).Add(exponent, big.NewInt(addend))
	unit.FillBytes(data[:size])
	exponent.Mod(exponent, n).FillBytes(data[size : 2*size])
}

func TestFaultyFogNodeNeverGetsAWrongTotalPublished(t *testing.T) {
	for name, test := range map[string]struct {
		alterFreeze func(*faultyFog, *rpc.Freeze)
		// factor and addend apply to the unmasked ciphertext.
		factor, addend int64
	}{
		"control: the alterations cancel": {func(f *faultyFog, r *rpc.Freeze) {
			r.Aggregate = f.aggregateSlots(9, 8, 7, 6, 5, 4, 3, 2, 1, 0)
			f.transformCiphertext(r.Aggregate, -1, 0)
			f.transformCiphertext(r.Aggregate, -1, 7)
		}, 1, -7},

		"drops a report": {func(f *faultyFog, r *rpc.Freeze) {
			r.Aggregate = f.aggregateSlots(0, 1, 2, 3, 4, 5, 6, 7, 8)
		}, 1, 0},
		"duplicates a report": {func(f *faultyFog, r *rpc.Freeze) {
			r.Aggregate = f.aggregateSlots(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 9)
		}, 1, 0},
		"substitutes a report": {func(f *faultyFog, r *rpc.Freeze) {
			r.Aggregate = f.aggregateSlots(0, 1, 2, 3, 4, 5, 6, 7, 8, 8)
		}, 1, 0},
		"omits a meter from the list": {func(_ *faultyFog, r *rpc.Freeze) {
			r.Included = schemetest.NewSlotRange(0, 9)
		}, 1, 0},
		"scales the masked aggregate": {func(f *faultyFog, r *rpc.Freeze) {
			f.transformCiphertext(r.Aggregate, 2, 0)
		}, 1, 0},
		"shifts the masked aggregate": {func(f *faultyFog, r *rpc.Freeze) {
			f.transformCiphertext(r.Aggregate, 1, 1)
		}, 1, 0},
		"doubles the unmasked total":  {nil, 2, 0},
		"negates the unmasked total":  {nil, -1, 0},
		"zeroes the unmasked total":   {nil, 0, 0},
		"shifts the unmasked total":   {nil, 1, 1000},
		"encrypts a total of its own": {nil, 0, 1000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			schemetest.RunForEachScheme(t, func(t *testing.T, id scheme.ID) {
				f := &faultyFog{simulation: newFaultyRun(id, faultyRunMeterCount)}
				rewriteBodies(f.simulation, f.storeBody)
				f.network.interceptExchange = func(request *rpc.ExchangeRequest) {
					for _, operation := range request.Operations {
						if freeze := operation.GetFreeze(); freeze.GetInterval() == firstInterval &&
							test.alterFreeze != nil {
							test.alterFreeze(f, freeze)
						} else if publish := operation.GetPublish(); publish.GetInterval() == firstInterval &&
							len(publish.Unmasked) > 0 {
							f.transformCiphertext(publish.Unmasked, test.factor, test.addend)
						}
					}
				}
				if record := finishFaultyRun(t, f.simulation); !strings.HasPrefix(name, "control") {
					expectUndecodable(t, record)
				} else if record.Status != outcome.Published {
					t.Errorf("the outcome is %s (%s), expected published", record.Status, record.Reason)
				}
			})
		})
	}
}

// corruptValue replaces a ciphertext or a share by a wrong one. Of several points, it replaces the last.
func corruptValue(id scheme.ID, value []byte, isWellFormed bool) {
	switch {
	case isWellFormed && id == scheme.ElGamal:
		value = value[len(value)-curve.PointSize:]
		point := requireValue(new(edwards25519.Point).SetBytes(value))
		copy(value, point.Add(point, point).Bytes())
	case isWellFormed:
		value[8] ^= value[9] | 1
	case id == scheme.ElGamal:
		clear(value)
		value[0] = 2 // no point has y = 2
	default:
		copy(value, slices.Repeat([]byte{0xff}, len(value)))
	}
}

func TestWrongHoldersDoNotBlockATotalAndAreNamed(t *testing.T) {
	// 7 holders have 2 spare responses, so errors are located by trial decryption.
	// 13 holders have 4, which locates them algebraically.
	for _, test := range []struct {
		meterCount, faultyCount int
		isWellFormed            bool
	}{{7, 1, true}, {7, 2, true}, {7, 2, false}, {13, 1, true}, {13, 2, true}, {13, 2, false}, {70, 2, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			schemetest.RunForEachScheme(t, func(t *testing.T, id scheme.ID) {
				s := newFaultyRun(id, test.meterCount)
				// The first holders to answer are wrong. Without radio jitter, the first
				// interpolation then uses their responses.
				s.Radio.MaxDelay = 0
				var expected []uint32
				rewriteBodies(s, func(header wire.Header, body []byte) {
					response, err := wire.ParseShareResponse(body)
					if header.Type != wire.TypeShareResponse || err != nil || response.Interval != firstInterval {
						return
					}
					holder := uint32(slices.Index(s.operator.neighborhoods[0].roster.Committee, int(header.Slot)))
					if len(expected) < test.faultyCount {
						expected = append(expected, holder)
					}
					if slices.Contains(expected, holder) {
						corruptValue(id, response.Value, test.isWellFormed)
					}
				})
				record := finishFaultyRun(t, s)
				if slices.Sort(expected); record.Status != outcome.Published ||
					!slices.Equal(record.FaultyHolders, expected) {
					t.Errorf("the outcome is %s with faulty holders %v, expected published with %v",
						record.Status, record.FaultyHolders, expected)
				}
			})
		})
	}
}

func TestCorruptCiphertextCostsATotalOnlyIfItIsWellFormed(t *testing.T) {
	schemetest.RunForEachScheme(t, func(t *testing.T, id scheme.ID) {
		for _, isWellFormed := range []bool{true, false} {
			s := newFaultyRun(id, faultyRunMeterCount)
			rewriteBodies(s, func(header wire.Header, body []byte) {
				if report, err := wire.ParseReport(body); header.Type == wire.TypeReport && err == nil &&
					header.Slot == 3 && report.Interval == firstInterval {
					corruptValue(id, report.Payload, isWellFormed)
				}
			})
			if record := finishFaultyRun(t, s); isWellFormed {
				expectUndecodable(t, record)
			} else if record.Status != outcome.Published || record.Slots.Count() != faultyRunMeterCount-1 {
				t.Errorf("the outcome is %s with %d meters, expected published without one",
					record.Status, record.Slots.Count())
			}
		}
	})
}
