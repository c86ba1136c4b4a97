package roster

import (
	"bytes"
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/protocol/deployment"
)

type signedDocument interface {
	MarshalBinary() ([]byte, error)
}

func verifyDocument(document signedDocument) error {
	if route, isRoute := document.(*Route); isRoute {
		return route.Verify(testDeployment.ID, testDeployment.ListCenterSigningKeys(time.Time{}))
	}
	type verifier interface {
		Verify(*deployment.Deployment) error
	}
	return document.(verifier).Verify(testDeployment)
}

func encodeDocument(t testing.TB, document signedDocument) []byte {
	t.Helper()
	data, err := document.MarshalBinary()
	requireNoError(t, err)
	return data
}

func buildRoute(t testing.TB) *Route {
	route := &Route{Neighborhood: 7, Version: 3, Replicas: []Endpoint{
		{Node: 4, Address: netip.MustParseAddrPort("127.0.0.1:4000"), Key: keys.Public{4}},
		{Node: 9, Address: netip.MustParseAddrPort("[::1]:9000"), Key: keys.Public{9}},
	}}
	route.Link = Link{Cutoff: time.Minute, HasNAT: true}
	route.KeySerial, route.MeshKey = 2, keys.Public{5}
	requireNoError(t, route.Sign(testDeployment.ID, centerKey))
	return route
}

// checkEncoding checks that expected round-trips, and that each truncation,
// extension and single-bit change of its encoding is rejected.
func checkEncoding[T signedDocument](t *testing.T, expected T, parse func([]byte) (T, error)) {
	data := encodeDocument(t, expected)
	input := slices.Clone(data)
	actual, err := parse(input)
	requireNoError(t, err)
	clear(input)
	requireNoError(t, verifyDocument(actual))
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("parsed %+v, expected %+v", actual, expected)
	}
	if _, err := parse(append(data, 0)); err == nil {
		t.Error("a trailing byte was accepted")
	}
	for offset := range data {
		if _, err := parse(data[:offset:offset]); err == nil {
			t.Errorf("truncation to %d bytes was accepted", offset)
		}
		altered := slices.Clone(data)
		altered[offset] ^= 1 << (offset % 8)
		if parsed, err := parse(altered); err == nil && verifyDocument(parsed) == nil {
			t.Errorf("a change to byte %d was accepted", offset)
		}
	}
}

func TestRosterEncoding(t *testing.T) {
	checkEncoding(t, swapMeter(t, buildRoster(t, buildSpec(70), 0)), Parse)
}

func TestSignedHeaderEncoding(t *testing.T) {
	checkEncoding(t, buildRoster(t, buildSpec(500), 0).GetSignedHeader(), ParseSignedHeader)
}

func TestRouteEncoding(t *testing.T) { checkEncoding(t, buildRoute(t), ParseRoute) }

func TestSignRejectsInvalidRoutes(t *testing.T) {
	for expectedText, modify := range map[string]func(*Route){
		"replica count is 0":    func(r *Route) { r.Replicas = nil },
		"fog node 4 twice":      func(r *Route) { r.Replicas[1].Node = 4 },
		"address of fog node 9": func(r *Route) { r.Replicas[1].Address = netip.AddrPort{} },
	} {
		route := buildRoute(t)
		modify(route)
		expectError(t, route.Sign(testDeployment.ID, centerKey), expectedText)
	}
}

// fuzzEncoding checks that encodings are canonical, and that only seed verifies.
func fuzzEncoding[T signedDocument](f *testing.F, seed T, parse func([]byte) (T, error)) {
	signedData := encodeDocument(f, seed)
	f.Add(signedData)
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed, err := parse(data)
		if err != nil {
			return
		}
		if encoded := encodeDocument(t, parsed); !bytes.Equal(encoded, data) {
			t.Fatalf("the input is encoded back as %x", encoded)
		}
		if verifyDocument(parsed) == nil && !bytes.Equal(data, signedData) {
			t.Fatal("an altered document passed Verify")
		}
	})
}

func FuzzParse(f *testing.F) { fuzzEncoding(f, buildRoster(f, buildSpec(3), 0), Parse) }

func FuzzParseRoute(f *testing.F) { fuzzEncoding(f, buildRoute(f), ParseRoute) }

func BenchmarkParse(b *testing.B) {
	data := encodeDocument(b, buildRoster(b, buildSpec(500), 0))
	b.ReportAllocs()
	for b.Loop() {
		_, err := Parse(data)
		requireNoError(b, err)
	}
}

func BenchmarkVerify(b *testing.B) {
	r := buildRoster(b, buildSpec(500), 0)
	for b.Loop() {
		requireNoError(b, r.Verify(testDeployment))
	}
}
