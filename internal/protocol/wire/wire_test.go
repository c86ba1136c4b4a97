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

// newAnswerCase is for an answer with sequence 1, interval 7 and payloads of 2 bytes.
func newAnswerCase(answer Answer, minimumSize int, expectedSuffixHex string) bodyCase {
	return newBodyCase(&answer, func(body []byte) (*Answer, error) {
		parsed, err := ParseAnswer(body, 2)
		return &parsed, err
	}, minimumSize, "0000000100000007"+expectedSuffixHex)
}

// makeBundle returns count reports, each filled with its index.
func makeBundle(count int) (bundle Bundle) {
	for index := range count {
		bundle = append(bundle, bytes.Repeat([]byte{byte(index)}, RelayedReportSize)...)
	}
	return bundle
}

var bodyCases = []bodyCase{
	newBodyCase(Report{0x01020304, []byte{0xaa, 0xbb}}, ParseReport, 5, "01020304aabb"),
	newBodyCase(Ack{7, StatusReceipt, 0x0102, 9, 2, false, 0, 0x0304, 0x0506, 20}, ParseAck, AckSize,
		"00000007"+"05"+"0102"+"09"+"02"+"0304"+"0506"+"14"),
	newBodyCase(Ack{7, StatusReceipt, 0, 9, 14, true, 5, 0x0304, 0x0506, 20}, ParseAck, AckSize,
		"00000007"+"05"+"0000"+"09"+"de"+"0304"+"0506"+"14"),
	newBodyCase(ReportRequest{1, 7, 9, 2, 10, 0x0102}, ParseReportRequest, ReportRequestSize,
		"00000001"+"00000007"+"09"+"02"+"0a"+"0102"),
	newBodyCase(Offsets{[]byte{1, 2}, [ContextPrefixSize]byte{3, 7: 4}}, ParseOffsets, 9, "0102"+"0300000000000004"),
	newBodyCase(ShareResponse{1, 8, []byte{3}}, ParseShareResponse, 9, "000000010000000803"),
	newBodyCase(Poll{258}, ParsePoll, 4, "00000102"),
	newBodyCase(Handoff{7, 0x0102, Bundle{}}, ParseHandoff, 6, "000000070102"),
	newBodyCase(Handoff{7, 2, makeBundle(2)}, ParseHandoff, 6, "000000070002"+hex.EncodeToString(makeBundle(2))),
	newAnswerCase(Answer{Sequence: 1, Interval: 7}, 9, "00"),
	newAnswerCase(Answer{Sequence: 1, Interval: 7, Time: time.UnixMilli(258)}, 17, "04"+"0000000000000102"),
	newAnswerCase(Answer{
		Sequence: 1, Interval: 7, RetryDelay: 300, Previous: 3,
		Reports: []Report{{7, []byte{0xaa, 0xbb}}, {5, []byte{0xcc, 0xdd}}},
	}, 15, "09"+"012c"+"00000003"+"00aabb"+"02ccdd"),
	newAnswerCase(Answer{Sequence: 1, Interval: 7, AwaitsRoster: true, Parent: Header{TypeHandoffAck, 4, 5, 6}}, 18,
		"12"+"380000000400050006"),
	newAnswerCase(Answer{Sequence: 1, Interval: 7, HeldCount: 0x0102, Cursor: 20, Relayed: makeBundle(2)},
		14+2*RelayedReportSize, "20"+"0102"+"0014"+"02"+hex.EncodeToString(makeBundle(2))),
	// Slots 5 and 13 are absent: gaps 5 and 7 with k = 2 are 1001 1011.
	newBodyCase(ShareRequest{9, 1, 2, keys.Tag{0xcc}, 16, slotset.Set{0xdf, 0xdf}}, ParseShareRequest, 25,
		"00000009000000010002cc00000000000000000000000010029b"),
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
		{0x31, Overhead, nil}, {0x3a, MaxDatagramSize, nil},
		{0x31, 1, ErrSize}, {0x31, Overhead - 1, ErrSize}, {0x31, MaxDatagramSize + 1, ErrSize},
		{0x21, Overhead, ErrVersion}, {0x30, Overhead, ErrType},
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
			expected.Sequence, expected.Authorization = 0x01020304, keys.Tag{1, 11: 2}
			SetSequence(body, expected.Sequence)
			SetAuthorization(body, expected.Authorization)
			actual, err := ParseShareRequest(body)
			if err != nil || len(body) > MaxBodySize || !cmp.Equal(actual, expected, cmpopts.EquateEmpty()) {
				t.Fatalf("%d%% of %d slots absent: %d bytes, error %v, parsed %+v",
					absentPercent, slotCount, len(body), err, actual)
			}
		}
	}
}

func TestLargestAnswersAndHandoffsFitOneDatagram(t *testing.T) {
	for _, payloadSize := range []int{32, 384} {
		answer := Answer{Interval: 1000, Previous: 1, Parent: Header{Type: TypeHandoffAck}}
		for age := range uint32(GetMaxOwnCount(payloadSize)) {
			answer.Reports = append(answer.Reports, Report{1000 - age, make([]byte, payloadSize)})
		}
		ownSize := Overhead + len((&Answer{Interval: 1000, Reports: answer.Reports}).Append(nil))
		if expected := Overhead + 9 + len(answer.Reports)*(1+payloadSize); ownSize != expected {
			t.Errorf("payload size %d: the datagram has %d bytes, expected %d", payloadSize, ownSize, expected)
		}
		if GetReportSize(payloadSize) == RelayedReportSize {
			answer.HeldCount, answer.Relayed = MaxHeldCount, makeBundle(MaxBundleCount)
		}
		body := answer.Append(nil)
		if parsed, err := ParseAnswer(body, payloadSize); err != nil || len(body) > MaxBodySize ||
			!cmp.Equal(parsed, answer) {
			t.Errorf("payload size %d: the body has %d bytes, and is parsed as %+v with error %v",
				payloadSize, len(body), parsed, err)
		}
	}
	if size := len(Handoff{Reports: makeBundle(MaxBundleCount)}.Append(nil)); size > MaxBodySize {
		t.Errorf("a full handoff has %d bytes, expected at most %d", size, MaxBodySize)
	}
}

func TestMalformedBodiesAreRejected(t *testing.T) {
	parseAnswer := func(suffix ...byte) error {
		_, err := ParseAnswer(append(make([]byte, 8), suffix...), 2)
		return err
	}
	parseHandoff := func(reports Bundle) error {
		_, err := ParseHandoff(Handoff{Reports: reports}.Append(nil))
		return err
	}
	parseAck := func(body []byte) error {
		_, err := ParseAck(body)
		return err
	}
	for name, err := range map[string]error{
		"answer with a truncated fetch":      parseAnswer(flagFetched),
		"answer with a truncated statement":  parseAnswer(flagNoSupply, 0, 0, 0, 0, 1),
		"answer with a truncated report":     parseAnswer(0, 0, 1, 2, 0, 1),
		"answer with fewer relayed reports":  parseAnswer(append([]byte{flagHeld, 0, 2, 0, 0, 2}, makeBundle(1)...)...),
		"handoff with a truncated report":    parseHandoff(makeBundle(2)[1:]),
		"handoff above the bundle limit":     parseHandoff(makeBundle(MaxBundleCount + 1)),
		"ack with status 0":                  parseAck(Ack{}.Append(nil)),
		"ack with a status above the last":   parseAck(Ack{Status: StatusStatementStored + 1}.Append(nil)),
		"ack with a byte after its last one": parseAck(append(Ack{Status: StatusIncluded}.Append(nil), 0)),
	} {
		if err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func TestBundleSliceIsClampedToItsReports(t *testing.T) {
	bundle := makeBundle(3)
	for _, test := range []struct{ start, count, expectedCount int }{
		{0, 2, 2}, {1, 10, 2}, {3, 1, 0}, {65535, 255, 0},
	} {
		actual := bundle.Slice(test.start, test.count)
		if actual.Count() != test.expectedCount || len(actual) > 0 && int(actual[0]) != test.start {
			t.Errorf("Slice(%d, %d) = %x, expected %d reports", test.start, test.count, actual, test.expectedCount)
		}
	}
}

func TestRelayKeyDiffersFromTheLinkKey(t *testing.T) {
	if DeriveRelayKey(keys.Secret{1}, nil, keys.Public{2}, keys.Public{3}) ==
		DeriveLinkKey(keys.Secret{1}, nil, keys.Public{2}, keys.Public{3}) {
		t.Error("both keys are equal for the same inputs")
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
		if _, err := ParseShareRequest(append(make([]byte, 22), suffix...)); err == nil {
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
			// An answer ignores the fields of a head that holds nothing, so the encodings are compared.
			encoded := expected.Append(nil)
			if actual, err := test.parse(encoded); err != nil || !bytes.Equal(actual.Append(nil), encoded) {
				t.Fatalf("%+v is parsed back as %+v with error %v", expected, actual, err)
			}
		}
	})
}
