package authority

import (
	"fmt"
	"slices"
	"strings"
)

// Rule names one of the authority's default refusals. docs/authority.md gives the
// attack that each one stops.
type Rule string

// The rules, and what violates them.
const (
	// RuleRegistry: a key without a manufacturer's record for this root. It has no exception.
	RuleRegistry Rule = "registry"
	// RuleRetired: a key whose removal takes effect before its return.
	RuleRetired Rule = "retired"
	// RuleOverlap: a key in two neighborhoods' live rosters for one interval.
	RuleOverlap Rule = "overlap"
	// RuleSize: a neighborhood that is created with, or shrinks to, under minMeterCount meters.
	RuleSize Rule = "size"
	// RulePeers: a home that loses most of its established peers, among whose peers they become
	// a minority, or whose total could have fewer of them than the privacy floor.
	RulePeers Rule = "peers"
	// RuleMove: a home that leaves its established peers for another neighborhood.
	RuleMove Rule = "move"
	// RuleHolders: too many removed holders in a committee whose secrets are not erased yet.
	RuleHolders Rule = "holders"
	// RuleClosure: the closure of a neighborhood whose secrets are not erased yet.
	RuleClosure Rule = "closure"
	// RuleDraws: over maxDrawCount committee draws within drawWindow.
	RuleDraws Rule = "draws"
	// RuleStaleKey: an epoch key that an earlier roster has used.
	RuleStaleKey Rule = "stale-key"
	// RuleBackfill: a backfill whose members the operator may have chosen, by naming an old roster as the center's.
	RuleBackfill Rule = "backfill"
	// RuleGap: an expired roster's totals are lost, because their backfill lacks another exception.
	// It protects totals, and not privacy.
	RuleGap Rule = "gap"
)

var exceptableRules = []Rule{
	RuleRetired, RuleOverlap, RuleSize, RulePeers, RuleMove, RuleHolders, RuleClosure, RuleDraws, RuleStaleKey,
	RuleBackfill, RuleGap,
}

// Exception suspends one rule for one neighborhood in one proposal.
type Exception struct {
	Rule           Rule
	NeighborhoodID string
}

// ParseException parses the form RULE:NEIGHBORHOOD.
func ParseException(text string) (Exception, error) {
	rule, id, _ := strings.Cut(text, ":")
	if id == "" || !slices.Contains(exceptableRules, Rule(rule)) {
		return Exception{}, fmt.Errorf("exception is %q, expected RULE:NEIGHBORHOOD with one of the rules %v",
			text, exceptableRules)
	}
	return Exception{Rule(rule), id}, nil
}

// Violation is a rule that a proposed roster breaks, named by the exception that would allow it.
type Violation struct {
	Exception
	Detail string
}

func (v Violation) String() string {
	return fmt.Sprintf("%s:%s (%s)", v.Rule, v.NeighborhoodID, v.Detail)
}

// Refusal is the error for the violations, at least one, that have no exception.
type Refusal []Violation

func (r Refusal) Error() string {
	return fmt.Sprintf("the proposal is refused (violations: %d); the first is %s", len(r), r[0])
}
