package enrollment

// A neighborhood gets subtotals if a file labels its meters, every label is large enough, and the firmware supports
// them. Otherwise it keeps its total alone, and the plan says why. Labels that cannot be used are not stored: the
// next export has them again.

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"fogsum.example/fogsum/internal/operator/inventory"
	"fogsum.example/fogsum/internal/protocol/clusterversion"
	"fogsum.example/fogsum/internal/protocol/partition"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/rpc/enrollmentpb"
	"fogsum.example/fogsum/internal/protocol/wire"
)

// labelInput is what the command has learned of one meter's label.
type labelInput struct {
	inventory.Labels
	// The meter takes the label of formerID in source, if its row has none. source may be nil.
	source   *neighborhood
	formerID string
}

// labelNote is a warning about one neighborhood. Those with one summary share a line.
type labelNote struct{ summary, detail string }

const (
	summaryTooSmall  = "have labels that are too small or too many"
	summaryUnknown   = "have too many meters without a single label"
	summaryFirmware  = "have meters whose firmware lacks subtotals"
	summaryUnheard   = "have meters that have not stated their firmware yet"
	summaryVersion   = "need a finalized upgrade"
	summaryAssigned  = "Neighborhoods with meters whose label is a guess"
	summaryNoneAfter = "Neighborhoods that get their total without subtotals, because they "
)

func (n *neighborhood) recordLabels(id string, input labelInput) {
	if input.Labels == (inventory.Labels{}) && input.source == nil {
		return
	}
	if n.labelInputs == nil {
		n.labelInputs = map[string]labelInput{}
	}
	n.labelInputs[id] = input
}

// inheritLabels returns the input of a row with labels whose meter replaces or is formerID of n, which may be nil. An
// earlier row of the file may have labelled, swapped or moved that meter.
func (n *neighborhood) inheritLabels(formerID string, labels inventory.Labels) (input labelInput) {
	if n != nil {
		input = n.labelInputs[formerID]
	}
	if input.source == nil {
		input.source, input.formerID = n, formerID
	}
	input.Phase, input.TariffClass = cmp.Or(labels.Phase, input.Phase), cmp.Or(labels.TariffClass, input.TariffClass)
	return input
}

func (n *neighborhood) hasLabels() bool {
	return n.waiting.Operations.Labels != nil || n.latest != nil && n.latest.LabelCount > 0
}

// getLabels returns the labels after the operations that waited before the command.
func (n *neighborhood) getLabels() roster.Labels {
	if n.labels == nil {
		n.labels = new(n.waiting.Operations.ApplyLabels(cmp.Or(n.findReopenedRoster(), n.latest)))
	}
	return *n.labels
}

// needsLabels reports whether n has rows with labels, or has labels and will get a roster.
func (p *planner) needsLabels(n *neighborhood) bool {
	return len(n.labelInputs) > 0 || n.isListed && p.LabelKind != nil || n.findReopenedRoster() != nil ||
		n.hasLabels() && (n.hasOperations() || n.renewalInterval != 0 || n.isListed)
}

// keepsLabels reports whether rows with labelsByID change no label of n, whose roster is loaded.
func (p *planner) keepsLabels(n *neighborhood, labelsByID map[string]inventory.Labels) bool {
	r, polyphaseCount := n.latest, 0
	if p.LabelKind != nil && *p.LabelKind != r.Partition.Kind || n.hasOperations() {
		return false
	}
	for slot := 0; slot < len(r.Members) && len(labelsByID) > 0; slot++ {
		switch labels := labelsByID[r.Members[slot].ID]; {
		case labels == inventory.Labels{}:
		case r.LabelCount == 0:
			return false
		case r.Partition.Kind == partition.Phase && labels.Phase == inventory.Polyphase:
			polyphaseCount++
		case labels.Get(r.Partition.Kind) != "" && !strings.EqualFold(labels.Get(r.Partition.Kind), r.GetLabel(slot)):
			return false
		}
	}
	return 2*polyphaseCount <= r.MemberCount
}

// planLabels sets the waiting labels of those of neighborhoods that need them.
func (p *planner) planLabels(neighborhoods []*neighborhood) (notes []labelNote, err error) {
	changes := map[*neighborhood]*enrollmentpb.LabelChange{}
	for _, n := range neighborhoods {
		if !p.needsLabels(n) {
			continue
		}
		members := n.listMembers()
		labels, note, err := p.chooseLabels(n, members, p.spellings)
		if err != nil {
			return nil, err
		}
		if len(members) > 0 {
			changes[n] = p.diffLabels(n, labels, members)
		}
		if note.summary != "" {
			notes = append(notes, labelNote{note.summary, fmt.Sprintf("in %q, %s", n.id, note.detail)})
		}
	}
	for n, change := range changes {
		n.waiting.Operations.Labels = change
	}
	return notes, nil
}

// diffLabels returns the change that gives members their labels, whether or not the waiting change of n is signed. The
// center's roster lacks that change, so a label that undoes it, or that of a meter whose retirement is undone, would be
// no difference from that roster.
func (p *planner) diffLabels(n *neighborhood, labels roster.Labels, members []roster.Member) *enrollmentpb.LabelChange {
	waiting := n.waiting.Operations.Labels
	if waiting == nil && (len(n.joining) == 0 || labels.Kind == partition.None) {
		return enrollmentpb.DiffLabels(labels, n.latest, members)
	}
	if waiting != nil && labels.DescribeChange(n.getLabels(), members) != "" {
		n.waiting.UndoInterval = p.PlannedInterval
	}
	unchanged := n.latest.GetLabels()
	if n.getLabels().Kind != unchanged.Kind {
		clear(unchanged.ByID)
	}
	for id := range n.joining {
		delete(unchanged.ByID, id)
	}
	for _, label := range waiting.GetLabels() {
		for _, id := range label.MeterIds {
			delete(unchanged.ByID, id)
		}
	}
	return enrollmentpb.ListLabelChanges(labels, unchanged, members)
}

// summarizeLabelNotes returns a warning for each summary.
func summarizeLabelNotes(notes []labelNote) (warnings []string) {
	details := map[string][]string{}
	for _, note := range notes {
		details[note.summary] = append(details[note.summary], note.detail)
	}
	for _, summary := range slices.Sorted(maps.Keys(details)) {
		warnings = append(warnings, fmt.Sprintf("%s: %d. For example, %s.", summary, len(details[summary]),
			details[summary][0]))
	}
	return warnings
}

// listLabelKinds returns the kinds to try for n, best first: the option's, else the present one, else the file's.
func (p *planner) listLabelKinds(n *neighborhood, memberCount int) (kinds []partition.Kind) {
	if p.LabelKind != nil && (n.isListed || n.isRequested) {
		return slices.DeleteFunc([]partition.Kind{*p.LabelKind}, func(k partition.Kind) bool {
			return k == partition.None
		})
	}
	if kind := n.getLabels().Kind; kind != partition.None {
		return []partition.Kind{kind}
	}
	for _, kind := range []partition.Kind{partition.Phase, partition.TariffClass} {
		rowCount := 0
		for _, input := range n.labelInputs {
			if input.Get(kind) != "" {
				rowCount++
			}
		}
		// A file of a few swaps is no request for subtotals.
		if rowCount > 0 && (n.isListed || 2*rowCount > memberCount) {
			kinds = append(kinds, kind)
		}
	}
	return kinds
}

// chooseLabels returns the labels of the first kind that n can have, or none and the problem of the first kind.
func (p *planner) chooseLabels(
	n *neighborhood, members []roster.Member, spellings map[string]string,
) (roster.Labels, labelNote, error) {
	var problem labelNote
	for _, kind := range p.listLabelKinds(n, len(members)) {
		if len(members) == 0 {
			break
		}
		labels, note := n.assignLabels(kind, members, spellings)
		if labels.Kind == partition.None {
			problem = cmp.Or(problem, note)
			continue
		}
		var err error
		if problem, err = p.checkSupport(n, members); problem.summary != "" || err != nil {
			return roster.Labels{}, labelNote{summaryNoneAfter + problem.summary, problem.detail}, err
		}
		return labels, note, nil
	}
	if problem.summary != "" {
		problem.summary = summaryNoneAfter + problem.summary
	}
	return roster.Labels{}, problem, nil
}

// findLabel returns the label that the rows or the rosters give the member id, or "" if it needs one assigned.
func (n *neighborhood) findLabel(kind partition.Kind, id string) string {
	input := n.labelInputs[id]
	if label := input.Get(kind); label != "" && !n.isPolyphase(kind, id) {
		return label
	}
	if present := n.getLabels(); present.Kind == kind && present.ByID[id] != "" {
		return present.ByID[id]
	}
	if input.source != nil && input.source.getLabels().Kind == kind {
		return input.source.getLabels().ByID[input.formerID]
	}
	for _, r := range slices.Backward(n.schedule) { // The meter may return from a retirement.
		if r.Partition.Kind != kind {
			continue
		}
		if slot := slices.IndexFunc(r.Members, func(member roster.Member) bool { return member.ID == id }); slot >= 0 {
			return r.GetLabel(slot)
		}
	}
	return ""
}

func (n *neighborhood) isPolyphase(kind partition.Kind, id string) bool {
	return kind == partition.Phase && n.labelInputs[id].Phase == inventory.Polyphase
}

// assignLabels returns a label for each of members, or none.
func (n *neighborhood) assignLabels(
	kind partition.Kind, members []roster.Member, spellings map[string]string,
) (labels roster.Labels, note labelNote) {
	labels = roster.Labels{Kind: kind, ByID: make(map[string]string, len(members))}
	sizes, polyphaseCount := map[string]int{}, 0
	var unassignedIDs, unknownIDs []string
	for _, member := range members {
		label, isPolyphase := n.findLabel(kind, member.ID), n.isPolyphase(kind, member.ID)
		if isPolyphase {
			polyphaseCount++
		} else if label == "" {
			unknownIDs = append(unknownIDs, member.ID)
		}
		if label == "" {
			unassignedIDs = append(unassignedIDs, member.ID)
			continue
		}
		if folded := strings.ToLower(label); kind == partition.TariffClass {
			spellings[folded] = cmp.Or(spellings[folded], label)
			label = spellings[folded]
		}
		labels.ByID[member.ID] = label
		sizes[label]++
	}
	switch {
	case 2*polyphaseCount > len(members):
		return roster.Labels{}, labelNote{summaryUnknown, fmt.Sprintf("%d of %d meters have several phases",
			polyphaseCount, len(members))}
	case 10*len(unknownIDs) > len(members):
		return roster.Labels{}, labelNote{summaryUnknown, fmt.Sprintf("%d of %d meters have no %s, such as %q",
			len(unknownIDs), len(members), kind, unknownIDs[0])}
	}
	n.dealLabels(labels, sizes, unassignedIDs)
	if err := labels.CheckSizes(members, nil); err != nil {
		return roster.Labels{}, labelNote{summaryTooSmall, err.Error()}
	}
	if len(unknownIDs) > 0 {
		note = labelNote{summaryAssigned, fmt.Sprintf("meter %q has no %s, and is counted under %q",
			unknownIDs[0], kind, labels.ByID[unknownIDs[0]])}
	}
	return labels, note
}

// dealLabels adds the meters with ids to labels, whose sizes it updates. A meter with several phases takes the phase
// that has the fewest such meters, which hides no imbalance. Any other takes a label that has lost a meter, because an
// export shows a swap only as a removal and a join. Failing that, the phases take turns, and the largest tariff class
// takes all.
func (n *neighborhood) dealLabels(labels roster.Labels, sizes map[string]int, ids []string) {
	if len(ids) == 0 {
		return
	}
	names, polyphaseCounts, lostCounts := slices.Sorted(maps.Keys(sizes)), map[string]int{}, map[string]int{}
	for id, label := range labels.ByID {
		if lostCounts[label]--; n.isPolyphase(labels.Kind, id) {
			polyphaseCounts[label]++
		}
	}
	for _, label := range n.getLabels().ByID {
		lostCounts[label]++
	}
	for _, id := range ids {
		turn := len(labels.ByID) % len(names)
		label := slices.MaxFunc(slices.Concat(names[turn:], names[:turn]), func(a, b string) (order int) {
			if n.isPolyphase(labels.Kind, id) {
				order = polyphaseCounts[b] - polyphaseCounts[a]
			}
			if order = cmp.Or(order, max(lostCounts[a], 0)-max(lostCounts[b], 0)); labels.Kind == partition.Phase {
				return order
			}
			return cmp.Or(order, sizes[a]-sizes[b], strings.Compare(b, a))
		})
		labels.ByID[id], sizes[label], lostCounts[label] = label, sizes[label]+1, lostCounts[label]-1
		if n.isPolyphase(labels.Kind, id) {
			polyphaseCounts[label]++
		}
	}
}

// checkSupport returns why the cluster or the firmware of members cannot have subtotals. A meter whose firmware lacks
// them could not install the roster, and would be in no total.
func (p *planner) checkSupport(n *neighborhood, members []roster.Member) (note labelNote, err error) {
	if p.ClusterVersion == clusterversion.V4 {
		return labelNote{summaryVersion, p.ClusterVersion.Require(clusterversion.V5, "a label").Error()}, nil
	}
	lacking, unheard, err := p.findUnsupported(n, members, wire.CapabilitySubtotals)
	if err != nil {
		return note, err
	}
	switch isLabelled := n.getLabels().Kind != partition.None; {
	case len(lacking) > 0:
		return labelNote{summaryFirmware, fmt.Sprintf("the firmware of %q lacks them (such meters: %d)",
			lacking[0].ID, len(lacking))}, nil
	case 10*len(unheard) > len(members) && !isLabelled && p.LabelKind == nil:
		return labelNote{summaryUnheard, fmt.Sprintf("%d have not. Plan again once they have reported or, if their "+
			"firmware is known to support subtotals, pass --subtotals phase or tariff_class", len(unheard))}, nil
	}
	return note, nil
}
