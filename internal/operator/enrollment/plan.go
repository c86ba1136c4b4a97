// Package enrollment is the operator's side of a roster change: it turns rows
// of meter changes into a proposal for the enrollment authority, and applies
// the authority's signed answer. Planning changes nothing in the cluster. It leaves the
// authority's rules to package authority, with which the commands check each proposal.
package enrollment

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/site"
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
	// Rosters holds the roster.Schedule of one neighborhood after another.
	Rosters []*roster.Roster
	// FetchEpochKeys returns the next epoch keys of the meters of some neighborhoods.
	FetchEpochKeys func(neighborhoods []uint32) (map[keys.Public]identity.EpochKey, error)
}

// Options apply to every roster of a proposal.
type Options struct {
	// PlannedInterval is the open interval.
	PlannedInterval, EffectiveInterval, ExpiryInterval uint32
	// ReplicaCount is the size of a new neighborhood's replica group.
	ReplicaCount int
	// Scheme, MinIncluded and MaxMissingPermille replace a roster's own value
	// unless they are nil.
	Scheme                          *scheme.ID
	MinIncluded, MaxMissingPermille *int
	// CancelsScheduled supersedes the changes from EffectiveInterval on, instead of keeping them.
	CancelsScheduled bool
}

// Plan is a proposal, and what the operator should know before sending it.
type Plan struct {
	Proposal *enrollmentpb.RosterProposal
	// Placement holds what else the center lacks for the rosters.
	Placement *rpc.ApplyRequest
	Warnings  []string
	// NewFeeders lists the feeders that no neighborhood has had, and that may be mistyped.
	NewFeeders []string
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
	schedule roster.Schedule
	// previous is the latest roster, or nil.
	previous *roster.Roster
	// members are those at the effective interval.
	members []roster.Member
	// replacedIDs maps the ID of each meter that a swap adds to the ID that it removes.
	replacedIDs map[string]string
	// nextChange is the interval of the next scheduled join or removal, or 0.
	nextChange uint32
	// earliestChange and hasIntervals are as in rpc.NeighborhoodStatus.
	earliestChange uint32
	hasIntervals   bool
	// isNew means that the center does not know the neighborhood.
	isNew, isChanged, isRotated bool
	// delayIntervalCount is added to the effective and the expiry interval.
	delayIntervalCount uint32
}

type planner struct {
	*Fleet
	Options
	neighborhoods map[string]*neighborhood
	// idByName maps past, present and scheduled names to IDs.
	idByName   map[string]string
	nextNumber uint32
	epochKeys  map[keys.Public]identity.EpochKey
	// postponesRotations makes a lack of epoch keys a warning instead of an error.
	postponesRotations bool
	isRenewal          bool
}

func newPlanner(fleet *Fleet, options Options) *planner {
	p := &planner{
		Fleet: fleet, Options: options, neighborhoods: map[string]*neighborhood{}, idByName: map[string]string{},
	}
	schedules := map[string]roster.Schedule{}
	for _, r := range fleet.Rosters {
		schedules[r.NeighborhoodID] = append(schedules[r.NeighborhoodID], r)
	}
	for _, status := range fleet.Topology.Neighborhoods {
		id := status.Neighborhood.Id
		n := &neighborhood{
			Neighborhood: status.Neighborhood, schedule: schedules[id], previous: schedules[id].GetLatest(),
			nextChange: schedules[id].FindNextChange(p.getBaseInterval()), earliestChange: status.EarliestChange,
			hasIntervals: status.HasIntervals, replacedIDs: map[string]string{},
		}
		n.members, p.neighborhoods[id], p.nextNumber = p.listBaseMembers(n), n, max(p.nextNumber, n.Number+1)
		for _, s := range site.BuildHistory(status.SiteChanges) {
			p.idByName[s.Name] = id
		}
	}
	return p
}

// getBaseInterval returns the interval whose members the plan starts from.
func (p *planner) getBaseInterval() uint32 {
	if p.CancelsScheduled {
		return p.EffectiveInterval - 1
	}
	return p.EffectiveInterval
}

func (p *planner) listBaseMembers(n *neighborhood) []roster.Member {
	return n.schedule.ListMembers(p.getBaseInterval())
}

func (p *planner) resolveName(name string) (id string) { return cmp.Or(p.idByName[name], name) }

func (p *planner) findEnrolled(name string) (*neighborhood, error) {
	n := p.neighborhoods[p.resolveName(name)]
	if n == nil || n.previous == nil {
		return nil, fmt.Errorf("neighborhood %q has no roster", name)
	}
	return n, nil
}

func (p *planner) newPlan() *Plan {
	proposal := &enrollmentpb.RosterProposal{
		Deployment: yamlfile.Encode(p.Deployment), EffectiveInterval: p.EffectiveInterval,
		ExpiryInterval: p.ExpiryInterval, PlannedInterval: p.PlannedInterval,
	}
	for _, status := range p.Topology.Neighborhoods {
		latest := p.neighborhoods[status.Neighborhood.Id].previous
		if latest != nil && latest.IsClosing() && latest.FirstInterval < p.PlannedInterval+roster.MinLead {
			proposal.ClosedNeighborhoods = append(proposal.ClosedNeighborhoods, latest.Neighborhood)
		}
	}
	return &Plan{Placement: &rpc.ApplyRequest{}, Proposal: proposal}
}

func (p *planner) buildPlan() (*Plan, error) {
	plan := p.newPlan()
	if p.CancelsScheduled {
		plan.Warnings = p.cancelScheduled()
	}
	selected, err := p.selectProposed(plan)
	if err != nil {
		return nil, err
	}
	scheduledJoins := p.indexScheduledJoins()
	var planErrors inventory.ErrorList
	var unplaced []admin.Unplaced
	for _, n := range selected {
		proposed := p.proposeRoster(n)
		if err := p.checkSchedule(n, scheduledJoins); err != nil {
			planErrors.Add(fmt.Errorf("neighborhood %q: %w", n.Id, err))
		}
		plan.Proposal.Rosters = append(plan.Proposal.Rosters, proposed)
		if warning := proposed.FormatSizeWarning(); warning != "" && len(n.members) > 0 {
			plan.Warnings = append(plan.Warnings, warning)
		}
		if len(n.members) == 0 {
			plan.Warnings = append(plan.Warnings, fmt.Sprintf("neighborhood %q closes", n.Id))
		} else if n.nextChange != 0 && n.previous.IsClosing() {
			plan.Warnings = append(plan.Warnings, fmt.Sprintf("neighborhood %q closes at %s; add any meter that joins "+
				"it now to its next neighborhood from then on", n.Id, p.formatInterval(n.previous.FirstInterval)))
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
	p.Topology.AttachDefinitions(plan.Placement)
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
		DelayIntervalCount: n.delayIntervalCount, CancelsScheduled: p.CancelsScheduled, IsRenewal: p.isRenewal,
		KeepsScheme: p.Scheme == nil, KeepsLimits: p.MinIncluded == nil && p.MaxMissingPermille == nil,
		Changes:   p.listChanges(n),
		EpochKeys: make([][]byte, len(n.members)),
		MeterIds:  make([]string, 0, len(n.members)),
		MeterKeys: make([]byte, 0, len(n.members)*keys.Size),
	}
	for index, member := range n.members {
		proposed.EpochKeys[index] = p.encodeEpochKey(member)
		proposed.MeterIds = append(proposed.MeterIds, member.ID)
		proposed.MeterKeys = append(proposed.MeterKeys, member.Key[:]...)
	}
	return proposed
}

// encodeEpochKey returns nil if member has uploaded no key.
func (p *planner) encodeEpochKey(member roster.Member) []byte {
	if epochKey, ok := p.epochKeys[member.Key]; ok {
		return epochKey.Append(make([]byte, 0, identity.EpochKeySize))
	}
	return nil
}

// listChanges returns how the members of n differ from those that the center has.
func (p *planner) listChanges(n *neighborhood) (changes []*enrollmentpb.MeterChange) {
	if !n.isChanged || n.previous == nil {
		return nil
	}
	base := p.listBaseMembers(n)
	leaving, isRemaining := roster.SubtractMembers(base, n.members), map[string]bool{}
	for _, member := range n.previous.ListRemainingMembers() {
		isRemaining[member.ID] = true
	}
	for _, member := range roster.SubtractMembers(n.members, base) {
		change := &enrollmentpb.MeterChange{JoiningId: member.ID}
		// An ID that gets another key replaces itself, whatever the rows say.
		replacedIDs := []string{member.ID}
		// A meter that is scheduled to leave may be gone when a postponed swap takes effect, which is no conflict.
		if id := n.replacedIDs[member.ID]; isRemaining[id] {
			replacedIDs = append(replacedIDs, id)
		}
		for _, id := range replacedIDs {
			index := slices.IndexFunc(leaving, func(other roster.Member) bool { return other.ID == id })
			if index >= 0 && change.LeavingId == "" {
				change.LeavingId, change.LeavingEpochKey = id, p.encodeEpochKey(leaving[index])
				leaving = slices.Delete(leaving, index, index+1)
			}
		}
		changes = append(changes, change)
	}
	for _, member := range leaving {
		changes = append(changes,
			&enrollmentpb.MeterChange{LeavingId: member.ID, LeavingEpochKey: p.encodeEpochKey(member)})
	}
	return changes
}
