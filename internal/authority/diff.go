package authority

import (
	"bufio"
	"fmt"
	"io"

	"fogsum.example/fogsum/internal/protocol/roster"
)

// writeDetails writes the paragraphs of Decisions.Details.
func (b *batch) writeDetails() error {
	if b.decisions.Details == nil {
		return nil
	}
	writer := bufio.NewWriter(b.decisions.Details)
	for _, c := range b.changes {
		c.writeHeading(writer)
		for _, violation := range c.violations {
			fmt.Fprintln(writer, "  violates", violation)
		}
		for _, member := range c.removed {
			fmt.Fprintf(writer, "- %s %q\n", member.Key, member.ID)
		}
		for _, member := range c.added {
			fmt.Fprintf(writer, "+ %s %q\n", member.Key, member.ID)
		}
		fmt.Fprintln(writer)
	}
	return writer.Flush()
}

func (c *change) writeHeading(output io.Writer) {
	r := c.review
	if c.next == nil {
		fmt.Fprintf(output, "neighborhood %q: no roster can be built\n", c.proposed.NeighborhoodId)
		return
	}
	for _, next := range c.rosters {
		kind := fmt.Sprintf("starts epoch %d (%s)", next.Epoch, c.epochReason)
		if c.backfill != nil && next != c.next {
			kind = fmt.Sprintf("starts epoch %d, which backfills the expired roster", next.Epoch)
		} else if c.epoch == nil || next != c.next {
			kind = fmt.Sprintf("amends epoch %d (%d of %d share holders remain)",
				next.Epoch, next.CountRemainingHolders(), next.CommitteeSize)
		}
		fmt.Fprintf(output, "neighborhood %q: version %d %s; from %s; expires %s\n", next.NeighborhoodID, next.Version,
			kind, r.formatInterval(next.FindLastChange()), r.formatInterval(next.ExpiryInterval))
	}
	fmt.Fprintf(output, "  %d -> %d meters; %s; %s\n", len(c.members)-len(c.added)+len(c.removed), len(c.members),
		c.next.Scheme, formatLimits(c.next.Limits))
	if c.next.HasReactive {
		fmt.Fprintln(output, "  with reactive energy")
	}
	c.writeLabels(output)
}

func (r *Review) formatInterval(interval uint32) string {
	return formatTime(r.deployment.Timing.StartTime(interval))
}

func formatLimits(limits roster.Limits) string {
	return fmt.Sprintf("at least %d included, at most %g%% missing",
		limits.MinIncluded, float64(limits.MaxMissingPermille)/10)
}
