//go:build version2

package wire

import (
	"bytes"
	"encoding/hex"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

type appender interface{ Append(dst []byte) []byte }

type bodyCase struct {
	body        appender
	expectedHex string
	minimumSize int
	parse       func([]byte) (appender, error)
}

func newBodyCase[T appender](body T, parse func([]byte) (T, error), minimumSize int, expectedHex string) bodyCase {
	return bodyCase{body, expectedHex, minimumSize, func(data []byte) (appender, error) { return parse(data) }}
}

var bodyCases = []bodyCase{
	newBodyCase(Report{0x01020304, []byte{0xaa, 0xbb}}, ParseReport, 5, "01020304aabb"),
	newBodyCase(Ack{7, StatusReceipt, 9, nil}, ParseAck, 6, "000000070509"),
	// Of the slots 0 to 15, 5 and 13 are not in the set.
	newBodyCase(Ack{7, StatusIncluded, 9, slotset.Set{0xdf, 0xdf}}, ParseAck, 6, "0000000701090000001000029b"),
	newBodyCase(ReportRequest{7, 9, true, nil, 0}, ParseReportRequest, 6, "000000070901"),
	// Slots 2 and 9 are a sparse set, so the gaps 0 and 6 precede its own slots: 00 11100 with k = 1.
	newBodyCase(ReportRequest{7, 9, false, slotset.Set{0x04, 0x02}, time.Millisecond}, ParseReportRequest, 6,
		"000000070900000003e800020008010139"),
	newBodyCase(NoReport{7, true}, ParseNoReport, 5, "0000000701"),
	newBodyCase(ProbeReply{1, time.UnixMilli(258)}, ParseProbeReply, 16, "00000000000000010000000000000102"),
	newBodyCase(Offsets{[]byte{1, 2}}, ParseOffsets, 1, "0102"),
	newBodyCase(ShareResponse{8, []byte{3}}, ParseShareResponse, 5, "0000000803"),
	newBodyCase(Poll{258}, ParsePoll, 4, "00000102"),
	newBodyCase(Probe{1 << 56}, ParseProbe, 8, "0100000000000000"),
	// Slots 5 and 13 are absent: gaps 5 and 7 with k = 2 are 1001 1011.
	newBodyCase(ShareRequest{1, 2, keys.Tag{0xcc}, 16, slotset.Set{0xdf, 0xdf}}, ParseShareRequest, 21,
		"000000010002cc00000000000000000000000010029b"),
}

func TestBodyEncodings(t *testing.T) {
	for _, test := range bodyCases {
		encoded := test.body.Append(nil)
		if actual := hex.EncodeToString(encoded); actual != test.expectedHex {
			t.Errorf("%T encodes to %s, expected %s", test.body, actual, test.expectedHex)
		}
		if parsed, err := test.parse(encoded); err != nil || !cmp.Equal(parsed, test.body) {
			t.Errorf("parsed %+v with error %v, expected %+v", parsed, err, test.body)
		}
		for size := range test.minimumSize {
			if _, err := test.parse(encoded[:size]); err == nil {
				t.Errorf("%T truncated to %d bytes was accepted", test.body, size)
			}
		}
	}
}

func TestTagCoversEveryBit(t *testing.T) {
	key := DeriveLinkKey(keys.Secret{1}, []byte("deployment"), keys.Public{2}, keys.Public{3})
	expected := Header{Type: TypeReport, Neighborhood: 70000, Epoch: 300, Slot: 8399}
	datagram := AppendTag(append(AppendHeader(nil, expected), "body"...), &key)
	header, body, err := Split(datagram)
	if err != nil || header != expected || string(body) != "body" || !Verify(datagram, &key) {
		t.Fatalf("Split = %+v, %q, %v; expected %+v with a valid tag", header, body, err, expected)
	}
	for bit := range 8 * len(datagram) {
		altered := slices.Clone(datagram)
		altered[bit/8] ^= 1 << (bit % 8)
		if Verify(altered, &key) || Verify(datagram[:bit/8], &key) {
			t.Errorf("a datagram altered or truncated at bit %d was accepted", bit)
		}
	}
	for name, otherKey := range map[string]keys.Symmetric{
		"deployment": DeriveLinkKey(keys.Secret{1}, []byte("other"), keys.Public{2}, keys.Public{3}),
		"key order":  DeriveLinkKey(keys.Secret{1}, []byte("deployment"), keys.Public{3}, keys.Public{2}),
	} {
		if Verify(datagram, &otherKey) {
			t.Errorf("the link key does not depend on the %s", name)
		}
	}
}

func TestSplitRejectsMalformedDatagrams(t *testing.T) {
	for _, test := range []struct {
		firstByte byte
		size      int
		expected  error
	}{
		{0x21, Overhead, nil}, {0x2a, MaxDatagramSize, nil},
		{0x21, 1, ErrSize}, {0x21, Overhead - 1, ErrSize}, {0x21, MaxDatagramSize + 1, ErrSize},
		{0x11, Overhead, ErrVersion}, {0x20, Overhead, ErrType}, {0x2d, Overhead, ErrType},
	} {
		datagram := make([]byte, test.size)
		datagram[0] = test.firstByte
		if _, _, err := Split(datagram); !errors.Is(err, test.expected) {
			t.Errorf("byte 0 = %#x, size %d: error %v, expected %v", test.firstByte, test.size, err, test.expected)
		}
	}
}

func drawShareRequest(random *rand.Rand, slotCount, absentCount int) ShareRequest {
	request := ShareRequest{SlotCount: slotCount}
	for _, slot := range random.Perm(slotCount)[absentCount:] {
		request.Included.Add(slot)
	}
	return request
}

func TestEveryIncludedSetRoundTripsWithinOneDatagram(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, slotCount := range []int{0, 1, 7, 8, 9, 500, MaxSlotCount} {
		for absentPercent := range 101 {
			expected := drawShareRequest(random, slotCount, slotCount*absentPercent/100)
			body := expected.Append(nil)
			expected.Authorization = keys.Tag{1, 11: 2}
			SetAuthorization(body, expected.Authorization)
			actual, err := ParseShareRequest(body)
			if err != nil || len(body) > MaxBodySize || !cmp.Equal(actual, expected, cmpopts.EquateEmpty()) {
				t.Fatalf("%d%% of %d slots absent: %d bytes, error %v, parsed %+v",
					absentPercent, slotCount, len(body), err, actual)
			}
		}
	}
}

func TestEveryRequestedSetRoundTripsWithinOneDatagram(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	for _, slotCount := range []int{1, 9, 500, MaxSlotCount} {
		for absentPercent := range 100 {
			expected := ReportRequest{Slots: drawShareRequest(random, slotCount, slotCount*absentPercent/100).Included}
			body := expected.Append(nil)
			actual, err := ParseReportRequest(body)
			if err != nil || MulticastOverhead+len(body) > MaxDatagramSize || !cmp.Equal(actual, expected) {
				t.Fatalf("%d%% of %d slots absent: %d bytes, error %v", absentPercent, slotCount, len(body), err)
			}
		}
	}
}

func TestIncludedSetAtTheDropoutLimitIsNearItsEntropy(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	for range 200 {
		// log2(C(500, 50)) is 28.8 bytes.
		if size := len(drawShareRequest(random, 500, 50).Append(nil)) - shareRequestPrefixSize; size > 33 {
			t.Fatalf("50 absent slots of 500 take %d bytes, expected at most 33", size)
		}
	}
}

func TestParseShareRequestRejectsMalformedSets(t *testing.T) {
	for name, suffix := range map[string][]byte{
		"slot count above the limit": {0xff, 0xff, 0},
		"Rice parameter":             {0, 16, 14},
		"whole byte of padding":      {0, 16, 0, 0xff},
		"truncated remainder":        {0, 16, 3, 0xfe},
		"absent slot out of range":   {0, 2, 0, 0xdf},
	} {
		if _, err := ParseShareRequest(append(make([]byte, 18), suffix...)); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func FuzzSplit(f *testing.F) {
	f.Add(AppendTag(AppendHeader(nil, Header{Type: TypePoll}), &keys.Symmetric{}))
	f.Fuzz(func(t *testing.T, datagram []byte) {
		Verify(datagram, &keys.Symmetric{})
		header, body, err := Split(datagram)
		if err == nil && !bytes.Equal(append(AppendHeader(nil, header), body...), StripTag(datagram)) {
			t.Fatalf("header %+v and body %x do not encode to the input", header, body)
		}
	})
}

func FuzzParseBodies(f *testing.F) {
	for _, test := range bodyCases {
		f.Add(test.body.Append(nil))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		for _, test := range bodyCases {
			expected, err := test.parse(body)
			if err != nil {
				continue
			}
			if actual, err := test.parse(expected.Append(nil)); err != nil || !cmp.Equal(actual, expected) {
				t.Fatalf("%+v is parsed back as %+v with error %v", expected, actual, err)
			}
		}
	})
}
