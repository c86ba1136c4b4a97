package authority

import (
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"fogsum.example/fogsum/internal/protocol/partition"
	"fogsum.example/fogsum/internal/protocol/roster"
)

// The summary has at most this many examples for a note, and lines for violations.
const (
	maxExampleCount   = 3
	maxViolationCount = 5
)

// The reviewer must check each neighborhood of these notes, so their lines name all.
const (
	newNote      = "New neighborhoods, whose meters must be installed at homes"
	advancedNote = "Neighborhoods whose scheduled change is brought forward"
	labelNote    = "Neighborhoods with new or changed labels, none of which may have a fifth of idle meters"
	reactiveNote = "Neighborhoods whose reactive energy begins, in which all meters must measure it"
)

// notes are legitimate at times, so they need a look and no exception.
var notes = []struct {
	text    string
	applies func(*change) bool
}{
	{newNote, func(c *change) bool {
		return c.previous == nil && !c.isClosing()
	}},
	{"Neighborhoods that gain a meter, whose other meters must still be at homes", func(c *change) bool {
		return c.previous != nil && len(c.added) > 0
	}},
	{"Neighborhoods that close", (*change).isClosing},
	{"Neighborhoods whose last signed roster is superseded", func(c *change) bool { return c.isSuperseding }},
	{advancedNote, func(c *change) bool {
		return c.isSuperseding && c.hasScheduledChange()
	}},
	{"Neighborhoods without valid epoch keys, which have no total until their next rotation", func(c *change) bool {
		return c.hasPlaceholderKeys
	}},
	{"Neighborhoods whose change waits for an earlier one", func(c *change) bool {
		return !c.isRenewal && c.firstInterval > c.review.start
	}},
	{"Neighborhoods with another scheme or other limits", func(c *change) bool {
		id, limits := c.proposed.ApplySettings(c.previous)
		return c.previous != nil && (id != c.previous.Scheme || limits != c.previous.Limits)
	}},
	{labelNote, func(c *change) bool {
		return c.labels.Kind != partition.None && c.describeLabelChange() != ""
	}},
	{"Neighborhoods whose subtotals end", func(c *change) bool {
		return c.labels.Kind == partition.None && c.describeLabelChange() != ""
	}},
	{reactiveNote, (*change).startsReactive},
	{"Neighborhoods whose reactive energy ends", (*change).endsReactive},
	{"Neighborhoods in which a meter keeps its ID and gets another key", (*change).hasRekeyedMeter},
	{"Neighborhoods whose total one dropout withholds", func(c *change) bool {
		_, limits := c.proposed.ApplySettings(c.previous)
		return !c.isClosing() && limits.CountRequired(len(c.members)) >= len(c.members)
	}},
}

func (c *change) hasRekeyedMeter() bool {
	isRemoved := map[string]bool{}
	for _, member := range c.removed {
		isRemoved[member.ID] = true
	}
	return slices.ContainsFunc(c.added, func(member roster.Member) bool { return isRemoved[member.ID] })
}

// summary is what a review keeps of its batches.
type summary struct {
	proposedCount, changeCount, epochCount, amendmentCount int
	meterCount, addedCount, removedCount, keylessCount     int
	firstInterval, lastInterval                            uint32
	// idsByNote has the quoted IDs of the neighborhoods to which the text of a note applies.
	idsByNote     map[string][]string
	violations    []Violation
	labelProblems []string
	// delayedRenewals describes each renewal that waits for a permitted draw.
	delayedRenewals []string
}

func (s *summary) addBatch(b *batch) {
	if s.idsByNote == nil {
		s.idsByNote, s.firstInterval = map[string][]string{}, math.MaxUint32
	}
	s.proposedCount, s.changeCount = s.proposedCount+len(b.changeByNumber), s.changeCount+len(b.changes)
	for _, number := range slices.Sorted(maps.Keys(b.changeByNumber)) {
		c := b.changeByNumber[number]
		if c.waitsForDraw && c.epoch == nil {
			s.delayedRenewals = append(s.delayedRenewals, fmt.Sprintf("that of %q must be signed between %s and %s",
				c.proposed.NeighborhoodId, b.formatInterval(c.findNextDraw()),
				b.formatInterval(c.center.ExpiryInterval)))
		}
		if c.labelProblem != nil {
			s.labelProblems = append(s.labelProblems,
				fmt.Sprintf("in %q, %v", c.proposed.NeighborhoodId, c.labelProblem))
		}
	}
	for _, c := range b.changes {
		s.violations = append(s.violations, c.violations...)
		for _, note := range notes {
			if note.applies(c) {
				s.idsByNote[note.text] = append(s.idsByNote[note.text], strconv.Quote(c.proposed.NeighborhoodId))
			}
		}
		s.meterCount += len(c.members)
		s.addedCount += len(c.added)
		s.removedCount += len(c.removed)
		s.firstInterval, s.lastInterval = min(s.firstInterval, c.firstInterval), max(s.lastInterval, c.firstInterval)
		if c.amendment != nil {
			s.amendmentCount++
		}
		if c.epoch != nil {
			s.epochCount, s.lastInterval = s.epochCount+1, max(s.lastInterval, c.epoch.FirstInterval)
			s.keylessCount += len(c.epoch.Members) - countKeys(c.epoch.Members)
		}
	}
}

// listWarnings returns a line for each kind of request that the proposal has, and the rosters lack.
func (s *summary) listWarnings() []string {
	warnings := s.listLabelWarnings()
	if len(s.delayedRenewals) > 0 {
		warnings = append(warnings, fmt.Sprintf("Neighborhoods whose renewal waits, under the rule draws: %d (%s)",
			len(s.delayedRenewals), s.delayedRenewals[0]))
	}
	return warnings
}

// WriteSummary writes what changes and what needs a decision, in at most 25 lines
// for a proposal of any size.
func (r *Review) WriteSummary(output io.Writer) {
	fmt.Fprintf(output, "Proposal %x\n", r.fileDigest)
	if r.IsRepeated {
		fmt.Fprintln(output, "This proposal is already signed. Signing it again adds no roster.")
		return
	}
	s := &r.summary
	if s.changeCount > 0 {
		fmt.Fprintf(output, "Rosters: %d (amendments: %d, new epochs: %d), taking effect from %s to %s\n",
			s.amendmentCount+s.epochCount, s.amendmentCount, s.epochCount, r.formatInterval(s.firstInterval),
			r.formatInterval(s.lastInterval))
		fmt.Fprintf(output, "Meters: %d (joining: %d, leaving: %d, without an epoch key: %d)\n",
			s.meterCount, s.addedCount, s.removedCount, s.keylessCount)
	}
	if count := s.proposedCount - s.changeCount; count > 0 {
		fmt.Fprintf(output, "Neighborhoods for which the rosters that are already signed suffice: %d\n", count)
	}
	r.writeWarnings(output)
	for _, warning := range s.listWarnings() {
		fmt.Fprintln(output, warning)
	}
	for _, note := range notes {
		ids := slices.Clone(s.idsByNote[note.text])
		if count := len(ids); count > 0 {
			if count > maxExampleCount &&
				!slices.Contains([]string{newNote, advancedNote, labelNote, reactiveNote}, note.text) {
				// The examples are the reviewer's spot checks, so the operator must not choose them.
				rand.Shuffle(count, func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
				ids = append(ids[:maxExampleCount], "...")
			}
			fmt.Fprintf(output, "%s: %d (%s)\n", note.text, count, strings.Join(ids, ", "))
		}
	}
	r.writeViolations(output)
}

func (r *Review) writeWarnings(output io.Writer) {
	d := r.deployment
	if r.previousDeployment == nil {
		fmt.Fprintf(output, "This is the first proposal. Signing it binds this authority to deployment %x, with "+
			"intervals of %s.\n", []byte(d.ID), d.Timing.Interval)
	} else if center := d.GetCenterKeys(); center != r.previousDeployment.GetCenterKeys() {
		fmt.Fprintf(output, "The center has new keys: serial %d, signing key %s\n", center.Serial, center.Signing)
	} else if r.predatesCenterKeys {
		fmt.Fprintf(output, "The proposal predates the center's keys of serial %d, which its new epochs get.\n",
			center.Serial)
	}
	if r.certificate.IsRenewalDue(r.authority.now) {
		fmt.Fprintf(output, "warning: this authority's certificate expires at %s; request the next one\n",
			formatTime(r.certificate.NotAfter))
	}
}

func (r *Review) writeViolations(output io.Writer) {
	excepted, refused := r.listViolations()
	if len(excepted) > 0 {
		fmt.Fprintf(output, "Exceptions: %s\n", formatRuleCounts(excepted))
	}
	if len(refused) == 0 {
		fmt.Fprintln(output, "Nothing needs a decision.")
		return
	}
	fmt.Fprintf(output, "Needs a decision: %s\n", formatRuleCounts(refused))
	for _, violation := range refused[:min(len(refused), maxViolationCount)] {
		fmt.Fprintln(output, " ", violation)
	}
	if len(refused) > maxViolationCount {
		fmt.Fprintf(output, "  and %d more, which review --details lists\n", len(refused)-maxViolationCount)
	}
	fmt.Fprintln(output, "Reject the proposal, or pass --omit NEIGHBORHOOD, or --except RULE:NEIGHBORHOOD "+
		"with --reason.")
}

func formatRuleCounts(violations []Violation) string {
	countByRule := map[Rule]int{}
	for _, violation := range violations {
		countByRule[violation.Rule]++
	}
	var parts []string
	for _, rule := range slices.Sorted(maps.Keys(countByRule)) {
		parts = append(parts, fmt.Sprintf("%s %d", rule, countByRule[rule]))
	}
	return strings.Join(parts, ", ")
}
