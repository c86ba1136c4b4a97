package authority

// The rule groups: each label of a roster has a quarter of its slots, and at least 100, in members that are no
// newcomers. It has no exception and refuses nothing, because a neighborhood that breaks it still has its total.
// A change that would break it starts an epoch without labels.

import (
	"fmt"
	"io"

	"fogsum.example/fogsum/internal/protocol/partition"
	"fogsum.example/fogsum/internal/protocol/roster"
	"fogsum.example/fogsum/internal/protocol/slotset"
)

// chooseLabels sets c.labels, which stay zero if they break the rule. It precedes checkRules, so an exception for
// RulePeers in the same proposal makes no newcomer established.
func (c *change) chooseLabels() {
	if c.isClosing() {
		return
	}
	proposed := c.proposed.ApplyLabels(c.previous)
	if proposed.Kind == partition.None {
		return
	}
	if c.labelProblem = proposed.CheckSizes(c.members, c.findNewcomers(c.members)); c.labelProblem == nil {
		c.labels = proposed
	}
}

// describeLabelChange returns how the labels of the members that stay differ from the last signed ones, or "".
func (c *change) describeLabelChange() string {
	if c.isClosing() {
		return ""
	}
	return c.labels.DescribeChange(c.findLastOpenRoster().GetLabels(), c.members)
}

// findLabelConflict returns why the labels of amended cannot take the change, or "".
func (c *change) findLabelConflict(amended *roster.Roster) string {
	amendment := roster.Amendment{Add: c.added, Labels: c.labels}
	for _, member := range c.removed {
		amendment.Remove = append(amendment.Remove, member.ID)
	}
	var newcomers slotset.Set
	if amended.LabelCount > 0 {
		newcomers = c.findNewcomers(amended.Members)
	}
	if err := amended.CheckAmendedLabels(amendment, newcomers); err != nil {
		return "within the epoch, " + err.Error()
	}
	return ""
}

// selectBackfillLabels returns the labels of expired, if the members of the backfill spec keep the rule with them.
func selectBackfillLabels(expired *roster.Roster, spec *roster.Spec) roster.Labels {
	if labels := expired.GetLabels(); labels.CheckSizes(spec.Members, spec.Newcomers) == nil {
		return labels
	}
	return roster.Labels{}
}

// listLabelWarnings returns a line for the neighborhoods whose proposed labels break the rule, if there are any.
func (s *summary) listLabelWarnings() []string {
	if len(s.labelProblems) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("Neighborhoods that get no subtotals, under the rule groups: %d (%s)",
		len(s.labelProblems), s.labelProblems[0])}
}

// writeLabels writes the size of each label, and a line for each meter whose label changes ("~").
func (c *change) writeLabels(output io.Writer) {
	if c.labelProblem != nil {
		fmt.Fprintf(output, "  no subtotals, under the rule groups: %v\n", c.labelProblem)
	}
	p := c.next.Partition
	for index, slots := range c.next.LabelIndexes.Split(c.next.Enrolled(c.next.FindLastChange()), c.next.LabelCount) {
		fmt.Fprintf(output, "  %s %q: %d meters\n", p.Kind, p.Labels[index], slots.Count())
	}
	previous := c.findLastOpenRoster().GetLabels()
	for _, member := range c.members {
		if label := c.labels.ByID[member.ID]; label != "" && label != previous.ByID[member.ID] {
			fmt.Fprintf(output, "~ %q: %s %q -> %q\n", member.ID, p.Kind, previous.ByID[member.ID], label)
		}
	}
}
