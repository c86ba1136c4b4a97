// Package enrollment is the operator's side of a roster change: it turns rows
// of meter changes into a proposal for the enrollment authority, and applies
// the authority's signed answer. Planning changes nothing in the cluster. It leaves the
// authority's rules to package authority, with which the commands check each proposal.
package enrollment

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/center/site"
	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/crypto/scheme"
	"fogsum.example/fogsum/internal/operator/admin"
	"fogsum.example/fogsum/internal/operator/inventory"
	"fogsum.example/fogsum/internal/platform/table"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/deployment"
	"fogsum.example/fogsum/internal/protocol/identity"
	"fogsum.example/fogsum/internal/protocol/partition"
	"fogsum.example/fogsum/internal/protocol/recordfile"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// Fleet is the state against which changes are planned.
type Fleet struct {
	Deployment *deployment.Deployment
	Topology   admin.Topology
	// Feeders resolves the former names of renamed feeders.
	Feeders site.Feeders
	// Rosters holds the roster.Schedule of one neighborhood after another. With ScanRosters, it needs only the
	// latest roster of each, and no members.
	Rosters []*roster.Roster
	// ScanRosters, unless it is nil, is admin.Client.ScanRosters.
	ScanRosters func(ids []string, selection rpc.RosterSelection, visit func(roster.Schedule)) error
	// Queue may have operations that Rosters has too.
	Queue Queue
	// PhaseNaming is that of the earlier files.
	PhaseNaming inventory.PhaseNaming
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
	// ScratchDirectory, unless it is "", takes the proposed rosters in place of Plan.Proposal.
	ScratchDirectory string
	// These are for PlanSupersede. UrgentIDs is as for PlanRenewal.
	SupersedesAll bool
	UrgentIDs     []string
	// ReplicaCount is the size of a new neighborhood's replica group.
	ReplicaCount int
	// Scheme, MinIncluded and MaxMissingPermille replace the value of each rotated or new neighborhood
	// unless they are nil.
	Scheme                          *scheme.ID
	MinIncluded, MaxMissingPermille *int
	// Reactive, unless it is nil, turns the reactive energy of those neighborhoods on or off. It also states that
	// the meters that have never been in contact measure it.
	Reactive *bool
	// LabelKind, unless it is nil, selects the subtotals of each neighborhood that the command names. It also states
	// that the meters that have never been in contact support them.
	LabelKind *partition.Kind
}

// Plan is a proposal, and what the operator should know before sending it.
type Plan struct {
	Proposal *enrollmentpb.RosterProposal
	// RosterCount counts the rosters of Proposal and of records, which has one for each.
	RosterCount int
	records     *recordfile.Store
	// Placement holds what else the center lacks for the rosters.
	Placement *rpc.ApplyRequest
	// Queue replaces that of the Fleet.
	Queue    Queue
	Warnings []string
	// PhaseNaming is "" unless the plan's file is the first to show it.
	PhaseNaming inventory.PhaseNaming
}

// WriteFile writes the proposal, with Placement attached, to path. It may be called once.
func (p *Plan) WriteFile(path string) (digest enrollmentpb.Digest, err error) {
	defer p.records.Close()
	if p.Proposal.Placement, err = proto.Marshal(p.Placement); err != nil {
		return digest, err
	} else if err := enrollmentpb.PutMessage(p.records, enrollmentpb.HeadKey, p.Proposal); err != nil {
		return digest, err
	}
	return p.records.WriteFile(path, enrollmentpb.GetFirstLine[*enrollmentpb.RosterProposal]())
}

// scanRosters calls visit for each of the neighborhoods with ids that has a roster.
func (f *Fleet) scanRosters(ids []string, selection rpc.RosterSelection, visit func(roster.Schedule)) error {
	if len(ids) == 0 {
		return nil
	} else if f.ScanRosters != nil {
		return f.ScanRosters(ids, selection, visit)
	}
	schedules := indexSchedules(f.Rosters)
	for _, id := range ids {
		if schedule := schedules[id]; schedule != nil {
			visit(schedule)
		}
	}
	return nil
}

// neighborhood is the working copy of one neighborhood.
type neighborhood struct {
	id     string
	number uint32
	// isNew means that the center does not know the neighborhood. latest is its latest roster there, or nil. It has
	// members only during loadMembers.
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
	// deferredRows has indexes in the planner's file, of rows that are applied only in the neighborhood's batch.
	deferredRows []uint32
	// keepsLabels means that those rows alone need no batch.
	keepsLabels bool
	// previousSize is the number of meters before an export.
	previousSize int
	// labels is nil until getLabels.
	labels *roster.Labels
	// schedule has the center's current and scheduled rosters during the neighborhood's batch.
	schedule roster.Schedule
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
	if len(n.joining)+len(n.isLeaving) == 0 {
		return n.latest.ListRemainingMembers()
	}
	return n.getOperation().ApplyToMembers(n.latest.ListRemainingMembers())
}

// findReopenedRoster returns the last open roster of a neighborhood whose closure the operations undo, or nil.
func (n *neighborhood) findReopenedRoster() *roster.Roster {
	if n.latest == nil || !n.latest.IsClosing() || len(n.joining) == 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(n.schedule), (*roster.Roster).IsClosing).GetLatest()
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
	// wasWaiting has the IDs of the neighborhoods with operations from before the command.
	wasWaiting map[string]bool
	// spellings maps each known tariff class, in lower case, to its spelling.
	spellings map[string]string
	// applyDeferredRow is nil unless a neighborhood has deferredRows.
	applyDeferredRow func(n *neighborhood, index int)
	// isInitial means that the plan is the first of its deployment, and needs no queue.
	isInitial bool
}

func newPlanner(fleet *Fleet, options Options) (*planner, error) {
	p := &planner{
		Fleet: fleet, Options: options, kind: enrollmentpb.RosterProposal_KIND_CHANGE,
		neighborhoods: map[string]*neighborhood{}, idByName: map[string]string{},
		wasWaiting: map[string]bool{}, spellings: map[string]string{},
	}
	schedules := indexSchedules(fleet.Rosters)
	for _, status := range fleet.Topology.Neighborhoods {
		n := p.addNeighborhood(status.Neighborhood.Id, status.Neighborhood.Number)
		n.isNew, n.latest, n.waiting.Feeder = false, copyHeader(schedules[n.id].GetLatest()), status.Neighborhood.Feeder
		for _, s := range site.BuildHistory(status.SiteChanges) {
			if p.idByName[s.Name] = n.id; s.FirstInterval <= p.PlannedInterval {
				n.waiting.Substation = s.Substation
			}
		}
	}
	queue, err := fleet.refreshQueue()
	if err != nil {
		return nil, err
	}
	for _, waiting := range queue {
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
		n.waiting.UndoInterval, n.waiting.CenterSerial = waiting.UndoInterval, waiting.CenterSerial
		p.wasWaiting[n.id] = true
		for _, id := range operation.Leave {
			n.isLeaving[id] = true
		}
		for _, member := range operation.Join {
			p.recordJoin(n, member)
		}
	}
	return p, nil
}

// copyHeader returns r, which may be nil, without its members.
func copyHeader(r *roster.Roster) *roster.Roster {
	if r == nil {
		return nil
	}
	return &roster.Roster{
		Header: r.Header, NeighborhoodID: r.NeighborhoodID, Certificate: r.Certificate, Signature: r.Signature,
	}
}

// loadMembers gives each of neighborhoods its whole latest roster, and then calls visit with its schedule. Those
// without a roster get no call. The caller calls releaseMembers.
func (p *planner) loadMembers(
	neighborhoods []*neighborhood, selection rpc.RosterSelection, visit func(*neighborhood, roster.Schedule),
) error {
	var ids []string
	for _, n := range neighborhoods {
		if n.latest != nil {
			ids = append(ids, n.id)
		}
	}
	var changedErr error
	err := p.scanRosters(ids, selection, func(schedule roster.Schedule) {
		latest := schedule.GetLatest()
		n := p.neighborhoods[latest.NeighborhoodID]
		if !bytes.Equal(latest.Signature, n.latest.Signature) {
			changedErr = fmt.Errorf("the roster of neighborhood %q has just changed; repeat the command", n.id)
			return
		}
		for _, label := range latest.Partition.ListLabels() {
			p.spellings[strings.ToLower(label)] = label
		}
		n.latest = latest
		visit(n, schedule)
	})
	return cmp.Or(err, changedErr)
}

func (n *neighborhood) releaseMembers() {
	n.latest, n.labels, n.schedule = copyHeader(n.latest), nil, nil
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

// applySettings gives n the scheme, limits and reactive energy that the options set.
func (p *planner) applySettings(n *neighborhood) {
	operations := n.waiting.Operations
	if p.Scheme != nil {
		operations.Scheme = new(uint32(*p.Scheme))
	}
	if p.Reactive != nil {
		operations.Reactive = new(*p.Reactive)
	}
	if p.MinIncluded != nil {
		operations.MinIncluded = new(uint32(*p.MinIncluded))
	}
	if p.MaxMissingPermille != nil {
		operations.MaxMissingPermille = new(uint32(*p.MaxMissingPermille))
	}
}

func (p *planner) resolveName(name string) (id string) {
	if id := p.idByName[name]; id != "" {
		return id
	}
	return cmp.Or(p.idByName[table.NormalizeID(name)], name)
}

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

func (p *planner) formatInterval(interval uint32) string {
	return p.Deployment.Timing.StartTime(interval).Format(time.RFC3339)
}
