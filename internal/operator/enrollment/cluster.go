package enrollment

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/operator/admin"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/identity"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// FetchFleet reads the topology and the header of each latest roster from the center.
func FetchFleet(ctx context.Context, client *admin.Client) (fleet *Fleet, err error) {
	fleet = &Fleet{Deployment: client.Deployment}
	fleet.FetchEpochKeys = func(neighborhoods []uint32) (map[keys.Public]identity.EpochKey, error) {
		return client.FetchEpochKeys(ctx, neighborhoods)
	}
	fleet.FetchCapabilities = func(neighborhoodID string) (map[string]wire.Capabilities, error) {
		return client.FetchCapabilities(ctx, neighborhoodID)
	}
	if fleet.ClusterVersion, err = client.GetClusterVersion(ctx); err != nil {
		return nil, err
	}
	if fleet.Feeders, err = admin.FetchFeeders(ctx, client); err != nil {
		return nil, err
	}
	fleet.ScanRosters = func(ids []string, selection rpc.RosterSelection, visit func(roster.Schedule)) error {
		return client.ScanRosters(ctx, ids, selection, visit)
	}
	// Each neighborhood of the headers is in the later topology.
	var headers []*roster.Roster
	if err := client.ScanRosters(ctx, nil, rpc.RosterSelection_ROSTER_SELECTION_LATEST_HEADER,
		func(schedule roster.Schedule) { headers = append(headers, schedule.GetLatest()) }); err != nil {
		return nil, err
	}
	fleet.Topology, err = client.FetchTopology(ctx)
	idByNumber := map[uint32]string{}
	for _, status := range fleet.Topology.Neighborhoods {
		idByNumber[status.Neighborhood.Number] = status.Neighborhood.Id
	}
	for _, r := range headers {
		r.NeighborhoodID, fleet.Rosters = idByNumber[r.Neighborhood], append(fleet.Rosters, r)
	}
	return fleet, err
}

// RefreshQueue returns queue without what the center has applied.
func RefreshQueue(ctx context.Context, client *admin.Client, queue Queue) (Queue, error) {
	if len(queue) == 0 {
		return nil, nil
	}
	fleet, err := FetchFleet(ctx, client)
	if err != nil {
		return nil, err
	}
	fleet.Queue = queue
	return fleet.refreshQueue()
}

// checkReopenings fails if one of rosters follows a closure at a center of cluster version 4, which would change final
// roll-ups for it.
func checkReopenings(
	ctx context.Context, client *admin.Client, topology admin.Topology, rosters []*roster.Roster,
) error {
	closingByNumber := map[uint32]uint32{}
	for _, status := range topology.Neighborhoods {
		if status.HasIntervals {
			closingByNumber[status.Neighborhood.Number] = status.ClosingInterval
		}
	}
	for _, r := range rosters {
		if closing := closingByNumber[r.Neighborhood]; closing != 0 && closing < r.FirstInterval {
			version, err := client.GetClusterVersion(ctx)
			return cmp.Or(err, version.Require(clusterversion.V5, fmt.Sprintf("reopening %q", r.NeighborhoodID)))
		}
	}
	return nil
}

// signedRoster is an entry of a signed file.
type signedRoster struct {
	*enrollmentpb.SignedRoster
	parsed *roster.Roster
	// splits has the moves that create its neighborhood.
	splits []*enrollmentpb.Split
	// backfillEnd is the start of the next entry if this one only covers the time from an expiry to that, or else 0.
	backfillEnd uint32
}

// isObsolete reports whether r is a backfill without a gap or within a closure, or postpones a closure. The center
// can then hold rosters that the authority did not know of: those of a superseded file, or of a stolen key.
func (r signedRoster) isObsolete(status *rpc.NeighborhoodStatus) bool {
	if !r.IsReset && status.GetRosterVersion() == r.BaseVersion {
		return false
	}
	closing := status.GetClosingInterval()
	if r.backfillEnd != 0 {
		return r.parsed.FirstInterval < status.GetExpiryInterval() || closing != 0 && closing < r.backfillEnd
	}
	return r.parsed.IsClosing() && closing != 0 && closing < r.parsed.FirstInterval
}

// checkNeeded reports whether a center whose latest roster has currentVersion lacks r. It fails if r cannot follow.
func (r signedRoster) checkNeeded(currentVersion uint32) (bool, error) {
	switch {
	case currentVersion >= uint32(r.parsed.Version) && !r.IsReset:
		return false, nil
	case r.IsReset || currentVersion == r.BaseVersion || r.ResumeVersion != 0 && currentVersion >= r.ResumeVersion:
		return true, nil
	}
	return false, fmt.Errorf("roster version %d of neighborhood %q was planned against version %d, but the center "+
		"holds version %d", r.parsed.Version, r.parsed.NeighborhoodID, r.BaseVersion, currentVersion)
}

// decodeSigned returns the rosters of signed, and the Plan.Placement that the authority passed on.
// The authority may have omitted a new neighborhood, or given it another number.
func decodeSigned(signed *enrollmentpb.SignedRosters) (rosters []signedRoster, placement *rpc.ApplyRequest, err error) {
	numberByID, splits := map[string]uint32{}, map[uint32][]*enrollmentpb.Split{}
	for _, split := range signed.Splits {
		splits[split.Neighborhood] = append(splits[split.Neighborhood], split)
	}
	for _, entry := range signed.Rosters {
		parsed, err := roster.Parse(entry.Roster)
		if err != nil {
			return nil, nil, err
		}
		if last := len(rosters) - 1; last >= 0 && rosters[last].parsed.IsBackfillOf(parsed) {
			rosters[last].backfillEnd = parsed.FirstInterval
		}
		rosters = append(rosters,
			signedRoster{SignedRoster: entry, parsed: parsed, splits: splits[parsed.Neighborhood]})
		numberByID[parsed.NeighborhoodID] = parsed.Neighborhood
	}
	placement = &rpc.ApplyRequest{}
	err = proto.Unmarshal(signed.Placement, placement)
	for _, encoded := range signed.FogNodes {
		node := &rpc.FogNode{}
		placement.FogNodes, err = append(placement.FogNodes, node), cmp.Or(err, proto.Unmarshal(encoded, node))
	}
	for _, encoded := range signed.Neighborhoods {
		n := &rpc.Neighborhood{}
		placement.Neighborhoods, err = append(placement.Neighborhoods, n), cmp.Or(err, proto.Unmarshal(encoded, n))
	}
	placement.Neighborhoods = slices.DeleteFunc(placement.Neighborhoods, func(n *rpc.Neighborhood) bool {
		number, isSigned := numberByID[n.Id]
		n.Number = number
		return !isSigned
	})
	return rosters, placement, err
}

// BuildRequest returns what a center with topology lacks of signed. A file that arrives again, or after one that
// supersedes it, adds nothing, and undoes no change of placement.
func BuildRequest(topology admin.Topology, signed *enrollmentpb.SignedRosters) (*rpc.ApplyRequest, error) {
	rosters, placement, err := decodeSigned(signed)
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
	isDiscarded, meterCounts := map[uint32]bool{}, map[uint32]int{}
	var needed []signedRoster
	for _, entry := range rosters {
		currentVersion := statusByNumber[entry.parsed.Neighborhood].GetRosterVersion()
		if currentVersion == 0 && slices.ContainsFunc(entry.splits, func(split *enrollmentpb.Split) bool {
			return statusByNumber[split.SourceNeighborhood].GetRosterVersion() >= split.SourceVersion
		}) {
			isDiscarded[entry.parsed.Neighborhood] = true
			continue
		}
		isNeeded, err := entry.checkNeeded(currentVersion)
		if err != nil {
			return nil, fmt.Errorf("%w; apply the earlier files first, or run fogsum roster supersede", err)
		}
		if isNeeded && !entry.isObsolete(statusByNumber[entry.parsed.Neighborhood]) {
			request.Rosters, needed = append(request.Rosters, entry.Roster), append(needed, entry)
			meterCounts[entry.parsed.Neighborhood] = len(entry.parsed.Members)
		}
	}
	added := slices.DeleteFunc(slices.Clone(placement.Neighborhoods), func(n *rpc.Neighborhood) bool {
		return statusByNumber[n.Number] != nil || isDiscarded[n.Number]
	})
	if err := topology.AddNeighborhoods(request, placement, added, meterCounts); err != nil {
		return nil, err
	}
	for _, entry := range needed {
		if number := entry.parsed.Neighborhood; statusByNumber[number] == nil &&
			!slices.ContainsFunc(request.Neighborhoods, func(n *rpc.Neighborhood) bool { return n.Number == number }) {
			return nil, fmt.Errorf("the center lacks neighborhood %q, and the file has no site for it; plan its rows "+
				"again with fogsum roster change, and then run fogsum roster supersede", entry.parsed.NeighborhoodID)
		}
	}
	return request, nil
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
	findings, err := client.FetchFindings(ctx, "thin_committee")
	var thinIDs []string
	for _, finding := range findings {
		thinIDs = append(thinIDs, finding.NeighborhoodId)
	}
	scanErr := fleet.scanRosters(thinIDs, rpc.RosterSelection_ROSTER_SELECTION_ALL, func(s roster.Schedule) {
		if slices.ContainsFunc(s, func(r *roster.Roster) bool { return r.CountRemainingHolders() < r.MemberCount }) {
			ids = append(ids, s.GetLatest().NeighborhoodID)
		}
	})
	return ids, cmp.Or(err, scanErr)
}
