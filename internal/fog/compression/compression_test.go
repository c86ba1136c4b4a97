package compression_test

import (
	"math/rand/v2"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/fog/compression"
	"fogsum.example/fogsum/internal/fog/store"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

const (
	maxSize    = 1 << 20
	reportSize = 32
)

func drawBytes(random *rand.Rand, size int) []byte {
	data := make([]byte, size)
	for index := range data {
		data[index] = byte(random.Uint32())
	}
	return data
}

// buildEnvelope returns a heartbeat with a constant status, and reportCount reports.
func buildEnvelope(random *rand.Rand, sequence uint64, reportCount int) *rpc.Envelope {
	var records []byte
	for range reportCount {
		records = store.Record{
			TableKey: store.TableKey{Kind: store.KindReport, Epoch: 3, Interval: 6_000_000},
			Slot:     random.IntN(500), Value: drawBytes(random, reportSize),
		}.Append(records)
	}
	return &rpc.Envelope{
		Incarnation: 1 << 40, Sequence: sequence, SentMs: 400 * sequence, Batch: sequence,
		Meshes: []*rpc.LeaderStatus{{Absences: []*rpc.Absence{{Slots: drawBytes(rand.New(rand.NewPCG(1, 1)), 500)}}}},
		Messages: []*rpc.GroupMessage{
			{Neighborhood: 7, Kind: &rpc.GroupMessage_Append{Append: &rpc.Append{Records: records}}},
		},
	}
}

func TestEveryEnvelopeOfAStreamDecodesToItsOriginal(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	encoder, decoder := compression.Encoder{}, compression.Decoder{MaxSize: maxSize}
	for sequence := range uint64(3000) {
		envelope := buildEnvelope(random, sequence, random.IntN(1<<random.IntN(11)))
		envelope.Meshes[0].Absences[0].Slots = drawBytes(random, random.IntN(1<<random.IntN(17)))
		sent := proto.CloneOf(envelope)
		if random.IntN(10) > 0 {
			sent = schemetest.Must(encoder.Encode(sent))
		}
		if decoded, err := decoder.Decode(sent); err != nil || !proto.Equal(decoded, envelope) {
			t.Fatalf("envelope %d differs from its original; the error is %v", sequence, err)
		}
	}
}

// A reader returns a full window of 32 KiB before it has read the end of the block.
func TestEnvelopeMayEndAtTheEndOfTheWindow(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	for size := 32<<10 - 32; size < 32<<10; size++ {
		encoder, decoder := compression.Encoder{}, compression.Decoder{MaxSize: maxSize}
		for _, slots := range [][]byte{make([]byte, size), drawBytes(random, size), {1}} {
			envelope := &rpc.Envelope{Meshes: []*rpc.LeaderStatus{{Absences: []*rpc.Absence{{Slots: slots}}}}}
			decoded, err := decoder.Decode(schemetest.Must(encoder.Encode(envelope)))
			if err != nil || !proto.Equal(decoded, envelope) {
				t.Fatalf("an envelope after %d bytes differs from its original; the error is %v", size, err)
			}
		}
	}
}

func TestRepeatedStatusAndRecordHeadersTakeFewBytes(t *testing.T) {
	for reportCount, limit := range map[int]int{0: 40, 100: 100 * (reportSize + 2)} {
		random, encoder, size := rand.New(rand.NewPCG(4, 4)), compression.Encoder{}, 0
		for sequence := range uint64(20) {
			size = proto.Size(schemetest.Must(encoder.Encode(buildEnvelope(random, sequence, reportCount))))
		}
		if size > limit {
			t.Errorf("a heartbeat with %d reports has %d bytes, expected at most %d", reportCount, size, limit)
		}
	}
}

func TestDecoderRefusesMalformedEnvelopes(t *testing.T) {
	for expected, modify := range map[string]func(*rpc.Envelope, *compression.Decoder){
		"exceeded":            func(_ *rpc.Envelope, d *compression.Decoder) { d.MaxSize = 100 },
		"inflate":             func(e *rpc.Envelope, _ *compression.Decoder) { e.Deflated = e.Deflated[:50] },
		"value length is 32":  func(e *rpc.Envelope, _ *compression.Decoder) { e.RecordValues = e.RecordValues[1:] },
		"belong to no record": func(e *rpc.Envelope, _ *compression.Decoder) { e.RecordValues = make([]byte, 999) },
	} {
		encoder, decoder := compression.Encoder{}, compression.Decoder{MaxSize: maxSize}
		encoded := schemetest.Must(encoder.Encode(buildEnvelope(rand.New(rand.NewPCG(5, 5)), 1, 3)))
		modify(encoded, &decoder)
		if _, err := decoder.Decode(encoded); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected one with %q", err, expected)
		}
	}
}

func BenchmarkRoundTrip(b *testing.B) {
	for name, reportCount := range map[string]int{"heartbeat": 0, "25-reports": 25, "2000-reports": 2000} {
		b.Run(name, func(b *testing.B) {
			random, size := rand.New(rand.NewPCG(6, 6)), 0
			encoder, decoder := compression.Encoder{}, compression.Decoder{MaxSize: maxSize}
			for sequence := uint64(0); b.Loop(); sequence++ {
				b.StopTimer()
				envelope := buildEnvelope(random, sequence, reportCount)
				b.StartTimer()
				encoded := schemetest.Must(encoder.Encode(envelope))
				size = proto.Size(encoded)
				schemetest.Must(decoder.Decode(encoded))
			}
			b.ReportMetric(float64(size), "B/envelope")
		})
	}
}
