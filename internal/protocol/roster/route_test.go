package roster

import (
	"os"
	"slices"
	"testing"

	"fogsum.example/fogsum/internal/crypto/keys"
)

// The file is buildRoute as the last release of format 2 signed it, with multicast.
func TestRouteOfFormat2OpensAndVerifies(t *testing.T) {
	data, err := os.ReadFile("testdata/format2.route")
	requireNoError(t, err)
	route, err := ParseRoute(data)
	requireNoError(t, err)
	checkEncoding(t, route, ParseRoute)
	if expected := buildRoute(t); route.Version != expected.Version || route.Link != expected.Link ||
		!slices.Equal(route.Replicas, expected.Replicas) || route.MeshKey != (keys.Public{}) {
		t.Errorf("route is %+v, expected %+v without a mesh key", route, expected)
	}
}
