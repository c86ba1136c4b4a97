package authority

import (
	"bufio"
	"fmt"
	"io"
	"time"

	"fogsum.example/fogsum/internal/operator/enrollment"
	"fogsum.example/fogsum/internal/protocol/roster"
)

// WriteDiff writes a paragraph for each neighborhood. If listsMeters is set, it
// has a line for each meter that leaves ("-") or joins ("+").
func (r *Review) WriteDiff(output io.Writer, listsMeters bool) error {
	writer := bufio.NewWriter(output)
	for _, c := range r.changes {
		next := c.next
		kind := fmt.Sprintf("amends epoch %d (%d of %d share holders remain)",
			next.Epoch, next.CountRemainingHolders(), next.CommitteeSize)
		if c.epochReason != "" {
			kind = fmt.Sprintf("starts epoch %d (%s)", next.Epoch, c.epochReason)
		}
		meterCount := len(next.ListRemainingMembers())
		fmt.Fprintf(writer, "neighborhood %q: version %d %s\n", next.NeighborhoodID, next.Version, kind)
		fmt.Fprintf(writer, "  %d -> %d meters; %s; %s; expires %s\n",
			meterCount-len(c.added)+len(c.removed), meterCount,
			next.Scheme, formatLimits(next.Limits), r.formatInterval(next.ExpiryInterval))
		if listsMeters {
			for _, member := range c.removed {
				fmt.Fprintf(writer, "- %s %q\n", member.Key, member.ID)
			}
			for _, member := range c.added {
				fmt.Fprintf(writer, "+ %s %q\n", member.Key, member.ID)
			}
		}
		fmt.Fprintln(writer)
	}
	return writer.Flush()
}

// WriteSummary writes the totals of the diff, and every warning. now is used
// only to warn of a proposal that is too old to be applied.
func (r *Review) WriteSummary(output io.Writer, now time.Time) {
	fmt.Fprintf(output, "Proposal %x\n", r.digest)
	if r.IsRepeated {
		fmt.Fprintln(output, "This proposal is already signed. Signing it again gives the same rosters.")
		return
	}
	if r.isFirst {
		fmt.Fprintf(output, "This is the first proposal. Signing it binds this authority to deployment %x, with "+
			"intervals of %s.\n",
			[]byte(r.deployment.ID), r.deployment.Timing.Interval)
	}
	var addedCount, removedCount, epochCount int
	for _, c := range r.changes {
		addedCount, removedCount = addedCount+len(c.added), removedCount+len(c.removed)
		if c.epochReason != "" {
			epochCount++
		}
		for _, warning := range c.listWarnings() {
			fmt.Fprintln(output, "warning:", warning)
		}
	}
	for _, id := range r.unappliedIDs {
		fmt.Fprintf(output, "warning: neighborhood %q: the operator has not applied its last roster, so its meters "+
			"may recur in this proposal\n", id)
	}
	if err := enrollment.CheckLead(r.deployment.Timing, r.proposal.EffectiveInterval, now); err != nil && !r.isFirst {
		fmt.Fprintln(output, "warning: the center will refuse these rosters:", err)
	}
	fmt.Fprintf(output, "From %s: meters joining: %d, leaving: %d; amendments: %d, new epochs: %d.\n",
		r.formatInterval(r.proposal.EffectiveInterval), addedCount, removedCount, len(r.changes)-epochCount, epochCount)
}

// listWarnings names what is legitimate at times, but is also how an operator
// would surround a home with meters of its own.
func (c *change) listWarnings() (warnings []string) {
	id := c.proposed.NeighborhoodId
	if warning := enrollment.DescribeFragility(c.proposed); warning != "" {
		warnings = append(warnings, warning)
	}
	if c.previous == nil {
		return warnings
	}
	if c.isPreviousUnapplied() {
		warnings = append(warnings,
			fmt.Sprintf("neighborhood %q: the operator did not apply version %d; repeated requests "+
				"redraw the committee", id, c.previous.Version))
	}
	if meterCount := len(c.proposed.MeterIds); 3*max(len(c.added), len(c.removed)) >= meterCount {
		warnings = append(warnings,
			fmt.Sprintf("neighborhood %q: %d meters join and %d leave, a third or more of its %d",
				id, len(c.added), len(c.removed), meterCount))
	}
	isRemoved := map[string]bool{}
	for _, member := range c.removed {
		isRemoved[member.ID] = true
	}
	for _, member := range c.added {
		if isRemoved[member.ID] {
			warnings = append(warnings,
				fmt.Sprintf("neighborhood %q: meter %q keeps its ID and gets another key", id, member.ID))
		}
	}
	return warnings
}

func (r *Review) formatInterval(interval uint32) string {
	return r.deployment.Timing.StartTime(interval).Format(time.RFC3339)
}

func formatLimits(limits roster.Limits) string {
	return fmt.Sprintf("at least %d included, at most %g%% missing",
		limits.MinIncluded, float64(limits.MaxMissingPermille)/10)
}
