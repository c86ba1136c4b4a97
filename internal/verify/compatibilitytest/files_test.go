package compatibilitytest

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"fogsum.example/fogsum/internal/authority"
	"fogsum.example/fogsum/internal/center/api/export"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/crypto/scheme/schemetest"
	"fogsum.example/fogsum/internal/operator/provision"
	"fogsum.example/fogsum/internal/platform/config"
	"fogsum.example/fogsum/internal/platform/yamlfile"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/deploymentfile"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

var meterIDs = []string{"m-1", "m-2", "m-3", "m-4", "m-5"}

type fixture struct {
	*provision.Directory
	// rosters has the elgamal epoch, then the paillier epoch.
	rosters       []*roster.Roster
	firstInterval uint32
}

// openFixture makes a copy of the stored files the working directory.
func openFixture(t *testing.T) *fixture {
	directory := t.TempDir()
	schemetest.Must(0, os.CopyFS(directory, os.DirFS("testdata/v1")))
	t.Chdir(directory)
	f := &fixture{Directory: schemetest.Must(provision.Open("deployment"))}
	for _, path := range []string{"initial.signed", "rotation.signed"} {
		signed := &enrollmentpb.SignedRosters{}
		schemetest.Must(enrollmentpb.ReadFile(path, signed))
		f.rosters = append(f.rosters, schemetest.Must(roster.Parse(signed.Rosters[0].Roster)))
	}
	f.firstInterval = f.rosters[0].FirstInterval
	return f
}

func checkEqual[T any](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if diff := cmp.Diff(expected, actual); diff != "" {
		t.Errorf("%s (-expected +actual):\n%s", name, diff)
	}
}

func TestDeploymentAndConfigurationFiles(t *testing.T) {
	f := openFixture(t)
	checkEqual(t, "timing", f.Deployment.Timing, deployment.Timing{
		Interval: 10 * time.Second, Cutoff: 2 * time.Second, Deadline: 5 * time.Second,
	})

	center := schemetest.Must(config.LoadCenter(f.GetCenterConfigPath(0)))
	expected := []string{"127.0.74.10:7410", "127.0.74.10:7411", "127.0.74.10:7412"}
	checkEqual(t, "centers.yaml", f.Centers, []provision.CenterNode{
		{RPCAddress: expected[0], MetricsAddress: expected[1], APIAddress: expected[2]},
	})
	checkEqual(t, "center addresses", []string{center.RPCListen, center.MetricsListen, center.APIListen}, expected)
	checkEqual(t, "peers", center.Peers, map[uint32]string{0: expected[0]})

	fog := schemetest.Must(config.LoadFog(f.GetFogConfigPath(0)))
	operator := schemetest.Must(config.LoadOperator(f.GetOperatorConfigPath()))
	checkEqual(t, "center lists", slices.Concat(fog.Centers, operator.Centers, operator.APIURLs), []string{
		expected[0], expected[0], "https://" + expected[2],
	})
	expected = []string{"127.0.74.20:7400", "127.0.74.20:7400", "127.0.74.20:7401"}
	checkEqual(t, "fog addresses", []string{fog.MeterListen, fog.RPCListen, fog.MetricsListen}, expected)
	node := schemetest.Must(f.ListFogNodes())[0]
	checkEqual(t, "substation.yaml", []string{
		node.MeterAddress.String(), node.RPCAddress, node.MetricsAddress, node.Name,
	}, append(expected, "north"))

	route := schemetest.Must(roster.ParseRoute(schemetest.Must(os.ReadFile("elm.route"))))
	if len(route.Replicas) != 3 ||
		!slices.Contains(route.Replicas, roster.Endpoint{Address: node.MeterAddress, Key: fog.Key.Public()}) {
		t.Errorf("route has the replicas %v, expected three, with the address and key of fog-0", route.Replicas)
	}
}

func TestEnrollmentFiles(t *testing.T) {
	f := openFixture(t)
	proposal := &enrollmentpb.RosterProposal{}
	schemetest.Must(enrollmentpb.ReadFile("deployment/initial.proposal", proposal))
	checkEqual(t, "proposed interval", proposal.EffectiveInterval, f.firstInterval)
	checkEqual(t, "schemes", []scheme.ID{f.rosters[0].Scheme, f.rosters[1].Scheme},
		[]scheme.ID{scheme.ElGamal, scheme.Paillier})

	a := schemetest.Must(authority.Open("authority", f.Deployment.Timing.StartTime(f.rosters[1].FirstInterval)))
	defer a.Close()
	checkEqual(t, "root", schemetest.Must(deploymentfile.LoadRoot("authority/root.yaml")), f.Deployment.Root)
	_, err := a.Review("rotation.proposal", authority.Decisions{})
	if !strings.Contains(fmt.Sprint(err), "plan it again") {
		t.Errorf("the review of the stored proposal has the error %v, expected a request to plan it again", err)
	}
	// The chain continues from the archived roster, and from no other.
	proposal.Kind, proposal.PlannedInterval = enrollmentpb.RosterProposal_KIND_CHANGE, f.rosters[1].FirstInterval
	proposal.Deployment, proposal.ExpiryInterval = yamlfile.Encode(f.Deployment), proposal.EffectiveInterval+1
	for index, expected := range []error{enrollmentpb.ErrNotApplied, nil} {
		r := f.rosters[index]
		proposal.Rosters = []*enrollmentpb.ProposedRoster{{
			Neighborhood: r.Neighborhood, NeighborhoodId: r.NeighborhoodID, BaseVersion: uint32(r.Version),
			BaseDigest: r.ComputeDigest(),
		}}
		check := authority.Check{ArchivePath: "authority/archive", Now: f.Deployment.Timing.StartTime(r.FirstInterval)}
		if _, err := check.ReviewProposal(proposal, nil); !errors.Is(err, expected) {
			t.Errorf("a proposal that follows version %d has the error %v, expected %v", r.Version, err, expected)
		}
	}
}

func TestSignedOutcomes(t *testing.T) {
	f := openFixture(t)
	for format, listCount := range map[string]int{"jsonl": 1, "csv": 0, "parquet": 0} {
		report := schemetest.Must(export.VerifyFile(t.Context(), f.Deployment, "outcomes."+format, format))
		checkEqual(t, format, report, export.Report{PublishedCount: 1, WithheldCount: 1, IncludedListCount: listCount})
	}
}
