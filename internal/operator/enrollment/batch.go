package enrollment

// A plan is built in batches, each with both sides of its moves. Only a few batches have members in memory at a time.

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"fogsum.example/fogsum/internal/crypto/keys"
	"fogsum.example/fogsum/internal/operator/admin"
	"fogsum.example/fogsum/internal/platform/yamlfile"
	"fogsum.example/fogsum/internal/protocol/identity"
	"fogsum.example/fogsum/internal/protocol/recordfile"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
)

const (
	// maxActiveBatches lets the transfers and the serial parts of a review overlap with the work of other batches.
	maxActiveBatches = 3
	// storedMeterSize is about the bytes that an archive and a proposal have of one meter.
	storedMeterSize = 400
)

// batch is the planning of some neighborhoods.
type batch struct {
	*planner
	neighborhoods []*neighborhood
	// isWhole means that it is the only one.
	isWhole   bool
	rosters   []*roster.Roster
	epochKeys map[keys.Public]identity.EpochKey

	// The remaining fields are its results.
	queue      Queue
	proposed   []*enrollmentpb.ProposedRoster
	count      int
	unplaced   []admin.Unplaced
	warnings   []string
	labelNotes []labelNote
	err        error
}

func (n *neighborhood) isProposed() bool {
	return n.hasOperations() || n.isNamed || n.renewalInterval != 0
}

// buildPlan proposes the waiting operations and the due renewals.
func (p *planner) buildPlan() (*Plan, error) {
	plan := &Plan{
		Proposal: p.newProposal(), Placement: &rpc.ApplyRequest{}, records: recordfile.NewStore(p.ScratchDirectory),
	}
	plan.Proposal.CenterVersions = p.listCenterVersions()
	batches, fogByName := p.listBatches(), p.Topology.MapSubstations()
	var group errgroup.Group
	var hasFailed atomic.Bool
	group.SetLimit(maxActiveBatches)
	for _, b := range batches {
		if b.err = b.loadInputs(); b.err != nil || hasFailed.Load() {
			break
		}
		group.Go(func() error {
			if b.err = b.proposeRosters(fogByName); b.err == nil {
				b.err = b.storeRosters(plan.records)
			}
			hasFailed.CompareAndSwap(false, b.err != nil)
			return nil
		})
	}
	_ = group.Wait()
	if err := p.joinBatches(plan, batches); err != nil {
		return nil, errors.Join(err, plan.records.Close())
	}
	return plan, nil
}

func (p *planner) newProposal() *enrollmentpb.RosterProposal {
	return &enrollmentpb.RosterProposal{
		Kind: p.kind, Deployment: yamlfile.Encode(p.Deployment), PlannedInterval: p.PlannedInterval,
		EffectiveInterval: p.EffectiveInterval, ExpiryInterval: p.ExpiryInterval, IsRelative: p.IsRelative,
	}
}

func (p *planner) listCenterVersions() (versions []*enrollmentpb.CenterVersion) {
	for _, n := range p.listNeighborhoods(func(n *neighborhood) bool { return n.latest != nil }) {
		versions = append(versions, &enrollmentpb.CenterVersion{
			Neighborhood: n.number, Version: uint32(n.latest.Version), IsClosure: n.latest.IsClosing(),
		})
	}
	return versions
}

func (p *planner) listBatches() (batches []*batch) {
	selected := p.listNeighborhoods(func(n *neighborhood) bool {
		return n.isProposed() || len(n.deferredRows) > 0 || p.needsLabels(n)
	})
	groups := groupByMeter(len(selected), func(index int) []string {
		n := selected[index]
		return slices.AppendSeq(slices.Collect(maps.Keys(n.joining)), maps.Keys(n.isLeaving))
	})
	packed := enrollmentpb.PackGroups(groups, enrollmentpb.MaxBatchSize, func(index int) int {
		n := selected[index]
		if n.latest != nil {
			return storedMeterSize * (n.latest.MemberCount + len(n.joining))
		}
		return storedMeterSize * (len(n.deferredRows) + len(n.joining))
	})
	for _, indexes := range packed {
		b := &batch{planner: p, isWhole: len(packed) == 1}
		for _, index := range indexes {
			b.neighborhoods = append(b.neighborhoods, selected[index])
		}
		batches = append(batches, b)
	}
	return batches
}

// loadInputs fetches the rosters and the keys, and completes the operations. One batch at a time calls it.
func (b *batch) loadInputs() (err error) {
	if err := b.loadMembers(b.neighborhoods, rpc.RosterSelection_ROSTER_SELECTION_ALL,
		func(n *neighborhood, schedule roster.Schedule) {
			n.schedule, b.rosters = schedule, append(b.rosters, schedule...)
		}); err != nil {
		return err
	}
	for _, n := range b.neighborhoods {
		for _, index := range n.deferredRows {
			b.applyDeferredRow(n, int(index))
		}
	}
	if b.labelNotes, err = b.planLabels(b.neighborhoods); err != nil {
		return err
	}
	var numbers []uint32
	for _, n := range b.neighborhoods {
		if err := b.planReactive(n); err != nil {
			return err
		}
		operations := n.waiting.Operations
		operations.NeighborhoodId, operations.BaseDigest = n.id, n.latest.ComputeDigest()
		if operations.SetOperation(n.getOperation()); n.hasOperations() {
			b.queue = append(b.queue, n.waiting)
		}
		if n.latest != nil && n.isProposed() {
			numbers = append(numbers, n.number)
		}
	}
	if len(numbers) > 0 {
		b.epochKeys, err = b.FetchEpochKeys(numbers)
	}
	return err
}

// proposeRosters leaves out what the authority would refuse, unless the command has requested that, so that no waiting
// operation blocks another neighborhood or a renewal.
func (b *batch) proposeRosters(fogByName map[string]uint32) error {
	for isOmitted := map[string]bool{}; ; {
		warnings, err := b.tryProposal(isOmitted, fogByName)
		failures, isLocal := errors.AsType[enrollmentpb.NeighborhoodErrors](err)
		if !isLocal {
			b.warnings = append(b.warnings, warnings...)
			return err
		}
		if b.dropRefusedLabels(failures) {
			continue
		}
		failedIDs := slices.Sorted(maps.Keys(failures))
		for _, id := range failedIDs {
			n, kind := b.planner.neighborhoods[id], "the waiting change"
			if isOmitted[id] || !n.hasOperations() {
				n.renewalInterval, n.isNamed, kind = 0, false, "rotation"
			}
			b.warnings = append(b.warnings, fmt.Sprintf("%s is postponed: neighborhood %q: %v", kind, id, failures[id]))
		}
		maps.Copy(isOmitted, b.queue.findLinked(failedIDs...))
		// A requested change may wait for a file to be applied, but for nothing else.
		maps.DeleteFunc(failures, func(_ string, err error) bool { return errors.Is(err, enrollmentpb.ErrNotApplied) })
		isRefused := b.queue.findLinked(slices.Collect(maps.Keys(failures))...)
		isBlocked := func(n *neighborhood) bool { return n.isRequested && isRefused[n.id] }
		if slices.ContainsFunc(b.neighborhoods, isBlocked) {
			return b.describeRefusal(failures, isRefused)
		}
	}
}

// dropRefusedLabels takes the labels that failures refuse out of the queue, and reports whether there are any.
func (b *batch) dropRefusedLabels(failures enrollmentpb.NeighborhoodErrors) (hasDropped bool) {
	for _, n := range b.neighborhoods {
		if err := failures[n.id]; errors.Is(err, enrollmentpb.ErrLabelsRefused) && n.waiting.Operations.Labels != nil {
			n.waiting.Operations.Labels, hasDropped = nil, true
			b.labelNotes = append(b.labelNotes,
				labelNote{summaryNoneAfter + summaryTooSmall, fmt.Sprintf("in %q, %v", n.id, err)})
		}
	}
	b.queue = slices.DeleteFunc(b.queue, func(waiting *enrollmentpb.WaitingChange) bool {
		return !waiting.Operations.HasOperations()
	})
	return hasDropped
}

// describeRefusal names the remedy if a change of the neighborhoods in isRefused was waiting before the command.
func (b *batch) describeRefusal(failures error, isRefused map[string]bool) error {
	for _, n := range b.neighborhoods {
		if isRefused[n.id] && b.wasWaiting[n.id] {
			return fmt.Errorf("the authority would refuse this proposal: %w\nIt has a waiting change of %q, which "+
				"fogsum roster withdraw removes", failures, n.id)
		}
	}
	return fmt.Errorf("the authority would refuse this proposal: %w", failures)
}

// tryProposal sets b.proposed and b.unplaced, without the operations of the neighborhoods in isOmitted.
func (b *batch) tryProposal(isOmitted map[string]bool, fogByName map[string]uint32) (warnings []string, err error) {
	failures := enrollmentpb.NeighborhoodErrors{}
	b.proposed, b.unplaced = nil, nil
	for _, n := range b.neighborhoods {
		if !n.isProposed() || isOmitted[n.id] && n.renewalInterval == 0 && !n.isNamed {
			continue
		}
		proposed, members := proto.CloneOf(n.waiting.Operations), n.listMembers()
		if isOmitted[n.id] || b.kind == enrollmentpb.RosterProposal_KIND_RESET {
			proposed, members = &enrollmentpb.ProposedRoster{}, n.latest.ListRemainingMembers()
		}
		if err := b.completeRoster(proposed, n, members); err != nil {
			failures[n.id] = err
		}
		b.proposed = append(b.proposed, proposed)
		if warning := formatSizeWarning(proposed, n, len(members)); warning != "" {
			warnings = append(warnings, warning)
		}
		if primary, hasFogNode := fogByName[n.waiting.Substation]; n.isNew && hasFogNode {
			b.unplaced = append(b.unplaced, admin.Unplaced{
				Neighborhood: &rpc.Neighborhood{
					Number: n.number, Id: n.id, Feeder: n.waiting.Feeder, Replicas: []uint32{primary},
				},
				MeterCount: len(n.joining), ReplicaCount: int(n.waiting.ReplicaCount),
			})
		} else if n.isNew && len(proposed.Joining) > 0 {
			failures[n.id] = fmt.Errorf("substation %q has no fog node", n.waiting.Substation)
		}
	}
	if len(failures) > 0 {
		return nil, failures
	} else if b.ReviewProposal == nil {
		return warnings, nil
	}
	proposal := b.newProposal()
	proposal.Rosters = b.proposed
	reviewed, err := b.ReviewProposal(proposal, b.rosters)
	// Only the archive knows a move that the queue has lost. Its other side may be in another batch.
	if !b.isWhole && errors.Is(err, enrollmentpb.ErrOneSidedMove) {
		return append(warnings, "the review is incomplete, and this may be no error: "+err.Error()), nil
	}
	return append(warnings, reviewed...), err
}

// storeRosters releases all but the results.
func (b *batch) storeRosters(records *recordfile.Store) error {
	b.count, b.rosters, b.epochKeys = len(b.proposed), nil, nil
	for _, n := range b.neighborhoods {
		n.releaseMembers()
		n.joining, n.isLeaving, n.labelInputs, n.deferredRows = nil, nil, nil, nil
		if b.isInitial {
			n.waiting.Operations, b.queue = nil, nil
		}
	}
	if b.ScratchDirectory == "" {
		return nil
	}
	for _, proposed := range b.proposed {
		record := &enrollmentpb.RosterProposal{Rosters: []*enrollmentpb.ProposedRoster{proposed}}
		if err := enrollmentpb.PutMessage(records, 1+uint64(proposed.Neighborhood), record); err != nil {
			return err
		}
	}
	b.proposed = nil
	return nil
}

// joinBatches completes plan with the results of batches.
func (p *planner) joinBatches(plan *Plan, batches []*batch) error {
	var labelNotes []labelNote
	var unplaced []admin.Unplaced
	for _, b := range batches {
		if b.err != nil {
			return b.err
		}
		plan.Proposal.Rosters, plan.RosterCount = append(plan.Proposal.Rosters, b.proposed...), plan.RosterCount+b.count
		plan.Queue, plan.Warnings = append(plan.Queue, b.queue...), append(plan.Warnings, b.warnings...)
		labelNotes, unplaced = append(labelNotes, b.labelNotes...), append(unplaced, b.unplaced...)
	}
	slices.SortFunc(plan.Proposal.Rosters, func(a, b *enrollmentpb.ProposedRoster) int {
		return cmp.Compare(a.Neighborhood, b.Neighborhood)
	})
	for _, u := range unplaced {
		plan.Placement.Neighborhoods = append(plan.Placement.Neighborhoods, u.Neighborhood)
	}
	warnings, err := p.Topology.PlaceReplicas(unplaced)
	p.Topology.AttachDefinitions(plan.Placement)
	plan.Warnings = slices.Concat(summarizeLabelNotes(labelNotes), plan.Warnings, warnings)
	return err
}

// completeRoster adds to proposed, whose result is members, what the center has of n.
func (b *batch) completeRoster(
	proposed *enrollmentpb.ProposedRoster, n *neighborhood, members []roster.Member,
) (err error) {
	proposed.Neighborhood, proposed.NeighborhoodId, proposed.BaseDigest = n.number, n.id, n.latest.ComputeDigest()
	proposed.RenewalInterval, proposed.BringsForward = n.renewalInterval, n.bringsForward
	// A backfill needs the keys of the meters that leave too.
	for _, member := range slices.Concat(members, roster.SubtractMembers(n.latest.ListRemainingMembers(), members)) {
		if key, isUploaded := b.epochKeys[member.Key]; isUploaded {
			proposed.UploadedKeys = append(proposed.UploadedKeys,
				&enrollmentpb.UploadedKey{MeterKey: member.Key[:], SignedKey: key.Append(nil)})
		}
	}
	if n.latest == nil {
		return nil
	}
	if proposed.BaseVersion = uint32(n.latest.Version); b.kind != enrollmentpb.RosterProposal_KIND_CHANGE {
		proposed.BaseRoster, err = n.latest.MarshalBinary()
	}
	return cmp.Or(err, b.checkEpochKeys(proposed, n))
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
