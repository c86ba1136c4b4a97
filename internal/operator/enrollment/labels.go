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

// getLabels returns the labels after the operations that waited before the command.
func (n *neighborhood) getLabels() roster.Labels {
	if n.labels == nil {
		n.labels = new(n.waiting.Operations.ApplyLabels(n.latest))
	}
	return *n.labels
}

// needsLabels reports whether n has rows with labels, or has labels and will get a roster.
func (p *planner) needsLabels(n *neighborhood) bool {
	isLabelled := n.waiting.Operations.Labels != nil || n.latest != nil && n.latest.LabelCount > 0
	return len(n.labelInputs) > 0 || n.isListed && p.LabelKind != nil ||
		isLabelled && (n.hasOperations() || n.renewalInterval != 0 || n.isListed)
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
			changes[n] = enrollmentpb.DiffLabels(labels, n.latest, members)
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
	return ""
}

func (n *neighborhood) isPolyphase(kind partition.Kind, id string) bool {
	return kind == partition.Phase && n.labelInputs[id].Phase == inventory.Polyphase
}

// assignLabels returns a label for each of members, or none. It deals the meters without a single phase to the phases
// in turn, which hides no imbalance, and puts those without a tariff class into the largest.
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
	names := slices.Sorted(maps.Keys(sizes))
	if kind == partition.TariffClass {
		names = []string{slices.MaxFunc(names, func(a, b string) int { return sizes[a] - sizes[b] })}
	}
	for index, id := range unassignedIDs {
		labels.ByID[id] = names[(len(members)+index)%len(names)]
	}
	if err := labels.CheckSizes(members, nil); err != nil {
		return roster.Labels{}, labelNote{summaryTooSmall, err.Error()}
	}
	if len(unknownIDs) > 0 {
		note = labelNote{summaryAssigned, fmt.Sprintf("meter %q has no %s, and is counted under %q",
			unknownIDs[0], kind, labels.ByID[unknownIDs[0]])}
	}
	return labels, note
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
