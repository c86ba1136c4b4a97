package wire_test

import (
	"bytes"
	"encoding/hex"
	"reflect"
	"testing"

	"fogsum.example/fogsum/internal/protocol/slotset"
	"fogsum.example/fogsum/internal/protocol/wire"
)

func TestDiagnosisRequestLayoutAndLimits(t *testing.T) {
	request := wire.DiagnosisRequest{
		Query: wire.QueryShares, ID: 1, Sequence: 5, Nonce: 2, Interval: 3, GroupSize: 2, Slots: slotset.New(0, 3, 9),
	}
	const expected = "04" + "00000001" + "00000005" + "0000000000000002" + "00000003" + "0002" + "0902"
	if encoded := hex.EncodeToString(request.Append(nil)); encoded != expected {
		t.Errorf("encoding is %s, expected %s", encoded, expected)
	}
	if groups := request.ListGroups(); !reflect.DeepEqual(groups, []slotset.Set{slotset.New(0, 3), slotset.New(9)}) {
		t.Errorf("groups are %08b", groups)
	}
	for name, invalid := range map[string]wire.DiagnosisRequest{
		"no query":        {},
		"a long opening":  {Query: wire.QueryOpening, Grant: []byte{1}},
		"no group size":   {Query: wire.QueryShares},
		"too many groups": {Query: wire.QueryShares, GroupSize: 1, Slots: slotset.NewFull(wire.MaxGroupCount + 1)},
	} {
		if _, err := wire.ParseDiagnosisRequest(invalid.Append(nil)); err == nil {
			t.Errorf("a request with %s was accepted", name)
		}
	}
	commit := wire.DiagnosisRequest{Query: wire.QueryDiagnostic, NonceHash: [32]byte{31: 1}}
	encoded := commit.Append(nil)
	if parsed, err := wire.ParseDiagnosisRequest(encoded); err != nil || !reflect.DeepEqual(parsed, commit) {
		t.Errorf("parsed %+v with error %v, expected %+v", parsed, err, commit)
	}
	if _, err := wire.ParseDiagnosisRequest(encoded[:len(encoded)-1]); err == nil {
		t.Error("a request with a truncated nonce hash was accepted")
	}
	if request.Slots = slotset.NewFull(wire.MaxSlotCount); len(request.Append(nil)) > wire.MaxBodySize {
		t.Error("a request for the largest neighborhood does not fit a datagram")
	}
}

func FuzzDiagnosisRequest(f *testing.F) {
	for query := range wire.QueryOpening + 2 {
		f.Add(wire.DiagnosisRequest{Query: query, GroupSize: 1, Grant: []byte{1, 2}}.Append(nil))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		request, err := wire.ParseDiagnosisRequest(body)
		if err == nil && (!bytes.Equal(request.Append(nil), body) ||
			request.Query == wire.QueryShares && len(request.ListGroups()) > wire.MaxGroupCount) {
			t.Errorf("%x parses as %+v", body, request)
		}
	})
}
