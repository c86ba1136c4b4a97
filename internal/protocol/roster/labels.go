package roster

// A roster with labels has ExtendedFormat. Each slot has one label, and each label one subtotal.
//
// Invariants within an epoch:
//   - The labels, and the label of a slot, never change.
//   - Each label has partition.CountRequiredMembers initial members that no amendment has removed.

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"fogsum.example/fogsum/internal/protocol/partition"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

var errLabelChanged = errors.New("a label changed within the epoch")

// Labels gives each member its label. The zero value stands for a neighborhood without subtotals.
type Labels struct {
	Kind partition.Kind
	// ByID may have other meters too.
	ByID map[string]string
}

// GetLabels returns the labels of the members that no amendment has removed. r may be nil.
func (r *Roster) GetLabels() Labels {
	if r == nil || r.LabelCount == 0 {
		return Labels{}
	}
	labels := Labels{Kind: r.Partition.Kind, ByID: make(map[string]string, len(r.Members))}
	for slot, member := range r.Members {
		if member.Until == 0 {
			labels.ByID[member.ID] = r.GetLabel(slot)
		}
	}
	return labels
}

// GetLabel returns the label of slot, or "" if the roster has none.
func (r *Roster) GetLabel(slot int) string { return r.Partition.Labels[r.GetLabelIndex(slot)] }

// GetLabelIndex returns the index of the label of slot, or 0 if the roster has none.
func (r *Roster) GetLabelIndex(slot int) int {
	if r.LabelCount == 0 {
		return 0
	}
	return int(r.LabelIndexes[slot])
}

// DescribeChange returns how l differs from previous, apart from the members that previous lacks, or "" if it does
// not. Every such difference needs a new epoch.
func (l Labels) DescribeChange(previous Labels, members []Member) string {
	if l.Kind != previous.Kind {
		return fmt.Sprintf("the subtotals change from %s to %s", previous.Kind, l.Kind)
	}
	changedCount := 0
	for _, member := range members {
		if label, isKnown := previous.ByID[member.ID]; isKnown && label != l.ByID[member.ID] {
			changedCount++
		}
	}
	if changedCount > 0 {
		return fmt.Sprintf("meters with another %s: %d", l.Kind, changedCount)
	}
	return ""
}

// CheckSizes returns an error unless each of members has a label, and each label has enough members outside the
// slots in newcomers for a new epoch.
func (l Labels) CheckSizes(members []Member, newcomers slotset.Set) error {
	p, indexes, err := l.buildPartition(members)
	if err != nil || l.Kind == partition.None {
		return err
	}
	return checkLabelSizes(p, indexes, slotset.NewFull(len(members)).Subtract(newcomers), len(members))
}

// buildPartition returns the distinct labels of members, and the index of each member's.
func (l Labels) buildPartition(members []Member) (p partition.Partition, indexes partition.Indexes, err error) {
	if l.Kind == partition.None {
		return p, nil, nil
	}
	isUsed := map[string]bool{}
	for _, member := range members {
		if l.ByID[member.ID] == "" {
			return p, nil, fmt.Errorf("meter %q has no %s", member.ID, l.Kind)
		}
		isUsed[l.ByID[member.ID]] = true
	}
	if len(isUsed) > partition.MaxLabelCount {
		return p, nil, fmt.Errorf("%s has %d values, expected at most %d", l.Kind, len(isUsed), partition.MaxLabelCount)
	}
	if p, err = partition.New(l.Kind, slices.Sorted(maps.Keys(isUsed))...); err != nil {
		return p, nil, err
	}
	indexes, err = l.appendIndexes(nil, p, members)
	return p, indexes, err
}

// appendIndexes appends the index in p of each member's label. It appends nothing if p has no labels.
func (l Labels) appendIndexes(
	dst partition.Indexes, p partition.Partition, members []Member,
) (partition.Indexes, error) {
	if p.Kind == partition.None {
		return dst, nil
	}
	for _, member := range members {
		index := slices.Index(p.ListLabels(), l.ByID[member.ID])
		if index < 0 || l.Kind != p.Kind {
			return nil, fmt.Errorf("meter %q has %s %q, expected one of %s", member.ID, l.Kind, l.ByID[member.ID], p)
		}
		dst = append(dst, uint8(index))
	}
	return dst, nil
}

func checkLabelSizes(p partition.Partition, indexes partition.Indexes, established slotset.Set, slotCount int) error {
	for index, slots := range indexes.Split(established, p.CountLabels()) {
		if required := partition.CountRequiredMembers(slotCount); slots.Count() < required {
			return fmt.Errorf("%s %q has %d established meters of %d, expected at least %d",
				p.Kind, p.Labels[index], slots.Count(), slotCount, required)
		}
	}
	return nil
}

// CheckAmendedLabels returns an error unless r can take the joins and removals of amendment, and then still has
// enough members of each label outside the slots in newcomers.
func (r *Roster) CheckAmendedLabels(amendment Amendment, newcomers slotset.Set) error {
	if r.LabelCount == 0 {
		return nil
	}
	var established slotset.Set
	for slot, member := range r.Members[:r.InitialMemberCount] {
		if member.Until == 0 && !newcomers.Contains(slot) && !slices.Contains(amendment.Remove, member.ID) {
			established.Add(slot)
		}
	}
	_, err := amendment.Labels.appendIndexes(nil, r.Partition, amendment.Add)
	return cmp.Or(err, checkLabelSizes(r.Partition, r.LabelIndexes, established, len(r.Members)+len(amendment.Add)))
}

func (r *Roster) validateLabels() error {
	if r.Partition.CountLabels() != r.LabelCount || len(r.LabelIndexes) != r.getLabelIndexesSize() {
		return fmt.Errorf("%d labels for %d slots are listed, expected %d for %d", r.Partition.CountLabels(),
			len(r.LabelIndexes), r.LabelCount, r.getLabelIndexesSize())
	}
	if _, err := r.parseLabelIndexes(r.LabelIndexes); err != nil {
		return err
	}
	return cmp.Or(r.Partition.Validate(), r.CheckAmendedLabels(Amendment{Labels: Labels{Kind: r.Partition.Kind}}, nil))
}

func (h *Header) getLabelIndexesSize() int { return min(h.LabelCount, 1) * h.MemberCount }

// parseLabelIndexes returns a copy of the label indexes at the start of data, which must be long enough.
func (h *Header) parseLabelIndexes(data []byte) (partition.Indexes, error) {
	if h.LabelCount == 0 || h.MemberCount == 0 {
		return nil, nil
	}
	indexes := slices.Clone(data[:h.MemberCount])
	return indexes, checkRange("label index", int(slices.Max(indexes)), 0, h.LabelCount-1)
}

// Split has the included and the enrolled slots of one total, by label index. It is empty without labels.
type Split struct {
	Included, Enrolled []slotset.Set
	// MeetsFloors is the release rule of subtotals: each label has at least partition.MinIncludedCount included
	// meters, and meets the roster's limits by itself.
	MeetsFloors bool
}

// SplitByLabel divides included and enrolled by indexes, which are those of a roster with the header h.
func (h *Header) SplitByLabel(indexes partition.Indexes, included, enrolled slotset.Set) Split {
	if h.LabelCount == 0 {
		return Split{}
	}
	split := Split{indexes.Split(included, h.LabelCount), indexes.Split(enrolled, h.LabelCount), true}
	for index, slots := range split.Included {
		split.MeetsFloors = split.MeetsFloors && slots.Count() >= partition.MinIncludedCount &&
			h.Limits.Permit(slots.Count(), split.Enrolled[index].Count())
	}
	return split
}

// CountResponseValues returns the number of values in the response of a holder that has r: one for each of
// Peers.ListResponseSets, and one for reactive energy.
func (r *Roster) CountResponseValues(interval uint32, included slotset.Set) int {
	count := 1
	if r.LabelCount > 0 && r.SplitByLabel(r.LabelIndexes, included, r.Enrolled(interval)).MeetsFloors {
		count = r.LabelCount
	}
	if r.HasReactive {
		count++
	}
	return count
}

// ListResponseSets returns the sets for which a holder gives one value each: those of the labels, if each meets its
// floor, and otherwise included alone. included must have passed CheckIncluded.
func (p *Peers) ListResponseSets(h *Header, interval uint32, included slotset.Set) []slotset.Set {
	if h.LabelCount > 0 {
		if split := h.SplitByLabel(p.labelIndexes, included, p.findEnrolled(interval)); split.MeetsFloors {
			return split.Included
		}
	}
	return []slotset.Set{included}
}

func (p *Peers) findEnrolled(interval uint32) slotset.Set {
	enrolled := slotset.NewFull(len(p.Keys))
	for _, period := range p.partialPeriods {
		if !(Member{From: period.From, Until: period.Until}).IsEnrolled(interval) && enrolled.Contains(period.Slot) {
			enrolled.Remove(period.Slot)
		}
	}
	return enrolled
}
