// Package enrollment is the operator's side of a roster change: it turns rows
// of meter changes into a proposal for the enrollment authority, and applies
// the authority's signed answer. Planning changes nothing in the cluster.
package enrollment

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/operator/admin"
	"fogsum.example/fogsum/internal/operator/inventory"
	"fogsum.example/fogsum/internal/platform/yamlfile"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

// Fleet is the state against which changes are planned.
type Fleet struct {
	Deployment *deployment.Deployment
	Topology   admin.Topology
	// Rosters holds the latest roster of each neighborhood that has one.
	Rosters []*roster.Roster
}

// Options apply to every roster of a proposal.
type Options struct {
	EffectiveInterval, ExpiryInterval uint32
	// ReplicaCount is the size of a new neighborhood's replica group.
	ReplicaCount int
	// Scheme, MinIncluded and MaxMissingPermille replace a roster's own value
	// unless they are nil.
	Scheme                          *scheme.ID
	MinIncluded, MaxMissingPermille *int
}

// Plan is a proposal, and what the operator should know before sending it.
type Plan struct {
	Proposal *enrollmentpb.RosterProposal
	// Placement holds what else the center lacks for the rosters.
	Placement *rpc.ApplyRequest
	Warnings  []string
}

// WriteFile writes the proposal, with Placement attached, to path.
func (p *Plan) WriteFile(path string) (digest enrollmentpb.Digest, err error) {
	if p.Proposal.Placement, err = proto.Marshal(p.Placement); err != nil {
		return digest, err
	}
	return enrollmentpb.WriteFile(path, p.Proposal)
}

// neighborhood is the working copy of one neighborhood's membership.
type neighborhood struct {
	*rpc.Neighborhood
	// previous is nil without a roster.
	previous *roster.Roster
	members  []roster.Member
	// isNew means that the center does not know the neighborhood.
	isNew, isChanged, isRotated bool
}

type planner struct {
	*Fleet
	Options
	neighborhoods map[string]*neighborhood
	nextNumber    uint32
}

func newPlanner(fleet *Fleet, options Options) *planner {
	p := &planner{Fleet: fleet, Options: options, neighborhoods: map[string]*neighborhood{}}
	for _, status := range fleet.Topology.Neighborhoods {
		p.neighborhoods[status.Neighborhood.Id] = &neighborhood{Neighborhood: status.Neighborhood}
		p.nextNumber = max(p.nextNumber, status.Neighborhood.Number+1)
	}
	for _, r := range fleet.Rosters {
		if n := p.neighborhoods[r.NeighborhoodID]; n != nil {
			n.previous, n.members = r, r.ListRemainingMembers()
		}
	}
	return p
}

// PlanRenewal proposes a new epoch for each neighborhood in rotatedIDs, and a
// later expiry for each other roster that expires before dueInterval.
func PlanRenewal(fleet *Fleet, rotatedIDs []string, dueInterval uint32, options Options) (*Plan, error) {
	p := newPlanner(fleet, options)
	for _, id := range rotatedIDs {
		n := p.neighborhoods[id]
		if n == nil || n.previous == nil {
			return nil, fmt.Errorf("neighborhood %q has no roster", id)
		}
		n.isRotated = true
	}
	for _, n := range p.neighborhoods {
		n.isChanged = n.isRotated || n.previous != nil && n.previous.ExpiryInterval < dueInterval
	}
	return p.buildPlan()
}

func (p *planner) buildPlan() (*Plan, error) {
	if p.ExpiryInterval <= p.EffectiveInterval {
		return nil, errors.New("the rosters would expire before they take effect")
	}
	plan := &Plan{Placement: &rpc.ApplyRequest{}, Proposal: &enrollmentpb.RosterProposal{
		Deployment: yamlfile.Encode(p.Deployment), EffectiveInterval: p.EffectiveInterval,
		ExpiryInterval: p.ExpiryInterval,
		HeldVersions:   map[uint32]uint32{},
	}}
	for _, r := range p.Rosters {
		plan.Proposal.HeldVersions[r.Neighborhood] = uint32(r.Version)
	}
	var planErrors inventory.ErrorList
	var unplaced []admin.Unplaced
	for _, n := range slices.SortedFunc(maps.Values(p.neighborhoods), func(a, b *neighborhood) int {
		return cmp.Compare(a.Number, b.Number)
	}) {
		if !n.isChanged {
			continue
		}
		proposed := p.proposeRoster(n)
		if err := p.checkRoster(n, proposed); err != nil {
			planErrors.Add(fmt.Errorf("neighborhood %q: %w", n.Id, err))
		}
		plan.Proposal.Rosters = append(plan.Proposal.Rosters, proposed)
		if warning := DescribeFragility(proposed); warning != "" {
			plan.Warnings = append(plan.Warnings, warning)
		}
		if n.isNew {
			plan.Placement.Neighborhoods = append(plan.Placement.Neighborhoods, n.Neighborhood)
			unplaced = append(unplaced, admin.Unplaced{
				Neighborhood: n.Neighborhood, MeterCount: len(n.members), ReplicaCount: p.ReplicaCount,
			})
		}
	}
	if err := planErrors.Join(); err != nil {
		return nil, err
	}
	warnings, err := p.Topology.PlaceReplicas(unplaced)
	plan.Warnings = append(plan.Warnings, warnings...)
	return plan, err
}

func (p *planner) proposeRoster(n *neighborhood) *enrollmentpb.ProposedRoster {
	header := roster.Header{Scheme: scheme.Default, Limits: roster.DefaultLimits()}
	if n.previous != nil {
		header = n.previous.Header
	}
	proposed := &enrollmentpb.ProposedRoster{
		Neighborhood: n.Number, NeighborhoodId: n.Id, BaseVersion: uint32(header.Version), Rotate: n.isRotated,
		Scheme:             uint32(*cmp.Or(p.Scheme, &header.Scheme)),
		MinIncluded:        uint32(*cmp.Or(p.MinIncluded, &header.Limits.MinIncluded)),
		MaxMissingPermille: uint32(*cmp.Or(p.MaxMissingPermille, &header.Limits.MaxMissingPermille)),
		MeterIds:           make([]string, 0, len(n.members)),
		MeterKeys:          make([]byte, 0, len(n.members)*keys.Size),
	}
	for _, member := range n.members {
		proposed.MeterIds = append(proposed.MeterIds, member.ID)
		proposed.MeterKeys = append(proposed.MeterKeys, member.Key[:]...)
	}
	return proposed
}

func (p *planner) checkRoster(n *neighborhood, proposed *enrollmentpb.ProposedRoster) error {
	if count := len(n.members); count == 0 || count > roster.MaxInitialMemberCount {
		return fmt.Errorf("would have %d meters, expected 1 to %d", count, roster.MaxInitialMemberCount)
	}
	if n.previous != nil && p.EffectiveInterval <= n.previous.FindLastChange() {
		return fmt.Errorf("an earlier change takes effect at %s; choose a later time",
			p.Deployment.Timing.StartTime(n.previous.FindLastChange()).Format(time.RFC3339))
	}
	return GetLimits(proposed).Validate()
}

// GetLimits returns the privacy limits of a proposed roster.
func GetLimits(proposed *enrollmentpb.ProposedRoster) roster.Limits {
	return roster.Limits{MinIncluded: int(proposed.MinIncluded), MaxMissingPermille: int(proposed.MaxMissingPermille)}
}

// DescribeFragility returns a warning if a proposed roster is too small to
// publish a total with one meter missing, or else "".
func DescribeFragility(proposed *enrollmentpb.ProposedRoster) string {
	count := len(proposed.MeterIds)
	switch required := GetLimits(proposed).CountRequired(count); {
	case required > count:
		return fmt.Sprintf("neighborhood %q has %d meters and a total needs %d: every total will be withheld",
			proposed.NeighborhoodId, count, required)
	case required == count:
		return fmt.Sprintf("neighborhood %q has %d meters and a total needs all of them: one dropout withholds it",
			proposed.NeighborhoodId, count)
	}
	return ""
}
