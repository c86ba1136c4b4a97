// Package enrollment is the operator's side of a roster change: it turns rows
// of meter changes into a proposal for the enrollment authority, and applies
// the authority's signed answer. Planning changes nothing in the cluster.
package enrollment

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/operator/admin"
	"fogsum.example/fogsum/internal/operator/inventory"
	"fogsum.example/fogsum/internal/platform/yamlfile"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/identity"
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
	// FetchEpochKeys returns the next epoch keys of the meters of some neighborhoods.
	FetchEpochKeys func(neighborhoods []uint32) (map[keys.Public]identity.EpochKey, error)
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
	// delayIntervalCount is added to the effective and the expiry interval.
	delayIntervalCount uint32
}

type planner struct {
	*Fleet
	Options
	neighborhoods map[string]*neighborhood
	nextNumber    uint32
	epochKeys     map[keys.Public]identity.EpochKey
	// postponesRotations makes a lack of epoch keys a warning instead of an error.
	postponesRotations bool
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

func (p *planner) buildPlan() (*Plan, error) {
	if p.ExpiryInterval <= p.EffectiveInterval {
		return nil, errors.New("the rosters would expire before they take effect")
	}
	plan := &Plan{Placement: &rpc.ApplyRequest{}, Proposal: &enrollmentpb.RosterProposal{
		Deployment: yamlfile.Encode(p.Deployment), EffectiveInterval: p.EffectiveInterval,
		ExpiryInterval: p.ExpiryInterval,
	}}
	selected, err := p.selectProposed(plan)
	if err != nil {
		return nil, err
	}
	var planErrors inventory.ErrorList
	var unplaced []admin.Unplaced
	for _, n := range selected {
		proposed := p.proposeRoster(n)
		if err := p.checkRoster(n, proposed); err != nil {
			planErrors.Add(fmt.Errorf("neighborhood %q: %w", n.Id, err))
		}
		plan.Proposal.Rosters = append(plan.Proposal.Rosters, proposed)
		if warning := proposed.DescribeFragility(); warning != "" {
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
		DelayIntervalCount: n.delayIntervalCount,
		EpochKeys:          make([][]byte, len(n.members)),
		MeterIds:           make([]string, 0, len(n.members)),
		MeterKeys:          make([]byte, 0, len(n.members)*keys.Size),
	}
	for index, member := range n.members {
		if epochKey, ok := p.epochKeys[member.Key]; ok {
			proposed.EpochKeys[index] = epochKey.Append(make([]byte, 0, identity.EpochKeySize))
		}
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
	return proposed.GetLimits().Validate()
}
