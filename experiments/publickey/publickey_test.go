package publickey

import (
	"bytes"
	"crypto/rand"
	"slices"
	"testing"

	"filippo.io/edwards25519"

	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/schemes"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/sim/accelerator/comb"
)

const testInterval, testReadingWh = 7, -321

type fixture struct {
	*schemetest.Neighborhood
	privateKey       *edwards25519.Scalar
	publicKey        comb.Table
	maskedReports    [][]byte
	reports, offsets [][]byte
}

func newFixture(tb testing.TB, meterCount int) *fixture {
	f := &fixture{
		Neighborhood: schemetest.NewNeighborhood(tb, scheme.ElGamal, meterCount, 64),
		privateKey:   schemetest.Must(DrawScalar(rand.Reader)),
	}
	f.publicKey = DerivePublicKey(f.privateKey)
	f.maskedReports = f.EncryptReadings(testInterval, slices.Repeat([]int64{testReadingWh}, meterCount))
	for slot, masked := range f.maskedReports {
		report := schemetest.Must(Encrypt(rand.Reader, f.publicKey, masked))
		f.reports, f.offsets = append(f.reports, report), append(f.offsets, f.Meters[slot].Offsets)
	}
	return f
}

func (f *fixture) checkTotal(tb testing.TB) {
	nonceSum, aggregate, err := Combine(f.Epoch, f.reports, f.offsets)
	if err != nil {
		tb.Fatal(err)
	}
	included, expected := schemetest.NewSlotRange(0, len(f.Meters)), int64(len(f.Meters))*testReadingWh
	unmasked := schemetest.Must(f.Unmask(testInterval, aggregate, f.CollectResponses(testInterval, included)))
	total, err := f.Decrypt(testInterval, included, schemetest.Must(Decrypt(f.privateKey, nonceSum, unmasked)), 0)
	if err != nil || total != expected {
		tb.Errorf("total = %d, %v, expected %d", total, err, expected)
	}
}

func TestTotalIsExact(t *testing.T) { newFixture(t, 10).checkTotal(t) }

func BenchmarkCiphertextSizes(b *testing.B) {
	f, included := newFixture(b, 500), schemetest.NewSlotRange(0, 500)
	expectedAggregate := f.CombineReports(f.maskedReports, included)
	run := func(name string, operation func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				operation()
			}
			f.checkTotal(b)
			if !bytes.Equal(f.CombineReports(f.maskedReports, included), expectedAggregate) {
				b.Error("aggregate changed")
			}
		})
	}
	encryptAlone := func() []byte {
		return schemetest.Must(schemetest.Must(schemes.NewEpoch(f.Params)).Encrypt(nil, f.Meters[0].State, testInterval,
			testReadingWh))
	}
	run("Encrypt/32B", func() { f.maskedReports[0] = encryptAlone() })
	run("Encrypt/64B", func() { f.reports[0] = schemetest.Must(Encrypt(rand.Reader, f.publicKey, encryptAlone())) })
	run("Combine500/32B", func() { f.CombineReports(f.maskedReports, included) })
	run("Combine500/64B", func() { _, _, _ = Combine(f.Epoch, f.reports, f.offsets) })
}
