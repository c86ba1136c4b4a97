package authority_test

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/authority"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/operator/enrollment"
	"fogsum.example/fogsum/internal/operator/inventory"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

// fixture connects an operator's planner to an authority through files, and
// applies signed rosters under the center's rules.
type fixture struct {
	*testing.T
	authorityPath string
	fleet         *enrollment.Fleet
	options       enrollment.Options
}

// newFixture enrolls large-0 to large-199 in "large", and small-0 to small-11 in "small".
func newFixture(t *testing.T) *fixture {
	f := &fixture{T: t, authorityPath: t.TempDir(), options: enrollment.Options{ExpiryInterval: 1000, ReplicaCount: 3}}
	key, err := authority.Create(f.authorityPath)
	f.requireSuccess(err)
	f.fleet = &enrollment.Fleet{Deployment: &deployment.Deployment{
		FormatVersion: deployment.FormatVersion, ID: make([]byte, deployment.IDSize),
		Timing:       deployment.DefaultTiming(),
		AuthorityKey: deployment.Hex(key), CenterSigningKey: deployment.Hex(key),
	}}
	for node := range uint32(3) {
		name := fmt.Sprint("s", node)
		f.fleet.Topology.FogNodes = append(f.fleet.Topology.FogNodes,
			&rpc.FogNodeStatus{Node: &rpc.FogNode{Node: node, Name: name, FailureDomain: name}, Incarnation: 1})
	}
	f.applyChanges(slices.Concat(repeatRow(200, "add,large-%d,large,,f,s0"),
		repeatRow(12, "add,small-%d,small,,f,s1"))...)
	return f
}

func repeatRow(count int, format string) (rows []string) {
	for index := range count {
		rows = append(rows, fmt.Sprintf(format, index))
	}
	return rows
}

func (f *fixture) requireSuccess(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

// requireText accepts a diff or an error as actual.
func (f *fixture) requireText(actual any, expected string) {
	f.Helper()
	if !strings.Contains(fmt.Sprint(actual), expected) {
		f.Errorf("result is %.600q, expected it to contain %q", fmt.Sprint(actual), expected)
	}
}

// planChanges takes rows of action, meter, neighborhood, replaces, feeder and
// substation. A meter's key is a hash of its action and its ID in lower case.
func (f *fixture) planChanges(rows ...string) (*enrollment.Plan, error) {
	content := "public_key,action,meter,neighborhood,replaces,feeder,substation\n"
	for _, row := range rows {
		fields := strings.Split(strings.ToLower(row), ",")
		seed := sha256.Sum256([]byte(fields[0] + fields[1]))
		key, err := keys.NewPrivate(seed[:])
		f.requireSuccess(err)
		content += fmt.Sprintf("%s,%s\n", key.Public(), row)
	}
	path := filepath.Join(f.TempDir(), "changes.csv")
	f.requireSuccess(os.WriteFile(path, []byte(content), 0o600))
	changes, err := inventory.ReadChanges(path, "")
	f.requireSuccess(err)
	return enrollment.PlanChanges(f.fleet, changes, f.advanceOptions())
}

func (f *fixture) advanceOptions() enrollment.Options {
	f.options.EffectiveInterval += 10
	return f.options
}

func (f *fixture) proposeChanges(rows ...string) *enrollmentpb.RosterProposal {
	f.Helper()
	plan, err := f.planChanges(rows...)
	f.requireSuccess(err)
	_, err = plan.WriteFile(filepath.Join(f.TempDir(), "proposal"))
	f.requireSuccess(err)
	return plan.Proposal
}

func (f *fixture) signProposal(
	proposal *enrollmentpb.RosterProposal,
) (signed *enrollmentpb.SignedRosters, diff string, err error) {
	path := filepath.Join(f.TempDir(), "proposal")
	_, err = enrollmentpb.WriteFile(path, proposal)
	f.requireSuccess(err)
	return f.signFile(path)
}

func (f *fixture) signFile(path string) (signed *enrollmentpb.SignedRosters, diff string, err error) {
	signer, err := authority.Open(f.authorityPath)
	f.requireSuccess(err)
	defer signer.Close()
	review, err := signer.Review(path)
	if err != nil {
		return nil, "", err
	}
	var output strings.Builder
	f.requireSuccess(review.WriteDiff(&output, true))
	review.WriteSummary(&output, time.Unix(0, 0))
	signed, err = signer.Sign(review)
	return signed, output.String(), err
}

func (f *fixture) applyProposal(proposal *enrollmentpb.RosterProposal) (diff string) {
	f.Helper()
	signed, diff, err := f.signProposal(proposal)
	f.requireSuccess(err)
	placement := &rpc.ApplyRequest{}
	f.requireSuccess(proto.Unmarshal(signed.Placement, placement))
	for _, n := range placement.Neighborhoods {
		f.fleet.Topology.Neighborhoods = append(f.fleet.Topology.Neighborhoods,
			&rpc.NeighborhoodStatus{Neighborhood: n})
	}
	for _, entry := range signed.Rosters {
		next, err := roster.Parse(entry.Roster)
		f.requireSuccess(err)
		previous := f.findRoster(next.NeighborhoodID)
		f.requireSuccess(next.Verify(f.fleet.Deployment))
		f.requireSuccess(roster.CheckSuccessor(previous, next, proposal.EffectiveInterval))
		f.fleet.Rosters = append(slices.DeleteFunc(f.fleet.Rosters, func(r *roster.Roster) bool {
			return r == previous
		}), next)
	}
	return diff
}

func (f *fixture) applyChanges(rows ...string) (diff string) {
	f.Helper()
	return f.applyProposal(f.proposeChanges(rows...))
}

func (f *fixture) findRoster(neighborhoodID string) *roster.Roster {
	for _, r := range f.fleet.Rosters {
		if r.NeighborhoodID == neighborhoodID {
			return r
		}
	}
	return nil
}

// listSwaps returns rows that swap count holders, or count other meters, of "large".
func (f *fixture) listSwaps(count int, selectsHolders bool) (rows []string) {
	r := f.findRoster("large")
	for slot, member := range r.Members {
		if member.Until == 0 && slices.Contains(r.Committee, slot) == selectsHolders && len(rows) < count {
			rows = append(rows, fmt.Sprintf("swap,new-%s,,%[1]s", member.ID))
		}
	}
	return rows
}
