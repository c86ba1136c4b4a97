// Package enrollment is the operator's side of a roster change: it turns rows
// of meter changes into a proposal for the enrollment authority, and applies
// the authority's signed answer. Planning changes nothing in the cluster. It leaves the
// authority's rules to package authority, with which the commands check each proposal.
package enrollment

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/site"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/operator/admin"
	"fogsum.example/fogsum/internal/platform/yamlfile"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/identity"
	"fogsum.example/fogsum/internal/protocol/partition"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// Fleet is the state against which changes are planned.
type Fleet struct {
	Deployment *deployment.Deployment
	Topology   admin.Topology
	// Rosters holds the roster.Schedule of one neighborhood after another.
	Rosters []*roster.Roster
	// Queue may have operations that Rosters has too.
	Queue Queue
	// FetchEpochKeys returns the next epoch keys of the meters of some neighborhoods.
	FetchEpochKeys func(neighborhoods []uint32) (map[keys.Public]identity.EpochKey, error)
	// FetchCapabilities returns what the meters of a neighborhood have stated, by ID.
	FetchCapabilities func(neighborhoodID string) (map[string]wire.Capabilities, error)
	// ClusterVersion is zero for a deployment that has not started.
	ClusterVersion clusterversion.Version
	// ReviewProposal, unless it is nil, predicts the authority's answer, from the center's rosters.
	ReviewProposal func(*enrollmentpb.RosterProposal, []*roster.Roster) (warnings []string, err error)
	// AskConfirmation, unless it is nil, fails if the operator rejects what may be a mistake in a file.
	AskConfirmation func(question string) error
}

// Options apply to every roster of a proposal.
type Options struct {
	// These are as in enrollmentpb.RosterProposal.
	PlannedInterval, EffectiveInterval, ExpiryInterval uint32
	IsRelative                                         bool
	// SupersedesAll is for PlanSupersede.
	SupersedesAll bool
	// ReplicaCount is the size of a new neighborhood's replica group.
	ReplicaCount int
	// Scheme, MinIncluded and MaxMissingPermille replace the value of each rotated or new neighborhood
	// unless they are nil.
	Scheme                          *scheme.ID
	MinIncluded, MaxMissingPermille *int
	// LabelKind, unless it is nil, selects the subtotals of each neighborhood that the command names. It also states
	// that the meters that have never been in contact support them.
	LabelKind *partition.Kind
}

// Plan is a proposal, and what the operator should know before sending it.
type Plan struct {
	Proposal *enrollmentpb.RosterProposal
	// Placement holds what else the center lacks for the rosters.
	Placement *rpc.ApplyRequest
	// Queue replaces that of the Fleet.
	Queue    Queue
	Warnings []string
}

// WriteFile writes the proposal, with Placement attached, to path.
func (p *Plan) WriteFile(path string) (digest enrollmentpb.Digest, err error) {
	if p.Proposal.Placement, err = proto.Marshal(p.Placement); err != nil {
		return digest, err
	}
	return enrollmentpb.WriteFile(path, p.Proposal)
}

// neighborhood is the working copy of one neighborhood.
type neighborhood struct {
	id     string
	number uint32
	// isNew means that the center does not know the neighborhood. latest is its latest roster there, or nil.
	isNew  bool
	latest *roster.Roster
	// waiting has the site and the rotation. joining and isLeaving are its operations, by meter ID.
	waiting   *enrollmentpb.WaitingChange
	joining   map[string]joiningMeter
	isLeaving map[string]bool
	// isRequested means that the command changes it, and so fails if the authority would refuse that.
	isRequested bool
	// isNamed adds it to a proposal that supersedes, with or without operations.
	isNamed, bringsForward bool
	renewalInterval        uint32
	// isListed means that a row states where its meter belongs or which label it has. labelInputs is by meter ID.
	isListed    bool
	labelInputs map[string]labelInput
	// labels is nil until getLabels.
	labels *roster.Labels
}

// joiningMeter has the index that keeps a roster's slots in the order of the rows.
type joiningMeter struct {
	roster.Member
	index int
}

func (n *neighborhood) getOperation() roster.Operation {
	operation := roster.Operation{Leave: slices.Sorted(maps.Keys(n.isLeaving))}
	compareIndexes := func(a, b joiningMeter) int { return a.index - b.index }
	for _, meter := range slices.SortedFunc(maps.Values(n.joining), compareIndexes) {
		operation.Join = append(operation.Join, meter.Member)
	}
	return operation
}

// listMembers returns the members after the waiting operations.
func (n *neighborhood) listMembers() []roster.Member {
	return n.getOperation().ApplyToMembers(n.latest.ListRemainingMembers())
}

func (n *neighborhood) hasOperations() bool {
	return len(n.joining)+len(n.isLeaving) > 0 || n.waiting.Operations.Rotate || n.waiting.Operations.Labels != nil
}

type planner struct {
	*Fleet
	Options
	kind          enrollmentpb.RosterProposal_Kind
	neighborhoods map[string]*neighborhood
	// idByName maps past, present and scheduled names to IDs.
	idByName   map[string]string
	nextNumber uint32
	joinCount  int
	epochKeys  map[keys.Public]identity.EpochKey
}

func newPlanner(fleet *Fleet, options Options) (*planner, error) {
	p := &planner{
		Fleet: fleet, Options: options, kind: enrollmentpb.RosterProposal_KIND_CHANGE,
		neighborhoods: map[string]*neighborhood{}, idByName: map[string]string{},
	}
	schedules := indexSchedules(fleet.Rosters)
	for _, status := range fleet.Topology.Neighborhoods {
		n := p.addNeighborhood(status.Neighborhood.Id, status.Neighborhood.Number)
		n.isNew, n.latest, n.waiting.Feeder = false, schedules[n.id].GetLatest(), status.Neighborhood.Feeder
		for _, s := range site.BuildHistory(status.SiteChanges) {
			if p.idByName[s.Name] = n.id; s.FirstInterval <= p.PlannedInterval {
				n.waiting.Substation = s.Substation
			}
		}
	}
	for _, waiting := range fleet.Queue.RemoveApplied(fleet.Rosters) {
		operation, err := waiting.Operations.ParseOperation()
		if err != nil {
			return nil, fmt.Errorf("the queue: %w", err)
		}
		n := p.neighborhoods[waiting.Operations.NeighborhoodId]
		if n == nil {
			n = p.addNeighborhood(waiting.Operations.NeighborhoodId, p.nextNumber)
			n.waiting = waiting
		}
		n.waiting.Operations, n.waiting.BaseEpoch = waiting.Operations, waiting.BaseEpoch
		n.waiting.UndoInterval = waiting.UndoInterval
		for _, id := range operation.Leave {
			n.isLeaving[id] = true
		}
		for _, member := range operation.Join {
			p.recordJoin(n, member)
		}
	}
	return p, nil
}

func (p *planner) addNeighborhood(id string, number uint32) *neighborhood {
	n := &neighborhood{
		id: id, number: number, isNew: true, joining: map[string]joiningMeter{}, isLeaving: map[string]bool{},
		waiting: &enrollmentpb.WaitingChange{Operations: &enrollmentpb.ProposedRoster{}},
	}
	p.neighborhoods[id], p.nextNumber = n, max(p.nextNumber, number+1)
	return n
}

func (p *planner) recordJoin(n *neighborhood, member roster.Member) {
	if n.isLeaving[member.ID] {
		n.waiting.UndoInterval = p.PlannedInterval
	}
	delete(n.isLeaving, member.ID)
	n.joining[member.ID], p.joinCount = joiningMeter{member, p.joinCount}, p.joinCount+1
}

func (p *planner) recordRemoval(n *neighborhood, id string) {
	if _, isJoining := n.joining[id]; isJoining {
		n.waiting.UndoInterval = p.PlannedInterval
	}
	delete(n.joining, id)
	n.isLeaving[id] = true
}

// applySettings gives n the scheme and limits that the options set.
func (p *planner) applySettings(n *neighborhood) {
	operations := n.waiting.Operations
	if p.Scheme != nil {
		operations.Scheme = new(uint32(*p.Scheme))
	}
	if p.MinIncluded != nil {
		operations.MinIncluded = new(uint32(*p.MinIncluded))
	}
	if p.MaxMissingPermille != nil {
		operations.MaxMissingPermille = new(uint32(*p.MaxMissingPermille))
	}
}

func (p *planner) resolveName(name string) (id string) { return cmp.Or(p.idByName[name], name) }

func (p *planner) findEnrolled(name string) (*neighborhood, error) {
	n := p.neighborhoods[p.resolveName(name)]
	if n == nil || n.latest == nil {
		return nil, fmt.Errorf("neighborhood %q has no roster", name)
	}
	return n, nil
}

// listNeighborhoods returns those that satisfy isSelected, in order of their numbers.
func (p *planner) listNeighborhoods(isSelected func(*neighborhood) bool) []*neighborhood {
	return slices.DeleteFunc(slices.SortedFunc(maps.Values(p.neighborhoods), func(a, b *neighborhood) int {
		return cmp.Compare(a.number, b.number)
	}), func(n *neighborhood) bool { return !isSelected(n) })
}

// buildPlan proposes the waiting operations and the due renewals. It leaves out what the authority would refuse,
// unless the command has requested that, so that no waiting operation blocks another neighborhood or a renewal.
func (p *planner) buildPlan() (*Plan, error) {
	var queue Queue
	var numbers []uint32
	warnings, err := p.planLabels()
	if err != nil {
		return nil, err
	}
	selected := p.listNeighborhoods(func(n *neighborhood) bool {
		return n.hasOperations() || n.isNamed || n.renewalInterval != 0
	})
	for _, n := range selected {
		operations := n.waiting.Operations
		operations.NeighborhoodId, operations.BaseDigest = n.id, n.latest.ComputeDigest()
		if operations.SetOperation(n.getOperation()); n.hasOperations() {
			queue = append(queue, n.waiting)
		}
		if n.latest != nil {
			numbers = append(numbers, n.number)
		}
	}
	if len(numbers) > 0 {
		if p.epochKeys, err = p.FetchEpochKeys(numbers); err != nil {
			return nil, err
		}
	}
	for isOmitted := map[string]bool{}; ; {
		plan, err := p.buildProposal(selected, isOmitted)
		failures, isLocal := errors.AsType[enrollmentpb.NeighborhoodErrors](err)
		if !isLocal {
			plan.Queue, plan.Warnings = queue, append(warnings, plan.Warnings...)
			return plan, err
		}
		failedIDs := slices.Sorted(maps.Keys(failures))
		for _, id := range failedIDs {
			n, kind := p.neighborhoods[id], "the waiting change"
			if isOmitted[id] || !n.hasOperations() {
				n.renewalInterval, n.isNamed, kind = 0, false, "rotation"
			}
			warnings = append(warnings, fmt.Sprintf("%s is postponed: neighborhood %q: %v", kind, id, failures[id]))
		}
		maps.Copy(isOmitted, queue.findLinked(failedIDs...))
		// A requested change may wait for a file to be applied, but for nothing else.
		maps.DeleteFunc(failures, func(_ string, err error) bool { return errors.Is(err, enrollmentpb.ErrNotApplied) })
		isRefused := queue.findLinked(slices.Collect(maps.Keys(failures))...)
		if slices.ContainsFunc(selected, func(n *neighborhood) bool { return n.isRequested && isRefused[n.id] }) {
			return nil, p.describeRefusal(failures, isRefused)
		}
	}
}

// describeRefusal names the remedy if a change of the neighborhoods in isRefused was waiting before the command.
func (p *planner) describeRefusal(failures error, isRefused map[string]bool) error {
	for _, waiting := range p.Queue.RemoveApplied(p.Rosters) {
		if id := waiting.Operations.NeighborhoodId; isRefused[id] {
			return fmt.Errorf("the authority would refuse this proposal: %w\nIt has a waiting change of %q, which "+
				"fogsum roster withdraw removes", failures, id)
		}
	}
	return fmt.Errorf("the authority would refuse this proposal: %w", failures)
}

// buildProposal returns a plan also with an error. It has no operations of the neighborhoods in isOmitted.
func (p *planner) buildProposal(selected []*neighborhood, isOmitted map[string]bool) (*Plan, error) {
	plan := &Plan{Placement: &rpc.ApplyRequest{}, Proposal: &enrollmentpb.RosterProposal{
		Kind: p.kind, Deployment: yamlfile.Encode(p.Deployment), PlannedInterval: p.PlannedInterval,
		EffectiveInterval: p.EffectiveInterval, ExpiryInterval: p.ExpiryInterval, IsRelative: p.IsRelative,
	}}
	var unplaced []admin.Unplaced
	fogByName, failures := p.Topology.MapSubstations(), enrollmentpb.NeighborhoodErrors{}
	for _, n := range selected {
		proposed, members := proto.CloneOf(n.waiting.Operations), n.listMembers()
		if isOmitted[n.id] || p.kind == enrollmentpb.RosterProposal_KIND_RESET {
			proposed, members = &enrollmentpb.ProposedRoster{}, n.latest.ListRemainingMembers()
		}
		if isOmitted[n.id] && n.renewalInterval == 0 && !n.isNamed {
			continue
		}
		if err := p.completeRoster(proposed, n, members); err != nil {
			failures[n.id] = err
		}
		plan.Proposal.Rosters = append(plan.Proposal.Rosters, proposed)
		if warning := formatSizeWarning(proposed, n, len(members)); warning != "" {
			plan.Warnings = append(plan.Warnings, warning)
		}
		if primary, hasFogNode := fogByName[n.waiting.Substation]; n.isNew && hasFogNode {
			definition := &rpc.Neighborhood{
				Number: n.number, Id: n.id, Feeder: n.waiting.Feeder, Replicas: []uint32{primary},
			}
			plan.Placement.Neighborhoods = append(plan.Placement.Neighborhoods, definition)
			unplaced = append(unplaced, admin.Unplaced{
				Neighborhood: definition, MeterCount: len(n.joining), ReplicaCount: int(n.waiting.ReplicaCount),
			})
		} else if n.isNew && len(proposed.Joining) > 0 {
			failures[n.id] = fmt.Errorf("substation %q has no fog node", n.waiting.Substation)
		}
	}
	if len(failures) > 0 {
		return plan, failures
	}
	warnings, err := p.Topology.PlaceReplicas(unplaced)
	p.Topology.AttachDefinitions(plan.Placement)
	if plan.Warnings = append(plan.Warnings, warnings...); err == nil && p.ReviewProposal != nil {
		warnings, err = p.ReviewProposal(plan.Proposal, p.Rosters)
		plan.Warnings = append(plan.Warnings, warnings...)
	}
	return plan, err
}

// completeRoster adds to proposed, whose result is members, what the center has of n.
func (p *planner) completeRoster(
	proposed *enrollmentpb.ProposedRoster, n *neighborhood, members []roster.Member,
) (err error) {
	proposed.Neighborhood, proposed.NeighborhoodId, proposed.BaseDigest = n.number, n.id, n.latest.ComputeDigest()
	proposed.RenewalInterval, proposed.BringsForward = n.renewalInterval, n.bringsForward
	// A backfill needs the keys of the meters that leave too.
	for _, member := range slices.Concat(members, roster.SubtractMembers(n.latest.ListRemainingMembers(), members)) {
		if key, isUploaded := p.epochKeys[member.Key]; isUploaded {
			proposed.UploadedKeys = append(proposed.UploadedKeys,
				&enrollmentpb.UploadedKey{MeterKey: member.Key[:], SignedKey: key.Append(nil)})
		}
	}
	if n.latest == nil {
		return nil
	}
	if proposed.BaseVersion = uint32(n.latest.Version); p.kind != enrollmentpb.RosterProposal_KIND_CHANGE {
		proposed.BaseRoster, err = n.latest.MarshalBinary()
	}
	return cmp.Or(err, p.checkEpochKeys(proposed, n))
}

// formatSizeWarning returns a warning if n closes, or is too small to publish a total with one meter missing.
func formatSizeWarning(proposed *enrollmentpb.ProposedRoster, n *neighborhood, meterCount int) string {
	_, limits := proposed.ApplySettings(n.latest)
	switch required := limits.CountRequired(meterCount); {
	case meterCount == 0 && len(proposed.LeavingIds) > 0:
		return fmt.Sprintf("neighborhood %q closes", n.id)
	case meterCount == 0 || required < meterCount:
		return ""
	case required > meterCount:
		return fmt.Sprintf("neighborhood %q has %d meters and a total needs %d: every total will be withheld",
			n.id, meterCount, required)
	}
	return fmt.Sprintf("neighborhood %q has %d meters and a total needs all of them: one dropout withholds it",
		n.id, meterCount)
}

func (p *planner) formatInterval(interval uint32) string {
	return p.Deployment.Timing.StartTime(interval).Format(time.RFC3339)
}
