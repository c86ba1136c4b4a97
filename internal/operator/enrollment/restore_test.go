package enrollment

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/centertest"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

// restoreFixture is a center with the neighborhoods 0 and 1, its backup, and the files applied since.
type restoreFixture struct {
	*testing.T
	center, backup *centertest.Center
	paths          []string
	// omitsDefinitions makes files as release f674837 wrote them.
	omitsDefinitions bool
	// splits is added to each file.
	splits []*enrollmentpb.Split
}

func newRestoreFixture(t *testing.T) *restoreFixture {
	f := &restoreFixture{
		T: t, center: centertest.NewProvisionedCenter(centertest.NewSpec(0, 5), centertest.NewSpec(1, 5)),
	}
	f.takeBackup()
	return f
}

func (f *restoreFixture) takeBackup() { f.backup = centertest.NewCenter(f.center.Store.Clone()) }

// signEpoch returns an epoch that starts 10 intervals per epoch number after the first.
func (f *restoreFixture) signEpoch(neighborhood, epoch, version, baseVersion uint32) *enrollmentpb.SignedRoster {
	spec := centertest.NewSpec(neighborhood, 5)
	spec.Epoch, spec.Version, spec.FirstInterval = uint16(epoch), uint16(version), centertest.FirstInterval+10*epoch
	return &enrollmentpb.SignedRoster{
		Roster: f.center.SignRoster(spec), BaseVersion: baseVersion, ResumeVersion: version,
	}
}

// applyFile does what `roster apply` does.
func (f *restoreFixture) applyFile(placement *rpc.ApplyRequest, rosters ...*enrollmentpb.SignedRoster) {
	f.Helper()
	signed := &enrollmentpb.SignedRosters{
		Rosters: rosters, Placement: schemetest.Must(proto.Marshal(placement)), Splits: f.splits,
	}
	state := f.center.Ledger().GetState()
	topology := extractTopology(state)
	for number, group := range state.Groups() {
		topology.Neighborhoods = append(topology.Neighborhoods, &rpc.NeighborhoodStatus{
			Neighborhood: &rpc.Neighborhood{Number: number}, RosterVersion: uint32(group.GetLatestRoster().Version),
		})
	}
	schemetest.Must(f.center.CommitChange(schemetest.Must(BuildRequest(topology, signed))))
	f.paths = append(f.paths, filepath.Join(f.TempDir(), "signed"))
	schemetest.Must(enrollmentpb.WriteFile(f.paths[len(f.paths)-1], signed))
}

// planNeighborhood returns the placement of a new neighborhood at the substation of replicas[0].
func (f *restoreFixture) planNeighborhood(number uint32, replicas ...uint32) *rpc.ApplyRequest {
	n, topology := centertest.NewNeighborhood(number, replicas...), extractTopology(f.center.Ledger().GetState())
	for _, status := range topology.Meshes {
		if status.Mesh.Replicas[0] == replicas[0] {
			n.Mesh = status.Mesh.Number
		}
	}
	placement := &rpc.ApplyRequest{Neighborhoods: []*rpc.Neighborhood{n}}
	if !f.omitsDefinitions {
		topology.AttachDefinitions(placement)
	}
	return placement
}

func (f *restoreFixture) addNeighborhood(number uint32, replicas ...uint32) {
	f.Helper()
	f.applyFile(f.planNeighborhood(number, replicas...), f.signEpoch(number, 1, 1, 0))
}

func describeGroups(c *centertest.Center) (lines []string) {
	for number, group := range c.Ledger().GetState().Groups() {
		line := fmt.Sprint(group.Id, " ", c.GetMesh(number).Definition.Name, group.Replicas)
		for _, r := range group.Rosters {
			line += fmt.Sprintf(" epoch %d version %d signature %.4x", r.Epoch, r.Version, r.Signature)
		}
		lines = append(lines, line)
	}
	return lines
}

// checkRestore requires expected after a restore with the files in each of several orders.
func (f *restoreFixture) checkRestore(expected []string) {
	f.Helper()
	for seed := range uint64(8) {
		paths := slices.Clone(f.paths)
		rand.New(rand.NewPCG(seed, 0)).Shuffle(len(paths), func(i, j int) { paths[i], paths[j] = paths[j], paths[i] })
		c := centertest.NewCenter(f.backup.Store.Clone())
		c.SetClock(112, 0)
		request, err := schemetest.Must(ReadSignedFiles(paths)).BuildRequest(c.Ledger().GetState())
		if err == nil {
			_, err = c.Restore(c.Store, request, c.Now, c.Now)
		}
		if actual := describeGroups(centertest.NewCenter(c.Store)); err != nil || !slices.Equal(actual, expected) {
			f.Fatalf("seed %d: error %v and neighborhoods\n%q, expected\n%q", seed, err, actual, expected)
		}
	}
}

func TestRestoreSkipsAnAbandonedRoster(t *testing.T) {
	f := newRestoreFixture(t)
	f.applyFile(nil, f.signEpoch(0, 3, 3, 1))
	f.applyFile(nil, f.signEpoch(0, 2, 2, 1), f.signEpoch(1, 2, 2, 1))
	f.applyFile(nil, f.signEpoch(0, 4, 4, 3))
	f.checkRestore(describeGroups(f.center))
}

func TestRestoreSkipsARosterThatItsBackupHasPassed(t *testing.T) {
	f := newRestoreFixture(t)
	f.applyFile(nil, f.signEpoch(0, 3, 3, 1))
	f.takeBackup()
	f.paths = nil
	f.applyFile(nil, f.signEpoch(0, 2, 2, 1), f.signEpoch(1, 2, 2, 1))
	f.checkRestore(describeGroups(f.center))
}

func TestRestoreSkipsADiscardedSplit(t *testing.T) {
	for _, isInBackup := range []bool{false, true} {
		f := newRestoreFixture(t)
		if f.applyFile(nil, f.signEpoch(0, 3, 3, 1)); isInBackup {
			f.takeBackup()
			f.paths = nil
		}
		expected := describeGroups(f.center)
		f.splits = []*enrollmentpb.Split{{Neighborhood: 2, SourceVersion: 2}}
		f.applyFile(f.planNeighborhood(2, 0, 1, 2), f.signEpoch(0, 2, 2, 1), f.signEpoch(2, 1, 1, 0))
		f.checkRestore(expected)
	}
}

func TestRestoreKeepsASplitAfterAReset(t *testing.T) {
	f := newRestoreFixture(t)
	f.applyFile(nil, f.signEpoch(0, 9, 9, 1))
	f.takeBackup()
	f.paths = nil
	f.center.ReplaceCertificate()
	reset := f.signEpoch(0, 2, 2, 0)
	reset.IsReset = true
	f.applyFile(nil, reset)
	f.splits = []*enrollmentpb.Split{{Neighborhood: 2, SourceVersion: 3}}
	f.applyFile(f.planNeighborhood(2, 0, 1, 2), f.signEpoch(0, 3, 3, 2), f.signEpoch(2, 1, 1, 0))
	expected := describeGroups(f.center)
	if len(expected) != 3 {
		t.Fatalf("the center has the neighborhoods %q, expected 3", expected)
	}
	f.checkRestore(expected)
}

func TestRestoreAppliesAResetAfterTheRostersThatItRevokes(t *testing.T) {
	f := newRestoreFixture(t)
	f.applyFile(nil, f.signEpoch(0, 2, 2, 1))
	f.applyFile(nil, f.signEpoch(0, 3, 3, 2))
	f.center.ReplaceCertificate()
	reset := f.signEpoch(0, 2, 2, 0)
	reset.IsReset = true
	f.applyFile(nil, reset)
	f.checkRestore(describeGroups(f.center))
	f.takeBackup()
	f.checkRestore(describeGroups(f.center))
}

func TestRestoreRefusesAGapInTheFiles(t *testing.T) {
	f := newRestoreFixture(t)
	f.applyFile(nil, f.signEpoch(0, 2, 2, 1))
	f.applyFile(nil, f.signEpoch(0, 3, 3, 2))
	if _, err := schemetest.Must(ReadSignedFiles(f.paths[1:])).BuildRequest(f.backup.Ledger().GetState()); err == nil {
		t.Error("version 3 was accepted without its base version 2")
	}
}

func TestRestoreFindsEachMeshByItsSubstation(t *testing.T) {
	for _, omitsDefinitions := range []bool{false, true} {
		f := newRestoreFixture(t)
		f.omitsDefinitions = omitsDefinitions
		schemetest.Must(f.center.CommitChange(&rpc.ApplyRequest{
			Meshes: []*rpc.Mesh{{Number: 3, Name: "fog5", Replicas: []uint32{5, 0}}},
		}))
		f.addNeighborhood(2, 3, 4)
		f.addNeighborhood(3, 4, 5)
		f.addNeighborhood(4, 3, 4)
		f.addNeighborhood(5, 5, 0)
		f.addNeighborhood(6, 0, 1, 2)
		f.checkRestore(describeGroups(f.center))
	}
}

func TestRestoreAcceptsAReplicaThatItsBackupLacks(t *testing.T) {
	for omitsDefinitions, expectedReplicas := range map[bool][]uint32{false: {3, 6, 4}, true: {3, 4}} {
		f := newRestoreFixture(t)
		f.omitsDefinitions = omitsDefinitions
		schemetest.Must(f.center.CommitChange(&rpc.ApplyRequest{FogNodes: centertest.NewFogNodes(7)}))
		f.addNeighborhood(2, 3, 6, 4)
		schemetest.Must(f.center.CommitChange(f.center.BuildReplicaChange(2, expectedReplicas...)))
		f.checkRestore(describeGroups(f.center))
	}
}

func TestApplyOmitsAReplicaThatWasRemovedAfterPlanning(t *testing.T) {
	f := newRestoreFixture(t)
	placement := f.planNeighborhood(2, 3, 5, 4)
	schemetest.Must(f.center.CommitChange(&rpc.ApplyRequest{RemovedFogNodes: []uint32{5}}))
	f.applyFile(placement, f.signEpoch(2, 1, 1, 0))
	if replicas := f.center.GetGroup(2).Replicas; !slices.Equal(replicas, []uint32{3, 4}) {
		t.Errorf("replicas are %v, expected [3 4]", replicas)
	}
}

func TestRestoreFindsTheSuccessorOfAPrimaryThatWasReplacedAfterPlanning(t *testing.T) {
	f := newRestoreFixture(t)
	placement, successor := f.planNeighborhood(2, 5, 3, 4), centertest.NewFogNodes(7)[6]
	successor.Name = "fog5"
	schemetest.Must(f.center.CommitChange(&rpc.ApplyRequest{
		FogNodes: []*rpc.FogNode{successor}, RemovedFogNodes: []uint32{5},
	}))
	f.takeBackup()
	f.applyFile(placement, f.signEpoch(2, 1, 1, 0))
	f.checkRestore(describeGroups(f.center))
}
