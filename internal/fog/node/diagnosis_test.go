package node_test

import (
	"crypto/sha256"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// A meter that recognizes the hash of a revealed nonce knows its challenge before it commits, and
// can prove the range of any reading. A new leader starts all recorded diagnoses at the same time.
func TestDiagnosesThatStartTogetherShareNoNonce(t *testing.T) {
	h := newHarness(t, meterCount, nil)
	h.addEpoch(interval + 1)
	h.state = &rpc.GroupState{Revision: 2, SettledBefore: interval, Diagnoses: []*rpc.Diagnosis{
		{Epoch: 1, Failed: slotset.New(0)}, {Epoch: 2, Failed: slotset.New(0)},
	}}
	firstNonceHashes := map[uint16][sha256.Size]byte{}
	h.respond = func(header wire.Header, body []byte) {
		h.answerDatagram(header, body)
		if _, found := firstNonceHashes[header.Epoch]; !found && header.Type == wire.TypeDiagnosisRequest {
			firstNonceHashes[header.Epoch] = schemetest.Must(wire.ParseDiagnosisRequest(body)).NonceHash
		}
	}
	h.advanceTime(h.timing.Cutoff)
	h.HandleDatagram(meterAddress, h.buildReport(0, interval))
	h.advanceTime(h.timing.Interval)

	header := wire.Header{Type: wire.TypeOffsets, Neighborhood: neighborhood, Epoch: 2}
	h.HandleDatagram(meterAddress, h.authenticate(header, h.offsets[header.Epoch]))
	h.advanceTime(time.Second)
	header.Type = wire.TypeReport
	report := wire.Report{Interval: interval + 1, Payload: make([]byte, h.sizes.Report)}
	h.HandleDatagram(meterAddress, h.authenticate(header, report.Append(nil)))
	h.advanceTime(h.timing.Deadline)

	if len(firstNonceHashes) != 2 || firstNonceHashes[1] == firstNonceHashes[2] {
		t.Errorf("first nonce hashes by epoch are %x, expected 2 different ones", firstNonceHashes)
	}
}
