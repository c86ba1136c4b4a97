package enrollment

// Planning is tested together with signing, in package authority.

import (
	"crypto/ed25519"
	"crypto/rand"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/operator/admin"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestReadFileRejectsDamageAndOtherTypes(t *testing.T) {
	path := filepath.Join(t.TempDir(), "proposal")
	expectedDigest, err := enrollmentpb.WriteFile(path, &enrollmentpb.RosterProposal{EffectiveInterval: 7})
	requireSuccess(t, err)
	proposal := &enrollmentpb.RosterProposal{}
	if digest, err := enrollmentpb.ReadFile(path, proposal); err != nil || digest != expectedDigest ||
		proposal.EffectiveInterval != 7 {
		t.Fatalf("read %v with digest %x and error %v", proposal, digest, err)
	}
	if _, err := enrollmentpb.ReadFile(path, &enrollmentpb.SignedRosters{}); err == nil ||
		!strings.Contains(err.Error(), `expected "fogsum signed rosters v5"`) {
		t.Errorf("reading a proposal as signed rosters gave error %v", err)
	}
	content, err := os.ReadFile(path)
	requireSuccess(t, err)
	for index := range content {
		altered := slices.Clone(content)
		altered[index] ^= 8 // A lower bit turns the version into another that has the same encoding.
		for _, damaged := range [][]byte{altered, content[:index]} {
			requireSuccess(t, os.WriteFile(path, damaged, 0o600))
			if _, err := enrollmentpb.ReadFile(path, proposal); err == nil {
				t.Fatalf("damage at byte %d went unnoticed", index)
			}
		}
	}
}

func TestBuildRequestRequiresTheBaseVersion(t *testing.T) {
	r, err := roster.New(roster.Spec{
		NeighborhoodID: "n", Epoch: 2, Version: 3, Scheme: scheme.Default, ExpiryInterval: 1,
		Members: []roster.Member{{ID: "m", Key: keys.Public{9}, EpochKey: keys.Public{9}}},
	}, rand.Reader)
	requireSuccess(t, err)
	r.Signature, r.Certificate.NotAfter = make([]byte, ed25519.SignatureSize), time.Unix(0, 0)
	encoded, err := r.MarshalBinary()
	requireSuccess(t, err)
	signed := &enrollmentpb.SignedRosters{
		Rosters: []*enrollmentpb.SignedRoster{{Roster: encoded, BaseVersion: 1}}, FogNodes: [][]byte{{}},
		Neighborhoods: [][]byte{{}},
	}
	for version, expected := range map[uint32]struct {
		rosterCount int
		fails       bool
	}{1: {1, false}, 2: {0, true}, 3: {0, false}, 4: {0, false}} {
		topology := admin.Topology{
			Neighborhoods: []*rpc.NeighborhoodStatus{{Neighborhood: &rpc.Neighborhood{}, RosterVersion: version}},
		}
		request, err := BuildRequest(topology, signed)
		if (err != nil) != expected.fails || len(request.GetRosters()) != expected.rosterCount ||
			len(request.GetFogNodes())+len(request.GetNeighborhoods()) > 0 {
			t.Errorf("at version %d the request is %v with error %v, expected %+v and no placement",
				version, request, err, expected)
		}
	}
}
