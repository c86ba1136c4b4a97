package admin

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"fogsum.example/fogsum/internal/platform/atomicfile"
	"fogsum.example/fogsum/internal/protocol/rpc"
)

func TestEveryNameOfANeighborhoodResolves(t *testing.T) {
	topology := Topology{Neighborhoods: []*rpc.NeighborhoodStatus{{
		Neighborhood: &rpc.Neighborhood{Id: "elm"},
		SiteChanges:  []*rpc.SiteChange{{Name: "elm"}, {FirstInterval: 5, Name: "Elm Park"}},
	}}}
	if ids := fmt.Sprint(topology.ResolveNames([]string{"Elm\u00a0 Park", "elm", "new"})); ids != "[elm elm new]" {
		t.Errorf("IDs are %s, expected [elm elm new]", ids)
	}
}

func TestEveryIDHasARouteFileOfItsOwn(t *testing.T) {
	isUsed := map[string]bool{}
	for _, id := range []string{
		"Elm Park", strings.Repeat("Ω", 64), strings.Repeat("/", 128), strings.Repeat("/", 127) + "%",
		strings.Repeat("/", 75) + "a", strings.Repeat("/", 76),
	} {
		name := formatRouteName(id)
		if err := atomicfile.Write(filepath.Join(t.TempDir(), name), nil, 0o600); err != nil || isUsed[name] {
			t.Errorf("%q has the name %q (error: %v), expected a valid and unique one", id, name, err)
		}
		isUsed[name] = true
	}
	if !isUsed["Elm%20Park.route"] {
		t.Errorf("names are %v, expected Elm%%20Park.route among them", isUsed)
	}
}
