package authority

import (
	"bufio"
	"fmt"
	"io"

	"fogsum.example/fogsum/internal/protocol/roster"
)

// WriteDiff writes a paragraph for each neighborhood, with its violations and a
// line for each meter that leaves ("-") or joins ("+").
func (r *Review) WriteDiff(output io.Writer) error {
	writer := bufio.NewWriter(output)
	for _, c := range r.changes {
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
	next, meterCount := c.next, len(c.spec.Members)
	if next == nil {
		fmt.Fprintf(output, "neighborhood %q: no roster can be built\n", c.spec.NeighborhoodID)
		return
	}
	kind := fmt.Sprintf("amends epoch %d (%d of %d share holders remain)",
		next.Epoch, next.CountRemainingHolders(), next.CommitteeSize)
	if c.epochReason != "" {
		kind = fmt.Sprintf("starts epoch %d (%s)", next.Epoch, c.epochReason)
	}
	for _, r := range c.rosters {
		switch expiry := c.review.formatInterval(r.ExpiryInterval); {
		case c.epochReason == "" || r == next:
		case r.Epoch == c.previous.Epoch:
			fmt.Fprintf(output, "neighborhood %q: version %d amends epoch %d, which then expires %s\n",
				r.NeighborhoodID, r.Version, r.Epoch, expiry)
		default:
			fmt.Fprintf(output, "neighborhood %q: version %d starts epoch %d, which backfills the expired roster "+
				"from %s to %s\n",
				r.NeighborhoodID, r.Version, r.Epoch, c.review.formatInterval(r.FirstInterval), expiry)
		}
	}
	fmt.Fprintf(output, "neighborhood %q: version %d %s\n", next.NeighborhoodID, next.Version, kind)
	fmt.Fprintf(output, "  %d -> %d meters; %s; %s; from %s; expires %s\n",
		meterCount-len(c.added)+len(c.removed), meterCount, next.Scheme, formatLimits(next.Limits),
		c.review.formatInterval(c.spec.FirstInterval), c.review.formatInterval(next.ExpiryInterval))
}

func (r *Review) formatInterval(interval uint32) string {
	return formatTime(r.deployment.Timing.StartTime(interval))
}

func formatLimits(limits roster.Limits) string {
	return fmt.Sprintf("at least %d included, at most %g%% missing",
		limits.MinIncluded, float64(limits.MaxMissingPermille)/10)
}
