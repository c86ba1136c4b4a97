package enrollmentpb

import (
	"errors"
	"maps"
	"math"
	"slices"

	"fogsum.example/fogsum/internal/protocol/partition"
	"fogsum.example/fogsum/internal/protocol/roster"
)

// ApplyLabels returns the labels of previous, which may be nil, with those that proposed sets.
func (proposed *ProposedRoster) ApplyLabels(previous *roster.Roster) roster.Labels {
	labels, change := previous.GetLabels(), proposed.GetLabels()
	if change == nil {
		return labels
	}
	if kind := partition.Kind(min(change.Kind, math.MaxUint8)); kind == partition.None {
		return roster.Labels{}
	} else if kind != labels.Kind {
		labels = roster.Labels{Kind: kind, ByID: map[string]string{}}
	}
	for _, label := range change.Labels {
		for _, id := range label.MeterIds {
			labels.ByID[id] = label.Name
		}
	}
	return labels
}

// DiffLabels returns the least change that gives members their labels after previous, or nil if none is needed.
func DiffLabels(labels roster.Labels, previous *roster.Roster, members []roster.Member) *LabelChange {
	former := previous.GetLabels()
	if change := ListLabelChanges(labels, former, members); len(change.Labels) > 0 || former.Kind != labels.Kind {
		return change
	}
	return nil
}

// ListLabelChanges returns a change with the label of each of members that has another in former, or none.
func ListLabelChanges(labels, former roster.Labels, members []roster.Member) *LabelChange {
	idsByLabel := map[string][]string{}
	for _, member := range members {
		label := labels.ByID[member.ID]
		if label != "" && (former.Kind != labels.Kind || former.ByID[member.ID] != label) {
			idsByLabel[label] = append(idsByLabel[label], member.ID)
		}
	}
	change := &LabelChange{Kind: uint32(labels.Kind)}
	for _, label := range slices.Sorted(maps.Keys(idsByLabel)) {
		change.Labels = append(change.Labels, &LabelChange_Label{Name: label, MeterIds: idsByLabel[label]})
	}
	return change
}

// HasOperations reports whether proposed asks for more than a renewal.
func (proposed *ProposedRoster) HasOperations() bool {
	return len(proposed.Joining)+len(proposed.LeavingIds) > 0 || proposed.Rotate || proposed.Labels != nil
}

// ErrLabelsRefused is the planner's error for labels that would begin subtotals, and that the rule groups refuses.
var ErrLabelsRefused = errors.New("the rule groups refuses its labels")
