package enrollment

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/operator/admin"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/identity"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

// FetchFleet reads the topology and the current and scheduled rosters from the center.
func FetchFleet(ctx context.Context, client *admin.Client) (fleet *Fleet, err error) {
	fleet = &Fleet{Deployment: client.Deployment}
	fleet.FetchEpochKeys = func(neighborhoods []uint32) (map[keys.Public]identity.EpochKey, error) {
		return client.FetchEpochKeys(ctx, neighborhoods)
	}
	if fleet.Rosters, err = client.FetchSchedules(ctx, nil); err != nil {
		return nil, err
	}
	fleet.Topology, err = client.FetchTopology(ctx)
	return fleet, err
}

// Apply commits all of signed or none of it, and returns the number of rosters
// that the center did not hold yet.
func Apply(ctx context.Context, client *admin.Client, signed *enrollmentpb.SignedRosters) (int, error) {
	topology, err := client.FetchTopology(ctx)
	if err != nil {
		return 0, err
	}
	request, err := buildRequest(topology, signed)
	if err != nil || len(request.Rosters) == 0 {
		return 0, err
	}
	if err := client.CheckCenterKeys(ctx, request.Rosters); err != nil {
		return 0, err
	}
	if err := client.Apply(ctx, request); err != nil {
		if leadErr := CheckLead(client.Deployment.Timing, signed.EffectiveInterval, time.Now()); leadErr != nil {
			return 0, fmt.Errorf("%w\n%w; plan it again with a later --from", err, leadErr)
		}
		return 0, err
	}
	return len(request.Rosters), nil
}

// decodePlacement returns the Plan.Placement that the authority passed on.
func decodePlacement(signed *enrollmentpb.SignedRosters) (*rpc.ApplyRequest, error) {
	placement := &rpc.ApplyRequest{}
	err := proto.Unmarshal(signed.Placement, placement)
	for _, encoded := range signed.FogNodes {
		node := &rpc.FogNode{}
		placement.FogNodes, err = append(placement.FogNodes, node), cmp.Or(err, proto.Unmarshal(encoded, node))
	}
	for _, encoded := range signed.Neighborhoods {
		n := &rpc.Neighborhood{}
		placement.Neighborhoods, err = append(placement.Neighborhoods, n), cmp.Or(err, proto.Unmarshal(encoded, n))
	}
	return placement, err
}

// buildRequest omits what the center already holds, so that applying an old
// file again cannot undo a later change of placement.
func buildRequest(topology admin.Topology, signed *enrollmentpb.SignedRosters) (*rpc.ApplyRequest, error) {
	placement, err := decodePlacement(signed)
	if err != nil {
		return nil, err
	}
	request := &rpc.ApplyRequest{}
	statusByNumber := map[uint32]*rpc.NeighborhoodStatus{}
	for _, status := range topology.Neighborhoods {
		statusByNumber[status.Neighborhood.Number] = status
	}
	if len(statusByNumber) == 0 {
		request.FogNodes = placement.FogNodes
	}
	lastVersions := map[uint32]uint32{}
	for _, entry := range slices.Backward(signed.Rosters) {
		r, err := roster.Parse(entry.Roster)
		if err != nil {
			return nil, err
		}
		lastVersions[r.Neighborhood] = max(lastVersions[r.Neighborhood], uint32(r.Version))
		switch current := statusByNumber[r.Neighborhood].GetRosterVersion(); current {
		case lastVersions[r.Neighborhood]:
		case entry.BaseVersion:
			request.Rosters = append(request.Rosters, entry.Roster)
		default:
			return nil, fmt.Errorf("roster version %d of neighborhood %q was planned against version %d, but the "+
				"center holds version %d; apply signed files in order, or plan the change again",
				r.Version, r.NeighborhoodID, entry.BaseVersion, current)
		}
	}
	slices.Reverse(request.Rosters)
	// The authority may have omitted the roster of a new neighborhood.
	for _, n := range placement.Neighborhoods {
		if statusByNumber[n.Number] == nil && lastVersions[n.Number] != 0 {
			request.Neighborhoods = append(request.Neighborhoods, n)
		}
	}
	return request, nil
}

// ComputeApplyDeadline returns the first instant at which CheckLead fails.
func ComputeApplyDeadline(timing deployment.Timing, effectiveInterval uint32) time.Time {
	return timing.CloseTime(effectiveInterval - roster.MinLead)
}

// CheckLead fails if the center would refuse, at the time now, a change that
// takes effect at effectiveInterval.
func CheckLead(timing deployment.Timing, effectiveInterval uint32, now time.Time) error {
	if earliest := timing.IntervalAt(now) + roster.MinLead; effectiveInterval < earliest {
		return fmt.Errorf("the change takes effect at %s, but meters need notice: the earliest possible time is %s",
			timing.StartTime(effectiveInterval).Format(time.RFC3339), timing.StartTime(earliest).Format(time.RFC3339))
	}
	return nil
}

// ListThinCommittees returns the IDs of the neighborhoods whose committee the
// center reports as thin, except where a new one would have the same holders.
func ListThinCommittees(ctx context.Context, client *admin.Client, fleet *Fleet) (ids []string, err error) {
	status, err := client.FetchStatus(ctx, math.MaxUint32)
	isThin := map[string]bool{}
	for _, finding := range status.GetFindings() {
		if finding.Kind == "thin_committee" {
			isThin[finding.NeighborhoodId] = true
		}
	}
	for _, r := range fleet.Rosters {
		if isThin[r.NeighborhoodID] && r.CountRemainingHolders() < r.MemberCount {
			ids = append(ids, r.NeighborhoodID)
		}
	}
	return ids, err
}

// ReadSignedFiles returns the rosters and new neighborhoods of the signed files
// at paths, in that order, for the restore of a backup that predates them.
func ReadSignedFiles(paths []string) (*rpc.ApplyRequest, error) {
	request := &rpc.ApplyRequest{}
	for _, path := range paths {
		signed := &enrollmentpb.SignedRosters{}
		if _, err := enrollmentpb.ReadFile(path, signed); err != nil {
			return nil, err
		}
		placement, err := decodePlacement(signed)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		proto.Merge(request, placement)
		for _, entry := range signed.Rosters {
			request.Rosters = append(request.Rosters, entry.Roster)
		}
	}
	return request, nil
}
